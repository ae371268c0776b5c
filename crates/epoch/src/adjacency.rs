//! Many short lists in two flat arrays.

/// A list of numbers for each of the keys from 0 up.
#[derive(Debug, PartialEq, Eq)]
pub struct Adjacency {
    /// List `key` is `items[starts[key]..starts[key + 1]]`.
    pub(crate) starts: Vec<u32>,
    pub(crate) items: Vec<u32>,
}

impl Adjacency {
    #[inline]
    pub fn of(&self, key: u32) -> &[u32] {
        &self.items[self.starts[key as usize] as usize..self.starts[key as usize + 1] as usize]
    }

    /// A counting sort. `pairs` is called twice, and must give the same (key, item) pairs.
    pub(crate) fn gather(keys: usize, pairs: impl Fn(&mut dyn FnMut(u32, u32))) -> Adjacency {
        // Shifted by one more place, the start of each list doubles as its cursor.
        let mut starts = vec![0_u32; keys + 2];
        pairs(&mut |key, _| starts[key as usize + 2] += 1);
        for key in 2..starts.len() {
            starts[key] += starts[key - 1];
        }
        let mut items = vec![0; starts[keys + 1] as usize];
        pairs(&mut |key, item| {
            let cursor = &mut starts[key as usize + 1];
            items[*cursor as usize] = item;
            *cursor += 1;
        });
        starts.pop();
        Adjacency { starts, items }
    }

    /// Sorts each list and drops its repeats.
    pub(crate) fn deduplicate(&mut self) {
        let (mut kept, mut start) = (0, 0);
        for end in &mut self.starts[1..] {
            self.items[start..*end as usize].sort_unstable();
            for index in start..*end as usize {
                if index == start || self.items[index] != self.items[kept - 1] {
                    self.items[kept] = self.items[index];
                    kept += 1;
                }
            }
            start = std::mem::replace(end, kept as u32) as usize;
        }
        self.items.truncate(kept);
        self.items.shrink_to_fit();
    }

    /// The same edges, pointing the other way.
    pub(crate) fn reversed(&self) -> Adjacency {
        let keys = self.starts.len() - 1;
        Adjacency::gather(keys, |emit| {
            for key in 0..keys as u32 {
                self.of(key).iter().for_each(|&item| emit(item, key));
            }
        })
    }
}
