//! What real S3 services and the proxies before them answer, played by a mock on loopback.

use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::Router;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use contrail_settings::{Durability, Secret, StoreCredentials, StoreSettings};
use contrail_store::{Gateways, STORE_DEADLINE};
use futures::TryStreamExt;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use tokio::net::TcpListener;

const TEMPORARY_KEYS: &str = r#"{"AccessKeyId": "temporary", "SecretAccessKey": "secret",
    "Token": "session", "Expiration": "2999-01-01T00:00:00Z"}"#;
const LISTING: &str = "<ListBucketResult><Contents><Key>a</Key><Size>1</Size>\
    <LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";

struct Mock {
    url: String,
    requests: Arc<Mutex<Vec<Parts>>>,
}

#[tokio::test]
async fn a_404_without_no_such_key_is_the_gateways_fault_for_every_method() {
    let sound = Mock::start(|request, _| Some(object(request))).await;
    for body in ["404 page not found", "<Error><Code>NoSuchBucket</Code></Error>"] {
        let broken = Mock::start(move |_, _| Some(refusal(404, body))).await;
        let store = || Gateways::connect(&settings(&[&broken, &sound])).unwrap();
        let path = "a".into();
        assert_eq!(store().get(&path).await.unwrap().bytes().await.unwrap(), "x");
        assert_eq!(store().head(&path).await.unwrap().size, 1);
        assert_eq!(store().list(None).try_collect::<Vec<_>>().await.unwrap().len(), 1);
        assert_eq!(store().list_with_delimiter(None).await.unwrap().objects.len(), 1);
        store().put(&path, "x".into()).await.unwrap();
        store().delete(&path).await.unwrap();
        assert_eq!(sound.take_requests().last().unwrap().method, Method::DELETE);
    }
}

#[tokio::test]
async fn a_lone_endpoint_is_asked_again_until_its_bucket_is_back() {
    let mock = Mock::start(|request, earlier| match earlier {
        0..3 => Some(refusal(404, "<Error><Code>NoSuchBucket</Code></Error>")),
        _ => Some(object(request)),
    });
    assert_eq!(mock.await.connect().head(&"a".into()).await.unwrap().size, 1);
}

#[tokio::test]
async fn no_such_key_is_believed() {
    let mock = Mock::start(|_, _| Some(refusal(404, "<Error><Code>NoSuchKey</Code></Error>")));
    let (store, path) = (mock.await.connect(), "a".into());
    assert!(matches!(store.get(&path).await, Err(Error::NotFound { .. })));
    assert!(matches!(store.head(&path).await, Err(Error::NotFound { .. })));
    store.delete(&path).await.unwrap();
    assert!(store.answers_probe(0).await);
    assert_eq!(store.failovers(), 0);
}

#[tokio::test]
async fn a_silent_request_to_a_lone_endpoint_is_hedged() {
    let store =
        Mock::start(|request, earlier| (earlier > 0).then(|| object(request))).await.connect();
    assert_eq!(store.get(&"a".into()).await.unwrap().bytes().await.unwrap(), "x");
    assert_eq!(store.failovers(), 0);
}

#[tokio::test]
async fn throttling_is_waited_out_and_makes_no_gateway_a_suspect() {
    for status in [429, 503] {
        let mock = Mock::start(move |request, earlier| match earlier {
            0..3 => Some(refusal(status, "<Error><Code>SlowDown</Code></Error>")),
            _ => Some(object(request)),
        });
        let store = mock.await.connect();
        store.get(&"a".into()).await.unwrap();
        assert_eq!(store.failovers(), 0);
    }
}

#[tokio::test]
async fn a_403_is_reported_as_such_once_every_gateway_gives_it() {
    let denying = Mock::start(|_, _| Some(refusal(403, "<Code>InvalidAccessKeyId</Code>"))).await;
    let start = Instant::now();
    let message = denying.connect().get(&"a".into()).await.unwrap_err().to_string();
    assert!(start.elapsed() < STORE_DEADLINE / 2 && denying.take_requests().len() < 10);
    assert!(message.contains("credentials") && message.contains("InvalidAccessKeyId"), "{message}");

    let sound = Mock::start(|request, _| Some(object(request))).await;
    Gateways::connect(&settings(&[&denying, &sound])).unwrap().get(&"a".into()).await.unwrap();
}

