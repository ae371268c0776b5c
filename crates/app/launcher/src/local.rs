//! A whole cluster on this machine: one host for each process, each with an address of its own.
//!
//! Every cluster draws its own block of addresses. That keeps clusters apart better than free
//! ports would, since a stopped process's ports stay its own until it comes back.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use contrail_query::Policy;
use contrail_settings::{Access, ByteSize, Limits};

use crate::cluster_file::{
    ClusterFile, DEFAULT_FIRST_PORT, FILE_NAME, Host, PORTS_PER_HOST, Resources, Role,
};
use crate::node::{machine_cores, machine_memory};
use crate::site::{Misuse, Site};
use crate::{cluster_folder, host_config};

/// A block has 254 addresses; the bridge and the other roles take 14.
pub(crate) const NODES_MAX: u8 = 240;
pub(crate) const STORAGE_HOSTS: u8 = 5;
pub(crate) const DEFAULT_STORAGE_SIZE: &str = "10GiB";
const MEMORY_PER_CORE: ByteSize = ByteSize::gib(4);
const CACHE: ByteSize = ByteSize::gib(2);
const BLOCK_TRIES: u16 = 50;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Shape {
    /// How many nodes to start, beside etcd and the store.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(..=i64::from(NODES_MAX)))]
    pub nodes: u8,
    /// How many cores each node gets. By default the nodes divide this machine's cores among them.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub cores_per_node: Option<u32>,
    /// How much memory each node gets. By default 4 GiB a core, or less if the nodes would take over half of the machine.
    #[arg(long)]
    pub memory_per_node: Option<ByteSize>,
    /// How many storage daemons to start.
    #[arg(long, default_value_t = STORAGE_HOSTS, value_parser = clap::value_parser!(u8).range(i64::from(STORAGE_HOSTS)..=64))]
    pub storage_hosts: u8,
    /// The most that each storage daemon may hold.
    #[arg(long, default_value = DEFAULT_STORAGE_SIZE)]
    pub storage_size: ByteSize,
    /// Put each process in its own network namespace, so that it can be cut off. Needs root.
    // Off by default, since it needs root. Turn it on to test partitions, as the timings of faults
    // in `journal/fault-campaigns.md` did. It gains only that, and its cost was not measured.
    #[arg(long)]
    pub namespaces: bool,
    /// Who may read recordings whose owners have named no readers: user:NAME, group:NAME or everyone.
    // Sets `Access::default_readers`. Nobody by default, since recordings hold customers' bytes
    // (`journal/sign-on-and-readers.md`). Give it when the users share all their recordings. It
    // spares them naming readers, a gain that was not measured.
    #[arg(long = "default-reader", value_name = "READER")]
    pub default_readers: Vec<String>,
    /// Link every upload under this policy, and every live run as it grows. May be repeated.
    // Sets `Limits::link_on_upload`, which has the conditions of these figures. Give it when first
    // answers must be quick: a followed run's outputs of a minute ago took 0.25 to 0.37 s. Off by
    // default, since such a run is replayed even if nobody asks (`journal/growing-runs.md`).
    #[arg(long, value_name = "POLICY", value_parser = policy)]
    pub link_on_upload: Vec<Policy>,
}

fn policy(name: &str) -> Result<Policy, serde::de::value::Error> {
    serde::Deserialize::deserialize(serde::de::IntoDeserializer::into_deserializer(name))
}

/// The hosts of a cluster on one machine, each with its one role.
pub fn host_names(nodes: usize) -> impl Iterator<Item = (Role, String)> {
    let counts = [
        (Role::Etcd, 3),
        (Role::Monitor, 3),
        (Role::Storage, STORAGE_HOSTS.into()),
        (Role::Gateway, 2),
        (Role::Node, nodes),
    ];
    counts
        .into_iter()
        .flat_map(|(role, count)| (0..count).map(move |index| (role, format!("{role}-{index}"))))
}

/// Keeps other new clusters off a block of addresses on which nothing listens yet.
#[derive(Debug)]
pub(crate) struct BlockClaim {
    /// On the block's first address, which no host has. A block of namespaces has its bridge instead.
    _listener: Option<TcpListener>,
}

/// Writes the cluster file, secrets and host configs of a new local cluster. Keep the claim at least
/// until the cluster runs.
pub(crate) fn create(folder: &Path, shape: &Shape) -> Result<BlockClaim> {
    let more_storage = STORAGE_HOSTS..shape.storage_hosts;
    ensure!(
        usize::from(shape.nodes) + more_storage.len() <= NODES_MAX.into(),
        Misuse("one machine has too few addresses for so many nodes and storage hosts".into())
    );
    let more_storage = more_storage.map(|index| (Role::Storage, format!("storage-{index}")));
    create_with_hosts(folder, shape, host_names(shape.nodes.into()).chain(more_storage))
}

