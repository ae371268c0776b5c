//! Lends replays their memory, within a budget.
//!
//! An urgent replay should not wait for a suspended one to seal what it has, which can take many
//! seconds. So while the process has memory to spare, the loan of a suspended replay is set aside and
//! lent again. If that memory then runs short, the suspended replay is given up.

use std::{
    sync::{
        Arc, Condvar, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use contrail_machine::InstructionCount;
use contrail_scheduler::{BuildControl, Mishap};

use crate::driver::lock;

/// A `Bench` is the memory that a replay works in.
pub(crate) struct Lender<Bench> {
    budget_bytes: u64,
    slack: Box<dyn Fn() -> Slack + Send + Sync>,
    book: Mutex<Book<Bench>>,
    repaid: Condvar,
}

/// How the whole process stands with its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slack {
    Ample,
    /// Loans that are set aside may stay so, but no more may be.
    Little,
    None,
}

pub(crate) struct Loan<'a, Bench> {
    lender: &'a Lender<Bench>,
    entry: Arc<Entry>,
}

struct Book<Bench> {
    /// Kept between replays, because the first touch of fresh memory is slow. Each comes with the
    /// most that it may have touched.
    idle: Vec<(Bench, u64)>,
    loans: Vec<Arc<Entry>>,
}

struct Entry {
    bytes: u64,
    control: Arc<BuildControl>,
    /// It changes only under the book's lock.
    is_set_aside: AtomicBool,
}

/// How often a replay that waits looks whether its peer has resumed or abandoned it.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// In percent of the limit. With less than the least for each core, the rest could be used up
/// between two looks.
const AMPLE_BELOW: u64 = 70;
const NONE_ABOVE: u64 = 82;
const LEAST_BYTES_A_CORE: u64 = 1 << 30;

impl Slack {
    pub(crate) fn new(resident_bytes: u64, limit_bytes: u64, cores: u32) -> Slack {
        match resident_bytes / (limit_bytes / 100).max(1) {
            _ if !Slack::is_possible(resident_bytes, limit_bytes, cores) => Slack::None,
            ..AMPLE_BELOW => Slack::Ample,
            AMPLE_BELOW..=NONE_ABOVE => Slack::Little,
            _ => Slack::None,
        }
    }

    /// Whether idle memory may be put to use. With no `resident_bytes`, the system does not say.
    pub(crate) fn is_possible(resident_bytes: u64, limit_bytes: u64, cores: u32) -> bool {
        resident_bytes > 0 && limit_bytes >= LEAST_BYTES_A_CORE * u64::from(cores)
    }
}

impl<Bench> Lender<Bench> {
    pub(crate) fn new(
        budget_bytes: u64,
        slack: impl Fn() -> Slack + Send + Sync + 'static,
    ) -> Self {
        let book = Mutex::new(Book { idle: Vec::new(), loans: Vec::new() });
        Lender { budget_bytes, slack: Box::new(slack), book, repaid: Condvar::new() }
    }

    /// Waits until there is room, and gives an idle bench with the loan if one fits.
    pub(crate) fn lend(
        &self,
        bytes: u64,
        control: &Arc<BuildControl>,
    ) -> Result<(Loan<'_, Bench>, Option<Bench>), Mishap> {
        let mut book = lock(&self.book);
        while control.is_suspended() || !self.make_room(&book, bytes) {
            if control.is_abandoned() {
                return Err(Mishap::Abandoned);
            }
            book = self.wait(book);
        }
        let entry = Arc::new(Entry { bytes, control: control.clone(), is_set_aside: false.into() });
        book.loans.push(entry.clone());
        let fitting = book.idle.iter().rposition(|idle| idle.1 <= bytes);
        let reused = fitting.map(|index| book.idle.remove(index).0);
        self.drop_surplus(book);
        Ok((Loan { lender: self, entry }, reused))
    }

    /// Whether idle benches are kept beyond the budget, though there is no longer memory to spare.
    pub(crate) fn has_surplus(&self) -> bool {
        let book = lock(&self.book);
        let idle_bytes: u64 = book.idle.iter().map(|idle| idle.1).sum();
        book.lent_bytes() + idle_bytes > self.budget_bytes && (self.slack)() != Slack::Ample
    }

    /// Whether no replay is under way.
    pub(crate) fn is_idle(&self) -> bool {
        lock(&self.book).loans.is_empty()
    }

    /// Gives back the memory that no replay is using.
    pub(crate) fn shed(&self) {
        let idle = std::mem::take(&mut lock(&self.book).idle);
        drop(idle);
    }

    /// Says whether `bytes` can be lent now. If not, suspended replays are made to end.
    fn make_room(&self, book: &Book<Bench>, bytes: u64) -> bool {
        let fits = || book.lent_bytes() + bytes <= self.budget_bytes;
        let is_in_the_way =
            |entry: &&Arc<Entry>| entry.control.is_suspended() && !entry.is_set_aside.load(Relaxed);
        for entry in book.loans.iter().filter(is_in_the_way).take_while(|_| !fits()) {
            match (self.slack)() {
                Slack::Ample => entry.is_set_aside.store(true, Relaxed),
                Slack::Little | Slack::None => _ = entry.control.cut(InstructionCount(0)),
            }
        }
        fits()
    }

