//! The cases that offer one kind of work at several rates, and as a burst.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::{Instant, sleep};

use super::users::{Deck, Outcome, Since, answers, wait};
use super::{Case, REST, Trial};
use crate::report::{Target, number, percentile};
use crate::schedule;

pub(super) const OVERLOAD: f64 = 3.0;
const SLOWDOWN_MAX: f64 = 1.2;
/// A wait may always grow by one tick of the scheduler, in seconds.
const SLACK: f64 = 0.1;
/// From the send a burst has more, since all of its requests must be sent and read.
const BURST_SLACK: f64 = 0.3;
const BURST_QUERIES_MAX: usize = 600;
/// Refusing is no way out: an overload must get this part of the full load's answers.
const ANSWERS_KEPT_MIN: f64 = 0.8;
const REFUSED_AT_HALF_MAX: f64 = 0.01;

/// All rounds of one load.
#[derive(Default)]
struct Load {
    outcomes: Vec<Outcome>,
    seconds: f64,
}

impl Trial<'_> {
    pub(super) async fn at_rates(&mut self, deck: &Arc<Deck>, case: Case) -> Result<()> {
        let is_tiny = matches!(case, Case::Tiny | Case::TinyKilled);
        let is_killed = matches!(case, Case::TinyKilled | Case::ColdKilled);
        let span = self.options.seconds * if is_tiny { 1 } else { 2 };
        let clients_per_core = match case {
            Case::Cold | Case::ColdKilled => 1,
            _ if is_tiny => 16,
            _ => 2,
        };
        let (mut rates, [mut full, mut over, mut burst, mut half]) = (vec![], Default::default());
        for round in 0..self.options.rounds {
            let rate = self.full_load(deck, clients_per_core, span).await?;
            rates.push(rate);
            let mut loads = [(&mut full, rate), (&mut over, OVERLOAD * rate)];
            loads.rotate_left(round % 2);
            for (load, rate) in loads {
                self.offer(load, deck, (rate * span.as_secs_f64(), span), is_killed).await?;
            }
            if !is_killed {
                let queries = (rate * span.as_secs_f64()).min(BURST_QUERIES_MAX as f64);
                self.offer(&mut burst, deck, (queries, Duration::ZERO), false).await?;
            }
        }
        let each = Vec::from_iter(rates.iter().copied().map(number)).join(", ");
        let median = percentile(rates.iter().copied(), 50);
        self.bench.report.figure(&self.name, "full load, a second", median, each, Target::None);
        for kind in BTreeSet::from_iter(deck.asks.iter().map(|ask| ask.question.topic)) {
            self.compare(kind, &full, &over, "overload", SLACK);
            if !is_killed {
                self.compare(kind, &full, &burst, "burst", BURST_SLACK);
            }
            let rates = [&over, &full].map(|load| answers(load.of(kind)) as f64 / load.seconds);
            let (what, least) = (format!("{kind} answers, overload / full"), ANSWERS_KEPT_MIN);
            self.bench.report.ratio(&self.name, &what, rates, "a second", Target::AtLeast(least));
        }
        if !is_killed {
            let queries = percentile(rates, 0) * span.as_secs_f64();
            self.offer(&mut half, deck, (queries, 2 * span), false).await?;
            self.count_refusals(
                "refused at half the full load",
                &half.outcomes,
                REFUSED_AT_HALF_MAX,
            );
        }
        Ok(())
    }

    /// The answers a second that a closed loop of clients gets.
    pub(super) async fn full_load(
        &mut self,
        deck: &Arc<Deck>,
        clients_per_core: usize,
        span: Duration,
    ) -> Result<f64> {
        let clients = (None, clients_per_core * self.site.cluster.cores());
        let users = self.site.connect().await?;
        let start = Instant::now();
        while start.elapsed() < self.site.cluster.timeout() {
            let (outcomes, rate) = users.closed_loop(deck, clients, Duration::ZERO, span).await;
            self.note(&format!("a closed loop gets {} a second", number(rate)), &outcomes);
            if rate > 0.0 {
                return Ok(rate);
            }
        }
        bail!("no query was answered")
    }

    /// At most `part` of the queries may be refused, or else one.
    pub(super) fn count_refusals(&mut self, what: &str, outcomes: &[Outcome], part: f64) {
        let refused = outcomes.iter().filter(|outcome| outcome.timed.is_refused()).count();
        let most = Target::AtMost((part * outcomes.len() as f64).floor().max(1.0));
        let from = format!("of {}", outcomes.len());
        self.bench.report.figure(&self.name, what, refused as f64, from, most);
    }

    /// Offers so many queries to an idle cluster, at random moments within the span.
    async fn offer(
        &mut self,
        load: &mut Load,
        deck: &Arc<Deck>,
        (queries, span): (f64, Duration),
        is_killed: bool,
    ) -> Result<()> {
        let queries = queries.ceil() as usize;
        let per_minute = queries as f64 * 60.0 / span.as_secs_f64();
        let arrivals = schedule::arrivals(&mut self.bench.random, queries, per_minute);
        let (users, ()) = tokio::join!(self.site.connect(), sleep(REST.min(self.options.seconds)));
        let users = users?;
        let offering = async {
            let start = Instant::now();
            (users.offer(deck, arrivals).await, start.elapsed().max(span))
        };
        let (outcomes, elapsed) = match is_killed {
            true => self.site.killing(span / 3, offering).await?,
            false => offering.await,
        };
        self.note(&format!("{queries} in {span:.0?}"), &outcomes);
        load.outcomes.extend(outcomes);
        load.seconds += elapsed.as_secs_f64();
        Ok(())
    }

    fn compare(&mut self, kind: &str, full: &Load, other: &Load, name: &str, send_slack: f64) {
        for (since, start, slack) in
            [(Since::Acceptance, "acceptance", SLACK), (Since::Send, "send", send_slack)]
        {
            for percent in [50, 90] {
                let waits = [other, full].map(|load| wait(load.of(kind), since, percent));
                let most = SLOWDOWN_MAX.max(1.0 + slack / waits[1]);
                let most = Target::AtMost((most * 100.0).floor() / 100.0);
                let what = format!("{kind} p{percent} from the {start}, {name} / full");
                self.bench.report.ratio(&self.name, &what, waits, "s", most);
            }
        }
    }
}

impl Load {
    fn of(&self, kind: &str) -> impl Iterator<Item = &Outcome> {
        self.outcomes.iter().filter(move |outcome| outcome.ask.question.topic == kind)
    }
}
