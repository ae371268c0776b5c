//! Uploading a spool, and only to where it was meant to go.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use contrail_api::{
    Big, ErrorCode, Idleness, KeepAlive, NewUpload, RetentionAdvice, SavedRecording,
    unix_nanoseconds,
};
use contrail_client::{Client, Destination};
use contrail_machine::InstructionCount;
use contrail_recording::{ChunkHash, Manifest, PartKind, RetentionOrder};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Address, Error, Login, Spool, address_file,
    ledger::{Ledger, Save, Stage},
    mending::mend,
    transfer::{is_kept, transfer},
};

/// A recorder speaks of an outage once it has lasted this long.
const OUTAGE_TIME: Duration = Duration::from_secs(5);
/// How often an idle sender looks for a new token or new nodes, which its heartbeats need too.
const RELOAD_PERIOD: Duration = Duration::from_secs(2);
/// A fresh length follows any other after this long, unless queries are being asked about the run. Each sends the chunks
/// that are being filled again, so a shorter pause costs more (`journal/fresh-lengths.md`).
const FRESH_PAUSE: Duration = Duration::from_secs(3);
/// A cluster that is slow to take lengths, or a large manifest, makes the pause this many times as long
/// as the last sending.
const FRESH_PAUSE_PER_SENDING: u32 = 2;
const FRESH_PAUSE_MAX: Duration = Duration::from_secs(8);
const IDLE_REPORT_PERIOD: Duration = Duration::from_secs(2);
/// A manifest that is nearly full can drop its start only at a key.
const KEY_PERIOD: Duration = Duration::from_secs(86_400);
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(4);
/// Once its run has ended, a recorder takes a refusal as final if it has lasted this long.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(60);
/// Earlier ones may have been drafted before the recorder had the cluster's advice.
const SAVES_UNTIL_ADVICE_SHOWS: u64 = 3;
/// Mending reads the whole spool, so while a run goes on it is repeated only this often.
const MENDING_PERIOD: Duration = Duration::from_secs(600);

/// Sends one spool.
#[derive(Debug)]
pub struct Sender {
    spool: Arc<Spool>,
    address: Address,
    /// What the spool's file says.
    stored_address: Address,
    login: Login,
    standing: Standing,
    /// Set while the cluster and the user of `login` are known to be those of `address`.
    destination: Option<Destination>,
    /// Where the last length ends that the cluster has kept.
    delivered: InstructionCount,
    /// The same, with the fresh lengths.
    shown: InstructionCount,
    /// Where the last length begins that the cluster has kept.
    start: InstructionCount,
    /// Whether the cluster has had no room since then.
    is_short_of_room: bool,
    /// The number of the save that was due when all that the cluster has was first found to be old.
    all_old_at: Option<u64>,
    /// With which this process has begun the upload.
    upload_key: Option<String>,
    /// From the last check of the upload, if that was answered.
    advice: Option<RetentionAdvice>,
    damage: Option<Damage>,
    next_fresh: Instant,
    next_idle_report: Instant,
    /// A save that the cluster lacks, and the latest time at which it was seen to have all events.
    whole_until: Option<(InstructionCount, u64)>,
    /// The same once the cluster has that save, until it has been told.
    unreported: Option<(InstructionCount, u64)>,
}

/// A chunk that the last mending could not make again.
#[derive(Clone, Copy, Debug)]
struct Damage {
    chunk: ChunkHash,
    /// How much of the run the cluster has.
    saved: InstructionCount,
    found_at: Instant,
}

/// News of a run that is being followed.
#[derive(Debug)]
pub enum Report<'a> {
    /// The cluster has acknowledged a length.
    Saved(&'a Manifest, &'a SavedRecording),
    /// The cluster has kept a length, but has lost or damaged an earlier chunk.
    KeptWithDamage(&'a Error),
    /// A try has failed, and another will follow.
    Failed(&'a Error),
    /// The cluster has answered after a failure, and has all lengths.
    Recovered,
}

/// How the sender came by the spool.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// This process records into it.
    Own,
    /// The user has named it.
    Named,
    /// It was lying among the spools.
    Found,
}

