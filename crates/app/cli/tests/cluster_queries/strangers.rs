//! Neither of a node's ports serves anyone without the right token or certificate.

use contrail_api::ErrorCode;
use contrail_client::Method;
use contrail_launcher::testing::TestCluster;
use contrail_settings::TlsFiles;
use reqwest::{Certificate, ClientBuilder, Identity, RequestBuilder, Response, StatusCode};
use serde_json::Value;

use crate::{
    api::{code, get},
    harness::{Site, eventually, within_limit},
};

#[tokio::test(flavor = "multi_thread")]
async fn strangers_are_refused() {
    let site = Site::start(2).await;
    every_route_but_the_probes_and_sign_on_needs_a_token(&site).await;
    a_revoked_token_stops_working_everywhere(&site).await;
    the_peer_port_needs_the_clusters_certificate(&site).await;
}

/// The routes come from the OpenAPI document, so a new one is checked too.
async fn every_route_but_the_probes_and_sign_on_needs_a_token(site: &Site) {
    let (url, http) = (&site.settings_for(0).nodes[0], trusting(site).build().unwrap());
    let document = get(&site.client, "/openapi.json").await.unwrap();
    let document: Value = serde_json::from_str(&document).unwrap();
    let mut open = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let request = || http.request(method.clone(), format!("{url}{path}"));
            let with_false_token = || request().bearer_auth("0".repeat(64));
            for response in [verdict(request).await, verdict(with_false_token).await] {
                if response.status() != StatusCode::UNAUTHORIZED {
                    open.push(path.as_str());
                }
            }
        }
    }
    open.dedup();
    assert_eq!(
        open,
        ["/healthz", "/readyz", "/v1/keep-alive", "/v1/sign-on", "/v1/sign-on/device"]
    );
    assert!(http.get(url.replace("https", "http") + "/healthz").send().await.is_err());
}

/// The first response that is not a 503, which a node gives while etcd is slow.
async fn verdict(build: impl Fn() -> RequestBuilder) -> Response {
    let ask = async {
        loop {
            let response = build().send().await.unwrap();
            if response.status() != StatusCode::SERVICE_UNAVAILABLE {
                return response;
            }
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    within_limit("a verdict", ask).await
}

async fn a_revoked_token_stops_working_everywhere(site: &Site) {
    let secret = site.ok("token issue ann", "").await;
    let ann = [0, 1].map(|node| site.through_as(node, secret.trim()));
    for client in &ann {
        client.cluster().await.unwrap();
        assert_eq!(code(client.tokens().await), ErrorCode::Forbidden);
        assert_eq!(code(client.empty_caches().await), ErrorCode::Forbidden);
    }
    let listed = site.ok("token list", "").await;
    assert!(!listed.contains(secret.trim()));
    // A request that had to be repeated may have issued a second token.
    let id = ann[0].session().await.unwrap().id;
    assert!(listed.lines().any(|line| line.starts_with(&id) && line.ends_with(" ann")), "{listed}");
    site.ok(&format!("token revoke {id}"), "").await;
    for client in &ann {
        eventually("the token is refused", async || client.cluster().await.is_err()).await;
        assert_eq!(code(client.cluster().await), ErrorCode::Unauthenticated);
    }
}

/// Any gRPC reply, even an error, shows that the caller got past TLS.
async fn the_peer_port_needs_the_clusters_certificate(site: &Site) {
    let settings = site.cluster.node_settings(0).unwrap();
    let gets_reply = async |scheme: &str, builder: ClientBuilder| {
        let url = format!("{scheme}://{}/contrail.v1.Peer/Inspect", settings.peer.advertise);
        let request = builder.http2_prior_knowledge().build().unwrap().post(url);
        request.header("content-type", "application/grpc").send().await.is_ok()
    };
    let holding = |files: &TlsFiles| {
        let pem = [&files.certificate, &files.key].map(|file| std::fs::read(file).unwrap());
        trusting(site).identity(Identity::from_pem(&pem.concat()).unwrap())
    };
    let elsewhere = tokio::task::block_in_place(|| TestCluster::etcd(1)).unwrap();
    assert!(gets_reply("https", holding(&site.cluster.node_settings(1).unwrap().tls)).await);
    assert!(!gets_reply("https", holding(&elsewhere.node_settings(0).unwrap().tls)).await);
    assert!(!gets_reply("https", trusting(site)).await);
    assert!(!gets_reply("http", trusting(site)).await);
}

pub(crate) fn trusting(site: &Site) -> ClientBuilder {
    let authority = Certificate::from_pem(site.settings_for(0).ca_certificate.as_bytes()).unwrap();
    ClientBuilder::new().tls_certs_only([authority]).no_proxy()
}
