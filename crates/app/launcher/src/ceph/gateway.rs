//! One S3 gateway. It keeps nothing on its disk.

use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::StatusCode;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use super::{BUCKET, GATEWAY, REGION, STORE_USER, Setup};
use crate::cluster_file::{Host, Port};
use crate::process::{Process, State};
use crate::supervisor::{Ended, Supervisor};
use crate::tls;

const PROBE_PERIOD: Duration = Duration::from_secs(3);
const REQUEST_LIMIT: Duration = Duration::from_secs(10);
pub(super) const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);

pub(crate) fn supervise(supervisor: &Supervisor) -> Ended {
    let process = &supervisor.process;
    let setup = supervisor.wait_for("the monitors' addresses", || Setup::write(process))?;
    supervisor.wait_for("the store to be prepared", || setup.connect(GATEWAY).map(drop))?;
    let files = process.config.tls_files();
    let mut command = setup.daemon("radosgw");
    command.args(["--name", GATEWAY]).arg("--rgw-data").arg(process.data());
    // The option is split at spaces, so the paths start from the run folder, where the daemon does.
    let inside = |path: &std::path::Path| -> Result<String> {
        Ok(format!("../../{}", path.strip_prefix(&process.config.folder)?.display()))
    };
    command.arg(format!(
        "--rgw-frontends=beast ssl_endpoint={} ssl_certificate={} ssl_private_key={} tcp_nodelay=1",
        process.host().listen(Port::Gateway),
        inside(&files.certificate)?,
        inside(&files.key)?,
    ));
    let client = tls::https_client(&files, REQUEST_LIMIT)?;
    let mut daemon = supervisor.spawn(command)?;
    daemon.wait_until(|| ensure_bucket(process, &client))?;
    supervisor.report(State::Ready, "");
    let successes = begin_probing(process.clone(), client);
    loop {
        daemon.watch()?;
        if successes.try_iter().any(|has_succeeded| has_succeeded) {
            supervisor.report(State::Ready, "");
        }
    }
}

/// Goes on until the result is dropped. Nobody waits for the thread, which may wait for the store.
fn begin_probing(process: Process, client: reqwest::blocking::Client) -> Receiver<bool> {
    let (sender, outcomes) = mpsc::channel();
    std::thread::spawn(move || {
        while sender.send(ask_for_bucket(&process, &client).is_ok_and(|it| it.is_success())).is_ok()
        {
            std::thread::sleep(PROBE_PERIOD);
        }
    });
    outcomes
}

/// Succeeds once the gateway serves the bucket, which it makes if it is the first.
pub(crate) fn ensure_bucket(process: &Process, client: &reqwest::blocking::Client) -> Result<()> {
    let mut status = ask_for_bucket(process, client)?;
    if status == 404 {
        let (bucket, credentials) = bucket_and_key(process)?;
        let create = bucket.create_bucket(&credentials).sign(SIGNATURE_LIFETIME);
        status = client.put(create).body("").send().map_err(reqwest::Error::without_url)?.status();
    }
    ensure!(status.is_success(), "the gateway answers {status}");
    Ok(())
}

/// The gateway reads the bucket's index for its answer.
fn ask_for_bucket(process: &Process, client: &reqwest::blocking::Client) -> Result<StatusCode> {
    let (bucket, credentials) = bucket_and_key(process)?;
    let head = bucket.head_bucket(Some(&credentials)).sign(SIGNATURE_LIFETIME);
    Ok(client.head(head).send().map_err(reqwest::Error::without_url)?.status())
}

fn bucket_and_key(process: &Process) -> Result<(Bucket, Credentials)> {
    let credentials = Credentials::new(STORE_USER, process.config.identity.store_key.reveal());
    Ok((bucket_on(process.host())?, credentials))
}

pub(super) fn bucket_on(gateway: &Host) -> Result<Bucket> {
    Ok(Bucket::new(gateway.url(Port::Gateway).parse()?, UrlStyle::Path, BUCKET, REGION)?)
}
