//! What must be done next, so that no placement group goes on by the word of a suspect alone.
//!
//! A *suspect* is a daemon whose disk may be old, and whom Ceph may yet ask about writes that it has
//! forgotten. It may be up only while the [`witnesses`](super::witnesses) that it needs are held up,
//! or while the pools are paused. If such a witness dies, the groups wait for it. The suspects are
//! then marked down in the same map as the witness.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::gates::{self, CLOSED, Gate, HELD_UP};
use super::map::Map;
use super::turns::Turn;
use super::view::View;
use super::{Session, pause, standstill};

/// A daemon that wants to join.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub id: i32,
    /// See [`Gate::intact_since`].
    pub intact_since: Option<u64>,
    /// It runs beside its host's own daemon.
    pub is_set_aside: bool,
}

/// The steps, in the order in which they are taken. Each leaves the store safe.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Plan {
    close: BTreeSet<i32>,
    hold_up: BTreeSet<i32>,
    /// The later steps rest on these having stayed up until they were held up.
    relied_on: BTreeSet<i32>,
    mark_down: BTreeSet<i32>,
    release: BTreeSet<i32>,
    pause: Option<Pause>,
    standstill: Option<Standstill>,
    open: Option<(i32, Gate)>,
}

#[derive(Debug, PartialEq)]
enum Pause {
    Begin,
    End,
}

#[derive(Debug, PartialEq)]
enum Standstill {
    BeginFor(i32),
    End,
}

/// How a daemon may join.
#[derive(PartialEq)]
enum Way {
    /// It is no suspect.
    Freely,
    BesideWitnesses,
    /// Its witnesses wait too, and they cannot all join in one instant.
    InAPause,
}

impl Plan {
    /// Gates that have stood open unused are `abandoned`.
    pub(super) fn next(view: &View, request: Option<Request>, abandoned: &BTreeSet<i32>) -> Plan {
        let (suspects, is_paused) = (view.suspects(), view.is_paused());
        if !is_paused && suspects.iter().any(|&id| !view.missing_for(id).is_empty()) {
            return Plan::retreat(view);
        }
        let mut plan = Plan { close: abandoned.clone(), ..Plan::default() };
        plan.close.extend(gates::left_open(&view.map));
        plan.mark_down = view.false_entries.clone();
        if pause::has_begun(&view.map, &view.rules) && view.missing([]).is_empty() {
            plan.pause = Some(Pause::End);
        }
        let is_closed = |request: &Request| view.with_state(CLOSED).contains(&request.id);
        let way = request.filter(is_closed).and_then(|request| way_in(view, request));
        match way {
            Some(Way::InAPause) if !is_paused => plan.pause = Some(Pause::Begin),
            Some(way) => {
                let is_on_trial = way != Way::Freely;
                plan.open =
                    request.map(|it| (it.id, Gate { intact_since: it.intact_since, is_on_trial }));
            }
            None => {}
        }
        plan.standstill = match request.filter(|it| it.is_set_aside && plan.open.is_some()) {
            Some(request) => Some(Standstill::BeginFor(request.id)),
            None => view.may_end_standstill.then_some(Standstill::End),
        };
        let will_serve = !is_paused || plan.pause == Some(Pause::End);
        if will_serve && (plan.opens_for_a_suspect() || !suspects.is_empty()) {
            plan.relied_on = view.attendance.running.keys().copied().collect();
        }
        let held_up = view.with_state(HELD_UP);
        plan.hold_up = &plan.relied_on - &held_up;
        plan.release = &held_up - &plan.relied_on;
        plan
    }

    /// Sends all suspects back to waiting, and leaves it to Ceph again who is up.
    pub(super) fn retreat(view: &View) -> Plan {
        let close = view.suspects();
        let mark_down = &close | &view.false_entries;
        Plan { close, mark_down, release: view.with_state(HELD_UP), ..Plan::default() }
    }

    /// False if no other supervisor's plan can make this one wrong.
    pub(super) fn needs_turn(&self) -> bool {
        let changes = [&self.hold_up, &self.mark_down, &self.release];
        changes.iter().any(|set| !set.is_empty())
            || self.pause.is_some()
            || self.standstill.is_some()
            || self.opens_for_a_suspect()
    }

    fn opens_for_a_suspect(&self) -> bool {
        self.open.is_some_and(|(_, gate)| gate.is_on_trial)
    }

    pub(super) fn carry_out(
        &self,
        view: &View,
        session: &Session,
        turn: Option<&Turn<'_>>,
    ) -> Result<()> {
        assert!(turn.is_some() || !self.needs_turn(), "{self:?} needs the turn");
        let session = || turn.map_or(Ok(session), Turn::session);
        gates::set(session()?, CLOSED, &self.close)?;
        gates::set(session()?, HELD_UP, &self.hold_up)?;
        if self.needs_turn() {
            self.check_unchanged(&view.map, &Map::read(session()?)?)?;
        }
        gates::mark_down(session()?, &self.mark_down)?;
        gates::unset(session()?, HELD_UP, &self.release)?;
        match self.pause {
            Some(Pause::Begin) => pause::begin(session()?)?,
            Some(Pause::End) => pause::end(session()?, &view.map, &view.rules)?,
            None => {}
        }
        match self.standstill {
            Some(Standstill::BeginFor(id)) => standstill::begin(session()?, id)?,
            Some(Standstill::End) => standstill::end(session()?)?,
            None => {}
        }
        if let Some((id, gate)) = self.open {
            if view.gates.get(&id) != Some(&gate) {
                gates::describe(session()?, id, gate)?;
            }
            gates::unset(session()?, CLOSED, &BTreeSet::from([id]))?;
        }
        Ok(())
    }

    fn check_unchanged(&self, before: &Map, now: &Map) -> Result<()> {
        for &id in &self.relied_on {
            let joined = |map: &Map| map.daemon(id).filter(|it| it.is_up()).map(|it| it.up_from);
            ensure!(joined(before) == joined(now), "osd.{id} has just gone down");
        }
        Ok(())
    }
}

/// The daemons that must come before the request can be granted.
pub(super) fn awaited_by(view: &View, request: Request) -> BTreeSet<i32> {
    match way_in(view, request) {
        Some(_) => BTreeSet::new(),
        None => view.missing(view.announced.keys().copied()),
    }
}

fn way_in(view: &View, Request { id, intact_since, .. }: Request) -> Option<Way> {
    // Where none runs, it could serve nothing, and would only add periods to account for.
    let joins_others = !view.attendance.running.is_empty() || intact_since.is_some();
    let is_suspect = view.may_be_asked_about(id, intact_since);
    if joins_others && !is_suspect {
        Some(Way::Freely)
    } else if view.missing([id]).is_empty() || joins_others && view.missing_for(id).is_empty() {
        Some(if is_suspect { Way::BesideWitnesses } else { Way::Freely })
    } else {
        view.missing(view.announced.keys().copied()).is_empty().then_some(Way::InAPause)
    }
}
