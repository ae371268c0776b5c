//! A whole cluster in one thread, on simulated time, with every choice drawn from one seed.
//!
//! The peers, the summaries, the passes, the graphs and the bytes of the messages are the real ones. Only what
//! `engine` and `node` would supply is simulated: executors, disks, ticks, the network, the list of members
//! and the handing over of a query. This crate knows nothing of a peer but its public interface,
//! so the scheduler can be rewritten under it.
//!
//! A [`Cluster`] checks itself as it runs, and panics at the first broken promise. Each message
//! starts with the kind of promise: `exactness`, `progress`, `failure`, `leak` or `limit`.
//! [`storm`], [`recovery`] and [`crowd`] drive one at random, and the tests drive one by hand.

mod burst;
mod cluster;
mod cramped;
mod crowd;
mod disk;
mod network;
mod recovery;
mod scouting;
mod seeds;
mod steady;
mod store;
mod storm;
mod subject;
mod tally;
mod timing;
mod warm;

pub use burst::{Burst, burst};
pub use cluster::{Cluster, Ending, Fault, Pace};
pub use cramped::{beside_link, cramped};
pub use crowd::{Crowd, crowd};
pub use disk::{Disk, Sizes};
pub use network::{Cut, Weather};
pub use recovery::{Victim, recovery};
pub use seeds::{Broken, run_seeds};
pub use steady::steady;
pub use storm::{
    blocks_storm, charged_storm, cramped_storm, followed_storm, handover_storm, hubs_storm,
    linked_storm, racing_storm, scouted_storm, storm, wave_storm,
};
pub use subject::{Question, Strategy, Subject};
pub use tally::Tally;
pub use timing::{
    Hindrance, Rival, Shape, Upset, all_at_once, beside, beside_blocked_replays, follow_up,
    hindered, saturated, three_series, under_load,
};
pub use warm::warm_passes;
