//! Who a user is, by the claims in the provider's ID token and user info.

use contrail_api::is_same_user;
use contrail_settings::SignOnSettings;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Problem;
use crate::user_names::SERVICE_PREFIX;

/// Every node holds every session's groups.
const GROUPS_MAX: usize = 1024;
const EMAIL: &str = "email";
const EMAIL_VERIFIED: &str = "email_verified";

/// A user, as the provider has confirmed.
#[derive(Debug, PartialEq)]
pub(crate) struct Identity {
    pub(crate) user: String,
    pub(crate) account: Account,
    pub(crate) membership: Membership,
}

/// The provider's own name for a person, which unlike an address is never given to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub(crate) issuer: String,
    /// The claim that `id` comes from, unless that is `sub`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) claim: Option<String>,
    #[serde(rename = "sub")]
    pub(crate) id: String,
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Membership {
    pub(crate) groups: Vec<String>,
    pub(crate) administrator: bool,
}

pub(super) fn identify(settings: &SignOnSettings, claims: &Value) -> Result<Identity, Problem> {
    let text = |claim: &str| {
        let missing = || Problem::Misconfigured(format!("the provider gives no `{claim}`"));
        claims[claim].as_str().map(str::to_owned).ok_or_else(missing)
    };
    let user = text(&settings.user_claim)?;
    let address = verified_address(settings, claims, None);
    check_name(settings, &user, claims, address.as_deref())?;
    check_not_reserved(settings, &user)?;
    if !settings.allowed_domains.is_empty() {
        text(EMAIL)?;
    }
    check_domain(settings, &user, address.as_deref())?;
    let account = Account {
        issuer: settings.issuer.clone(),
        claim: Some(settings.subject_claim.clone()).filter(|claim| claim != "sub"),
        id: text(&settings.subject_claim)?,
    };
    Ok(Identity { membership: membership(settings, &user, claims)?, user, account })
}

/// The user's address, if the provider has verified it. `earlier` is the address that the provider
/// verified before, which stands unless these claims contradict it.
pub(super) fn verified_address(
    settings: &SignOnSettings,
    claims: &Value,
    earlier: Option<&str>,
) -> Option<String> {
    let address = claims[EMAIL].as_str().or(earlier)?;
    let by_default = settings.trust_unverified_email || Some(address) == earlier;
    claims[EMAIL_VERIFIED].as_bool().unwrap_or(by_default).then(|| address.into())
}

/// Whether the provider says itself that it has verified the address, so that it need not be trusted.
pub(super) fn vouches_for_address(claims: &Value) -> bool {
    claims[EMAIL_VERIFIED] == true
}

/// Fails if the claims give the account another name than `user`, or if the name is an unverified address.
pub(super) fn check_name(
    settings: &SignOnSettings,
    user: &str,
    claims: &Value,
    verified_address: Option<&str>,
) -> Result<(), Problem> {
    let name = claims[&settings.user_claim].as_str();
    let reason = if let Some(name) = name.filter(|name| !is_same_user(name, user)) {
        format!("the provider now calls {user} {name}")
    } else if settings.user_claim == EMAIL && verified_address.is_none() {
        format!("the provider does not say that it has verified the address {user}")
    } else {
        return Ok(());
    };
    Err(Problem::Refused(reason))
}

pub(super) fn check_domain(
    settings: &SignOnSettings,
    user: &str,
    verified_address: Option<&str>,
) -> Result<(), Problem> {
    let domain = verified_address.and_then(|address| Some(address.rsplit_once('@')?.1));
    let is_at = |allowed: &String| domain.is_some_and(|it| it.eq_ignore_ascii_case(allowed));
    if settings.allowed_domains.is_empty() || settings.allowed_domains.iter().any(is_at) {
        return Ok(());
    }
    Err(Problem::Refused(format!("{user} has no verified address at one of the allowed domains")))
}

fn check_group(settings: &SignOnSettings, user: &str, groups: &[String]) -> Result<(), Problem> {
    match settings.required_group.as_ref().filter(|required| !groups.contains(required)) {
        Some(required) => Err(Problem::Refused(format!("{user} is not in the group {required}"))),
        None => Ok(()),
    }
}

/// Whether an account at the provider could have this name. Any other name is a service's.
pub(super) fn could_sign_on_as(settings: &SignOnSettings, name: &str) -> bool {
    !is_declared_service(settings, name) && (settings.user_claim != EMAIL || name.contains('@'))
}

pub(super) fn is_declared_service(settings: &SignOnSettings, name: &str) -> bool {
    name.starts_with(SERVICE_PREFIX) || settings.services.iter().any(|it| is_same_user(it, name))
}

pub(super) fn check_not_reserved(settings: &SignOnSettings, user: &str) -> Result<(), Problem> {
    match could_sign_on_as(settings, user) {
        true => Ok(()),
        false => Err(Problem::Refused(format!("the name {user} is reserved for a service"))),
    }
}

