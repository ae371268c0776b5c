//! A pass that crosses every summary whose hub it has, and the ordinary one elsewhere, gives the oracle's answer.

mod common;

use contrail_jit::Native;
use contrail_machine::Span;
use contrail_passes::{
    InTurn, Pass,
    stages::{self, Chain, Context, Error},
};
use contrail_query::{Grain, Observed, Policy, Query, Range, Selector, Term, canonical_text, sets};
use contrail_summary::{Logger, Stretch, Summary, whole_words};
use contrail_testkit::{Guest, History};
use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::common::{context, epochs, extent, oracle};

/// How many summaries with a hub a frontier has crossed, and how many it has missed.
#[derive(Clone, Copy, Debug, Default)]
struct Outcomes {
    held: u32,
    missed: u32,
}

/// Summaries over the spans of the `ordinary` ones. Half of the forward hubs are chosen by no rule: they are some of the
/// words that the epoch before has left tainted, under any policy.
fn with_hubs(
    guest: &Guest,
    (policy, pass): (Policy, Pass),
    ordinary: &[Summary],
    random: &mut StdRng,
) -> Vec<Summary> {
    let ((mut machine, mut world), mut logger) = (guest.start(), Logger::new());
    let (native, mut words) =
        (random.random::<bool>().then(|| Native::of(machine.program())), Vec::new());
    let mut seal = |plain: &Summary| {
        logger.begin(&machine, policy, &Observed::Outputs, 1 << 30);
        logger.assume_hub(std::mem::take(&mut words));
        let Ok(_) = match &native {
            Some(native) => {
                machine.run(plain.span.end, &mut world, &mut native.logging(&mut logger))
            }
            None => machine.run(plain.span.end, &mut world, &mut logger),
        };
        if pass == Pass::Backward {
            return logger.seal_with_backward_hub(plain.span.end);
        }
        let summary;
        (summary, words) = logger.seal_and_find_hub(plain.span.end);
        if random.random() {
            words = some_words(plain, random);
        }
        summary
    };
    ordinary.iter().map(&mut seal).collect()
}

fn some_words(summary: &Summary, random: &mut StdRng) -> Vec<Stretch> {
    let (mut places, exits) = (Vec::new(), summary.exits.by_place());
    let count = exits.len().max(1) as u32;
    for port in exits.iter().filter(|_| random.random_ratio(count.min(2), count)) {
        Stretch::append(&mut places, port.places());
    }
    whole_words(places)
}

/// A few neighbouring events at the end where the pass starts, and everything at the other.
fn narrow_query(history: &History, pass: Pass, random: &mut StdRng) -> Query {
    let events = if pass.is_forward() { &history.inputs } else { &history.outputs };
    let first = random.random_range(0..=events.len() as u64);
    let events = Range { first, last: first + random.random_range(0..4) };
    let few = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
    let grain = if random.random() { Grain::Byte } else { Grain::Event };
    match pass {
        Pass::Forward => Query { sources: few, grain, ..Query::default() },
        _ => Query { sinks: few, grain, ..Query::default() },
    }
}

fn answer(context: Context<'_>, summaries: [&[Summary]; 2], outcomes: &mut Outcomes) -> String {
    let mut pairs = Vec::from_iter(summaries[0].iter().zip(summaries[1]));
    if !context.pass.is_forward() {
        pairs.reverse();
    }
    let (mut chain, mut text, mut parts) =
        (Chain::new(context, &[]).unwrap(), Vec::new(), Vec::new());
    let mut out = sets::Spelling::new(&mut text);
    for (with_hub, ordinary) in pairs {
        let counts = u32::from(!with_hub.hub.is_empty() && !chain.is_empty());
        let mut cross =
            |summary| chain.cross(summary, &stages::launch(&context, summary, None)?, None);
        let (summary, arrivals, outcome) = match cross(with_hub) {
            Err(Error::HubMissed) => (ordinary, cross(ordinary), &mut outcomes.missed),
            arrivals => (with_hub, arrivals, &mut outcomes.held),
        };
        *outcome += counts;
        let arrivals = arrivals.unwrap();
        match context.pass {
            Pass::Forward => {
                stages::write_rows(&context, summary, &arrivals, None, &mut out).unwrap()
            }
            _ => parts.insert(0, stages::collect_sources(&context, summary, &arrivals).unwrap()),
        }
    }
    let parts = Vec::from_iter(parts.iter().map(Vec::as_slice));
    let joined = Vec::from_iter(parts.chunks(3).map(|parts| stages::join_parts(parts).unwrap()));
    stages::merge(&Vec::from_iter(joined.iter().map(Vec::as_slice)), &mut out).unwrap();
    drop(out);
    String::from_utf8(text).unwrap()
}

