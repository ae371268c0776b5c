//! The loop that runs all watches: it looks at their runs, starts the parts that are due, and moves the cursors.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{AlertKind, ApiError, SavedRecording, Token};
use contrail_query::{Policy, Range};
use contrail_views::LeakSearch;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::alerts::{ALERTS_MAX, AlertLog};
use crate::part::{Member, Part};
use crate::registry::{AllProgress, BEHIND_FROM, Cursor, Progress, Registry, SavedWatch};
use crate::{Host, REQUESTS_AT_ONCE, Standing, unavailable};

const SECOND: u64 = 1_000_000_000;
const LOOK_PERIOD: Duration = Duration::from_millis(200);
const LOOK_PERIOD_WITH_NO_WATCH: Duration = Duration::from_secs(1);
/// In case a node has died between saving a watch and saying so.
const RELOAD_PERIOD: u64 = 60 * SECOND;
const SAVE_PERIOD: u64 = 5 * SECOND;
/// Nothing but the time has changed. A reader takes much older progress for a watch that is behind.
const SAVE_PERIOD_WHILE_IDLE: u64 = BEHIND_FROM / 2;
const RETRY_PAUSE: u64 = SECOND;
/// A watch whose user has had no token for this long ends.
const LAPSE_MAX: u64 = 7 * 86_400 * SECOND;
/// A watch that is far behind keeps what it has done after each so many.
const OUTPUTS_PER_PART_MAX: u64 = 1 << 16;
/// A request may name its customer this long after its secret.
const CUSTOMER_REACH: u64 = 60 * SECOND;
const PARTS_AT_ONCE: usize = 16;
const PARTS_PER_USER: usize = PARTS_AT_ONCE / 2;

/// Dropping it stops all its work.
#[expect(missing_debug_implementations, reason = "a host has no debug form")]
pub struct Watcher {
    host: Arc<dyn Host>,
    registry: Arc<Registry>,
    watches: BTreeMap<String, Watched>,
    /// The registry's version when the watches were listed, and that time.
    loaded: Option<(i64, u64)>,
    /// What the store has, and since when.
    saved: Option<(AllProgress, u64)>,
    parts: JoinSet<Checked>,
    parts_by_user: HashMap<String, usize>,
    sweeping: Option<AbortOnDropHandle<Result<(), ApiError>>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    pub watching: u64,
    pub behind: u64,
    pub undelivered: u64,
}

struct Watched {
    log: Arc<AlertLog>,
    search: Arc<LeakSearch>,
    progress: Progress,
    /// By claim, for the runs that this node has seen.
    seen: HashMap<String, Seen>,
    _posting: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct Seen {
    outputs: u64,
    looked_at: u64,
    /// All outputs that the cluster had by then have been checked.
    checked_until: u64,
    is_audited: bool,
    is_busy: bool,
    /// When its last part ended.
    tried_at: u64,
    problem: Option<String>,
}

/// What one look has shown.
#[derive(Default)]
struct Sight {
    /// By owner and name.
    runs: HashMap<(String, String), Vec<SavedRecording>>,
    /// One for each watch.
    standings: Vec<Standing>,
}

struct Checked {
    part: Part,
    user: String,
    /// When the cluster had no later output, if the part reaches the run's end.
    complete_at: Option<u64>,
    outcome: Result<(), ApiError>,
}

/// Watches that are due at one output of one run share a part.
type Due = BTreeMap<(String, Policy, u64), (SavedRecording, Vec<Member>)>;

impl Watcher {
    pub fn new(host: Arc<dyn Host>, registry: Arc<Registry>) -> Watcher {
        let (watches, parts, parts_by_user) = Default::default();
        let (loaded, saved, sweeping) = Default::default();
        Watcher { host, registry, watches, loaded, saved, parts, parts_by_user, sweeping }
    }

    /// Never returns.
    pub async fn run(mut self, statistics: &Mutex<Statistics>) {
        loop {
            self.step().await;
            *statistics.lock().unwrap() = self.statistics();
            let is_idle = self.watches.values().all(|watched| watched.progress.has_ended);
            let period = if is_idle { LOOK_PERIOD_WITH_NO_WATCH } else { LOOK_PERIOD };
            tokio::time::sleep(period).await;
        }
    }

