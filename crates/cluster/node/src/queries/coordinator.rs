//! Coordinating one saved job: doing its [`Work`] while watching for reasons to stop, and then
//! saving its end by a fenced write.

use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_answers::{Answer, Beginning, INLINE_BYTES_MAX, PartStore, Writer};
use contrail_api::{AnswerSummary, ApiError, ErrorCode};
use contrail_engine::{PlanStatus, QueryId, Run};
use futures::{FutureExt, TryFutureExt};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};
use tracing::Instrument;

use super::answer_room::AnswerRoom;
use super::attempt::{Attempt, Phase};
use super::failures::RecentAdvances;
use super::leases::LEASE_LIFE;
use super::links::{LinkEnd, end_link};
use super::query_store::{Ownership, StoredAnswer};
use super::record::{Job, Link, Question, Record};
use super::setbacks::Effort;
use super::state::{Event, Outcome};
use super::work::{Destination, Product, Stop, Work};
use super::writer_memory::WriterMemory;
use super::writing::Blocks;
use super::{Dependencies, Queries};
use crate::health::HealthCondition;

/// How soon a coordinator learns that its job was cancelled or taken.
const OWNERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// A job that has never failed saves its mark at one check in this many, so a short one saves none.
/// Any other saves one even if it has no progress to show, since that tells readers that it is long.
const CHECKS_PER_FIRST_MARK: u64 = 5;
/// After this long without word from etcd, readers are sent to look for a successor.
const DOUBT_AFTER: Duration = LEASE_LIFE.saturating_mul(2);
/// A coordinator that has been cut off for this long lets another node try. The time doubles with
/// each that has done so, since all nodes may be in the same state.
const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(500);
/// An attempt that was sound for this long has shown that not all nodes were.
const SOUND_FOR_LONG: Duration = Duration::from_secs(60);
/// How often a long answer's stored beginning is noted for a successor.
const BEGINNING_INTERVAL: Duration = Duration::from_secs(5);
const WRITE_RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A short query is done before its client asks for results, which then need not be read back.
const LINGER_FOR: Duration = Duration::from_secs(10);

#[expect(clippy::large_enum_variant, reason = "there is one for each job")]
pub(super) enum Start {
    Admitted(Run),
    /// With the node's one slot for a suspect, if the job is one and does not rest first.
    Resumed(Option<OwnedSemaphorePermit>),
}

struct Coordinator {
    queries: Arc<Queries>,
    attempt: Arc<Attempt>,
    ownership: Ownership,
    part_store: PartStore,
    /// The ownership's record, as amended since.
    record: Mutex<Record>,
    suspect_slot: Mutex<Option<OwnedSemaphorePermit>>,
    /// The attempt's age when it last advanced.
    worked: Mutex<Duration>,
}

impl Queries {
    pub(super) fn coordinate(self: &Arc<Self>, ownership: Ownership, start: Start) {
        let (id, record) = (ownership.id, ownership.record.clone());
        let part_store = self.part_store(id).for_attempt(record.attempts);
        let (run, slot) = match start {
            Start::Admitted(run) => (Some(run), None),
            Start::Resumed(slot) => (None, slot),
        };
        let coordinator = |attempt: Arc<Attempt>| {
            if let Some(older) = self.attempts.lock().unwrap().insert(id, attempt.clone()) {
                older.abandon();
            }
            let (queries, part_store) = (self.clone(), part_store.clone());
            let (record, suspect_slot) = (record.clone().into(), slot.into());
            let worked = Mutex::default();
            Coordinator { queries, attempt, ownership, part_store, record, suspect_slot, worked }
        };
        let task = match record.job_to_compute() {
            Job::Link(link) => coordinator(Arc::new(Attempt::of_link())).link(link, run).boxed(),
            Job::Query(question) => {
                if record.state.is_owed() {
                    part_store.promise(self.parts.catalog.owed_answer_store());
                }
                let writer = Writer::new(part_store.clone(), self.parts.spare_parts.clone());
                let attempt = Arc::new(Attempt::new(writer.answer()));
                let (pool, user) = (self.parts.quotas.answer_writers.clone(), record.user.clone());
                let memory = Arc::new(WriterMemory { pool, user, attempt: attempt.clone() });
                coordinator(attempt).answer(question, run, writer.charged_to(memory)).boxed()
            }
        };
        let span = tracing::info_span!(parent: None, "query", query = %id);
        self.coordinators.spawn(task.instrument(span));
    }

