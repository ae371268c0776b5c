//! One storage daemon, on a plain file.
//!
//! Any disk may be an old one, so the daemon starts only by leave of [`admission`]. An empty or
//! damaged disk becomes a *new* daemon in the old one's place, which Ceph then fills. A store is
//! replaced only if an empty one works where it does not, and running daemons hold all its objects.
//! Even then its files are kept, and Ceph is never told that it is lost.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::admission::{self, Admission, Standing};
use super::map::{Map, Tree};
use super::stores::{self, Identity, Store};
use super::{ADMINISTRATOR, Session, Setup, groups, history, space};
use crate::process::State;
use crate::supervisor::{Crashed, Daemon, Ended, Stopped, Supervisor};

/// A store on which the daemon crashes this often before it is ready may be damaged.
const CRASHES_MAX: u32 = 3;
/// A damaged store is replaced once each object has this many copies elsewhere. That is what the
/// loss of two hosts leaves of four.
const COPIES_ELSEWHERE_MIN: usize = 2;
/// How long to wait for those copies before the store is tried again.
const REPLACEMENT_PATIENCE: Duration = Duration::from_secs(30);
const WITNESS_CHECK_PERIOD: Duration = Duration::from_millis(500);
const FILL_CHECK_PERIOD: Duration = Duration::from_secs(2);
/// Longer than a false alarm about a daemon lasts, and well short of the half minute after which
/// Ceph gives its placement groups to others.
const TROUBLE_PATIENCE: Duration = Duration::from_secs(8);

struct Storage<'a> {
    supervisor: &'a Supervisor,
    setup: &'a Setup,
}

/// Tells whether a trouble has lasted for [`TROUBLE_PATIENCE`].
#[derive(Default)]
struct Trouble(Option<Instant>);

pub(crate) fn supervise(supervisor: &Supervisor) -> Ended {
    let setup =
        &supervisor.wait_for("the monitors' addresses", || Setup::write(&supervisor.process))?;
    let storage = Storage { supervisor, setup };
    let mut crashes = 0;
    loop {
        let (store, standing) = storage.choose_store(crashes)?;
        let epoch = storage.await_admission(&store.identity, standing)?;
        let mut daemon = supervisor.spawn(store.command(setup, setup.daemon("ceph-osd"))?)?;
        match storage.join(&mut daemon, store.identity.id, epoch) {
            Ok(false) => {}
            Ok(true) => {
                store.mark_as_tried();
                crashes = 0;
                storage.serve(daemon, store.identity.id, epoch)?;
            }
            // A crash on a store that has never worked would only repeat on another new one.
            Err(error) if error.is::<Crashed>() && !store.is_untried() => crashes += 1,
            Err(error) => return Err(error),
        }
    }
}

