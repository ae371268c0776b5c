//! Seeded choices.
//!
//! A seed must give the same run on every platform and after every upgrade, which the `rand` crate
//! does not promise of its distributions. So these use integers only, over SplitMix64.

#[derive(Debug)]
pub struct Dice(u64);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(seed)
    }

    /// Dice for a lasting property of `subject`, which then need not be stored.
    pub(crate) fn about(seed: u64, subject: u32) -> Dice {
        Dice(Dice(seed).next() ^ Dice(subject.into()).next())
    }

    pub(crate) fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        mixed ^ (mixed >> 31)
    }

    pub fn below(&mut self, count: u32) -> u32 {
        (((self.next() >> 32) * u64::from(count)) >> 32) as u32
    }

    /// Both ends are included.
    pub fn between(&mut self, least: u32, most: u32) -> u32 {
        least + self.below(most - least + 1)
    }

    pub fn one_in(&mut self, count: u32) -> bool {
        self.below(count) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u32) as usize]
    }

    /// A rank below `count` (at least 1), with a chance proportional to `1 / (rank + head)`: Zipf's
    /// law, with the peak spread over about `head` ranks. `head` is a power of two.
    pub(crate) fn zipf(&mut self, count: u32, head: u32) -> u32 {
        let end = count + head;
        loop {
            // Every doubling of the range is equally likely. Within one, rejection gives the slope.
            let start = 1 << self.between(head.ilog2(), (end - 1).ilog2());
            let value = start + self.below(start.min(count));
            if value < end && self.below(value) < start {
                return value - head;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zipf_ranks_fall_off_as_their_inverse() {
        let (mut dice, mut counts) = (Dice::new(1), [0_u32; 100]);
        for _ in 0..1_000_000 {
            counts[dice.zipf(100, 4) as usize] += 1;
        }
        for (rank, count) in (0..).zip(counts) {
            let ratio = f64::from(count * (rank + 4)) / f64::from(counts[0] * 4);
            assert!((0.9..1.1).contains(&ratio), "rank {rank} is off by {ratio}");
        }
    }
}