    /// Only etcd can say that nobody needs an attempt's objects. The reaper
    /// deletes them too, but cannot wait for this writer's last puts.
    async fn discard_if_unwanted(&self, id: QueryId, writer: &mut Writer) {
        if writer.has_loose_parts()
            && self.query_store.read(id).await.is_ok_and(|it| it.record.state.needs_no_parts())
        {
            _ = writer.discard().await;
        }
    }

    /// Keeps an attempt that has ended for its late readers, if there is room, and then forgets it.
    async fn linger(&self, id: QueryId, attempt: &Arc<Attempt>) {
        if let Ok(_room) = self.lingering_room.try_acquire_many(attempt.bytes_in_memory() as u32) {
            self.parts.leave.run_until_cancelled(timeout(LINGER_FOR, attempt.abandoned())).await;
        }
        let mut attempts = self.attempts.lock().unwrap();
        if attempts.get(&id).is_some_and(|listed| Arc::ptr_eq(listed, attempt)) {
            attempts.remove(&id);
        }
    }
}

impl Coordinator {
    async fn answer(self, question: Question, run: Option<Run>, mut writer: Writer) {
        let (queries, attempt, id) =
            (self.queries.clone(), self.attempt.clone(), self.ownership.id);
        let destination = Destination {
            writer: &mut writer,
            attempt: &attempt,
            size_max: (&queries.parts.limits).into(),
            room: Some(AnswerRoom::new(&queries, &self.ownership, &self.part_store)),
            may_promise_early: true,
        };
        let work = async {
            let Some(across) = &question.across else {
                return self.write_rows(&question, run, destination).await;
            };
            let run = self.begin(run).await?;
            let writer = destination.writer;
            let summary = queries.write_flow(&self.ownership, &attempt, run, writer).await?;
            let work = self.work();
            let answer = work.store(summary, writer, &attempt, true);
            let (product, scope) = tokio::join!(answer, queries.store_scope(id, across));
            product.and_then(|product| scope.map(|()| product))
        };
        match self.supervise(work).await {
            Ok(Product::Stored { summary, index }) => {
                let stored = StoredAnswer { index, packed_bytes: self.part_store.packed_bytes() };
                self.finish(Outcome::Answered(summary), Some(&stored)).await;
            }
            Ok(product) => self.finish(product.outcome(), None).await,
            Err(stop) => self.handle(stop).await,
        }
        let has_replaced_others =
            self.ownership.record.attempts > 1 && writer.is_stored() && attempt.is_done();
        let part_store = self.part_store.clone();
        let may_have_beginning = has_replaced_others
            || attempt.age() >= BEGINNING_INTERVAL
                && writer.is_stored()
                && part_store.packed_bytes() > 0;
        let tidy = async {
            if may_have_beginning {
                _ = Beginning::delete(&part_store).await;
            }
            if has_replaced_others {
                // Whatever is left goes when the query expires.
                _ = part_store.delete_earlier_attempts().await;
            }
        };
        let linger = async {
            let discard = queries.discard_if_unwanted(id, &mut writer);
            queries.parts.leave.run_until_cancelled(discard).await;
            // Nobody reads any other text, and its writer would keep its place in the pool.
            let _writer = writer.is_stored().then_some(writer);
            queries.linger(id, &attempt).await;
        };
        // Side by side, so that a slow store neither loses the trace nor keeps the answer in memory.
        tokio::join!(self.retire(), linger, queries.parts.leave.run_until_cancelled(tidy));
    }

    /// Goes on from the rows that an earlier attempt has stored, and leaves its own to a later one.
    async fn write_rows(
        &self,
        question: &Question,
        admitted: Option<Run>,
        destination: Destination<'_>,
    ) -> Result<Product, Stop> {
        let (work, answer) = (self.work(), destination.writer.answer());
        let beginning = self.find_beginning().await;
        let run = match &beginning {
            Some(beginning) => Some(work.resume_after(question, beginning).await?),
            None => admitted,
        };
        let inherited = beginning.as_ref().map(Beginning::last_sink);
        let blocks = Blocks::new(beginning, self.begin(run).await?);
        let release = |run| self.queries.link_after(&self.ownership.record, run);
        tokio::select! {
            product = work.answer(question, blocks, release, destination) => product,
            () = self.keep_saving_beginning(&answer, inherited) => unreachable!("it never returns"),
        }
    }

