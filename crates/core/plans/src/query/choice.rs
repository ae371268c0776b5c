//! The one function that chooses how a query is answered. Every method gives the same bytes, so a wrong
//! choice costs only time. `journal/choosing-a-method.md` has the measurements behind the constants.
//!
//! [`choose`] is called before a query is admitted, and again whenever that query is planned.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::density::Density;
use crate::{Job, tuning::USUAL_SCOUTS_COST};

/// A method, with the reason for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Choice {
    Graph,
    Scouts,
    RaceForQuickSummaries,
    RaceForMovingFlow,
    SummariesForWideQuery,
    SummariesForShortSpan,
    SummariesAtHand,
    SummariesForDenseFlow,
    SummariesForCostlyScouts,
    SummariesForElusiveFlow,
    SummariesShared,
    SummariesForFailedScouts,
    SummariesForFailedBlocks,
    SummariesWonRace,
    SummariesWithHubs,
    SummariesForMissedHubs,
    BlocksForLackOfDisk,
    BlocksForSlowHops,
    BlocksForSavepoint,
}

/// All that is known of a query and its cluster.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Evidence {
    pub(crate) earlier: Option<Choice>,

    pub(crate) scouts: Scouts,
    /// What one core would take to make the summaries that the query lacks.
    pub(crate) summaries_cpu: Duration,
    /// Whether another narrow query waits for most of those.
    pub(crate) are_summaries_awaited: bool,
    /// The same for a query of any kind.
    pub(crate) are_summaries_wanted: bool,
    /// What its scouts are known to have yet to cost.
    pub(crate) scouts_cpu_due: Duration,
    /// The same for the scouts of the series' other queries.
    pub(crate) others_cpu_due: Duration,
    /// What a plain replay from one checkpoint to the next takes, and so about what one scout does.
    pub(crate) interval_time: Duration,
    /// What the scout takes that makes up for a wrong guess. Going forward that covers a stride, however many checkpoints it has.
    pub(crate) miss_time: Duration,
    /// Whether a pass over summaries has found all of the answer.
    pub(crate) has_pass_ended: bool,
    /// `None` if the query is too wide for blocks.
    pub(crate) density: Option<Density>,
    pub(crate) cores: u64,
    /// Those that no other query wants.
    pub(crate) spare_cores: u64,
}

/// What the query's scouts have found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Scouts {
    /// The query has too many sources and sinks for any.
    TooWide,
    TooShort,
    UnderWay(Effort),
    Done,
    Dense,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Effort {
    pub(crate) waited: Duration,
    /// What the scouts have spent computing, and waiting for the store.
    pub(crate) cpu: Duration,
    pub(crate) blocked: Duration,
    /// For how many scouts the pass has had to wait where another had already guessed, and wrongly.
    pub(crate) misses: u32,
    /// The part of the span that lies behind the frontier, from 0 to 1.
    pub(crate) travelled: f64,
    /// What the rest of a forward flow that keeps moving would cost, at the pace so far, if every guess were right.
    pub(crate) rest_cpu: Duration,
}

