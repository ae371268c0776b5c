//! The list of members and the links, on a real etcd.

use std::collections::BTreeSet;
use std::mem::replace;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use contrail_api::{EpochList, NodeLoad, NodeView, Progress};
use contrail_etcd::{Credentials, Etcd, Txn, TxnOp};
use contrail_launcher::testing::TestCluster;
use contrail_peers::{Dialer, Host, Links, Member, MemberSize, Peer, PeerId, Piece, Roster};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

const CORES_PER_NODE: u32 = 8;
const CORES_WANTED: u64 = 1600;
const REPEAT_EVERY: Duration = Duration::from_millis(20);
/// Only there to turn a hang into a failure.
const LIMIT: Duration = Duration::from_secs(120);

struct Site {
    _cluster: TestCluster,
    etcd: Etcd,
    credentials: Credentials,
    host: String,
}

struct Node {
    roster: Arc<Roster>,
    dialer: Dialer,
    links: Links,
    inbox: mpsc::UnboundedReceiver<PeerId>,
}

struct Inbox(mpsc::UnboundedSender<PeerId>);

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_reads_no_more_of_a_larger_cluster() {
    let site = Site::start().await;
    let mut listed = 0;
    for size in [100, 1000, 5000] {
        site.list((listed..size).map(|index| member(&format!("node-{index}"), "", "old"))).await;
        listed = size;
        let (known, usable) = site.canvass_as("old").await;
        assert!(usable >= CORES_WANTED.min(size * u64::from(CORES_PER_NODE)), "{usable} cores");
        assert!(known <= 400, "{known} of {size} members were read");
    }
    // Nor does the first node of a new edition, which finds nobody to work with.
    assert_eq!(site.canvass_as("new").await, (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_are_introduced_to_each_other_and_hear_only_their_own_edition() {
    let site = Site::start().await;
    let (coordinator, stranger) = (site.node("c", "old").await, site.node("s", "new").await);
    let (mut first, mut second) = (site.node("1", "old").await, site.node("2", "old").await);
    for node in [&coordinator, &stranger] {
        node.roster.canvass(&buckets(), CORES_WANTED, Instant::now()).await.unwrap();
    }
    let known = coordinator.roster.with_known(|members| members.len());
    assert_eq!((known, first.roster.coverage()), (3, 0.0));

    let mut heard = BTreeSet::new();
    let talk = async {
        // The stranger tries for long enough to have connected several times.
        while !heard.contains(&first.id()) || stranger.connections() < 3 {
            stranger.send(&second, None);
            coordinator.send(&first, Some(second.id()));
            first.send(&second, None);
            sleep(REPEAT_EVERY).await;
            heard.extend(std::iter::from_fn(|| second.inbox.try_recv().ok()));
        }
    };
    timeout(LIMIT, talk).await.unwrap();
    assert_eq!(heard, [first.id()].into());
    assert_eq!(first.inbox.recv().await, Some(coordinator.id()));
    assert!(!stranger.roster.is_dead(second.id()));
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_begin_at_once_share_one_connection() {
    const READS: u32 = 64;
    let site = Site::start().await;
    let (reader, holder) = (site.node("reader", "old").await, site.node("holder", "old").await);
    let relay = TcpListener::bind((&site.host[..], 0)).await.unwrap();
    let mut listed = holder.roster.me().clone();
    let address = replace(&mut listed.peer.address, relay.local_addr().unwrap().to_string());
    site.list([listed].into_iter()).await;
    reader.roster.canvass(&buckets(), CORES_WANTED, Instant::now()).await.unwrap();

    let mut connections = 0;
    let pass_on = async {
        loop {
            let (mut near, _) = relay.accept().await.unwrap();
            let mut far = TcpStream::connect(&address).await.unwrap();
            connections += 1;
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    };
    let read = |item| reader.dialer.read_blob(holder.id(), 0, Some(item), 0);
    let replies = tokio::select! {
        replies = timeout(LIMIT, try_join_all((0..READS).map(read))) => replies.unwrap(),
        never = pass_on => never,
    };
    replies.unwrap();
    assert_eq!(connections, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn fit_members_pass_those_that_are_unfit_for_as_long_as_they_are() {
    let site = Site::start().await;
    let mut members = ["a", "b", "c", "d"].map(|name| member(name, name, "old"));
    members.sort_by_key(|member| member.peer.id);
    let rosters = members.map(|me| Roster::new(site.etcd.clone(), me));
    let fitness = [true; 4].map(AtomicBool::new);
    let attend = |index: usize| {
        let is_fit = &fitness[index];
        rosters[index].attend(|| is_fit.load(Relaxed), || ())
    };
    let settle = async |fit: [bool; 4], first: usize, places: &[usize]| {
        fitness.iter().zip(fit).for_each(|(is_fit, now)| is_fit.store(now, Relaxed));
        let expected =
            || places.iter().copied().enumerate().map(|(all, own)| (Some(all), Some(own)));
        let found = || rosters[first..].iter().map(|one| (one.place(), one.place_for_duties()));
        while !found().eq(expected()) {
            sleep(REPEAT_EVERY).await;
        }
    };
    let with_all = async {
        settle([true; 4], 0, &[0, 1, 2, 3]).await;
        settle([false, false, true, true], 0, &[0, 1, 0, 1]).await;
        // However many are unfit, they do not all come first.
        settle([false; 4], 0, &[0, 1, 2, 3]).await;
        settle([false, true, true, true], 0, &[0, 0, 1, 2]).await;
    };
    let steps = async {
        tokio::select! {
            () = with_all => {}
            () = attend(0) => {}
        }
        // An unfit member that has left is passed only once.
        rosters[0].leave().await.unwrap();
        settle([true; 4], 1, &[0, 1, 2]).await;
    };
    tokio::select! {
        outcome = timeout(LIMIT, steps) => outcome.unwrap(),
        _ = futures::future::join_all((1..4).map(attend)) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_has_left_is_absent_with_its_size_until_it_starts_again() {
    let site = Site::start().await;
    let size = MemberSize { task_memory_bytes: 7, scratch_bytes: 9 };
    let start = async || {
        let roster = Roster::new(site.etcd.clone(), member("large", "large", "old"));
        roster.set_size(size);
        let has_joined = async {
            while !roster.is_ready() {
                sleep(REPEAT_EVERY).await;
            }
        };
        tokio::select! {
            outcome = timeout(LIMIT, has_joined) => outcome.unwrap(),
            () = roster.attend(|| true, || ()) => {}
        }
        roster
    };
    let seen_by_a_newcomer = async || {
        let roster = Roster::new(site.etcd.clone(), member("reader", "", "old"));
        roster.canvass(&buckets(), CORES_WANTED, Instant::now()).await.unwrap();
        (roster.absent().await.unwrap(), roster.with_known_and_absent(|_, absent| absent))
    };
    let first = start().await;
    assert_eq!(seen_by_a_newcomer().await, (vec![], vec![]));
    first.leave().await.unwrap();
    assert_eq!(seen_by_a_newcomer().await, (vec![first.me().clone()], vec![size]));
    let _second = start().await;
    assert_eq!(seen_by_a_newcomer().await, (vec![], vec![]));
}

impl Site {
    async fn start() -> Site {
        let cluster = block_in_place(|| TestCluster::etcd(1)).unwrap();
        let settings = cluster.node_settings(0).unwrap();
        let files = [&settings.tls.ca, &settings.tls.certificate, &settings.tls.key];
        let [authority, certificate, key] = files.map(|file| std::fs::read(file).unwrap());
        let credentials = Credentials { authority, certificate, key };
        let etcd = Etcd::connect(&settings.etcd.endpoints, Some(&credentials)).await.unwrap();
        Site { _cluster: cluster, etcd, credentials, host: settings.peer.listen.ip().to_string() }
    }

    /// Enters members that have no process.
    async fn list(&self, members: impl Iterator<Item = Member>) {
        let put = |member: Member| {
            let key = format!("/contrail/members/{}", member.peer.id);
            TxnOp::put(key, serde_json::to_vec(&member).unwrap(), None)
        };
        for puts in Vec::from_iter(members.map(put)).chunks(100) {
            self.etcd.txn(Txn::new().and_then(puts)).await.unwrap();
        }
    }

    /// How many members a new node comes to know, and their cores.
    async fn canvass_as(&self, edition: &str) -> (usize, u64) {
        let roster = Roster::new(self.etcd.clone(), member("reader", "", edition));
        let turnout = roster.canvass(&buckets(), CORES_WANTED, Instant::now()).await.unwrap();
        let read = roster.coverage() * roster.everyone().await.unwrap().len() as f64;
        assert!(read < 800.0, "about {read} entries were read");
        (roster.with_known(|members| members.len()), turnout.usable)
    }

    async fn node(&self, name: &str, edition: &str) -> Node {
        let listener = TcpListener::bind((&self.host[..], 0)).await.unwrap();
        let me = member(name, &listener.local_addr().unwrap().to_string(), edition);
        self.list([me.clone()].into_iter()).await;
        let (roster, credentials) = (Roster::new(self.etcd.clone(), me), self.credentials.clone());
        let dialer = Dialer::new(roster.clone(), &credentials);
        let links = Links::new(dialer.clone());
        let (sender, inbox) = mpsc::unbounded_channel();
        let host = Arc::new(Inbox(sender));
        let node = Node { roster, dialer: dialer.clone(), links, inbox };
        tokio::spawn(
            async move { contrail_peers::serve(listener, &credentials, dialer, host).await },
        );
        node
    }
}

impl Node {
    fn id(&self) -> PeerId {
        self.roster.me().peer.id
    }

    fn send(&self, to: &Node, mentions: Option<PeerId>) {
        self.links.send(to.id(), Bytes::new(), mentions.into_iter());
    }

    fn connections(&self) -> u64 {
        self.links.traffic().connections.load(Relaxed)
    }
}

#[async_trait::async_trait]
impl Host for Inbox {
    fn deliver(&self, from: PeerId, _: Bytes) {
        _ = self.0.send(from);
    }

    fn follow(&self, _: &str, _: Option<u64>) -> Option<BoxStream<'static, Piece>> {
        None
    }

    async fn inspect(&self, _: &str) -> Option<Progress> {
        None
    }

    async fn read_blob(&self, _: u64, _: Option<u32>, _: u64) -> Option<Bytes> {
        None
    }

    async fn epochs(&self, _: &str) -> Option<EpochList> {
        None
    }

    async fn reaches_store(&self) -> bool {
        unreachable!("nobody asks")
    }

    fn is_degraded(&self, _: &str) -> bool {
        false
    }

    fn load(&self) -> NodeLoad {
        unreachable!("nobody asks")
    }
}

fn member(name: &str, address: &str, edition: &str) -> Member {
    let view = NodeView {
        name: name.into(),
        url: String::new(),
        cores: CORES_PER_NODE,
        memory_bytes: 0.into(),
        edition: edition.into(),
    };
    Member { peer: Peer { id: PeerId::fresh(name), address: address.into() }, view }
}

fn buckets() -> Vec<u8> {
    (0..=u8::MAX).collect()
}
