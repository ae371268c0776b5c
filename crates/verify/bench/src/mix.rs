//! Who asks what kind of query about which recording, and when.
//!
//! Classes and policies are dealt from decks that hold their exact shares, because a few dozen
//! independent draws would give each seed a different benchmark.

use std::collections::VecDeque;
use std::time::Duration;

use contrail_query::Policy;
use contrail_workload::Dice;
use serde::Serialize;

const CLASS_PERCENT: [(Class, usize); 5] = [
    (Class::Backward, 50),
    (Class::Forward, 25),
    (Class::Window, 15),
    (Class::Channel, 8),
    (Class::AllToAll, 2),
];
const POLICY_PERCENT: [(Policy, usize); 3] =
    [(Policy::Data, 65), (Policy::Copy, 15), (Policy::Index, 20)];
/// A person asks this many queries about one recording, six on average.
const SESSION_QUERIES: (u32, u32) = (4, 8);
const SESSIONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Class {
    /// From one output.
    Backward,
    /// From one input.
    Forward,
    /// Five minutes of inputs against an hour of outputs.
    Window,
    Channel,
    AllToAll,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Slot {
    pub(crate) arrival: Duration,
    pub(crate) session: usize,
    pub(crate) recording: usize,
    pub(crate) class: Class,
    pub(crate) policy: Policy,
}

impl Class {
    pub(crate) fn is_narrow(self) -> bool {
        matches!(self, Class::Backward | Class::Forward)
    }
}

/// Poisson arrivals over `period`, in order. The period changes nothing but their times.
pub(crate) fn slots(
    dice: &mut Dice,
    queries: usize,
    recordings: usize,
    period: Duration,
) -> Vec<Slot> {
    let mut classes = deck(&CLASS_PERCENT, queries);
    shuffle(dice, &mut classes);
    // The policies are left in order, so that a session mostly keeps to one.
    let mut cards = classes.into_iter().zip(deck(&POLICY_PERCENT, queries)).peekable();
    let mut sessions = Vec::new();
    while cards.peek().is_some() {
        let length = dice.between(SESSION_QUERIES.0, SESSION_QUERIES.1) as usize;
        sessions.push(cards.by_ref().take(length).collect::<VecDeque<_>>());
    }
    let zipf: Vec<_> = (0..recordings).map(|rank| (rank, 1_000_000 / (rank + 1))).collect();
    let mut subjects = deck(&zipf, sessions.len());
    shuffle(dice, &mut subjects);
    shuffle(dice, &mut sessions);

    let mut moments: Vec<u32> = (0..queries).map(|_| dice.below(u32::MAX)).collect();
    moments.sort_unstable();
    let mut waiting: Vec<_> = sessions.into_iter().enumerate().collect();
    let mut arrive = |moment: u32| {
        let place = dice.below(waiting.len().min(SESSIONS_AT_ONCE) as u32) as usize;
        let (session, cards) = &mut waiting[place];
        let (class, policy) = cards.pop_front().expect("an empty session is removed");
        // Under `index` such an answer grows with the square of the run, beyond any oracle.
        let is_beyond_oracle = (class, policy) == (Class::AllToAll, Policy::Index);
        let slot = Slot {
            arrival: period.mul_f64(f64::from(moment) / f64::from(u32::MAX)),
            session: *session,
            recording: subjects[*session],
            class,
            policy: if is_beyond_oracle { Policy::Data } else { policy },
        };
        if cards.is_empty() {
            waiting.remove(place);
        }
        slot
    };
    moments.into_iter().map(&mut arrive).collect()
}

/// `size` cards in proportion to the weights, as nearly as whole cards allow.
fn deck<T: Copy>(weights: &[(T, usize)], size: usize) -> Vec<T> {
    let total: usize = weights.iter().map(|(_, weight)| weight).sum();
    let (mut cards, mut so_far) = (Vec::new(), 0);
    for &(card, weight) in weights {
        so_far += weight;
        cards.resize((so_far * size + total / 2) / total, card);
    }
    cards
}

fn shuffle<T>(dice: &mut Dice, items: &mut [T]) {
    for last in (1..items.len()).rev() {
        items.swap(last, dice.below(last as u32 + 1) as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mix_has_the_stated_shares_sessions_and_rate() {
        let slots = slots(&mut Dice::new(1), 1000, 3, Duration::from_secs(100));
        let count =
            |wanted: &dyn Fn(&Slot) -> bool| slots.iter().filter(|slot| wanted(slot)).count();
        for (class, percent) in CLASS_PERCENT {
            assert_eq!(count(&|slot| slot.class == class), percent * 10);
        }
        assert_eq!(count(&|slot| slot.policy == Policy::Copy), 150);
        assert!((190..=200).contains(&count(&|slot| slot.policy == Policy::Index)));
        let [first, second, third] = [0, 1, 2].map(|rank| count(&|slot| slot.recording == rank));
        assert!(first > second * 3 / 2 && second > third && third > 0);
        assert!((150..185).contains(&slots.iter().map(|slot| slot.session).max().unwrap()));
        assert!(slots.is_sorted_by_key(|slot| slot.arrival));
        assert!((450..550).contains(&count(&|slot| slot.arrival.as_secs() < 50)));
    }
}
