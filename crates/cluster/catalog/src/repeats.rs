//! Requests that name no claim, and may be copies that their sender has given up.
//!
//! A client that gets no answer sends its request again, and the first copy may arrive at any later time.
//! It then has the same bytes as a new request. But it was sent before the copy that was answered was
//! served, and TLS lets nobody send a request until the node has accepted its connection. So the store
//! has [a note](crate::notes) of when each user's request was last served, and a request *may be late* if
//! the same one has been served on another connection since its own was accepted.
//!
//! Two rules then keep every copy harmless, whatever became of the others:
//!
//! 1. No request is answered before it has its note, be the answer a refusal. `busy` and `unavailable`
//!    are no answers.
//! 2. A request that may be late changes nothing. It succeeds if it has nothing to do. Otherwise a sender
//!    that still waits is told to repeat it, and does so on a new connection.
//!
//! The nodes' clocks and the store's each say which came first, and either is enough to refuse a request.

use std::time::{Duration, Instant, SystemTime};

use contrail_recording::{ChunkHash, RecordingId};
use serde::Serialize;

use crate::notes::{Note, Served};
use crate::state::encode;
use crate::{ATTEMPTS_MAX, Catalog, Choice, Entry, Error, LabelChange, UploadId, User};

/// The store tells its time in whole seconds, and takes a while over that. So its clock does not judge
/// what was served this soon after a connection was accepted.
const STORE_CLOCK_SLACK: Duration = Duration::from_secs(1);
/// No label has it, so a request that gives it can change none.
const NO_VERSION: u64 = u64::MAX;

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
    /// It was refused before it was read, so its note counts for every request about the recording.
    Unread,
}

impl Sender {
    /// Call it with this node's time, before anything is written to the connection.
    pub fn accepted(now: SystemTime) -> Sender {
        Sender { connection: rand::random(), accepted_at: now, accepted: Instant::now() }
    }
}

impl Catalog {
    /// Call it before refusing a change that names no claim, unless the catalog has refused it.
    pub async fn note_refusal(
        &self,
        id: RecordingId,
        user: &User,
        sender: Sender,
    ) -> Result<(), Error> {
        self.note_served(user, (id, None, Wish::Unread), Some(sender)).await.map(drop)
    }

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
        let request = (id, choice.name.as_deref(), wish);
        for _ in 0..ATTEMPTS_MAX {
            // In this order, since the node may stand still between any two steps.
            let chosen = self.choose(id, choice, user).await;
            let may_be_late = self.note_served(user, request, choice.sender).await?;
            let Entry { folder, label, .. } = chosen?;
            let version =
                if may_be_late { NO_VERSION } else { choice.version.unwrap_or(label.version) };
            match act(folder, Choice { version: Some(version), ..choice.clone() }).await {
                Err(Error::Changed(_)) if may_be_late => return Err(Error::MayBeLate),
                Err(Error::Changed(_)) if choice.version.is_none() => {}
                outcome => return outcome,
            }
        }
        Err(Error::Contended)
    }

    /// Says whether the request may be a late copy.
    async fn note_served(
        &self,
        user: &User,
        (id, name, wish): (RecordingId, Option<&str>, Wish<'_>),
        sender: Option<Sender>,
    ) -> Result<bool, Error> {
        let (request, unread) =
            (request_hash(id, name, wish), request_hash(id, None, Wish::Unread));
        let notes = self.notes_of(user).await?;
        let may_be_late = self.has_rival(sender, notes.about(request, unread)).await?;
        if notes.is_full() {
            let has_rival = self.has_rival(sender, notes.all()).await?;
            self.replace_all_notes(&notes, Served::now(sender.filter(|_| !has_rival))).await?;
        }
        // The time is this node's, so that a clock that was ahead refuses nobody twice.
        self.replace_notes(&notes, request, Served::now(sender.filter(|_| !may_be_late))).await?;
        Ok(may_be_late)
    }

    /// Before a claim is deleted. Its user may have asked for that in other words, and have had no answer.
    pub(crate) async fn note_other_words(
        &self,
        (id, choice): (RecordingId, &Choice),
        user: &User,
        claim: &Entry,
    ) -> Result<(), Error> {
        for name in [None, Some(&*claim.label.name)] {
            self.note_served(user, (id, name, Wish::Deletion), choice.sender).await?;
        }
        Ok(())
    }

    /// Whether another connection has left any of `notes` since `sender`'s was accepted.
    async fn has_rival(
        &self,
        sender: Option<Sender>,
        mut notes: Vec<&Note>,
    ) -> Result<bool, Error> {
        let Some(sender) = sender else { return Ok(false) };
        notes.retain(|note| note.served.connection != Some(sender.connection));
        if notes.iter().any(|note| note.served.at >= sender.accepted_at) {
            return Ok(true);
        }
        if notes.is_empty() || sender.accepted.elapsed() <= STORE_CLOCK_SLACK {
            return Ok(false);
        }
        let now = self.store_time().await?;
        let accepted_by_store = now + STORE_CLOCK_SLACK - sender.accepted.elapsed();
        Ok(notes.iter().any(|note| note.stored_at >= accepted_by_store))
    }
}

impl Served {
    fn now(sender: Option<Sender>) -> Served {
        Served { at: SystemTime::now(), connection: sender.map(|sender| sender.connection) }
    }
}

fn request_hash(id: RecordingId, name: Option<&str>, wish: Wish<'_>) -> ChunkHash {
    ChunkHash::of(&encode(&(id.to_string(), name, wish)))
}
