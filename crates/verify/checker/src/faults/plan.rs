//! The kinds of fault, their targets, and the order in which they strike.

use std::fmt;
use std::str::FromStr;

use clap::ValueEnum;
use rand::{rngs::StdRng, seq::SliceRandom};

use crate::fault_log::{CLAIMS, ETCD, ETCD_AND_NODE, GRAPHS, SEVERAL};
use crate::lab::{Role, Shape};

/// Written `KIND:TARGET`, `HARM:graphs`, `MISHAP:claims`, `LOSS:etcd`, `LOSS:etcd-and-node`, or as the name of a disaster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strike {
    One(Kind, Target),
    Several(Disaster),
    Graphs(Harm),
    Claims(Mishap),
    Etcd { loss: Loss, and_node: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    Kill,
    /// Asked to end, and started again at once.
    Restart,
    Pause,
    PausePastLease,
    /// Runs a tenth of the time.
    Slow,
    /// Sends a megabit a second.
    Thin,
    /// A node's executors are killed again and again, and the node itself runs on.
    KillExecutors,
    /// The same, but they end as if their tasks had crashed them.
    CrashExecutors,
    /// A node's executors stand still, and the node itself runs on.
    PauseExecutors,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
    /// By an hour, forwards or backwards, and back again.
    ClockJump,
    /// Cut off from everything.
    Isolate,
    /// Cut off from the cluster, while clients still reach it.
    Partition,
    /// Cut off from the others of its own role alone.
    PartitionPeers,
    /// A node is cut off from etcd alone.
    PartitionEtcd,
    /// A node or a storage machine is cut off from the gateways alone.
    PartitionStore,
    PartitionIncoming,
    PartitionOutgoing,
    /// A storage machine is cut off from one other.
    CutLink,
    FullDisk,
    /// A storage machine's disk takes writes only every few seconds.
    SlowDisk,
    PowerLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Target {
    /// A node other than the coordinator, while a query scouts or has epochs left to replay.
    WorkerReplay,
    /// The same, when all of a query's epochs are sealed and it has no result yet.
    WorkerPasses,
    /// The same, when some of a query's results are out.
    WorkerResults,
    Coordinator,
    /// The node from which a client is reading an answer.
    Streamer,
    /// The node at which a client waits for a link.
    Linker,
    /// Another node, meanwhile.
    WorkerLink,
    /// The node that follows the service of `--retention`.
    Follower,
    EtcdLeader,
    Monitor,
    Storage,
    Gateway,
}

/// What is done to objects of the linked graphs, while they are being written and read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Harm {
    Delete,
    Truncate,
    /// Some of its bits are flipped.
    Corrupt,
    /// It gets the content of another object, which is sound in itself.
    Replace,
}

/// What has happened to etcd's disks when its members come back from a blackout of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Loss {
    Empty,
    /// All members start from disks that are some seconds old.
    RollBack,
    /// Anywhere in the leader's files: first while it runs and another member rejoins, and again while it is down.
    FlipBits,
}

/// What befalls a user who looks after claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mishap {
    /// Of many runs with the same first length, one is shared and deleted by that ID.
    AlikeRuns,
    /// A request is repeated at another node, and its first copy arrives after a later change.
    LateRequests,
    /// All members of etcd come back on old disks, and claims are changed before the next rebuild.
    EtcdRollback,
    /// After such a rollback, a forgotten run is uploaded again, and the first rebuild is interrupted.
    InterruptedRebuild,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Disaster {
    /// Every machine loses power at once.
    Blackout,
    /// Two storage machines are destroyed right after an acknowledgement.
    DestroyTwo,
    /// The same, when only three were there to take the recording.
    DestroyTwoOfThree,
    /// Three of the five storage machines are down.
    TooFewStorage,
    /// Two of the three etcd members are paused.
    NoQuorum,
    /// The only members that are up are one that missed some writes and one that has forgotten them.
    EtcdAmnesia,
    MonitorAmnesia,
    /// All storage machines lose power while one is away. Another comes back on an old disk, before
    /// two that are sound.
    OldStorageAfterBlackout,
    /// For a minute, no disk can read one object.
    ReadErrors,
    /// One storage machine after another returns with a bad sector in the same object.
    BadSectors,
}

