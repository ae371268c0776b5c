//! One daemon's process, for which its supervisor opens the gate each time that it must join.
//!
//! It must at its start, and again whenever it has been marked down.

use std::collections::BTreeSet;

use anyhow::{Context, Result};

use super::admission::Admission;
use super::announcements::{self, Standing};
use super::gates::{self, CLOSED, Gate, HELD_UP};
use super::map::Map;
use super::plan::{self, Request};
use super::tallies::{self, Noted};
use super::view::View;
use super::{ADMINISTRATOR, DAEMON_SOCKET, Session, Setup, pause, sidelines};

#[derive(Debug)]
pub(super) struct Applicant {
    id: i32,
    standing: Standing,
    /// In the run folder.
    socket: String,
    /// `None` until it has joined, and once it may have forgotten writes.
    life: Option<Life>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Applying,
    /// Its gate is closed again, but daemons may still be held up, or the pools paused.
    Joined,
    Done,
}

/// The epochs at which one process has joined.
#[derive(Clone, Copy, Debug)]
struct Life {
    first: u64,
    latest: u64,
    /// It has asked to join again, and may have done so unseen.
    has_applied: bool,
}

impl Life {
    /// Whether no other process has joined as this daemon since. One that had would have been given
    /// another `gate`.
    fn is_the_last_to_join(self, up_from: Option<u64>, gate: Option<&Gate>) -> bool {
        let has_the_gate = gate.is_some_and(|gate| gate.intact_since == Some(self.first));
        Some(self.latest) == up_from || self.has_applied && has_the_gate
    }
}

#[derive(Debug, PartialEq)]
pub(super) enum Phase {
    Joining,
    /// For other hosts, as the text says.
    Waiting(String),
    /// See [`sidelines`].
    Sidelined,
    Serving,
}

impl Applicant {
    /// Closes the gate of a daemon that is yet to be started.
    pub(super) fn new(
        session: &Session,
        id: i32,
        standing: Standing,
        socket: &str,
    ) -> Result<Applicant> {
        gates::set(session, CLOSED, &BTreeSet::from([id]))?;
        Ok(Applicant {
            id,
            standing,
            socket: socket.to_owned(),
            life: None,
            stage: Stage::Applying,
        })
    }

    /// Does for the daemon whatever it needs now. While it serves, that is nothing.
    pub(super) fn attend(&mut self, setup: &Setup, admission: &mut Admission) -> Result<Phase> {
        match self.state(setup)?.as_str() {
            "active" if self.stage == Stage::Done => Ok(Phase::Serving),
            "active" => self.finish(setup, admission),
            "preboot" | "booting" => self.apply(setup, admission),
            _ => Ok(Phase::Joining),
        }
    }

    fn state(&self, setup: &Setup) -> Result<String> {
        let status = setup.tell(&self.socket, &serde_json::json!({ "prefix": "status" }))?;
        Ok(status["state"].as_str().unwrap_or_default().to_owned())
    }

    /// A daemon that is `booting` has asked the monitors to join. If its gate closed just before,
    /// they have dropped that request, and it sends another only when the gate moves again.
    fn is_at_its_gate(&self, setup: &Setup, map: &Map) -> Result<bool> {
        let is_shut_out = map.daemon(self.id).is_some_and(|it| !it.is_up() && it.has(CLOSED));
        let state = self.state(setup)?;
        Ok(state == "preboot" || state == "booting" && is_shut_out)
    }

    fn apply(&mut self, setup: &Setup, admission: &mut Admission) -> Result<Phase> {
        self.stage = Stage::Applying;
        let session = setup.connect(ADMINISTRATOR)?;
        let (noted, map) = (Noted::read(&session)?, Map::read(&session)?);
        // The announcement must not be about a joining that has happened meanwhile.
        if !self.is_at_its_gate(setup, &map)? {
            return Ok(Phase::Joining);
        }
        // A process that has just started may be on a mended machine.
        if self.life.is_some() && sidelines::read(&session, &map)?.contains(&self.id) {
            return Ok(Phase::Sidelined);
        }
        announcements::announce(&session, &map, self.id, self.standing)?;
        let writes = tallies::writes_in(&setup.tell(&self.socket, &tallies::question())?)?;
        let up_from = map.daemon(self.id).map(|daemon| daemon.up_from);
        let gates = gates::read(&session)?;
        let intact = self.life.filter(|life| {
            life.is_the_last_to_join(up_from, gates.get(&self.id))
                && !noted.has_forgotten(self.id, life.first, writes)
        });
        self.life = intact.map(|life| Life { has_applied: true, ..life });
        let intact_since = self.life.map(|life| life.first);
        let request =
            Request { id: self.id, intact_since, is_set_aside: self.socket != DAEMON_SOCKET };
        let view = admission.step(&session, Some(request))?;
        Ok(unless_missing(&view, &plan::awaited_by(&view, request), Phase::Joining))
    }

    fn finish(&mut self, setup: &Setup, admission: &mut Admission) -> Result<Phase> {
        let session = setup.connect(ADMINISTRATOR)?;
        if self.stage == Stage::Applying {
            gates::set(&session, CLOSED, &BTreeSet::from([self.id]))?;
            let latest =
                Map::read(&session)?.daemon(self.id).context("it is not in the map")?.up_from;
            let first = self.life.map_or(latest, |life| life.first);
            self.life = Some(Life { first, latest, has_applied: false });
            (self.stage, self.standing) = (Stage::Joined, Standing::Waiting);
        }
        let view = admission.step(&session, None)?;
        if pause::has_begun(&view.map, &view.rules) {
            return Ok(unless_missing(&view, &view.missing([]), Phase::Joining));
        }
        if view.with_state(HELD_UP).is_empty() && view.suspects().is_empty() {
            if let Some(&gate) = view.gates.get(&self.id).filter(|gate| gate.is_on_trial) {
                gates::describe(&session, self.id, Gate { is_on_trial: false, ..gate })?;
            }
            self.stage = Stage::Done;
        }
        Ok(Phase::Serving)
    }
}

fn unless_missing(view: &View, missing: &BTreeSet<i32>, phase: Phase) -> Phase {
    view.check_none_of(missing).map_or_else(|error| Phase::Waiting(error.to_string()), |()| phase)
}
