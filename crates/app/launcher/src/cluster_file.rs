//! The cluster file: which hosts there are, and what each one runs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use contrail_settings::{
    Access, ByteSize, Durability, EtcdSettings, GATEWAYS_PER_NODE, Limits, POOL_MARK, StoreSettings,
};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

/// The name under which a copy lies in a cluster's folder and in each host config.
pub(crate) const FILE_NAME: &str = "cluster.toml";
/// Every pool keeps this many copies, each on its own host.
pub(crate) const COPIES_KEPT: usize = 4;
pub(crate) const DEFAULT_FIRST_PORT: u16 = 7400;
/// Each host uses this many ports, from its first port on.
pub(crate) const PORTS_PER_HOST: u16 = 32;
const POOL_MAX: u32 = 100_000;
/// How many peer ports an etcd member takes turns with.
pub(crate) const ETCD_PEER_PORTS: u16 = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterFile {
    /// What holds for every host that does not say otherwise.
    #[serde(default)]
    pub defaults: Resources,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub access: Access,
    /// The user's own etcd, in place of hosts with that role.
    pub etcd: Option<EtcdSettings>,
    /// The user's own S3 store, in place of monitors, storage daemons and gateways.
    pub store: Option<StoreSettings>,
    /// Ceph options that override ours.
    // None by default: ours keep Ceph's memory and threads modest, since hosts are shared with
    // workers. Raise `bluestore_cache_size`, for one, on hosts with memory to spare. The gain was
    // not measured. `journal/bugs/l3-bad-option-replaces-disks.md` has what a wrong option did.
    #[serde(default)]
    pub ceph: BTreeMap<String, String>,
    #[serde(rename = "host")]
    pub hosts: Vec<Host>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Host {
    pub name: String,
    /// A DNS name or an IPv4 address, if `name` is not one.
    pub address: Option<String>,
    pub roles: BTreeSet<Role>,
    /// Makes this a pool: any number of nodes with one host config, each named by one label before
    /// `address`. Clients are told of this many, from `NAME-0` on.
    pub pool: Option<u32>,
    /// Makes this a pool whose nodes have no names, but addresses in this network.
    pub network: Option<Ipv4Net>,
    /// The name by which clients reach it, if that is another, such as a load balancer's.
    pub alias: Option<String>,
    /// The network namespace in which the host's processes run.
    // None by default, since it needs root. `cluster up --namespaces` sets it, to test partitions
    // (`journal/fault-campaigns.md`). It gains only that, and its cost was not measured.
    pub namespace: Option<String>,
    #[serde(default)]
    pub resources: Resources,
}

/// What a host may use. Relative folders start from the host's config.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Resources {
    pub first_port: Option<u16>,
    pub data: Option<PathBuf>,
    /// A folder for the storage daemon alone, in place of `data`.
    pub storage_data: Option<PathBuf>,
    pub logs: Option<PathBuf>,
    pub storage_size: Option<ByteSize>,
    pub cores: Option<u32>,
    pub memory: Option<ByteSize>,
    pub summary_cache: Option<ByteSize>,
    pub chunk_cache: Option<ByteSize>,
    pub graph_cache: Option<ByteSize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Etcd,
    Monitor,
    Storage,
    Gateway,
    Node,
}

/// What listens where, counted from a host's first port.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Port {
    Api = 0,
    Peer = 1,
    Gateway = 2,
    EtcdClient = 3,
    EtcdGuard = 4,
    /// The first of [`ETCD_PEER_PORTS`].
    EtcdPeer = 5,
    Monitor = 9,
    MonitorGuard = 10,
    /// The storage daemon picks what it needs from here up to the next.
    Storage = 11,
    EtcdMetrics = PORTS_PER_HOST as isize - 1,
}

impl ClusterFile {
    /// Reads and checks the file, and hands the defaults down to each host.
    pub(crate) fn load(path: &Path) -> Result<ClusterFile> {
        let mut file: ClusterFile = contrail_settings::read(path)?;
        for host in &mut file.hosts {
            host.resources = std::mem::take(&mut host.resources).or(file.defaults.clone());
        }
        file.check().map_err(|problem| contrail_settings::Error::new(path, problem))?;
        Ok(file)
    }

