//! Keeps the entries that wait for the store on the node's disk, so that they outlive the process.
//!
//! Each round of storing has a file, whose lines begin with a checksum. One thread does all the
//! writing, and nobody waits long for it: a disk that is full, damaged or stuck costs the protection,
//! and not the service.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use contrail_disk::{Disk, Reserve};
use tokio::sync::oneshot;

const ORDERS_MAX: usize = 4096;
/// How long a response waits for a disk that does not take its entry.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const CHECKSUM_DIGITS: usize = 8;

/// Names one round of storing, and its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RoundId(pub(crate) u64);

pub(crate) struct Spool {
    folder: PathBuf,
    orders: SyncSender<Order>,
}

enum Order {
    Append(RoundId, Vec<u8>),
    Confirm(oneshot::Sender<bool>),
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
    pub(crate) fn open(folder: PathBuf) -> (Spool, Vec<RoundId>) {
        let files = fs::read_dir(&folder).into_iter().flatten().flatten();
        let left = files.filter_map(|file| RoundId::of_file(&file.path())).collect();
        let (orders, receiver) = sync_channel(ORDERS_MAX);
        let disk = Disk::new(folder.clone(), Reserve::USUAL);
        std::thread::spawn(move || Writer { disk, open: None, has_failed: false }.serve(receiver));
        (Spool { folder, orders }, left)
    }

    pub(crate) fn append(&self, round: RoundId, body: &[u8]) {
        _ = self.orders.try_send(Order::Append(round, line_of(body)));
    }

    /// Returns once the kernel has all that was appended so far. False if the disk fails, or is too slow.
    pub(crate) async fn confirm(&self) -> bool {
        let (sender, written) = oneshot::channel();
        self.orders.try_send(Order::Confirm(sender)).is_ok()
            && tokio::time::timeout(WRITE_TIMEOUT, written).await == Ok(Ok(true))
    }

    /// For a round that must wait for the store, and so should outlive a loss of power too.
    pub(crate) fn sync(&self, round: RoundId) {
        _ = self.orders.try_send(Order::Sync(round));
    }

    /// A file that stays is sent again at the next start, under the same names.
    pub(crate) fn remove(&self, round: RoundId) {
        _ = self.orders.try_send(Order::Remove(round));
    }

    /// A text for [`sound_lines`].
    pub(crate) async fn read(&self, round: RoundId) -> io::Result<Vec<u8>> {
        tokio::fs::read(round.file(&self.folder)).await
    }
}

impl Writer {
    fn serve(mut self, orders: Receiver<Order>) {
        for order in orders {
            match order {
                Order::Append(round, line) => {
                    let outcome = self.append(round, &line);
                    if let (Err(error), false) = (&outcome, self.has_failed) {
                        let folder = self.disk.folder().display();
                        tracing::warn!(%error, %folder, "cannot keep entries on the disk");
                    }
                    self.has_failed = outcome.is_err();
                }
                Order::Confirm(sender) => _ = sender.send(!self.has_failed),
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
    pub(crate) fn random() -> RoundId {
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

/// The newline comes first, so that a line that was cut short does not spoil the next.
pub(crate) fn line_of(body: &[u8]) -> Vec<u8> {
    [b"\n", checksum(body).as_bytes(), body].concat()
}

/// The bodies of the lines that are not damaged.
pub(crate) fn sound_lines(text: &[u8]) -> impl Iterator<Item = &str> {
    text.split(|&byte| byte == b'\n').filter_map(|line| {
        let (sum, body) = str::from_utf8(line).ok()?.split_at_checked(CHECKSUM_DIGITS)?;
        (checksum(body.as_bytes()) == sum).then_some(body)
    })
}

fn checksum(body: &[u8]) -> String {
    blake3::hash(body).to_hex()[..CHECKSUM_DIGITS].into()
}