/// A user whose groups are known only in part is refused, and not let in with fewer rights.
pub(super) fn membership(
    settings: &SignOnSettings,
    user: &str,
    claims: &Value,
) -> Result<Membership, Problem> {
    let listed = &claims[&settings.groups_claim];
    // Entra sends one of these in place of the groups of a user who has over 200.
    let are_elsewhere = !claims["_claim_names"][&settings.groups_claim].is_null()
        || (settings.groups_claim == "groups" && claims["hasgroups"] == true);
    let groups = listed.as_array().map_or(std::slice::from_ref(listed), Vec::as_slice);
    if (listed.is_null() && are_elsewhere) || groups.len() > GROUPS_MAX {
        return Err(Problem::Refused(format!(
            "{user} is in too many groups for a token to list; an operator must have the provider \
             send only the groups that are assigned to this application, or its roles"
        )));
    }
    let mut groups = Vec::from_iter(groups.iter().flat_map(Value::as_str).map(str::to_owned));
    groups.sort();
    membership_of(settings, user, groups)
}

/// What these groups give a user under the present settings.
pub(super) fn membership_of(
    settings: &SignOnSettings,
    user: &str,
    groups: Vec<String>,
) -> Result<Membership, Problem> {
    check_group(settings, user, &groups)?;
    let administrator = settings.administrator_group.iter().any(|it| groups.contains(it));
    Ok(Membership { groups, administrator })
}

/// Whether [`identify`] would miss a claim that the user info may have.
pub(super) fn are_incomplete(settings: &SignOnSettings, claims: &Value) -> bool {
    let needs_address = settings.user_claim == EMAIL || !settings.allowed_domains.is_empty();
    let address = [EMAIL, EMAIL_VERIFIED].into_iter().filter(|_| needs_address);
    let wanted = [&*settings.user_claim, &settings.subject_claim, &settings.groups_claim];
    wanted.into_iter().chain(address).any(|claim| claims[claim].is_null())
}

pub(super) fn add_user_info(claims: &mut Value, mut info: Value) {
    // An address and the word that it is verified count only if they come together.
    if claims[EMAIL].is_null() {
        claims[EMAIL_VERIFIED] = Value::Null;
    } else if info[EMAIL] != claims[EMAIL] {
        info[EMAIL_VERIFIED] = Value::Null;
    }
    for (name, value) in info.as_object().into_iter().flatten() {
        if claims[name].is_null() {
            claims[name] = value.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn settings() -> SignOnSettings {
        let settings = json!({"issuer": "https://id.example", "client_id": "contrail",
            "required_group": "staff", "administrator_group": "sre"});
        serde_json::from_value(settings).unwrap()
    }

    #[test]
    fn groups_decide_who_gets_in_and_who_administers() {
        let administers = |groups: Value| {
            let membership = membership(&settings(), "ann", &json!({"groups": groups}));
            membership.map(|it| it.administrator).ok()
        };
        assert_eq!(administers(json!(["staff", "sre"])), Some(true));
        assert_eq!(administers(json!("staff")), Some(false));
        assert_eq!(administers(json!(["sre"])), None);
        assert_eq!(administers(json!(vec!["staff"; GROUPS_MAX + 1])), None);
    }

    #[test]
    fn only_a_verified_address_at_an_allowed_domain_gets_in() {
        let (allowed_domains, user_claim) = (vec!["Example.com".into()], "upn".into());
        let settings = SignOnSettings { allowed_domains, user_claim, ..settings() };
        let gets_in = |user: &str, email: &str, verified: bool| {
            let claims = json!({"sub": "1", "upn": user, "email": email,
                "email_verified": verified, "groups": "staff"});
            identify(&settings, &claims).is_ok()
        };
        assert!(gets_in("ann", "ann@example.COM", true));
        assert!(!gets_in("ann", "ann@example.com", false));
        assert!(!gets_in("service:ann", "ann@example.com", true));
        for address in ["ann@notexample.com", "ann@example.com@other.org", "example.com"] {
            assert!(!gets_in("ann@example.com", address, true), "{address}");
        }
    }

    #[test]
    fn an_address_counts_only_if_the_provider_says_that_it_is_verified() {
        let gets_in = |settings: &SignOnSettings, verified: Value, info: Value| {
            let mut claims =
                json!({"sub": "1", "email": "a@b", "email_verified": verified, "groups": "staff"});
            add_user_info(&mut claims, info);
            identify(settings, &claims).is_ok()
        };
        let (usual, no_more) = (settings(), || json!({"sub": "1"}));
        assert!(gets_in(&usual, json!(true), no_more()));
        assert!(!gets_in(&usual, json!(false), no_more()));
        assert!(!gets_in(&usual, Value::Null, no_more()));
        let verifying = |email| json!({"sub": "1", "email": email, "email_verified": true});
        assert!(gets_in(&usual, Value::Null, verifying("a@b")));
        assert!(!gets_in(&usual, Value::Null, verifying("c@d")));

        let trusting = SignOnSettings { trust_unverified_email: true, ..settings() };
        assert!(gets_in(&trusting, Value::Null, no_more()));
        assert!(!gets_in(&trusting, json!(false), no_more()));
    }
}
