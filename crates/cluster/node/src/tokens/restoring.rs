//! What the [`ledger`] keeps of tokens, and how an etcd that has lost that gets it back.

use std::time::Instant;

use contrail_api::{ApiError, ErrorCode, TokenParty, is_same_user};
use contrail_catalog::Revocation;
use contrail_etcd::Txn;
use serde::{Deserialize, Serialize};

use super::{Entry, PREFIX, TableCopy, Tokens, key};
use crate::ledger::{self, Stage, Summary};
use crate::migration::Source;
use crate::queries::unix_milliseconds;
use crate::sign_on::Membership;
use crate::stored::{decode, unavailable};

/// A token's entry stays so long after its expiry, in case some clock is wrong.
const KEPT_FOR_SECONDS: u64 = 7 * 86_400;
/// A demotion goes with its token's entry. This is for one whose token is older than the ledger.
const DEMOTION_KEPT_FOR_SECONDS: u64 = 366 * 86_400;
const TOKENS_PER_PAGE: i64 = 1000;

/// A token as it was issued.
#[derive(Serialize, Deserialize)]
pub(crate) struct TokenEntry {
    entry: Entry,
    issued_unix_milliseconds: u64,
}

/// What was left to a session when the provider took some of its groups away.
#[derive(Serialize, Deserialize)]
pub(crate) struct Demotion {
    token: String,
    groups: Vec<String>,
    administrator: bool,
    unix_milliseconds: u64,
}

impl Tokens {
    /// Returns once the store has the token, and a mark by which every node would notice its loss.
    pub(super) async fn add_to_ledger(&self, entry: &Entry) -> Result<(), ApiError> {
        let issued =
            TokenEntry { entry: entry.clone(), issued_unix_milliseconds: unix_milliseconds() };
        self.ledger.store(&ledger::Entry::Token(issued.into())).await?;
        self.catalog.leave_mark().await.map_err(unavailable)?;
        // The mark must not vouch for an etcd that has lost the token meanwhile.
        let found = self.etcd.get(&key(&entry.token.id)).await.map_err(unavailable)?;
        found.map(drop).ok_or_else(|| unavailable("etcd has just lost the token; ask again"))
    }

    /// The ledger's entries for all tokens of a source, and their revocations.
    pub(crate) async fn all_in(
        &self,
        source: Source,
    ) -> Result<(Vec<ledger::Entry>, Vec<Revocation>), ApiError> {
        let found = self.etcd.list_in_pages(&source.key(PREFIX), TOKENS_PER_PAGE).await;
        // A damaged entry lets nobody in, so nothing is lost with it.
        let entries: Vec<Entry> = found.map_err(unavailable)?.iter().flat_map(decode).collect();
        let revoked = entries.iter().filter(|entry| entry.token.revoked);
        let revocations = revoked.map(Entry::revocation).collect();
        let issued = |entry| TokenEntry { entry, issued_unix_milliseconds: unix_milliseconds() };
        let entries = entries.into_iter().map(|entry| ledger::Entry::Token(issued(entry).into()));
        Ok((entries.collect(), revocations))
    }

    /// Enters those of the tokens that etcd has lost.
    pub(crate) async fn restore(&self, mut tokens: Vec<TokenEntry>) -> Result<(), ApiError> {
        if tokens.is_empty() {
            return Ok(());
        }
        let copy = self.copy_as_of(Instant::now()).await?;
        tokens.retain(|token| !copy.by_id.contains_key(&token.entry.token.id));
        if !tokens.is_empty() {
            // An entry does not tell whether its token has been revoked since.
            self.catalog.restore_revocations().await.map_err(unavailable)?;
        }
        for lost in &tokens {
            self.restore_one(lost, &copy).await?;
        }
        self.enter_revocations().await
    }

