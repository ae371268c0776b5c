//! What a guard does next if its member's data is disposable. There is no I/O here.
//!
//! Nodes can rebuild etcd from the store, so no guard has to judge a disk. A member rejoins the others
//! as long as they have a quorum. Otherwise any majority of the members *founds* an empty etcd.
//!
//! Two etcds never serve together, because each needs the daemons of a majority of the hosts, and a
//! host runs one daemon. An earlier etcd never serves again, because no daemon is started twice on
//! the same store, and every founding has a [generation](super::generation) with a key of its own.

use std::time::Duration;

use super::generation::Generation;
use super::report::{Holding, Phase, Reports, Seconds, Ticket};
use super::rules::{self, ELECTION_PATIENCE, Obstacle, Step, count};

/// The step for the member `name`, which is waiting.
pub(super) fn next_step(name: &str, ticket: Ticket, reports: &Reports) -> Step {
    if let Some(step) = rules::call_to_second(name, ticket, reports) {
        return step;
    }
    // The tickets are random, so a member that cannot start does not stay the first.
    let founders = Vec::from_iter(reports.iter().filter_map(|(member, phase)| match phase {
        Some(Phase::Waiting { holding: Holding::Disposable, ticket, .. }) => Some((ticket, member)),
        _ => None,
    }));
    if founders.len() * 2 > reports.len() {
        let is_first = founders.iter().min().is_some_and(|(_, member)| *member == name);
        let is_under_way = count(reports, |phase| matches!(phase, Phase::Leading { .. })) > 0;
        return if is_first && !is_under_way { Step::Found } else { Step::Wait(Obstacle::Others) };
    }
    match rules::serving_generation(reports) {
        Some(generation) => Step::Rejoin { generation: generation.clone() },
        None => Step::Wait(Obstacle::Others),
    }
}

/// Whether some member has learnt that the data is disposable.
pub(super) fn is_announced(reports: &Reports) -> bool {
    count(reports, |phase| matches!(phase, Phase::Waiting { holding: Holding::Disposable, .. })) > 0
}

/// Whether a member that serves in the generation `own`, and has had no quorum for a while, should stop.
/// A partition or an election alone stops nobody: some other member must have left that generation.
pub(super) fn must_stop(own: &Generation, reports: &Reports, without_quorum: Duration) -> bool {
    let answers = || reports.values().flatten();
    let absent = answers().filter(|phase| !runs_in(own, phase)).count();
    let joining = count(reports, |phase| *phase == Phase::Joining);
    let is_hopeless = (absent - joining) * 2 >= reports.len();
    let could_found = answers().count() * 2 > reports.len();
    is_hopeless || absent > 0 && could_found && without_quorum > ELECTION_PATIENCE
}

/// Whether a member that is joining the generation `own` keeps others waiting, and has nobody to copy.
pub(super) fn all_stopped(own: &Generation, reports: &Reports) -> bool {
    is_announced(reports) && !reports.values().flatten().any(|phase| runs_in(own, phase))
}

/// Whether too few of a founder's seconds are left. A silent one counts unless others wait to replace it.
pub(super) fn seconds_have_left(seconds: &Seconds, reports: &Reports) -> bool {
    rules::too_few_remain(seconds, reports, !is_announced(reports))
}

fn runs_in(own: &Generation, phase: &Phase) -> bool {
    match phase {
        Phase::Serving { generation } | Phase::Leading { generation, .. } => {
            generation.number == own.number
        }
        Phase::Waiting { .. } | Phase::Joining => false,
    }
}

#[cfg(test)]
mod tests {
    use super::super::rules::tests::{TICKET, generation, reports};
    use super::*;

    #[test]
    fn only_a_majority_that_has_stopped_founds_an_empty_etcd() {
        for (members, expected) in [
            ("disposable disposable disposable", "a founds"),
            ("- disposable disposable", "b founds"),
            ("serving disposable disposable", "b founds"),
            ("- - disposable", ""),
            ("- 0.2.9 disposable", ""),
            ("- - - disposable disposable", ""),
            ("- - disposable disposable disposable", "c founds"),
            ("serving serving disposable", "c rejoins"),
            ("leads-b disposable disposable", "b seconds"),
            ("led-b disposable disposable", ""),
        ] {
            let reports = reports(members);
            let names = ('a'..).zip(members.split(' ')).filter(|(_, word)| *word == "disposable");
            let moves = names.filter_map(|(name, _)| {
                match next_step(&name.to_string(), TICKET, &reports) {
                    Step::Found => Some(format!("{name} founds")),
                    Step::Second { .. } => Some(format!("{name} seconds")),
                    Step::Rejoin { .. } => Some(format!("{name} rejoins")),
                    Step::Wait(_) => None,
                    step => panic!("{step:?} would start from a disk"),
                }
            });
            assert_eq!(Vec::from_iter(moves).join(", "), expected, "{members}");
        }
    }

    #[test]
    fn a_member_without_a_quorum_stops_only_once_another_has_left() {
        let (briefly, long) = (Duration::ZERO, ELECTION_PATIENCE * 2);
        for (members, time, expected) in [
            ("serving - -", long, false),
            ("serving serving -", long, false),
            ("serving serving serving", long, false),
            ("serving disposable - - -", long, false),
            ("serving disposable -", briefly, false),
            ("serving disposable -", long, true),
            ("serving joining -", long, true),
            ("serving serving@100 -", long, true),
            ("serving disposable disposable", briefly, true),
            ("serving serving@100 serving@100", briefly, true),
        ] {
            assert_eq!(must_stop(&generation(7), &reports(members), time), expected, "{members}");
        }
    }
}
