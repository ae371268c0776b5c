//! One storage daemon, on a plain file.
//!
//! Any disk may be an old one, so the daemon joins only by leave of [`Admission`]. An empty or
//! damaged disk becomes a *new* daemon in the old one's place, which Ceph then fills. A store is
//! replaced only if an empty one works where it does not, and running daemons hold all its objects.
//! Even then its files are kept, and Ceph is never told that it is lost.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::admission::Admission;
use super::announcements::{self, Standing};
use super::applicant::{Applicant, Phase};
use super::crowd::Crowd;
use super::map::{Map, Tree};
use super::offers::Offers;
use super::scrubbing::Scrubbing;
use super::searches::{Errand, Searcher};
use super::stopped_store::StoppedStore;
use super::stores::{self, Identity, Store};
use super::{
    ADMINISTRATOR, DAEMON_SOCKET, Session, Setup, cuts, groups, history, newcomers, news,
    placement, self_check, space,
};
use crate::process::State;
use crate::supervisor::{Crashed, Daemon, Ended, Stopped, Supervisor};

/// A store on which the daemon crashes this often before it is ready may be damaged.
const CRASHES_MAX: u32 = 3;
/// A damaged store is replaced once each object has this many copies elsewhere. That is what the
/// loss of two hosts leaves of four.
const COPIES_ELSEWHERE_MIN: usize = 2;
/// How long to wait for those copies before the store is tried again.
const REPLACEMENT_PATIENCE: Duration = Duration::from_secs(30);
const CHECK_PERIOD: Duration = Duration::from_millis(300);
const WAITING_CHECK_PERIOD: Duration = Duration::from_secs(1);
const FILLING: &str = "filling: some objects may still lack a copy";
const SCRUBBING: &str = "checking its copies for damage";
const SEARCHING: &str = "searching its disk for unfound objects";
const SIDELINED: &str =
    "slower than its peers, or cut off from some: the store does without it until it is well";
const FILL_CHECK_PERIOD: Duration = Duration::from_secs(2);

struct Storage<'a> {
    supervisor: &'a Supervisor,
    setup: &'a Setup,
}

/// A daemon that has been started.
struct Started<'a> {
    id: i32,
    daemon: Daemon<'a>,
    applicant: Applicant,
    admission: Admission,
}

/// The time after a start in which objects still lack copies.
struct Filling {
    next_check: Instant,
    /// Whether the placement has been fitted to this daemon's weight.
    is_placed: bool,
    offers: Offers,
}

pub(crate) fn supervise(supervisor: &Supervisor) -> Ended {
    let setup =
        &supervisor.wait_for("the monitors' addresses", || Setup::write(&supervisor.process))?;
    let storage = Storage { supervisor, setup };
    let mut searcher = Searcher::new(setup);
    let mut crashes = 0;
    // The daemon that was stopped only for a search. Its disk has not been away.
    let (mut searched, mut scrubbing) = (None, None);
    loop {
        let (store, standing) = storage.choose_store(crashes)?;
        if searched.take() != Some(store.identity.id) {
            scrubbing = storage.announce_scrub(&store)?;
        }
        let mut started = storage.start(&store, standing)?;
        let _telling = news::begin_telling(setup, store.identity.id);
        let _checking = self_check::begin(setup, store.identity.id);
        let _reporting = cuts::begin_reporting(setup, store.identity.id);
        match storage.join(&mut started) {
            Ok(()) => {
                store.mark_as_tried();
                match storage.serve(started, &mut scrubbing, &mut searcher) {
                    Ok(errands) => {
                        storage.search(&store, &mut searcher, errands)?;
                        searched = Some(store.identity.id);
                    }
                    // Ceph can abort after a false alarm, and `cluster up` restarts no supervisor.
                    Err(reason) if reason.downcast_ref().is_some_and(Crashed::has_aborted) => {
                        supervisor.report(State::Starting, &format!("again, since it {reason}"));
                    }
                    Err(reason) => return Err(reason),
                }
                crashes = 0;
            }
            // A crash on a store that has never worked would only repeat on another new one.
            Err(error) if error.is::<Crashed>() && !store.is_untried() => crashes += 1,
            Err(error) => return Err(error),
        }
    }
}

