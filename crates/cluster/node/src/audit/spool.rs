//! Keeps the entries that wait for the store on the node's disk, so that they outlive the process.
//!
//! Each round of storing has a file. A line is `CHECKSUM NUMBER ENTRY` for a new entry, or
//! `CHECKSUM NUMBER` for a repeat of it. One thread does all the writing, and nobody waits long for
//! it: a disk that is full, damaged or stuck costs the protection, and not the service.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use contrail_api::AuditEntry;
use contrail_disk::{Disk, Reserve};
use tokio::sync::oneshot;

const ORDERS_MAX: usize = 4096;
/// How long a response waits for a disk that does not take its entry.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const CHECKSUM_DIGITS: usize = 8;

/// Names one round of storing, and its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RoundId(pub(super) u64);

pub(super) struct Spool {
    folder: PathBuf,
    orders: SyncSender<Order>,
}

enum Order {
    Append(RoundId, Vec<u8>),
    Confirm(oneshot::Sender<()>),
    Sync(RoundId),
    Remove(RoundId),
}

struct Writer {
    disk: Disk,
    open: Option<(RoundId, File)>,
    has_failed: bool,
}

impl Spool {
    /// Also gives the rounds that earlier processes have left.
    pub(super) fn open(folder: PathBuf) -> (Spool, Vec<RoundId>) {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let left = files.filter_map(|file| RoundId::of_file(&file.path())).collect();
        let (orders, receiver) = sync_channel(ORDERS_MAX);
        let disk = Disk::new(folder.clone(), Reserve::USUAL);
        std::thread::spawn(move || Writer { disk, open: None, has_failed: false }.serve(receiver));
        (Spool { folder, orders }, left)
    }

    /// `json` is that of an [`AuditEntry`], or empty for one more request like entry `number`.
    pub(super) fn append(&self, round: RoundId, number: usize, json: &[u8]) {
        let body = [format!("{number} ").as_bytes(), json].concat();
        // The newline comes first, so that a line that was cut short does not spoil the next.
        let line = [b"\n", checksum(&body).as_bytes(), &body].concat();
        _ = self.orders.try_send(Order::Append(round, line));
    }

    /// Returns once the kernel has all that was appended so far.
    pub(super) async fn confirm(&self) {
        let (sender, written) = oneshot::channel();
        if self.orders.try_send(Order::Confirm(sender)).is_ok() {
            _ = tokio::time::timeout(WRITE_TIMEOUT, written).await;
        }
    }

    /// For a round that must wait for the store, and so should outlive a loss of power too.
    pub(super) fn sync(&self, round: RoundId) {
        _ = self.orders.try_send(Order::Sync(round));
    }

    /// A file that stays is sent again at the next start, under the same names.
    pub(super) fn remove(&self, round: RoundId) {
        _ = self.orders.try_send(Order::Remove(round));
    }

    /// The entries of a round that an earlier process left, less those whose lines are damaged.
    pub(super) async fn read(&self, round: RoundId) -> io::Result<Vec<AuditEntry>> {
        let text = tokio::fs::read(round.file(&self.folder)).await?;
        let mut entries = BTreeMap::<usize, AuditEntry>::new();
        for (number, json) in text.split(|&byte| byte == b'\n').filter_map(parse_line) {
            if let Ok(entry) = serde_json::from_str(json) {
                entries.insert(number, entry);
            } else if let Some(entry) = entries.get_mut(&number) {
                entry.count = entry.count.saturating_add(1);
            }
        }
        Ok(entries.into_values().collect())
    }
}

impl Writer {
    fn serve(mut self, orders: Receiver<Order>) {
        for order in orders {
            match order {
                Order::Append(round, line) => {
                    let outcome = self.append(round, &line);
                    if let (Err(error), false) = (&outcome, self.has_failed) {
                        tracing::warn!(%error, "cannot keep the audit log's entries on the disk");
                    }
                    self.has_failed = outcome.is_err();
                }
                Order::Confirm(sender) => _ = sender.send(()),
                Order::Sync(round) => {
                    let folder = self.disk.folder();
                    for path in [&round.file(folder), folder] {
                        _ = File::open(path).and_then(|file| file.sync_all());
                    }
                }
                Order::Remove(round) => {
                    self.open.take_if(|(open, _)| *open == round);
                    _ = fs::remove_file(round.file(self.disk.folder()));
                }
            }
        }
    }

    fn append(&mut self, round: RoundId, line: &[u8]) -> io::Result<()> {
        let file = match self.open.take().filter(|(open, _)| *open == round) {
            Some((_, file)) => file,
            None => self.disk.with_room(line.len() as u64, || {
                fs::create_dir_all(self.disk.folder())?;
                // Entries hold the texts that people searched for.
                let path = round.file(self.disk.folder());
                OpenOptions::new().append(true).create(true).mode(0o600).open(path)
            })?,
        };
        self.open.insert((round, file)).1.write_all(line)
    }
}

impl RoundId {
    pub(super) fn random() -> RoundId {
        RoundId(rand::random())
    }

    fn file(self, folder: &Path) -> PathBuf {
        folder.join(format!("{:016x}.entries", self.0))
    }

    fn of_file(path: &Path) -> Option<RoundId> {
        let digits = path.file_name()?.to_str()?.strip_suffix(".entries")?;
        u64::from_str_radix(digits, 16).ok().map(RoundId)
    }
}

fn parse_line(line: &[u8]) -> Option<(usize, &str)> {
    let (sum, body) = str::from_utf8(line).ok()?.split_at_checked(CHECKSUM_DIGITS)?;
    let (number, json) = body.split_once(' ').filter(|_| checksum(body.as_bytes()) == sum)?;
    Some((number.parse().ok()?, json))
}

fn checksum(body: &[u8]) -> String {
    blake3::hash(body).to_hex()[..CHECKSUM_DIGITS].into()
}
