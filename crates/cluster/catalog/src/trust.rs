//! Whether a node may answer from etcd.
//!
//! A node compares etcd with the store's [marks](crate::marks) when it starts, and after any gap in its
//! contact with etcd. In between it *looks* once a second whether etcd still has the newest mark that
//! the node has seen. So a request costs neither a read of the store nor one of etcd.
//!
//! That mark alone proves nothing after a gap, since a later one may have come and gone unseen. So
//! without the store, a node goes on only if etcd has not restarted, or if a node that is sure of etcd
//! vouches for it. A node that has seen etcd lose a mark knows more than the others, and asks only the store.
//! If it cannot reach that, it writes a *doubt* to etcd, after which no node is sure until it has asked again.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use contrail_etcd::{
    Compare, CompareOp, Continuity, Era, Etcd, GetOptions, KeyValue, LeaseId, PutOptions, Txn,
    TxnOp,
};
use futures::FutureExt;
use tokio::sync::{Notify, OnceCell, RwLock};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::marks::Mark;
use crate::rebuild_job::Job;
use crate::restarts::{OUTAGES, Restarts};
use crate::shared_read::SharedRead;
use crate::state::{
    NEWEST_MARK_KEY, PENDING_REVOCATIONS, REBUILD_KEY, REBUILDER_KEY, VOUCHERS, absent,
};
use crate::{Catalog, Error};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node goes by one look. A longer gap between two is time enough to restore etcd.
pub(crate) const TRUST_FOR: Duration = Duration::from_millis(1500);
/// Two slow reads in a row lengthen that gap by their own time, up to twice this. A change and a restore need
/// more calls than that to the same slow etcd, and a comparison at each look would add to the store's load and etcd's.
const SLOW_READ_MAX: Duration = Duration::from_millis(1500);
/// While etcd is rebuilt, requests cause a look only so long after the last. Their clients keep asking.
const LOOK_PAUSE_IN_REBUILD: Duration = Duration::from_millis(100);
/// After this, a node also looks for a proof that needs no store.
const STORE_PATIENCE: Duration = Duration::from_millis(500);
/// How long a request waits at a node that is not sure of etcd.
const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const VOUCHER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Few, since every node looks. Each that has been vouched for soon signs too.
const VOUCHERS_PER_LOOK_MAX: i64 = 2;
/// A random number, which a node changes once for each loss that it sees and cannot confirm.
const DOUBT_KEY: &str = "/contrail/catalog/doubt";
const UNSIGNED: &str = "asked";
const SIGNED: &str = "nothing is lost";

/// What one node knows of etcd's past.
#[derive(Debug)]
pub(crate) struct Trust {
    /// The newest mark of the etcd that this node last believed.
    known_mark: Mutex<Option<Mark>>,
    /// From when etcd lacks that mark, until it has been compared with the store.
    has_seen_loss: AtomicBool,
    /// From then, until this node has written its doubt.
    has_untold_loss: AtomicBool,
    /// The value of [`DOUBT_KEY`] at the latest look.
    known_doubt: Mutex<Vec<u8>>,
    pub(crate) continuity: OnceCell<Continuity>,
    pub(crate) restarts: Restarts,
    /// Of the latest look that found no rebuild, with [`Etcd::era_changes`] as that look began.
    believed_era: Mutex<(Era, u64)>,
    /// The latest look that etcd answered.
    latest: Mutex<Option<Look>>,
    looks: SharedRead<Result<Standing, contrail_etcd::Error>>,
    /// A comparison that waits for the store.
    comparison: Mutex<Option<AbortOnDropHandle<Mark>>>,
    /// Comparisons share this from when the store has answered them, so that a look can wait for their end.
    pub(crate) judging: RwLock<()>,
    /// Is told when a look finds a rebuild that no node is working on.
    pub(crate) unattended_rebuild: Notify,
    /// Is told when a look finds revocations that the store lacks.
    pub(crate) pending_revocations: Notify,
    /// Is told of each change that wants a mark, and does not wait for it.
    pub(crate) wanted_mark: Notify,
}

#[derive(Clone, Debug)]
struct Look {
    began: Instant,
    took: Duration,
    standing: Standing,
}

#[derive(Clone, Debug)]
enum Standing {
    Current,
    Rebuilding(Arc<Job>),
    Unconfirmed,
}

/// Takes a voucher out of etcd once its node no longer waits, so that looks find the next.
struct VoucherLease {
    etcd: Etcd,
    id: LeaseId,
}