/// Scouts may always cost this much, since starting an executor costs a part of it.
const COSTLY_SCOUTS_CPU_MIN: Duration = Duration::from_secs(2);
/// Scouts that have cost this part of the summaries that others wait for would from then on mostly delay those.
const JOIN_FROM: f64 = 0.03;
/// Summaries that nobody waits for yet are made once the scouts of all the series' queries would cost this part of them.
const SHARE_FROM: f64 = 0.6;
/// A flow that keeps moving eludes many guesses, and its scouts serve no other query. So they may cost only this part of the summaries.
const MOVING_FLOW_MAX: f64 = 0.45;
/// An ordinary flow waits for about so many scouts in a row, and summaries wait for one replay from a checkpoint.
const USUAL_SCOUTS_IN_A_ROW: u32 = 2;
/// A race begins at once only if the summaries cost less than this, since scouts mostly win it.
const QUICK_SUMMARIES_CPU_MAX: Duration = Duration::from_secs(64);
/// Scouts are not called slow until they have had the time for so many in a row, and at least this long.
const SLOW_SCOUTS_IN_A_ROW_MIN: u32 = 3;
const SLOW_SCOUTS_WAIT_MIN: Duration = Duration::from_secs(2);
/// A race takes every core, so it begins only while this part of them is spare.
const RACE_SPARE_CORES_MIN: f64 = 0.875;
/// Until then, the queries that came at the same moment would each find the cores idle.
const RIVALS_SHOW_AFTER: Duration = Duration::from_millis(200);
/// After so many misses a flow *eludes the guesses*.
const ELUSIVE_FROM_MISSES: u32 = 3;
/// It is given up if its further misses would take this many times as long as all cores take to make the summaries.
const ELUSIVE_SLOWDOWN_MAX: f64 = 2.0;
/// Otherwise it is raced once it has waited for this part of what summaries would take.
const RACE_AFTER: f64 = 0.25;

pub(crate) fn choose(evidence: &Evidence) -> Choice {
    if let Some(blocks) = evidence.earlier.filter(|earlier| earlier.uses_blocks()) {
        return blocks;
    }
    let choice = choose_without_blocks(evidence);
    let Some(density) = evidence.density.filter(|_| !evidence.has_pass_ended) else {
        return choice;
    };
    match density.reason_for_blocks() {
        Some(Choice::BlocksForSavepoint) => Choice::BlocksForSavepoint,
        // Blocks race nobody, so scouts give way to them only once they have proved slow.
        Some(blocks) if choice == Choice::RaceForMovingFlow || !choice.uses_scouts() => blocks,
        Some(Choice::BlocksForLackOfDisk) => Choice::Scouts,
        _ => choice,
    }
}

fn choose_without_blocks(evidence: &Evidence) -> Choice {
    let Evidence { earlier, summaries_cpu, interval_time, cores, spare_cores, .. } = *evidence;
    let effort = match (earlier, evidence.scouts) {
        (Some(earlier), _) if !earlier.uses_scouts() => return earlier,
        _ if evidence.has_pass_ended => return Choice::SummariesWonRace,
        (_, Scouts::TooWide) => return Choice::SummariesForWideQuery,
        (_, Scouts::TooShort) => return Choice::SummariesForShortSpan,
        (_, Scouts::Dense) => return Choice::SummariesForDenseFlow,
        (_, Scouts::Failed) => return Choice::SummariesForFailedScouts,
        (_, Scouts::Done) => return Choice::Scouts,
        (_, Scouts::UnderWay(effort)) => effort,
    };
    if earlier.is_none() && summaries_cpu.is_zero() {
        return Choice::SummariesAtHand;
    } else if should_join(effort, evidence) {
        return Choice::SummariesShared;
    } else if is_too_elusive(effort, evidence) {
        return Choice::SummariesForElusiveFlow;
    } else if effort.rest_cpu > summaries_cpu.mul_f64(MOVING_FLOW_MAX).max(QUICK_SUMMARIES_CPU_MAX)
    {
        return Choice::SummariesForCostlyScouts;
    } else if let Some(race) = earlier.filter(|earlier| earlier.uses_summaries()) {
        return race;
    } else if effort.cpu > summaries_cpu.max(COSTLY_SCOUTS_CPU_MIN) {
        return Choice::SummariesForCostlyScouts;
    } else if (spare_cores as f64) < RACE_SPARE_CORES_MIN * cores as f64
        || effort.waited < RIVALS_SHOW_AFTER
    {
        return Choice::Scouts;
    }
    let summaries_wait = summaries_cpu.div_f64(spare_cores.max(1) as f64) + interval_time;
    // Scouts that wait for the store leave cores idle too, but a race would only give that store more to send.
    let running = effort.cpu.saturating_add(effort.blocked).max(Duration::from_nanos(1));
    let waited = effort.waited.mul_f64(1.0 - effort.blocked.div_duration_f64(running));
    let spent = waited.div_duration_f64(summaries_wait);
    // At their pace so far, the scouts need longer for the rest than summaries do for the whole.
    let looks_slower = spent * (1.0 - effort.travelled) > effort.travelled;
    let is_elusive = effort.misses >= ELUSIVE_FROM_MISSES;
    let is_slow = spent > 1.0 || (is_elusive && spent > RACE_AFTER && looks_slower);
    // With more cores than checkpoints, each first replays about half an interval plainly.
    let lead_ins = interval_time.mul_f64(spare_cores as f64 / 2.0);
    let patience = SLOW_SCOUTS_WAIT_MIN.max(interval_time * SLOW_SCOUTS_IN_A_ROW_MIN);
    if summaries_wait < interval_time * USUAL_SCOUTS_IN_A_ROW
        && summaries_cpu.saturating_add(lead_ins) < QUICK_SUMMARIES_CPU_MAX
    {
        Choice::RaceForQuickSummaries
    } else if is_slow && waited > patience {
        Choice::RaceForMovingFlow
    } else {
        Choice::Scouts
    }
}

