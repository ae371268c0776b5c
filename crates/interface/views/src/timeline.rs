//! How many events a recording has at each time.

use contrail_api::{Big, KeptFrom, Timeline};
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Error, Outline, Recording, Side};

use crate::columns::Columns;

const COLUMNS: usize = 360;
/// With more events than this in view, the manifest alone gives the picture.
const COUNTED_EVENTS_MAX: u64 = 8 << 20;

pub fn timeline(recording: &Recording, times: Range) -> Result<Timeline, Error> {
    let sides = [Side::Inputs, Side::Outputs];
    let in_view = sides.into_iter().flat_map(|side| in_view(recording, side, times));
    let estimated = in_view.map(|block| events(&block)).sum::<u64>() > COUNTED_EVENTS_MAX;
    let columns = Columns { times, count: COLUMNS };
    let [inputs, outputs] = sides.map(|side| match estimated {
        true => Ok(estimate(recording, side, columns)),
        false => count(recording, side, columns),
    });
    let (from, to) = (Big(times.first), Big(times.last));
    Ok(Timeline {
        kept_from: KeptFrom::of(recording.start()),
        from,
        to,
        inputs: inputs?,
        outputs: outputs?,
        estimated,
    })
}

fn count(recording: &Recording, side: Side, columns: Columns) -> Result<Vec<f64>, Error> {
    let mut counts = vec![0.0; columns.count];
    let terms = vec![Term { time: columns.times, ..Term::EVERYTHING }];
    for event in recording.events(side, &Selector { terms }) {
        counts[columns.of(event?.time.0)] += 1.0;
    }
    Ok(counts)
}

fn estimate(recording: &Recording, side: Side, columns: Columns) -> Vec<f64> {
    let mut counts = vec![0.0; columns.count];
    for block in in_view(recording, side, columns.times) {
        let [start, last] = [block.times.first, block.times.last].map(|time| columns.place(time));
        let (first_column, last_column) =
            (columns.of(block.times.first), columns.of(block.times.last));
        for (column, count) in
            counts.iter_mut().enumerate().take(last_column + 1).skip(first_column)
        {
            let overlap = last.min(column as f64 + 1.0) - start.max(column as f64);
            let share = if last > start { overlap / (last - start) } else { 1.0 };
            *count += share * events(&block) as f64;
        }
    }
    counts.into_iter().map(f64::round).collect()
}

fn in_view(recording: &Recording, side: Side, times: Range) -> impl Iterator<Item = Outline> {
    recording.outlines(side).filter(move |block| block.times.overlaps(times))
}

fn events(block: &Outline) -> u64 {
    block.numbers.last - block.numbers.first + 1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::echo;

    #[test]
    fn steady_traffic_is_counted_exactly_and_estimated_closely() {
        let recording = echo((0..3000).map(|_| (1, "tick".to_owned())));
        let columns = Columns { times: Range { first: 1000, last: 1999 }, count: 4 };
        assert_eq!(count(&recording, Side::Inputs, columns).unwrap(), [250.0; 4]);
        for guess in estimate(&recording, Side::Inputs, columns) {
            assert!((245.0..=255.0).contains(&guess), "{guess}");
        }
    }
}
