//! Makes sure that every placement group finds its four hosts, however unequal their sizes are.
//!
//! Ceph draws each host by weight, and draws again if the group has that host already, or the host is
//! out. After a fixed number of tries it leaves the group short, and says nothing. Beside one large
//! host nearly every draw is such a miss, so the tries must grow with the weights' spread.

use std::fs;

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;

use super::map::Tree;
use super::{Session, Setup};
use crate::supervisor::{self, Supervisor};

/// No daemon weighs less than this part of the heaviest, which bounds the tries. The heaviest holds
/// about a hundred groups, so that gives a tiny one less than one group more.
const SPREAD_MAX: f64 = 128.0;
/// Ceph keeps weights in steps of this.
const WEIGHT_STEP: f64 = 1.0 / 65536.0;
/// The tries are enough to draw the last host so often. It is then missed once in 500 million groups.
const EXPECTED_HITS: f64 = 20.0;
/// The last host may have to be among this part of the hosts, those that weigh least.
const LIGHTEST_DIVISOR: usize = 8;
/// While too few hosts are in, each map costs every try, for each host and group. Groups grow with
/// the hosts, so this bounds the tries times the square of the hosts.
const WORK_MAX: usize = 400_000;

#[derive(Debug, Deserialize)]
struct Tunables {
    choose_total_tries: usize,
}

/// For whoever has given a daemon its place. Only groups that were short get other hosts by more tries.
pub(super) fn fit_to_weights(
    supervisor: &Supervisor,
    setup: &Setup,
    session: &Session,
) -> Result<()> {
    let tree = Tree::read(session)?;
    // An operator empties a daemon by giving it no weight.
    let placed = || tree.weights().filter(|&(_, weight)| weight > 0.0);
    let least = placed().map(|(_, weight)| weight).fold(0.0, f64::max) / SPREAD_MAX;
    for (name, _) in placed().filter(|(_, weight)| weight + 2.0 * WEIGHT_STEP < least) {
        let request = json!({ "prefix": "osd crush reweight", "name": name, "weight": least });
        session.command(&request, "")?;
    }
    let tries = tries_for(placed().map(|(_, weight)| weight.max(least)).collect());
    raise_tries(supervisor, setup, session, tries)
}

fn tries_for(mut weights: Vec<f64>) -> usize {
    weights.sort_by(f64::total_cmp);
    let hosts = weights.len().max(1);
    let lightest: f64 = weights.iter().take((hosts / LIGHTEST_DIVISOR).max(1)).sum();
    let needed = EXPECTED_HITS * weights.iter().sum::<f64>() / lightest;
    (needed as usize).next_power_of_two().min(WORK_MAX / hosts.pow(2))
}

/// No command sets them, so the whole placement map is replaced, unless it has changed meanwhile.
fn raise_tries(
    supervisor: &Supervisor,
    setup: &Setup,
    session: &Session,
    tries: usize,
) -> Result<()> {
    let map = session.exchange(&json!({ "prefix": "osd getcrushmap" }), &[])?;
    let version: u64 = map.remark.trim().parse()?;
    if session.query::<Tunables>("osd crush show-tunables")?.choose_total_tries >= tries {
        return Ok(());
    }
    let file = setup.process.run_folder().join("placement-map");
    fs::write(&file, map.output)?;
    let mut edit = supervisor::program("crushtool");
    edit.arg("-i").arg(&file).arg("-o").arg(&file);
    edit.args(["--set-choose-total-tries", &tries.to_string()]);
    supervisor.run_tool(edit)?;
    let request = json!({ "prefix": "osd setcrushmap", "prior_version": version });
    session.exchange(&request, &fs::read(&file)?)?;
    supervisor.note(&format!("Ceph now has {tries} tries to find a host for each copy"));
    Ok(())
}
