//! How a worker of one core treats a follower among many lookups.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use contrail_machine::Span;
use contrail_query::Policy;

use contrail_scheduler::{
    Admission, Effect, Grant, JobId, Layout, Limits, NodeId, Peer, QueryId, Series,
    tuning::LOOKUPS_PER_CORE,
};

use crate::{Duty, Job, Method, make_plan};

const LOOKUPS: u8 = 3 * LOOKUPS_PER_CORE as u8;

#[test]
fn a_followers_lookup_starts_before_the_earlier_lookups_that_wait() {
    let mut peer = Peer::new(NodeId(1), Limits::new(1, 1, 0), make_plan);
    for run in 1..=LOOKUPS {
        submit(&mut peer, run, lookup(run));
    }
    assert_eq!(started(&mut peer).len(), LOOKUPS_PER_CORE);
    let shift = submit(&mut peer, u8::MAX, shift());
    assert_eq!(Vec::from_iter(started(&mut peer).iter().map(|grant| grant.job_id)), [shift]);
    peer.check_invariants();
}

#[test]
fn a_followers_idle_executor_outlasts_those_of_later_lookups() {
    let mut peer = Peer::new(NodeId(1), Limits::new(1, 1, 0), make_plan);
    let mut executor_of = |query: u8, job: Job| {
        submit(&mut peer, query, job);
        let grant = started(&mut peer).remove(0);
        peer.task_ended(grant.id, Ok(()), Some(1 << 20));
        grant.executor
    };
    let first = executor_of(0, shift());
    for run in 1..=LOOKUPS {
        executor_of(run, lookup(run));
    }
    assert_eq!(executor_of(u8::MAX, shift()), first);
}

fn lookup(run: u8) -> Job {
    let (series, span) = (Series::of_outputs([run; 32], Policy::Table), Span::new(0, 1000));
    let layout = Layout {
        recording: series.run,
        start: span.start,
        instructions: span.end,
        checkpoints: Vec::new(),
        fixed_stride: None,
        guest_bytes: 0,
        usual_replay_time: Duration::ZERO,
    };
    Job::inspect(series, layout, span, vec![Bytes::new()])
}

fn shift() -> Job {
    let (like, requests) = (lookup(0), vec![Bytes::new()]);
    let method = Method::Follow { duty: Duty::Follow, requests, memory_bytes: 0, bytes_max: 0 };
    Job::follow(like.series, like.layout.clone(), like.span(), method).slight()
}

fn submit(peer: &mut Peer, query: u8, job: Job) -> JobId {
    peer.submit(QueryId(query.into()), Arc::new(job.into_spec()), Admission::Granted, 0)
}

fn started(peer: &mut Peer) -> Vec<Grant> {
    let grant = |effect| if let Effect::Start(grant) = effect { Some(grant) } else { None };
    peer.take_effects().into_iter().filter_map(grant).collect()
}
