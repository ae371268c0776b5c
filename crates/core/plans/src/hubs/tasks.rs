//! The trial, and the stages of a pass whose summaries may have hubs.

use std::io::Write;

use contrail_machine::{InstructionCount, Span};
use contrail_passes::{
    Pass,
    stages::{self, Chain, Context},
};
use contrail_scheduler::{Blob, Direction};
use contrail_summary::{Stretch, Summary};

use super::{Guest, Hubs, Lead, Misses};
use crate::{
    EpochInput, Host, Job, OutputKind, Stage, Work, WorkError, encode,
    execute::{malformed, open},
    parts::PartWriter,
    passes::{self, pass_context},
    tuning::{BACKWARD_HUB_GAIN_MIN, FORWARD_HUB_GAIN_MIN},
};

/// A pass that logs its own epochs, and so can choose hubs that hold.
struct OwnPass<'a> {
    job: &'a Job,
    context: Context<'a>,
    chain: Chain<'a>,
    guest: &'a mut dyn Guest,
}

/// Where a forward pass that logs its own epochs stands.
struct Progress {
    at: InstructionCount,
    /// The hub that the last epoch has offered.
    words: Vec<Stretch>,
    /// Of the next epoch. They grow, since a large pool of values mixes slowly.
    len: u64,
}

/// The first byte of a visit's result, unless that is empty. The rest is the arrivals at the series' summary,
const ARRIVALS: u8 = 0;
/// or else the epoch's rows or sources, which the visit has found by logging it again.
const FINDINGS: u8 = 1;
/// A visit gives up once it has logged this many of the longest leads without a hub.
const LEADS_MAX: u64 = 2;
/// A backward trial leaves so many samples' length between the sinks and the epoch with the hub.
const BACKWARD_LEAD_SAMPLES: u64 = 2;

/// For the work that [`Job::may_run_guest_for_hubs`].
pub fn execute_with_guest(
    job: &Job,
    work: &Work,
    guest: &mut dyn Guest,
    host: &dyn Host,
) -> Result<(), WorkError> {
    match (work, job.hubs) {
        (Work::TryHubs, Hubs::Untried { forward, backward }) => {
            let mut lead = None;
            if forward {
                lead = OwnPass::new(job, Pass::Forward, &[], guest, host)?.try_forward()?;
            }
            if backward && lead.is_none() {
                lead = OwnPass::new(job, Pass::Backward, &[], guest, host)?.try_backward()?;
            }
            Ok(host.emit(OutputKind::Note, &encode(&lead))?)
        }
        (Work::Epochs { stage: Stage::Carry(pass), epochs, carried: Some(carried), .. }, _) => {
            OwnPass::new(job, *pass, &open(carried, host)?, guest, host)?.visit(epochs, host)
        }
        _ => Err(malformed()),
    }
}

/// For the stages other than visits.
pub(crate) fn execute_stage(
    job: &Job,
    stage: Stage,
    epochs: &[EpochInput],
    text: &mut PartWriter<'_>,
    host: &dyn Host,
) -> Result<(), WorkError> {
    for epoch in epochs {
        let mut epoch = epoch.clone();
        if let (Stage::Rows | Stage::Sources, [result]) = (stage, &mut epoch.blobs[..]) {
            let bytes = open(result, host)?;
            match (bytes.split_first(), stage) {
                (Some((&FINDINGS, rows)), Stage::Rows) => text.write_all(rows)?,
                (Some((&FINDINGS, sources)), _) => host.emit(OutputKind::Result, sources)?,
                _ => *result = Blob::Inline(bytes.slice(bytes.len().min(1)..)),
            }
            if bytes.first() == Some(&FINDINGS) {
                continue;
            }
        }
        passes::execute_stage(job, stage, &[epoch], None, text, host)?;
    }
    Ok(())
}

