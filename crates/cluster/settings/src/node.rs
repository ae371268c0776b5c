use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use contrail_query::{Peers, Policy};
use serde::{Deserialize, Serialize};

use crate::{Access, Error, Secret};

/// The etcd key that says, as a decimal number, on how many machines the store puts an object
/// before it acknowledges it. The launcher works that out from Ceph's own maps every few seconds
/// and holds the key under a lease, so it is absent when nobody has checked lately.
pub const ATTESTED_COPIES_KEY: &str = "/contrail/store/copies";
/// A node writes this key to ask whether every object has [`COPIES_MIN`] full copies now.
pub const COPIES_ASKED_KEY: &str = "/contrail/store/copies-asked";
/// The launcher's answer: a revision of [`COPIES_ASKED_KEY`], as a decimal number, after which it
/// has seen all those copies. While some are lacking, it does not answer.
pub const COPIES_CONFIRMED_KEY: &str = "/contrail/store/copies-confirmed";
/// The promise: a recording is acknowledged only once it is on this many machines.
pub const COPIES_MIN: usize = 3;
/// What `/healthz` answers, with the status 200, on a node that is far slower than its peers.
pub const SLOW_NODE_REPLY: &str = "ok, but slower than its peers\n";

/// Stands for each node's own name, in settings that a pool of nodes share.
pub const POOL_MARK: &str = "*";
/// Enough to fail over to, even where every worker has a gateway beside it.
pub const GATEWAYS_PER_NODE: usize = 4;

/// Everything that one node needs to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// Unique in the cluster, and the same from one start to the next.
    pub name: String,
    /// Holds caches, and audit entries that wait for the store. The node may find it old or empty.
    pub data: PathBuf,
    pub cores: u32,
    #[serde(serialize_with = "exact_size")]
    pub memory: ByteSize,
    /// Disk for the summaries that no query is using.
    #[serde(serialize_with = "exact_size")]
    pub summary_cache: ByteSize,
    /// Disk for chunks of recordings.
    #[serde(serialize_with = "exact_size")]
    pub chunk_cache: ByteSize,
    /// For pages of linked graphs.
    pub graph_cache: ByteSize,
    /// [`Secret::hash`] of the first administrator's token.
    pub administrator_token_hash: String,
    /// HTTPS, for clients.
    pub api: Endpoint,
    /// gRPC over mutual TLS, for other nodes.
    pub peer: Endpoint,
    /// Serves the API, and is the node's identity towards its peers, as server and as client.
    pub tls: TlsFiles,
    pub etcd: EtcdSettings,
    pub store: StoreSettings,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    pub listen: SocketAddr,
    /// `host:port` as others reach it. The node's certificate must name the host.
    pub advertise: String,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// Such as `https://alpha:7379`. A member that is rejoining refuses requests for a moment, so
    /// a caller must be ready to try the next.
    pub endpoints: Vec<String>,
    /// For an etcd with an authority of its own. Otherwise the node's own files serve.
    pub tls: Option<TlsFiles>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreSettings {
    /// S3 gateways to the same bucket, addressed by path, the nearest first.
    pub endpoints: Vec<String>,
    /// It must exist already.
    pub bucket: String,
    pub region: String,
    #[serde(default)]
    pub credentials: StoreCredentials,
    #[serde(default)]
    pub access_key: String,
    #[serde(default)]
    pub secret_key: Secret,
    /// The authority that signed the gateways' certificates, if the system does not know it.
    pub ca: Option<PathBuf>,
    pub durability: Durability,
}

/// Where a node gets its keys for the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreCredentials {
    /// `access_key` and `secret_key`.
    #[default]
    Keys,
    /// The keys or the role that the node's `AWS_` variables name.
    Environment,
    /// The role of the machine, from its metadata service.
    Instance,
}

