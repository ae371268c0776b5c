//! When each user's requests were last served, for [telling a late copy](crate::repeats) from a new one.
//!
//! The notes are in the store, since etcd may lose writes. Each is an empty object whose name says it
//! all, so one listing reads them and no late write replaces any. A note is removed only once another
//! that covers it is stored, which is also listed later. So a listing misses none for that.

use std::collections::HashSet;
use std::future::ready;
use std::time::{Duration, SystemTime};

use contrail_recording::ChunkHash;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt, PutPayload};
use rand::seq::SliceRandom;

use crate::{Catalog, Error, User, layout};

const NOTES_PER_USER_MAX: usize = 1024;
const REMOVALS_BETWEEN_LISTINGS: usize = 32;
/// In the place of a request's hash. It sorts after all of those.
const ANY_REQUEST: &str = "whichever";

#[derive(Clone, Copy, Debug)]
pub(crate) struct Served {
    /// By the clock of the node that served it.
    pub(crate) at: SystemTime,
    /// The requests of one connection arrive in their order. `None` if this one may have been late itself.
    pub(crate) connection: Option<u64>,
}

#[derive(Debug)]
pub(crate) struct Note {
    path: Path,
    /// `None` if it stands for all whose notes have been forgotten.
    request: Option<ChunkHash>,
    /// Greater than that of any note which its writer had listed.
    number: u64,
    pub(crate) served: Served,
    /// By the store's clock.
    pub(crate) stored_at: SystemTime,
}

/// One listing of a user's notes.
#[derive(Debug)]
pub(crate) struct Notes {
    folder: Path,
    listed: Vec<Note>,
}

impl Catalog {
    pub(crate) async fn notes_of(&self, user: &User) -> Result<Notes, Error> {
        let folder = layout::served(user);
        let objects = self.store.list(Some(&folder));
        let notes = objects.try_filter_map(|object| ready(Ok(Note::parse(object))));
        Ok(Notes { listed: notes.try_collect().await?, folder })
    }

    pub(crate) async fn replace_notes(
        &self,
        notes: &Notes,
        request: ChunkHash,
        served: Served,
    ) -> Result<(), Error> {
        self.store.put(&notes.next_path(&request.to_string(), served), PutPayload::new()).await?;
        self.remove(notes.paths(|note| note.request == Some(request))).await
    }

    pub(crate) async fn replace_all_notes(
        &self,
        notes: &Notes,
        served: Served,
    ) -> Result<(), Error> {
        self.store.put(&notes.next_path(ANY_REQUEST, served), PutPayload::new()).await?;
        // All of the user's requests that are under way may be doing this. Each takes a few notes
        // at random and then looks which are left, so that they share the work.
        let mut left = notes.paths(|_| true);
        left.shuffle(&mut rand::rng());
        while !left.is_empty() {
            self.remove(left.split_off(left.len().saturating_sub(REMOVALS_BETWEEN_LISTINGS)))
                .await?;
            let listed = HashSet::<Path>::from_iter(self.paths_under(&notes.folder).await?);
            left.retain(|path| listed.contains(path));
        }
        Ok(())
    }
}

impl Notes {
    pub(crate) fn all(&self) -> Vec<&Note> {
        self.listed.iter().collect()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.listed.len() >= NOTES_PER_USER_MAX
    }

    /// The request's own notes, and those for any request or an `unread` one that their writers had not seen.
    pub(crate) fn about(&self, request: ChunkHash, unread: ChunkHash) -> Vec<&Note> {
        let own = self.listed.iter().filter(|note| note.request == Some(request));
        let newest = own.clone().map(|note| note.number).max().unwrap_or(0);
        let is_unseen =
            |note: &&Note| note.request.is_none_or(|hash| hash == unread) && note.number >= newest;
        own.chain(self.listed.iter().filter(is_unseen)).collect()
    }

    fn paths(&self, is_wanted: impl Fn(&Note) -> bool) -> Vec<Path> {
        self.listed.iter().filter(|note| is_wanted(note)).map(|note| note.path.clone()).collect()
    }

    fn next_path(&self, request: &str, Served { at, connection }: Served) -> Path {
        let number = self.listed.iter().map(|note| note.number + 1).max().unwrap_or(0);
        let at = at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_nanos();
        let connection = connection.map_or("none".into(), |connection| connection.to_string());
        format!("{}/{request}-{number:020}-{at}-{connection}", self.folder).into()
    }
}

impl Note {
    fn parse(object: ObjectMeta) -> Option<Note> {
        let parts = Vec::from_iter(object.location.filename()?.split('-'));
        let [request, number, at, connection] = parts[..] else { return None };
        let served = Served {
            at: SystemTime::UNIX_EPOCH + Duration::from_nanos(at.parse().ok()?),
            connection: connection.parse().ok(),
        };
        Some(Note {
            request: request.parse().ok(),
            number: number.parse().ok()?,
            served,
            stored_at: object.last_modified.into(),
            path: object.location,
        })
    }
}