fn check(guest: &Guest, seed: u64, (policy, pass): (Policy, Pass), outcomes: &mut Outcomes) {
    let (history, random) = (guest.history(), &mut StdRng::seed_from_u64(seed));
    let ordinary = epochs(guest, policy, || random.random_range(1..=600), Logger::seal);
    let with_hubs = with_hubs(guest, (policy, pass), &ordinary, random);
    for _ in 0..6 {
        let query = Query { policy, ..narrow_query(&history, pass, random) };
        let seeds = match pass {
            Pass::Forward => extent(&query.sources, &history.inputs),
            _ => extent(&query.sinks, &history.outputs),
        };
        let context = Context { pass, seeds, ..context(&query, &InTurn { parts: 2 }) };
        let text = answer(context, [&with_hubs, &ordinary], outcomes);
        assert!(text == canonical_text(&oracle(guest, &query)), "seed {seed}: {}", query.to_json());
    }
}

fn guest(seed: u64) -> Guest {
    if seed.is_multiple_of(2) { Guest::stirred(seed, 4000) } else { Guest::random(seed, 4000) }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 16, ..Default::default() })]

    #[test]
    fn hubs_equal_the_oracle_under_every_policy(seed: u64) {
        for policy in Policy::ALL {
            for pass in [Pass::Forward, Pass::Backward] {
                check(&guest(seed), seed, (policy, pass), &mut Outcomes::default());
            }
        }
    }
}

/// Under `copy` nothing is united, so no backward hub exists.
#[test]
fn those_hubs_often_hold_and_often_miss() {
    let forward = Policy::ALL.map(|policy| (policy, Pass::Forward));
    let backward = [Policy::Data, Policy::Table, Policy::Index].map(|it| (it, Pass::Backward));
    for case in forward.into_iter().chain(backward) {
        let mut outcomes = Outcomes::default();
        (0..60).for_each(|seed| check(&guest(seed), seed, case, &mut outcomes));
        assert!(outcomes.held >= 10 && outcomes.missed >= 10, "{case:?}: {outcomes:?}");
    }
}

#[test]
fn a_hub_serves_no_pass_that_goes_the_other_way() {
    let (guest, query) = (Guest::stirred(0, 4000), Query::default());
    let random = &mut StdRng::seed_from_u64(0);
    let ordinary = epochs(&guest, query.policy, || 500, Logger::seal);
    for (made_for, pass) in [
        (Pass::Forward, Pass::Backward),
        (Pass::Forward, Pass::Prune),
        (Pass::Backward, Pass::Forward),
        (Pass::Backward, Pass::Prune),
    ] {
        let summaries = with_hubs(&guest, (query.policy, made_for), &ordinary, random);
        let summary = summaries.iter().find(|summary| !summary.hub.is_empty()).unwrap();
        let seeds = Span::new(0, 0);
        let context = Context { pass, seeds, ..context(&query, &InTurn { parts: 1 }) };
        let crossed = Chain::new(context, &[]).unwrap().cross(summary, &[], None);
        assert!(matches!(crossed, Err(Error::HubMissed)), "{made_for:?}, {pass:?}");
    }
}
