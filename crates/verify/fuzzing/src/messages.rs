//! No series of messages makes a peer panic or hang, in any of its roles.
//!
//! Nodes prove who they are, and are believed, so a false message can make a false answer. But a
//! faulty node must not be able to take the others down. The input is what one peer hears from a
//! second while each has a query. An empty part is a tick.

use std::{collections::VecDeque, rc::Rc, sync::Arc};

use contrail_plans::{decode_grant, make_plan};
use contrail_query::Policy;
use contrail_scheduler::{
    Admission, Answer, Effect, JobId, Limits, Member, Message, NodeId, Peer, QueryId,
    SeriesPlanners,
};
use contrail_simulation::{Disk, Question, Sizes, Strategy, Subject};
use rand::{SeedableRng, rngs::StdRng};

use crate::{SEPARATOR, split};

/// A peer whose tasks finish at once.
struct Node {
    id: NodeId,
    peer: Peer,
    planners: SeriesPlanners,
    job: JobId,
    disk: Disk,
}

const NODES: [NodeId; 2] = [NodeId(0), NodeId(1)];
/// What one message may lead to. A true one leads to a few for each epoch.
const MOST_EFFECTS: usize = 10_000;

thread_local! {
    static SUBJECT: Rc<Subject> = Subject::new(&mut StdRng::seed_from_u64(1), 150, Some(4));
    static QUESTIONS: [Question; 3] = SUBJECT
        .with(|subject| Strategy::ALL.map(|strategy| subject.whole_question(Policy::Data, strategy)));
}

pub(crate) fn run(input: &[u8]) -> bool {
    let Some((&strategy, input)) = input.split_first() else { return false };
    let (mut node, mut all_decode) = (Node::new(NODES[0], strategy), true);
    for part in split(input, SEPARATOR) {
        node.settle();
        match Message::decode(part) {
            Some(message) => node.receive(NODES[1], message),
            None if part.is_empty() => node.tick(),
            None => all_decode = false,
        }
    }
    // Long enough for the silent peer's work to be taken over.
    for _ in 0..12 {
        node.settle();
        node.tick();
    }
    node.peer.release(node.job);
    all_decode
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    let sample = |strategy| {
        let [mut node, mut other] = NODES.map(|id| Node::new(id, strategy));
        let (mut heard, mut sent) = (Vec::new(), node.settle());
        for round in 1..=16 {
            sent.drain(..).for_each(|message| other.receive(NODES[0], message));
            for message in other.settle() {
                heard.push(message.encode().to_vec());
                node.receive(NODES[1], message);
                sent.extend(node.settle());
            }
            if round % 4 == 0 {
                heard.push(Vec::new());
                node.tick();
                other.tick();
                sent.extend(node.settle());
            }
        }
        [vec![strategy], heard.join(SEPARATOR)].concat()
    };
    (0..Strategy::ALL.len() as u8).map(sample).collect()
}

impl Node {
    fn new(id: NodeId, strategy: u8) -> Node {
        let limits = Limits::new(2, 800, u64::MAX);
        let mut peer = Peer::new(id, limits, make_plan);
        peer.set_members(NODES.map(|id| Member { id, cores: 2 }).into(), &[]);
        let job = QUESTIONS.with(|all| all[usize::from(strategy) % all.len()].job.clone());
        let job = peer.submit(QueryId(id.0.into()), Arc::new(job.into_spec()), Admission::Ask, 0);
        // Outputs travel in the messages, where they too can be changed.
        Node {
            id,
            peer,
            planners: SeriesPlanners::new(id, limits, make_plan),
            job,
            disk: Disk::new(id, Sizes { part_bytes: 64, inline_bytes_max: usize::MAX }),
        }
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        match message.is_for_series_planner() {
            true => self.planners.receive(from, message),
            false => self.peer.receive(from, message),
        }
    }

    fn tick(&mut self) {
        self.peer.tick();
        self.planners.tick();
    }

    /// Does all that the peer asks, and returns what it sends.
    fn settle(&mut self) -> Vec<Message> {
        let (mut effects, mut sent) = (VecDeque::new(), Vec::new());
        for _ in 0..MOST_EFFECTS {
            effects.extend(self.peer.take_effects());
            effects.extend(self.planners.step().effects);
            match effects.pop_front() {
                None => return sent,
                Some(Effect::Send(to, message)) if to == self.id => self.receive(to, message),
                Some(Effect::Send(_, message)) => sent.push(message),
                Some(Effect::Start(grant)) => {
                    let (id, grant) = (grant.id, decode_grant(grant));
                    let outcome =
                        SUBJECT.with(|subject| self.disk.run(subject, &grant?)).map(|outputs| {
                            outputs
                                .into_iter()
                                .for_each(|output| self.peer.task_emitted(id, output));
                        });
                    self.peer.task_ended(id, outcome, Some(0));
                }
                Some(Effect::Wake(job)) => {
                    if let Ok(Answer::Parts(parts)) = self.peer.answer(job) {
                        self.peer.take_answer(job, parts[0].end());
                    }
                }
                Some(_) => {}
            }
        }
        panic!("the peer never settles");
    }
}
