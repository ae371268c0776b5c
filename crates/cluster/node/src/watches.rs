//! The node's side of the watches: who runs them, and their way to the catalog, the engine and the webhooks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, ensure};
use contrail_api::{Alert, AlertKind, ApiError, AuditedAction, SavedRecording, Token};
use contrail_engine::Source;
use contrail_etcd::{KeyValue, Txn, TxnOp};
use contrail_query::Query;
use contrail_settings::Secret;
use contrail_watches::{Answer, Host, Registry, SavedWatch, Standing, Statistics, Watcher};
use futures::{StreamExt, stream};
use object_store::ObjectStore;
use prometheus_client::metrics::{counter::Counter, family::Family};
use reqwest::Url;
use tokio::time::sleep;

use crate::Node;
use crate::audit::ENTRY_BYTES_MAX;
use crate::http::recordings::refusal;
use crate::queries::{api_error, new_id};
use crate::rollbacks::EtcdCheck;
use crate::service::Service;
use crate::stored::unavailable;

const VERSION_KEY: &str = "/contrail/watches/version";
const DUTY_POLL_PERIOD: Duration = Duration::from_millis(200);
const WEBHOOK_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Watches {
    pub(crate) registry: Arc<Registry>,
    /// All zero unless this node runs the watches.
    pub(crate) statistics: Mutex<Statistics>,
    pub(crate) alerts: Family<[(&'static str, &'static str); 1], Counter>,
    webhooks: BTreeMap<String, (Url, reqwest::Client)>,
}

impl Watches {
    pub(crate) fn new(
        store: Arc<dyn ObjectStore>,
        webhooks: &BTreeMap<String, Secret>,
    ) -> anyhow::Result<Watches> {
        let alerts = Family::<_, Counter>::default();
        for kind in AlertKind::ALL {
            alerts.get_or_create(&[("kind", kind.name())]).inc_by(0);
        }
        let connect = |(name, url): (&String, &Secret)| {
            let webhook =
                webhook(url.reveal()).with_context(|| format!("`access.webhooks.{name}`"));
            Ok((name.clone(), webhook?))
        };
        let webhooks = webhooks.iter().map(connect).collect::<anyhow::Result<_>>()?;
        let registry = Arc::new(Registry::new(store));
        Ok(Watches { registry, statistics: Mutex::default(), alerts, webhooks })
    }

    pub(crate) fn webhook_names(&self) -> Vec<String> {
        self.webhooks.keys().cloned().collect()
    }
}

/// A request goes to this very address, and follows no redirect.
fn webhook(address: &str) -> anyhow::Result<(Url, reqwest::Client)> {
    let url = Url::parse(address)?;
    let http = reqwest::Client::builder().timeout(WEBHOOK_TIMEOUT).no_proxy();
    let http = http.redirect(reqwest::redirect::Policy::none());
    ensure!(["http", "https"].contains(&url.scheme()), "a webhook must use https or http");
    let http = if url.scheme() == "http" { http.tls_certs_only([]) } else { http };
    Ok((url, http.build()?))
}

impl Node {
    /// Runs all watches for as long as this node is the first for duties. Never returns.
    pub(crate) async fn keep_watching(self: Arc<Node>) {
        let until_on_duty_is = async |wanted| {
            while (self.roster.place_for_duties() == Some(0)) != wanted {
                sleep(DUTY_POLL_PERIOD).await;
            }
        };
        loop {
            until_on_duty_is(true).await;
            let watcher = Watcher::new(self.clone(), self.watches.registry.clone());
            tokio::select! {
                () = watcher.run(&self.watches.statistics) => {}
                () = until_on_duty_is(false) => {}
            }
            *self.watches.statistics.lock().unwrap() = Statistics::default();
        }
    }

    /// Tells the watcher that the store has a new watch, or has lost one.
    pub(crate) async fn announce_watches(&self) -> Result<(), ApiError> {
        let change = Txn::new().and_then([TxnOp::put(VERSION_KEY, "", None)]);
        self.etcd.txn(change).await.map(drop).map_err(unavailable)
    }

    /// The store has only the part of a link that follows a node's address.
    pub(crate) fn with_own_address(&self, alert: Alert) -> Alert {
        Alert { link: format!("{}{}", self.roster.me().view.url, alert.link), ..alert }
    }
}

