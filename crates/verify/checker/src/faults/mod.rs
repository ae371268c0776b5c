//! A campaign: a cluster on this machine, under load, struck by one fault after another.
//!
//! A lasting fault stays until the cluster has served in spite of it. Then it is lifted, and the
//! cluster is whole and serving again, before the next one strikes. So every fault is a single
//! failure unless it says otherwise, and its cost is its own.

mod aim;
mod claims;
mod detour;
mod disasters;
mod etcd;
mod graphs;
mod plan;
mod sectors;
mod single;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::{FutureExt, OptionFuture};
use rand::{SeedableRng, rngs::StdRng};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

pub use plan::{Disaster, Harm, Kind, Loss, Mishap, Strike, Target};

use crate::check::{Coverage, Report};
use crate::corpus::Corpus;
use crate::fault_log::{self, Fault};
use crate::history::{self, Seconds};
pub use crate::lab::Shape;
use crate::lab::{self, LAB_FOLDER, Lab};
use crate::load::{self, Crowd, Keeper, SETTLE_LIMIT, Scene};
use crate::store_probe;

/// A time with no fault at the start, against which the costs can be read.
const CALM: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, clap::Args)]
pub struct Campaign {
    #[command(flatten)]
    pub shape: Shape,
    #[command(flatten)]
    pub crowd: Crowd,
    /// How many faults to draw. SIGTERM ends the campaign after the present one.
    #[arg(long, default_value_t = 300)]
    pub faults: usize,
    /// These faults in place of random ones, such as `kill:coordinator,blackout`.
    #[arg(long, value_delimiter = ',', conflicts_with = "faults")]
    pub strikes: Vec<Strike>,
    /// Decides the faults and their order.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// After the last fault, the load goes on until the history has all of this.
    #[arg(skip)]
    pub coverage: Vec<Coverage>,
}

#[derive(Debug)]
struct Nemesis<'a> {
    lab: &'a Lab,
    scene: &'a Scene,
    /// There is one if any strike needs it.
    keeper: Option<&'a Keeper>,
    trial: PathBuf,
    random: StdRng,
    /// Of the present fault.
    began: Option<Seconds>,
    lifted: Option<Seconds>,
    remark: String,
    /// The fault lasts until a recording has been linked in spite of it.
    awaits_link: bool,
}

/// Fails if the cluster does not heal or does not serve again, or the coverage is not reached. The history
/// is worth checking even then.
pub async fn campaign(trial: &Path, campaign: Campaign) -> Result<()> {
    let Campaign { shape, crowd, faults, mut strikes, seed, coverage } = campaign;
    let scene = Arc::new(Scene::new(Corpus::read(trial)?));
    let mut random = StdRng::seed_from_u64(seed);
    if strikes.is_empty() {
        strikes = plan::shuffled(&mut random, faults, shape);
    }
    let endangers_claims = strikes.iter().any(|strike| matches!(strike, Strike::Claims(_)));
    ensure!(
        !(shape.retention && endangers_claims),
        "the faults that endanger claims cannot be checked under --retention"
    );
    let (mut interruption, mut termination) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let lab = Arc::new(Lab::start(&crowd.contrail, &trial.join(LAB_FOLDER), shape)?);
    let store = lab.store()?;
    let keeper = match endangers_claims {
        true => Some(Arc::new(Keeper::new(trial, &lab.client_file(), &crowd.contrail).await?)),
        false => None,
    };
    let striking = spawn_blocking({
        let (lab, scene, trial) = (lab.clone(), scene.clone(), trial.to_owned());
        let keeper = keeper.clone();
        move || {
            let _stopping = scene.stop.clone().drop_guard();
            Nemesis {
                lab: &lab,
                scene: &scene,
                keeper: keeper.as_deref(),
                trial,
                random,
                began: None,
                lifted: None,
                remark: String::new(),
                awaits_link: false,
            }
            .run(&strikes, &coverage)
        }
    });
    let ending = scene.ending.clone();
    tokio::spawn(async move {
        tokio::select! { _ = interruption.recv() => {}, _ = termination.recv() => {} }
        ending.cancel();
    });
    let probing = store_probe::keep_probing(store, trial.to_owned());
    let _probing = AbortOnDropHandle::new(tokio::spawn(probing));
    let client_file = lab.client_file();
    let service =
        shape.retention.then(|| load::serve(trial, &client_file, &crowd.contrail, &scene));
    let service = OptionFuture::from(service).map(Option::transpose);
    let loaded = tokio::try_join!(load::run(trial, &client_file, &crowd, &scene), service);
    scene.ending.cancel();
    let struck = striking.await?;
    loaded?;
    load::audit(trial, &lab.client_file()).await?;
    if let Some(keeper) = keeper {
        timeout(SETTLE_LIMIT, keeper.inspect_all())
            .await
            .context("the claims cannot be read")??;
    }
    struck
}

