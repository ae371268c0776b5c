//! Compares every two answers wherever their regions overlap.
//!
//! That one rule covers the planted incidents, the oracle's spans, one query under other cuts or
//! faults, and a forward query against a backward one.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use contrail_query::Row;
use sha2::{Digest, Sha256};

use super::witness::Witness;
use crate::region::Region;

/// What one answer says about one region.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Extract {
    digest: Vec<u8>,
    pairs: u64,
}

pub(super) fn judge(folder: &Path) -> Result<()> {
    let witnesses = Witness::load_all(folder)?;
    let extracts = std::thread::scope(|scope| {
        let witnesses = &witnesses;
        let read = |witness| scope.spawn(move || extracts(witness, witnesses, folder));
        let readers: Vec<_> = witnesses.iter().map(read).collect();
        let extracts = readers.into_iter().map(|reader| reader.join().expect("no reader panics"));
        extracts.collect::<Result<Vec<_>>>()
    })?;
    let (mut wrong, mut unchecked) = (0, 0);
    for (own, witness) in witnesses.iter().enumerate() {
        let timing = witness.timing.as_ref().map_or("a reference".into(), ToString::to_string);
        println!("{}: {timing}", witness.name);
        let mut agreements = Vec::new();
        for (other, Witness { name, .. }) in witnesses.iter().enumerate() {
            let (Some(ours), Some(theirs)) = (&extracts[own][other], &extracts[other][own]) else {
                continue;
            };
            if ours != theirs {
                wrong += 1;
                println!("    DIFFERS from {name}: {} pairs against {}", ours.pairs, theirs.pairs);
            } else if ours.pairs > 0 {
                agreements.push(format!("{name} {}", ours.pairs));
            }
        }
        unchecked += usize::from(witness.timing.is_some() && agreements.is_empty());
        println!("    pairs in agreement with: {}", agreements.join(", "));
    }
    println!("{} differences; {unchecked} timed answers share no pair with another", wrong / 2);
    ensure!(wrong == 0, "some answers differ");
    Ok(())
}

/// What `own` says about its overlap with each of the witnesses.
fn extracts(own: &Witness, witnesses: &[Witness], folder: &Path) -> Result<Vec<Option<Extract>>> {
    let terms = |it: &Witness| (it.inquiry.query.policy, it.inquiry.query.grain);
    let mut regions = Vec::<Region>::new();
    let mut place_of_overlap = |other: &Witness| {
        let is_comparable = other.name != own.name && terms(other) == terms(own);
        let overlap =
            own.inquiry.region.overlap(&other.inquiry.region).filter(|_| is_comparable)?;
        Some(regions.iter().position(|known| *known == overlap).unwrap_or_else(|| {
            regions.push(overlap);
            regions.len() - 1
        }))
    };
    let places: Vec<_> = witnesses.iter().map(&mut place_of_overlap).collect();
    let found = read(own, &regions, folder).with_context(|| format!("the answer {}", own.name))?;
    Ok(places.into_iter().map(|place| Some(found[place?].clone())).collect())
}

fn read(witness: &Witness, regions: &[Region], folder: &Path) -> Result<Vec<Extract>> {
    let (mut tallies, mut text) = (vec![(Sha256::new(), 0); regions.len()], Vec::new());
    for line in witness.lines(folder)? {
        let line = line?;
        let sink = sink_of(&line)?;
        ensure!(witness.inquiry.region.has_sink(sink), "it has {sink}, which was not asked about");
        if !regions.iter().any(|region| region.has_sink(sink)) {
            continue;
        }
        let row: Row = line.parse()?;
        let is_within = witness.inquiry.region.clip(&row).is_some_and(|part| part == row);
        ensure!(is_within, "its row {sink} has sources that were not asked about");
        for (region, (digest, pairs)) in regions.iter().zip(&mut tallies) {
            let Some(part) = region.clip(&row) else { continue };
            text.clear();
            part.write_canonical(&mut text);
            digest.update(&text);
            *pairs += part.sources.iter().map(|run| run.last - run.first + 1).sum::<u64>();
        }
    }
    let extract =
        |(digest, pairs): (Sha256, _)| Extract { digest: digest.finalize().to_vec(), pairs };
    Ok(tallies.into_iter().map(extract).collect())
}

pub(super) fn sink_of(line: &str) -> Result<u64> {
    let sink = line.split_once('\t').and_then(|(sink, _)| sink.parse().ok());
    sink.context("a line has no sink")
}

#[cfg(test)]
mod tests {
    use contrail_machine::InstructionCount;
    use contrail_query::Query;
    use contrail_workload::{Guest, Workload};

    use super::super::plan::Inquiry;
    use super::super::witness::Testimony;
    use super::*;

    #[test]
    fn answers_must_agree_exactly_where_they_overlap() {
        let workload = Workload::new(Guest::Routing, InstructionCount(10_000_000), 1).unwrap();
        let recording = workload.record_in_memory().unwrap().recording;
        let verdict = |forward: &str, last_sink: Option<u64>| {
            let folder = tempfile::tempdir().unwrap();
            for (name, side, answer, last_sink) in [
                ("backward", "sinks", "10\t1-12\n20\t3,20-25\n", Some(u64::MAX)),
                ("forward", "sources", forward, last_sink),
            ] {
                let text = format!(r#"{{"{side}": [{{"events": [10, 20]}}], "grain": "event"}}"#);
                let query = Query::from_json(text.as_bytes()).unwrap();
                let region = Region::of(&recording, &query).unwrap().up_to(last_sink);
                let mut testimony = Testimony::begin(folder.path(), name).unwrap();
                testimony.add(answer.as_bytes()).unwrap();
                testimony.end(Inquiry { name: name.into(), query, region }, None).unwrap();
            }
            judge(folder.path()).is_ok()
        };
        assert!(verdict("9\t11\n10\t10-12\n20\t20\n21\t15\n", Some(u64::MAX)));
        assert!(verdict("10\t10-12\n", Some(10)), "an unfinished answer may lack later rows");
        for (mistake, forward) in [
            ("a missing row", "10\t10-12\n"),
            ("an extra row", "10\t10-12\n15\t10\n20\t20\n"),
            ("a missing source", "10\t10-11\n20\t20\n"),
            ("a source that was not asked about", "10\t9-12\n20\t20\n"),
        ] {
            assert!(!verdict(forward, Some(u64::MAX)), "{mistake}");
        }
    }
}