    pub(crate) fn hosts_with(&self, role: Role) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(move |host| host.roles.contains(&role))
    }

    /// The gateways that a host's node uses, the first choice first. That is the one beside it, and
    /// nodes with none spread evenly over all. Each node of a pool makes its own choice.
    pub(crate) fn gateways_for(&self, host: &Host) -> Vec<&Host> {
        let mut gateways: Vec<_> = self.hosts_with(Role::Gateway).collect();
        if !host.is_pool() && !gateways.is_empty() {
            let is_here = |other: &Host| other.name == host.name;
            let first = (gateways.iter().copied().position(is_here))
                .or_else(|| self.hosts_with(Role::Node).position(is_here));
            let first = first.unwrap_or(0) % gateways.len();
            gateways.rotate_left(first);
            gateways.truncate(GATEWAYS_PER_NODE);
        }
        gateways
    }

    /// Without the hosts that this one never calls by name, which in a large cluster are most.
    pub(crate) fn seen_from(&self, host: &Host) -> ClusterFile {
        let gateways = self.gateways_for(host);
        // The copy is checked as the whole file is, so a pool's must have a node that clients can find.
        let reachable = host.network.and_then(|_| self.node_for_clients());
        let matters = |other: &&Host| {
            other.roles.iter().any(|role| !matches!(role, Role::Node | Role::Gateway))
                || gateways
                    .iter()
                    .chain([&host])
                    .chain(&reachable)
                    .any(|one| one.name == other.name)
        };
        ClusterFile {
            defaults: self.defaults.clone(),
            limits: self.limits.clone(),
            // It holds the secret for the sign-on provider, which only nodes need.
            access: match host.roles.contains(&Role::Node) {
                true => self.access.clone(),
                false => Access::default(),
            },
            etcd: self.etcd.clone(),
            store: self.store.clone(),
            ceph: self.ceph.clone(),
            hosts: self.hosts.iter().filter(matters).cloned().collect(),
        }
    }

    fn node_for_clients(&self) -> Option<&Host> {
        self.hosts_with(Role::Node).find(|host| !host.client_urls().is_empty())
    }

    fn check(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        let mut processes = BTreeSet::new();
        for host in &self.hosts {
            host.check().with_context(|| format!("host `{}`", host.name)).map_err(flatten)?;
            ensure!(names.insert(&host.name), "two hosts are named `{}`", host.name);
            for name in host.roles.iter().map(|&role| host.process_name(role)) {
                ensure!(processes.insert(name.clone()), "two processes would be named `{name}`");
            }
        }
        ensure!(
            self.hosts.iter().all(|host| host.network.is_none())
                || self.node_for_clients().is_some(),
            "clients could find no node: give the pool an `alias`, or list some nodes by name"
        );
        let (own_etcd, own_store) = (self.etcd.is_some(), self.store.is_some());
        for (role, least, replaced, section) in [
            (Role::Etcd, 3, own_etcd, "etcd"),
            (Role::Monitor, 3, own_store, "store"),
            (Role::Storage, COPIES_KEPT, own_store, "store"),
            (Role::Gateway, 2, own_store, "store"),
        ] {
            let count = self.hosts_with(role).count();
            ensure!(!replaced || count == 0, "with [{section}], no host may have the role {role}");
            ensure!(
                replaced || count >= least,
                "the role {role} needs at least {least} hosts, and has {count}"
            );
        }
        ensure!(
            self.store.iter().all(|store| store.durability == Durability::Vouched),
            "we cannot look into your own store: if it acknowledges an object only once three \
             machines hold it, say `durability = \"vouched\"`"
        );
        self.store.iter().try_for_each(StoreSettings::check).map_err(anyhow::Error::msg)
    }
}

fn flatten(error: anyhow::Error) -> anyhow::Error {
    anyhow::anyhow!("{error:#}")
}

impl Host {
    /// `etcd-alpha` for the etcd member on `alpha`, but `etcd-0` for the one on `etcd-0`.
    pub(crate) fn process_name(&self, role: Role) -> String {
        let prefix = format!("{role}-");
        if self.name.starts_with(&prefix) { self.name.clone() } else { prefix + &self.name }
    }

    pub(crate) fn is_pool(&self) -> bool {
        self.pool.is_some() || self.network.is_some()
    }

    pub(crate) fn address(&self) -> &str {
        self.address.as_deref().unwrap_or(&self.name)
    }

    pub(crate) fn first_port(&self) -> u16 {
        self.resources.first_port.unwrap_or(DEFAULT_FIRST_PORT)
    }

    pub(crate) fn port(&self, port: Port) -> u16 {
        self.first_port() + port as u16
    }

    pub(crate) fn storage_ports(&self) -> std::ops::RangeInclusive<u16> {
        self.port(Port::Storage)..=self.port(Port::EtcdMetrics) - 1
    }

    /// Its address, or for a pool the pattern of its nodes' addresses.
    pub(crate) fn certified_address(&self) -> String {
        match self.pool {
            Some(_) => format!("{POOL_MARK}.{}", self.address()),
            None => self.address().to_owned(),
        }
    }

