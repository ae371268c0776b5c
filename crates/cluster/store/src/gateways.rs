//! One bucket, reached through several gateways.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::BytesMut;
use contrail_settings::StoreSettings;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{
    Certificate, ClientOptions, CopyOptions, Error, GetOptions, GetResult, GetResultPayload,
    ListResult, MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, RetryConfig,
};
use reqwest::Url;

use crate::failover::{Choice, Failover, Pulse};
use crate::owner::{ForeignBucket, Ownership};
use crate::reach::{self, Watched};
use crate::{credentials, errors, pace};

/// Ceph's gateway gives up a connection that has been idle for 65 s. A request that is then sent on
/// it fails, and makes a sound gateway a suspect.
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(50);
/// What S3 lists in one reply.
const OBJECTS_PER_PAGE: usize = 1000;
const DELETES_AT_ONCE: usize = 16;
/// A damaged header must not make us reserve more than this ahead of the bytes.
const RESERVATION_BYTES_MAX: u64 = 64 << 20;

/// An [`ObjectStore`] that survives the loss of a gateway, and answers or fails within
/// [`STORE_DEADLINE`](crate::STORE_DEADLINE).
///
/// A write may be carried out twice, and the second time may come late. So give one key only one
/// content, and expect a deleted object to return now and then. For the same reason conditional
/// and multipart writes are refused. A read is held whole in memory, and a listing a page at a time.
#[derive(Clone, Debug)]
pub struct Gateways {
    failover: Arc<Failover>,
    /// Each is a host and a port.
    addresses: Arc<[String]>,
    ownership: Option<Arc<Ownership>>,
}

impl Gateways {
    /// Sends nothing yet, so it fails only on bad settings.
    pub fn connect(settings: &StoreSettings) -> Result<Gateways> {
        Gateways::connect_in(settings, &|name| std::env::var(name).ok())
    }

    /// Like [`Gateways::connect`], with `environment` in place of the process's variables.
    pub fn connect_in(
        settings: &StoreSettings,
        environment: &dyn Fn(&str) -> Option<String>,
    ) -> Result<Gateways> {
        let credentials = credentials::provider(settings, environment)?;
        // Deadlines and retries belong to the failover, which sees all the gateways.
        let mut options = ClientOptions::new()
            .with_timeout_disabled()
            .with_pool_idle_timeout(CONNECTION_IDLE_MAX)
            .with_allow_http(true);
        if let Some(path) = &settings.ca {
            let pem = std::fs::read(path).map_err(|error| {
                errors::generic(format!("cannot read {}: {error}", path.display()))
            })?;
            options = Certificate::from_pem_bundle(&pem)?.into_iter().fold(
                options.with_no_system_certificates(true),
                ClientOptions::with_root_certificate,
            );
        }
        let connect = |endpoint: &String| {
            let store = AmazonS3Builder::new()
                .with_endpoint(endpoint)
                .with_bucket_name(&settings.bucket)
                .with_region(&settings.region)
                .with_credentials(Arc::clone(&credentials))
                // TLS protects the bytes already, and SHA-256 would be paid for on both sides.
                .with_unsigned_payload(endpoint.starts_with("https:"))
                .with_disable_bulk_delete(true)
                .with_client_options(options.clone())
                .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
                .build()?;
            Ok((endpoint.clone(), Arc::new(store) as Arc<dyn ObjectStore>))
        };
        let gateways = settings.endpoints.iter().map(connect).collect::<Result<_>>()?;
        let addresses = settings.endpoints.iter().filter_map(|url| address_of(url)).collect();
        Ok(Gateways { failover: Arc::new(Failover::new(gateways)), addresses, ownership: None })
    }

    /// Every request then fails if the bucket belongs to another cluster than this one.
    pub fn for_cluster(self, cluster_id: &str) -> Gateways {
        Gateways { ownership: Some(Arc::new(Ownership::new(cluster_id))), ..self }
    }

    /// Returns once the bucket is marked as belonging to the cluster of [`Gateways::for_cluster`].
    pub async fn claim_bucket(&self) -> Result<(), ForeignBucket> {
        let Some(ownership) = &self.ownership else { return Ok(()) };
        ownership.claim(self, &self.failover).await
    }