impl<'a> OwnPass<'a> {
    fn new(
        job: &'a Job,
        pass: Pass,
        frontier: &[u8],
        guest: &'a mut dyn Guest,
        host: &'a dyn Host,
    ) -> Result<OwnPass<'a>, WorkError> {
        let context = pass_context(job, pass, host);
        Ok(OwnPass { job, context, chain: Chain::new(context, frontier)?, guest })
    }

    fn visit(mut self, epochs: &[EpochInput], host: &dyn Host) -> Result<(), WorkError> {
        let mut misses = Misses::default();
        for epoch in epochs {
            let result = match misses.has_given_up {
                false => self.cross_or_log(&epoch.open_summary(host)?, &mut misses)?,
                true => Vec::new(),
            };
            host.emit(OutputKind::Result, &result)?;
        }
        let frontier = if misses.has_given_up { Vec::new() } else { self.chain.pack() };
        host.emit(OutputKind::Carried { is_empty: frontier.is_empty() }, &frontier)?;
        Ok(host.emit(OutputKind::Note, &encode(&misses))?)
    }

    fn cross_or_log(
        &mut self,
        summary: &Summary,
        misses: &mut Misses,
    ) -> Result<Vec<u8>, WorkError> {
        let span = summary.span.clipped_to(self.job.span());
        let counted = if span.overlaps(self.context.seeds) { 0 } else { span.len() };
        misses.crossed_instructions += counted;
        match self.cross(summary) {
            Ok(arrivals) if arrivals.is_empty() => return Ok(arrivals),
            Ok(arrivals) => return Ok([&[ARRIVALS], &arrivals[..]].concat()),
            Err(stages::Error::HubMissed) => {}
            Err(error) => return Err(error.into()),
        }
        misses.count += u32::from(counted > 0);
        misses.missed_instructions += counted;
        let mut findings = vec![FINDINGS];
        if self.context.pass.is_forward() {
            let is_whole = self.log_forward(span, summary.hub.entries.to_vec(), &mut findings)?;
            misses.has_given_up = !is_whole || misses.are_too_many();
        } else {
            findings.append(&mut self.log_backward(span)?);
            misses.has_given_up = misses.are_too_many();
        }
        Ok(findings)
    }

    /// Returns false if it has stopped, for lack of a hub.
    fn log_forward(
        &mut self,
        span: Span,
        words: Vec<Stretch>,
        rows: &mut Vec<u8>,
    ) -> Result<bool, WorkError> {
        let mut progress = Progress { words, ..self.begin_forward(span.start)? };
        let mut patience = LEADS_MAX * self.job.lead_max();
        while progress.at < span.end && patience > 0 {
            let (summary, arrivals) = self.step_forward(&mut progress, span.end)?;
            stages::write_rows(&self.context, &summary, &arrivals, None, rows)?;
            if summary.hub.is_empty() {
                patience = patience.saturating_sub(summary.span.len());
            }
        }
        Ok(progress.at >= span.end)
    }

    /// Returns the span's sources.
    fn log_backward(&mut self, span: Span) -> Result<Vec<u8>, WorkError> {
        self.guest.restore(span.start)?;
        let (mut summaries, mut parts) = (self.log_plainly(span)?, Vec::new());
        while let Some(summary) = summaries.pop() {
            let arrivals = self.cross(&summary)?;
            parts.push(stages::collect_sources(&self.context, &summary, &arrivals)?);
        }
        Ok(stages::join_parts(&Vec::from_iter(parts.iter().rev().map(Vec::as_slice)))?)
    }

    /// Follows the flow until it has all of a hub that was chosen as any replay would choose it.
    fn try_forward(mut self) -> Result<Option<Lead>, WorkError> {
        let (seeds, sample, end) = (self.context.seeds, self.job.sample_len(), self.job.span().end);
        let limit = end.min(InstructionCount(seeds.end.0 + self.job.lead_max()));
        let (mut progress, mut has_seen_hub) = (self.begin_forward(seeds.start)?, false);
        while progress.at < limit {
            let (ordinary, _) = self.step_forward(&mut progress, limit)?;
            let (at, offered) = (progress.at, std::mem::take(&mut progress.words));
            has_seen_hub |= !offered.is_empty();
            let is_past_seeds = at >= seeds.end;
            if (!has_seen_hub && at.0 - seeds.start.0 >= sample / 16 * 15)
                || (is_past_seeds && self.chain.is_empty())
            {
                break;
            } else if offered.is_empty()
                || !is_past_seeds
                || self.chain.keep_full(&offered) != offered
            {
                continue;
            }
            // A new hub takes a while to spread, as it may in a replay's lead-in.
            (progress.words, progress.len) = (offered, sample.div_ceil(2));
            let mut with_hub = None;
            for _ in 0..2 {
                with_hub = (progress.at < end)
                    .then(|| self.step_forward(&mut progress, end))
                    .transpose()?;
            }
            let Some((with_hub, _)) = with_hub else { break };
            // Whoever crosses the lead again may find the same hub a little later.
            let end = InstructionCount(progress.at.0 + (progress.at.0 - seeds.end.0));
            let pays = self.pays(&with_hub, &ordinary, FORWARD_HUB_GAIN_MIN);
            return Ok(pays.then_some(Lead { direction: Direction::Forward, end }));
        }
        Ok(None)
    }

    /// Takes the flow back from the sinks, and then across an epoch with a hub.
    fn try_backward(mut self) -> Result<Option<Lead>, WorkError> {
        let (seeds, sample) = (self.context.seeds, self.job.sample_len());
        let start = seeds.start.0.checked_sub((BACKWARD_LEAD_SAMPLES + 2) * sample);
        let Some(start) = start.map(InstructionCount).filter(|&it| it >= self.job.span().start)
        else {
            return Ok(None);
        };
        self.guest.restore(start)?;
        let (logger, end) = self.guest.log(Vec::new(), InstructionCount(start.0 + 2 * sample))?;
        let with_hub = logger.seal_with_backward_hub(end);
        if with_hub.hub.is_empty() {
            return Ok(None);
        }
        let lead = self.log_plainly(Span { start: end, end: seeds.end })?;
        for summary in lead.iter().rev() {
            self.cross(summary)?;
        }
        let holds = !self.chain.is_empty() && self.cross(&with_hub).is_ok();
        let pays = holds && self.pays(&with_hub, &lead[0], BACKWARD_HUB_GAIN_MIN);
        Ok(pays.then_some(Lead { direction: Direction::Backward, end: start }))
    }

    fn pays(&self, with_hub: &Summary, ordinary: &Summary, gain_min: f64) -> bool {
        let bytes_each = |it: &Summary| it.graph_bytes() as f64 / it.span.len() as f64;
        let all_bytes = bytes_each(with_hub) * self.job.span().len() as f64;
        !with_hub.hub.is_empty()
            && bytes_each(with_hub) * gain_min <= bytes_each(ordinary)
            && all_bytes < self.job.summary_bytes_max as f64
    }

    fn begin_forward(&mut self, at: InstructionCount) -> Result<Progress, WorkError> {
        self.guest.restore(at)?;
        Ok(Progress { at, words: Vec::new(), len: self.job.sample_len().div_ceil(16) })
    }

    /// Logs and crosses the next epoch, with as much of the offered hub as holds. Returns it with its arrivals.
    fn step_forward(
        &mut self,
        progress: &mut Progress,
        end: InstructionCount,
    ) -> Result<(Summary, Vec<u8>), WorkError> {
        let is_past_seeds = progress.at >= self.context.seeds.end;
        let hub = if is_past_seeds { self.chain.keep_full(&progress.words) } else { Vec::new() };
        let len =
            if hub.is_empty() { progress.len.min(self.job.sample_len()) } else { progress.len };
        let (logger, at) = self.guest.log(hub, end.min(InstructionCount(progress.at.0 + len)))?;
        let (summary, words) = logger.seal_and_find_hub(at);
        // A full logger ends an epoch early, so there can be any number of steps.
        *progress = Progress { at, words, len: (2 * len).min(self.job.span().end.0) };
        let arrivals = self.cross(&summary)?;
        Ok((summary, arrivals))
    }

    /// The guest stands at the span's start.
    fn log_plainly(&mut self, span: Span) -> Result<Vec<Summary>, WorkError> {
        let (mut summaries, mut at) = (Vec::new(), span.start);
        while at < span.end {
            let logger;
            (logger, at) = self.guest.log(Vec::new(), span.end)?;
            summaries.push(logger.seal(at));
        }
        Ok(summaries)
    }

    /// It launches the summary's seeds itself, since only the few epochs that the hubs miss have any.
    fn cross(&mut self, summary: &Summary) -> Result<Vec<u8>, stages::Error> {
        let launched = match summary.span.overlaps(self.context.seeds) {
            true => stages::launch(&self.context, summary, None)?,
            false => Vec::new(),
        };
        self.chain.cross(summary, &launched, None)
    }
}

