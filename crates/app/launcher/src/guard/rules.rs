//! What a guard does next, given where every member stands. There is no I/O here.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use super::generation::{self, Generation, Number};
use super::report::{Holding, Log, Phase, Position, Reports, Seconds, Ticket};

/// Far longer than an election takes.
pub(super) const ELECTION_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Debug, PartialEq)]
pub(super) enum Step {
    /// If the others turn out to have a quorum.
    Rejoin {
        generation: Generation,
    },
    Second {
        leader: String,
        generation: Generation,
        start: Position,
    },
    Lead {
        generation: Generation,
    },
    /// In a new generation, which outranks all that any member knows of.
    LeadAfterLoss {
        known: BTreeSet<Number>,
    },
    /// An empty etcd, in a new generation.
    Found,
    Wait(Obstacle),
}

#[derive(Debug, PartialEq)]
pub(super) enum Obstacle {
    /// These do not answer, and may hold the only copy of a write.
    Silent(Vec<String>),
    /// These have lost their stores, and were enough to acknowledge a write by themselves.
    Lost(Vec<String>),
    /// These have logs of rival generations. `missing` have no log to show.
    Rivals { holders: Vec<String>, missing: Vec<String> },
    /// Another member will move first.
    Others,
}

/// The step for the member `name`, which is waiting.
pub(super) fn next_step(name: &str, ticket: Ticket, reports: &Reports) -> Step {
    let answers = || reports.iter().filter_map(|(name, phase)| Some((name, phase.as_ref()?)));
    if let Some(generation) = serving_generation(reports) {
        return Step::Rejoin { generation: generation.clone() };
    }
    if let Some(step) = call_to_second(name, ticket, reports) {
        return step;
    }
    let waiting = answers().filter(|(_, phase)| matches!(phase, Phase::Waiting { .. }));
    let mut waiting = Vec::from_iter(waiting.map(|(member, phase)| (member, log(phase))));
    let obstacle = obstacle(reports);
    if waiting.len() < answers().count() {
        return Step::Wait(obstacle);
    }
    let is_overruled = obstacle.operator_can_overrule();
    if is_overruled {
        let Some(consenting) = consenting_member(reports) else { return Step::Wait(obstacle) };
        let rivals = rivals_of(consenting, reports).unwrap_or_default();
        waiting.retain(|(member, _)| !rivals.contains(*member));
    }
    match choose_leader(&waiting, reports.len()) {
        Some((leader, _)) if leader != name => Step::Wait(Obstacle::Others),
        Some(_) if is_overruled => Step::LeadAfterLoss { known: known_generations(reports) },
        Some((_, log)) => {
            Step::Lead { generation: log.map(|log| log.generation.clone()).unwrap_or_default() }
        }
        None => Step::Wait(Obstacle::Others),
    }
}

/// The step for the member `name`, if a leader has named it.
pub(super) fn call_to_second(name: &str, ticket: Ticket, reports: &Reports) -> Option<Step> {
    reports.iter().find_map(|(member, phase)| match phase.as_ref()? {
        Phase::Leading { seconds, generation } if seconds.named.get(name) == Some(&ticket) => {
            let (leader, start) = (member.clone(), seconds.start);
            Some(Step::Second { leader, generation: generation.clone(), start })
        }
        _ => None,
    })
}

/// A member that is waiting, with its log.
type Candidate<'a> = (&'a String, Option<&'a Log>);

/// The furthest log leads. Members whose disks are full are left out, as those with lost disks
/// are, if the rest are a majority of the `members` and lack nothing that is known committed.
fn choose_leader<'a>(waiting: &[Candidate<'a>], members: usize) -> Option<Candidate<'a>> {
    let merit = |&(member, log): &Candidate<'a>| {
        (log.map(|log| (log.rank(), !log.lacks_room)), Reverse(member))
    };
    let logs = || waiting.iter().filter_map(|(_, log)| *log);
    let has_all_commits = |(_, log): &Candidate<'_>| {
        let reach = log.map(|log| (log.generation.number, log.position));
        logs().all(|other| reach >= Some((other.generation.number, other.committed)))
    };
    let has_room = |(_, log): &Candidate<'_>| log.is_some_and(|log| !log.lacks_room);
    let able = Vec::from_iter(waiting.iter().copied().filter(has_room));
    let are_a_majority = able.len() * 2 > members;
    let best = able.into_iter().max_by_key(merit);
    best.filter(|best| are_a_majority && has_all_commits(best))
        .or_else(|| waiting.iter().copied().max_by_key(merit))
}