    /// Each stage fails by itself, so that a watch can say that it is behind while etcd is away.
    pub(crate) async fn step(&mut self) {
        while let Some(checked) = self.parts.try_join_next() {
            self.finish(checked.expect("checking a part does not panic"));
        }
        let outcomes = [self.reload().await, self.look().await, self.save().await];
        for error in outcomes.into_iter().filter_map(Result::err) {
            tracing::debug!(%error, "the watches wait");
        }
    }

    #[cfg(test)]
    pub(crate) async fn finish_parts(&mut self) {
        while let Some(checked) = self.parts.join_next().await {
            self.finish(checked.unwrap());
        }
    }

    fn statistics(&self) -> Statistics {
        let (now, mut all) = (self.host.now(), Statistics::default());
        for Watched { progress, .. } in self.watches.values() {
            all.watching += u64::from(!progress.has_ended);
            all.behind += u64::from(progress.is_behind(now));
            all.undelivered += u64::from(progress.undelivered);
        }
        all
    }

    async fn reload(&mut self) -> Result<(), ApiError> {
        let (version, now) = (self.host.registry_version().await?, self.host.now());
        if self
            .loaded
            .is_some_and(|(known, at)| known == version && is_within(at, now, RELOAD_PERIOD))
        {
            return Ok(());
        }
        let all = self.registry.saved().await?;
        // A watch that was never saved has left nothing, and most clusters have none.
        let has_past = version != 0 || !all.is_empty();
        if self.saved.is_none() && has_past {
            self.saved = Some((self.registry.progress().await?, now));
        }
        let count = self.watches.len();
        self.watches.retain(|_, watched| all.contains(&watched.log.watch));
        if has_past && (self.loaded.is_none() || self.watches.len() < count) {
            let registry = self.registry.clone();
            let sweep = tokio::spawn(async move { registry.sweep().await });
            self.sweeping = Some(AbortOnDropHandle::new(sweep));
        }
        let new = all.into_iter().filter(|watch| !self.watches.contains_key(&watch.id));
        let loads = Vec::from_iter(new.map(|watch| self.load(watch)));
        let loads = stream::iter(loads).buffer_unordered(REQUESTS_AT_ONCE);
        let loaded: Vec<Watched> = loads.try_collect().await?;
        self.watches.extend(loaded.into_iter().map(|it| (it.log.watch.id.clone(), it)));
        self.loaded = Some((version, now));
        Ok(())
    }

    async fn load(&self, watch: Arc<SavedWatch>) -> Result<Watched, ApiError> {
        let saved = self.saved.as_ref().and_then(|(all, _)| all.get(&watch.id)).cloned();
        let new = || {
            let cursor =
                |(claim, &next): (&String, _)| (claim.clone(), Cursor { next, is_final: false });
            let cursors = watch.first_outputs.iter().map(cursor).collect();
            Progress { cursors, checked_until: watch.created, ..Progress::default() }
        };
        let (mut progress, question) = (saved.unwrap_or_else(new), watch.asked.question.clone());
        let (log, ending) = AlertLog::load(watch, self.host.clone(), self.registry.clone()).await?;
        (progress.has_ended, progress.reason) = (ending.is_some(), ending);
        let search = tokio::task::spawn_blocking(move || LeakSearch::new(&question)).await;
        let search =
            Arc::new(search.map_err(unavailable)?.map_err(unavailable)?.reaching(CUSTOMER_REACH));
        let log = Arc::new(log);
        let _posting = AbortOnDropHandle::new(tokio::spawn(log.clone().keep_posting()));
        Ok(Watched { log, search, progress, seen: HashMap::new(), _posting })
    }

