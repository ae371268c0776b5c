//! Requests that name no claim, and may be copies that their sender has given up.
//!
//! A client that gets no answer sends its request again, and the first copy may arrive at any later time.
//! It then has the same bytes as a new request. But it was sent before the copy that was answered was
//! served, and TLS lets nobody send a request until the node has accepted its connection. So the store
//! has [a note](crate::notes) of when each user's request was last served, and a request *may be late* if
//! the same one has been served on another connection since its own was accepted.
//!
//! Such a request changes nothing that the other copy did not find. A sender that still waits is told to
//! repeat it, and does so on a new connection.
//!
//! The nodes' clocks and the store's each say which came first, and either is enough to refuse a request.

use std::time::{Duration, Instant, SystemTime};

use contrail_recording::{ChunkHash, RecordingId};
use serde::Serialize;

use crate::notes::{Found, Note, Served};
use crate::state::encode;
use crate::{ATTEMPTS_MAX, Catalog, Choice, Entry, Error, LabelChange, UploadId, User};

/// The store tells its time in whole seconds, and takes a while over that. So its clock does not judge
/// what was served this soon after a connection was accepted.
const STORE_CLOCK_SLACK: Duration = Duration::from_secs(1);

/// The connection on which a request came.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    connection: u64,
    accepted_at: SystemTime,
    accepted: Instant,
}

/// What a request asks of a claim.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) enum Wish<'a> {
    Deletion,
    Label(&'a LabelChange),
    Readers(&'a [String]),
}

impl Sender {
    /// Call it with this node's time, before anything is written to the connection.
    pub fn accepted(now: SystemTime) -> Sender {
        Sender { connection: rand::random(), accepted_at: now, accepted: Instant::now() }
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
        if choice.sender.is_none() || choice.claim.is_some() {
            return act(self.choose(id, choice, user).await?.folder, choice.clone()).await;
        }
        let request = request_hash(id, choice.name.as_deref(), wish);
        for _ in 0..ATTEMPTS_MAX {
            // In this order, since the node may stand still between any two steps.
            let chosen = self.choose(id, choice, user).await;
            let rival =
                self.note_served(user, request, choice.sender, chosen.as_ref().ok()).await?;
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

    /// Gives what was noted of the same request, if this one may be a late copy of that.
    async fn note_served(
        &self,
        user: &User,
        request: ChunkHash,
        sender: Option<Sender>,
        chosen: Option<&Entry>,
    ) -> Result<Option<Served>, Error> {
        let notes = self.notes_of(user).await?;
        let rivals = self.rivals(sender, notes.about(request)).await?;
        if notes.is_full() {
            let has_no_rival = self.rivals(sender, notes.all()).await?.is_empty();
            let spared = sender.filter(|_| has_no_rival);
            self.replace_all_notes(&notes, Served::now(spared, None)).await?;
        }
        let found = rivals.iter().map(|rival| rival.served.found).reduce(found_by_both);
        // The time is this node's, so that a clock that was ahead refuses nobody twice.
        let rival = found.map(|found| Served { at: SystemTime::now(), connection: None, found });
        let served = rival.unwrap_or_else(|| Served::now(sender, chosen));
        self.replace_notes(&notes, request, served).await?;
        Ok(rival)
    }

    /// Before a claim is deleted. Its user may have asked for that in other words, and have had no answer.
    pub(crate) async fn note_other_words(
        &self,
        (id, choice): (RecordingId, &Choice),
        user: &User,
        claim: &Entry,
    ) -> Result<(), Error> {
        for name in [None, Some(&*claim.label.name)] {
            let request = request_hash(id, name, Wish::Deletion);
            self.note_served(user, request, choice.sender, Some(claim)).await?;
        }
        Ok(())
    }

    /// Those of `notes` that another connection has left since `sender`'s was accepted.
    async fn rivals<'a>(
        &self,
        sender: Option<Sender>,
        mut notes: Vec<&'a Note>,
    ) -> Result<Vec<&'a Note>, Error> {
        let Some(sender) = sender else { return Ok(Vec::new()) };
        notes.retain(|note| note.served.connection != Some(sender.connection));
        let is_later_by_nodes = |note: &&Note| note.served.at >= sender.accepted_at;
        if notes.iter().all(is_later_by_nodes) {
            return Ok(notes);
        }
        let mut accepted_by_store = None;
        if sender.accepted.elapsed() > STORE_CLOCK_SLACK {
            let now = self.store_time().await?;
            accepted_by_store = Some(now + STORE_CLOCK_SLACK - sender.accepted.elapsed());
        }
        notes.retain(|note| {
            is_later_by_nodes(note) || accepted_by_store.is_some_and(|at| note.stored_at >= at)
        });
        Ok(notes)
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

fn found_by_both(one: Found, other: Found) -> Found {
    one.zip(other).filter(|(one, other)| one.0 == other.0).map(|(one, other)| one.min(other))
}

fn request_hash(id: RecordingId, name: Option<&str>, wish: Wish<'_>) -> ChunkHash {
    ChunkHash::of(&encode(&(id.to_string(), name, wish)))
}