/// How a node knows that an object which the store has acknowledged is on three machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    /// [`ATTESTED_COPIES_KEY`] must say so.
    Checked,
    /// The operator says so, for a store that we cannot look into.
    Vouched,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub cores_per_query: u32,
    /// A larger answer is not stored, but computed as it is read.
    #[serde(serialize_with = "exact_size")]
    pub answer_size: ByteSize,
    /// The same for the text of an answer that comes from a linked graph, which is its compact form already.
    #[serde(serialize_with = "exact_size")]
    pub linked_answer_text: ByteSize,
    /// What a user's answers may take in the store together, compressed, and at most a tenth of the
    /// store. Further ones are computed as they are read. Administrators have no such limit.
    #[serde(serialize_with = "exact_size")]
    pub answer_room_per_user: ByteSize,
    /// How many queries a user may run at once. Administrators have no such limit.
    pub queries_per_user: u32,
    /// How much of the cluster's capacity those may reserve together. A first query always fits.
    pub share_per_user_percent: u32,
    /// A query and its answer are kept at least this long after it ends,
    pub query_retention_seconds: u64,
    /// unless this many have ended since. etcd needs up to 35 KB for each.
    pub queries_kept: u64,
    /// How many of those that a user has may be over 16 KiB as JSON. All users together may have
    /// eight times as many. Administrators have no such limit.
    pub large_queries_per_user: u64,
    /// How many recordings a user may have. One with many labels or readers counts once for each
    /// KiB of them. Administrators have no such limit.
    pub recordings_per_user: u64,
    /// The same for all users together. Each node sets memory aside for its copy of so many.
    pub recordings_per_cluster: u64,
    /// How many lengths of continuous runs a user may have. Administrators have no such limit.
    pub lengths_per_user: u64,
    /// How many uploads a user may ever make, since each leaves a tombstone. With no value, it is
    /// sixteen times `recordings_per_user`.
    pub uploads_per_user: Option<u64>,
    /// How long a client may take to show a token, to begin a body, or to read more of a response.
    pub client_timeout_seconds: u64,
    /// A node that makes no progress for this long exits, to be started again.
    pub stall_timeout_seconds: u64,
    /// An upload that receives nothing for this long is removed.
    pub abandoned_upload_seconds: u64,
    /// A recording that has not grown for this long is deleted, unless it is held. With no value,
    /// recordings are kept for ever. Give every node the same.
    // Off by default, since it deletes what cannot be replaced. It frees the store, and the 1 KB of
    // etcd that each length takes; the gain was not measured. Set it where recorders run
    // continuously, or they reach `lengths_per_user` after 86 days between them
    // (`docs/operators/settings.md`). `journal/growing-runs.md` says how ages are counted.
    pub recording_retention_seconds: Option<u64>,
    /// How much of the past of a run that is being recorded is kept, at least. Older parts are deleted.
    // It keeps a service's share of the store and of etcd level, and lets its recording go on for good
    // (`journal/retention-in-the-manifest.md`). Off by default, since it deletes what cannot be recorded
    // again. Set it where services run for longer than a week.
    pub kept_past_seconds: Option<u64>,
    /// The queries that this node coordinates are cut at every multiple of this, and not where the
    /// planner would. No answer depends on the cuts, which is what it is for checking.
    // Off by default, since the planner fits its cuts to the work. Set it only to check answers
    // under other cuts. No gain in speed was measured, and no journal entry covers it.
    pub epoch_instructions: Option<u64>,
    /// A narrow query whose span has fewer instructions makes summaries, and has no scouts. No answer
    /// depends on it.
    pub scout_from_instructions: u64,
    /// A narrow query whose summaries would take more, on all workers together, streams blocks instead.
    // Off by default, since a query does so by itself when they would not fit the disks. Set it to keep the room for
    // other summaries, at the price of a replay for each such query (`journal/blocks.md`).
    pub summaries_per_query: Option<ByteSize>,
    /// Whether a recording is linked under a policy once its queries have earned that.
    pub link_after_queries: bool,
    /// The policies under which every growing run is linked as it arrives, besides those of `link_on_upload`.
    pub link_as_recorded: Vec<Policy>,
    /// The policies under which every recording is linked as soon as it is uploaded.
    // Off by default, since each policy costs a link of every upload, whether or not anybody asks. It
    // spares the first query its replay (`journal/linked-graph.md`). Name a policy when first answers
    // must be quick: `table` for people.
    pub link_on_upload: Vec<Policy>,
    /// The peers that are no recorded services, such as customers. A flow across services is complete
    /// where it reaches one of them. Give every node the same.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outside_networks: Vec<Peers>,
    /// Nodes of different generations keep apart as those of different builds do. So raising it
    /// rehearses an upgrade.
    pub generation: u32,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            cores_per_query: 800,
            answer_size: ByteSize::gb(10),
            linked_answer_text: ByteSize::gb(8),
            answer_room_per_user: ByteSize::gb(100),
            queries_per_user: 16,
            share_per_user_percent: 75,
            query_retention_seconds: 7 * 86_400,
            queries_kept: 20_000,
            large_queries_per_user: 200,
            recordings_per_user: 5000,
            recordings_per_cluster: 16_000,
            lengths_per_user: 250_000,
            uploads_per_user: None,
            client_timeout_seconds: 30,
            stall_timeout_seconds: 20,
            abandoned_upload_seconds: 86_400,
            recording_retention_seconds: None,
            kept_past_seconds: None,
            epoch_instructions: None,
            scout_from_instructions: 1 << 32,
            summaries_per_query: None,
            link_after_queries: true,
            link_as_recorded: vec![Policy::Table],
            link_on_upload: Vec::new(),
            outside_networks: Vec::new(),
            generation: 0,
        }
    }
}

