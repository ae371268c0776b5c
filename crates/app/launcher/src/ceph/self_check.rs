//! A storage supervisor's check of its own machine: see [`sidelines`].
//!
//! It times questions to its daemon and to the monitors, which shows a starved processor and a
//! congested link, and reads how long the disk takes to commit. It cannot know whether the others
//! are any quicker, so it only complains.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use contrail_failover::pace::{PROMPT, SLOW_MIN};
use serde_json::json;

use super::pace::{Rest, time_probes};
use super::sidelines::{self, COMPLAINTS, Commits, SIDELINED, Sidelining};
use super::{ADMINISTRATOR, Session, Setup, cuts};

const CHECK_PERIOD: Duration = Duration::from_millis(500);
/// In a large store the period is this for each host, so that the monitors' work does not grow.
const CHECK_SPACING: Duration = Duration::from_millis(15);
/// After so many good checks in a row, a complaint is withdrawn and a sidelined daemon may return.
const GOOD_CHECKS: u32 = 8;
/// A sidelined daemon sends nothing, so its link would look sound without this load on each probe.
const PADDING_BYTES: usize = 32 << 10;
const FIRST_REST: Duration = Duration::from_secs(5);

struct SelfCheck {
    setup: Setup,
    id: i32,
    commits: Option<Commits>,
    good_checks: u32,
    /// `None` while it is unknown, since an earlier supervisor may have left a complaint.
    has_complained: Option<bool>,
    rest: Rest,
}

/// Checks until the result is dropped. Nobody waits for the thread, which may be in a call.
pub(super) fn begin(setup: &Setup, id: i32) -> Sender<()> {
    let mut check = SelfCheck {
        setup: setup.clone(),
        id,
        commits: None,
        good_checks: GOOD_CHECKS,
        has_complained: None,
        rest: Rest::new(FIRST_REST),
    };
    let period = CHECK_PERIOD.max(CHECK_SPACING * setup.storage_hosts() as u32);
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        let mut session = None;
        while ended.recv_timeout(period) == Err(RecvTimeoutError::Timeout) {
            // A daemon or a monitor that does not answer at all is Ceph's business.
            session = check.step(session).ok().flatten();
        }
    });
    running
}

impl SelfCheck {
    /// Returns the session for the next step.
    fn step(&mut self, session: Option<Session>) -> Result<Option<Session>> {
        let session = session.map_or_else(|| self.setup.connect(ADMINISTRATOR), Ok)?;
        let (start, commits) = (Instant::now(), self.commits()?);
        let mut notes: BTreeMap<i32, Sidelining> = SIDELINED.read(&session)?;
        let (first_probe, note) = (start.elapsed(), notes.remove(&self.id));
        let disk = self.commits.and_then(|before| commits.latency_since(before));
        if self.commits.is_none_or(|before| !commits.is_undecided_since(before)) {
            self.commits = Some(commits);
        }
        let needs_series = first_probe > PROMPT || note.is_some() || self.good_checks < GOOD_CHECKS;
        let is_slow = disk.max(Some(first_probe)) > Some(SLOW_MIN)
            || needs_series && self.time_probes(&session, note.is_some())? > SLOW_MIN;
        // A disk that has work, and has finished none, is not known to be good.
        let is_known = disk.is_some() || commits.is_idle();
        self.good_checks =
            if is_slow { 0 } else { self.good_checks.saturating_add(is_known.into()) };

        let complains = self.good_checks < GOOD_CHECKS;
        if self.has_complained != Some(complains) {
            self.has_complained = None;
            match complains {
                true => COMPLAINTS.put(&session, self.id, &())?,
                false => COMPLAINTS.remove(&session, self.id)?,
            }
            self.has_complained = Some(complains);
        }
        let Some(note) = note else { return Ok(Some(session)) };
        if self.rest.is_over()
            && !cuts::is_reported_by(&session, self.id)?
            && (!complains
                || sidelines::are_all_slow(&note.others, &sidelines::complaints(&session)?))
        {
            SIDELINED.remove(&session, self.id)?;
            self.rest.end();
        }
        // The slow one may be this session's monitor.
        Ok((!is_slow).then_some(session))
    }

    fn time_probes(&self, session: &Session, is_padded: bool) -> Result<Duration> {
        let padding = " ".repeat(if is_padded { PADDING_BYTES } else { 0 });
        time_probes(SLOW_MIN, || {
            self.commits()?;
            session.command(&json!({ "prefix": "fsid" }), &padding).map(drop)
        })
    }

    fn commits(&self) -> Result<Commits> {
        let mut counters = json!({});
        for name in ["bluestore_txc", "commit_lat"] {
            let question = json!({ "prefix": "perf dump", "logger": "bluestore", "counter": name });
            counters["bluestore"][name] =
                self.setup.tell_daemon(&question)?["bluestore"][name].take();
        }
        Ok(Commits::counted_in(&counters))
    }
}
