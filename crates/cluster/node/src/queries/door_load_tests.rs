//! Doors under a load that lasts, on a paused clock.

use std::time::Duration;

use tokio::time::Instant;

use super::door::{BURST_MAX, Door, UNDER_WAY_MAX, holding};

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
}

/// Sends `count` submissions, twenty a second, none of which ends before `stall_ends`.
/// Returns how many got in before that.
async fn stalled(door: &Door, user: fn(u32) -> String, count: u32, stall_ends: Instant) -> usize {
    let submit = async |turn: u32| {
        tokio::time::sleep(Duration::from_millis(50) * turn).await;
        let place = door.enter(&user(turn)).await?;
        let is_in_stall = Instant::now() < stall_ends;
        holding(place, tokio::time::sleep_until(stall_ends)).await;
        is_in_stall.then_some(())
    };
    futures::future::join_all((0..count).map(submit)).await.into_iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn nor_do_those_of_many_users_and_the_door_then_opens_by_itself() {
    let (door, stall_ends) = (Door::default(), Instant::now() + Duration::from_secs(60));
    let together = stalled(&door, |turn| format!("user-{turn}"), 1000, stall_ends).await;
    assert_eq!(together, UNDER_WAY_MAX);
    let next_stall_ends = Instant::now() + Duration::from_secs(60);
    assert_eq!(stalled(&door, |_| "ann".into(), 50, next_stall_ends).await, 50);
}

#[tokio::test(start_paused = true)]
async fn one_users_stalled_submissions_do_not_keep_out_the_fifty_of_another() {
    let (door, stall_ends) = (Door::default(), Instant::now() + Duration::from_secs(60));
    let burst = async {
        tokio::time::sleep(Duration::from_secs(30)).await;
        stalled(&door, |_| "ann".into(), 50, stall_ends).await
    };
    let (_, entered) = tokio::join!(stalled(&door, |_| "eve".into(), 1000, stall_ends), burst);
    assert_eq!(entered, 50);
}

fn on_paused_clock<T>(work: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(work)
}