/// Most flows end after a few scouts, however long they look. So each may spend a little, whatever the others do.
fn should_join(effort: Effort, evidence: &Evidence) -> bool {
    let Evidence { summaries_cpu, scouts_cpu_due: own, others_cpu_due: others, .. } = *evidence;
    let allowance = summaries_cpu.mul_f64(JOIN_FROM).max(USUAL_SCOUTS_COST);
    let has_company = evidence.are_summaries_wanted || !others.is_zero();
    let is_worth_sharing = has_company && own + others > summaries_cpu.mul_f64(SHARE_FROM);
    effort.cpu > allowance && !own.is_zero() && (evidence.are_summaries_awaited || is_worth_sharing)
}

/// It counts scouts in a row, and not the time that they waited for cores, so it holds on a busy cluster too.
fn is_too_elusive(Effort { misses, travelled, .. }: Effort, evidence: &Evidence) -> bool {
    let Evidence { summaries_cpu, interval_time, miss_time, cores, .. } = *evidence;
    let summaries_wait =
        summaries_cpu.as_secs_f64() / cores.max(1) as f64 + interval_time.as_secs_f64();
    let lost = miss_time.as_secs_f64() * f64::from(misses);
    misses >= ELUSIVE_FROM_MISSES
        && lost * (1.0 - travelled) > ELUSIVE_SLOWDOWN_MAX * summaries_wait * travelled
}

impl Choice {
    pub fn uses_scouts(self) -> bool {
        matches!(self.method(), "scouts" | "race")
    }

    pub fn uses_summaries(self) -> bool {
        matches!(self.method(), "summaries" | "race")
    }

    pub fn uses_blocks(self) -> bool {
        self.method() == "blocks"
    }

    /// Whether nothing could make the job change its method again.
    pub(crate) fn is_final(self, job: &Job) -> bool {
        self == Choice::SummariesForFailedBlocks
            || !(self.uses_scouts() || (self.uses_summaries() && job.can_use_blocks()))
    }

