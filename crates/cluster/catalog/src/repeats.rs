//! Requests that name no claim, and may be copies that their sender has given up.
//!
//! A client that gets no answer sends its request again, and the first copy may arrive at any later time.
//! It then has the same bytes as a new request. But it was sent before the copy that was answered was
//! served, and TLS lets nobody send a request until the node has accepted its connection. So etcd notes
//! when each user's request was last served, and a request *may be late* if the same one has been served
//! on another connection since its own was accepted.
//!
//! Such a request changes nothing that the other copy did not find. A sender that still waits is told to
//! repeat it, and does so on a new connection.

use std::time::SystemTime;

use contrail_etcd::{Compare, CompareOp, DeleteOptions, GetOptions, PutOptions, TxnOp};
use contrail_recording::{ChunkHash, RecordingId};
use serde::{Deserialize, Serialize};

use crate::state::{Seen, absent, encode, put, served_key};
use crate::{ATTEMPTS_MAX, Catalog, Choice, Entry, Error, LabelChange, UploadId, User};

/// Then all of a user's notes make way for one, which stands for any request.
const NOTES_PER_USER_MAX: i64 = 1024;

/// The connection on which a request came.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    connection: u64,
    accepted_at: SystemTime,
}

/// What a request asks of a claim.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Wish<'a> {
    Deletion,
    Label(&'a LabelChange),
    Readers(&'a [String]),
}

/// When a request was last served.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Served {
    at: SystemTime,
    /// The requests of one connection arrive in their order. `None` if this one may have been late itself.
    connection: Option<u64>,
    /// The claim that it found, and the version of that.
    found: Option<(UploadId, u64)>,
}

impl Sender {
    /// Call it before anything is written to the connection.
    pub fn accepted_now() -> Sender {
        Sender { connection: rand::random(), accepted_at: SystemTime::now() }
    }

    fn may_have_sent_before(self, served: &Served) -> bool {
        served.connection != Some(self.connection) && served.at >= self.accepted_at
    }
}

impl Catalog {
    /// Has `act` change the claim that `choice` means. It is given the version that it may change, if any.
    pub(crate) async fn change_chosen<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (id, choice): (RecordingId, &Choice),
        user: &User,
        wish: Wish<'_>,
        act: impl Fn(UploadId, Choice) -> F,
    ) -> Result<T, Error> {
        let Some(sender) = choice.sender.filter(|_| choice.claim.is_none()) else {
            return act(self.choose(id, choice, user).await?.folder, choice.clone()).await;
        };
        let key = note_key(user, id, choice.name.as_deref(), wish);
        for _ in 0..ATTEMPTS_MAX {
            // In this order, since the node may stand still between any two steps.
            let chosen = self.choose(id, choice, user).await;
            let rival = self.note_served(user, &key, sender, chosen.as_ref().ok()).await?;
            let Entry { folder, label, .. } = chosen?;
            let version = match rival.map(|rival| rival.found) {
                None => choice.version.unwrap_or(label.version),
                Some(Some((found, version))) if found == folder => {
                    choice.version.map_or(version, |given| given.min(version))
                }
                Some(_) => return Err(Error::MayBeLate),
            };
            match act(folder, Choice { version: Some(version), ..choice.clone() }).await {
                Err(Error::Changed(_)) if rival.is_some() => return Err(Error::MayBeLate),
                Err(Error::Changed(_)) if choice.version.is_none() => {}
                outcome => return outcome,
            }
        }
        Err(Error::Contended)
    }

    /// Gives the note of the same request, if this one may be a late copy of that.
    async fn note_served(
        &self,
        user: &User,
        key: &str,
        sender: Sender,
        chosen: Option<&Entry>,
    ) -> Result<Option<Served>, Error> {
        self.limit_notes(user, sender).await?;
        for _ in 0..ATTEMPTS_MAX {
            let (last, unchanged) = self.last_served(user, key).await?;
            if let Some(rival) = last.filter(|served| sender.may_have_sent_before(served)) {
                // The time is this node's, so that a clock that was ahead refuses nobody twice.
                let served = Served { at: SystemTime::now(), connection: None, ..rival };
                return self.change([], [put(key, &served)]).await.map(|_| Some(rival));
            }
            if self.change([unchanged], [put(key, &Served::now(Some(sender), chosen))]).await? {
                return Ok(None);
            }
        }
        Err(Error::Contended)
    }

    /// Also gives the condition that the request has not been served again since.
    async fn last_served(
        &self,
        user: &User,
        key: &str,
    ) -> Result<(Option<Served>, Compare), Error> {
        if let Some(found) = self.etcd.get(key).await? {
            let seen = Seen::<Served>::decode(&found)?;
            return Ok((Some(seen.value), seen.unchanged()));
        }
        let for_any = self.etcd.get(&user_key(user)).await?;
        let for_any = for_any.as_ref().map(Seen::decode).transpose()?;
        Ok((for_any.map(|seen| seen.value), absent(key)))
    }

    async fn limit_notes(&self, user: &User, sender: Sender) -> Result<(), Error> {
        let notes = format!("{}/", user_key(user));
        let counting = GetOptions::new().with_prefix().with_count_only();
        if self.etcd.range(&notes, counting).await?.count() < NOTES_PER_USER_MAX {
            return Ok(());
        }
        let forget_all = |spared| {
            let all = TxnOp::delete(&*notes, Some(DeleteOptions::new().with_prefix()));
            [all, put(user_key(user), &Served::now(spared, None))]
        };
        if let Some(unchanged) = self.if_without_rival(user, sender).await?
            && self.change([unchanged], forget_all(Some(sender))).await?
        {
            return Ok(());
        }
        self.change([], forget_all(None)).await.map(drop)
    }

    /// If no note could make any request of `sender` late, the condition that none is written meanwhile.
    async fn if_without_rival(
        &self,
        user: &User,
        sender: Sender,
    ) -> Result<Option<Compare>, Error> {
        let mut newest = 0;
        for note in self.etcd.list(&user_key(user)).await? {
            if sender.may_have_sent_before(&Seen::decode(&note)?.value) {
                return Ok(None);
            }
            newest = newest.max(note.mod_revision());
        }
        Ok(Some(Compare::mod_revision(user_key(user), CompareOp::Less, newest + 1).with_prefix()))
    }
}

impl Served {
    fn now(sender: Option<Sender>, found: Option<&Entry>) -> Served {
        Served {
            at: SystemTime::now(),
            connection: sender.map(|sender| sender.connection),
            found: found.map(|entry| (entry.folder, entry.label.version)),
        }
    }
}

/// For the transaction that deletes a claim. Its user may have asked for that in other words before,
/// and have had no answer.
pub(crate) fn note_other_words(
    (id, choice): (RecordingId, &Choice),
    user: &User,
    claim: &Entry,
    lease: &PutOptions,
) -> [TxnOp; 2] {
    let served = encode(&Served::now(choice.sender, Some(claim)));
    [None, Some(&*claim.label.name)].map(|name| {
        TxnOp::put(note_key(user, id, name, Wish::Deletion), &*served, Some(lease.clone()))
    })
}

fn user_key(user: &User) -> String {
    served_key(ChunkHash::of(user.name.as_bytes()))
}

fn note_key(user: &User, id: RecordingId, name: Option<&str>, wish: Wish<'_>) -> String {
    format!("{}/{}", user_key(user), ChunkHash::of(&encode(&(id.to_string(), name, wish))))
}