#[async_trait::async_trait]
impl Host for Node {
    fn now(&self) -> u64 {
        contrail_api::unix_nanoseconds()
    }

    async fn registry_version(&self) -> Result<i64, ApiError> {
        let version = self.etcd.get(VERSION_KEY).await.map_err(unavailable)?;
        Ok(version.as_ref().map_or(0, KeyValue::mod_revision))
    }

    async fn runs(&self, names: BTreeSet<&str>) -> Result<Vec<SavedRecording>, ApiError> {
        self.check_etcd(EtcdCheck::Recent).await?;
        let read = self.storage.catalog.read_index(|index| {
            let named = |&name: &&str| {
                Vec::from_iter(index.going_by(name).filter(|claim| claim.requested_name() == name))
            };
            names.iter().flat_map(named).map(|claim| self.access.show(claim.entry())).collect()
        });
        read.await.map_err(refusal)
    }

    async fn has_claim(&self, claim: &str) -> Result<bool, ApiError> {
        let Ok(folder) = claim.parse() else { return Ok(false) };
        self.storage
            .catalog
            .read_index(|index| index.claim(folder).is_some())
            .await
            .map_err(refusal)
    }

    async fn standing(&self, watch: &SavedWatch) -> Result<Standing, ApiError> {
        let SavedWatch { token, user, created, .. } = watch;
        if self.tokens.stops_work(token, user, created / 1_000_000).await? {
            return Ok(Standing::Revoked);
        }
        let admitted = |token| crate::sign_on::under_settings(self.sessions.as_deref(), token).ok();
        let token = self.tokens.valid_one(token, user, admitted).await?;
        Ok(token.map_or(Standing::Lapsed, Standing::Valid))
    }

    async fn confirm(&self) -> Result<(), ApiError> {
        self.check_etcd(EtcdCheck::Fresh).await
    }

    fn may_read(&self, token: &Token, run: &SavedRecording) -> bool {
        crate::access::may_read(token, run)
    }

    async fn audit(
        &self,
        watch: &str,
        token: &Token,
        run: &SavedRecording,
    ) -> Result<(), ApiError> {
        let action = AuditedAction {
            user: token.user.clone(),
            token: token.id.clone(),
            request: format!("WATCH /v1/watches/{watch}"),
            status: 200,
            recording: Some(run.id.clone()),
            claims: vec![run.claim.clone()],
            ..AuditedAction::default()
        };
        let memory = self.quotas.audit_entries.try_take(&token.user, ENTRY_BYTES_MAX)?;
        self.audit.record(action.clone(), Some(memory));
        self.audit.secure(action).await
    }

    /// The query is not saved. One for each part would push its user's own queries out within hours.
    async fn answer(&self, user: &str, recording: &str, query: Query) -> Result<Answer, ApiError> {
        let id = recording.parse().map_err(unavailable)?;
        let recording = self.open(user, id).await?;
        self.queries.find_workers(id, query.policy).await?;
        let engine = self.engine.for_user(user);
        let run =
            engine.admit(new_id(), id, query, Source::GraphIfLinked).await.map_err(api_error)?;
        let blocks = stream::try_unfold(run, async |mut run| {
            Ok(run.next().await.map_err(api_error)?.map(|block| (block, run)))
        });
        Ok(Answer { recording, blocks: blocks.boxed() })
    }

    /// The error names neither the address, which may be a secret, nor anything of the reply but its status.
    async fn post(&self, webhook: &str, alert: Alert) -> Result<(), String> {
        let unknown = || format!("the cluster has no webhook named {webhook}");
        let (url, http) = self.watches.webhooks.get(webhook).ok_or_else(unknown)?;
        match http.post(url.clone()).json(&self.with_own_address(alert)).send().await {
            Ok(reply) if reply.status().is_success() => Ok(()),
            Ok(reply) => Err(format!("it answers {}", reply.status())),
            Err(error) if error.is_timeout() => Err("it does not answer in time".into()),
            Err(_) => Err("it cannot be reached".into()),
        }
    }

    fn count(&self, alert: &Alert) {
        tracing::info!(watch = alert.watch, alert = alert.id, "{}", alert.text);
        self.watches.alerts.get_or_create(&[("kind", alert.kind.name())]).inc();
    }
}
