//! The connections to a cluster, which carry a token and trust an authority.

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use contrail_settings::ClientSettings;
use rand::seq::SliceRandom;
use reqwest::Certificate;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};

use crate::Error;
use crate::failover::describe;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PING_INTERVAL: Duration = Duration::from_millis(400);
pub(crate) const PING_TIMEOUT: Duration = Duration::from_millis(1200);
/// A ping waits behind the uploads on its connection, so it needs longer there.
const BULK_PING_TIMEOUT: Duration = Duration::from_secs(8);
/// On a thin link it may wait behind a whole window of an answer.
const THIN_PING_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(crate) struct Connections {
    /// The `client.toml` from which a new token, authority or list of nodes may come.
    file: Option<PathBuf>,
    current: Mutex<Pools>,
}

#[derive(Debug)]
struct Pools {
    settings: ClientSettings,
    /// How often the settings have been replaced.
    generation: u64,
    /// In a random order, so that clients spread over the nodes. There is at least one.
    urls: Vec<String>,
    prompt: reqwest::Client,
    bulk: reqwest::Client,
    thin: reqwest::Client,
}

impl Connections {
    pub(crate) fn new(settings: &ClientSettings, file: Option<PathBuf>) -> Result<Self, Error> {
        Ok(Connections { file, current: Mutex::new(Pools::new(settings.clone(), 0)?) })
    }

    pub(crate) fn prompt(&self) -> reqwest::Client {
        self.current().prompt.clone()
    }

    pub(crate) fn bulk(&self) -> reqwest::Client {
        self.current().bulk.clone()
    }

    pub(crate) fn thin(&self) -> reqwest::Client {
        self.current().thin.clone()
    }

    pub(crate) fn node_count(&self) -> usize {
        self.current().urls.len()
    }

    /// Indices wrap around, so one that was chosen from an older list still names a node.
    pub(crate) fn url(&self, index: usize) -> String {
        let urls = &self.current().urls;
        urls[index % urls.len()].clone()
    }

    pub(crate) fn generation(&self) -> u64 {
        self.current().generation
    }

    /// Reads the file again, and says whether there are newer settings than those of `generation`.
    /// A file that is unusable may be half written, so the old settings stay.
    pub(crate) fn renew(&self, generation: u64) -> bool {
        let mut current = self.current();
        if let Some(Ok(settings)) = self.file.as_deref().map(ClientSettings::load)
            && settings != current.settings
            && let Ok(pools) = Pools::new(settings, current.generation + 1)
        {
            *current = pools;
        }
        current.generation > generation
    }

    fn current(&self) -> MutexGuard<'_, Pools> {
        self.current.lock().expect("no holder panics")
    }
}

impl Pools {
    fn new(settings: ClientSettings, generation: u64) -> Result<Pools, Error> {
        if settings.nodes.is_empty() {
            return Err(Error::Settings("no node is listed".into()));
        }
        let mut urls: Vec<String> =
            settings.nodes.iter().map(|url| url.trim_end_matches('/').into()).collect();
        urls.shuffle(&mut rand::rng());
        let (prompt, bulk) = (pool(&settings, PING_TIMEOUT)?, pool(&settings, BULK_PING_TIMEOUT)?);
        let thin = pool(&settings, THIN_PING_TIMEOUT)?;
        Ok(Pools { settings, generation, urls, prompt, bulk, thin })
    }
}

fn pool(settings: &ClientSettings, ping_timeout: Duration) -> Result<reqwest::Client, Error> {
    let mut bearer =
        HeaderValue::try_from(format!("Bearer {}", settings.token.reveal())).map_err(|_| {
            Error::Settings(
                "the token contains an invalid character; check that it was copied correctly"
                    .into(),
            )
        })?;
    bearer.set_sensitive(true);
    let unusable = |error| Error::Settings(describe(error));
    reqwest::Client::builder()
        .tls_certs_only(
            Certificate::from_pem_bundle(settings.ca_certificate.as_bytes()).map_err(unusable)?,
        )
        .https_only(true)
        .no_proxy()
        .user_agent(concat!("contrail/", env!("CARGO_PKG_VERSION")))
        .default_headers(HeaderMap::from_iter([(AUTHORIZATION, bearer)]))
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_prior_knowledge()
        .http2_initial_stream_window_size(4 << 20)
        .http2_initial_connection_window_size(1 << 30)
        .http2_keep_alive_interval(PING_INTERVAL)
        .http2_keep_alive_timeout(ping_timeout)
        .build()
        .map_err(unusable)
}
