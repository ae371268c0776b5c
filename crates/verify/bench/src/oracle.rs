//! The digests of the right answers, from the sequential pass.
//!
//! One pass over 1e10 instructions takes minutes, so queries share them: a pass selects all that
//! its queries do, and each takes its own [`Region`] of the rows. With one recording and policy,
//! the backward queries share one pass, the forward ones a second, and the wide ones a third.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result};
use contrail_oracle::Plan;
use contrail_query::Policy;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::mix::Class;
use crate::questions::{Question, Subject};
use crate::region::Region;

/// No more passes run at once than can have this much each.
const PASS_BYTES_MIN: u64 = 4 << 30;
/// Each may take this many times its share, since few need much: on the routing server, only a
/// backward pass under `data` from some 3e10 instructions on.
const OVERCOMMITMENT: u64 = 2;
/// Under `index` a pass gets slower with every source, so it serves only this many wide queries.
const WIDE_INDEX_QUERIES_MAX: usize = 6;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Solution {
    pub(crate) sha256: String,
    pub(crate) bytes: u64,
    /// For a forward query that builds on an earlier answer, the source that it takes from it.
    lead: Option<u64>,
}

/// One query's answer, as it is cut from a pass.
#[derive(Default)]
struct Tally {
    digest: Sha256,
    bytes: u64,
    /// The last of its sources that is early enough for a narrow forward query.
    early_source: Option<u64>,
}

/// One solution for each question, from `folder` if they are there. Settles the follow-ups.
pub(crate) fn solve(
    questions: &mut [Question],
    subjects: &[Subject],
    folder: &Path,
) -> Result<Vec<Solution>> {
    let path = folder.join(format!("{}.json", fingerprint(questions, subjects)?));
    let kept = std::fs::read(&path).ok().and_then(|text| serde_json::from_slice(&text).ok());
    let solutions = match kept.filter(|kept: &Vec<Solution>| kept.len() == questions.len()) {
        Some(solutions) => solutions,
        None => {
            let writing = || format!("cannot write {}", path.display());
            std::fs::create_dir_all(folder).with_context(writing)?;
            let solutions = compute(questions, subjects)?;
            contrail_settings::write_private(&path, &serde_json::to_vec_pretty(&solutions)?)
                .with_context(writing)?;
            solutions
        }
    };
    for (question, solution) in questions.iter_mut().zip(&solutions) {
        if let Some(lead) = solution.lead {
            subjects[question.slot.recording].follow_up(question, lead)?;
        }
    }
    Ok(solutions)
}

/// Names the runs by their facts and not by their IDs, so that a new format needs no new digests.
fn fingerprint(questions: &[Question], subjects: &[Subject]) -> Result<String> {
    let facts: Vec<_> = subjects.iter().map(|subject| subject.recording.facts()).collect();
    let asked: Vec<_> = (questions.iter())
        .map(|question| (question.slot.recording, question.slot.session, question.query.to_json()))
        .collect();
    Ok(hex::encode(Sha256::digest(serde_json::to_vec(&(facts, asked))?)))
}

fn compute(questions: &[Question], subjects: &[Subject]) -> Result<Vec<Solution>> {
    let mut groups = BTreeMap::<_, Vec<usize>>::new();
    for (index, Question { slot, .. }) in questions.iter().enumerate() {
        let is_wide = !slot.class.is_narrow();
        groups.entry((is_wide, slot.policy, slot.recording)).or_default().push(index);
    }
    let mut jobs = Vec::new();
    for (&(is_wide, policy, _), group) in &groups {
        let is_limited = is_wide && policy == Policy::Index;
        jobs.extend(group.chunks(if is_limited { WIDE_INDEX_QUERIES_MAX } else { group.len() }));
    }
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let memory_bytes = system.available_memory();
    let threads = std::thread::available_parallelism()?.get().min(jobs.len());
    let threads = (threads as u64).min(memory_bytes / PASS_BYTES_MIN).max(1);
    eprintln!("computing the oracle's digests: {} jobs on {threads} threads", jobs.len());

    let jobs = Mutex::new(jobs.into_iter());
    let next_job = || jobs.lock().ok()?.next();
    let work = || {
        let mut solved = Vec::new();
        while let Some(job) = next_job() {
            let own: Vec<_> = job.iter().map(|&index| questions[index].clone()).collect();
            let subject = &subjects[own[0].slot.recording];
            let pass_bytes = (OVERCOMMITMENT * memory_bytes / threads).min(memory_bytes);
            let solutions = solve_job(own, subject, pass_bytes).inspect_err(|error| {
                // The other passes may run for many minutes yet, and all in vain.
                eprintln!("  this run will fail: {}", error.root_cause());
                while next_job().is_some() {}
            });
            solved.extend(job.iter().zip(solutions?));
        }
        anyhow::Ok(solved)
    };
    let solved = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        let results = workers.into_iter().map(|worker| worker.join().expect("no pass panics"));
        results.collect::<Result<Vec<_>>>()
    })?;
    Ok(solved.into_iter().flatten().collect::<BTreeMap<_, _>>().into_values().collect())
}

