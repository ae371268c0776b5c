//! Reading an answer's canonical text one run at a time, since a single row may not fit in memory.

use contrail_query::{Range, parse_run};
use contrail_recording::Side;

/// Takes the text in pieces that may end anywhere.
#[derive(Debug, Default)]
pub(crate) struct RunScanner {
    /// The start of a run whose end is in a later piece.
    unfinished: Vec<u8>,
}

impl RunScanner {
    /// Gives `take` each sink as a run of outputs, and each run of its sources.
    pub(crate) fn feed(
        &mut self,
        text: &[u8],
        mut take: impl FnMut(Side, Range) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut start = 0;
        for end in memchr::memchr3_iter(b'\t', b',', b'\n', text) {
            self.unfinished.extend_from_slice(&text[start..end]);
            let side = if text[end] == b'\t' { Side::Outputs } else { Side::Inputs };
            take(side, parse_run(str::from_utf8(&self.unfinished)?)?)?;
            self.unfinished.clear();
            start = end + 1;
        }
        self.unfinished.extend_from_slice(&text[start..]);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_gives_the_same_runs_wherever_it_is_cut() {
        let text = b"10\t0,17-20\n11\t300\n";
        let expected = [
            (Side::Outputs, 10, 10),
            (Side::Inputs, 0, 0),
            (Side::Inputs, 17, 20),
            (Side::Outputs, 11, 11),
            (Side::Inputs, 300, 300),
        ];
        for piece_bytes in 1..=text.len() {
            let (mut scanner, mut found) = (RunScanner::default(), Vec::new());
            let mut take = |side, run: Range| {
                found.push((side, run.first, run.last));
                Ok(())
            };
            text.chunks(piece_bytes).for_each(|piece| scanner.feed(piece, &mut take).unwrap());
            assert_eq!(found, expected);
        }
    }
}
