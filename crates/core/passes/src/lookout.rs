//! Stopping in the middle of a loop.
//!
//! Work is told to stop when memory runs out. So every loop that allocates for each byte of an
//! event, or for each run of a frontier, must look before it has taken much.

use std::cell::Cell;

/// The work was told to stop.
#[derive(Clone, Copy, Debug)]
pub struct Interrupted;

/// Looks whether to stop after every so many items. Once it has stopped it stays so, which lets a
/// loop merely skip its work, provided that [`Lookout::verdict`] is asked before any result is used.
pub(crate) struct Lookout<'a> {
    should_stop: &'a dyn Fn() -> bool,
    /// Until the next look. It is zero only after a stop.
    items_left: Cell<usize>,
}

/// They allocate about a megabyte.
const ITEMS_PER_LOOK: usize = 1 << 14;

impl<'a> Lookout<'a> {
    pub(crate) fn new(should_stop: &'a dyn Fn() -> bool) -> Lookout<'a> {
        Lookout { should_stop, items_left: Cell::new(ITEMS_PER_LOOK) }
    }

    #[inline]
    pub(crate) fn count(&self, items: usize) -> Result<(), Interrupted> {
        let left = self.items_left.get();
        if left > items {
            self.items_left.set(left - items);
            return Ok(());
        }
        self.look()
    }

    /// The items, or only the first of them if it stops.
    #[inline]
    pub(crate) fn watch<I: IntoIterator>(&self, items: I) -> impl Iterator<Item = I::Item> {
        items.into_iter().take_while(|_| self.count(1).is_ok())
    }

    #[inline]
    pub(crate) fn verdict(&self) -> Result<(), Interrupted> {
        if self.items_left.get() == 0 { Err(Interrupted) } else { Ok(()) }
    }

    #[cold]
    fn look(&self) -> Result<(), Interrupted> {
        self.verdict()?;
        self.items_left.set(if (self.should_stop)() { 0 } else { ITEMS_PER_LOOK });
        self.verdict()
    }
}
