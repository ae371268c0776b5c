//! Lets a few new queries at a time into a node, before any of them has cost etcd anything.
//!
//! More at once would only queue at etcd, in front of the leases and writes of accepted work. The
//! others wait here. A long queue takes a burst, such as many people asking about one incident. Once
//! it overflows the load is taken to last, and a queue would only make everybody wait. So it is then
//! cut short, and stays so until nobody has been refused for a while. As long as only one user is being
//! refused, it is short only for that user.
//!
//! Whoever has fewest queries under way goes in next, and whoever has most here is refused first.
//!
//! A slow submission makes way for the next, but still counts against its user and the node. So a slow
//! etcd is not sent ever more of them.
//!
//! A quick query costs etcd and the store as much when it ends as when it is saved. Those last writes
//! never wait here, but they count. So the slower they are, the fewer new queries get in beside them.

use std::cmp::Reverse;
use std::sync::Mutex;
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, timeout};

const PLACES: usize = 8;
/// For new queries and the last writes of accepted ones together.
const WRITERS_MAX: usize = 12;
/// Inside and waiting. Fifty at once are promised, and each more lengthens the wait of a burst's last.
pub(super) const BURST_MAX: usize = 52;
/// Inside and overdue. One user has at most `BURST_MAX` of these, which leaves room for another's burst.
pub(super) const UNDER_WAY_MAX: usize = 2 * BURST_MAX;
/// Just enough for a modest user to take the next place from a greedy one.
const SHORT_QUEUE: usize = 1;
const OVERLOAD_ENDS_AFTER: Duration = Duration::from_secs(1);
/// For the repeats of saved queries that find no other place. They are never refused, and only read.
const REPEAT_PLACES: usize = 4;
/// Work that is slow, as when a recording must be opened, keeps others waiting this long.
const PLACE_HELD_MAX: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Door {
    state: Mutex<State>,
    repeats: Semaphore,
}

/// A place inside, or in the queue, until this is dropped.
#[derive(Debug)]
pub(super) struct Place<'a> {
    door: &'a Door,
    number: u64,
}

#[derive(Debug, Default)]
struct State {
    inside: Vec<Arrival>,
    /// Those that have had their places for too long, and have not ended.
    overdue: Vec<Arrival>,
    /// The oldest first. Dropping a sender refuses its query.
    queue: Vec<(Arrival, oneshot::Sender<()>)>,
    /// The numbers of the accepted queries' writes that are under way.
    last_writes: Vec<u64>,
    arrivals: u64,
    /// The last two users who were refused, and when, the latest first.
    refused: Vec<(String, Instant)>,
}

#[derive(Debug)]
struct Arrival {
    number: u64,
    user: String,
}

impl Default for Door {
    fn default() -> Door {
        Door { state: Mutex::default(), repeats: Semaphore::new(REPEAT_PLACES) }
    }
}

impl Door {
    /// `None` if the query is refused.
    pub(super) async fn enter(&self, user: &str) -> Option<Place<'_>> {
        let (admit, admitted) = oneshot::channel();
        let place = Place { door: self, number: self.state.lock().unwrap().arrive(user, admit) };
        admitted.await.ok().map(|()| place)
    }

    /// Does the submission of a query that was refused a place, but is saved already.
    pub(super) async fn let_repeat<T>(&self, submission: impl Future<Output = T>) -> T {
        let place = self.repeats.acquire().await;
        when_overdue(submission, || drop(place)).await
    }

    /// Does one of an accepted query's last writes, at once.
    pub(super) async fn let_write<T>(&self, write: impl Future<Output = T>) -> T {
        let number = {
            let mut state = self.state.lock().unwrap();
            let number = state.next_number();
            state.last_writes.push(number);
            number
        };
        holding(Place { door: self, number }, write).await
    }
}

/// Gives the place back when the work ends, or has had it for too long.
pub(super) async fn holding<T>(place: Place<'_>, work: impl Future<Output = T>) -> T {
    when_overdue(work, || place.door.state.lock().unwrap().make_way(place.number)).await
}

async fn when_overdue<T>(work: impl Future<Output = T>, make_way: impl FnOnce()) -> T {
    let mut work = std::pin::pin!(work);
    if let Ok(outcome) = timeout(PLACE_HELD_MAX, &mut work).await {
        return outcome;
    }
    make_way();
    work.await
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut state = self.door.state.lock().unwrap();
        state.inside.retain(|arrival| arrival.number != self.number);
        state.overdue.retain(|arrival| arrival.number != self.number);
        state.queue.retain(|(arrival, _)| arrival.number != self.number);
        state.last_writes.retain(|number| *number != self.number);
        state.fill_places();
    }
}

impl State {
    fn arrive(&mut self, user: &str, admit: oneshot::Sender<()>) -> u64 {
        let number = self.next_number();
        self.queue.push((Arrival { number, user: user.into() }, admit));
        self.refused.retain(|(_, at)| at.elapsed() < OVERLOAD_ENDS_AFTER);
        self.fill_places();
        while let Some(place) = self.excess() {
            let (Arrival { user, .. }, _refusal) = self.queue.remove(place);
            self.refused.retain(|(other, _)| *other != user);
            self.refused.insert(0, (user, Instant::now()));
            self.refused.truncate(2);
        }
        number
    }