/// The one generation in which members serve that have not been given up.
pub(crate) fn serving_generation(reports: &Reports) -> Option<&Generation> {
    let mut current = serving(reports).filter(|generation| !is_superseded(generation, reports));
    let first = current.next()?;
    current.all(|other| other.number == first.number).then_some(first)
}

/// What keeps the members from comparing their logs and going on with the furthest.
pub(super) fn obstacle(reports: &Reports) -> Obstacle {
    let (silent, empty) = (names(reports, Option::is_none), names(reports, is_empty));
    // An empty machine in a lost one's place calls itself new, so the new count as lost too,
    // unless the cluster is still being founded.
    let has_served = count(reports, |phase| match phase {
        Phase::Waiting { holding: Holding::Log(log), .. } => log.is_established,
        Phase::Waiting { holding, .. } => *holding != Holding::New,
        _ => false,
    }) > 0;
    let latest = latest_logged(reports);
    if latest.len() > 1 {
        let holders = holders(reports, |number| latest.contains(&number));
        let missing = Vec::from_iter(without_log(reports));
        Obstacle::Rivals { holders: Vec::from_iter(holders), missing }
    } else if !silent.is_empty() {
        Obstacle::Silent(silent)
    } else if has_served && empty.len() * 2 > reports.len() {
        Obstacle::Lost(empty)
    } else {
        Obstacle::Others
    }
}

/// The members whose logs an operator would give up by accepting a loss at `name` now. It is None
/// if that would not let the rest go on.
pub(super) fn loss_to_accept(name: &str, reports: &Reports) -> Option<BTreeSet<String>> {
    let would_help = obstacle(reports).operator_can_overrule() && has_majority(reports);
    loss_at(name, reports).filter(|_| would_help)
}

/// Whether others have gone on in a later generation, and so without any daemon of this one.
pub(super) fn is_superseded(own: &Generation, reports: &Reports) -> bool {
    // A majority that serves outranks even a rival, which could not have begun without one of them.
    let has_majority =
        |number| serving(reports).filter(|it| it.number == number).count() * 2 > reports.len();
    reports.values().flatten().any(|phase| match phase {
        Phase::Serving { generation } => {
            generation.outranks(own.number)
                || generation.number != own.number && has_majority(generation.number)
        }
        // A leader that has named no seconds may yet find that it cannot go on.
        Phase::Leading { seconds, generation } => {
            generation.outranks(own.number) && !seconds.named.is_empty()
        }
        _ => false,
    })
}

/// Whether a serving member that has had no quorum for a while should stop and show its log.
/// Stopping is always safe. It is only wasteful while the quorum can still return by itself.
pub(super) fn must_stop(reports: &Reports, without_quorum: Duration) -> bool {
    let waiting = count(reports, |phase| matches!(phase, Phase::Waiting { .. }));
    let serving = count(reports, |phase| matches!(phase, Phase::Serving { .. }));
    let is_hopeless = serving * 2 <= reports.len() && waiting + serving == count(reports, |_| true);
    waiting > 0 && can_compare(reports) && (is_hopeless || without_quorum > ELECTION_PATIENCE)
}

/// Whether a member that is joining has lost all that it could catch up with.
pub(super) fn all_stopped(reports: &Reports) -> bool {
    count(reports, |phase| matches!(phase, Phase::Leading { .. } | Phase::Serving { .. })) == 0
        && count(reports, |phase| matches!(phase, Phase::Waiting { .. })) > 0
        && can_compare(reports)
}

/// Whether so many of a leader's seconds have started over that the rest make no majority.
pub(super) fn seconds_have_left(seconds: &Seconds, reports: &Reports) -> bool {
    too_few_remain(seconds, reports, !loss_is_accepted(reports))
}

pub(super) fn too_few_remain(seconds: &Seconds, reports: &Reports, silent_remain: bool) -> bool {
    let remains = |&(name, named): &(&String, &Ticket)| match &reports[name] {
        Some(Phase::Waiting { ticket, .. }) => ticket == named,
        Some(_) => true,
        None => silent_remain,
    };
    seconds.named.iter().filter(remains).count() < seconds.needed
}

/// A silent member may only be slow, and stopping for it would gain nothing.
fn can_compare(reports: &Reports) -> bool {
    reports.values().all(Option::is_some) || loss_is_accepted(reports)
}

