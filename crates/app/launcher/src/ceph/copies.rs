//! Answers the nodes, which ask before each acknowledgement whether all objects have enough copies.
//!
//! Every monitor's supervisor answers, so the loss of one delays nothing. It first makes sure that
//! no daemon can go back to before those objects unnoticed.

use std::fs::File;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, TryRecvError};

use anyhow::Result;
use contrail_settings::{COPIES_ASKED_KEY, COPIES_CONFIRMED_KEY, COPIES_MIN};

use super::gates::{self, CLOSED};
use super::map::Map;
use super::rados::Patience;
use super::{ADMINISTRATOR, Session, Setup, groups, tallies};
use crate::cluster_file::Role;
use crate::etcd;
use crate::supervisor::{POLL, write_note};

#[derive(Default)]
struct Confirmer {
    /// Kept between questions, since connecting takes longer than answering.
    session: Option<Session>,
    /// The map at which the copies were last seen. It takes a new map to lose one.
    whole_at: Option<u64>,
}

/// Answers until the result is dropped. Nobody waits for the thread, which may be in a watch.
pub(super) fn begin_confirming(setup: &Setup) -> Result<Sender<()>> {
    let (setup, log, (running, ended)) =
        (setup.clone(), setup.process.open_log()?, mpsc::channel());
    std::thread::spawn(move || confirm(&setup, &log, &ended));
    Ok(running)
}

fn confirm(setup: &Setup, log: &File, ended: &Receiver<()>) {
    let (mut confirmer, mut last_problem) = (Confirmer::default(), String::new());
    while ended.recv_timeout(POLL * 3) == Err(RecvTimeoutError::Timeout) {
        let problem = match confirmer.answer(setup, ended) {
            Ok(()) => return,
            Err(error) => format!("uploads must wait: {error:#}"),
        };
        if problem != last_problem {
            write_note(log, &problem);
            last_problem = problem;
        }
    }
}

impl Confirmer {
    fn answer(&mut self, setup: &Setup, ended: &Receiver<()>) -> Result<()> {
        let (config, name) = (&setup.process.config, &setup.process.host().name);
        // So one slow or frozen member of etcd holds up only one monitor's answer.
        let place = config.cluster.hosts_with(Role::Monitor).position(|host| host.name == *name);
        let etcd = etcd::Client::for_cluster(config)?.beginning_with(place.unwrap_or(0));
        while ended.try_recv() == Err(TryRecvError::Empty) {
            let asked_at = etcd.on_any(|member| member.revision_of(COPIES_ASKED_KEY))?;
            let confirmed = etcd.on_any(|member| member.get(COPIES_CONFIRMED_KEY))?;
            // A slow supervisor may have overwritten a newer answer, and mends that here.
            if confirmed.unwrap_or("0".into()) == asked_at.to_string() {
                etcd.on_any(|member| member.await_write(COPIES_ASKED_KEY, asked_at))?;
                continue;
            }
            self.check_copies(setup).inspect_err(|_| *self = Confirmer::default())?;
            let answer = asked_at.to_string();
            etcd.on_any(|member| {
                member.put_unless_emptied(COPIES_CONFIRMED_KEY, &answer, COPIES_ASKED_KEY, asked_at)
            })?;
        }
        Ok(())
    }

    fn check_copies(&mut self, setup: &Setup) -> Result<()> {
        let session = match &self.session {
            Some(session) => session,
            None => self.session.insert(Session::open_with(
                &setup.file,
                ADMINISTRATOR,
                Patience::UntilNewMap,
            )?),
        };
        let map = Map::read(session)?;
        if Some(map.epoch) != self.whole_at {
            groups::check_full_copies(session, &map, COPIES_MIN)?;
            gates::set(session, CLOSED, &gates::left_open(&map))?;
            self.whole_at = Some(map.epoch);
        }
        tallies::note(session, &map, &format!("{}/copies", setup.process.name))
    }
}
