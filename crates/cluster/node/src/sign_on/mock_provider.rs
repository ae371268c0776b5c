//! A provider on loopback that tests can steer. It accepts every code, and each refresh token once.
//! A device code that is a JSON object gives the claims of that one sign-on.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::{Form, Json};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};

pub(super) struct MockProvider(Arc<Mutex<State>>);

pub(super) struct State {
    pub(super) issuer: String,
    /// In the ID token and in the user info. They replace the usual ones.
    pub(super) claims: Value,
    /// These replace claims in the user info alone.
    pub(super) user_info: Value,
    /// These replace claims in refreshed ID tokens alone.
    pub(super) refreshed: Value,
    pub(super) is_user_disabled: bool,
    pub(super) is_down: bool,
    /// How long the token endpoint's reply takes, after it has spent the refresh token.
    pub(super) token_delay: Duration,
    pub(super) gives_refresh_tokens: bool,
    pub(super) has_user_info: bool,
    pub(super) signing_key: EncodingKey,
    /// Happens once, after a code has been brought.
    pub(super) fault: Option<Fault>,
    /// The form of each request to the token and device endpoints.
    pub(super) forms: Vec<HashMap<String, String>>,
    published_key: Jwk,
    unused_refresh_tokens: Vec<String>,
}

pub(super) struct Fault {
    pub(super) path: &'static str,
    pub(super) status: u16,
    pub(super) error: &'static str,
}

impl MockProvider {
    pub(super) async fn start() -> MockProvider {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let signing_key = generate_key();
        let state = Arc::new(Mutex::new(State {
            issuer: format!("http://{}", listener.local_addr().unwrap()),
            claims: json!({}),
            user_info: json!({}),
            refreshed: json!({}),
            is_user_disabled: false,
            is_down: false,
            token_delay: Duration::ZERO,
            gives_refresh_tokens: true,
            has_user_info: true,
            published_key: Jwk::from_encoding_key(&signing_key, Algorithm::ES256).unwrap(),
            signing_key,
            fault: None,
            forms: Vec::new(),
            unused_refresh_tokens: Vec::new(),
        }));
        let provider = MockProvider(state.clone());
        let reply = move |uri: Uri, headers: HeaderMap, Form(form)| async move {
            let bearer = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
            let code = bearer.and_then(|it| it.strip_prefix("Bearer access-")).unwrap_or_default();
            let reply = state.lock().unwrap().reply(uri.path(), code, form);
            let delay = state.lock().unwrap().token_delay;
            if uri.path() == "/token" {
                tokio::time::sleep(delay).await;
            }
            reply.map(Json).map_err(|(status, error)| {
                (StatusCode::from_u16(status).unwrap(), Json(json!({"error": error})))
            })
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(reply)).into_future());
        provider
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

/// An error has a status and a code.
type Reply = Result<Value, (u16, &'static str)>;

impl State {
    /// `code` is the device code for which the request's access token was issued.
    fn reply(&mut self, path: &str, code: &str, form: HashMap<String, String>) -> Reply {
        self.forms.extend(Some(form.clone()).filter(|form| !form.is_empty()));
        if let Some(fault) =
            self.fault.take_if(|fault| fault.path == path && !self.forms.is_empty())
        {
            return Err((fault.status, fault.error));
        }
        let issuer = &self.issuer;
        match path {
            _ if self.is_down => Err((503, "temporarily_unavailable")),
            "/keys" => Ok(json!({"keys": [self.published_key]})),
            "/user" if self.is_user_disabled => Err((401, "invalid_token")),
            "/user" => Ok(merged(self.user_claims(code), &self.user_info)),
            "/token" => self.issue_tokens(&form),
            "/device" => Ok(json!({"device_code": "code", "user_code": "ABCD",
                "verification_url": issuer, "expires_in": 600})),
            _ => Ok(json!({
                "issuer": issuer, "authorization_endpoint": format!("{issuer}/authorize"),
                "token_endpoint": format!("{issuer}/token"), "jwks_uri": format!("{issuer}/keys"),
                "device_authorization_endpoint": format!("{issuer}/device"),
                "userinfo_endpoint": self.has_user_info.then(|| format!("{issuer}/user")),
                "scopes_supported": self.gives_refresh_tokens.then_some(["offline_access"]),
                "response_types_supported": ["code"], "subject_types_supported": ["public"],
                "id_token_signing_alg_values_supported": ["ES256"],
            })),
        }
    }

    fn issue_tokens(&mut self, form: &HashMap<String, String>) -> Reply {
        let shown = form.get("refresh_token");
        if self.is_user_disabled || shown.is_some_and(|it| !self.unused_refresh_tokens.contains(it))
        {
            return Err((400, "invalid_grant"));
        }
        self.unused_refresh_tokens.retain(|unused| Some(unused) != shown);
        let refresh_token = format!("refresh-token-{}", self.forms.len());
        self.unused_refresh_tokens.push(refresh_token.clone());
        let envelope =
            json!({"iss": self.issuer, "aud": form["client_id"], "iat": 1, "exp": 1_u64 << 36});
        let code = form.get("device_code").map_or("", String::as_str);
        let claims = merged(envelope, &self.user_claims(code));
        let claims = if shown.is_some() { merged(claims, &self.refreshed) } else { claims };
        let id_token =
            jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &self.signing_key);
        Ok(json!({"id_token": id_token.unwrap(), "access_token": format!("access-{code}"),
            "token_type": "Bearer", "expires_in": 3600,
            "refresh_token": self.gives_refresh_tokens.then_some(refresh_token)}))
    }

    fn user_claims(&self, code: &str) -> Value {
        let usual = json!({"sub": "1", "email": "ann@example.com", "email_verified": true});
        merged(usual, &serde_json::from_str(code).unwrap_or_else(|_| self.claims.clone()))
    }
}

pub(super) fn generate_key() -> EncodingKey {
    let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    EncodingKey::from_ec_der(&pair.serialize_der())
}

pub(super) fn merged(mut object: Value, changes: &Value) -> Value {
    object.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    object
}
