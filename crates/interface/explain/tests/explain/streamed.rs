//! Explanations from a graph that was linked as a stream, and so lists copies that nothing reads.

use contrail_engine::GraphState;
use contrail_graph::link::{
    Layout,
    stream::{self, Follower, FollowerSettings, Logged, Namer, Publisher, Tip},
};
use contrail_machine::{InstructionCount, Machine, Memory};
use contrail_summary::Logger;
use object_store::ObjectStoreExt;

use super::*;

struct Replay(contrail_recording::Replay);

impl stream::Replay for Replay {
    type Error = Box<dyn std::error::Error + Send + Sync>;

    fn machine(&self) -> &Machine {
        self.0.machine()
    }

    fn run(&mut self, until: InstructionCount, logger: &mut Logger) -> Result<(), Self::Error> {
        Ok(self.0.run(until, logger)?)
    }

    fn skip(&mut self, until: InstructionCount) -> Result<(), Self::Error> {
        Ok(self.0.run_plainly(until, &mut ())?)
    }

    fn fork(&self) -> Result<Replay, Self::Error> {
        Ok(Replay(self.0.fork(Memory::new()?)?))
    }
}

impl Bench {
    /// Returns the ends of the graph's epochs, since a length may be logged in several.
    fn follow(&self, policy: Policy) -> Vec<u64> {
        let (layout, objects) = (Layout::default(), contrail_graph::InMemory::default());
        let settings = FollowerSettings { policy, layout, logger_bytes: 64 << 20 };
        let mut follower = Follower::new(Namer::default(), settings);
        let mut publisher = Publisher::resume(Tip::default(), &objects).unwrap();
        let replay = self.recording.replay_from(InstructionCount(0), Memory::new().unwrap());
        let (mut replay, end) = (Replay(replay.unwrap()), self.recording.facts().instructions);
        let (lengths, naming) = (end.0.div_ceil(self.stride), follower.naming());
        let mut epoch_ends = Vec::new();
        for length in 1..=lengths {
            let (until, pieces) = (end.min(InstructionCount(length * self.stride)), length % 3);
            let add = |logged: Logged| {
                epoch_ends.push(logged.span().end.0);
                let (prefix, summary) = (format!("s{}", logged.span()), logged.seal());
                let epoch = naming.name(layout.prepare(&summary, None).unwrap(), 1).unwrap();
                publisher.add(layout.write(&epoch, &prefix, &objects).unwrap()).unwrap();
            };
            follower.log(&mut replay, until, pieces as usize, add).unwrap();
            // The newest third of the run is left with no index.
            if 3 * length <= 2 * lengths {
                publisher.index(layout, &format!("i{length}"), &objects).unwrap();
            }
        }
        let root = publisher.publish(&objects).unwrap().tip.root().unwrap().clone();
        let state =
            GraphState::Linked { manifest: root.name, manifest_bytes: root.len, stored_bytes: 0 };
        let state = state.encode((self.recording.id(), policy), Trust::AnyWriter);
        for (name, bytes) in objects.contents().iter().chain([(&"state".into(), &state.into())]) {
            let path = format!("graphs/{policy}/{name}").into();
            self.runtime.block_on(self.graphs.put(&path, bytes.clone().into())).unwrap();
        }
        self.engine.forget_cached();
        epoch_ends
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 8, ..Default::default() })]

    #[test]
    fn a_streamed_graph_explains_a_flow_with_no_summaries(
        seed: u64,
        stride in 300..3000_u64,
        policy in policy(),
        is_crowded: bool,
    ) {
        let guest = Guest::random(seed, 6000);
        let mut bench = Bench::new(&guest, stride, MOVES_MAX);
        bench.explainer = bench.explainer.with_stays_max(if is_crowded { 0 } else { usize::MAX });
        check_with(&bench, &guest, seed, policy, Bench::follow);
    }
}
