//! Progress bars. They draw on standard error, and only when that is a terminal.

use std::{sync::Mutex, time::Duration};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle, WeakProgressBar};

const REDRAW_EVERY: Duration = Duration::from_millis(200);

/// The bar on the terminal, if there is one.
static SHOWN: Mutex<Option<WeakProgressBar>> = Mutex::new(None);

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
