//! The cases in which one query or one user must keep a share of the cluster beside all others.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::rates::OVERLOAD;
use super::users::{Ask, Deck, Since, answers, wait};
use super::{REST, Trial};
use crate::report::{Target, number};
use crate::schedule;

/// Narrow queries may rightly go first, so a wide one need keep only about half of the cluster.
const WIDE_SLOWDOWN_MAX: f64 = 2.5;
/// The later queries stop after this many times the wide one's wait alone.
const WIDE_SLOWDOWN_SHOWN_MAX: f64 = 8.0;
const WIDE_HEAD_START: Duration = Duration::from_millis(300);
const MODEST_PAUSE: Duration = Duration::from_secs(1);
const MODEST_QUESTIONS: usize = 4;
const MODEST_REFUSED_MAX: f64 = 0.2;
/// The modest user may wait this many times as long as alone, or else a second.
const MODEST_SLOWDOWN_MAX: f64 = 10.0;

impl Trial<'_> {
    pub(super) async fn beside_wide_query(
        &mut self,
        deck: &Arc<Deck>,
        wide: Arc<Ask>,
    ) -> Result<()> {
        let rate = self.full_load(deck, 1, self.options.seconds).await?;
        let (users, rest) = (self.site.connect().await?, REST.min(self.options.seconds));
        // The first query also fetches the recording.
        self.note("warming", &[users.ask(wide.clone(), Some(0)).await]);
        let (mut alone, mut beside, mut later) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..self.options.rounds {
            sleep(rest).await;
            let outcome = users.ask(wide.clone(), Some(0)).await;
            let queries = OVERLOAD * rate * WIDE_SLOWDOWN_SHOWN_MAX * outcome.timed.elapsed;
            alone.push(outcome);
            let (random, has_ended) = (&mut self.bench.random, Cell::new(false));
            let arrivals = schedule::arrivals(random, queries as usize, OVERLOAD * rate * 60.0);
            let arrivals = arrivals.into_iter().map(|arrival| arrival + WIDE_HEAD_START);
            let asking = async {
                beside.push(users.ask(wide.clone(), Some(0)).await);
                has_ended.set(true);
            };
            sleep(rest).await;
            let offering = users.offer(deck, arrivals.take_while(|_| !has_ended.get()));
            later.extend(tokio::join!(asking, offering).1);
        }
        for (load, outcomes) in [("alone", &alone), ("beside", &beside), ("later ones", &later)] {
            self.note(load, outcomes);
        }
        let Trial { bench, name, .. } = self;
        bench.report.figure(name, "full load, a second", rate, String::new(), Target::None);
        let waits = [&beside, &alone].map(|outcomes| wait(outcomes, Since::Acceptance, 50));
        let most = Target::AtMost(WIDE_SLOWDOWN_MAX);
        bench.report.ratio(name, "wide, before an overload / alone", waits, "s", most);
        let (answered, from) = (answers(&later) as f64, format!("of {}", later.len()));
        bench.report.figure(name, "later ones answered", answered, from, Target::AtLeast(1.0));
        Ok(())
    }

    /// One user keeps so many queries under way, and another asks once a second.
    pub(super) async fn beside_greedy_user(&mut self, deck: &Deck, greed: usize) -> Result<()> {
        let (own, others) = deck.asks.split_at(MODEST_QUESTIONS);
        let (own, others) = (Deck::new(own.to_vec()), Deck::new(others.to_vec()));
        let (users, span) = (self.site.connect().await?, self.options.seconds);
        let modest = async |span| {
            sleep(MODEST_PAUSE).await;
            users.closed_loop(&own, (Some(1), 1), MODEST_PAUSE, span).await.0
        };
        let alone = modest(span).await;
        let greed = (Some(0), greed);
        let greedy = users.closed_loop(&others, greed, Duration::ZERO, 3 * span + MODEST_PAUSE);
        let ((greedy, rate), beside) = tokio::join!(greedy, modest(3 * span));
        self.note(&format!("the greedy user gets {} a second", number(rate)), &greedy);
        self.note("the other alone", &alone);
        self.note("the other beside", &beside);
        self.count_refusals("the modest user is refused", &beside, MODEST_REFUSED_MAX);
        let [beside, alone] = [&beside, &alone].map(|outcomes| wait(outcomes, Since::Send, 50));
        let most = Target::AtMost((MODEST_SLOWDOWN_MAX * alone).round().max(1.0));
        let from = format!("{} s alone", number(alone));
        self.bench.report.figure(&self.name, "its median wait, s", beside, from, most);
        Ok(())
    }
}
