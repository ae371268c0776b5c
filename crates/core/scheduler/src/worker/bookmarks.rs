//! The latest bookmark, or waypoint, that each query has left here.
//!
//! Unlike a job's other files, these outlive their planner and their coordinator for a while, so that their
//! successors can go on from it.

use std::{collections::BTreeMap, sync::Arc};

use crate::{
    BlobId, Effect, Job, JobId, QueryId, Stored,
    context::Context,
    tuning::{BOOKMARK_LASTS, SUSPECT_AFTER},
    units::Tick,
};

#[derive(Debug)]
pub(super) struct Bookmarks<T>(BTreeMap<QueryId, Kept<T>>);

#[derive(Debug)]
struct Kept<T> {
    bookmark: T,
    file: Option<Stored>,
    job: Arc<Job>,
    kept_until: Tick,
}

impl<T: Clone> Bookmarks<T> {
    pub(super) fn new() -> Self {
        Bookmarks(BTreeMap::new())
    }

    pub(super) fn insert(
        &mut self,
        query: QueryId,
        job: Arc<Job>,
        bookmark: T,
        file: Option<Stored>,
        context: &mut Context,
    ) {
        // If its query is still wanted, the next orders will prolong that.
        let kept_until = self.0.get(&query).map(|earlier| earlier.kept_until).unwrap_or_default();
        let kept_until = kept_until.max(context.now.after(SUSPECT_AFTER));
        let earlier = self.0.insert(query, Kept { bookmark, file, job, kept_until });
        context.effects.extend(earlier.and_then(Kept::deletion));
    }

    /// The ranges of an answer that is read on demand share their query's ID, so the job is compared too.
    pub(super) fn of(&self, id: JobId, job: &Job) -> Option<T> {
        let Kept { bookmark, job: maker, .. } = self.0.get(&id.query)?;
        let is_same = maker.layout.recording == job.layout.recording
            && maker.method == job.method
            && maker.query == job.query;
        is_same.then(|| bookmark.clone())
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &T> {
        self.0.values().map(|kept| &kept.bookmark)
    }

    /// For a query that has a client.
    pub(super) fn note_wanted(&mut self, query: QueryId, now: Tick) {
        self.0.entry(query).and_modify(|kept| kept.kept_until = now.after(BOOKMARK_LASTS));
    }

    pub(super) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        self.remove(|kept| now >= kept.kept_until, context);
    }

    pub(super) fn delete(&mut self, id: BlobId, context: &mut Context) {
        self.remove(|kept| kept.file.is_some_and(|file| file.id == id), context);
    }

    pub(super) fn bytes(&self) -> u64 {
        self.0.values().filter_map(|kept| kept.file).map(|file| file.bytes).sum()
    }

    fn remove(&mut self, is_over: impl Fn(&Kept<T>) -> bool, context: &mut Context) {
        let over = self.0.extract_if(.., |_, kept| is_over(kept));
        context.effects.extend(over.filter_map(|(_, kept)| kept.deletion()));
    }
}

impl<T> Kept<T> {
    fn deletion(self) -> Option<Effect> {
        self.file.map(|file| Effect::Delete(file.id))
    }
}
