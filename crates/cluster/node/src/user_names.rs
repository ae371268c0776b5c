//! Which names a user may have, how each is spelled, and which account at the provider has it.

use contrail_api::{ApiError, ErrorCode, is_same_user};
use contrail_catalog::{ACCOUNTS_PREFIX, Catalog, SPELLINGS_PREFIX};
use contrail_etcd::{Etcd, GetOptions};

use crate::sign_on::Account;
use crate::stored::{decode, encode, unavailable};

/// No account at a sign-on provider can have a name that begins with this.
pub(crate) const SERVICE_PREFIX: &str = "service:";
const LENGTH_MAX: usize = 64;
const BINDING_ATTEMPTS_MAX: usize = 4;

/// Checks a name, and returns the spelling that its user's tokens get.
///
/// Addresses that differ only in their capitals are one user. That user keeps the first spelling,
/// since recordings and queries are stored with it. `token_holders` are the users who have tokens.
pub(crate) async fn spelling(
    etcd: &Etcd,
    catalog: &Catalog,
    name: &str,
    token_holders: &[&str],
) -> Result<String, ApiError> {
    check(name)?;
    if !name.contains('@') {
        return Ok(name.into());
    }
    let key = &*format!("{SPELLINGS_PREFIX}{}", name.to_ascii_lowercase());
    let read = async || catalog.identity(key).await.map_err(unavailable);
    let found = match read().await? {
        Some(found) => found,
        None => {
            let first = encode(&earlier_spelling(etcd, catalog, name, token_holders).await?);
            catalog.propose_identity(key, None, first).await.map_err(unavailable)?;
            read().await?.ok_or_else(|| unavailable("etcd has lost a write"))?
        }
    };
    // Version 0.1.0 took two spellings for two users, and each keeps its own recordings.
    let is_in_use = token_holders.contains(&name)
        || etcd.get(&account_key(name)).await.map_err(unavailable)?.is_some();
    if is_in_use { Ok(name.into()) } else { decode(&found) }
}

/// Version 0.1.0 kept no spellings, so its users are found by their recordings, accounts and tokens.
async fn earlier_spelling(
    etcd: &Etcd,
    catalog: &Catalog,
    name: &str,
    token_holders: &[&str],
) -> Result<String, ApiError> {
    let claims = catalog.list().await.map_err(unavailable)?;
    let bound = bound_names(etcd).await?;
    let bound = bound.iter().map(String::as_str);
    let owners = claims.iter().map(|claim| &*claim.label.owner);
    let mut known = owners.chain(bound).chain(token_holders.iter().copied());
    Ok(known.find(|known| is_same_user(known, name)).unwrap_or(name).into())
}

/// A name stays with one person, though the provider may give the address to another. Only the
/// operator's change of the provider, or of its `subject_claim`, or a [`release`], binds names anew.
pub(crate) async fn bind(catalog: &Catalog, user: &str, account: &Account) -> Result<(), ApiError> {
    let key = account_key(user);
    let is_comparable =
        |bound: &Account| bound.issuer == account.issuer && bound.claim == account.claim;
    for _ in 0..BINDING_ATTEMPTS_MAX {
        let found = catalog.identity(&key).await.map_err(unavailable)?;
        if let Some(bound) = found.as_ref().map(decode).transpose()?.filter(is_comparable) {
            let reason = format!("cannot sign on: another account has signed on as {user}");
            let refusal = ApiError::new(ErrorCode::Forbidden, reason);
            return if bound == *account { Ok(()) } else { Err(refusal) };
        }
        if found.is_none() && catalog.may_lack_identities().await.map_err(unavailable)? {
            return Err(unavailable(format!(
                "etcd has lost data, and only its backup says whose name {user} is; an operator must \
                 run `contrail cluster restore`, or go on without it by `contrail recordings rebuild`"
            )));
        }
        catalog
            .propose_identity(&key, found.as_ref(), encode(account))
            .await
            .map_err(unavailable)?;
    }
    Err(unavailable("the nodes disagree on the sign-on provider"))
}

/// Lets the next account that signs on under the name have it. Returns once the store has that.
pub(crate) async fn release(etcd: &Etcd, catalog: &Catalog, name: &str) -> Result<(), ApiError> {
    // No provider has this issuer, so `bind` takes the name for free.
    let nobody = encode(&Account { issuer: String::new(), claim: None, id: String::new() });
    let mut users = bound_names(etcd).await?;
    users.retain(|user| is_same_user(user, name));
    if users.is_empty() {
        let reason = format!("no account has signed on as {name}");
        return Err(ApiError::new(ErrorCode::MalformedRequest, reason));
    }
    for key in users.iter().map(|user| account_key(user)) {
        let before = catalog.identity(&key).await.map_err(unavailable)?;
        let proposal = catalog.propose_identity(&key, before.as_ref(), nobody.clone());
        proposal.await.map_err(unavailable)?;
        let after = catalog.identity(&key).await.map_err(unavailable)?;
        if after.is_none_or(|after| after.value() != nobody) {
            return Err(unavailable("the name's account has just changed; ask again"));
        }
    }
    Ok(())
}

async fn bound_names(etcd: &Etcd) -> Result<Vec<String>, ApiError> {
    let accounts = etcd.range(ACCOUNTS_PREFIX, GetOptions::new().with_prefix().with_keys_only());
    let accounts = accounts.await.map_err(unavailable)?.take_kvs();
    let names = accounts.iter().flat_map(|it| str::from_utf8(&it.key()[ACCOUNTS_PREFIX.len()..]));
    Ok(names.map(String::from).collect())
}

fn check(name: &str) -> Result<(), ApiError> {
    let allowed = |letter: char| letter.is_ascii_alphanumeric() || "._-+@'".contains(letter);
    let own_part = name.strip_prefix(SERVICE_PREFIX).unwrap_or(name);
    if own_part.is_empty() || name.len() > LENGTH_MAX || !own_part.chars().all(allowed) {
        let rule = format!(
            "a user's name is 1 to {LENGTH_MAX} letters, digits, or any of . _ - + @ ', after an optional `{SERVICE_PREFIX}`"
        );
        return Err(ApiError::new(ErrorCode::MalformedRequest, rule));
    }
    Ok(())
}

fn account_key(user: &str) -> String {
    format!("{ACCOUNTS_PREFIX}{user}")
}