fn loss_is_accepted(reports: &Reports) -> bool {
    consenting_member(reports).is_some()
}

/// An operator's consent covers only the members whose logs were at stake when it was given.
fn consenting_member(reports: &Reports) -> Option<&String> {
    let consents = |name: &&String| match &reports[*name] {
        Some(Phase::Waiting { accepts_loss: true, given_up, .. }) => {
            loss_at(name, reports).is_some_and(|loss| given_up.is_superset(&loss))
        }
        _ => false,
    };
    reports.keys().find(consents).filter(|_| has_majority(reports))
}

fn loss_at(name: &str, reports: &Reports) -> Option<BTreeSet<String>> {
    Some(&rivals_of(name, reports)? | &without_log(reports))
}

/// If there are rivals, the members that have a log of another generation than `name` has. It is
/// None if `name` has none of the rivals, and so cannot stand for a choice among them.
fn rivals_of(name: &str, reports: &Reports) -> Option<BTreeSet<String>> {
    let latest = latest_logged(reports);
    if latest.len() <= 1 {
        return Some(BTreeSet::new());
    }
    let own = log(reports[name].as_ref()?)?.generation.number;
    latest.contains(&own).then(|| holders(reports, |number| number != own))
}

/// Without one, the silent members may be serving on the other side of a partition.
fn has_majority(reports: &Reports) -> bool {
    count(reports, |_| true) * 2 > reports.len()
}

fn known_generations(reports: &Reports) -> BTreeSet<Number> {
    let mut known = BTreeSet::new();
    for phase in reports.values().flatten() {
        known.extend(log(phase).into_iter().flat_map(|log| log.generation.known()));
        if let Phase::Waiting { remembers, .. } = phase {
            known.extend(remembers);
        }
    }
    known
}

fn latest_logged(reports: &Reports) -> BTreeSet<Number> {
    generation::latest(reports.values().flatten().filter_map(log).map(|log| &log.generation))
}

fn holders(reports: &Reports, test: impl Fn(Number) -> bool) -> BTreeSet<String> {
    let holds = |phase: &Option<Phase>| {
        phase.as_ref().and_then(log).is_some_and(|log| test(log.generation.number))
    };
    BTreeSet::from_iter(names(reports, holds))
}

fn log(phase: &Phase) -> Option<&Log> {
    match phase {
        Phase::Waiting { holding: Holding::Log(log), .. } => Some(log),
        _ => None,
    }
}

fn serving(reports: &Reports) -> impl Iterator<Item = &Generation> {
    reports.values().flatten().filter_map(|phase| match phase {
        Phase::Serving { generation } => Some(generation),
        _ => None,
    })
}

fn without_log(reports: &Reports) -> BTreeSet<String> {
    BTreeSet::from_iter(names(reports, |phase| phase.is_none() || is_empty(phase)))
}

fn is_empty(phase: &Option<Phase>) -> bool {
    matches!(phase, Some(Phase::Waiting { holding: Holding::New | Holding::Lost { .. }, .. }))
}

fn names(reports: &Reports, test: impl Fn(&Option<Phase>) -> bool) -> Vec<String> {
    reports.iter().filter(|(_, phase)| test(phase)).map(|(name, _)| name.clone()).collect()
}

pub(super) fn count(reports: &Reports, test: fn(&Phase) -> bool) -> usize {
    reports.values().flatten().filter(|phase| test(phase)).count()
}

impl Obstacle {
    pub(super) fn operator_can_overrule(&self) -> bool {
        *self != Obstacle::Others
    }
}

