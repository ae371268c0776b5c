//! Sinks are cleared of a run's first part only if the oracle finds no source there.

use contrail_machine::{Position, Span};
use contrail_query::{Policy, Query, Range, Row, Selector, Term};
use contrail_recording::Side;
use contrail_scout::{Tuning, may_draw_on_start};
use rand::{SeedableRng, rngs::StdRng};

use crate::{
    about_branches, about_the_state, as_it_is, expire_the_past, narrow, oracle, pick,
    random_recording, random_tuning,
    recorded::{Question, Recorded},
    seeds,
};

#[test]
fn sinks_that_draw_on_nothing_at_the_start_have_no_earlier_source() {
    let (mut cleared, mut with_sources) = (0, 0);
    for seed in 0..seeds() {
        let random = &mut StdRng::seed_from_u64(seed);
        let recording = random_recording(random);
        for policy in Policy::ALL {
            let sinks = narrow(&recording, Side::Outputs, random);
            let ask = pick(random, &[as_it_is, as_it_is, about_the_state, about_branches]);
            let query = ask(Query { policy, sinks, ..Query::default() }, &recording, random);
            let question = Question::new(&recording, &query, false, random_tuning(random));
            let Some(mut question) = question else { continue };
            let course = &mut question.course;
            course.checkpoints.retain(|&at| at < course.span.end);
            let start = pick(random, &course.checkpoints);
            course.checkpoints =
                Vec::from_iter(recording.checkpoints().into_iter().filter(|&at| at >= start));
            course.span.start = start;
            course.mapped = Span { start, end: course.mapped.end.max(start) };
            if course.seeds[0].start < start {
                continue;
            }

            let inputs =
                recording.events(Side::Inputs, &Selector::everything()).map(Result::unwrap);
            let last = inputs.take_while(|input| input.instruction < start).last();
            let events = last.map(|input| Range { first: 0, last: input.number.0 });
            let terms = Vec::from_iter(events.map(|events| Term { events, ..Term::EVERYTHING }));
            let has_sources =
                !oracle(&recording, &Query { sources: Selector { terms }, ..query }).is_empty();
            let (run, budget) = (&mut Recorded::new(&recording), pick(random, &[2000, u64::MAX]));
            let may = may_draw_on_start(&question.course, question.context(), run, budget).unwrap();
            assert!(may || !has_sources, "seed {seed}, {policy:?}");
            cleared += u64::from(!may);
            with_sources += u64::from(has_sources);
        }
    }
    assert!(cleared.min(with_sources) > seeds() / 10, "{cleared} and {with_sources}");
}

/// Under `copy` a byte has at most one source, so nothing older can have reached it.
#[test]
fn a_copy_of_a_kept_input_draws_on_nothing_at_the_start() {
    let mut asked = 0;
    for seed in 0..seeds() {
        let recording = random_recording(&mut StdRng::seed_from_u64(seed));
        let all = Query { policy: Policy::Copy, ..Query::default() };
        for line in oracle(&recording, &all).lines().rev().take(3) {
            let Row { sink, sources } = line.parse().unwrap();
            let byte = |side, position| {
                let event = recording.event_at(side, Position(position)).unwrap().unwrap();
                let [events, bytes] =
                    [event.number.0, position - event.position.0].map(Range::only);
                Selector { terms: vec![Term { events, bytes, ..Term::EVERYTHING }] }
            };
            let (sources, sinks) =
                (byte(Side::Inputs, sources[0].first), byte(Side::Outputs, sink));
            let query = Query { sources, sinks, ..all.clone() };
            let tuning = Tuning::for_run(recording.facts().instructions).within(64 << 20);
            let mut question = Question::new(&recording, &query, false, tuning).unwrap();
            expire_the_past(&mut question.course);
            let run = &mut Recorded::new(&recording);
            let may = may_draw_on_start(&question.course, question.context(), run, u64::MAX);
            assert!(!may.unwrap(), "seed {seed}, {line}");
            asked += 1;
        }
    }
    assert!(asked > seeds(), "{asked}");
}
