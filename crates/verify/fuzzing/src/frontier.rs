//! A packed frontier is refused, or else can cross a summary and be packed again. The input is
//! what lies under the compression, since few mutations would get through that: the length of the
//! first frame in two bytes, and then the contents of two frames.

use std::sync::{Arc, LazyLock};

use contrail_machine::Program;
use contrail_passes::{Cursor, Frontier, InTurn, Pass, Passage};
use contrail_query::{Policy, Query};
use contrail_summary::Summary;
use contrail_testkit::Guest;

use crate::small_run::{HELPERS, SmallRun, cross, harvest};

static HALVES: LazyLock<[Summary; 2]> = LazyLock::new(|| {
    let program = Program::load(&Guest::random(1, 600).elf).expect("a random guest is well-formed");
    SmallRun(Arc::new(program)).halves(Policy::Index)
});

/// Each with the half that it starts in.
const PASSES: [(Pass, usize); 2] = [(Pass::Forward, 0), (Pass::Backward, 1)];

pub(crate) fn run(plain: &[u8]) -> bool {
    _ = Frontier::unpack(plain, HELPERS);
    let Some((len, plain)) = plain.split_first_chunk() else { return false };
    let frames: [&[u8]; 2] =
        plain.split_at(plain.len().min(u16::from_le_bytes(*len).into())).into();
    let packed = frames.map(|frame| zstd::bulk::compress(frame, 1).expect("writing to memory"));
    let Ok(frontier) = Frontier::unpack(&packed.concat(), HELPERS) else { return false };
    let again = Frontier::unpack(&frontier.pack(HELPERS), HELPERS).expect("it was just packed");
    for (pass, first) in PASSES {
        let [rows, rows_again] = [&frontier, &again].map(|frontier| {
            let (summary, query) = (&HALVES[1 - first], &Query::default());
            let (outgoing, arrivals) = cross(summary, query, pass, frontier);
            Frontier::unpack(&outgoing.pack(HELPERS), HELPERS).expect("it was just packed");
            let findings = harvest(&[(summary, arrivals)], query, pass).finish(&|| false);
            let page = findings.expect("nothing interrupts it").page(Cursor::default(), 1000);
            let passages = page.and_then(|page| page.passages()).expect("it was just written");
            passages.into_iter().flat_map(Passage::into_rows).take(10).collect::<Vec<_>>()
        });
        assert_eq!(rows, rows_again);
    }
    true
}

pub(crate) fn samples() -> Vec<Vec<u8>> {
    let sample = |(pass, first): (Pass, usize)| {
        let (frontier, _) = cross(&HALVES[first], &Query::default(), pass, &Frontier::default());
        let packed = frontier.pack(&InTurn { parts: 1 });
        let len = zstd::zstd_safe::find_frame_compressed_size(&packed).expect("it was just packed");
        let [first, both] = [&packed[..len], &packed]
            .map(|bytes| zstd::decode_all(bytes).expect("it was just packed"));
        [&(first.len() as u16).to_le_bytes()[..], &both].concat()
    };
    PASSES.map(sample).into()
}