    async fn restore_one(&self, lost: &TokenEntry, copy: &TableCopy) -> Result<(), ApiError> {
        let mut entry = lost.entry.clone();
        // Nothing is left with which to ask the provider. But a revocation must still find the session's work.
        if entry.token.signed_on && entry.why_ended().is_none() {
            entry.sign_out();
            entry.was_lost = true;
        }
        let conditions = vec![entry.is_new()];
        // Once etcd is believed without the token, a revocation of all that are like it passes it over.
        let has_meant_it = |other: &Entry| {
            let (one, its) = (&entry.token, &other.token);
            let mut names = other.parties_meant().iter().filter_map(|party| match party {
                TokenParty::User => Some((&one.user, &its.user)),
                TokenParty::Issuer => one.issued_by.as_ref().zip(its.issued_by.as_ref()),
                TokenParty::Nobody => None,
            });
            other.revoked_unix_milliseconds >= Some(lost.issued_unix_milliseconds)
                && names.any(|(one, its)| is_same_user(one, its))
        };
        if !copy.by_id.values().any(has_meant_it) {
            return self.write(&entry, conditions, Vec::new()).await;
        }
        match self.catalog.check_etcd_now().await {
            Err(contrail_catalog::Error::Rebuilding(_)) => {
                return self.write(&entry, conditions, Vec::new()).await;
            }
            outcome => outcome.map_err(unavailable)?,
        }
        // The copy may be from a rebuild that has entered the token since. A revocation holds whatever its conditions.
        let is_lacking =
            Txn::new().when([entry.is_new(), self.catalog.believed_era().is_current()]);
        if self.etcd.txn(is_lacking).await.map_err(unavailable)?.succeeded() {
            self.withdraw(entry, conditions).await?;
        }
        Ok(())
    }

    pub(crate) async fn set_membership(&self, id: &str, new: &Membership) -> Result<(), ApiError> {
        let (copy, now) = (self.copy_as_of(Instant::now()).await?, unix_milliseconds());
        let old = copy.by_id.get(id).ok_or_else(|| super::unknown(id))?;
        // Later than the last change, whatever this node's clock says.
        let unix_milliseconds = old.regrouped_unix_milliseconds.map_or(now, |at| now.max(at + 1));
        let set = |entry: &mut Entry| {
            entry.token.groups = new.groups.clone();
            entry.token.administrator = new.administrator;
            entry.regrouped_unix_milliseconds = Some(unix_milliseconds);
        };
        // First, since a repeat would no longer see that anything was taken away. Like a revocation, it needs no store.
        if old.token.administrator && !new.administrator
            || old.token.groups.iter().any(|group| !new.groups.contains(group))
        {
            let (groups, administrator) = (new.groups.clone(), new.administrator);
            let demotion = Demotion { token: id.into(), groups, administrator, unix_milliseconds };
            self.ledger.add(&ledger::Entry::Demotion(demotion));
        }
        self.change_unless_revoked(id, set).await.map(drop)
    }

    /// It only takes groups away, so the order of several does not matter. The next recheck gives any back.
    pub(crate) async fn demote_again(&self, lost: &Demotion) -> Result<(), ApiError> {
        let demote = |entry: &mut Entry| {
            if entry.regrouped_unix_milliseconds < Some(lost.unix_milliseconds) {
                entry.token.groups.retain(|group| lost.groups.contains(group));
                entry.token.administrator &= lost.administrator;
            }
        };
        match self.change_unless_revoked(&lost.token, demote).await {
            // A token that is forgotten or damaged lets nobody in.
            Err(error) if matches!(error.code, ErrorCode::UnknownToken | ErrorCode::Internal) => {
                Ok(())
            }
            outcome => outcome.map(drop),
        }
    }
}

impl TokenEntry {
    pub(crate) fn summary(&self) -> Summary {
        let token = &self.entry.token;
        let expiry = token.expires_unix_seconds.map(|at| at.saturating_add(KEPT_FOR_SECONDS));
        Summary {
            subject: key(&token.id),
            version: vec![token.revoked.into(), self.entry.stops_work().into()],
            unix_milliseconds: self.issued_unix_milliseconds,
            expires_unix_seconds: expiry,
            ..Summary::default()
        }
    }
}

impl Demotion {
    pub(crate) fn summary(&self) -> Summary {
        Summary {
            subject: key(&self.token),
            stage: Stage::Amendment,
            version: vec![self.unix_milliseconds],
            expires_unix_seconds: Some(self.unix_milliseconds / 1000 + DEMOTION_KEPT_FOR_SECONDS),
            ..Summary::default()
        }
    }
}
