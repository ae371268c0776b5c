//! `contrail cluster`, which the launcher carries out.

pub(crate) use contrail_launcher::command::Arguments;
use contrail_launcher::command::{self, is_bad_input};

use crate::exit;

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let outcome = tokio::task::spawn_blocking(|| command::run(arguments)).await?;
    outcome.map_err(|error| if is_bad_input(&error) { exit::bad_input(error) } else { error })
}
