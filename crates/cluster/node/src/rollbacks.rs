//! Answering nothing from an etcd that has lost writes. The catalog finds that out, and mends it.

use std::sync::Arc;
use std::time::Duration;

use contrail_api::{ApiError, ErrorCode, Token};
use futures::{FutureExt, TryFutureExt};
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::http::recordings::refusal;

/// How long an operator's request waits for the store's word on its token.
const STORE_PATIENCE: Duration = Duration::from_secs(2);
const REBUILD_POLL_INTERVAL: Duration = Duration::from_millis(500);
const TOKENS_TURN_KEY: &str = "/contrail/catalog/tokens-restorer";
const TOKENS_TURN: Duration = Duration::from_secs(30);

/// How a request depends on etcd's having lost nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EtcdCheck {
    /// Goes by the node's latest look, which costs nothing.
    Recent,
    /// Reads etcd again, and so also notices keys that were replaced while etcd kept running.
    Fresh,
    /// A value could not be read, and may be one that the store can replace.
    AfterDamage,
}

impl Node {
    /// Never returns.
    pub(crate) async fn keep_rebuilding(self: Arc<Node>) {
        let last_step = || self.restore_own_keys().map_err(|error| error.to_string()).boxed();
        let rebuilding = self.storage.catalog.keep_rebuilding_with(&last_step);
        tokio::join!(rebuilding, self.keep_restoring_tokens_early());
    }

    /// Operators and their monitoring need their tokens to watch a rebuild, so one node enters those at once.
    async fn keep_restoring_tokens_early(&self) {
        let catalog = &self.storage.catalog;
        loop {
            sleep(REBUILD_POLL_INTERVAL).await;
            if catalog.is_rebuilding()
                && catalog.take_turn(TOKENS_TURN_KEY, TOKENS_TURN).await.is_ok_and(|is_due| is_due)
                && let Err(error) = self.keeper.catch_up_on_tokens().await
            {
                tracing::warn!(%error, "the tokens come back later");
            }
        }
    }

    /// What nodes keep in etcd beside the catalog. The tips come first, since running queries go on at once.
    async fn restore_own_keys(&self) -> anyhow::Result<()> {
        self.streams.restore_tips().await?;
        self.keeper.catch_up().await?;
        // The ledger may have no token, and never has the first.
        self.tokens.enter_revocations().await?;
        Ok(self.queries.restore_ages().await?)
    }

    pub(crate) async fn check_etcd(&self, check: EtcdCheck) -> Result<(), ApiError> {
        let catalog = &self.storage.catalog;
        let outcome = async {
            match check {
                EtcdCheck::Recent => return catalog.check_etcd().await.map_err(refusal),
                EtcdCheck::Fresh => {}
                EtcdCheck::AfterDamage => catalog.mend_damaged_keys().await,
            }
            catalog.check_etcd_now().await.map_err(refusal)
        };
        self.unless_etcd_is_lost(outcome).await
    }

    /// For the routes that are answered while etcd is not believed. Such an etcd may have lost the
    /// token's revocation, so the store is asked. If that is away too, nobody gets in.
    pub(crate) async fn confirm_token(&self, token: &Token) -> Result<(), ApiError> {
        let Err(doubt) = self.check_etcd(EtcdCheck::Recent).await else {
            // A rebuild may have ended since the token was looked up.
            return self.unless_etcd_is_lost(self.tokens.check_again(token)).await;
        };
        match timeout(STORE_PATIENCE, self.storage.catalog.is_revoked(&token.id)).await {
            Ok(Ok(false)) => Ok(()),
            Ok(Ok(true)) => Err(ApiError::new(ErrorCode::Unauthenticated, "the token is revoked")),
            _ => Err(doubt),
        }
    }
}
