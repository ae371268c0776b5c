//! Progress bars. They draw on standard error, and only when that is a terminal.

use std::{
    sync::{LazyLock, Mutex},
    time::Duration,
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle, WeakProgressBar};
use tokio::sync::{mpsc, oneshot};

const REDRAW_EVERY: Duration = Duration::from_millis(200);
const WRITES_WAITING_MAX: usize = 1 << 16;

/// The bar on the terminal, if there is one.
static SHOWN: Mutex<Option<WeakProgressBar>> = Mutex::new(None);

type Write = Box<dyn FnOnce() + Send>;

/// Leads to the one thread that waits for standard error on a recorder's behalf.
static LATER: LazyLock<mpsc::Sender<Write>> = LazyLock::new(|| {
    let (sender, mut writes) = mpsc::channel::<Write>(WRITES_WAITING_MAX);
    std::thread::spawn(move || {
        std::iter::from_fn(|| writes.blocking_recv()).for_each(|write| write())
    });
    sender
});

/// A bar with the time left, or a spinner if the total is unknown. Dropping it erases it.
pub(crate) fn bar(doing: &'static str, total: Option<u64>) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => {
            (ProgressBar::new(total), "{prefix} {bar:30} {percent:>3}%, {eta} left  {wide_msg}")
        }
        None => (ProgressBar::new_spinner(), "{prefix} {spinner} {elapsed}  {wide_msg}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are well-formed");
    let bar = bar.with_style(style).with_prefix(doing).with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(REDRAW_EVERY);
        *SHOWN.lock().expect("no holder panics") = Some(bar.downgrade());
    }
    bar
}

/// Takes the bar off the terminal while `write` runs, so that the two do not garble each other.
pub(crate) fn aside<T>(write: impl FnOnce() -> T) -> T {
    let shown = SHOWN.lock().expect("no holder panics").as_ref().and_then(WeakProgressBar::upgrade);
    match shown {
        Some(bar) => bar.suspend(write),
        None => write(),
    }
}

/// Has `write` run on another thread, since standard error may block, and no guest or save must wait for
/// it. If too many are waiting, this one is dropped.
pub(crate) fn later(write: impl FnOnce() + Send + 'static) {
    _ = LATER.try_send(Box::new(write));
}

pub(crate) fn say_later(line: String) {
    later(move || aside(|| say!("{line}")));
}

/// Waits for all that was left for [`later`].
pub(crate) async fn catch_up() {
    let (tell, told) = oneshot::channel();
    _ = LATER.send(Box::new(|| _ = tell.send(()))).await;
    _ = told.await;
}
