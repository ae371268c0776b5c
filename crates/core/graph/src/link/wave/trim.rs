//! Finds what is left of an epoch once a closed wave has dropped the exits that nobody reads.

use super::bits::Bits;
use crate::{
    Error,
    coding::{take_column, take_section},
    keys::Run,
    link::{
        pieces::Piece,
        prune::{edges_in, used_again},
        pruned::{EXPORTED, LASTS, Pruned, SLOTS, UNIONS, numbers},
        transfer::Transfer,
    },
    records::Records,
};

/// What the rows and the remaining exits draw on, other than through a carried exit.
pub(super) struct Trimmed {
    /// As in [`Pruned::flags`]. A union that has none is dead.
    pub(super) flags: Vec<u8>,
    /// Of the live unions that are not carried.
    pub(super) edges: u64,
    /// For each carried union, 1 if it is drawn on.
    pub(super) carried: Vec<u8>,
    pub(super) slots: Bits,
    first_plain: u32,
}

impl Trimmed {
    pub(super) fn of(
        transfer: &Transfer<'_>,
        pruned: &Pruned<'_>,
        exits: &[Piece],
    ) -> Result<Trimmed, Error> {
        let (mut flags, mut slots) = (Vec::new(), Bits::default());
        take_column(&mut { pruned.flags }, &mut flags)?;
        flags.fill(0);
        slots.reset(transfer.used.iter().map(|stretch| stretch.end - stretch.start).sum());
        let (carried, first_plain) = (vec![0; transfer.carried.len()], pruned.header.first_plain);
        let mut trimmed = Trimmed { flags, edges: 0, carried, slots, first_plain };
        for exit in exits.iter().filter(|exit| exit.name.key() >= UNIONS) {
            trimmed.flags_of(exit.keys()).fill(EXPORTED | LASTS);
        }
        let (mut rows, mut records) = (pruned.rows, Records::default());
        while records.decode_next(&mut rows)? {
            for (head, runs) in records.iter() {
                head.keys(runs).for_each(|keys| trimmed.note_use(keys, 0));
            }
        }
        trimmed.follow_unions(pruned.unions)?;
        for (number, &union) in transfer.carried.iter().enumerate().rev() {
            if trimmed.carried[number] != 0 {
                transfer.parents_of(union).iter().for_each(|it| trimmed.note_use(it.run(), 0));
            }
        }
        Ok(trimmed)
    }

    /// From the last to the first, so that all uses of each are known when it is reached.
    fn follow_unions(&mut self, mut series: &[u8]) -> Result<(), Error> {
        let (mut blocks, mut records) = (Vec::new(), Records::default());
        while !series.is_empty() {
            blocks.push(take_section(&mut series)?);
        }
        for block in blocks.into_iter().rev() {
            records.decode(block)?;
            for (index, head) in records.heads.iter().enumerate().rev() {
                let flags = self.flags_of(head.run())[0];
                for &run in records.runs_of(index).iter().filter(|_| flags != 0) {
                    self.edges += edges_in(run);
                    self.note_use(run, flags & LASTS);
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn note_use(&mut self, keys: Run, lasts: u8) {
        if keys.start >= UNIONS {
            let (own, count) = (numbers(keys), self.carried.len());
            self.carried[count.min(own.start as usize)..count.min(own.end as usize)].fill(1);
            self.flags_of(keys).iter_mut().for_each(|flags| *flags |= used_again(*flags) | lasts);
        } else if keys.start >= SLOTS {
            self.slots.insert(numbers(keys));
        }
    }

    /// Of those of some unions that are not carried.
    #[inline]
    fn flags_of(&mut self, unions: Run) -> &mut [u8] {
        let own = numbers(unions);
        let [start, end] = [own.start, own.end].map(|at| at.saturating_sub(self.first_plain));
        &mut self.flags[start as usize..end as usize]
    }
}
