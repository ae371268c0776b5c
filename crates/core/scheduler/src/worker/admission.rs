//! Whether a node has room for another query.
//!
//! It counts real work. Queries that share a replay count once, and work that gives way takes no
//! room from what it gives way to.

use std::collections::BTreeSet;

use contrail_machine::Span;
use contrail_query::Policy;

use super::Worker;
use crate::{
    Job, Series,
    job::Queue,
    message::{Holdings, Orders},
};

/// Grows with each replay that there was no room for, and fades with each that is taken on.
#[derive(Debug, Default)]
pub(super) struct Pressure {
    index: f64,
    others: f64,
    /// The series in demand that have been taken on since a replay last ended here.
    rush: BTreeSet<Series>,
    /// For this many more ticks, orders may come from surveys that missed the latest of them.
    racing_for: u32,
}

/// Replays take turns, so this bounds how many a query waits for. A burst on three recordings needs
/// six, and three under `index`, which has as many places of its own.
const MOST_REPLAYS: usize = 6;
/// A queue is for bursts. Under lasting overload it would only stay full and make everyone wait, so
/// it is then kept just long enough for the cores to stay busy.
const MOST_REPLAYS_IN_OVERLOAD: usize = 2;
/// The queue also fills no faster than this many recordings for each replay that ends. A sudden
/// overload would otherwise take every place before a single refusal had shown it for what it is.
const MOST_RECORDINGS_IN_A_RUSH: usize = 3;
/// From a survey to its orders, as a rule.
const RACE_TICKS: u32 = 3;
/// With this fading, the pressure passes the mark when more replays are refused than are taken on.
const PRESSURE_FADING: f64 = 0.75;
const OVERLOAD_PRESSURE: f64 = 3.0;
const MOST_PRESSURE: f64 = 12.0;
/// For each tick in which no query waits for a replay. An overload is forgotten in seven seconds.
const IDLE_FADING: f64 = 0.98;
/// A wide query's passes can keep every core busy and take much memory, so only a few run at once.
/// The rest wait for their turn, or for their replays. Both limits are for each [`Queue`].
const MOST_WIDE_QUERIES: usize = 32;
const WIDE_QUERIES_AT_ONCE: usize = 4;
/// A warm narrow query costs a node milliseconds, so this bounds memory more than time. Those under
/// `index` may stay for an hour, so they get only half of the places.
const MOST_QUERIES: usize = 256;

/// How many queries of a kind a node can work on at once.
pub(crate) fn places_for(is_cold: bool, is_wide: bool) -> usize {
    match (is_cold, is_wide) {
        (true, _) => MOST_REPLAYS,
        (false, true) => WIDE_QUERIES_AT_ONCE,
        (false, false) => MOST_QUERIES,
    }
}

impl Worker {
    pub(crate) fn survey(&mut self, series: Series, span: Span, queue: Option<Queue>) -> Holdings {
        let holdings = self.holdings(series, span, queue);
        if !holdings.room_for_replay && holdings.epochs.is_empty() {
            let pressure = self.pressure.of(series);
            *pressure = MOST_PRESSURE.min(*pressure + 1.0);
        }
        holdings
    }

    /// The survey's answer may be out of date by the time the first orders come.
    pub(super) fn admit(&mut self, job: &Job, orders: &Orders) -> bool {
        let holdings = self.holdings(job.series, job.span(), job.queue());
        let is_warm = orders.epochs.iter().all(|order| self.stock.has((job.series, order.span)));
        // One more is for a node that lags behind the others, and not for the winner of a race.
        let most = MOST_RECORDINGS_IN_A_RUSH + usize::from(self.pressure.racing_for == 0);
        let is_rushed = !holdings.is_replaying
            && self.pressure.rush_before(job.series, &self.series_in_demand()) >= most;
        let has_room =
            holdings.room_for_query && (is_warm || holdings.room_at_a_pinch && !is_rushed);
        if has_room && !is_warm && !holdings.is_replaying {
            *self.pressure.of(job.series) *= PRESSURE_FADING;
            self.pressure.rush.insert(job.series);
            self.pressure.racing_for = RACE_TICKS;
        }
        has_room
    }

    pub(super) fn ease_pressure(&mut self) {
        let replays = self.series_in_demand();
        self.pressure.racing_for = self.pressure.racing_for.saturating_sub(1);
        self.pressure.rush.retain(|series| replays.contains(series));
        if replays.iter().all(is_index) {
            self.pressure.others *= IDLE_FADING;
        }
        if !replays.iter().any(is_index) {
            self.pressure.index *= IDLE_FADING;
        }
    }