impl Storage<'_> {
    fn connect(&self) -> Result<Session> {
        self.setup.connect(ADMINISTRATOR)
    }

    /// The store that is there, or a new one if there is none or it may be replaced.
    fn choose_store(&self, crashes: u32) -> Result<(Store, Standing)> {
        let (supervisor, folder) = (self.supervisor, stores::folder(self.setup));
        while folder.exists() {
            let found = Store::open(&folder);
            if crashes < CRASHES_MAX
                && let Some(store) = found
            {
                return Ok((store, Standing::Waiting));
            }
            if crashes == CRASHES_MAX && found.is_some() {
                self.check_disk_is_to_blame()?;
            }
            let announce =
                || admission::announce_damage(&self.connect()?, &supervisor.process.name);
            supervisor.wait_for("the monitors", announce)?;
            if self.await_copies_elsewhere()? {
                break;
            }
            // Whatever kept it from starting may have passed.
            if let Some(store) = Store::open(&folder) {
                return Ok((store, Standing::Lost));
            }
        }
        Ok((stores::create(supervisor, self.setup)?, Standing::Waiting))
    }

    fn check_disk_is_to_blame(&self) -> Result<()> {
        match stores::try_an_empty_one(self.supervisor, self.setup) {
            Err(error) if !error.is::<Stopped>() => Err(error.context(
                "it starts neither on its store, which is kept, nor on an empty one. Look at its \
                 log, and at the `[ceph]` options",
            )),
            outcome => outcome,
        }
    }

    /// False if they have not shown within [`REPLACEMENT_PATIENCE`].
    fn await_copies_elsewhere(&self) -> Result<bool> {
        let started = Instant::now();
        let what = format!(
            "other hosts to hold all its objects, since it cannot start on its store. Bring them \
             back, or mend the cause, or move {} away to give it up",
            stores::folder(self.setup).display()
        );
        self.supervisor.wait_for(&what, || {
            if started.elapsed() > REPLACEMENT_PATIENCE {
                return Ok(false);
            }
            let session = self.connect()?;
            groups::check_full_copies(&session, &Map::read(&session)?, COPIES_ELSEWHERE_MIN)?;
            Ok(true)
        })
    }

    /// Returns the last epoch before the daemon may start.
    fn await_admission(&self, identity: &Identity, standing: Standing) -> Result<u64> {
        let take_place = || self.take_place(&self.connect()?, identity);
        // Monitors that have forgotten a daemon may have lost everything, and then its disk is
        // all that is left.
        ensure!(
            self.supervisor.wait_for("the monitors", take_place)?,
            "the monitors do not know this disk. If its data is not needed, empty {} and start \
             again",
            self.supervisor.process.data().display()
        );
        let mut admission = Admission::default();
        self.supervisor.wait_for("other storage hosts", || {
            let session = self.connect().context("the monitors are away")?;
            admission.admit(&session, identity.id, standing)?;
            Ok(Map::read(&session)?.epoch)
        })
    }

    /// Takes the host's earlier daemons out of the placement. Returns false, having done nothing,
    /// if the monitors do not know this one.
    fn take_place(&self, session: &Session, identity: &Identity) -> Result<bool> {
        if !identity.is_in(&Map::read(session)?) {
            return Ok(false);
        }
        let tree = Tree::read(session)?;
        for id in
            tree.daemons_of(&self.supervisor.process.name).iter().filter(|&&id| id != identity.id)
        {
            let name = format!("osd.{id}");
            session.command(&json!({ "prefix": "osd down", "ids": [name] }), "")?;
            session.command(&json!({ "prefix": "osd crush remove", "name": name }), "")?;
        }
        Ok(true)
    }

    /// Waits until the daemon has joined. False if it loses its fellow witnesses before that, since
    /// Ceph might then believe it alone from its first moment.
    fn join(&self, daemon: &mut Daemon<'_>, id: i32, epoch: u64) -> Result<bool> {
        let (mut admission, mut lost) = (Admission::default(), Vec::new());
        let mut checked = Instant::now();
        daemon.wait_until(|| {
            stores::check_joined(self.setup).or_else(|joining| {
                if checked.elapsed() > WITNESS_CHECK_PERIOD {
                    let ask = |session| admission.lost_witnesses(&session, id, epoch);
                    lost = self.connect().and_then(ask).unwrap_or_default();
                    checked = Instant::now();
                }
                if lost.is_empty() { Err(joining) } else { Ok(()) }
            })
        })?;
        if !lost.is_empty() {
            self.supervisor.note(&format!("it must not join without {}", lost.join(", ")));
        }
        Ok(lost.is_empty())
    }

    /// Returns without an error only if the daemon has been ended, and must be admitted anew.
    fn serve(&self, mut daemon: Daemon<'_>, id: i32, epoch: u64) -> Result<()> {
        let mut admission = Admission::default();
        while let Err(error) = self.connect().and_then(|session| admission.resume_pools(&session)) {
            self.supervisor.report(State::Waiting, &format!("for other storage hosts: {error:#}"));
            (0..3).try_for_each(|_| daemon.watch())?;
        }
        std::thread::scope(|scope| {
            let (_running, ended) = mpsc::channel();
            scope.spawn(move || space::report(self.setup, &ended));
            if self.fill(&mut daemon, || admission.lost_witnesses(&self.connect()?, id, epoch))? {
                daemon.serve()?;
            }
            Ok(())
        })
    }

    /// Reports the daemon as ready, and as filling until every object has all its copies. False if
    /// it loses its fellow witnesses before that.
    fn fill(
        &self,
        daemon: &mut Daemon<'_>,
        mut lost_witnesses: impl FnMut() -> Result<Vec<String>>,
    ) -> Result<bool> {
        self.supervisor.report(State::Ready, "filling: some objects may still lack a copy");
        let (mut alone, mut unfilled) = (Trouble::default(), Trouble::default());
        let mut set_aside = None;
        loop {
            let checked = Instant::now();
            while checked.elapsed() < FILL_CHECK_PERIOD {
                daemon.watch()?;
            }
            let Ok(session) = self.connect() else { continue };
            if history::settle(&session).and_then(|_| groups::check_all_copies(&session)).is_ok() {
                return Ok(true);
            }
            let lost = lost_witnesses().unwrap_or_default();
            if alone.has_lasted(!lost.is_empty()) {
                self.supervisor.note(&format!("it must not serve without {}", lost.join(", ")));
                return Ok(false);
            }
            if unfilled.has_lasted(true) && set_aside.is_none() {
                let offered = stores::offer_those_set_aside(self.supervisor, self.setup);
                let note =
                    |error: &_| self.supervisor.note(&format!("cannot offer a store: {error:#}"));
                set_aside = offered.inspect_err(note).ok();
            }
        }
    }
}

impl Trouble {
    fn has_lasted(&mut self, is_there: bool) -> bool {
        self.0 = is_there.then(|| self.0.unwrap_or_else(Instant::now));
        self.0.is_some_and(|since| since.elapsed() > TROUBLE_PATIENCE)
    }
}