impl Limits {
    pub fn check(&self) -> Result<(), &'static str> {
        first_problem([
            (self.cores_per_query > 0, "`limits.cores_per_query` must be at least 1"),
            (self.epoch_instructions != Some(0), "`limits.epoch_instructions` is 0"),
            (
                self.kept_past_seconds != Some(0),
                "`limits.kept_past_seconds` is 0; leave it out to keep everything",
            ),
            (
                self.recording_retention_seconds != Some(0),
                "`limits.recording_retention_seconds` is 0; leave it out to keep every recording",
            ),
            (
                self.query_retention_seconds > 0,
                "`limits.query_retention_seconds` is 0, which would delete every answer",
            ),
            (self.queries_kept > 0, "`limits.queries_kept` is 0, which would delete every answer"),
            (
                self.abandoned_upload_seconds > 0,
                "`limits.abandoned_upload_seconds` is 0, which would delete every unfinished upload",
            ),
            (self.client_timeout_seconds > 0, "`limits.client_timeout_seconds` is 0"),
            (self.stall_timeout_seconds > 1, "`limits.stall_timeout_seconds` is below 2"),
            // A larger answer's index would not fit in one of etcd's requests.
            (self.answer_size <= ByteSize::gb(100), "`limits.answer_size` is above 100 GB"),
        ])
    }
}

impl StoreSettings {
    pub fn check(&self) -> Result<(), &'static str> {
        let has_keys = [&self.access_key, self.secret_key.reveal()].map(|key| !key.is_empty());
        match (self.credentials == StoreCredentials::Keys, has_keys) {
            _ if self.endpoints.is_empty() => Err("`store.endpoints` lists no address"),
            (true, [true, true]) | (false, [false, false]) => Ok(()),
            (true, _) => Err("the store needs `access_key` and `secret_key`, or `credentials`"),
            (false, _) => Err("with these `store.credentials`, leave out both keys"),
        }
    }
}

