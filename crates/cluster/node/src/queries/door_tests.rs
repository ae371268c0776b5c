//! Doors under bursts and under loads that last, on a paused clock.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, advance, sleep, sleep_until};

use super::door::{BURST_SLOTS, Door, OVERLOAD_SLOTS, REFUSAL_REMEMBERED_FOR, Slot, TURN_AWAITED};

fn send<'a>(door: &'a Door, user: &'a str, count: usize) -> Vec<Slot<'a>> {
    (0..count).filter_map(|_| door.enter(user)).collect()
}

fn users(count: usize) -> Vec<String> {
    (0..count).map(|user| format!("user-{user}")).collect()
}

/// Sends twenty submissions a second, none of which ends before `stall_ends`. Returns how many got in.
async fn send_into_stall(door: &Door, users: &[String], stall_ends: Instant) -> usize {
    let submit = async |(turn, user): (u32, &String)| {
        sleep(Duration::from_millis(50) * turn).await;
        let _slot = door.enter(user)?;
        sleep_until(stall_ends).await;
        Some(())
    };
    join_all((0..).zip(users).map(submit)).await.into_iter().flatten().count()
}

/// Fifty at one node must get in. These are 120 at three nodes, but no door knows of the others.
#[tokio::test(start_paused = true)]
async fn a_burst_that_fits_each_door_but_not_the_cluster_is_not_kept_waiting() {
    const SAVING_LASTS: Duration = Duration::from_millis(150);
    let (doors, began): ([Door; 3], _) = (Default::default(), Instant::now());
    let wait = async |(place, user): (usize, &String)| {
        let _slot = doors[place % doors.len()].enter(user).expect("the burst fits");
        sleep(SAVING_LASTS).await;
        began.elapsed()
    };
    let longest =
        join_all(users(120).iter().enumerate().map(wait)).await.into_iter().max().unwrap();
    assert!(longest <= 3 * SAVING_LASTS, "the last was accepted after {longest:?}");
}

/// How many of those who come at one moment get their turn. None of them ends meanwhile.
async fn count_turns(door: &Door, users: &[String]) -> usize {
    let slots = Vec::from_iter(users.iter().filter_map(|user| door.enter(user)));
    join_all(slots.into_iter().map(Slot::await_turn)).await.into_iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn a_burst_that_fits_the_door_goes_on_even_if_its_first_queries_are_slow() {
    let began = Instant::now();
    assert_eq!(count_turns(&Door::default(), &users(BURST_SLOTS)).await, BURST_SLOTS);
    assert_eq!(count_turns(&Door::default(), &vec!["ann".into(); 50]).await, 50);
    assert!(began.elapsed() < 3 * TURN_AWAITED);
}

#[tokio::test(start_paused = true)]
async fn few_of_a_burst_that_overflows_the_door_go_on() {
    let count = count_turns(&Door::default(), &users(3 * BURST_SLOTS)).await;
    assert!((OVERLOAD_SLOTS..=OVERLOAD_SLOTS * 3 / 2).contains(&count), "{count} went on");
}

#[tokio::test(start_paused = true)]
async fn few_of_a_burst_that_only_just_overflows_the_door_go_on() {
    for excess in [4, BURST_SLOTS / 2] {
        let count = count_turns(&Door::default(), &users(BURST_SLOTS + excess)).await;
        assert!(count <= OVERLOAD_SLOTS * 3 / 2, "{count} went on");
    }
}

#[tokio::test(start_paused = true)]
async fn one_users_flood_does_not_take_the_turns_of_those_who_wait() {
    let mut senders = vec!["ann".to_owned(); 50];
    senders.extend(vec!["eve".into(); 200]);
    assert!(count_turns(&Door::default(), &senders).await >= 50);
}

#[tokio::test(start_paused = true)]
async fn a_flood_keeps_few_slots_until_it_has_stopped_for_a_moment() {
    let door = Door::default();
    assert_eq!(send(&door, "eve", 100).len(), BURST_SLOTS);
    assert_eq!(send(&door, "eve", 100).len(), OVERLOAD_SLOTS);
    advance(REFUSAL_REMEMBERED_FOR).await;
    assert_eq!(send(&door, "eve", 50).len(), 50);
}

#[tokio::test(start_paused = true)]
async fn one_users_flood_does_not_refuse_the_burst_of_another() {
    let door = Door::default();
    let _flood = send(&door, "eve", 100);
    assert_eq!(send(&door, "ann", 50).len(), 50);
}

#[tokio::test(start_paused = true)]
async fn a_modest_user_gets_in_beside_any_number_of_lasting_floods() {
    for flood_count in [2, 3, 10, 100] {
        let (door, floods) = (Door::default(), users(flood_count));
        let round = || Vec::from_iter(floods.iter().flat_map(|user| send(&door, user, 100)));
        drop(round());
        let _held = round();
        assert!(door.enter("ann").is_some(), "beside {flood_count} floods");
    }
}

/// By Little's law the wait is the number inside, divided by the rate at which queries are saved.
#[tokio::test(start_paused = true)]
async fn under_a_lasting_overload_of_many_users_few_queries_are_inside() {
    let (door, users) = (Door::default(), users(1000));
    let enter = |users| Vec::from_iter(<[String]>::iter(users).filter_map(|user| door.enter(user)));
    drop(enter(&users[..500]));
    assert!(enter(&users[500..]).len() <= OVERLOAD_SLOTS * 3 / 2);
}

#[tokio::test(start_paused = true)]
async fn submissions_do_not_pile_up_at_an_etcd_that_is_slow_and_the_door_then_opens_by_itself() {
    let in_a_minute = || Instant::now() + Duration::from_secs(60);
    for senders in [vec!["eve".into(); 1000], users(1000)] {
        let door = Door::default();
        let together = send_into_stall(&door, &senders, in_a_minute()).await;
        assert!(together <= BURST_SLOTS + 1, "{together} were at etcd together");
        assert_eq!(send_into_stall(&door, &vec!["ann".into(); 50], in_a_minute()).await, 50);
    }
}

#[tokio::test(start_paused = true)]
async fn one_users_stalled_submissions_do_not_keep_out_the_fifty_of_another() {
    let (door, stall_ends) = (Door::default(), Instant::now() + Duration::from_secs(60));
    let burst = async {
        sleep(Duration::from_secs(30)).await;
        send_into_stall(&door, &vec!["ann".into(); 50], stall_ends).await
    };
    let flood = vec!["eve".into(); 1000];
    let (_, entered) = tokio::join!(send_into_stall(&door, &flood, stall_ends), burst);
    assert_eq!(entered, 50);
}

#[tokio::test(start_paused = true)]
async fn submissions_that_wait_for_the_scheduler_hold_no_slot_meanwhile() {
    let door = Door::default();
    let wait = |slot| Slot::vacate_during(slot, sleep(Duration::from_secs(8)));
    let waiting = join_all(send(&door, "ann", BURST_SLOTS).into_iter().map(wait));
    let meanwhile = async {
        sleep(Duration::from_secs(1)).await;
        send(&door, "ann", 50).len()
    };
    let (_admitted, entered) = tokio::join!(waiting, meanwhile);
    assert_eq!((entered, door.enter("ann").is_none()), (50, true));
}