/// Wide questions or narrow ones, with one recording and policy, in their order.
fn solve_job(
    mut job: Vec<Question>,
    subject: &Subject,
    memory_bytes: u64,
) -> Result<Vec<Solution>> {
    let mut tallies: Vec<Tally> = job.iter().map(|_| Tally::default()).collect();
    let is_forward = |question: &Question| question.slot.class == Class::Forward;
    let first = job.iter().zip(&mut tallies).filter(|(question, _)| !is_forward(question));
    pass(first.collect(), subject, memory_bytes)?;

    let (mut last_answers, mut leads) = (BTreeMap::new(), Vec::new());
    for (question, tally) in job.iter_mut().zip(&tallies) {
        let lead = last_answers.insert(question.slot.session, tally.early_source).flatten();
        let lead = lead.filter(|_| is_forward(question));
        lead.map(|lead| subject.follow_up(question, lead)).transpose()?;
        leads.push(lead);
    }
    let second = job.iter().zip(&mut tallies).filter(|(question, _)| is_forward(question));
    pass(second.collect(), subject, memory_bytes)?;

    let solution = |(Tally { digest, bytes, .. }, lead): (Tally, _)| Solution {
        sha256: hex::encode(digest.finalize()),
        bytes,
        lead,
    };
    Ok(tallies.into_iter().zip(leads).map(solution).collect())
}

/// Answers questions of one grain in one pass.
fn pass(
    mut askers: Vec<(&Question, &mut Tally)>,
    subject: &Subject,
    memory_bytes: u64,
) -> Result<()> {
    let Some((first, _)) = askers.first() else { return Ok(()) };
    let (mut query, slot, started) = (first.query.clone(), first.slot, Instant::now());
    let mut regions = Vec::new();
    for (Question { query: own, .. }, _) in &askers {
        for (all, own) in [(&mut query.sources, &own.sources), (&mut query.sinks, &own.sinks)] {
            let new: Vec<_> = own.terms.iter().filter(|term| !all.terms.contains(term)).collect();
            all.terms.extend(new);
        }
        regions.push(Region::of(&subject.recording, own)?);
    }
    let (early_limit, mut text) = (subject.early_limit(query.grain), Vec::new());
    let plan = futures::executor::block_on(Plan::new(&subject.recording, &query))?;
    let outcome = plan.run(memory_bytes, &mut |rows, _| {
        for ((_, tally), region) in askers.iter_mut().zip(&regions) {
            for row in rows.iter().filter_map(|row| region.clip(row)) {
                text.clear();
                row.write_canonical(&mut text);
                tally.digest.update(&text);
                tally.bytes += text.len() as u64;
                let early = row.sources.iter().rfind(|run| run.first <= early_limit);
                let early = early.map(|run| run.last.min(early_limit));
                tally.early_source = tally.early_source.max(early);
            }
        }
        ControlFlow::Continue(())
    });
    let (policy, seconds) = (slot.policy.name(), started.elapsed().as_secs_f64());
    eprintln!("  {:?} {policy}, recording {}: {seconds:.0} s", slot.class, slot.recording);
    outcome.with_context(|| format!("the oracle cannot answer {}", query.to_json()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use contrail_machine::InstructionCount;
    use contrail_query::{Row, canonical_text};
    use contrail_workload::{Dice, Guest, Workload};

    use super::*;
    use crate::{mix, questions};

    #[test]
    fn shared_passes_and_kept_digests_equal_a_pass_for_each_query() {
        let length = 10_000_000;
        let workload = Workload::new(Guest::Routing, InstructionCount(length), 3).unwrap();
        let generated = workload.record_in_memory().unwrap();
        let planted = questions::planted_sinks(&generated.incidents);
        let subjects = [Subject::new(generated.recording, &planted).unwrap()];
        let mut dice = Dice::new(3);
        let slots = mix::slots(&mut dice, 50, 1, Duration::ZERO);
        let mut questions = questions::ask(&mut dice, &slots, &subjects).unwrap();
        let (folder, mut asked_again) = (tempfile::tempdir().unwrap(), questions.clone());
        let solutions = solve(&mut questions, &subjects, folder.path()).unwrap();
        assert_eq!(solve(&mut asked_again, &subjects, folder.path()).unwrap(), solutions);

        for (Question { query, slot, .. }, solution) in asked_again.iter().zip(&solutions) {
            let plan =
                futures::executor::block_on(Plan::new(&subjects[0].recording, query)).unwrap();
            assert!(!slot.class.is_narrow() || plan.span().len() >= length / 10 * 9);
            let mut digest = Sha256::new();
            let mut add = |rows: &[Row], _| {
                digest.update(canonical_text(rows));
                ControlFlow::Continue(())
            };
            plan.run(PASS_BYTES_MIN, &mut add).unwrap();
            assert_eq!(hex::encode(digest.finalize()), solution.sha256, "{}", query.to_json());
        }
        for topic in ["report", "sleeper", "from the last answer"] {
            let mut asked = questions.iter().zip(&solutions);
            assert!(asked.any(|(it, solution)| it.topic == topic && solution.bytes > 0), "{topic}");
        }
    }
}
