//! Passes a member's metrics on to Prometheus.
//!
//! Etcd serves them either with no TLS, or only to a certificate that opens all its data too. So
//! the supervisor serves them on a port of its own, for a token that is good for nothing else.

use std::io::{BufRead, BufReader, Read};
use std::time::Duration;

use anyhow::Result;
use contrail_settings::Secret;

use crate::cluster_file::Port;
use crate::listener::{Listener, Stream};
use crate::process::Process;
use crate::tls;

const REQUEST_BYTES_MAX: u64 = 16 << 10;
const FETCH_LIMIT: Duration = Duration::from_secs(5);

/// It comes from the store's key, which every host config has, and does not give that key away.
pub(crate) fn token(store_key: &Secret) -> Secret {
    let key =
        blake3::derive_key("Contrail: the token for etcd's metrics", store_key.reveal().as_bytes());
    Secret::new(blake3::Hash::from_bytes(key).to_hex().as_str())
}

/// Whatever the path, a request gets the metrics. Nothing of it reaches etcd.
pub(super) fn serve(process: &Process) -> Result<Listener> {
    let (host, files) = (process.host(), process.config.tls_files());
    let (http, url) =
        (tls::https_client(&files, FETCH_LIMIT)?, host.url(Port::EtcdClient) + "/metrics");
    let expected = token(&process.config.identity.store_key).hash();
    Listener::open(host.listen(Port::EtcdMetrics), tls::server(&files)?, move |stream| {
        if read_token(stream)?.hash() != expected {
            return Ok(response("401 Unauthorized", ""));
        }
        let fetched = http.get(&url).send().and_then(|reply| reply.error_for_status()?.text());
        Ok(match fetched {
            Ok(metrics) => response("200 OK", &metrics),
            Err(_) => response("503 Service Unavailable", ""),
        })
    })
}

/// Reads a request's head. The token is empty if it has none.
fn read_token(stream: &mut Stream) -> Result<Secret> {
    let mut token = Secret::default();
    for line in BufReader::new(stream.take(REQUEST_BYTES_MAX)).lines() {
        let line = line?;
        match line.split_once(':') {
            Some((name, value)) if name.eq_ignore_ascii_case("authorization") => {
                token = Secret::new(value.trim().trim_start_matches("Bearer "));
            }
            None if line.is_empty() => break,
            _ => {}
        }
    }
    Ok(token)
}

fn response(status: &str, body: &str) -> Vec<u8> {
    let headers = "Content-Type: text/plain; version=0.0.4\r\nConnection: close";
    format!("HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).into()
}
