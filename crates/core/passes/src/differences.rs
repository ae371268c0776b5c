//! Passages as bytes. Each number is written as its distance from the one before, which takes a
//! byte or two where a position takes five. The arithmetic wraps, so that any numbers make runs.

use contrail_query::Range;

use crate::Passage;

/// Takes the sinks of each passage, and where its sources end among `runs`.
pub(crate) fn write(passages: &[(Range, usize)], runs: &[Range]) -> Box<[u8]> {
    let (mut bytes, mut sink, mut start) = (Vec::with_capacity(8 * runs.len()), 0, 0);
    let mut put = |numbers: [u64; 2]| {
        bytes = postcard::to_extend(&numbers, std::mem::take(&mut bytes)).expect("it is in memory");
    };
    for &(sinks, end) in passages {
        let sources = &runs[std::mem::replace(&mut start, end)..end];
        let mut source = sources[0].first;
        put(steps(&mut sink, sinks));
        put([sources.len() as u64, source]);
        sources.iter().for_each(|&run| put(steps(&mut source, run)));
    }
    bytes.into()
}

pub(crate) fn read(mut bytes: &[u8], passages: &mut Vec<Passage>) -> Option<()> {
    let mut sink = 0;
    while !bytes.is_empty() {
        let sinks = undo_steps(&mut sink, take(&mut bytes)?);
        let [count, mut source] = take(&mut bytes)?;
        let mut sources = Vec::with_capacity(bytes.len().min(count as usize));
        for _ in 0..count {
            sources.push(undo_steps(&mut source, take(&mut bytes)?));
        }
        (sinks.first <= sinks.last && count > 0)
            .then(|| passages.push(Passage { sinks, sources }))?;
    }
    Some(())
}

#[inline]
fn take(bytes: &mut &[u8]) -> Option<[u64; 2]> {
    let numbers;
    (numbers, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(numbers)
}

fn steps(before: &mut u64, Range { first, last }: Range) -> [u64; 2] {
    [first.wrapping_sub(std::mem::replace(before, last)), last - first]
}

fn undo_steps(before: &mut u64, [gap, more]: [u64; 2]) -> Range {
    let first = before.wrapping_add(gap);
    *before = first.wrapping_add(more);
    Range { first, last: *before }
}