    /// Frees the idle benches that the budget has no room for, outside the lock. While there is
    /// memory to spare they stay, for the next replays that suspend others.
    fn drop_surplus(&self, mut book: MutexGuard<'_, Book<Bench>>) {
        if (self.slack)() == Slack::Ample {
            return;
        }
        let mut spare = self.budget_bytes - book.lent_bytes();
        let does_not_fit =
            |idle: &mut (Bench, u64)| spare.checked_sub(idle.1).map(|left| spare = left).is_none();
        let surplus: Vec<_> = book.idle.extract_if(.., does_not_fit).collect();
        drop(book);
        drop(surplus);
    }

    fn wait<'a>(&self, book: MutexGuard<'a, Book<Bench>>) -> MutexGuard<'a, Book<Bench>> {
        self.repaid.wait_timeout(book, LOOK_EVERY).expect("no holder panics").0
    }
}

impl<Bench> Loan<'_, Bench> {
    /// Waits for as long as the replay has no core or no loan. One that is in its last stride goes
    /// on, since another may be waiting for it to seal.
    pub(crate) fn await_turn(&self) -> Result<(), Mishap> {
        let (lender, Entry { bytes, control, is_set_aside }) = (self.lender, &*self.entry);
        while !control.is_abandoned() {
            let may_go_on = !control.is_suspended() || control.is_all_claimed();
            if may_go_on && !is_set_aside.load(Relaxed) {
                return Ok(());
            }
            let book = lock(&lender.book);
            if is_set_aside.load(Relaxed) {
                if !control.is_suspended() && lender.make_room(&book, *bytes) {
                    is_set_aside.store(false, Relaxed);
                    lender.drop_surplus(book);
                    continue;
                } else if (lender.slack)() == Slack::None {
                    break;
                }
            }
            drop(lender.wait(book));
        }
        Err(Mishap::Abandoned)
    }

    /// Keeps the bench for another replay, unless its room has been lent again.
    pub(crate) fn repay(self, bench: Bench) {
        let mut book = lock(&self.lender.book);
        if !self.entry.is_set_aside.load(Relaxed) {
            book.idle.push((bench, self.entry.bytes));
        }
    }
}

impl<Bench> Drop for Loan<'_, Bench> {
    fn drop(&mut self) {
        lock(&self.lender.book).loans.retain(|entry| !Arc::ptr_eq(entry, &self.entry));
        self.lender.repaid.notify_all();
    }
}

impl<Bench> Book<Bench> {
    fn lent_bytes(&self) -> u64 {
        let counted = self.loans.iter().filter(|entry| !entry.is_set_aside.load(Relaxed));
        counted.map(|entry| entry.bytes).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use contrail_machine::Span;

    use super::*;

    const BUDGET: u64 = 100;
    const REACHED: InstructionCount = InstructionCount(40);

    fn lender(slack: Slack) -> (Lender<()>, Arc<Mutex<Slack>>) {
        let slack = Arc::new(Mutex::new(slack));
        let seen = slack.clone();
        (Lender::new(BUDGET, move || *lock(&seen)), slack)
    }

    fn control() -> Arc<BuildControl> {
        Arc::new(BuildControl::new(Span::new(0, 100)))
    }

    /// It holds the whole budget.
    fn suspended(lender: &Lender<()>) -> (Loan<'_, ()>, Arc<BuildControl>) {
        let control = control();
        let (loan, _) = lender.lend(BUDGET, &control).unwrap();
        control.claim(InstructionCount(0), REACHED);
        control.suspend();
        (loan, control)
    }

    #[test]
    fn a_suspended_replay_lends_its_room_and_goes_on_when_it_has_it_back() {
        let (lender, _) = lender(Slack::Ample);
        let (loan, control) = suspended(&lender);
        let urgent = lender.lend(BUDGET, &self::control()).unwrap();
        control.resume();
        thread::scope(|scope| {
            let resumed = scope.spawn(|| loan.await_turn());
            thread::sleep(5 * LOOK_EVERY);
            assert!(!resumed.is_finished());
            drop(urgent);
            resumed.join().unwrap().unwrap();
        });
        assert_eq!((control.span().end.0, lock(&lender.book).lent_bytes()), (100, BUDGET));
    }

    #[test]
    fn the_bench_of_the_urgent_replay_is_kept_only_while_there_is_slack() {
        let (lender, slack) = lender(Slack::Ample);
        let (loan, control) = suspended(&lender);
        lender.lend(BUDGET, &self::control()).unwrap().0.repay(());
        control.resume();
        loan.await_turn().unwrap();
        assert!(!lender.has_surplus());
        *lock(&slack) = Slack::Little;
        assert!(lender.has_surplus());
    }

    #[test]
    fn without_slack_it_seals_what_it_has_claimed_first() {
        let (lender, _) = lender(Slack::Little);
        let (loan, control) = suspended(&lender);
        // A stride may end before its stop.
        assert!(!control.ends_at(InstructionCount(REACHED.0 - 1)));
        thread::scope(|scope| {
            let urgent = scope.spawn(|| lender.lend(BUDGET, &self::control()).unwrap().1);
            loan.await_turn().unwrap();
            assert_eq!((control.span().end, urgent.is_finished()), (REACHED, false));
            loan.repay(());
            assert_eq!(urgent.join().unwrap(), Some(()));
        });
    }

    #[test]
    fn it_is_given_up_when_the_slack_runs_out() {
        let (lender, slack) = lender(Slack::Ample);
        let (loan, _) = suspended(&lender);
        let _urgent = lender.lend(BUDGET, &control()).unwrap();
        *lock(&slack) = Slack::None;
        assert!(matches!(loan.await_turn(), Err(Mishap::Abandoned)));
        loan.repay(());
        assert!(lock(&lender.book).idle.is_empty());
    }
}
