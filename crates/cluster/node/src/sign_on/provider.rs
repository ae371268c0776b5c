//! The calls to the provider. `openidconnect` makes them, and checks the replies.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use contrail_api::{DeviceAuthorization, SignOnGrant, SignOnProvider};
use contrail_settings::SignOnSettings;
use openidconnect::core::{
    self as oidc, CoreClient, CoreDeviceAuthorizationResponse, CoreGenderClaim, CoreIdToken,
    CoreIdTokenVerifier, CoreJsonWebKeySet, CoreTokenResponse,
};
use openidconnect::{
    AccessToken, AuthType, AuthorizationCode, ClientId, ClientSecret, DeviceAuthorizationUrl,
    DiscoveryError, EndpointMaybeSet, EndpointNotSet, EndpointSet, ErrorResponseType, IssuerUrl,
    Nonce, OAuth2TokenResponse, PkceCodeVerifier, RefreshToken, RequestTokenError, Scope,
    StandardErrorResponse, SubjectIdentifier, TokenResponse, UserInfoClaims, UserInfoError,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Problem;
use super::claims::{self, Identity, Membership};
use super::transport::Transport;

/// How long a read is repeated once the code is spent. With one more call, a client still waits.
const INSIST_FOR: Duration = Duration::from_secs(4);
const REPEAT_AFTER: Duration = Duration::from_millis(500);
const METADATA_KEPT_FOR: Duration = Duration::from_secs(300);
/// How far a node's clock may be ahead of the provider's, beyond an ID token's lifetime.
const CLOCK_LEEWAY: Duration = Duration::from_secs(60);
/// The scope that asks for a refresh token.
const OFFLINE_ACCESS: &str = "offline_access";

pub(super) struct Provider {
    pub(super) settings: SignOnSettings,
    issuer: IssuerUrl,
    for_sign_ons: Transport,
    /// Apart, so that strangers who flood the sign-on cannot make the provider seem down.
    for_rechecks: Transport,
    metadata: moka::future::Cache<(), Metadata>,
}

pub(super) enum Redemption {
    Confirmed(Box<Confirmation>),
    Pending { slow_down: bool },
}

pub(super) struct Confirmation {
    pub(super) identity: Identity,
    /// `None` if this provider cannot be asked about the user again.
    pub(super) grant: Option<Grant>,
    pub(super) session_seconds: u64,
}

/// What it takes to ask the provider about a user again.
#[derive(Serialize, Deserialize)]
pub(super) struct Grant {
    issuer: IssuerUrl,
    flow: Flow,
    client_id: ClientId,
    subject: SubjectIdentifier,
    credential: Credential,
    /// Whether the user info has ever listed the user's groups. If it then lists none, there are none.
    has_user_info_told_groups: bool,
    /// Only the first ID token has the groups, so a later one that lists none says nothing.
    #[serde(default)]
    do_refreshes_omit_groups: bool,
    /// The address that the provider last said it has verified. Not every recheck repeats it.
    #[serde(default)]
    verified_address: Option<String>,
    /// The provider never said so, and the address counts only while `trust_unverified_email` is set.
    #[serde(default)]
    is_address_only_trusted: bool,
    /// The settings `user_claim` and `groups_claim`, by which the session got its name and groups.
    #[serde(default)]
    claim_names: Option<[String; 2]>,
}

#[derive(Serialize, Deserialize)]
enum Credential {
    Refresh(RefreshToken),
    /// For the user info endpoint, if the provider gave no refresh token.
    Access(AccessToken),
}

/// A series of calls as one of our clients.
struct Exchange<'a> {
    flow: Flow,
    metadata: Metadata,
    client: Client,
    transport: &'a Transport,
}

/// How a user signs on. Each flow may have a client of its own at the provider.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Flow {
    Browser,
    Device,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct DeviceMetadata {
    device_authorization_endpoint: Option<DeviceAuthorizationUrl>,
}

/// The settings may name any claim.
#[derive(Debug, Serialize, Deserialize)]
struct OtherClaims {
    #[serde(flatten)]
    by_name: serde_json::Map<String, Value>,
}

impl openidconnect::AdditionalProviderMetadata for DeviceMetadata {}
impl openidconnect::AdditionalClaims for OtherClaims {}