impl Drop for VoucherLease {
    fn drop(&mut self) {
        let (etcd, id) = (self.etcd.clone(), self.id);
        // Without a runtime, or if this fails, the lease runs out by itself.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { etcd.revoke(id).await });
        }
    }
}

impl Trust {
    pub(crate) fn new() -> Trust {
        let (known_mark, latest, comparison, unattended_rebuild, pending_revocations) =
            Default::default();
        Trust {
            known_mark,
            has_seen_loss: AtomicBool::new(false),
            has_untold_loss: AtomicBool::new(false),
            known_doubt: Mutex::default(),
            continuity: OnceCell::new(),
            restarts: Restarts::default(),
            believed_era: Mutex::default(),
            latest,
            looks: SharedRead::new(),
            comparison,
            judging: RwLock::default(),
            unattended_rebuild,
            pending_revocations,
            wanted_mark: Notify::new(),
        }
    }

    pub(crate) fn known_mark(&self) -> Option<Mark> {
        self.known_mark.lock().unwrap().clone()
    }

    /// `new` is `None` if etcd has lost `old`.
    pub(crate) fn replace_mark(&self, old: &Mark, new: Option<Mark>) {
        let mut known = self.known_mark.lock().unwrap();
        if new.is_none() {
            self.has_seen_loss.store(true, SeqCst);
            self.has_untold_loss.store(true, SeqCst);
            (*known, *self.latest.lock().unwrap()) = (None, None);
        } else if known.as_ref() == Some(old) {
            *known = new;
        }
    }

    /// True if the doubt is new to this node, whose earlier looks then prove nothing.
    fn take_up(&self, doubt: &KeyValue) -> bool {
        let known = std::mem::replace(&mut *self.known_doubt.lock().unwrap(), doubt.value().into());
        let is_new = known != doubt.value();
        self.latest.lock().unwrap().take_if(|_| is_new);
        is_new
    }

    fn recent_standing(&self) -> Option<Standing> {
        self.look_within(|_| TRUST_FOR).map(|look| look.standing)
    }

    /// Whether a read that has just ended, and `took` so long, has left no gap after the latest look.
    fn is_continued_by(&self, took: Duration) -> bool {
        self.look_within(|look| TRUST_FOR + 2 * took.min(look.took).min(SLOW_READ_MAX)).is_some()
    }

    /// The latest look, unless it is older than `age_max` or etcd may have restarted since.
    fn look_within(&self, age_max: impl Fn(&Look) -> Duration) -> Option<Look> {
        let (latest, continuity) = (self.latest.lock().unwrap().clone()?, self.continuity.get()?);
        (latest.began.elapsed() < age_max(&latest) && !continuity.was_broken_since(latest.began))
            .then_some(latest)
    }
}

impl Catalog {
    /// Fails unless etcd was lately seen to have all that was acknowledged. That takes no call, as
    /// long as [`Catalog::keep_checking_etcd`] runs and etcd answers it.
    pub async fn check_etcd(&self) -> Result<(), Error> {
        // The caller may have read from an etcd that another node has emptied since the last look.
        let is_same_era = self.trust.believed_era.lock().unwrap().1 == self.etcd.era_changes();
        match self.trust.look_within(|_| TRUST_FOR) {
            Some(Look { standing: Standing::Current, .. }) if is_same_era => return Ok(()),
            Some(Look { standing: Standing::Rebuilding(_), began, took }) => {
                sleep_until(began + took + LOOK_PAUSE_IN_REBUILD).await;
            }
            _ => {}
        }
        self.check_etcd_now().await
    }

    /// Whether a recent look has found etcd being rebuilt.
    pub fn is_rebuilding(&self) -> bool {
        matches!(self.trust.recent_standing(), Some(Standing::Rebuilding(_)))
    }

    /// Whether most members of etcd may have restarted, and so may have older disks. It asks nobody.
    pub fn may_have_restarted_since(&self, moment: Instant) -> bool {
        self.trust.continuity.get().is_none_or(|continuity| continuity.was_broken_since(moment))
    }

    /// The latest in which a look found no rebuild. If it changes, what was read meanwhile may lack anything.
    pub fn believed_era(&self) -> Era {
        self.trust.believed_era.lock().unwrap().0
    }

    /// Like [`Catalog::check_etcd`], but by a read of etcd that begins after this call.
    pub async fn check_etcd_now(&self) -> Result<(), Error> {
        match self.trust.looks.get(self.clone().look()).await? {
            Standing::Current => Ok(()),
            Standing::Rebuilding(job) => Err(Error::Rebuilding(job.progress.to_string())),
            Standing::Unconfirmed => Err(Error::Unconfirmed),
        }
    }