    async fn find_beginning(&self) -> Option<Beginning> {
        if self.ownership.record.failures.furthest.answer_bytes() <= INLINE_BYTES_MAX as u64 {
            return None;
        }
        // The rows can be computed again, so a store that is down is not waited for.
        let health = &self.queries.parts.health;
        let beginning = tokio::select! {
            found = Beginning::find(self.part_store.clone()) => found.ok()??,
            () = health.persists(&[HealthCondition::NoStore], LEASE_LIFE) => return None,
        };
        tracing::info!(sink = beginning.last_sink(), "going on from the rows that are stored");
        Some(beginning)
    }

    async fn keep_saving_beginning(&self, answer: &Answer, inherited: Option<u64>) {
        loop {
            sleep(BEGINNING_INTERVAL).await;
            let choice = self
                .attempt
                .monitor()
                .and_then(|monitor| PlanStatus::of(&monitor.progress()).choice);
            // Their savepoints save more, and serve only a successor that asks the very same query.
            if choice.is_none_or(|choice| !choice.uses_blocks()) {
                _ = Beginning::save(answer, inherited).await;
            }
        }
    }

    async fn link(self, link: Link, run: Option<Run>) {
        let (queries, attempt, id) =
            (self.queries.clone(), self.attempt.clone(), self.ownership.id);
        let work = async {
            tokio::select! {
                product = async { self.work().link(self.begin(run).await?).await } => product,
                error = queries.deletion_under(link) => Err(Stop::Failed(error)),
            }
        };
        match self.supervise(work).await {
            Ok(_) => self.finish_link().await,
            // Evicting other graphs may make room.
            Err(Stop::Failed(error))
                if error.code == ErrorCode::StoreFull && queries.can_make_room_for(link).await =>
            {
                // The next attempt makes its results anew, and may need their room.
                queries.delete_saved_results(link).await;
                self.retry_later(error).await;
            }
            Err(stop) => self.handle(stop).await,
        }
        let clean_up = queries.parts.leave.run_until_cancelled(queries.clean_up_after(id, link));
        tokio::join!(self.retire(), queries.linger(id, &attempt), clean_up);
    }