type Client = CoreClient<
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;
type IdToken = openidconnect::IdToken<
    OtherClaims,
    CoreGenderClaim,
    oidc::CoreJweContentEncryptionAlgorithm,
    oidc::CoreJwsSigningAlgorithm,
>;
type Metadata = openidconnect::ProviderMetadata<
    DeviceMetadata,
    oidc::CoreAuthDisplay,
    oidc::CoreClientAuthMethod,
    oidc::CoreClaimName,
    oidc::CoreClaimType,
    oidc::CoreGrantType,
    oidc::CoreJweContentEncryptionAlgorithm,
    oidc::CoreJweKeyManagementAlgorithm,
    oidc::CoreJsonWebKey,
    oidc::CoreResponseMode,
    oidc::CoreResponseType,
    oidc::CoreSubjectIdentifierType,
>;

impl Provider {
    /// This calls nobody, so a node starts while the provider is down.
    pub(super) fn new(settings: SignOnSettings) -> anyhow::Result<Provider> {
        let issuer = IssuerUrl::new(settings.issuer.clone()).context("`access.sign_on.issuer`")?;
        let authority = settings.authority().map_err(anyhow::Error::msg)?;
        let transport = || Transport::new(&issuer, authority.as_deref());
        Ok(Provider {
            for_sign_ons: transport()?,
            for_rechecks: transport()?,
            metadata: moka::future::Cache::builder().time_to_live(METADATA_KEPT_FOR).build(),
            settings,
            issuer,
        })
    }

    pub(super) async fn describe(&self) -> Result<SignOnProvider, Problem> {
        let metadata = self.metadata().await?;
        let mut endpoint = metadata.authorization_endpoint().url().clone();
        for (name, value) in &self.settings.authorization_parameters {
            endpoint.query_pairs_mut().append_pair(name, value);
        }
        Ok(SignOnProvider {
            authorization_endpoint: endpoint.into(),
            client_id: self.settings.client_id.clone(),
            scope: self.scope(&metadata),
        })
    }

    pub(super) async fn authorize_device(&self) -> Result<DeviceAuthorization, Problem> {
        let Exchange { metadata, client, transport, .. } =
            self.exchange(Flow::Device, &self.for_sign_ons).await?;
        let endpoint = metadata.additional_metadata().device_authorization_endpoint.clone();
        let endpoint = endpoint.ok_or_else(|| misconfigured("the provider has no device codes"))?;
        let client = client.set_device_authorization_url(endpoint).disable_openid_scope();
        let request = client.exchange_device_code().add_scope(Scope::new(self.scope(&metadata)));
        let reply: CoreDeviceAuthorizationResponse =
            request.request_async(transport).await.map_err(classify)?;
        serde_json::from_value(json!(reply)).map_err(Problem::no_answer)
    }

    pub(super) async fn redeem(&self, grant: SignOnGrant) -> Result<Redemption, Problem> {
        match grant {
            SignOnGrant::DeviceCode(code) => self.poll_device(code).await,
            SignOnGrant::AuthorizationCode { code, code_verifier, redirect_uri } => {
                let exchange = self.exchange(Flow::Browser, &self.for_sign_ons).await?;
                let request = (exchange.client.exchange_code(AuthorizationCode::new(code)))
                    .map_err(misconfigured)?
                    .set_pkce_verifier(PkceCodeVerifier::new(code_verifier))
                    .add_extra_param("redirect_uri", redirect_uri);
                let tokens = request.request_async(exchange.transport).await.map_err(classify)?;
                self.confirm(&exchange, tokens).await
            }
        }
    }