impl<'a> Storage<'a> {
    fn connect(&self) -> Result<Session> {
        self.setup.connect(ADMINISTRATOR)
    }

    /// The store that is there, or a new one if there is none or it may be replaced.
    fn choose_store(&self, crashes: u32) -> Result<(Store, Standing)> {
        let (supervisor, folder) = (self.supervisor, stores::folder(self.setup));
        while folder.exists() {
            supervisor.wait_for("its store", || stores::check_not_in_use(&folder))?;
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
                || announcements::announce_damage(&self.connect()?, &supervisor.process.name);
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
            self.check_copies_elsewhere().map(|()| true)
        })
    }

    fn check_copies_elsewhere(&self) -> Result<()> {
        let session = self.connect()?;
        groups::check_full_copies(&session, &Map::read(&session)?, COPIES_ELSEWHERE_MIN)
    }

    /// `None` for a new store, which has nothing to read.
    fn announce_scrub(&self, store: &Store) -> Result<Option<Scrubbing>> {
        let announce = || Scrubbing::announce(&self.connect()?, store.identity.id);
        (!store.is_untried())
            .then(|| self.supervisor.wait_for("the monitors", announce))
            .transpose()
    }

    fn start(&self, store: &Store, standing: Standing) -> Result<Started<'a>> {
        let (supervisor, setup, identity) = (self.supervisor, self.setup, &store.identity);
        let take_place = || self.take_place(&self.connect()?, identity);
        // Monitors that have forgotten a daemon may have lost everything, and then its disk is
        // all that is left.
        ensure!(
            self.supervisor.wait_for("the monitors", take_place)?,
            "the monitors do not know this disk. If its data is not needed, empty {} and start \
             again",
            self.supervisor.process.data().display()
        );
        let apply = || Applicant::new(&self.connect()?, identity.id, standing, DAEMON_SOCKET);
        let applicant = supervisor.wait_for("the monitors", apply)?;
        let daemon = supervisor.spawn(store.command(setup, setup.daemon("ceph-osd"))?)?;
        Ok(Started {
            id: identity.id,
            daemon,
            applicant,
            admission: Admission::new(&supervisor.process.name),
        })
    }

    /// Takes the host's earlier daemons out of the placement. Returns false, having done nothing,
    /// if the monitors do not know this one.
    fn take_place(&self, session: &Session, identity: &Identity) -> Result<bool> {
        let map = Map::read(session)?;
        if !identity.is_in(&map) {
            return Ok(false);
        }
        newcomers::make_ordinary(session, &map)?;
        let tree = Tree::read(session)?;
        for id in
            tree.daemons_of(&self.supervisor.process.name).iter().filter(|&&id| id != identity.id)
        {
            announcements::announce(session, &map, *id, Standing::Lost)?;
            let name = format!("osd.{id}");
            session.command(&json!({ "prefix": "osd crush remove", "name": name }), "")?;
        }
        Ok(true)
    }

    fn join(&self, started: &mut Started<'_>) -> Result<()> {
        loop {
            let phase = started.applicant.attend(self.setup, &mut started.admission);
            started.daemon.check()?;
            match &phase {
                Ok(Phase::Serving) => return Ok(()),
                Ok(Phase::Joining) => {
                    self.supervisor.report(State::Starting, "joining the cluster")
                }
                Ok(Phase::Waiting(reason)) => self.report_waiting(reason),
                Ok(Phase::Sidelined) => self.supervisor.report(State::Slow, SIDELINED),
                Err(error) => self.supervisor.report(State::Starting, &format!("{error:#}")),
            }
            started.watch_after(&phase)?;
        }
    }

    /// Succeeds once the daemon has been stopped for a search.
    fn serve(
        &self,
        started: Started<'_>,
        scrubbing: &mut Option<Scrubbing>,
        searcher: &mut Searcher,
    ) -> Result<Vec<Errand>> {
        std::thread::scope(|scope| {
            let (_running, ended) = mpsc::channel();
            scope.spawn(move || space::report(self.setup, &ended));
            self.attend(started, scrubbing, searcher)
        })
    }

    /// Reports the daemon as ready, and as filling until every object has had all its copies. If it
    /// is marked down, it must be admitted anew.
    fn attend(
        &self,
        mut started: Started<'_>,
        scrubbing: &mut Option<Scrubbing>,
        searcher: &mut Searcher,
    ) -> Result<Vec<Errand>> {
        let mut filling = Some(Filling::new());
        let mut phase = Ok(Phase::Serving);
        loop {
            match (&phase, &filling) {
                (Ok(Phase::Waiting(reason)), _) => self.report_waiting(reason),
                (Ok(Phase::Sidelined), _) => {
                    self.supervisor.report(State::Slow, SIDELINED);
                    filling = Some(Filling::new());
                }
                (Ok(Phase::Serving), Some(_)) => self.supervisor.report(State::Ready, FILLING),
                (Ok(Phase::Serving), None) if scrubbing.is_some() => {
                    self.supervisor.report(State::Ready, SCRUBBING)
                }
                (Ok(Phase::Serving), None) => self.supervisor.report(State::Ready, ""),
                (Ok(Phase::Joining) | Err(_), _) => {}
            }
            started.watch_after(&phase)?;
            phase = started.applicant.attend(self.setup, &mut started.admission);
            started.daemon.check()?;
            if let Ok(Phase::Serving) = phase {
                filling.take_if(|filling| self.is_filled(filling, &mut started.admission));
                // A step that fails is taken again.
                let is_done = |it: &mut Scrubbing| it.step(self.setup).unwrap_or(false);
                scrubbing.take_if(|scrubbing| filling.is_none() && is_done(scrubbing));
                let errands = searcher.take_errands(started.id).unwrap_or_default();
                if !errands.is_empty() {
                    return Ok(errands);
                }
            }
        }
    }

    fn search(
        &self,
        store: &Store,
        searcher: &mut Searcher,
        mut errands: Vec<Errand>,
    ) -> Result<()> {
        let Storage { supervisor, setup } = *self;
        supervisor.report(State::Starting, SEARCHING);
        let stopped = StoppedStore { supervisor, setup, folder: &store.folder };
        if let Err(error) = searcher.search(&stopped, &mut errands) {
            supervisor.note(&format!("cannot search the disk: {error:#}"));
        }
        supervisor.check_not_stopped()?;
        supervisor.wait_for("the monitors", || {
            let session = self.connect()?;
            errands.iter().try_for_each(|errand| errand.report(&session, store.identity.id))
        })
    }

    fn is_filled(&self, filling: &mut Filling, admission: &mut Admission) -> bool {
        filling.offers.attend(self.setup, admission);
        if Instant::now() < filling.next_check {
            return false;
        }
        let crowd = Crowd(self.setup.storage_hosts());
        let check = |session| {
            if !filling.is_placed {
                let note = |error: &_| {
                    self.supervisor.note(&format!("cannot fit the placement: {error:#}"))
                };
                placement::fit_to_weights(self.supervisor, self.setup, &session)
                    .inspect_err(note)?;
                filling.is_placed = true;
            }
            if crowd.draws_the_lot() {
                history::settle(&session)?;
                return history::check_whole(&session).map(|()| true);
            }
            history::is_known_whole(&session)
        };
        if self.connect().and_then(check).unwrap_or(false) {
            return true;
        }
        filling.next_check = Instant::now() + FILL_CHECK_PERIOD.max(crowd.rest());
        let are_needed = || self.check_copies_elsewhere().is_err();
        if let Err(error) = filling.offers.run_while(self.supervisor, self.setup, are_needed) {
            self.supervisor.note(&format!("cannot offer a store: {error:#}"));
        }
        false
    }

    fn report_waiting(&self, reason: &str) {
        self.supervisor.report(State::Waiting, &format!("for other storage hosts: {reason}"));
    }
}

impl Started<'_> {
    /// Watches the daemon until it is time to attend to it again.
    fn watch_after(&mut self, phase: &Result<Phase>) -> Result<()> {
        let began = Instant::now();
        let period = match phase {
            Ok(Phase::Waiting(_) | Phase::Sidelined) => WAITING_CHECK_PERIOD,
            _ => CHECK_PERIOD,
        };
        while began.elapsed() < period || self.admission.is_resting() {
            self.daemon.watch()?;
        }
        Ok(())
    }
}

impl Filling {
    fn new() -> Filling {
        Filling {
            next_check: Instant::now() + FILL_CHECK_PERIOD,
            is_placed: false,
            offers: Offers::new(),
        }
    }
}
