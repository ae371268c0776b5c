//! Queries on a real cluster: etcd, Ceph and nodes, through the real client.
//!
//! Starting a cluster takes seconds, so each test runs several steps on one.

mod access;
mod across;
mod aftermath;
mod always_on;
mod api;
mod attacks;
mod audit;
mod blocks;
mod commands;
mod earlier_releases;
mod exactness;
mod expiring_flows;
mod explanations;
mod faults;
mod followers;
mod graphs;
mod greedy_users;
mod half_alive;
mod harness;
mod heavy_recordings;
mod links;
mod live_flows;
mod on_demand;
mod outages;
mod proxy;
mod quick_queries;
mod retention;
mod rollbacks;
mod rotation;
mod same_answers;
mod scouts;
mod shares;
mod slow_nodes;
mod spools;
mod stalls;
mod starvation;
mod store_gate;
mod stored_answers;
mod strangers;
mod successors;
mod thin_links;
mod upgrades;
mod users;
mod views;