pub(crate) fn create_with_hosts(
    folder: &Path,
    shape: &Shape,
    names: impl Iterator<Item = (Role, String)>,
) -> Result<BlockClaim> {
    let (block, first_port, claim) = free_block(shape)?;
    // The first address of the block is the bridge's.
    let hosts = names.zip(2..=u8::MAX).map(|((role, name), last)| Host {
        address: Some(Ipv4Addr::new(block[0], block[1], block[2], last).to_string()),
        roles: [role].into(),
        pool: None,
        network: None,
        alias: None,
        namespace: shape.namespaces.then(|| format!("{}-{name}", bridge_name(block))),
        name,
        resources: Resources::default(),
    });
    let nodes = shape.nodes.max(1);
    let cores = shape.cores_per_node.unwrap_or((machine_cores() / u32::from(nodes)).max(1));
    let memory = (MEMORY_PER_CORE * cores).min(ByteSize(machine_memory().0 / 2 / u64::from(nodes)));
    let memory = shape.memory_per_node.unwrap_or(memory);
    let defaults = Resources {
        first_port: Some(first_port),
        data: Some("../../data".into()),
        storage_data: None,
        logs: Some("../../logs".into()),
        storage_size: Some(shape.storage_size),
        cores: Some(cores),
        memory: Some(memory),
        // It bounds all of a node's summaries, so a smaller one would leave memory unused.
        summary_cache: Some(CACHE.max(ByteSize(memory.0 / 2))),
        chunk_cache: Some(CACHE),
        graph_cache: Some(CACHE),
    };
    let access = Access { default_readers: shape.default_readers.clone(), ..Access::default() };
    let limits = Limits { link_on_upload: shape.link_on_upload.clone(), ..Limits::default() };
    let cluster =
        ClusterFile { defaults, access, limits, hosts: hosts.collect(), ..ClusterFile::default() };
    // Going through the file applies the checks that a hand-written one gets.
    host_config::create_private_folder(folder)?;
    let draft = tempfile::NamedTempFile::new_in(folder)?;
    contrail_settings::write(draft.path(), &cluster)?;
    cluster_folder::generate(&ClusterFile::load(draft.path())?, folder)?;
    Ok(claim)
}

/// Draws a block of addresses, and finds ports on which no other program listens for all.
fn free_block(shape: &Shape) -> Result<([u8; 3], u16, BlockClaim)> {
    let draw = |attempt| {
        let [high, low]: [u8; 2] = rand::random();
        let first_port = DEFAULT_FIRST_PORT + attempt * PORTS_PER_HOST;
        // 198.18.0.0/15 is set aside for test networks.
        let block = match shape.namespaces {
            true => [198, 18 + high % 2, low],
            false => [127, 1 + high % 254, low],
        };
        let claim = match shape.namespaces {
            true => (!link_exists(&bridge_name(block))).then_some(BlockClaim { _listener: None }),
            false => claim_on_loopback(block, first_port),
        };
        Some((block, first_port, claim?))
    };
    (0..BLOCK_TRIES).find_map(draw).context("found no free addresses and ports on this machine")
}

fn claim_on_loopback(block: [u8; 3], first_port: u16) -> Option<BlockClaim> {
    let bind = |last, port| {
        TcpListener::bind((Ipv4Addr::new(block[0], block[1], block[2], last), port)).ok()
    };
    let claim = BlockClaim { _listener: Some(bind(1, first_port)?) };
    (first_port..first_port + PORTS_PER_HOST).all(|port| bind(2, port).is_some()).then_some(claim)
}

/// Makes those namespaces of a local cluster that are missing, all on one bridge.
pub(crate) fn create_network(folder: &Path) -> Result<()> {
    for (namespace, address) in namespaces(folder)? {
        let [first, second, third, last] = address.octets();
        let (bridge, cluster_id) = (bridge_name([first, second, third]), cluster_id(folder)?);
        ensure!(
            owner_of(&bridge).is_none_or(|owner| owner == cluster_id),
            "another cluster on this machine has the addresses of {bridge}: take that one down first"
        );
        if !link_exists(&bridge) {
            ip(&format!("link add {bridge} up type bridge"))?;
            ip(&format!("link set {bridge} alias {cluster_id}"))?;
            ip(&format!("address add {first}.{second}.{third}.1/24 dev {bridge}"))?;
        }
        let link = format!("{bridge}-{last}");
        if !link_exists(&link) {
            ip(&format!("netns add {namespace}"))?;
            ip(&format!("link add {link} type veth peer name eth0 netns {namespace}"))?;
            ip(&format!("link set {link} master {bridge} up"))?;
            ip(&format!("-n {namespace} address add {address}/24 dev eth0"))?;
            ip(&format!("-n {namespace} link set eth0 up"))?;
            ip(&format!("-n {namespace} link set lo up"))?;
        }
    }
    Ok(())
}