    fn make_way(&mut self, number: u64) {
        self.overdue.extend(self.inside.extract_if(.., |arrival| arrival.number == number));
        self.last_writes.retain(|other| *other != number);
        self.fill_places();
    }

    fn next_number(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    /// The place in the queue of an arrival that must be refused.
    fn excess(&self) -> Option<usize> {
        let held = |user: &str| self.under_way_of(user) + self.waiting_of(user);
        let here = || self.inside.iter().chain(self.queue.iter().map(|(arrival, _)| arrival));
        let is_full = match self.refused.as_slice() {
            [(user, _)] if self.waiting_of(user) > SHORT_QUEUE => {
                return self.queue.iter().rposition(|(arrival, _)| arrival.user == *user);
            }
            [] => here().count() > BURST_MAX,
            [(user, _)] => here().filter(|arrival| arrival.user != *user).count() > BURST_MAX,
            _ => self.queue.len() > SHORT_QUEUE,
        };
        is_full.then(|| self.first_by(|arrival| Reverse((held(&arrival.user), arrival.number))))
    }

    fn fill_places(&mut self) {
        let places = PLACES.min(WRITERS_MAX.saturating_sub(self.last_writes.len()));
        let places = places.min(UNDER_WAY_MAX.saturating_sub(self.overdue.len()));
        while self.inside.len() < places
            && let Some(place) = self.next_to_enter()
        {
            let (arrival, admit) = self.queue.remove(place);
            self.inside.push(arrival);
            _ = admit.send(());
        }
    }

    /// Whoever is passed over has submissions under way, and is looked at again when one ends.
    fn next_to_enter(&self) -> Option<usize> {
        let ranks = self.queue.iter().enumerate().filter_map(|(place, (arrival, _))| {
            let is_refused = self.refused.iter().any(|(user, _)| *user == arrival.user);
            let under_way = self.under_way_of(&arrival.user);
            (under_way < if is_refused { PLACES } else { BURST_MAX }).then_some((under_way, place))
        });
        ranks.min().map(|(_, place)| place)
    }

    /// The place in the queue of the oldest arrival with the least rank.
    fn first_by<Rank: Ord>(&self, rank: impl Fn(&Arrival) -> Rank) -> usize {
        let places = 0..self.queue.len();
        places.min_by_key(|&place| rank(&self.queue[place].0)).expect("somebody waits")
    }

    fn under_way_of(&self, user: &str) -> usize {
        self.inside.iter().chain(&self.overdue).filter(|arrival| arrival.user == user).count()
    }

    fn waiting_of(&self, user: &str) -> usize {
        self.queue.iter().filter(|(arrival, _)| arrival.user == user).count()
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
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

    /// Work that has begun, and ends only when it is dropped.
    fn under_way<'a>(work: impl Future<Output = ()> + Send + 'a) -> BoxFuture<'a, ()> {
        let mut work = unconstrained(work).boxed();
        assert!((&mut work).now_or_never().is_none());
        work
    }

    #[tokio::test(start_paused = true)]
    async fn new_queries_wait_for_the_last_writes_of_accepted_ones_and_never_the_reverse() {
        let door = Door::default();
        let write = |_| under_way(door.let_write(pending()));
        let mut writes = Vec::from_iter((0..WRITERS_MAX).map(write));
        let mut visits = arrive(&door, "ann", 20);
        assert_eq!(tally(&mut visits), [0, 20, 0]);
        assert_eq!(door.let_write(ready("saved")).now_or_never(), Some("saved"));
        writes.pop();
        assert_eq!(tally(&mut visits), [1, 19, 0]);

        // A store that is out of reach must not keep everybody out.
        tokio::time::sleep(PLACE_HELD_MAX).await;
        writes.iter_mut().for_each(|write| assert!(write.now_or_never().is_none()));
        assert_eq!(tally(&mut visits), [PLACES, 20 - PLACES, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_repeats_gets_in_a_few_at_a_time() {
        let door = Door::default();
        let repeat = |_| under_way(door.let_repeat(pending()));
        let mut flood = Vec::from_iter((0..REPEAT_PLACES).map(repeat));
        let mut last = door.let_repeat(ready("found")).boxed();
        assert_eq!((&mut last).now_or_never(), None);
        flood.pop();
        assert_eq!(last.now_or_never(), Some("found"));
    }

    /// By Little's law the wait is the number here, divided by the rate at which queries are saved.
    #[tokio::test(start_paused = true)]
    async fn under_a_lasting_overload_hardly_any_query_waits_for_a_place() {
        let door = Door::default();
        let users = Vec::from_iter((0..100).map(|user| format!("user-{user}")));
        let mut visits =
            Vec::from_iter(users.iter().map(|user| maybe_done(door.enter(user).boxed())));
        tally(&mut visits);
        assert_eq!(tally(&mut visits)[..2], [PLACES, 1]);
    }
}
