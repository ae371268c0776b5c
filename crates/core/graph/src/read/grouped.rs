//! A counting sort.

/// Items in order of their groups, and within a group in the order given.
pub(super) struct Grouped<T> {
    /// Where each group starts, and one more.
    starts: Vec<u32>,
    items: Vec<T>,
}

impl<T: Copy + Default> Grouped<T> {
    #[inline]
    pub(super) fn new(groups: usize, pairs: impl Iterator<Item = (u32, T)> + Clone) -> Grouped<T> {
        let mut starts = vec![0_u32; groups + 2];
        pairs.clone().for_each(|(group, _)| starts[group as usize + 2] += 1);
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut items = vec![T::default(); starts[groups + 1] as usize];
        for (group, item) in pairs {
            let next = &mut starts[group as usize + 1];
            items[*next as usize] = item;
            *next += 1;
        }
        Grouped { starts, items }
    }

    #[inline]
    pub(super) fn of(&self, group: u32) -> &[T] {
        &self.items[self.starts[group as usize] as usize..self.starts[group as usize + 1] as usize]
    }

    pub(super) fn of_mut(&mut self, group: u32) -> &mut [T] {
        let [start, end] = [group, group + 1].map(|group| self.starts[group as usize] as usize);
        &mut self.items[start..end]
    }

    pub(super) fn into_items(self) -> Vec<T> {
        self.items
    }
}