    /// The way for any request that reads or changes what a cluster has stored.
    async fn own_bucket(&self) -> Result<&Failover> {
        if let Some(ownership) = &self.ownership {
            ownership.check(&self.failover).await?;
        }
        Ok(&self.failover)
    }

    /// How often a gateway has failed a request, or been overtaken by another.
    pub fn failovers(&self) -> u64 {
        self.failover.failovers()
    }

    /// True from when every gateway has refused this node's credentials, until a request succeeds.
    /// If they refused to store an object, that must succeed.
    pub fn is_denied(&self) -> bool {
        self.failover.is_denied()
    }

    /// Never returns. Reports each time that the whole store goes out of this node's reach or
    /// comes back, far sooner than a request gives up. It sends nothing while requests succeed.
    pub async fn watch_reach(&self, report: impl Fn(bool)) {
        reach::watch(self, report).await;
    }

    /// Never returns. Has requests pass over a gateway that is far slower than another.
    pub async fn watch_pace(&self) {
        let probe = |store: Arc<dyn ObjectStore>, number| async move {
            matches!(store.get(&probe_path(number)).await, Ok(_) | Err(Error::NotFound { .. }))
        };
        pace::watch(&self.failover, probe).await;
    }

    /// Whether the store answers a request. Different numbers fall on different storage daemons.
    pub async fn answers_probe(&self, number: u64) -> bool {
        let location = probe_path(number);
        let get = |store, pulse| get_whole(store, &location, GetOptions::default(), pulse);
        let reply = self.failover.run_with(Choice::EachOnce, &self.failover.reads, get).await;
        matches!(reply, Ok(_) | Err(Error::NotFound { .. }))
    }

