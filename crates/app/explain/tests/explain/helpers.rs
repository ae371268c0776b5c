//! Legs that are traced elsewhere, by helpers that work and helpers that do not.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use contrail_explain::{Explainer, Helper, Limits};
use contrail_query::{Policy, Query};
use contrail_testkit::Guest;

use crate::{Bench, limits, validate, witness};

const STRIDE: u64 = 40;

#[derive(Debug)]
enum Fake {
    /// It counts the legs that it has traced.
    Works(Explainer, Arc<AtomicUsize>),
    Replies(Option<Vec<u8>>),
}

#[async_trait::async_trait]
impl Helper for Fake {
    fn cores(&self) -> u32 {
        2
    }

    async fn ask(&self, errand: Vec<u8>) -> Option<Vec<u8>> {
        match self {
            Fake::Works(explainer, legs) => {
                explainer.help(&errand).await.inspect(|_| _ = legs.fetch_add(1, Relaxed))
            }
            Fake::Replies(reply) => reply.clone(),
        }
    }
}

#[test]
fn helpers_take_legs_and_those_that_fail_cost_nothing() {
    let (guest, legs) = (Guest::random(3, 6000), Arc::new(AtomicUsize::new(0)));
    let Bench { explainer: other, runtime: _runtime, .. } = Bench::new(&guest, STRIDE, limits());
    let mut bench = Bench::new(&guest, STRIDE, Limits { cores: 1, ..limits() });
    let fakes =
        [Fake::Replies(None), Fake::Replies(Some(vec![9])), Fake::Works(other, legs.clone())];
    bench.helpers = fakes.map(|fake| Box::new(fake) as _).into();

    let (run, history) = (witness::run(&guest, Policy::Data), guest.history());
    let rows = contrail_oracle::rows(&Query::default(), |pass| _ = guest.run(pass));
    for row in rows.iter().rev().step_by(7).take(12) {
        let pair @ [source, sink] = [row.sources[0].first, row.sink];
        validate(
            &bench.explain(source, sink, Policy::Data).unwrap(),
            (&run, &history),
            pair,
            STRIDE,
        );
    }
    assert!(legs.load(Relaxed) > 0);
}