impl NodeSettings {
    /// Reads and checks the file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<NodeSettings, Error> {
        let mut settings: NodeSettings = crate::read(path)?;
        settings.check().map_err(|problem| Error::new(path, problem))?;
        settings.access.check().map_err(|problem| Error::new(path, problem))?;
        let folder = crate::folder_of(path);
        settings.data = folder.join(&settings.data);
        settings.store.ca = settings.store.ca.map(|ca| folder.join(ca));
        for files in [&mut settings.tls].into_iter().chain(&mut settings.etcd.tls) {
            for file in [&mut files.ca, &mut files.certificate, &mut files.key] {
                *file = folder.join(&file);
            }
        }
        Ok(settings)
    }

    pub fn are_for_pool(&self) -> bool {
        self.name == POOL_MARK
    }

    /// Makes a pool's settings those of one of its nodes, with a few gateways drawn by its name.
    pub fn for_node(mut self, name: &str) -> NodeSettings {
        for text in [&mut self.name, &mut self.api.advertise, &mut self.peer.advertise] {
            *text = text.replace(POOL_MARK, name);
        }
        if self.data.ends_with(POOL_MARK) {
            self.data.set_file_name(name);
        }
        let lot =
            |gateway: &String| *blake3::hash(format!("{name} {gateway}").as_bytes()).as_bytes();
        self.store.endpoints.sort_by_cached_key(lot);
        self.store.endpoints.truncate(GATEWAYS_PER_NODE);
        self
    }

    /// Tells clusters apart. It comes from the first administrator's token, which every node of a
    /// cluster has in its settings and which never changes.
    pub fn cluster_id(&self) -> String {
        let hash = self.administrator_token_hash.to_lowercase();
        hex::encode(&blake3::derive_key("contrail: a cluster's ID", hash.as_bytes())[..16])
    }

    /// The files with which to reach etcd.
    pub fn etcd_tls(&self) -> &TlsFiles {
        self.etcd.tls.as_ref().unwrap_or(&self.tls)
    }

    fn check(&self) -> Result<(), &'static str> {
        self.store.check()?;
        self.limits.check()?;
        let rules = [
            (!self.name.is_empty(), "`name` is empty"),
            (self.cores > 0, "`cores` must be at least 1"),
            (!self.etcd.endpoints.is_empty(), "`etcd.endpoints` lists no address"),
            (
                blake3::Hash::from_hex(&self.administrator_token_hash).is_ok(),
                "`administrator_token_hash` must be 64 hex digits",
            ),
        ];
        first_problem(rules)
    }
}

/// Each rule is whether it holds, and what to say if it does not.
fn first_problem<const N: usize>(rules: [(bool, &'static str); N]) -> Result<(), &'static str> {
    rules.into_iter().try_for_each(|(holds, problem)| holds.then_some(()).ok_or(problem))
}

/// Writes a size as a number of bytes, because the library's own form rounds it.
fn exact_size<S: serde::Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.as_u64())
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = r#"
        name = "alpha"
        data = "cache"
        cores = 8
        memory = "24 GiB"
        summary_cache = "8 GiB"
        chunk_cache = "4 GiB"
        graph_cache = "16 GiB"
        administrator_token_hash = "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"
        api = { listen = "0.0.0.0:7400", advertise = "alpha:7400" }
        peer = { listen = "0.0.0.0:7401", advertise = "alpha:7401" }
        tls = { ca = "/secrets/ca.pem", certificate = "alpha.pem", key = "alpha.key" }
        etcd.endpoints = ["https://beta:2379"]
        [store]
        endpoints = ["https://gamma"]
        bucket = "contrail"
        region = "default"
        access_key = "contrail"
        secret_key = "hunter2"
        durability = "vouched"
    "#;

    fn load(text: &str) -> (PathBuf, Result<NodeSettings, Error>) {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.toml");
        crate::write_private(&path, text.as_bytes()).unwrap();
        (folder.path().to_owned(), NodeSettings::load(&path))
    }

    #[test]
    fn relative_paths_start_from_the_file_and_secrets_do_not_print() {
        let (folder, settings) = load(EXAMPLE);
        let settings = settings.unwrap();
        assert_eq!(settings.etcd_tls().key, folder.join("alpha.key"));
        assert_eq!(settings.tls.ca, Path::new("/secrets/ca.pem"));
        assert!(!format!("{settings:?}").contains("hunter2"));
        assert_eq!(load(&toml::to_string(&settings).unwrap()).1.unwrap(), settings);
    }

    #[test]
    fn a_mistake_is_named_with_its_file() {
        for (right, wrong, named) in [
            ("cores = 8", "cores = 0", "`cores` must be at least 1"),
            ("access_key = \"contrail\"", "", "needs `access_key` and `secret_key`"),
            ("access_key = \"contrail\"", "credentials = \"instance\"", "leave out both keys"),
            ("cores = 8", "corse = 8", "unknown field `corse`"),
            ("durability = \"vouched\"", "", "missing field `durability`"),
        ] {
            let message = load(&EXAMPLE.replace(right, wrong)).1.unwrap_err().to_string();
            assert!(message.contains(named) && message.contains("node.toml"), "{message}");
        }
    }
}