    async fn look(&mut self) -> Result<(), ApiError> {
        let (host, now, mut due) = (self.host.clone(), self.host.now(), Due::new());
        let mut running =
            Vec::from_iter(self.watches.values_mut().filter(|it| !it.progress.has_ended));
        if running.is_empty() {
            return Ok(());
        }
        let watches = Vec::from_iter(running.iter().map(|watched| watched.log.watch.clone()));
        let sight = Sight::take(&*host, &watches).await;
        for (place, watched) in running.iter_mut().enumerate() {
            let advanced = match &sight {
                Ok(sight) => {
                    let (standing, runs) =
                        (&sight.standings[place], sight.runs_of(&watches[place]));
                    watched.advance(&*host, standing, runs, now, &mut due).await
                }
                Err(error) => Err(error.clone()),
            };
            if let Err(error) = advanced {
                watched.progress.reason = Some(error.message);
            }
        }
        let mut outcome = sight.map(drop);
        for watched in running {
            outcome = outcome.and(watched.say_if_behind(now).await);
        }
        self.start(due, now);
        outcome
    }

    /// Those that have waited longest go first.
    fn start(&mut self, due: Due, now: u64) {
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|((claim, ..), (_, members))| {
            self.watches[&members[0].log.watch.id].seen[claim].tried_at
        });
        for ((claim, _, first), (run, mut members)) in due {
            members.sort_by_key(|it| self.parts_by_user.get(&it.token.user).copied());
            let user = members[0].token.user.clone();
            let own = self.parts_by_user.get(&user).copied().unwrap_or(0);
            if self.parts.len() >= PARTS_AT_ONCE || own >= PARTS_PER_USER {
                continue;
            }
            self.parts_by_user.insert(user.clone(), own + 1);
            for member in &members {
                let watched = self.watches.get_mut(&member.log.watch.id);
                watched.and_then(|it| it.seen.get_mut(&claim)).expect("it is due").is_busy = true;
            }
            // A fresh length is soon dropped, so a long way is gone on a lasting one.
            let newest = run.clone().freshest();
            let (outputs, is_far) = (newest.facts.outputs.0, self.is_far(&members, &claim, now));
            let run = if is_far && run.facts.outputs.0 > first { run } else { newest };
            let end = run.facts.outputs.0.min(first + OUTPUTS_PER_PART_MAX);
            let mut part = Part { run, outputs: Range { first, last: end - 1 }, members };
            let (host, complete_at) = (self.host.clone(), (end == outputs).then_some(now));
            self.parts.spawn(async move {
                let outcome = part.check(&*host).await;
                Checked { part, user, complete_at, outcome }
            });
        }
    }

    fn is_far(&self, members: &[Member], claim: &str, now: u64) -> bool {
        let seen = &self.watches[&members[0].log.watch.id].seen[claim];
        !is_within(seen.checked_until, now, BEHIND_FROM)
    }

    fn finish(&mut self, Checked { part, user, complete_at, outcome }: Checked) {
        let (claim, now) = (&part.run.claim, self.host.now());
        self.parts_by_user.entry(user).and_modify(|count| *count -= 1);
        self.parts_by_user.retain(|_, count| *count > 0);
        for member in part.members {
            let watched = self.watches.get_mut(&member.log.watch.id);
            let Some(watched) = watched.filter(|it| Arc::ptr_eq(&it.log, &member.log)) else {
                continue;
            };
            let Some(seen) = watched.seen.get_mut(claim) else { continue };
            let is_checked = outcome.is_ok() && member.is_active();
            seen.is_audited = member.is_audited;
            seen.problem = member.problem.or(outcome.clone().err().map(|error| error.message));
            (seen.is_busy, seen.tried_at) = (false, now);
            if is_checked {
                let cursor = watched.progress.cursors.entry(claim.clone()).or_default();
                cursor.next = part.outputs.last + 1;
                seen.checked_until = complete_at.unwrap_or(seen.checked_until);
            }
        }
    }