    /// Asks whether the provider still accepts the user, under that name. The groups are the earlier ones
    /// unless it tells them. The provider may replace the refresh token, so keep `grant` even after an error.
    pub(super) async fn recheck(
        &self,
        user: &str,
        earlier_groups: &[String],
        grant: &mut Grant,
    ) -> Result<Membership, Problem> {
        let exchange = self.exchange(grant.flow, &self.for_rechecks).await?;
        if grant.issuer != self.issuer
            || grant.client_id != *exchange.client.client_id()
            || *grant.claim_names.get_or_insert_with(|| self.claim_names()) != self.claim_names()
        {
            return Err(Problem::Refused("the cluster's sign-on has been changed".into()));
        }
        let (claims, has_id_token) = self.current_claims(&exchange, grant).await?;
        // The address, or the settings that admitted the user, may have changed since the sign-on.
        let earlier = grant.verified_address.as_deref();
        let still_counts = self.settings.trust_unverified_email || !grant.is_address_only_trusted;
        let address =
            claims::verified_address(&self.settings, &claims, earlier.filter(|_| still_counts));
        claims::check_name(&self.settings, user, &claims, address.as_deref())?;
        claims::check_domain(&self.settings, user, address.as_deref())?;
        grant.is_address_only_trusted = !claims::vouches_for_address(&claims)
            && (grant.is_address_only_trusted || address.as_deref() != earlier);
        grant.verified_address = address;
        // Some providers tell the groups only in ID tokens.
        grant.has_user_info_told_groups |= !has_id_token && self.lists_groups(&claims);
        grant.do_refreshes_omit_groups &= !self.lists_groups(&claims);
        let knows_groups =
            (has_id_token && !grant.do_refreshes_omit_groups) || grant.has_user_info_told_groups;
        if knows_groups {
            claims::membership(&self.settings, user, &claims)
        } else {
            claims::membership_of(&self.settings, user, earlier_groups.into())
        }
    }

    /// Also says whether they came with an ID token.
    async fn current_claims(
        &self,
        exchange: &Exchange<'_>,
        grant: &mut Grant,
    ) -> Result<(Value, bool), Problem> {
        let (claims, has_id_token) = match &mut grant.credential {
            Credential::Access(token) => (exchange.user_info(token, &grant.subject).await?, false),
            Credential::Refresh(token) => {
                let request =
                    exchange.client.exchange_refresh_token(token).map_err(misconfigured)?;
                let tokens = request.request_async(exchange.transport).await.map_err(classify)?;
                if let Some(replacement) = tokens.refresh_token() {
                    *token = replacement.clone();
                }
                match tokens.id_token() {
                    Some(_) => (self.claims_of(exchange, &tokens).await?, true),
                    None => {
                        (exchange.user_info(tokens.access_token(), &grant.subject).await?, false)
                    }
                }
            }
        };
        if has_id_token && subject_of(&claims) != grant.subject {
            return Err(Problem::Refused("the provider describes another user".into()));
        }
        Ok((claims, has_id_token))
    }

    /// The library polls in a loop, but here each poll is a request of its own, to any node. So the
    /// loop is left at its first pause, whose length tells what the provider said.
    async fn poll_device(&self, code: String) -> Result<Redemption, Problem> {
        const INTERVAL_SECONDS: u64 = 1;
        // RFC 8628 adds five seconds for each `slow_down`.
        const SLOWED_SECONDS: u64 = INTERVAL_SECONDS + 5;
        let exchange = self.exchange(Flow::Device, &self.for_sign_ons).await?;
        let device = json!({"device_code": code, "interval": INTERVAL_SECONDS, "expires_in": 60,
            "user_code": "", "verification_uri": self.issuer});
        let device: CoreDeviceAuthorizationResponse =
            serde_json::from_value(device).expect("every field is given");
        let (pauses, mut paused) = tokio::sync::mpsc::unbounded_channel();
        let pause = |length: Duration| {
            _ = pauses.send(length.as_secs());
            std::future::pending()
        };
        let poll = exchange.client.exchange_device_access_token(&device).map_err(misconfigured)?;
        let tokens = tokio::select! {
            tokens = poll.request_async(exchange.transport, pause, None) => tokens.map_err(classify)?,
            seconds = paused.recv() => return match seconds {
                Some(INTERVAL_SECONDS) => Ok(Redemption::Pending { slow_down: false }),
                Some(SLOWED_SECONDS) => Ok(Redemption::Pending { slow_down: true }),
                _ => Err(Problem::NoAnswer),
            },
        };
        self.confirm(&exchange, tokens).await
    }