    /// Turns go by ID, since every node must agree: two queries that each had a turn on only some
    /// of their nodes could wait for ever. Of two IDs that `node` made, the greater is the older.
    pub(super) fn give_wide_queries_turns(&mut self) {
        for queue in [Queue::Minutes, Queue::Hour] {
            let (mut ahead, mut ready_ahead) = (0, 0);
            for one in
                self.assignments.values_mut().rev().filter(|one| one.job.queue() == Some(queue))
            {
                // One that waits for a replay holds up none that has its summaries.
                let is_ready = one.unsealed().is_empty();
                one.has_turn = (if is_ready { ready_ahead } else { ahead }) < WIDE_QUERIES_AT_ONCE;
                (ahead, ready_ahead) = (ahead + 1, ready_ahead + usize::from(is_ready));
            }
        }
    }

    fn holdings(&self, series: Series, span: Span, queue: Option<Queue>) -> Holdings {
        let jobs = || self.assignments.values().map(|assignment| &assignment.job);
        let replays = self.series_in_demand();
        let is_replaying = replays.contains(&series);
        let is_overloaded = self.pressure.others > OVERLOAD_PRESSURE
            || is_index(&series) && self.pressure.index > OVERLOAD_PRESSURE;
        let places = if is_overloaded { MOST_REPLAYS_IN_OVERLOAD } else { MOST_REPLAYS };
        let others = || replays.iter().filter(|other| **other != series);
        let alike = others().filter(|other| is_index(other) == is_index(&series)).count();
        let rivals = if is_index(&series) { others().count() } else { alike };
        // Under lasting overload an `index` replay would hardly get a core.
        let queued = if is_overloaded { rivals } else { alike };
        let rush = self.pressure.rush_before(series, &replays);
        let under_index = jobs().filter(|job| is_index(&job.series)).count();
        let in_queue = jobs().filter(|job| job.queue() == queue).count();
        Holdings {
            is_fit_to_replay: true,
            epochs: self.epochs_for(series, span),
            is_replaying,
            room_for_query: self.assignments.len() < MOST_QUERIES
                && (!is_index(&series) || under_index < MOST_QUERIES / 2)
                && (queue.is_none() || in_queue < MOST_WIDE_QUERIES),
            room_for_replay: is_replaying || queued < places && rush < MOST_RECORDINGS_IN_A_RUSH,
            room_at_a_pinch: is_replaying || queued <= places,
            rivals: rivals as u32,
        }
    }

    /// Those that are sealed here, or are going to be.
    fn epochs_for(&self, series: Series, span: Span) -> Vec<Span> {
        let planned = self.assignments.values().filter(|one| one.job.series == series);
        let mut epochs: BTreeSet<Span> = (planned.flat_map(|one| one.unsealed().iter().copied()))
            .chain(self.stock.spans(series))
            .chain(self.replays.spans(series))
            .collect();
        // The first and last of a query's epochs may stick out, and should stop short of these.
        let before = epochs.iter().map(|one| one.end).filter(|&end| end <= span.start).max();
        let after = epochs.iter().map(|one| one.start).find(|&start| start >= span.end);
        epochs.retain(|one| {
            one.overlaps(span) || Some(one.end) == before || Some(one.start) == after
        });
        epochs.into_iter().collect()
    }

    fn series_in_demand(&self) -> BTreeSet<Series> {
        let waiting = self.assignments.values().filter(|one| !one.unsealed().is_empty());
        waiting.map(|assignment| assignment.job.series).collect()
    }
}

impl Pressure {
    pub(super) fn note_sealing(&mut self) {
        self.rush.clear();
    }

    /// How many recordings of the rush a replay of `series` would wait for. Another policy on one of
    /// them is part of the same incident, and is not held to this limit.
    fn rush_before(&self, series: Series, in_demand: &BTreeSet<Series>) -> usize {
        let rush =
            self.rush.intersection(in_demand).filter(|one| is_index(one) == is_index(&series));
        let recordings: BTreeSet<_> = rush.map(|one| one.recording).collect();
        if recordings.contains(&series.recording) { 0 } else { recordings.len() }
    }

    fn of(&mut self, series: Series) -> &mut f64 {
        if is_index(&series) { &mut self.index } else { &mut self.others }
    }
}

fn is_index(series: &Series) -> bool {
    series.policy == Policy::Index
}