/// Each strike that the machines allow comes once, in random order, before any comes again.
pub(crate) fn shuffled(random: &mut StdRng, count: usize, shape: Shape) -> Vec<Strike> {
    let targets =
        |&kind| Target::value_variants().iter().map(move |&target| Strike::One(kind, target));
    let disasters = Disaster::value_variants().iter().copied().map(Strike::Several);
    let harms = Harm::value_variants().iter().copied().map(Strike::Graphs);
    let mut deck: Vec<_> =
        Kind::value_variants().iter().flat_map(targets).chain(disasters).chain(harms).collect();
    deck.extend(Mishap::value_variants().iter().copied().map(Strike::Claims));
    let losses = |&loss| [false, true].map(|and_node| Strike::Etcd { loss, and_node });
    deck.extend(Loss::value_variants().iter().flat_map(losses));
    deck.retain(|strike| strike.is_possible(shape));
    let mut strikes = Vec::new();
    while strikes.len() < count {
        deck.shuffle(random);
        strikes.extend(deck.iter().take(count - strikes.len()));
    }
    strikes
}

impl Strike {
    /// The words for its kind and its target.
    pub(crate) fn names(self) -> (String, String) {
        match self {
            Strike::One(kind, target) => (name(&kind), name(&target)),
            Strike::Several(disaster) => (name(&disaster), SEVERAL.into()),
            Strike::Graphs(harm) => (name(&harm), GRAPHS.into()),
            Strike::Claims(mishap) => (name(&mishap), CLAIMS.into()),
            Strike::Etcd { loss, and_node } => {
                (name(&loss), if and_node { ETCD_AND_NODE } else { ETCD }.into())
            }
        }
    }

    fn is_possible(self, Shape { isolated, retention, .. }: Shape) -> bool {
        use Kind::*;
        match self {
            Strike::One(_, Target::Follower) if !retention => false,
            Strike::Claims(_) => !retention,
            // etcd reads the clock without the C library, so libfaketime cannot fool it.
            Strike::One(ClockJump, Target::EtcdLeader) => false,
            Strike::One(PartitionStore | CutLink | SlowDisk, Target::Storage) => isolated,
            Strike::One(CutLink | SlowDisk, _) => false,
            // They take minutes, so only the full campaign draws them.
            Strike::Several(Disaster::ReadErrors | Disaster::BadSectors) => isolated,
            Strike::One(PartitionEtcd | PartitionStore, target) => {
                isolated && target.role() == Role::Node
            }
            Strike::One(KillExecutors | CrashExecutors | PauseExecutors, target) => {
                target.role() == Role::Node
            }
            // Gateways do not talk to each other.
            Strike::One(PartitionPeers, Target::Gateway) => false,
            Strike::One(
                Isolate | Partition | PartitionPeers | PartitionIncoming | PartitionOutgoing | Thin
                | FullDisk | PowerLoss,
                _,
            ) => isolated,
            _ => true,
        }
    }
}

impl Target {
    pub(crate) fn role(self) -> Role {
        match self {
            Target::EtcdLeader => Role::Etcd,
            Target::Monitor => Role::Monitor,
            Target::Storage => Role::Storage,
            Target::Gateway => Role::Gateway,
            _ => Role::Node,
        }
    }
}

impl FromStr for Strike {
    type Err = String;

    fn from_str(text: &str) -> Result<Strike, String> {
        match text.split_once(':') {
            Some((harm, GRAPHS)) => parse(harm).map(Strike::Graphs),
            Some((mishap, CLAIMS)) => parse(mishap).map(Strike::Claims),
            Some((loss, target @ (ETCD | ETCD_AND_NODE))) => {
                Ok(Strike::Etcd { loss: parse(loss)?, and_node: target == ETCD_AND_NODE })
            }
            Some((kind, target)) => Ok(Strike::One(parse(kind)?, parse(target)?)),
            None => parse(text).map(Strike::Several),
        }
    }
}

impl fmt::Display for Strike {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, target) = self.names();
        write!(formatter, "{kind}:{target}")
    }
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

fn parse<T: ValueEnum>(word: &str) -> Result<T, String> {
    T::from_str(word, false).map_err(|_| {
        let names: Vec<_> = T::value_variants().iter().map(name).collect();
        format!("`{word}` is none of {}", names.join(", "))
    })
}