    fn list_after(
        &self,
        prefix: Option<&Path>,
        offset: Option<Path>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (gateways, prefix) = (self.clone(), prefix.cloned());
        // The state is `None` at the end, and otherwise the last path so far, if there is one.
        let pages = stream::try_unfold(Some(offset), move |state| {
            let (gateways, prefix) = (gateways.clone(), prefix.clone());
            async move {
                let Some(after) = state else { return Ok::<_, Error>(None) };
                let page = list_page(gateways.own_bucket().await?, prefix, after).await?;
                let next = page.get(OBJECTS_PER_PAGE - 1).map(|last| Some(last.location.clone()));
                Ok(Some((stream::iter(page).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }
}

pub(crate) async fn list_page(
    failover: &Failover,
    prefix: Option<Path>,
    after: Option<Path>,
) -> Result<Vec<ObjectMeta>> {
    let list = |store: Arc<dyn ObjectStore>, pulse: Pulse| {
        let objects = match &after {
            Some(after) => store.list_with_offset(prefix.as_ref(), after),
            None => store.list(prefix.as_ref()),
        };
        let page = objects.take(OBJECTS_PER_PAGE).map_err(errors::never_absent);
        page.inspect_ok(move |_| pulse.beat()).try_collect()
    };
    failover.run(&failover.reads, list).await
}

impl Watched for Gateways {
    fn silence(&self) -> Duration {
        self.failover.silence()
    }

    async fn knock(&self) -> bool {
        self.failover.trusts_any() && reach::most_accept(&self.addresses).await
    }

    async fn probe(&self, number: u64) {
        self.answers_probe(number).await;
    }
}

#[async_trait]
impl ObjectStore for Gateways {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if options.mode != PutMode::Overwrite {
            return Err(unrepeatable("a conditional write"));
        }
        let put = |store: Arc<dyn ObjectStore>, _| {
            let (payload, options) = (payload.clone(), options.clone());
            async move { store.put_opts(location, payload, options).await.map_err(errors::of_write) }
        };
        let outcome = self.own_bucket().await?.run(&self.failover.writes, put).await;
        self.failover.note_put(&outcome);
        outcome
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unrepeatable("a multipart write"))
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let get = |store, pulse| get_whole(store, location, options.clone(), pulse);
        // Ranges are read of linked graphs, and by the thousand.
        let choice = if options.range.is_some() { Choice::LeastBusy } else { Choice::Nearest };
        self.own_bucket().await?.run_with(choice, &self.failover.reads, get).await
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let gateways = self.clone();
        let delete = move |location: Path| {
            let gateways = gateways.clone();
            async move {
                let (failover, path) = (gateways.own_bucket().await?, &location);
                let delete = |store: Arc<dyn ObjectStore>, _| async move {
                    store.delete(path).await.map_err(|error| errors::of_lookup(path, error))
                };
                match failover.run(&failover.writes, delete).await {
                    Ok(()) | Err(Error::NotFound { .. }) => Ok(location),
                    Err(error) => Err(error),
                }
            }
        };
        locations.map_ok(delete).try_buffered(DELETES_AT_ONCE).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_after(prefix, None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_after(prefix, Some(offset.clone()))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let list = |store: Arc<dyn ObjectStore>, _| async move {
            store.list_with_delimiter(prefix).await.map_err(errors::never_absent)
        };
        self.own_bucket().await?.run(&self.failover.reads, list).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unrepeatable("a copy"))
    }
}

impl fmt::Display for Gateways {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the store's gateways")
    }
}

/// Takes in the whole body before it returns, because a gateway may also stop in the middle.
async fn get_whole(
    store: Arc<dyn ObjectStore>,
    location: &Path,
    options: GetOptions,
    pulse: Pulse,
) -> Result<GetResult> {
    if options.head {
        return head(&*store, location, options).await.inspect(|_| pulse.beat());
    }
    let result = store.get_opts(location, options).await;
    let mut result = result.map_err(|error| errors::of_lookup(location, error))?;
    pulse.beat();
    if let GetResultPayload::Stream(parts) = &mut result.payload {
        let expected = result.range.end.saturating_sub(result.range.start);
        let mut body = BytesMut::with_capacity(expected.min(RESERVATION_BYTES_MAX) as usize);
        while let Some(part) = parts.try_next().await? {
            body.extend_from_slice(&part);
            pulse.beat();
        }
        *parts = stream::iter([Ok(body.freeze())]).boxed();
    }
    Ok(result)
}

/// The 404 of a HEAD has no body to say what is missing, so a GET of one byte must confirm it.
async fn head(store: &dyn ObjectStore, location: &Path, options: GetOptions) -> Result<GetResult> {
    match store.get_opts(location, options.clone()).await {
        Err(Error::NotFound { .. }) => {}
        outcome => return outcome,
    }
    match store.get_range(location, 0..1).await.map_err(|error| errors::of_lookup(location, error))
    {
        Ok(_) | Err(Error::Precondition { .. }) => {
            store.get_opts(location, options).await.map_err(errors::never_absent)
        }
        Err(error) => Err(error),
    }
}

/// No such object exists.
fn probe_path(number: u64) -> Path {
    format!("probe/{number}").into()
}

fn address_of(endpoint: &str) -> Option<String> {
    let url = Url::parse(endpoint).ok()?;
    Some(format!("{}:{}", url.host_str()?, url.port_or_known_default()?))
}

fn unrepeatable(operation: &str) -> Error {
    Error::NotSupported { source: format!("{operation} cannot be repeated safely").into() }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use contrail_settings::{Durability, Secret};
    use object_store::memory::InMemory;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;

    use super::*;

    fn gateways_at(listener: &TcpListener) -> Gateways {
        Gateways::connect(&StoreSettings {
            endpoints: vec![format!("http://{}", listener.local_addr().unwrap())],
            bucket: "bucket".into(),
            region: "region".into(),
            credentials: Default::default(),
            access_key: "key".into(),
            secret_key: Secret::new("secret"),
            ca: None,
            durability: Durability::Vouched,
        })
        .unwrap()
    }

    async fn refuse_once(listener: &TcpListener, status: &str) -> TcpStream {
        let (connection, _) = listener.accept().await.unwrap();
        connection.peek(&mut [0]).await.unwrap();
        let refusal = format!("HTTP/1.1 {status}\r\ncontent-length: 0\r\n\r\n");
        connection.writable().await.unwrap();
        connection.try_write(refusal.as_bytes()).unwrap();
        connection
    }

    #[tokio::test]
    async fn a_store_that_says_that_it_is_full_is_believed_at_once() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (gateways, object) = (gateways_at(&listener), "a".into());
        let refuse = refuse_once(&listener, "507 Insufficient Storage");
        let (outcome, _connection) = tokio::join!(gateways.put(&object, "b".into()), refuse);
        assert!(crate::is_full(&outcome.unwrap_err()) && gateways.failovers() == 0);
    }

    #[tokio::test]
    async fn a_range_past_the_end_of_an_object_is_no_fault_of_the_gateway() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (gateways, object) = (gateways_at(&listener), "a".into());
        let refuse = refuse_once(&listener, "416 Range Not Satisfiable");
        let (outcome, _connection) = tokio::join!(gateways.get_range(&object, 5..9), refuse);
        assert!(matches!(outcome, Err(Error::Precondition { .. })) && gateways.failovers() == 0);
    }

    #[tokio::test]
    async fn a_silent_store_is_reported_and_not_flooded_with_probes() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let gateways = gateways_at(&listener);
        let (reports, mut connections, object) = (RefCell::new(Vec::new()), Vec::new(), "a".into());
        let accept = async {
            loop {
                let (connection, _) = listener.accept().await.unwrap();
                let is_knock = connection.peek(&mut [0]).await.unwrap() == 0;
                connections.extend((!is_knock).then_some(connection));
            }
        };
        let after_the_report = async {
            while reports.borrow().is_empty() {
                sleep(Duration::from_millis(200)).await;
            }
            sleep(Duration::from_secs(2)).await;
        };
        tokio::select! {
            outcome = gateways.head(&object) => panic!("the request ended first: {outcome:?}"),
            () = gateways.watch_reach(|in_reach| reports.borrow_mut().push(in_reach)) => {}
            () = accept => {}
            () = after_the_report => {}
        }
        // The request and its one hedge.
        assert_eq!(
            (reports.into_inner(), connections.len()),
            (vec![false], 2 + reach::PROBES_AT_ONCE)
        );
    }

