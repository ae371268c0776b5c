//! A query whose summaries are larger than all the room that the nodes have for them.

use std::time::Duration;

use contrail_query::Policy;

use crate::{Cluster, Ending, Shape, Strategy, Tally};

const DEADLINE: Duration = Duration::from_secs(20_000);
/// On the routing server, logging and sealing under `index` cost about 25 times a plain replay.
const INDEX_FACTOR: u32 = 10;

/// Asks a cold `index` query with room to spare, and then with summaries of `percent` of the room. A node
/// that passes its room loses its epochs, as it would in the engine.
pub fn cramped(seed: u64, shape: Shape, strategy: Strategy, percent: u64) -> Tally {
    let run = |percent: Option<u64>| {
        let (mut cluster, nodes) = shape.start(seed);
        cluster.pace.index_factor = INDEX_FACTOR;
        let subject = shape.question(&mut cluster, Policy::Copy).subject;
        let question = subject.whole_question(Policy::Index, strategy);
        let bytes_a_node = subject.instructions() * u64::from(INDEX_FACTOR) / shape.nodes as u64;
        cluster.room_bytes = percent.map(|percent| bytes_a_node * 100 / percent);
        cluster.is_room_enforced = true;
        let query = cluster.submit(nodes[0], &question);
        cluster.await_endings(DEADLINE);
        assert_eq!(cluster.ending(query), Some(Ending::Answered), "failure: at {percent:?}%");
        let work = cluster.tally.count("core-milliseconds of replay");
        (cluster.wait(query).expect("it was answered"), work, cluster)
    };
    let (usual_wait, usual_work, _) = run(None);
    let (wait, work, mut cluster) = run(Some(percent));
    let work = Duration::from_secs_f64(work as f64 / usual_work as f64);
    cluster.tally.time("wait with room to spare", usual_wait);
    cluster.tally.time("wait for each second of that", wait.div_f64(usual_wait.as_secs_f64()));
    cluster.tally.time("replay for each second of that with room to spare", work);
    cluster.finish(DEADLINE)
}

/// Asks a narrow query while the summaries of a slow link fill most of the room.
pub fn beside_link(seed: u64, shape: Shape) -> Tally {
    let (mut cluster, nodes) = shape.start(seed);
    let [linked, narrow] = [(); 2].map(|()| shape.question(&mut cluster, Policy::Data));
    let room_bytes = linked.subject.instructions().max(narrow.subject.instructions()) * 5
        / 4
        / shape.nodes as u64;
    cluster.room_bytes = Some(room_bytes);
    let link = cluster.link(nodes[0], &linked, u64::MAX);
    cluster.costly_passes.insert(link, 100_000);
    cluster.run_for(shape.replay / 10);
    let query = cluster.submit(nodes[0], &narrow);
    cluster.costly_passes.insert(query, 10_000);
    let has_replayed = |cluster: &Cluster| {
        cluster.progress(query).is_some_and(|one| one.epochs > 0 && one.epochs_sealed == one.epochs)
    };
    assert!(cluster.run_until(shape.replay, has_replayed), "progress: the query gets no room");
    cluster.run_for(Duration::from_secs(1));
    for &node in &nodes {
        let held = cluster.load(node).summary_bytes;
        assert!(held <= room_bytes * 5 / 4, "limit: {held} bytes in a room of {room_bytes}");
    }
    assert!(cluster.is_linking(), "the link must still be in the way");
    cluster.costly_passes.clear();
    cluster.finish(DEADLINE)
}