    /// Also compares etcd's members, and leaves the marks that are wanted. Never returns.
    pub async fn keep_checking_etcd(self) {
        tokio::join!(self.keep_looking(), self.keep_inspecting(), self.keep_leaving_wanted_marks());
    }

    async fn keep_looking(&self) {
        loop {
            let began = Instant::now();
            if let Err(error) = self.check_etcd_now().await {
                tracing::debug!(%error, "cannot answer from etcd");
            }
            sleep_until(began + LOOK_INTERVAL).await;
        }
    }

    async fn look(self) -> Result<Standing, contrail_etcd::Error> {
        let continuity = self.trust.continuity.get_or_init(|| Continuity::follow(&self.etcd)).await;
        let (mut began, mut is_confirmed) = (Instant::now(), false);
        loop {
            // Not `began`, or a slow confirmation would be out of date at once, and so would every later one.
            let read_at = Instant::now();
            if let Some(known) = self.trust.known_mark()
                && let Some(standing) = self.read_standing(&known).await?
                && (is_confirmed && !continuity.was_broken_since(began)
                    || self.trust.is_continued_by(read_at.elapsed()))
            {
                let look =
                    Look { began: read_at, took: read_at.elapsed(), standing: standing.clone() };
                *self.trust.latest.lock().unwrap() = Some(look);
                return Ok(standing);
            }
            began = Instant::now();
            let give_up = async {
                sleep(CONFIRMATION_PATIENCE).await;
                // A comparison that waits only for etcd has etcd's own deadline.
                drop(self.trust.judging.write().await);
                sleep(RETRY_PAUSE).await;
            };
            let mark = tokio::select! {
                mark = self.confirm(continuity) => mark,
                () = give_up => return Ok(Standing::Unconfirmed),
            };
            self.trust.known_mark.lock().unwrap().get_or_insert(mark);
            is_confirmed = true;
        }
    }

    /// Gives a mark of an etcd that has lost nothing, or has its rebuild ordered. The caller bounds the time.
    async fn confirm(&self, continuity: &Continuity) -> Mark {
        tokio::select! {
            mark = self.compare_when_possible() => {
                self.trust.has_seen_loss.store(false, SeqCst);
                mark
            }
            Some(mark) = self.confirm_without_store(continuity) => mark,
        }
    }

    async fn confirm_without_store(&self, continuity: &Continuity) -> Option<Mark> {
        sleep(STORE_PATIENCE).await;
        // That etcd itself is slow to compare is no reason to do without the store.
        drop(self.trust.judging.write().await);
        if self.trust.has_seen_loss.load(SeqCst) || self.trust.restarts.is_suspected() {
            if let Err(error) = self.tell_of_loss().await {
                tracing::warn!(%error, "cannot tell the other nodes that etcd has lost writes");
            }
            return None;
        }
        let by_continuity = async {
            let last_believed = self.trust.latest.lock().unwrap().as_ref()?.began;
            continuity.until_shown_since(last_believed).await;
            self.trust.known_mark()
        };
        tokio::select! {
            Some(mark) = by_continuity => Some(mark),
            Ok(Some(mark)) = self.ask_for_voucher() => Some(mark),
            else => None,
        }
    }

    /// The others may never have seen the mark that etcd lacks. But it may only have been dropped for
    /// its age, so this orders no rebuild, and costs a node that has the store just one comparison.
    async fn tell_of_loss(&self) -> Result<(), Error> {
        if self.trust.has_untold_loss.load(SeqCst) {
            self.change([], [TxnOp::put(DOUBT_KEY, rand::random::<u64>().to_string(), None)])
                .await?;
            self.trust.has_untold_loss.store(false, SeqCst);
        }
        Ok(())
    }