    fn work(&self) -> Work<'_> {
        Work::new(&self.queries.parts.engine, self.ownership.id, &self.ownership.record)
    }

    async fn begin(&self, admitted: Option<Run>) -> Result<Run, Stop> {
        let run = match admitted {
            Some(run) => run,
            None => self.work().resume().await?,
        };
        self.attempt.attach(run.monitor());
        Ok(run)
    }

    async fn supervise(
        &self,
        work: impl Future<Output = Result<Product, Stop>>,
    ) -> Result<Product, Stop> {
        let Ownership { id, record, .. } = &self.ownership;
        let panicked =
            || Stop::Failed(ApiError::new(ErrorCode::Crashed, "its coordinator panicked"));
        let work = self.rest_if_due().and_then(|()| work);
        Err(tokio::select! {
            outcome = AssertUnwindSafe(work).catch_unwind() => return outcome.map_err(|_| panicked())?,
            error = self.revocation() => Stop::Failed(error),
            () = self.watch_ownership() => Stop::LetGo,
            () = self.queries.keep_saving_trace(*id, record, &self.attempt) => Stop::LetGo,
            () = self.is_cut_off() => Stop::CutOff,
            () = self.attempt.abandoned() => Stop::LetGo,
            () = self.queries.parts.leave.cancelled() => Stop::LetGo,
        })
    }

    /// Returns only once etcd knows that the rest is over, so that every death which the job may cause is counted.
    async fn rest_if_due(&self) -> Result<(), Stop> {
        let (queries, mut failures) = (&self.queries, self.record().failures);
        if !failures.is_resting {
            return Ok(());
        }
        tracing::warn!(
            "its coordinators keep dying, so it runs only if this node stays up for a while"
        );
        queries.rest(&failures).await?;
        let slot = queries.suspect_slot.clone().acquire_owned().await;
        *self.suspect_slot.lock().unwrap() = Some(slot.expect("the slot is never closed"));
        failures.is_resting = false;
        while queries.query_store.save_failures(&self.ownership, failures.clone()).await != Ok(true)
        {
            sleep(WRITE_RETRY_PAUSE).await;
        }
        self.record.lock().unwrap().failures = failures;
        Ok(())
    }

    async fn handle(&self, stop: Stop) {
        let Record { state, failures, .. } = self.record();
        match stop {
            Stop::Failed(error)
                if state.deserves_retry(error.code, failures.setbacks.failures_by(error.code)) =>
            {
                self.retry_later(error).await;
            }
            Stop::Failed(error) => {
                // The readers of a repair look again, and then have their rows computed on demand.
                if state.is_repairing() && error.code == ErrorCode::StoreFull {
                    self.attempt.abandon();
                }
                self.finish(Outcome::Failed(self.unless_deleted(error).await), None).await;
            }
            // To the engine, a recording that has been deleted is out of reach.
            Stop::TransientFailure(error) => match self.find_loss().await {
                Some(deletion) => self.finish(Outcome::Failed(deletion), None).await,
                None => self.retry_later(error).await,
            },
            Stop::Postponed => self.pass_on_after(Duration::ZERO).await,
            Stop::LetGo => self.let_go().await,
            Stop::CutOff => {
                self.record.lock().unwrap().failures.add_distrusted();
                self.let_go().await;
            }
        }
    }

    /// Gives up the lease, and stores the trace.
    async fn retire(self) {
        let Coordinator { queries, attempt, ownership, suspect_slot, .. } = self;
        let (id, record) = (ownership.id, ownership.record.clone());
        drop((ownership, suspect_slot));
        queries.parts.leave.run_until_cancelled(queries.save_trace(id, &record, &attempt)).await;
    }

    /// The error to end with, if there is nothing left that another attempt could read.
    async fn find_loss(&self) -> Option<ApiError> {
        match self.ownership.record.job {
            Job::Link(link) => self.queries.find_deletion(link).await,
            Job::Query(_) => {
                let recording = self.ownership.record.computed_on();
                let is_readable = self.queries.parts.catalog.is_readable_for_queries(recording);
                matches!(is_readable.await, Ok(false)).then(recording_deleted)
            }
        }
    }

    /// A recording that is being emptied looks damaged to the engine. A link does not keep its
    /// recording, and nor does a query between the loss of etcd and its restoration.
    async fn unless_deleted(&self, error: ApiError) -> ApiError {
        match self.ownership.record.job {
            Job::Link(link) => self.queries.find_deletion(link).await.unwrap_or(error),
            Job::Query(_)
                if error.code == ErrorCode::BadRecording
                    && self.queries.recording_exists(self.ownership.record.computed_on()).await
                        == Ok(false) =>
            {
                recording_deleted()
            }
            Job::Query(_) => error,
        }
    }

    /// Returns when the ownership is over. Until then, saves how far the job has come.
    async fn watch_ownership(&self) {
        let (query_store, ownership) = (&self.queries.query_store, &self.ownership);
        let checks = async {
            let (mut recent, mut has_mark) = (RecentAdvances::new(), false);
            for check in 1_u64.. {
                if let Ok(summary) =
                    timeout(OWNERSHIP_CHECK_INTERVAL, self.attempt.end_is_overdue()).await
                {
                    self.promise(summary).await;
                }
                if query_store.still_holds(ownership).await == Ok(false)
                    && self.regain().await == Ok(false)
                {
                    return;
                }
                recent.push(&self.attempt.progress());
                recent.note_steps(self.attempt.steps_done());
                if recent.has_just_advanced() {
                    *self.worked.lock().unwrap() = self.attempt.age();
                }
                if ownership.record.attempts > 1 || check % CHECKS_PER_FIRST_MARK == 0 {
                    self.move_mark(&recent).await;
                }
                if !has_mark && check % CHECKS_PER_FIRST_MARK == 0 {
                    let mark = self.record().failures.furthest;
                    has_mark = query_store.save_mark(ownership, mark).await == Ok(true);
                }
            }
        };
        // This has a loop of its own because a check takes seconds when etcd is silent.
        let doubts = async {
            loop {
                self.queries.parts.health.rely_on_peers();
                sleep(OWNERSHIP_CHECK_INTERVAL).await;
                self.attempt.weigh(&ownership.lease(), DOUBT_AFTER);
            }
        };
        tokio::select! {
            () = checks => {}
            () = doubts => {}
        }
    }

    async fn regain(&self) -> Result<bool, ApiError> {
        let Queries { query_store, leases, parts, .. } = &*self.queries;
        query_store.regain(&self.ownership, &parts.roster.me().peer, leases.take()).await
    }

    /// For the job's end, which no further check follows. A lease that was being granted while this
    /// node stood still looks new though it has lapsed, and so the first try can fail.
    async fn regain_with_retries(&self) -> bool {
        let began = tokio::time::Instant::now();
        loop {
            match self.regain().await {
                Err(error) if began.elapsed() < DOUBT_AFTER => {
                    tracing::warn!(%error, "cannot write the lapsed key again yet");
                    sleep(WRITE_RETRY_PAUSE).await;
                }
                outcome => return outcome == Ok(true),
            }
        }
    }

    /// Returns when another node would probably do better, even with no reader there to say so.
    async fn is_cut_off(&self) {
        let persists = |conditions, span| self.queries.parts.health.persists(conditions, span);
        cut_off_for_too_long(persists, self.cut_off_timeout()).await;
        tracing::warn!("this node is cut off, so another may do better");
    }

    fn cut_off_timeout(&self) -> Duration {
        CUT_OFF_TIMEOUT * 2_u32.saturating_pow(self.ownership.record.failures.distrusted())
    }

    /// Returns once the token that asked has been revoked, unless the query can only be done by then.
    /// It fails, since `cancelled` says that somebody asked to stop this very job.
    async fn revocation(&self) -> ApiError {
        let Record { token, user, job, submitted_unix_milliseconds: began, .. } =
            &self.ownership.record;
        loop {
            sleep(OWNERSHIP_CHECK_INTERVAL).await;
            if let Some(token) = token
                && self.queries.parts.tokens.stops_work(token, user, *began).await == Ok(true)
                && self.record().state.told_answer().is_none()
            {
                let kind = job.kind().name();
                let reason = format!("the {kind} was stopped, as its token was revoked");
                return ApiError::new(ErrorCode::Forbidden, reason);
            }
        }
    }

    async fn move_mark(&self, recent: &RecentAdvances) {
        let (query_store, mut failures) = (&self.queries.query_store, self.record().failures);
        let was_clear = failures.is_clear();
        if !failures.move_mark(recent) {
            return;
        }
        let is_saved = match was_clear {
            true => query_store.save_mark(&self.ownership, failures.furthest).await,
            false => query_store.save_failures(&self.ownership, failures.clone()).await,
        };
        if is_saved == Ok(true) {
            self.record.lock().unwrap().failures = failures;
            self.suspect_slot.lock().unwrap().take();
        }
    }

    /// Lets readers have `end` before the answer is stored. That is a promise to store it, which is
    /// made only while there is room. Otherwise, or if the write fails, the reader asks again.
    async fn promise(&self, summary: AnswerSummary) {
        let Queries { query_store, parts: Dependencies { catalog, .. }, .. } = &*self.queries;
        let state = self.record().state;
        if state.is_repairing() {
            return self.attempt.enter(Phase::DigestCommitted(summary));
        }
        let needs_room = summary.bytes.0 > INLINE_BYTES_MAX as u64 && !state.is_owed();
        if needs_room && !catalog.has_room_for_answers().await {
            return;
        }
        let Some(record) = self.record().after(Event::Promise(summary.clone())) else { return };
        *self.record.lock().unwrap() = record.clone();
        self.part_store.promise(catalog.owed_answer_store());
        if query_store.amend(&self.ownership, &record).await == Ok(true)
            && self.is_stored(&record).await
        {
            self.attempt.enter(Phase::DigestCommitted(summary));
        }
    }

    /// Waits for the store to take a record that etcd has. If it does not in time, the node goes on trying.
    async fn is_stored(&self, record: &Record) -> bool {
        let confirm = self.queries.query_store.confirm_own(self.ownership.id, record);
        self.attempt.awaiting_store(confirm).await.is_ok()
    }

    async fn finish(&self, outcome: Outcome, stored: Option<&StoredAnswer>) {
        if !self.try_finish(outcome, stored, self.ownership.first_revision).await {
            self.lose_ownership();
        }
    }

    async fn finish_link(&self) {
        let (query_store, work) = (&self.queries.query_store, self.work());
        let finish = |joins_served| self.try_finish(Outcome::Linked, None, joins_served);
        match end_link(query_store, &self.ownership, finish, || work.has_graph()).await {
            LinkEnd::Done => {}
            LinkEnd::OwnershipLost => self.lose_ownership(),
            LinkEnd::GraphGone => self.let_go().await,
        }
    }

    fn lose_ownership(&self) {
        tracing::info!("lost the query at the very end");
        self.attempt.abandon();
    }

    /// False as for [`QueryStore::finish`](super::query_store::QueryStore::finish), or if etcd stays silent.
    async fn try_finish(
        &self,
        outcome: Outcome,
        stored: Option<&StoredAnswer>,
        joins_served: i64,
    ) -> bool {
        let (ownership, progress) = (&self.ownership, self.attempt.progress());
        let record = self.record().ended(outcome.clone(), Some(progress.clone()));
        let record = record.expect("a job that has a coordinator can end");
        loop {
            match self.queries.query_store.finish(ownership, &record, stored, joins_served).await {
                Ok(true) => break,
                Ok(false) if self.regain_with_retries().await => {}
                Err(error) if ownership.lease().confirmed_within(DOUBT_AFTER * 4) => {
                    tracing::warn!(%error, "cannot save the query's end yet");
                    sleep(WRITE_RETRY_PAUSE).await;
                }
                Ok(false) | Err(_) => return false,
            }
        }
        self.queries.note_ending(&ownership.record, &record, &outcome, &progress);
        match self.is_stored(&record).await {
            true => {
                self.attempt.end(&record, outcome);
                let settle = self.queries.query_store.settle_debt(ownership.id).boxed();
                self.queries.parts.leave.run_until_cancelled(settle).await;
            }
            // Its readers look in etcd, and hear of the end once the store has it.
            false => self.attempt.abandon(),
        }
        true
    }

    /// An owed answer is never given up for a cause that may pass.
    async fn retry_later(&self, error: ApiError) {
        tracing::warn!(%error, "the attempt failed");
        let worked = *self.worked.lock().unwrap();
        let effort = Effort { worked, stood_still: self.attempt.age().saturating_sub(worked) };
        let verdict = self.record.lock().unwrap().failures.setbacks.add(error.code, effort);
        if verdict.has_lasted && !self.record().state.is_owed() {
            return self.finish(Outcome::Failed(error), None).await;
        }
        self.pass_on_after(verdict.pause).await;
    }

    async fn pass_on_after(&self, pause: Duration) {
        self.record.lock().unwrap().failures.prefer_another_node();
        self.queries.parts.leave.run_until_cancelled(sleep(pause)).await;
        self.let_go().await;
    }

    async fn let_go(&self) {
        tracing::info!("letting go");
        self.attempt.abandon();
        let mut record = self.record();
        record.failures.let_go();
        if self.attempt.age().saturating_sub(self.cut_off_timeout()) >= SOUND_FOR_LONG {
            record.failures.forget_distrusted();
        }
        // If this fails the lease runs out, which does the same more slowly.
        _ = self.queries.query_store.release(&self.ownership, &record).await;
    }

    fn record(&self) -> Record {
        self.record.lock().unwrap().clone()
    }
}