    async fn save(&mut self) -> Result<(), ApiError> {
        self.watches.values_mut().for_each(|watched| watched.log.tell(&mut watched.progress));
        let Some((saved, at)) = self.saved.as_ref().filter(|_| self.loaded.is_some()) else {
            return Ok(());
        };
        let has_changed = |is_same: fn(&Progress, &Progress) -> bool| {
            let is_saved = |(id, it): (_, &Watched)| {
                saved.get(id).is_some_and(|old| is_same(old, &it.progress))
            };
            saved.len() != self.watches.len() || !self.watches.iter().all(is_saved)
        };
        let period =
            if has_changed(|old, new| (old.alerts, old.has_ended) == (new.alerts, new.has_ended)) {
                SECOND
            } else if has_changed(|old, new| {
                *old == Progress { checked_until: old.checked_until, ..new.clone() }
            }) {
                SAVE_PERIOD
            } else if has_changed(|old, new| old == new) {
                SAVE_PERIOD_WHILE_IDLE
            } else {
                return Ok(());
            };
        let now = self.host.now();
        if !is_within(*at, now, period) {
            let all =
                self.watches.iter().map(|(id, watched)| (id.clone(), watched.progress.clone()));
            let all = AllProgress::from_iter(all);
            self.registry.save_progress(&all).await?;
            self.saved = Some((all, now));
        }
        Ok(())
    }
}

impl Sight {
    async fn take(host: &dyn Host, watches: &[Arc<SavedWatch>]) -> Result<Sight, ApiError> {
        let mut sight = Sight::default();
        for run in host.runs(watches.iter().map(|watch| &*watch.run_name).collect()).await? {
            sight
                .runs
                .entry((run.owner.clone(), run.requested_name().into()))
                .or_default()
                .push(run);
        }
        for watch in watches {
            sight.standings.push(host.standing(watch).await?);
        }
        host.confirm().await.map(|()| sight)
    }

    fn runs_of(&self, watch: &SavedWatch) -> &[SavedRecording] {
        self.runs.get(&(watch.run_owner.clone(), watch.run_name.clone())).map_or(&[], |runs| runs)
    }
}

impl Watched {
    /// Adds the watch to the parts that are `due`, unless it must end or wait.
    async fn advance(
        &mut self,
        host: &dyn Host,
        standing: &Standing,
        runs: &[SavedRecording],
        now: u64,
        due: &mut Due,
    ) -> Result<(), ApiError> {
        let user = &self.log.watch.user;
        let token = match standing {
            Standing::Valid(token) => token,
            Standing::Revoked => return self.end("the token that saved it was revoked").await,
            Standing::Lapsed if is_within(self.progress.checked_until, now, LAPSE_MAX) => {
                return Err(unavailable(format!("{user} has no valid token; sign on, or get one")));
            }
            Standing::Lapsed => return self.end("its user has had no token for a week").await,
        };
        if !runs.is_empty() && !runs.iter().any(|run| host.may_read(token, run)) {
            return self.end("its user may no longer read the runs").await;
        }
        if self.log.room() == 0 {
            return self.end(&format!("it has raised {ALERTS_MAX} alerts")).await;
        }
        self.forget_deleted(host, runs, now).await?;
        for run in runs {
            self.advance_in(run, host.may_read(token, run).then_some(token), now, due).await?;
        }
        let slowest = self.seen.values().min_by_key(|seen| seen.checked_until);
        self.progress.checked_until = slowest.map_or(now, |seen| seen.checked_until);
        self.progress.reason = slowest.and_then(|seen| seen.problem.clone());
        Ok(())
    }

