//! One watch's alerts: each is stored once, and then posted until the webhook accepts it.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_api::{Alert, AlertKind, ApiError, Big, LeakKind};
use contrail_views::Leak;
use tokio::sync::Notify;

use crate::registry::{Progress, Registry, SavedWatch};
use crate::{Host, hash_of};

/// A watch ends once it has raised so many, which bounds its part of the store.
pub(crate) const ALERTS_MAX: usize = 1000;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

pub(crate) struct AlertLog {
    pub(crate) watch: Arc<SavedWatch>,
    host: Arc<dyn Host>,
    registry: Arc<Registry>,
    state: Mutex<State>,
    has_unsent: Notify,
}

#[derive(Default)]
struct State {
    /// The IDs of those that the store has.
    stored: HashSet<String>,
    /// The keys of those that the webhook has yet to accept.
    unsent: BTreeSet<String>,
    webhook_problem: Option<String>,
    /// The watch has ended or been deleted, so it is to find nothing more.
    is_closed: bool,
}

impl AlertLog {
    /// Also gives the text of the alert that has ended the watch, if there is one.
    pub(crate) async fn load(
        watch: Arc<SavedWatch>,
        host: Arc<dyn Host>,
        registry: Arc<Registry>,
    ) -> Result<(AlertLog, Option<String>), ApiError> {
        let (keys, sent) =
            tokio::try_join!(registry.keys("alerts", &watch.id), registry.keys("sent", &watch.id))?;
        let id_of = |key: &String| key.split_once('-').unwrap_or_default().1.to_owned();
        let is_unsent =
            |key: &&String| watch.asked.webhook.is_some() && sent.binary_search(key).is_err();
        let last_id = alert_id(&watch, AlertKind::Ended.name(), "", [0; 2]);
        let ending = match keys.iter().find(|key| id_of(key) == last_id) {
            Some(key) => registry.alert(&watch.id, key).await?.map(|alert| alert.text),
            None => None,
        };
        let state = Mutex::new(State {
            stored: keys.iter().map(id_of).collect(),
            unsent: keys.iter().filter(is_unsent).cloned().collect(),
            webhook_problem: None,
            is_closed: ending.is_some(),
        });
        Ok((AlertLog { watch, host, registry, state, has_unsent: Notify::new() }, ending))
    }

    /// Its ID does not depend on its kind, which later bytes of a connection can change.
    pub(crate) fn of_leak(&self, claim: &str, leak: &Leak) -> Alert {
        let SavedWatch { run_name, asked, .. } = &*self.watch;
        let (input, output) = (leak.input.event.number.0, leak.output.event.number.0);
        let (kind, what) = match leak.kind {
            LeakKind::Certain => (AlertKind::Leak, "a secret reached another customer"),
            LeakKind::Possible => {
                (AlertKind::PossibleLeak, "a secret may have reached another customer")
            }
            LeakKind::Unnamed => (AlertKind::Flow, "a secret reached an output"),
        };
        // The watch's own expression is left out, since it may spell a secret.
        let link = format!(
            "/#/leaks/{claim}?claim={claim}&input={input}&output={output}&policy={}&secret=(?s).%2B",
            asked.policy
        );
        Alert {
            id: alert_id(&self.watch, "leak", claim, [input, output]),
            text: format!("In {run_name}, {what}: from input {input} to output {output}."),
            time: Big(leak.output.event.time.0),
            input: Some(Big(input)),
            output: Some(Big(output)),
            link,
            ..self.about_itself(kind, Some(claim), 0, String::new())
        }
    }

    /// Alerts of one kind about one run are the same if they have the same `mark`.
    pub(crate) fn about_itself(
        &self,
        kind: AlertKind,
        claim: Option<&str>,
        mark: u64,
        text: String,
    ) -> Alert {
        let (watch, now) = (self.watch.id.clone(), Big(self.host.now()));
        Alert {
            id: alert_id(&self.watch, kind.name(), claim.unwrap_or_default(), [mark, 0]),
            link: format!("/#/watches/{watch}"),
            watch,
            kind,
            text,
            time: now,
            raised: now,
            claim: claim.map(Into::into),
            input: None,
            output: None,
        }
    }

    /// Returns once the store has it.
    pub(crate) async fn add(&self, alert: Alert) -> Result<(), ApiError> {
        let is_last = alert.kind == AlertKind::Ended;
        if self.has(&alert) || (!is_last && self.state.lock().unwrap().is_closed) {
            return Ok(());
        }
        let key = self.registry.add_alert(&alert).await?;
        self.host.count(&alert);
        let mut state = self.state.lock().unwrap();
        state.stored.insert(alert.id);
        state.unsent.extend(self.watch.asked.webhook.is_some().then_some(key));
        self.has_unsent.notify_one();
        Ok(())
    }

    pub(crate) fn has(&self, alert: &Alert) -> bool {
        self.state.lock().unwrap().stored.contains(&alert.id)
    }

    /// How many more alerts the watch may raise.
    pub(crate) fn room(&self) -> usize {
        let state = self.state.lock().unwrap();
        if state.is_closed { 0 } else { ALERTS_MAX.saturating_sub(state.stored.len()) }
    }

    pub(crate) fn close(&self) {
        self.state.lock().unwrap().is_closed = true;
    }

    pub(crate) fn tell(&self, progress: &mut Progress) {
        let state = self.state.lock().unwrap();
        (progress.alerts, progress.undelivered) =
            (state.stored.len() as u32, state.unsent.len() as u32);
        progress.webhook_problem.clone_from(&state.webhook_problem);
    }

    /// Never returns.
    pub(crate) async fn keep_posting(self: Arc<Self>) {
        let mut pause = RETRY_PAUSE_MIN;
        loop {
            // The earliest has the greatest key.
            let earliest = self.state.lock().unwrap().unsent.last().cloned();
            let Some(key) = earliest else {
                self.has_unsent.notified().await;
                continue;
            };
            let problem = self.post(&key).await.err();
            self.state.lock().unwrap().webhook_problem.clone_from(&problem);
            if problem.is_some() {
                tokio::time::sleep(pause).await;
                pause = RETRY_PAUSE_MAX.min(2 * pause);
            } else {
                self.state.lock().unwrap().unsent.remove(&key);
                pause = RETRY_PAUSE_MIN;
            }
        }
    }

    async fn post(&self, key: &str) -> Result<(), String> {
        let SavedWatch { id, asked, .. } = &*self.watch;
        let alert = self.registry.alert(id, key).await.map_err(|error| error.message)?;
        let Some((webhook, alert)) = asked.webhook.as_ref().zip(alert) else { return Ok(()) };
        self.host.post(webhook, alert).await?;
        // Without its mark, an alert is merely posted again by the next node.
        _ = self.registry.mark_sent(id, key).await;
        Ok(())
    }
}

fn alert_id(watch: &SavedWatch, kind: &str, claim: &str, numbers: [u64; 2]) -> String {
    let numbers = numbers.map(u64::to_le_bytes);
    hash_of(&[watch.id.as_bytes(), kind.as_bytes(), claim.as_bytes(), numbers.as_flattened()])
}