/// For an attempt that begins now. A busy node's calls to its peers can be late, so a long attempt has more time for those.
async fn cut_off_for_too_long<F: Future<Output = ()>>(
    persists: impl Fn(&'static [HealthCondition], Duration) -> F,
    span: Duration,
) {
    let either = &[HealthCondition::NoPeers, HealthCondition::AloneWithoutStore];
    tokio::select! {
        Ok(()) = timeout(LEASE_LIFE + span, persists(either, span)) => {}
        () = persists(either, span.max(LEASE_LIFE)) => {}
        () = persists(&[HealthCondition::AloneWithoutStore], span) => {}
    }
}

fn recording_deleted() -> ApiError {
    ApiError::new(ErrorCode::UnknownRecording, "the query's recording was deleted")
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    /// How long a coordinator goes on with a condition that begins at this age of its attempt.
    async fn endurance(condition: HealthCondition, age: Duration) -> Duration {
        let persists = |conditions: &'static [HealthCondition], span| {
            sleep(if conditions.contains(&condition) { age + span } else { Duration::MAX })
        };
        let began = Instant::now();
        cut_off_for_too_long(persists, CUT_OFF_TIMEOUT).await;
        began.elapsed() - age
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_attempt_waits_longer_for_its_peers_but_not_for_the_store() {
        let [young, old] = [1, 77].map(Duration::from_secs);
        assert_eq!(endurance(HealthCondition::NoPeers, young).await, CUT_OFF_TIMEOUT);
        assert_eq!(endurance(HealthCondition::NoPeers, old).await, LEASE_LIFE);
        assert_eq!(endurance(HealthCondition::AloneWithoutStore, old).await, CUT_OFF_TIMEOUT);
    }
}