    #[tokio::test]
    async fn a_second_cluster_can_neither_claim_nor_read_nor_change_a_bucket() {
        let store = Arc::new(InMemory::new());
        let node_of = |cluster_id| {
            let failover = Arc::new(Failover::new(vec![("only".into(), store.clone())]));
            Gateways { failover, addresses: Arc::default(), ownership: None }
                .for_cluster(cluster_id)
        };
        let object = Path::from("recordings/a");
        node_of("first").put(&object, "first".into()).await.unwrap();
        node_of("first").claim_bucket().await.unwrap();

        let second = || node_of("second");
        let refusal = second().claim_bucket().await.unwrap_err().to_string();
        assert!(
            refusal.contains("another cluster") && refusal.contains("owner/first"),
            "{refusal}"
        );
        assert!(second().get(&object).await.is_err());
        assert!(second().list(None).try_next().await.is_err());
        assert!(second().list_with_delimiter(None).await.is_err());
        assert!(second().put(&object, "second".into()).await.is_err());
        assert!(second().delete(&object).await.is_err());
        node_of("first").claim_bucket().await.unwrap();

        store.delete(&"owner/first".into()).await.unwrap();
        second().claim_bucket().await.unwrap();
        assert_eq!(second().get(&object).await.unwrap().bytes().await.unwrap(), "first");
    }

    #[tokio::test]
    async fn a_long_listing_is_read_as_it_is_used_and_misses_nothing() {
        let store = Arc::new(InMemory::new());
        let failover = Arc::new(Failover::new(vec![("only".into(), store.clone())]));
        let gateways = Gateways { failover, addresses: Arc::default(), ownership: None };
        let paths = Vec::from_iter((0..3000).map(|number| Path::from(format!("a/{number:04}"))));
        let (last, earlier) = paths.split_last().unwrap();
        for path in earlier.iter().chain([&"b/0".into()]) {
            store.put(path, PutPayload::new()).await.unwrap();
        }
        let mut listing = gateways.list(Some(&"a".into())).map_ok(|object| object.location);
        assert_eq!(listing.try_next().await.unwrap().as_ref(), paths.first());
        store.put(last, PutPayload::new()).await.unwrap();
        assert!(listing.try_collect::<Vec<_>>().await.unwrap() == paths[1..]);
    }
}