#[cfg(test)]
mod tests {
    use contrail_machine::Machine;
    use contrail_passes::InTurn;
    use contrail_query::{Observed, Query, Range, Selector, Term, canonical_text, sets};
    use contrail_scheduler::{Layout, Series, TaskError};
    use contrail_summary::Logger;
    use contrail_testkit::TrafficWorld;

    use super::*;
    use crate::Extent;

    /// Its logger is full after so few instructions.
    struct Cramped {
        machine: Machine,
        world: TrafficWorld,
        logger: Logger,
    }

    const CRAMPED_INSTRUCTIONS: u64 = 100;
    /// The first words of the guest's first pool.
    const POOL: Stretch = Stretch { start: 0x10_0000, end: 0x10_000C };

    impl Guest for Cramped {
        fn restore(&mut self, at: InstructionCount) -> Result<(), TaskError> {
            assert_eq!(at, self.machine.cpu.instructions);
            Ok(())
        }

        fn log(
            &mut self,
            hub: Vec<Stretch>,
            until: InstructionCount,
        ) -> Result<(&mut Logger, InstructionCount), TaskError> {
            let Cramped { machine, world, logger } = self;
            let now = machine.cpu.instructions;
            assert!(until > now, "the pass would never get past {now}");
            logger.begin(machine, Query::default().policy, &Observed::Outputs, 1 << 24);
            logger.assume_hub(hub);
            let stop = until.min(InstructionCount(now.0 + CRAMPED_INSTRUCTIONS));
            while machine.cpu.instructions < stop {
                _ = machine.run(stop, world, logger);
            }
            Ok((logger, stop))
        }
    }

