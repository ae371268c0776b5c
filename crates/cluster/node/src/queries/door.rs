//! Lets a few new queries at a time into a node, before any of them has cost etcd anything.
//!
//! More at once would only queue at etcd, in front of the leases and writes of accepted work. The
//! others wait here. A long queue takes a burst, such as many people asking about one incident. Once
//! it overflows the load is taken to last, and a queue would only make everybody wait. So it is then
//! cut short, and stays so until nobody has been refused for a while. As long as only one user is being
//! refused, it is short only for that user.
//!
//! Whoever has fewest queries inside goes in next, and whoever has most here is refused first.

use std::cmp::Reverse;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

const PLACES: usize = 8;
const LONG_QUEUE: usize = 56;
const SHORT_QUEUE: usize = 4;
const OVERLOAD_ENDS_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Door(Mutex<State>);

/// A place inside, or in the queue, until this is dropped.
#[derive(Debug)]
pub(super) struct Place<'a> {
    door: &'a Door,
    number: u64,
}

#[derive(Debug, Default)]
struct State {
    inside: Vec<Arrival>,
    /// The oldest first. Dropping a sender refuses its query.
    queue: Vec<(Arrival, oneshot::Sender<()>)>,
    arrivals: u64,
    /// The last two users who were refused, and when, the latest first.
    refused: Vec<(String, Instant)>,
}

#[derive(Debug)]
struct Arrival {
    number: u64,
    user: String,
}

impl Door {
    /// `None` if the query is refused.
    pub(super) async fn enter(&self, user: &str) -> Option<Place<'_>> {
        let (admit, admitted) = oneshot::channel();
        let place = Place { door: self, number: self.0.lock().unwrap().arrive(user, admit) };
        admitted.await.ok().map(|()| place)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.door.0.lock().unwrap();
        state.inside.retain(|arrival| arrival.number != self.number);
        state.queue.retain(|(arrival, _)| arrival.number != self.number);
        state.fill_places();
    }
}

impl State {
    fn arrive(&mut self, user: &str, admit: oneshot::Sender<()>) -> u64 {
        self.arrivals += 1;
        self.queue.push((Arrival { number: self.arrivals, user: user.into() }, admit));
        self.fill_places();
        self.refused.retain(|(_, at)| at.elapsed() < OVERLOAD_ENDS_AFTER);
        while let Some(place) = self.excess() {
            let (Arrival { user, .. }, _refusal) = self.queue.remove(place);
            self.refused.retain(|(other, _)| *other != user);
            self.refused.insert(0, (user, Instant::now()));
            self.refused.truncate(2);
        }
        self.arrivals
    }

    /// The place in the queue of an arrival that must be refused.
    fn excess(&self) -> Option<usize> {
        let length_max = match self.refused.as_slice() {
            [(user, _)] if self.waiting_of(user) > SHORT_QUEUE => {
                return self.queue.iter().rposition(|(arrival, _)| arrival.user == *user);
            }
            [] | [_] => LONG_QUEUE,
            _ => SHORT_QUEUE,
        };
        let held = |user: &str| self.inside_of(user) + self.waiting_of(user);
        (self.queue.len() > length_max)
            .then(|| self.first_by(|arrival| Reverse((held(&arrival.user), arrival.number))))
    }

    fn fill_places(&mut self) {
        while self.inside.len() < PLACES && !self.queue.is_empty() {
            let place = self.first_by(|arrival| self.inside_of(&arrival.user));
            let (arrival, admit) = self.queue.remove(place);
            self.inside.push(arrival);
            _ = admit.send(());
        }
    }

    /// The place in the queue of the oldest arrival with the least rank.
    fn first_by<Rank: Ord>(&self, rank: impl Fn(&Arrival) -> Rank) -> usize {
        let places = 0..self.queue.len();
        places.min_by_key(|&place| rank(&self.queue[place].0)).expect("somebody waits")
    }

    fn inside_of(&self, user: &str) -> usize {
        self.inside.iter().filter(|arrival| arrival.user == user).count()
    }

    fn waiting_of(&self, user: &str) -> usize {
        self.queue.iter().filter(|(arrival, _)| arrival.user == user).count()
    }
}

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use futures::FutureExt;
    use futures::future::{BoxFuture, MaybeDone, maybe_done};
    use tokio::task::unconstrained;

    use super::*;

    type Visit<'a> = MaybeDone<BoxFuture<'a, Option<Place<'a>>>>;

    fn arrive<'a>(door: &'a Door, user: &'static str, count: usize) -> Vec<Visit<'a>> {
        let mut visits = Vec::from_iter((0..count).map(|_| maybe_done(door.enter(user).boxed())));
        tally(&mut visits);
        visits
    }

    /// How many are inside, waiting and refused.
    fn tally(visits: &mut [Visit]) -> [usize; 3] {
        let mut counts = [0; 3];
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        for visit in visits {
            let kind = match (unconstrained(&mut *visit).poll_unpin(&mut context), visit) {
                (Poll::Pending, _) => 1,
                (_, MaybeDone::Done(Some(_))) => 0,
                _ => 2,
            };
            counts[kind] += 1;
        }
        counts
    }

    #[test]
    fn fifty_at_once_all_get_in_a_few_at_a_time() {
        let door = Door::default();
        let mut visits = arrive(&door, "ann", 50);
        for left in (1..=50_usize).rev() {
            assert_eq!(tally(&mut visits), [left.min(PLACES), left.saturating_sub(PLACES), 0]);
            visits.remove(0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_refused_at_once_and_leaves_no_queue_and_no_user_outside() {
        let door = Door::default();
        let mut flood = arrive(&door, "eve", 100);
        assert_eq!(tally(&mut flood), [PLACES, SHORT_QUEUE, 100 - PLACES - SHORT_QUEUE]);
        let mut modest = arrive(&door, "ann", 1);
        let mut second_flood = arrive(&door, "mallory", 100);
        assert_eq!(tally(&mut modest), [0, 1, 0]);
        flood.remove(0);
        assert_eq!(tally(&mut modest), [1, 0, 0]);
        assert!(tally(&mut second_flood)[1] < SHORT_QUEUE);

        drop((flood, second_flood, modest));
        tokio::time::advance(OVERLOAD_ENDS_AFTER).await;
        assert_eq!(tally(&mut arrive(&door, "ann", 50)), [PLACES, 50 - PLACES, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn one_users_flood_does_not_refuse_the_burst_of_another() {
        let door = Door::default();
        let mut flood = arrive(&door, "eve", 100);
        let mut burst = arrive(&door, "ann", 50);
        flood.append(&mut arrive(&door, "eve", 100));
        assert_eq!(tally(&mut burst), [0, 50, 0]);
        assert_eq!(tally(&mut flood)[..2], [PLACES, SHORT_QUEUE]);
    }
}