impl Sender {
    /// For the spool that this process has created with `address`.
    pub fn new(spool: Arc<Spool>, address: Address, login: Login) -> Sender {
        let (delivered, next_fresh) = (InstructionCount(0), Instant::now());
        Sender {
            spool,
            stored_address: address.clone(),
            address,
            login,
            standing: Standing::Own,
            destination: None,
            delivered,
            shown: delivered,
            start: delivered,
            is_short_of_room: false,
            all_old_at: None,
            upload_key: None,
            advice: None,
            damage: None,
            next_fresh,
            next_idle_report: next_fresh,
            whole_until: None,
            unreported: None,
        }
    }

    /// For a leftover that the user has asked to send.
    pub fn open(path: &Path, login: Login) -> Result<Sender, Error> {
        Sender::open_as(path, login, Standing::Named)
    }

    pub(crate) fn open_as(path: &Path, login: Login, standing: Standing) -> Result<Sender, Error> {
        let spool = Spool::open(path)?;
        let address = match standing {
            Standing::Named => spool.address_for(&login)?,
            Standing::Own | Standing::Found => address_file::read(path)?,
        };
        if !address.cluster.may_be_same(&login.cluster()) {
            return Err(Error::OtherCluster(address.cluster.client_file.into()));
        }
        Ok(Sender { standing, ..Sender::new(spool, address, login) })
    }

    /// Replaces the name or the labels. False if the run is on the cluster already, and so has its own.
    pub fn relabel(&mut self, name: Option<String>, labels: BTreeMap<String, String>) -> bool {
        let old = &self.address;
        let name = name.unwrap_or_else(|| old.name.clone());
        let labels = if labels.is_empty() { old.labels.clone() } else { labels };
        if (&name, &labels) == (&old.name, &old.labels) {
            return true;
        }
        if !old.has_saved {
            self.address = Address { name, labels, upload: None, ..old.clone() };
        }
        !self.address.has_saved
    }

    /// Sends a leftover, and removes it. Gives `None` if its recorder had saved nothing.
    pub async fn send_all(mut self) -> Result<Option<SavedRecording>, Error> {
        let has_gone = self.spool.is_original().unwrap_or(self.standing == Standing::Found);
        let end = unix_nanoseconds();
        let save = self.spool.ledger().take_in_hand();
        let saved = match save {
            Some(save) => Some(self.send_or_mend(save, PartKind::Last).await?),
            None => None,
        };
        if has_gone {
            self.report_end(saved.as_ref(), end).await?;
        }
        self.spool.remove();
        Ok(saved)
    }

    /// Without this, flows and searches could not tell a run that was cut short from one that is cut off.
    async fn report_end(&mut self, saved: Option<&SavedRecording>, time: u64) -> Result<(), Error> {
        if self.address.upload.is_some()
            && saved.is_none_or(SavedRecording::is_unfinished)
            && let (client, Some(upload)) = self.log_in().await?
        {
            // The clock may have been set back since.
            let last_event = saved.and_then(|saved| saved.last_time).map_or(0, |time| time.0);
            let over_by = Some(Big(time.max(last_event.saturating_add(1))));
            client
                .resume_upload(upload)
                .report(Idleness { over_by, ..Idleness::default() })
                .await?;
        }
        Ok(())
    }