#[tokio::test]
async fn a_store_that_refuses_only_writes_counts_as_refusing_until_it_takes_one() {
    let mock = Mock::start(|request, _| match request.uri.path().ends_with("/refused") {
        true if request.method == Method::PUT => Some(refusal(403, "<Code>AccessDenied</Code>")),
        _ => Some(object(request)),
    });
    let store = mock.await.connect();
    store.put(&"refused".into(), "x".into()).await.unwrap_err();
    store.get(&"a".into()).await.unwrap();
    assert!(store.is_denied());
    store.put(&"a".into(), "x".into()).await.unwrap();
    assert!(!store.is_denied());
}

#[tokio::test]
async fn temporary_keys_come_from_variables_a_pods_agent_or_an_instance() {
    let store = Mock::start(|request, _| Some(object(request))).await;
    let issuer = Mock::start(|request, _| match request.uri.path() {
        "/latest/api/token" | "/latest/meta-data/iam/security-credentials/" => {
            Some("role".into_response())
        }
        _ => Some(TEMPORARY_KEYS.into_response()),
    });
    let (issuer, token_file) = (issuer.await, tempfile::NamedTempFile::new().unwrap());
    let keys = [
        ("AWS_ACCESS_KEY_ID", "temporary"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
        ("AWS_SESSION_TOKEN", "session"),
    ];
    let pod = [
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &*issuer.url),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path().to_str().unwrap()),
    ];
    for (credentials, variables) in [
        (StoreCredentials::Environment, &keys[..]),
        (StoreCredentials::Environment, &pod),
        (StoreCredentials::Instance, &[]),
    ] {
        // Whatever goes wrong, the only metadata service that can be asked is the mock.
        let variables = [variables, &[("AWS_METADATA_ENDPOINT", &issuer.url)]].concat();
        let environment = |name: &str| Some(variables.iter().find(|pair| pair.0 == name)?.1.into());
        let settings = StoreSettings { credentials, ..settings(&[&store]) };
        Gateways::connect_in(&settings, &environment).unwrap().get(&"a".into()).await.unwrap();
        let headers = store.take_requests().remove(0).headers;
        assert!(headers["authorization"].to_str().unwrap().contains("Credential=temporary/"));
        assert_eq!(headers["x-amz-security-token"], "session");
    }
}

#[tokio::test]
async fn an_environment_that_names_no_credentials_is_refused() {
    let mock = Mock::start(|_, _| None).await;
    let settings =
        StoreSettings { credentials: StoreCredentials::Environment, ..settings(&[&mock]) };
    let environment = |name: &str| (name == "AWS_METADATA_ENDPOINT").then(|| mock.url.clone());
    let message = Gateways::connect_in(&settings, &environment).unwrap_err().to_string();
    assert!(message.contains("AWS_WEB_IDENTITY_TOKEN_FILE"), "{message}");
}

impl Mock {
    /// `reply` is told how many requests came earlier, and returns `None` to stay silent.
    async fn start(
        reply: impl Fn(&Parts, usize) -> Option<Response> + Clone + Send + Sync + 'static,
    ) -> Mock {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mock = Mock { url, requests: Arc::default() };
        let requests = mock.requests.clone();
        let handler = move |request: Parts| {
            let mut requests = requests.lock().unwrap();
            let response = reply(&request, requests.len());
            requests.push(request);
            async {
                match response {
                    Some(response) => response,
                    None => std::future::pending().await,
                }
            }
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(handler)).into_future());
        mock
    }

    fn connect(&self) -> Gateways {
        Gateways::connect(&settings(&[self])).unwrap()
    }

    fn take_requests(&self) -> Vec<Parts> {
        std::mem::take(&mut self.requests.lock().unwrap())
    }
}

fn settings(mocks: &[&Mock]) -> StoreSettings {
    StoreSettings {
        endpoints: mocks.iter().map(|mock| mock.url.clone()).collect(),
        bucket: "bucket".into(),
        region: "region".into(),
        credentials: StoreCredentials::Keys,
        access_key: "key".into(),
        secret_key: Secret::new("secret"),
        ca: None,
        durability: Durability::Vouched,
    }
}

/// Answers as a bucket whose one object holds "x".
fn object(request: &Parts) -> Response {
    let headers = [("etag", "1"), ("last-modified", "Wed, 01 Jan 2020 00:00:00 GMT")];
    if request.headers.contains_key("range") {
        let range = [("content-range", "bytes 0-0/1")];
        return (StatusCode::PARTIAL_CONTENT, headers, range, "x").into_response();
    }
    (headers, if request.uri.query().is_some() { LISTING } else { "x" }).into_response()
}

fn refusal(status: u16, body: &'static str) -> Response {
    (StatusCode::from_u16(status).unwrap(), body).into_response()
}