    /// As a query's status spells it.
    pub fn method(self) -> &'static str {
        self.words().0
    }

    pub fn reason(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Choice::Graph => ("graph", "the recording is linked"),
            Choice::Scouts => ("scouts", "the query is narrow, and its flow is sparse"),
            Choice::RaceForQuickSummaries => ("race", "idle cores can make the summaries quickly"),
            Choice::RaceForMovingFlow => ("race", "the scouts are slow, and cores are idle"),
            Choice::SummariesForWideQuery => ("summaries", "the query is wide"),
            Choice::SummariesForShortSpan => ("summaries", "the query's span is short"),
            Choice::SummariesAtHand => ("summaries", "the workers have them"),
            Choice::SummariesForDenseFlow => ("summaries", "the flow is dense"),
            Choice::SummariesForCostlyScouts => ("summaries", "scouts cost too much"),
            Choice::SummariesForElusiveFlow => ("summaries", "scouts cannot guess the flow ahead"),
            Choice::SummariesShared => ("summaries", "the flow is long, and others need them too"),
            Choice::SummariesForFailedScouts => ("summaries", "the scouts have failed"),
            Choice::SummariesForFailedBlocks => ("summaries", "its blocks did not fit"),
            Choice::SummariesWonRace => ("summaries", "they were quicker than the scouts"),
            Choice::SummariesWithHubs => ("summaries", "the flow is dense, and has a hub"),
            Choice::SummariesForMissedHubs => ("summaries", "the flow has lost its hub"),
            Choice::BlocksForLackOfDisk => ("blocks", "the summaries would not fit the disks"),
            Choice::BlocksForSlowHops => ("blocks", "a pass over the summaries is slower"),
            Choice::BlocksForSavepoint => {
                ("blocks", "an earlier attempt has swept part of the run")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A new narrow query on an idle cluster of 32 cores, where summaries would take 15 s.
    const COLD: Evidence = Evidence {
        earlier: None,

        scouts: after(0.0, 0, 0.0),
        summaries_cpu: Duration::from_secs(448),
        are_summaries_awaited: false,
        are_summaries_wanted: false,
        scouts_cpu_due: Duration::ZERO,
        others_cpu_due: Duration::ZERO,
        interval_time: Duration::from_secs(1),
        miss_time: Duration::from_secs(1),
        has_pass_ended: false,
        density: None,
        cores: 32,
        spare_cores: 32,
    };

    const fn after(seconds: f64, misses: u32, travelled: f64) -> Scouts {
        let waited = Duration::from_millis((seconds * 1000.0) as u64);
        Scouts::UnderWay(Effort {
            waited,
            cpu: waited,
            misses,
            travelled,
            blocked: Duration::ZERO,
            rest_cpu: Duration::ZERO,
        })
    }

    fn later(scouts: Scouts) -> Evidence {
        Evidence { earlier: Some(Choice::Scouts), scouts, ..COLD }
    }

    #[test]
    fn a_narrow_query_scouts_unless_it_has_summaries() {
        assert_eq!(choose(&COLD), Choice::Scouts);

        let warm = Evidence { summaries_cpu: Duration::ZERO, ..COLD };
        assert_eq!(choose(&warm), Choice::SummariesAtHand);
    }

    #[test]
    fn a_flow_that_eludes_the_guesses_is_raced_only_on_idle_cores_and_only_while_it_looks_slower() {
        let slow = later(after(5.0, 3, 0.1));
        assert_eq!(choose(&slow), Choice::RaceForMovingFlow);
        assert_eq!(choose(&Evidence { spare_cores: 10, ..slow }), Choice::Scouts);
        assert_eq!(choose(&later(after(5.0, 3, 0.6))), Choice::Scouts);
        assert_eq!(choose(&later(after(5.0, 0, 0.1))), Choice::Scouts);
    }

    #[test]
    fn a_flow_that_eludes_nearly_every_guess_turns_to_summaries_even_on_a_busy_cluster() {
        let busy = |scouts| choose(&Evidence { spare_cores: 0, ..later(scouts) });
        assert_eq!(busy(after(5.0, 3, 0.04)), Choice::SummariesForElusiveFlow);
        assert_eq!(busy(after(5.0, 2, 0.03)), Choice::Scouts);
        assert_eq!(busy(after(5.0, 3, 0.3)), Choice::Scouts);
    }

    #[test]
    fn idle_cores_race_at_once_on_a_short_run_but_not_where_many_would_share_each_interval() {
        let short =
            Evidence { summaries_cpu: Duration::from_secs(30), ..later(after(0.3, 0, 0.0)) };
        assert_eq!(choose(&short), Choice::RaceForQuickSummaries);
        let interval_time = Duration::from_secs(5);
        let coarse = Evidence { interval_time, cores: 256, spare_cores: 256, ..short };
        assert_eq!(choose(&coarse), Choice::Scouts);
        assert_eq!(choose(&Evidence { scouts: after(12.0, 0, 0.0), ..coarse }), Choice::Scouts);
    }

    #[test]
    fn waiting_on_a_busy_cluster_never_turns_a_query_to_summaries_but_cost_does() {
        let waited = Effort { waited: Duration::from_secs(3600), ..Effort::default() };
        let busy = |effort| Evidence { spare_cores: 0, ..later(Scouts::UnderWay(effort)) };
        assert_eq!(choose(&busy(waited)), Choice::Scouts);
        let costly = Effort { cpu: Duration::from_secs(449), ..waited };
        assert_eq!(choose(&busy(costly)), Choice::SummariesForCostlyScouts);
    }

    #[test]
    fn a_moving_flow_turns_to_summaries_before_its_scouts_have_cost_half_of_them() {
        let with_rest = |seconds| {
            let effort = Effort { rest_cpu: Duration::from_secs(seconds), ..Effort::default() };
            choose(&later(Scouts::UnderWay(effort)))
        };
        assert_eq!(with_rest(120), Choice::Scouts);
        assert_eq!(with_rest(220), Choice::SummariesForCostlyScouts);
    }

    #[test]
    fn scouts_that_wait_for_the_store_begin_no_race() {
        let (waited, cpu) = (Duration::from_secs(60), Duration::from_secs(3));
        let blocked = Effort { waited, cpu, blocked: waited - cpu, ..Effort::default() };
        assert_eq!(choose(&later(Scouts::UnderWay(blocked))), Choice::Scouts);
        assert_eq!(choose(&later(after(60.0, 0, 0.0))), Choice::RaceForMovingFlow);
    }

    /// A forward flow that has been scouted for so long on a busy cluster, and may last to the end of the run.
    fn lasting(seconds: f64) -> Evidence {
        let scouts_cpu_due = Duration::from_secs(180);
        Evidence { scouts_cpu_due, spare_cores: 0, ..later(after(seconds, 0, 0.0)) }
    }

    #[test]
    fn only_a_long_flow_joins_the_summaries_that_another_narrow_query_waits_for() {
        let awaited = |it| choose(&Evidence { are_summaries_awaited: true, ..it });
        assert_eq!(awaited(lasting(5.0)), Choice::Scouts);
        assert_eq!(awaited(lasting(15.0)), Choice::SummariesShared);
        assert_eq!(choose(&lasting(15.0)), Choice::Scouts);
    }

    #[test]
    fn two_long_flows_share_summaries_that_neither_would_make_alone() {
        let others_cpu_due = lasting(0.0).scouts_cpu_due;
        assert_eq!(choose(&Evidence { others_cpu_due, ..lasting(15.0) }), Choice::SummariesShared);
    }

    #[test]
    fn a_costly_flow_shares_the_summaries_that_a_wide_query_wants() {
        let wanted = Evidence { are_summaries_wanted: true, ..lasting(15.0) };
        assert_eq!(choose(&wanted), Choice::Scouts);
        let costly = Evidence { scouts_cpu_due: Duration::from_secs(400), ..wanted };
        assert_eq!(choose(&costly), Choice::SummariesShared);
    }

    #[test]
    fn a_race_lasts_until_one_method_has_won() {
        let earlier = Some(Choice::RaceForMovingFlow);
        let race = Evidence { earlier, spare_cores: 0, ..COLD };
        assert_eq!(choose(&race), Choice::RaceForMovingFlow);
        assert_eq!(choose(&Evidence { scouts: Scouts::Done, ..race }), Choice::Scouts);
        assert_eq!(choose(&Evidence { has_pass_ended: true, ..race }), Choice::SummariesWonRace);
    }
}