impl fmt::Display for Obstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Obstacle::Silent(names) => write!(
                formatter,
                "for {}: without a quorum, every member must show its log",
                names.join(" and ")
            ),
            Obstacle::Lost(names) => write!(
                formatter,
                "for an operator: the disks of {} are empty or damaged",
                names.join(" and ")
            ),
            Obstacle::Rivals { holders, missing } => {
                write!(
                    formatter,
                    "for an operator: the logs of {} go on from different losses, and none shows \
                     which was accepted last",
                    holders.join(" and ")
                )?;
                missing.iter().try_for_each(|name| write!(formatter, "; {name} shows no log"))
            }
            Obstacle::Others => formatter.write_str("for the other members to form a quorum"),
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub(crate) const TICKET: Ticket = 1;

    fn seconds(names: &str, ticket: Ticket) -> Seconds {
        let named = names.chars().map(|name| (name.to_string(), ticket)).collect();
        Seconds { named, needed: 1, start: Position::default() }
    }

    /// From 100 on, a generation has a key, and knows the others of its hundred that are below it.
    pub(crate) fn generation(short: Number) -> Generation {
        let number = |short| if short < 100 { short } else { 2_000_000_000 + short };
        Generation {
            number: number(short),
            earlier: (short / 100 * 100..short).map(number).collect(),
        }
    }

    /// Members `a`, `b` and so on, one word each: `-` is silent, `new`, `lost` and `disposable` hold no log,
    /// `GENERATION.TERM.INDEX` holds one, `founding` holds one that is not established, and a final
    /// `!` accepts the loss of `a` and `b`. `woken` serves in an earlier generation than the rest,
    /// and `serving@GENERATION` in that one. A log may go on with `.LACKS_ROOM.COMMITTED`.
    pub(crate) fn reports(words: &str) -> Reports {
        let phase = |word: &str| {
            let holding = match word.trim_end_matches('!') {
                "-" => return None,
                "serving" => return Some(Phase::Serving { generation: generation(7) }),
                "woken" => return Some(Phase::Serving { generation: generation(6) }),
                word if word.starts_with("serving@") => {
                    let generation = generation(word["serving@".len()..].parse().unwrap());
                    return Some(Phase::Serving { generation });
                }
                "joining" => return Some(Phase::Joining),
                "leads-b" => {
                    return Some(Phase::Leading {
                        seconds: seconds("b", TICKET),
                        generation: generation(7),
                    });
                }
                "led-b" => {
                    return Some(Phase::Leading {
                        seconds: seconds("b", 0),
                        generation: generation(7),
                    });
                }
                "founding" => Holding::Log(Log {
                    generation: generation(0),
                    position: Position(1, 3),
                    ..Log::default()
                }),
                "new" => Holding::New,
                "disposable" => Holding::Disposable,
                "lost" => Holding::Lost { reason: String::new() },
                log => {
                    let numbers: Vec<u64> = log.split('.').map(|n| n.parse().unwrap()).collect();
                    let position = Position(numbers[1], numbers[2]);
                    Holding::Log(Log {
                        generation: generation(numbers[0] as u32),
                        position,
                        is_established: true,
                        lacks_room: numbers.get(3) == Some(&1),
                        committed: Position(numbers[1], numbers.get(4).copied().unwrap_or(0)),
                    })
                }
            };
            let (accepts_loss, given_up) =
                (word.ends_with('!'), ["a", "b"].map(String::from).into());
            Some(Phase::Waiting {
                holding,
                accepts_loss,
                given_up,
                ticket: TICKET,
                remembers: [].into(),
            })
        };
        ('a'..).map(String::from).zip(words.split(' ').map(phase)).collect()
    }

    #[test]
    fn who_moves_and_how() {
        for (members, expected) in [
            ("new new new", "a leads 0"),
            ("new new -", ""),
            ("new founding new", "b leads 0"),
            ("new 0.1.3 new", ""),
            ("founding 0.1.3 new", "b leads 0"),
            ("led-b lost 0.2.9", ""),
            ("0.2.9 0.2.9 0.2.9", "a leads 0"),
            ("0.2.9 0.3.5 lost", "b leads 0"),
            ("0.2.9.1.9 0.2.9 0.2.9", "b leads 0"),
            ("0.2.9.1.8 0.2.7 0.2.8", "c leads 0"),
            ("0.2.9.1.9 0.2.9.1.9 0.2.9", "c leads 0"),
            ("0.2.9.1.8 0.2.7 0.2.3", "a leads 0"),
            ("0.2.9.1.8 lost 0.2.8", "a leads 0"),
            ("1.2.9.1.8 0.2.9 0.2.9", "a leads 1"),
            ("0.9.9 1.2.5 1.2.6", "c leads 1"),
            ("- 0.2.9 0.2.9", ""),
            ("- 0.2.8! 0.2.9", "c leads 1"),
            ("lost new 0.2.9", ""),
            ("lost! new 0.2.9", "c leads 1"),
            ("lost lost lost", ""),
            ("lost lost 0.2.8 0.2.9 0.2.9", "d leads 0"),
            ("joining 0.2.9 0.2.9", ""),
            ("leads-b lost 0.2.9", "b seconds a"),
            ("serving - 9.9.9", "c rejoins 7"),
            ("leads-b lost woken", "b seconds a"),
            ("woken serving lost", "c rejoins 7"),
            ("- - 0.2.9!", ""),
            ("0.2.8 0.2.9! -", ""),
            ("- 0.2.9! lost", ""),
            ("100.9.9 101.2.5 7.9.9", "b leads 101"),
            ("200.2.9 100.2.9 100.2.9", ""),
            ("200.2.9 lost 100.2.9!", "c leads 201"),
            ("200.2.9 100.2.9! 100.3.1", "c leads 201"),
            ("200.2.9! 100.2.9 100.2.9", ""),
            ("200.2.9 100.2.9 0.2.9!", ""),
            ("serving@100 serving@100 200.2.9", "c rejoins 100"),
            ("serving@200 serving@100 lost", ""),
            ("serving@200 serving@100 serving@100 serving@100 lost", "e rejoins 100"),
        ] {
            let (reports, short) = (reports(members), |number: Number| number % 1000);
            let waiting =
                reports.iter().filter(|(_, is)| matches!(is, Some(Phase::Waiting { .. })));
            let moves = waiting.filter_map(|(name, _)| match next_step(name, TICKET, &reports) {
                Step::Rejoin { generation } => {
                    Some(format!("{name} rejoins {}", short(generation.number)))
                }
                Step::Second { leader, .. } => Some(format!("{name} seconds {leader}")),
                Step::Lead { generation } => {
                    Some(format!("{name} leads {}", short(generation.number)))
                }
                Step::LeadAfterLoss { known } => {
                    Some(format!("{name} leads {}", short(*known.last().unwrap()) + 1))
                }
                Step::Found => Some(format!("{name} founds")),
                Step::Wait(_) => None,
            });
            assert_eq!(moves.collect::<Vec<_>>().join(", "), expected, "{members}");
        }
    }

    #[test]
    fn a_loss_can_be_accepted_only_where_that_lets_a_majority_go_on() {
        for (members, expected) in [
            ("serving 0.2.9 -", Some("c")),
            ("- lost 0.2.9", Some("ab")),
            ("lost new 0.2.9", Some("ab")),
            ("serving - -", None),
            ("serving lost 0.2.9", None),
            ("100.2.9 200.2.9 100.2.8", Some("b")),
            ("100.2.9 200.2.9 -", Some("bc")),
            ("0.2.9 200.2.9 100.2.9", None),
        ] {
            let given_up = loss_to_accept("a", &reports(members)).map(String::from_iter);
            assert_eq!(given_up.as_deref(), expected, "{members}");
        }
    }

    #[test]
    fn a_rival_that_wakes_gives_way_to_a_majority_and_never_stops_one() {
        let reports = reports("serving@100 serving@100 serving@200");
        assert!(is_superseded(&generation(200), &reports));
        assert!(!is_superseded(&generation(100), &reports));
    }

    #[test]
    fn no_start_is_abandoned_for_a_member_that_is_only_slow() {
        assert!(!all_stopped(&reports("- joining 0.2.9")));
        assert!(all_stopped(&reports("- joining 0.2.9!")));
        assert!(all_stopped(&reports("0.2.9 joining 0.2.9")));
        for (members, names, ticket, expected) in [
            ("leads-b - 0.2.9", "b", TICKET, false),
            ("leads-b - 0.2.9!", "b", TICKET, true),
            ("leads-b lost 0.2.9", "b", TICKET, false),
            ("led-b lost 0.2.9", "b", 0, true),
            ("led-b new joining", "bc", 0, false),
        ] {
            let have_left = seconds_have_left(&seconds(names, ticket), &reports(members));
            assert_eq!(have_left, expected, "{members}");
        }
    }

    #[test]
    fn a_member_without_a_quorum_stops_only_if_that_can_help() {
        let (briefly, long) = (Duration::ZERO, ELECTION_PATIENCE * 2);
        for (members, time, expected) in [
            ("serving lost 0.2.9", briefly, true),
            ("serving - 0.2.9", long, false),
            ("serving - 0.2.9!", briefly, true),
            ("serving serving 0.2.9", briefly, false),
            ("serving serving 0.2.9", long, true),
            ("serving serving serving", long, false),
        ] {
            assert_eq!(must_stop(&reports(members), time), expected, "{members}");
        }
    }
}