    /// A session lasts only as long as the provider can be asked about it.
    async fn confirm(
        &self,
        exchange: &Exchange<'_>,
        tokens: CoreTokenResponse,
    ) -> Result<Redemption, Problem> {
        let claims = self.claims_of(exchange, &tokens).await?;
        let identity = claims::identify(&self.settings, &claims)?;
        let (credential, seconds) = match tokens.refresh_token() {
            Some(token) => (Some(Credential::Refresh(token.clone())), None),
            None if exchange.client.user_info_url().is_some() => (
                Some(Credential::Access(tokens.access_token().clone())),
                tokens.expires_in().map(|lifetime| lifetime.as_secs()),
            ),
            None => (None, Some(self.settings.recheck_seconds.get().into())),
        };
        let session_seconds = self.settings.session_seconds.min(seconds.unwrap_or(u64::MAX));
        if session_seconds < self.settings.session_seconds {
            tracing::warn!(
                session_seconds,
                "the provider gave no refresh token, so a session is short"
            );
        }
        let has_user_info_told_groups = self.lists_groups(&claims)
            && (exchange.user_info(tokens.access_token(), &subject_of(&claims)).await)
                .is_ok_and(|info| self.lists_groups(&info));
        let mut grant = credential.map(|credential| Grant {
            issuer: self.issuer.clone(),
            flow: exchange.flow,
            client_id: exchange.client.client_id().clone(),
            subject: subject_of(&claims),
            credential,
            has_user_info_told_groups,
            do_refreshes_omit_groups: false,
            verified_address: claims::verified_address(&self.settings, &claims, None),
            is_address_only_trusted: !claims::vouches_for_address(&claims),
            claim_names: Some(self.claim_names()),
        });
        // Later, a provider that never repeats the groups would look like one that has taken the last away.
        if self.lists_groups(&claims)
            && !has_user_info_told_groups
            && let Some(grant) = grant.as_mut().filter(|_| tokens.refresh_token().is_some())
            && let Ok((refreshed, _)) = self.current_claims(exchange, grant).await
        {
            grant.do_refreshes_omit_groups = !self.lists_groups(&refreshed);
        }
        Ok(Redemption::Confirmed(Box::new(Confirmation { identity, grant, session_seconds })))
    }

    async fn claims_of(
        &self,
        exchange: &Exchange<'_>,
        tokens: &CoreTokenResponse,
    ) -> Result<Value, Problem> {
        let id_token = tokens.id_token();
        let id_token = id_token.ok_or_else(|| misconfigured("the provider gives no ID token"))?;
        let mut claims = exchange.verify(id_token).await?;
        if claims::are_incomplete(&self.settings, &claims) {
            let info = exchange.user_info(tokens.access_token(), &subject_of(&claims)).await?;
            claims::add_user_info(&mut claims, info);
        }
        Ok(claims)
    }

    fn claim_names(&self) -> [String; 2] {
        [self.settings.user_claim.clone(), self.settings.groups_claim.clone()]
    }

    fn lists_groups(&self, claims: &Value) -> bool {
        !claims[&self.settings.groups_claim].is_null()
    }

    fn scope(&self, metadata: &Metadata) -> String {
        let scope = &self.settings.scope;
        let mut offered = metadata.scopes_supported().into_iter().flatten();
        let adds_offline_access = self.settings.offline_access
            && offered.any(|offered| **offered == OFFLINE_ACCESS)
            && !scope.split(' ').any(|named| named == OFFLINE_ACCESS);
        if adds_offline_access { format!("{scope} {OFFLINE_ACCESS}") } else { scope.clone() }
    }

    async fn exchange<'a>(
        &self,
        flow: Flow,
        transport: &'a Transport,
    ) -> Result<Exchange<'a>, Problem> {
        let (id, secret) = match (flow, &self.settings.device_client_id) {
            (Flow::Device, Some(id)) => (id, &self.settings.device_client_secret),
            _ => (&self.settings.client_id, &self.settings.client_secret),
        };
        let secret = secret.as_ref().map(|secret| ClientSecret::new(secret.reveal().into()));
        let metadata = self.metadata().await?;
        let client =
            Client::from_provider_metadata(metadata.clone(), ClientId::new(id.clone()), secret)
                .set_auth_type(AuthType::RequestBody);
        Ok(Exchange { flow, metadata, client, transport })
    }

    /// All callers share one discovery, so it must not queue behind strangers' calls.
    async fn metadata(&self) -> Result<Metadata, Problem> {
        let discover = async {
            let found = Metadata::discover_async(self.issuer.clone(), &self.for_rechecks).await;
            found.map_err(|error| match error {
                DiscoveryError::Validation(reason) => Problem::Misconfigured(reason),
                other => Problem::no_answer(other),
            })
        };
        self.metadata.try_get_with((), discover).await.map_err(Arc::unwrap_or_clone)
    }
}