impl Nemesis<'_> {
    fn run(&mut self, strikes: &[Strike], coverage: &[Coverage]) -> Result<()> {
        self.await_service()?;
        sleep(CALM);
        self.inflict_all(strikes)?;
        self.await_coverage(coverage)
    }

    /// The clients choose at random what to ask, and on a slow machine they ask little.
    fn await_coverage(&self, wanted: &[Coverage]) -> Result<()> {
        let mut lacking = wanted.to_vec();
        let waited = lab::wait_until("the load to try everything", || {
            let mut report = Report::default();
            // The history's last line may be half written.
            if !lacking.is_empty() && report.add_trial(&self.trial).is_ok() {
                lacking = report.lacks(&lacking);
            }
            Ok(lacking.is_empty())
        });
        waited.with_context(|| format!("the history lacks {lacking:?}"))
    }

    fn inflict_all(&mut self, strikes: &[Strike]) -> Result<()> {
        for (index, &strike) in
            strikes.iter().enumerate().take_while(|_| !self.scene.ending.is_cancelled())
        {
            eprintln!("fault {} of {}: {strike}", index + 1, strikes.len());
            self.inflict(strike).with_context(|| format!("at the fault {strike}"))?;
        }
        Ok(())
    }

    fn inflict(&mut self, strike: Strike) -> Result<()> {
        let struck = match strike {
            Strike::One(kind, target) => self.strike_one(kind, target),
            Strike::Several(disaster) => self.strike_several(disaster),
            Strike::Graphs(harm) => self.harm_graphs(harm),
            Strike::Claims(mishap) => self.endanger_claims(mishap),
            Strike::Etcd { loss, and_node } => self.harm_etcd(loss, and_node),
        };
        self.awaits_link = false;
        let lifted = self.lifted.take().unwrap_or_else(history::now);
        let healed = struck.and_then(|()| self.lab.heal());
        let (began, (kind, target)) = (self.began.take().unwrap_or(lifted), strike.names());
        let fault =
            Fault { began, lifted, kind, target, recovered: healed.is_ok().then(history::now) };
        fault_log::append(&self.trial, &fault, &std::mem::take(&mut self.remark))?;
        healed.and_then(|()| self.await_service())
    }

    fn begin(&mut self) {
        self.began.get_or_insert_with(history::now);
    }

    /// Waits until the queries that are running have ended, and a new query and upload too.
    fn await_service(&self) -> Result<()> {
        let (since, view) = (history::now(), self.scene.view());
        let (running, uploads): (Vec<_>, _) =
            (view.running.keys().cloned().collect(), view.uploads_ended);
        drop(view);
        let mut lacking = Vec::new();
        let waited = lab::wait_until("the cluster to serve again", || {
            lacking = self.scene.view().lacks_for_service(&running, since, uploads);
            Ok(lacking.is_empty())
        });
        waited.with_context(|| lacking.join("; "))
    }

    /// Waits until the link that is under way has ended, and a new link too.
    fn await_link(&self) -> Result<()> {
        let since = history::now();
        lab::wait_until("a link to end", || Ok(self.scene.view().newest_linked > since))
    }

    /// Returns as soon as a recording has been acknowledged. With machines down, none may be.
    fn await_upload_within(&self, limit: Duration) {
        let (deadline, uploads) = (Instant::now() + limit, self.scene.view().uploads_ended);
        while self.scene.view().uploads_ended == uploads && Instant::now() < deadline {
            sleep(Duration::from_millis(1));
        }
    }
}