    /// Each step with a hub asks for an epoch twice as long as the last one did.
    #[test]
    fn a_pass_whose_logger_keeps_filling_takes_hundreds_of_steps() {
        let guest = contrail_testkit::Guest::stirred(1, 30_000);
        let history = guest.history();
        let span = Span { start: InstructionCount(0), end: history.instructions };
        let seeds = Span { end: history.inputs[4].instruction, ..span };
        let events = Range { first: 0, last: 3 };
        let sources = Selector { terms: vec![Term { events, ..Term::EVERYTHING }] };
        let query = Query { sources, ..Query::default() };
        let (layout, series) = (
            Layout { instructions: span.end, ..Layout::default() },
            Series::of_outputs([0; 32], query.policy),
        );
        let ends = [4, 1 << 20].map(|count| Extent { span, events: count, bytes: count });
        let job = &Job::query(series, layout, query, ends).unwrap();

        let (helpers, (machine, world)) = (&InTurn { parts: 1 }, guest.start());
        let context =
            Context { query: &job.query, pass: Pass::Forward, seeds, is_trail: false, helpers };
        let cramped = &mut Cramped { machine, world, logger: Logger::new() };
        let chain = Chain::new(context, &[]).unwrap();
        let mut pass = OwnPass { job, context, chain, guest: cramped };
        let (mut progress, mut rows) = (pass.begin_forward(span.start).unwrap(), Vec::new());
        let (mut in_a_row, mut most_in_a_row) = (0, 0);
        while progress.at < span.end {
            progress.words = vec![POOL];
            let (summary, arrivals) = pass.step_forward(&mut progress, span.end).unwrap();
            in_a_row = if summary.hub.is_empty() { 0 } else { in_a_row + 1 };
            most_in_a_row = most_in_a_row.max(in_a_row);
            stages::write_rows(&context, &summary, &arrivals, None, &mut rows).unwrap();
        }
        let expected = contrail_oracle::rows(&job.query, |pass| _ = guest.run(pass));
        assert!(most_in_a_row > u64::BITS && !expected.is_empty(), "{most_in_a_row}");
        assert!(sets::to_text(&rows).unwrap() == canonical_text(&expected).as_bytes());
    }
}