    /// Sends each length as it comes. Those that fall due meanwhile are sent as one, and interim saves go
    /// as fresh lengths in between. Once the spool is closed and its last length acknowledged, this
    /// removes it, and gives that acknowledgement.
    ///
    /// An outage is waited out however long it lasts, and so is a refusal until the spool is closed.
    pub async fn follow(
        mut self,
        mut report: impl FnMut(Report<'_>),
    ) -> Result<Option<SavedRecording>, Error> {
        let (mut last, mut pause, mut refused_since) = (None, None, None);
        let mut closed_at = None;
        loop {
            let (save, is_closed) = {
                let mut ledger = self.spool.ledger();
                (ledger.take_in_hand(), ledger.stage == Stage::Closed)
            };
            closed_at = closed_at.or(is_closed.then(unix_nanoseconds));
            let error = match (save, closed_at) {
                (Some(save), _) => {
                    let save = self.step_towards(&save).filter(|_| !is_closed).unwrap_or(save);
                    let kind = if is_closed { PartKind::Last } else { PartKind::Length };
                    match self.send_or_mend(save.clone(), kind).await {
                        Err(damage @ Error::Damaged { .. }) if is_closed => return Err(damage),
                        damage @ Err(_) if is_closed && is_kept(&damage) => {
                            return damage.map(Some);
                        }
                        outcome if is_kept(&outcome) => {
                            report(match last.insert(outcome) {
                                Ok(saved) => Report::Saved(&save.manifest, saved),
                                Err(damage) => Report::KeptWithDamage(damage),
                            });
                            None
                        }
                        outcome => outcome.err(),
                    }
                }
                (None, Some(end)) => {
                    let saved = last.take().transpose()?;
                    let Err(error) = self.report_end(saved.as_ref(), end).await else {
                        self.spool.remove();
                        return Ok(saved);
                    };
                    last = saved.map(Ok);
                    Some(error)
                }
                (None, None) => self.idle(pause.is_some()).await.err(),
            };
            self.pass_on_retention();
            let Some(error) = error else {
                pause.take().inspect(|_| report(Report::Recovered));
                refused_since = None;
                continue;
            };
            if matches!(error, Error::StartIsGone) {
                self.spool.ledger().note_start_is_gone();
                last = Some(Err(Error::StartIsGone));
            }
            refused_since = (!error.is_outage()).then(|| refused_since.unwrap_or(Instant::now()));
            if is_closed && refused_since.is_some_and(|since| since.elapsed() > REFUSAL_PATIENCE) {
                return Err(error);
            }
            report(Report::Failed(&error));
            if error.is_of_token() {
                _ = self.keep_alive().await;
            }
            let longer = pause.map_or(RETRY_PAUSE_MIN, |pause| RETRY_PAUSE_MAX.min(pause * 2));
            self.back_off(*pause.insert(longer), error.is_outage()).await;
        }
    }

    /// The pause is partly random, so that hundreds of recorders do not come back at once. But a run that has
    /// ended may have only seconds left in which to wait out an outage.
    async fn back_off(&self, pause: Duration, is_outage: bool) {
        let end = Instant::now() + pause.mul_f64(rand::random_range(0.5..=1.0));
        sleep(RETRY_PAUSE_MIN).await;
        while Instant::now() < end && !(is_outage && self.spool.ledger().stage == Stage::Closed) {
            tokio::time::sleep_until(end.min(Instant::now() + RETRY_PAUSE_MIN)).await;
        }
    }

    /// The cluster hears no heartbeat with a token that it refuses, and the run would expire.
    async fn keep_alive(&self) -> Result<(), Error> {
        let Some((user, key)) = self.address.user.clone().zip(self.upload_key.clone()) else {
            return Ok(());
        };
        let client = Client::new(&self.login.settings)?.with_retry_timeout(OUTAGE_TIME);
        Ok(client.keep_alive(&KeepAlive { user, key }).await?)
    }

    /// Sends a fresh length, or keeps the upload alive until there may be something to send.
    async fn idle(&mut self, is_retry: bool) -> Result<(), Error> {
        // A start that records nothing must leave no upload, which would count against its user.
        if !self.spool.ledger().has_run() {
            if self.address.user.is_none() {
                self.log_in().await?;
            }
            _ = timeout(RELOAD_PERIOD, self.spool.saves.changed.notified()).await;
            return Ok(());
        }
        self.note_wholeness();
        let left = self.next_fresh.saturating_duration_since(Instant::now());
        let fresh = (left.is_zero() || is_retry).then(|| self.spool.ledger().take_fresh_in_hand());
        if let Some(save) = fresh.flatten() {
            return self.send(save, PartKind::Interim).await.map(drop);
        }
        let destination = self.connect().await?;
        let wait = if left.is_zero() { RELOAD_PERIOD } else { RELOAD_PERIOD.min(left) };
        let spool = self.spool.clone();
        // A new save does not wait for the report.
        tokio::select! {
            biased;
            () = spool.saves.changed.notified() => {}
            _ = futures::future::join(self.report_idleness(&destination), sleep(wait)) => {}
        }
        self.destination = Some(destination);
        Ok(())
    }

    /// A save's last event may be seconds older than the save. If the next event came before the recorder could
    /// report that, a search would wait for a further save.
    fn note_wholeness(&mut self) {
        let shown = self.whole_until.take_if(|(length, _)| *length <= self.shown);
        self.unreported = shown.or(self.unreported);
        let (now, newest) = (unix_nanoseconds(), self.spool.ledger().newest_length());
        if newest > self.shown && self.spool.latest_event.is_within(newest) {
            self.whole_until = Some((newest, now));
        }
    }

    /// Without this, a flow could not tell a run that has nothing to send from one that cannot send it.
    /// A report that fails only makes flows call themselves incomplete.
    async fn report_idleness(&mut self, destination: &Destination) {
        let (now, is_due) = (unix_nanoseconds(), self.next_idle_report <= Instant::now());
        let report = match self.spool.latest_event.is_within(self.shown) {
            true if is_due || self.unreported.is_some() => Some((self.shown, now)),
            _ => self.unreported,
        };
        if let Some((length, time)) = report {
            self.next_idle_report = Instant::now() + IDLE_REPORT_PERIOD;
            let (idle_at, instructions) = (Some(Big(time)), Some(Big(length.0)));
            _ = destination.report(Idleness { idle_at, instructions, over_by: None }).await;
            self.unreported = None;
        }
    }

    /// With no advice, as while the cluster is away, a manifest drops only what it must in order
    /// not to fill. The cluster keeps that part, in the lengths that it has acknowledged.
    fn pass_on_retention(&self) {
        // A key that the host's clock asks for would give a piped run many IDs.
        let key_period = if self.spool.ledger().is_serving { KEY_PERIOD } else { Duration::MAX };
        let keep_all =
            RetentionOrder { keep_from: InstructionCount(0), saved: self.delivered, key_period };
        let advice = self.destination.as_ref().map_or(self.advice, Destination::retention);
        self.spool.retention.set(Some(advice.map_or(keep_all, |advice| RetentionOrder {
            keep_from: InstructionCount(advice.keep_from.0),
            saved: self.delivered,
            key_period: Duration::from_millis(advice.key_period_milliseconds),
        })));
    }

    /// What to send if there is no room for all that is `due`: the longest length whose chunks have been
    /// taken. Failing that it is the shortest, if the run's old part can then expire.
    fn step_towards(&mut self, due: &Save) -> Option<Arc<Save>> {
        if !self.is_short_of_room {
            return None;
        }
        let start = due.manifest.facts().start;
        let first_unsent = self.spool.ledger().first_unsent(due);
        let step = self.spool.ledger().backlog.step(first_unsent);
        let makes_room = start.instructions > self.start;
        if let Some(step) = step.filter(|step| makes_room || step.number < first_unsent) {
            return Some(Arc::new(Save { makes_room, ..step.starting_at(start)? }));
        }
        let longest = self.lacks_key(due).then(|| self.spool.ledger().backlog.step(u64::MAX))??;
        Some(Arc::new(Save { makes_room: true, ..longest.starting_at(start)? }))
    }

    /// Whether the run's start stays though all that is saved is old. It can move only to a saved key.
    fn lacks_key(&mut self, due: &Save) -> bool {
        let keep_from = self.advice.map_or(0, |advice| advice.keep_from.0);
        let is_all_old = keep_from > 0 && keep_from >= self.delivered.0;
        self.all_old_at = is_all_old.then(|| self.all_old_at.unwrap_or(due.number));
        self.all_old_at.is_some_and(|number| due.number >= number + SAVES_UNTIL_ADVICE_SHOWS)
    }

    /// If the disk has spoiled a chunk, this makes it again, or else sends the part of the run before it.
    async fn send_or_mend(
        &mut self,
        save: Arc<Save>,
        kind: PartKind,
    ) -> Result<SavedRecording, Error> {
        if let Some(Damage { chunk, saved, found_at }) = self.damage
            && kind != PartKind::Last
            && found_at.elapsed() < MENDING_PERIOD
            && save.names(chunk)
            && self.spool.saves.sound_chunk(chunk).await.is_err()
        {
            // The heartbeats go on.
            self.destination = Some(self.connect().await?);
            return Err(Error::Damaged { chunk, saved });
        }
        self.damage = None;
        match self.send(save.clone(), kind).await {
            Err(error) if error.is_of_lost_chunk() && self.spool.is_own() => {}
            outcome => return outcome,
        }
        let (client, upload) = self.log_in().await?;
        let mut claims = client.recordings().await?.into_iter();
        let own = claims.find(|claim| Some(&claim.claim) == upload.as_ref());
        let newest = own.and_then(|claim| claim.freshest().id.parse().ok());
        let on_cluster = newest.map(|id| client.recording_store(id));
        let mended = mend(&self.spool.saves, &save, on_cluster).await?;
        // The upload may have got even a chunk that none of its lengths names.
        let chunk = match (self.send(save.clone(), kind).await, mended.lost.first()) {
            (Err(error), Some(&chunk)) if error.is_of_lost_chunk() => chunk,
            (outcome, _) => return outcome,
        };
        let mut saved = mended.sent;
        if let Some(part) = mended.sound_part(self.spool.path().into()).await? {
            saved = part.facts().instructions;
            let part = Save { is_part: true, ..Save::new(save.number, part) };
            self.send(Arc::new(part), PartKind::Length).await?;
        }
        self.damage = Some(Damage { chunk, saved, found_at: Instant::now() });
        Err(Error::Damaged { chunk, saved })
    }

    /// A chunk leaves the spool only once the cluster has kept a length that names it, and has vouched for it.
    async fn send(&mut self, save: Arc<Save>, kind: PartKind) -> Result<SavedRecording, Error> {
        let destination = self.connect().await?;
        let began = Instant::now();
        let outcome = transfer(&self.spool, &save, kind, &destination).await;
        let is_asked_about = outcome.as_ref().is_ok_and(|saved| saved.is_asked_about);
        let least = if is_asked_about { Duration::ZERO } else { FRESH_PAUSE };
        let pause = (began.elapsed() * FRESH_PAUSE_PER_SENDING).clamp(least, FRESH_PAUSE_MAX);
        self.next_fresh = began + pause;
        if is_kept(&outcome) {
            self.destination = Some(destination);
            self.set_address(Address { has_saved: true, ..self.address.clone() });
            self.shown = save.manifest.facts().instructions;
            if kind == PartKind::Interim {
                self.spool.ledger().note_shown(&save);
            } else if kind == PartKind::Length || outcome.is_ok() {
                self.delivered = save.manifest.facts().instructions;
                self.start = save.manifest.facts().start.instructions;
                (self.is_short_of_room, self.all_old_at) = (false, None);
                // The next sender would need every chunk, if it could not tell where they have gone.
                let may_remove = self.stored_address == self.address;
                let deliver = move |ledger: &mut Ledger| {
                    let delivered = ledger.deliver(&save);
                    if may_remove { delivered } else { Vec::new() }
                };
                self.spool.saves.update(deliver).await;
            }
        } else {
            self.spool.ledger().note_failure();
            match if let Err(Error::Client(error)) = &outcome { error.code() } else { None } {
                Some(ErrorCode::StoreFull) => self.is_short_of_room = true,
                // The cluster may have saved a later length, though its reply never came.
                Some(ErrorCode::BadRecording) => self.is_short_of_room = false,
                _ => {}
            }
        }
        outcome
    }

    /// The client does not follow `client.toml` by itself, since the file may come to name another
    /// cluster or user. Each change of the file leads through the checks, and so does a missed heartbeat.
    async fn connect(&mut self) -> Result<Destination, Error> {
        if let Some(destination) = self.destination.take()
            && !destination.has_missed_heartbeat()
            && !self.login.reload()
        {
            return Ok(destination);
        }
        let (client, known_upload) = self.log_in().await?;
        let upload = match known_upload {
            Some(upload) => upload,
            None => self.begin_upload(&client).await?,
        };
        Ok(client.resume_upload(upload))
    }

    /// Checks the cluster and the user. Also gives the spool's upload, if the cluster has it.
    async fn log_in(&mut self) -> Result<(Client, Option<String>), Error> {
        self.login.reload();
        self.advice = None;
        let started_unix_milliseconds = self.address.start_by_present_clock();
        if started_unix_milliseconds != self.address.started_unix_milliseconds {
            self.set_address(Address { started_unix_milliseconds, ..self.address.clone() });
        }
        let client = Client::new(&self.login.settings)?;
        let client = match self.standing {
            Standing::Own => client.with_retry_timeout(OUTAGE_TIME),
            Standing::Named | Standing::Found => client.for_upload().await?,
        };
        let (cluster, token_hash) = (self.login.cluster(), self.login.token_hash());
        let user = client.session().await?.user;
        match self.address.user.clone() {
            Some(meant) if meant != user => return Err(Error::OtherUser { meant, actual: user }),
            None if self.standing == Standing::Found && token_hash != self.address.token_hash => {
                return Err(Error::UnknownUser);
            }
            _ => {}
        }
        let known_upload = self.known_upload(&client).await?;
        // No other cluster would know the spool's upload, or accept the token that it was recorded with.
        let is_proved = known_upload.is_some() || token_hash == self.address.token_hash;
        if !is_proved && !self.address.cluster.is_same(&cluster) {
            return Err(Error::OtherCluster(self.address.cluster.client_file.clone().into()));
        }
        self.set_address(Address { cluster, token_hash, user: Some(user), ..self.address.clone() });
        Ok((client, known_upload))
    }

    /// The spool's upload, if it has begun and the cluster has it.
    async fn known_upload(&mut self, client: &Client) -> Result<Option<String>, Error> {
        let Some(upload) = &self.address.upload else { return Ok(None) };
        match client.heartbeat(upload).await {
            outcome if code(&outcome) == Some(ErrorCode::UnknownUpload) => Ok(None),
            outcome => {
                self.advice = outcome?.retention;
                Ok(Some(upload.clone()))
            }
        }
    }

    async fn begin_upload(&mut self, client: &Client) -> Result<String, Error> {
        // A run that somebody has deleted comes back only if the user asks for that.
        let may_begin_again = self.standing == Standing::Named && self.spool.ledger().is_whole();
        if self.address.has_saved && !may_begin_again {
            return Err(Error::StartIsGone);
        }
        let Address { name, labels, .. } = self.address.clone();
        let started_unix_milliseconds = Some(self.address.started_unix_milliseconds);
        // The cluster may have saved a length, though its reply never came.
        let replaces = self.address.upload.clone().filter(|_| !may_begin_again);
        let key = Some(self.address.upload_key(self.spool.path()));
        let mut request =
            NewUpload { name, labels, recording: None, started_unix_milliseconds, replaces, key };
        let upload = loop {
            let outcome = client.begin_upload(&request).await;
            if code(&outcome) != Some(ErrorCode::UnknownUpload) {
                break outcome?.id;
            }
            if !may_begin_again || request.key.take().is_none() {
                return Err(Error::StartIsGone);
            }
        };
        self.upload_key = request.key;
        self.spool.ledger().forget_what_was_sent();
        self.set_address(Address { upload: Some(upload.clone()), ..self.address.clone() });
        Ok(upload)
    }

    /// A disk that takes no more writes must not keep the run from being sent.
    fn set_address(&mut self, address: Address) {
        if address != self.stored_address && self.spool.write_address(&address).is_ok() {
            self.stored_address = address.clone();
        }
        self.address = address;
    }
}

fn code<T>(outcome: &Result<T, contrail_client::Error>) -> Option<ErrorCode> {
    outcome.as_ref().err()?.code()
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, pin::pin};

