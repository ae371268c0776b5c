//! Doors under a load that lasts, on a paused clock.

use std::time::Duration;

use tokio::time::Instant;

use super::door::{BURST_MAX, Door, holding};

/// Fifty at one node must get in. These are 120 at three nodes, but no door knows of the others.
#[test]
fn a_burst_that_fits_each_door_but_not_the_cluster_is_not_kept_waiting() {
    const SAVING_LASTS: Duration = Duration::from_millis(150);
    let wait_at = async |door: &Door, user: usize| {
        let arrived = Instant::now();
        let _place = door.enter(&format!("user-{user}")).await?;
        tokio::time::sleep(SAVING_LASTS).await;
        Some(arrived.elapsed())
    };
    contrail_testkit::open_bug("O140", "the last was accepted after", || {
        let doors: [Door; 3] = Default::default();
        let burst = (0..120).map(|user| wait_at(&doors[user % doors.len()], user));
        let waits = on_paused_clock(futures::future::join_all(burst));
        let longest = waits.into_iter().flatten().max().unwrap();
        assert!(longest <= 3 * SAVING_LASTS, "the last was accepted after {longest:?}");
    });
}

/// Twenty come each second, and etcd saves none of them for ten seconds.
#[test]
fn submissions_do_not_pile_up_at_an_etcd_that_is_slow() {
    const STALL: Duration = Duration::from_secs(10);
    contrail_testkit::open_bug("O141", "were at etcd together", || {
        let door = Door::default();
        let submit = async |turn: u32| {
            let stall_ends = Instant::now() + STALL;
            tokio::time::sleep(STALL / 200 * turn).await;
            let place = door.enter("eve").await?;
            let is_in_stall = Instant::now() < stall_ends;
            holding(place, tokio::time::sleep_until(stall_ends)).await;
            is_in_stall.then_some(())
        };
        let entered = on_paused_clock(futures::future::join_all((0..200).map(submit)));
        let together = entered.into_iter().flatten().count();
        assert!(together <= BURST_MAX, "{together} were at etcd together");
    });
}

fn on_paused_clock<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(work)
}
