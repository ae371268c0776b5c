//! Tells a storage daemon that it has been marked down.
//!
//! The monitors give a new map to one daemon that is up, and it spreads from there. If none is, all
//! go on as if they served, and none asks to join again.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::Result;

use super::map::Map;
use super::{ADMINISTRATOR, Setup};

const CHECK_PERIOD: Duration = Duration::from_secs(2);

/// Goes on until the result is dropped. Nobody waits for the thread, which may wait for monitors.
pub(super) fn begin_telling(setup: &Setup, id: i32) -> Sender<()> {
    let (setup, (running, ended)) = (setup.clone(), mpsc::channel());
    std::thread::spawn(move || {
        while is_wanted_after_a_pause(&ended) {
            // The monitors or the daemon are away, so it is tried again.
            let _ = tell(&setup, id, &ended);
        }
    });
    running
}

fn tell(setup: &Setup, id: i32, ended: &Receiver<()>) -> Result<()> {
    let session = setup.connect(ADMINISTRATOR)?;
    while is_wanted_after_a_pause(ended) {
        let is_down = Map::read(&session)?.daemon(id).is_some_and(|daemon| !daemon.is_up());
        if is_down && setup.ask_daemon("status")?["state"] == "active" {
            setup.ask_daemon("get_latest_osdmap")?;
        }
    }
    Ok(())
}

fn is_wanted_after_a_pause(ended: &Receiver<()>) -> bool {
    ended.recv_timeout(CHECK_PERIOD) == Err(RecvTimeoutError::Timeout)
}