/// For a cluster that is stopped. Another may have drawn its block since, and keeps its network.
pub(crate) fn remove_network(folder: &Path) -> Result<()> {
    let namespaces = namespaces(folder)?;
    let Some((_, address)) = namespaces.first() else { return Ok(()) };
    let [first, second, third, _] = address.octets();
    let bridge = bridge_name([first, second, third]);
    let cluster_id = cluster_id(folder)?;
    if owner_of(&bridge).is_some_and(|owner| owner != cluster_id) {
        return Ok(());
    }
    for (namespace, address) in namespaces {
        let link = format!("{bridge}-{}", address.octets()[3]);
        if link_exists(&link) {
            ip(&format!("link delete {link}"))?;
            ip(&format!("netns delete {namespace}"))?;
        }
    }
    if link_exists(&bridge) {
        ip(&format!("link delete {bridge}"))?;
    }
    Ok(())
}

fn cluster_id(folder: &Path) -> Result<String> {
    let site = Site::open(folder)?;
    Ok(site
        .processes
        .first()
        .context("the cluster has no hosts")?
        .config
        .identity
        .cluster_id
        .clone())
}

/// The cluster that made a bridge.
fn owner_of(bridge: &str) -> Option<String> {
    let shown = ip(&format!("link show dev {bridge}")).ok()?;
    shown.lines().find_map(|line| line.trim().strip_prefix("alias ")).map(str::to_owned)
}

/// The namespaces that [`create`] planned. Any that the user named are the user's to manage.
fn namespaces(folder: &Path) -> Result<Vec<(String, Ipv4Addr)>> {
    // The network is the whole cluster's, and no single host's.
    if folder.join(host_config::IDENTITY_FILE).exists() {
        return Ok(Vec::new());
    }
    let ours = |host: Host| {
        let address: Ipv4Addr = host.address().parse().ok()?;
        let [first, second, third, _] = address.octets();
        let namespace = host.namespace?;
        namespace.starts_with(&bridge_name([first, second, third])).then_some((namespace, address))
    };
    Ok(ClusterFile::load(&folder.join(FILE_NAME))?.hosts.into_iter().filter_map(ours).collect())
}

fn bridge_name([_, second, third]: [u8; 3]) -> String {
    format!("ctrl{second:02x}{third:02x}")
}

fn link_exists(name: &str) -> bool {
    ip(&format!("link show dev {name}")).is_ok()
}

fn ip(arguments: &str) -> Result<String> {
    let output = Command::new("ip").args(arguments.split(' ')).output();
    let output = output.context("cannot run `ip`, from the package iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {arguments}` failed: {}", complaint.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs itself again as the root of a network of its own.
    #[test]
    fn a_cluster_neither_uses_nor_removes_the_network_of_another_that_drew_its_block() {
        const MARK: &str = "CONTRAIL_TEST_HAS_OWN_NETWORK";
        if std::env::var_os(MARK).is_none() {
            let unshare = || {
                let mut command = Command::new("unshare");
                command.args(["-rnm", "sh", "-c", "mount -t tmpfs none /run && exec \"$@\"", "-"]);
                command
            };
            let probe = unshare().args(["ip", "link", "add", "probe", "type", "bridge"]).status();
            if !probe.is_ok_and(|status| status.success()) {
                return eprintln!("skipped: this machine allows no network namespaces");
            }
            let name = std::thread::current().name().unwrap().to_owned();
            let mut again = unshare();
            again.arg(std::env::current_exe().unwrap()).args(["--exact", &name]).env(MARK, "");
            let output = again.output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            return assert!(report.contains("1 passed"), "{report}");
        }
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [running, stopped] = folders.each_ref().map(|folder| folder.path());
        let command = <Shape as clap::Args>::augment_args(clap::Command::new("up"));
        let matches = command.get_matches_from(["up", "--namespaces", "--nodes=1"]);
        create(running, &clap::FromArgMatches::from_arg_matches(&matches).unwrap()).unwrap();
        let cluster = ClusterFile::load(&running.join(FILE_NAME)).unwrap();
        cluster_folder::generate(&cluster, stopped).unwrap();
        let links = || Command::new("ip").args(["-brief", "link"]).output().unwrap().stdout;
        let count = || links().iter().filter(|&&byte| byte == b'\n').count();
        let without = count();

        create_network(running).unwrap();
        let with = count();
        remove_network(stopped).unwrap();
        assert_eq!(count(), with);
        remove_network(&running.join("hosts/node-0")).unwrap();
        assert_eq!(count(), with);
        assert!(create_network(stopped).is_err());
        create_network(running).unwrap();
        remove_network(running).unwrap();
        assert_eq!(count(), without);
    }

    #[test]
    fn a_block_is_taken_from_the_moment_that_it_is_drawn() {
        let claim_again = |block| claim_on_loopback(block, DEFAULT_FIRST_PORT);
        // No cluster draws from 127.0.0.0/16.
        let mut blocks = (1..=u8::MAX).map(|third| [127, 0, third]);
        let (block, _claim) = blocks.find_map(|block| Some((block, claim_again(block)?))).unwrap();
        assert!(claim_again(block).is_none());
    }
}