    /// There is no `token` if the user may not read the run.
    async fn advance_in(
        &mut self,
        run: &SavedRecording,
        token: Option<&Token>,
        now: u64,
        due: &mut Due,
    ) -> Result<(), ApiError> {
        let (claim, checked_until) = (&run.claim, self.progress.checked_until);
        let facts = run.fresh.as_ref().map_or(&run.facts, |fresh| &fresh.facts);
        let cursor = self.progress.cursors.entry(claim.clone()).or_default();
        let seen = self.seen.entry(claim.clone());
        let seen = seen.or_insert_with(|| Seen { checked_until, ..Seen::default() });
        (seen.outputs, seen.looked_at) = (facts.outputs.0, now);
        cursor.is_final = cursor.next >= seen.outputs && facts.end != "cut_short";
        let Some(token) = token.filter(|_| cursor.next < seen.outputs) else {
            if cursor.next >= seen.outputs {
                (seen.checked_until, seen.problem) = (now, None);
            } else {
                seen.problem = Some("a run of that name is not shared with its user".into());
            }
            return Ok(());
        };
        if seen.is_busy || (seen.problem.is_some() && is_within(seen.tried_at, now, RETRY_PAUSE)) {
            return Ok(());
        }
        let kept = [&run.facts, facts].map(|it| it.kept_from.map_or(0, |kept| kept.output.0));
        if let kept = kept[0].max(kept[1])
            && kept > cursor.next
        {
            let (name, first, last) = (&self.log.watch.run_name, cursor.next, kept - 1);
            let text =
                format!("In {name}, outputs {first} to {last} expired before they were checked.");
            self.log
                .add(self.log.about_itself(AlertKind::Unread, Some(claim), first, text))
                .await?;
            cursor.next = kept;
            return Ok(());
        }
        let key = (claim.clone(), self.log.watch.asked.policy, cursor.next);
        due.entry(key).or_insert_with(|| (run.clone(), Vec::new())).1.push(Member {
            log: self.log.clone(),
            search: self.search.clone(),
            token: token.clone(),
            is_audited: seen.is_audited,
            problem: None,
        });
        Ok(())
    }

    /// A run that grew while no node looked may have had any outputs before it went. One that was renamed may go on growing.
    async fn forget_deleted(
        &mut self,
        host: &dyn Host,
        runs: &[SavedRecording],
        now: u64,
    ) -> Result<(), ApiError> {
        let present = HashSet::<&String>::from_iter(runs.iter().map(|run| &run.claim));
        let gone = self.progress.cursors.iter().filter(|(claim, _)| !present.contains(claim));
        for (claim, Cursor { next, is_final }) in Vec::from_iter(gone.map(|(a, b)| (a.clone(), *b)))
        {
            let was_checked =
                |seen: &Seen| next >= seen.outputs && is_within(seen.looked_at, now, SAVE_PERIOD);
            let was_checked = self.seen.get(&claim).is_some_and(was_checked);
            if !is_final && (!was_checked || host.has_claim(&claim).await?) {
                let name = &self.log.watch.run_name;
                let text = format!(
                    "A run of {name} was deleted or renamed. Any outputs from {next} on were not checked."
                );
                let alert = self.log.about_itself(AlertKind::Unread, Some(&claim), next, text);
                self.log.add(alert).await?;
            }
            self.progress.cursors.remove(&claim);
            self.seen.remove(&claim);
        }
        Ok(())
    }

    /// Once for each time that it falls behind.
    async fn say_if_behind(&mut self, now: u64) -> Result<(), ApiError> {
        let Progress { checked_until, behind_at, ref reason, .. } = self.progress;
        if !self.progress.is_behind(now) {
            self.progress.behind_at = None;
        } else if behind_at.is_none() {
            let (name, seconds) = (&self.log.watch.run_name, (now - checked_until) / SECOND);
            let reason = reason.as_deref().unwrap_or(
                "the watch could not keep up with the run, or no node was running the watch",
            );
            let text = format!("The watch on {name} is {seconds} s behind: {reason}.");
            self.log
                .add(self.log.about_itself(AlertKind::Behind, None, checked_until, text))
                .await?;
            self.progress.behind_at = Some(checked_until);
        }
        Ok(())
    }

    async fn end(&mut self, reason: &str) -> Result<(), ApiError> {
        let text = format!("The watch on {} has ended: {reason}.", self.log.watch.run_name);
        self.log.add(self.log.about_itself(AlertKind::Ended, None, 0, text.clone())).await?;
        self.log.close();
        (self.progress.has_ended, self.progress.reason) = (true, Some(text));
        Ok(())
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.log.close();
    }
}

/// A clock that has been set back makes everything due, and so delays nothing.
fn is_within(since: u64, now: u64, period: u64) -> bool {
    now.abs_diff(since) < period
}