impl Exchange<'_> {
    /// The claims of an ID token that the provider has signed for this client, and that is in date.
    async fn verify(&self, id_token: &CoreIdToken) -> Result<Value, Problem> {
        // The keys are read each time, so the provider may change them whenever it likes.
        let keys = insist(|| async {
            let keys = CoreJsonWebKeySet::fetch_async(self.metadata.jwks_uri(), self.transport);
            keys.await.map_err(Problem::no_answer)
        });
        let keys = keys.await?;
        let (client_id, issuer) = (self.client.client_id().clone(), self.metadata.issuer().clone());
        // A verifier for a public client accepts no signature by a shared secret.
        let verifier = CoreIdTokenVerifier::new_public_client(client_id, issuer, keys)
            .allow_any_alg()
            .set_other_audience_verifier_fn(|_| true)
            .set_time_fn(|| (SystemTime::now() - CLOCK_LEEWAY).into());
        // The token comes straight from the provider, and PKCE ties its code to the browser.
        let needs_no_nonce = |_: Option<&Nonce>| Ok(());
        let verify = || {
            let id_token: IdToken = id_token.to_string().parse()?;
            anyhow::Ok(serde_json::to_value(id_token.claims(&verifier, needs_no_nonce)?)?)
        };
        verify().map_err(|error| misconfigured(format!("the ID token is not valid: {error:#}")))
    }

    /// Empty if the provider has no such endpoint.
    async fn user_info(
        &self,
        token: &AccessToken,
        subject: &SubjectIdentifier,
    ) -> Result<Value, Problem> {
        insist(|| async {
            let Ok(request) = self.client.user_info(token.clone(), Some(subject.clone())) else {
                return Ok(json!({}));
            };
            let info: Result<UserInfoClaims<OtherClaims, CoreGenderClaim>, _> =
                request.request_async(self.transport).await;
            info.map(|info| json!(info)).map_err(|error| match error {
                UserInfoError::Response(status, ..)
                    if matches!(status.as_u16(), 400 | 401 | 403) =>
                {
                    Problem::Refused("the provider refuses to describe the user".into())
                }
                UserInfoError::ClaimsVerification(error) => misconfigured(error),
                other => Problem::no_answer(other),
            })
        })
        .await
    }
}

/// For a read after the code is spent, when the user's own repeat would be refused.
async fn insist<T, F>(read: impl Fn() -> F) -> Result<T, Problem>
where
    F: Future<Output = Result<T, Problem>>,
{
    let began = Instant::now();
    loop {
        match read().await {
            Err(Problem::NoAnswer) if began.elapsed() < INSIST_FOR => {}
            outcome => return outcome,
        }
        tokio::time::sleep(REPEAT_AFTER).await;
    }
}

fn classify<Code>(error: RequestTokenError<std::io::Error, StandardErrorResponse<Code>>) -> Problem
where
    Code: ErrorResponseType + AsRef<str> + std::fmt::Display + Send + Sync + 'static,
{
    let RequestTokenError::ServerResponse(reply) = &error else { return Problem::no_answer(error) };
    let code = reply.error().as_ref();
    let reason = format!("the provider says: {}", reply.error_description().map_or(code, |it| it));
    match code {
        "server_error" | "temporarily_unavailable" => Problem::no_answer(error),
        "invalid_client" => Problem::Misconfigured(reason),
        _ => Problem::Refused(reason),
    }
}

fn subject_of(verified_claims: &Value) -> SubjectIdentifier {
    SubjectIdentifier::new(verified_claims["sub"].as_str().expect("an ID token has one").into())
}

fn misconfigured(reason: impl ToString) -> Problem {
    Problem::Misconfigured(reason.to_string())
}
