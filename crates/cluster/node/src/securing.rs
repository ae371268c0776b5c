//! Copying to the store what decides access, if only etcd has it: what nodes of an earlier release have
//! acknowledged during an upgrade, and what a backup has brought back.

use std::time::Duration;

use contrail_api::ApiError;
use contrail_catalog::{Catalog, TOKENS_VERSION_KEY};
use contrail_etcd::{Etcd, Txn, TxnOp};
use contrail_peers::Roster;
use tokio::time::sleep;

use crate::http::recordings::refusal;
use crate::stored::unavailable;
use crate::tokens::Tokens;

const SECURING_KEY: &str = "/contrail/catalog/securing";
const SECURING_INTERVAL: Duration = Duration::from_secs(2);
/// Its holder reads the whole list of members, so the cluster does that only so often.
const SURVEYING_KEY: &str = "/contrail/catalog/surveying";
const SURVEYING_INTERVAL: Duration = Duration::from_secs(8);
/// The revision of the tokens when they were last secured.
const SECURED_TOKENS_KEY: &str = "/contrail/catalog/secured-tokens";

pub(crate) struct Securing<'a> {
    pub(crate) catalog: &'a Catalog,
    pub(crate) etcd: &'a Etcd,
    pub(crate) roster: &'a Roster,
    pub(crate) tokens: &'a Tokens,
}

impl Securing<'_> {
    /// Never returns.
    pub(crate) async fn run(self) {
        let mut is_due = true;
        loop {
            is_due = is_due || self.survey_in_turn().await.unwrap_or(false);
            if is_due {
                is_due = self.secure_in_turn().await.unwrap_or(true);
            }
            sleep(if is_due { SECURING_INTERVAL / 2 } else { SURVEYING_INTERVAL / 2 }).await;
        }
    }

    /// Whether there may be anything to secure. False if another node has just looked.
    async fn survey_in_turn(&self) -> Result<bool, ApiError> {
        if !self.catalog.take_turn(SURVEYING_KEY, SURVEYING_INTERVAL).await.map_err(refusal)? {
            return Ok(false);
        }
        let secured = self.etcd.get(SECURED_TOKENS_KEY).await.map_err(unavailable)?;
        let secured = secured.and_then(|found| found.json().ok());
        Ok(secured != Some(self.tokens_revision().await?) || self.are_editions_mixed().await?)
    }

    /// Whether this node must do it again. False if another has the turn, since that one then goes on.
    async fn secure_in_turn(&self) -> Result<bool, ApiError> {
        let Securing { catalog, etcd, tokens, .. } = self;
        catalog.check_etcd().await.map_err(refusal)?;
        if !catalog.take_turn(SECURING_KEY, SECURING_INTERVAL).await.map_err(refusal)? {
            return Ok(false);
        }
        // These come first, so that one whole turn follows the last change of the last older node.
        let (is_mixed, revision) =
            (self.are_editions_mixed().await?, self.tokens_revision().await?);
        catalog.store_revocations(&tokens.revocations().await?).await.map_err(refusal)?;
        catalog.store_identities().await.map_err(refusal)?;
        let note = TxnOp::put(SECURED_TOKENS_KEY, revision.to_string(), None);
        etcd.txn(Txn::new().and_then([note])).await.map_err(unavailable)?;
        Ok(is_mixed)
    }

    async fn are_editions_mixed(&self) -> Result<bool, ApiError> {
        let members = self.roster.everyone().await.map_err(unavailable)?;
        Ok(members.iter().any(|member| member.view.edition != self.roster.me().view.edition))
    }

    async fn tokens_revision(&self) -> Result<i64, ApiError> {
        let version = self.etcd.get(TOKENS_VERSION_KEY).await.map_err(unavailable)?;
        Ok(version.map_or(0, |found| found.mod_revision()))
    }
}

#[cfg(test)]
mod tests {
    use contrail_api::NewToken;
    use contrail_launcher::testing::TestCluster;

    use super::*;
    use crate::tokens::tests::{catalog_of, connect, eventually, tokens_of};

    #[tokio::test(flavor = "multi_thread")]
    async fn an_idle_node_secures_the_changes_of_an_older_node_that_joins_later() {
        let cluster = tokio::task::block_in_place(|| TestCluster::etcd(2)).unwrap();
        let etcd = &connect(&cluster).await;
        let tokens = &tokens_of(&cluster, etcd.clone());
        let [new, mut old] = [0, 1].map(|n| crate::introduce(&cluster.node_settings(n).unwrap()));
        old.view.edition = "0.1.0".into();
        let [roster, old] = &[new, old].map(|member| Roster::new(etcd.clone(), member));
        let catalog = catalog_of(tokens);
        let request = NewToken { user: "ann".into(), ..NewToken::default() };
        let id = tokens.issue(request, "root").await.unwrap().token.id;
        let check = async {
            eventually(async || etcd.get(SECURED_TOKENS_KEY).await.unwrap().is_some()).await;
            let key = format!("/contrail/tokens/{id}");
            let entry = etcd.get(&key).await.unwrap().unwrap();
            let entry =
                entry.value_str().unwrap().replace(r#""revoked":false"#, r#""revoked":true"#);
            let puts = [TxnOp::put(key, entry, None), TxnOp::put(TOKENS_VERSION_KEY, "", None)];
            etcd.txn(Txn::new().and_then(puts)).await.unwrap();
            eventually(async || catalog.is_revoked(&id).await.unwrap()).await;

            // Nothing shows an older node's other changes, so marks must keep coming.
            let marks = async || etcd.list("/contrail/catalog/marks/").await.unwrap().len();
            let before = marks().await;
            tokio::select! {
                () = eventually(async || marks().await > before + 3) => {}
                () = old.attend(|| true, || ()) => unreachable!(),
            }
        };
        tokio::select! {
            () = check => {}
            () = Securing { catalog, etcd, roster, tokens }.run() => unreachable!(),
        }
    }
}