    /// `None` if etcd has lost the mark, has restarted or has a new doubt. Every node does this each second, so the usual answer holds only counts.
    async fn read_standing(&self, known: &Mark) -> Result<Option<Standing>, contrail_etcd::Error> {
        let first = |count| Some(GetOptions::new().with_prefix().with_limit(count));
        let may_sign = self.trust.recent_standing().is_some();
        let gets = vec![
            TxnOp::get(known.key(), Some(GetOptions::new().with_count_only())),
            TxnOp::get(REBUILD_KEY, None),
            TxnOp::get(REBUILDER_KEY, None),
            // The bare prefix is no key, so a node that may not sign reads no voucher.
            TxnOp::get(VOUCHERS, first(VOUCHERS_PER_LOOK_MAX).filter(|_| may_sign)),
            TxnOp::get(OUTAGES, first(1)),
            TxnOp::get(PENDING_REVOCATIONS, first(1)),
            TxnOp::get(DOUBT_KEY, None),
        ];
        let with_newest = [gets.clone(), vec![TxnOp::get(NEWEST_MARK_KEY, None)]].concat();
        let look = Txn::new().when([known.is_newest()]).and_then(gets).or_else(with_newest);
        let (asked_at, era_changes) = (Instant::now(), self.etcd.era_changes());
        let response = self.etcd.txn(look).await?;
        if let Some(continuity) = self.trust.continuity.get() {
            self.trust.restarts.note_answer(asked_at, &response, continuity);
        }
        let reads = contrail_etcd::reads(&response);
        let [_, job, rebuilder, vouchers, outages, pending, doubt, newest @ ..] = &reads[..] else {
            unreachable!("each get has its answer");
        };
        if response.gets()[0].count() == 0 {
            self.trust.replace_mark(known, None);
            return Ok(None);
        }
        if doubt.first().is_some_and(|doubt| self.trust.take_up(doubt))
            || self.trust.restarts.is_suspected()
        {
            return Ok(None);
        }
        if let Some(newest) = newest.iter().flatten().find_map(Mark::decode) {
            self.trust.replace_mark(known, Some(newest));
        }
        if let Some(latest) = outages.first() {
            tokio::spawn(self.clone().deny_outages(latest.clone()));
        }
        if !pending.is_empty() {
            self.trust.pending_revocations.notify_one();
        }
        let job = job.first().map(Job::decode).filter(|job| job.progress.is_running);
        if job.is_some() && rebuilder.is_empty() {
            self.trust.unattended_rebuild.notify_one();
        }
        if let Some(job) = job.filter(|job| job.is_recovery) {
            return Ok(Some(Standing::Rebuilding(job.into())));
        }
        if self.trust.recent_standing().is_some() {
            for voucher in vouchers.iter().filter(|voucher| voucher.value() == UNSIGNED.as_bytes())
            {
                tokio::spawn(self.clone().sign(voucher.clone()));
            }
        }
        *self.trust.believed_era.lock().unwrap() = (Era::of(response.revision()), era_changes);
        Ok(Some(Standing::Current))
    }

    /// The comparison goes on if the caller stops waiting, and the next caller joins it.
    async fn compare_when_possible(&self) -> Mark {
        let catalog = self.clone();
        let compare = async move {
            loop {
                match catalog.compare_marks().await {
                    Ok(mark) => return mark,
                    Err(error) => tracing::debug!(%error, "cannot compare etcd with the store"),
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        let comparison = || self.trust.comparison.lock().unwrap();
        if comparison().as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            *comparison() = Some(AbortOnDropHandle::new(tokio::spawn(compare)));
        }
        let outcome =
            poll_fn(|context| comparison().as_mut().expect("it is set").poll_unpin(context));
        match outcome.await {
            Ok(mark) => mark,
            // The runtime is ending.
            Err(_) => std::future::pending().await,
        }
    }

    /// Gives the newest mark of an etcd that another node believes. The caller bounds the time.
    async fn ask_for_voucher(&self) -> Result<Option<Mark>, Error> {
        sleep(STORE_PATIENCE).await;
        let key = format!("{VOUCHERS}{}", rand::random::<u128>());
        let id = self.etcd.grant(CONFIRMATION_PATIENCE).await?;
        let _lease = VoucherLease { etcd: self.etcd.clone(), id };
        let ask = TxnOp::put(&*key, UNSIGNED, Some(PutOptions::new().with_lease(id.0)));
        self.change([absent(&key)], [ask]).await?;
        let read_if_signed = Txn::new()
            .when([Compare::value(key, CompareOp::Equal, SIGNED)])
            .and_then([TxnOp::get(NEWEST_MARK_KEY, None)]);
        loop {
            sleep(VOUCHER_POLL_INTERVAL).await;
            if let [newest] =
                &contrail_etcd::reads(&self.etcd.txn(read_if_signed.clone()).await?)[..]
            {
                return Ok(newest.first().and_then(Mark::decode));
            }
        }
    }

    async fn sign(self, voucher: KeyValue) -> Result<bool, Error> {
        let is_unsigned = Compare::value(voucher.key(), CompareOp::Equal, UNSIGNED);
        let signature =
            TxnOp::put(voucher.key(), SIGNED, Some(PutOptions::new().with_ignore_lease()));
        self.change([is_unsigned], [signature]).await
    }
}
