//! The expected mix: who asks what kind of query about which recording, and when.
//!
//! Classes and policies are dealt from decks that hold their exact shares, because a few dozen
//! independent draws would give each seed a different benchmark.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde::Serialize;

use crate::questions::{COPY, DATA, INDEX};

const CLASS_PERCENT: [(Class, usize); 5] = [
    (Class::Backward, 50),
    (Class::Forward, 25),
    (Class::Window, 15),
    (Class::Channel, 8),
    (Class::AllToAll, 2),
];
pub(crate) const POLICIES: [&str; 3] = [DATA, COPY, INDEX];
const POLICY_PERCENT: [(&str, usize); 3] = [(DATA, 65), (COPY, 15), (INDEX, 20)];
/// A person asks this many queries about one recording, six on average.
const SESSION_QUERIES: std::ops::RangeInclusive<usize> = 4..=8;
const SESSIONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Class {
    /// From one output.
    Backward,
    /// From one input.
    Forward,
    /// Minutes of inputs against an hour of outputs.
    Window,
    Channel,
    AllToAll,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    pub(crate) recording: usize,
    pub(crate) class: Class,
    pub(crate) policy: &'static str,
}

impl Class {
    pub(crate) fn is_narrow(self) -> bool {
        matches!(self, Class::Backward | Class::Forward)
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Class::Backward => "backward",
            Class::Forward => "forward",
            Class::Window => "window",
            Class::Channel => "channel",
            Class::AllToAll => "all-to-all",
        }
    }
}

/// In the order of their arrival. Each recording has a session if there are enough, and the
/// popularity of the recordings is otherwise Zipf.
pub(crate) fn slots(
    random: &mut StdRng,
    queries: usize,
    recordings: usize,
    policies: &[&str],
) -> Vec<Slot> {
    let mut policy_percent = POLICY_PERCENT.to_vec();
    policy_percent.retain(|(policy, _)| policies.contains(policy));
    let mut classes = deck(&CLASS_PERCENT, queries);
    classes.shuffle(random);
    // The policies are left in order, so that a session mostly keeps to one.
    let mut cards = classes.into_iter().zip(deck(&policy_percent, queries)).peekable();
    let mut sessions = Vec::new();
    while cards.peek().is_some() {
        let length = random.random_range(SESSION_QUERIES);
        sessions.push(cards.by_ref().take(length).collect::<VecDeque<_>>());
    }
    let zipf: Vec<_> = (0..recordings).map(|rank| (rank, 1_000_000 / (rank + 1))).collect();
    let mut subjects: Vec<_> = (0..recordings.min(sessions.len())).collect();
    subjects.extend(deck(&zipf, sessions.len() - subjects.len()));
    subjects.shuffle(random);
    let mut waiting: Vec<_> = subjects.into_iter().zip(sessions).collect();
    waiting.shuffle(random);

    let arrive = |_| {
        let place = random.random_range(0..waiting.len().min(SESSIONS_AT_ONCE));
        let (recording, cards) = &mut waiting[place];
        let (class, policy) = cards.pop_front().expect("an empty session is removed");
        // Under `index` such an answer grows with the square of the run, beyond any oracle.
        let policy = if (class, policy) == (Class::AllToAll, INDEX) { DATA } else { policy };
        let slot = Slot { recording: *recording, class, policy };
        if cards.is_empty() {
            waiting.remove(place);
        }
        slot
    };
    (0..queries).map(arrive).collect()
}

/// Poisson arrivals, in order.
pub(crate) fn arrivals(random: &mut StdRng, queries: usize, per_minute: f64) -> Vec<Duration> {
    let period = Duration::from_secs_f64(queries as f64 / per_minute * 60.0);
    let mut arrivals: Vec<_> = (0..queries).map(|_| period.mul_f64(random.random())).collect();
    arrivals.sort_unstable();
    arrivals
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

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_mix_has_the_stated_shares_and_rate() {
        let random = &mut StdRng::seed_from_u64(1);
        let slots = slots(random, 1000, 3, &POLICIES);
        let count =
            |wanted: &dyn Fn(&Slot) -> bool| slots.iter().filter(|slot| wanted(slot)).count();
        for (class, percent) in CLASS_PERCENT {
            assert_eq!(count(&|slot| slot.class == class), percent * 10);
        }
        assert_eq!(count(&|slot| slot.policy == COPY), 150);
        assert!((190..=200).contains(&count(&|slot| slot.policy == INDEX)));
        let [first, second, third] = [0, 1, 2].map(|rank| count(&|slot| slot.recording == rank));
        assert!(first > second * 3 / 2 && second > third && third > 0);
        let early = arrivals(random, 1000, 600.0).partition_point(|time| time.as_secs() < 50);
        assert!((450..550).contains(&early));
    }

    #[test]
    fn the_chosen_policies_keep_their_proportions() {
        let slots = slots(&mut StdRng::seed_from_u64(1), 800, 3, &[DATA, COPY]);
        let counts = POLICIES.map(|policy| slots.iter().filter(|it| it.policy == policy).count());
        assert_eq!(counts, [650, 150, 0]);
    }

    #[test]
    fn a_mix_of_the_default_size_asks_about_every_guest() {
        let guests = crate::recordings::Guest::all().len();
        for seed in 0..100 {
            let slots = slots(&mut StdRng::seed_from_u64(seed), 72, guests, &POLICIES);
            assert!((0..guests).all(|rank| slots.iter().any(|slot| slot.recording == rank)));
        }
    }
}