    use contrail_recording::{Options, record_in_memory};
    use contrail_settings::{ClientSettings, Secret};

    use super::*;

    const HOURS: Duration = Duration::from_secs(4 * 3600);

    fn sender_to(nodes: Vec<String>, root: &Path) -> (Arc<Spool>, Sender) {
        let settings =
            ClientSettings { nodes, token: Secret::new("t"), ca_certificate: String::new() };
        let login = Login { file: root.join("client.toml"), settings };
        let address = Address::new(&login, "day".into(), BTreeMap::new());
        let spool = Spool::create(root, &address).unwrap();
        let run =
            record_in_memory(&contrail_testkit::echo_elf(8), [], &Options::default()).unwrap();
        spool.ledger().add_length(Save::new(0, Manifest::parse(run.manifest().stored()).unwrap()));
        (spool.clone(), Sender::new(spool, address, login))
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_is_waited_out_for_hours_and_is_final_only_once_the_run_has_ended() {
        let root = tempfile::tempdir().unwrap();
        let (spool, sender) = sender_to(Vec::new(), root.path());
        let mut sending = pin!(sender.follow(|_| {}));
        assert!(timeout(HOURS, &mut sending).await.is_err());
        spool.close();
        assert!(timeout(2 * REFUSAL_PATIENCE, sending).await.unwrap().is_err());
        assert!(Spool::is_at(spool.path()));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_waited_out_for_hours_even_once_the_run_has_ended() {
        let (root, node) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("https://{}", node.local_addr().unwrap());
        let (spool, sender) = sender_to(vec![url], root.path());
        spool.close();
        assert!(timeout(HOURS, sender.follow(|_| {})).await.is_err());
    }
}