    /// `host:port`, as others reach it.
    pub(crate) fn endpoint(&self, port: Port) -> String {
        let address =
            if self.network.is_some() { POOL_MARK.into() } else { self.certified_address() };
        format!("{address}:{}", self.port(port))
    }

    /// Where clients may find its node or nodes.
    pub(crate) fn client_urls(&self) -> Vec<String> {
        let url = self.url(Port::Api);
        let in_pool = |index| url.replace(POOL_MARK, &format!("{}-{index}", self.name));
        match (&self.alias, self.pool) {
            (Some(alias), _) => vec![format!("https://{alias}:{}", self.port(Port::Api))],
            (None, Some(count)) => (0..count).map(in_pool).collect(),
            (None, None) if self.network.is_some() => Vec::new(),
            (None, None) => vec![url.clone()],
        }
    }

    pub(crate) fn url(&self, port: Port) -> String {
        format!("https://{}", self.endpoint(port))
    }

    /// A host given by number listens there alone. One given by name listens everywhere, since
    /// the name may stand for another address here than elsewhere.
    pub(crate) fn listen(&self, port: Port) -> SocketAddr {
        let address = self.address().parse().unwrap_or(IpAddr::V4(Ipv4Addr::UNSPECIFIED));
        SocketAddr::new(address, self.port(port))
    }

    /// Ceph knows its daemons by number, and every host must find the same one for a name.
    pub(crate) fn resolve(&self, port: Port) -> Result<SocketAddr> {
        let name = self.address();
        let may_be_loopback = name == "localhost" || name.parse::<Ipv4Addr>().is_ok();
        let mut found = self.endpoint(port).to_socket_addrs().into_iter().flatten();
        found
            .find(|found| found.is_ipv4() && (may_be_loopback || !found.ip().is_loopback()))
            .with_context(|| {
                format!("`{name}` does not resolve to an IPv4 address beyond loopback")
            })
    }

    fn check(&self) -> Result<()> {
        let is_plain = |text: &str| {
            text.starts_with(|first: char| first.is_ascii_alphanumeric())
                && text.chars().all(|each| each.is_ascii_alphanumeric() || "-.".contains(each))
        };
        ensure!(is_plain(&self.name), "a name has only letters, digits, dots and hyphens");
        ensure!(is_plain(self.address()), "`address` must be a DNS name or an IPv4 address");
        ensure!(self.alias.as_deref().is_none_or(is_plain), "`alias` must be a DNS name");
        ensure!(!self.roles.is_empty(), "`roles` is empty");
        if let Some(count) = self.pool {
            let is_domain =
                self.address().contains('.') && self.address().parse::<IpAddr>().is_err();
            ensure!((1..=POOL_MAX).contains(&count), "`pool` must be from 1 to {POOL_MAX}");
            ensure!(is_domain, "a pool's `address` must be a domain, such as nodes.example.com");
        }
        ensure!(
            self.network.is_none() || self.pool.is_none() && self.address.is_none(),
            "`network` takes the place of `pool` and `address`"
        );
        if self.is_pool() {
            let Resources { cores, memory, data, .. } = &self.resources;
            ensure!(self.roles == [Role::Node].into(), "a pool has only the role node");
            ensure!(
                cores.is_some()
                    && memory.is_some()
                    && data.as_deref().is_some_and(Path::is_absolute),
                "a pool needs `cores`, `memory`, and an absolute path as `data`"
            );
        }
        ensure!(self.resources.cores != Some(0), "`cores` must be at least 1");
        ensure!(
            (1..=u16::MAX - PORTS_PER_HOST).contains(&self.first_port()),
            "`first_port` must leave room for {PORTS_PER_HOST} ports"
        );
        ensure!(
            self.resources.storage_size.is_none_or(|size| size >= ByteSize::gib(1)),
            "`storage_size` must be at least 1 GiB"
        );
        Ok(())
    }
}

impl Resources {
    fn or(self, defaults: Resources) -> Resources {
        Resources {
            first_port: self.first_port.or(defaults.first_port),
            data: self.data.or(defaults.data),
            storage_data: self.storage_data.or(defaults.storage_data),
            logs: self.logs.or(defaults.logs),
            storage_size: self.storage_size.or(defaults.storage_size),
            cores: self.cores.or(defaults.cores),
            memory: self.memory.or(defaults.memory),
            summary_cache: self.summary_cache.or(defaults.summary_cache),
            chunk_cache: self.chunk_cache.or(defaults.chunk_cache),
            graph_cache: self.graph_cache.or(defaults.graph_cache),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Role::Etcd => "etcd",
            Role::Monitor => "monitor",
            Role::Storage => "storage",
            Role::Gateway => "gateway",
            Role::Node => "node",
        })
    }
}
