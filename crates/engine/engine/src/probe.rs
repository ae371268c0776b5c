//! Finds out whether this machine's executors can run, with one that is given no guest.

use std::{sync::Arc, time::Duration};

use contrail_executor::Executor;
use contrail_scheduler::{TICK, tuning::PROBE_LASTS};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    driver::Driver,
    protocol::{FromExecutor, ToExecutor, frame, parse},
    stalls::FIRST_LIMIT_TICKS,
    task::EXIT_TIMEOUT,
};

const ANSWER_TIMEOUT: Duration = TICK.saturating_mul(FIRST_LIMIT_TICKS);

pub(crate) async fn run(driver: Arc<Driver>) {
    let has_passed = match driver.config.launcher.spawn(ANSWER_TIMEOUT).await {
        Ok(executor) => {
            let has_passed = keeps_answering(&executor, &driver).await;
            executor.kill();
            _ = timeout(EXIT_TIMEOUT, executor.exit()).await;
            has_passed
        }
        Err(_) => false,
    };
    driver.with_peer(|peer| {
        if peer.is_sick() == has_passed {
            tracing::warn!(
                is_sick = !has_passed,
                "the health of this node's executors has changed"
            );
        }
        peer.probe_ended(has_passed);
    });
}

async fn keeps_answering(executor: &Executor, driver: &Driver) -> bool {
    let end = Instant::now() + PROBE_LASTS;
    while Instant::now() < end && !driver.is_shutting_down() {
        if timeout(ANSWER_TIMEOUT, echo(executor)).await != Ok(Some(())) {
            return false;
        }
        sleep(TICK).await;
    }
    true
}

async fn echo(executor: &Executor) -> Option<()> {
    executor.send(frame(&ToExecutor::Echo, &[], None)).await.ok()?;
    let (answer, _) = parse(&executor.receive().await?.bytes)?;
    matches!(answer, FromExecutor::Echo).then_some(())
}
