//! One S3 gateway. It keeps nothing on its disk.

use std::time::Duration;

use anyhow::{Result, ensure};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};

use super::{BUCKET, GATEWAY, REGION, STORE_USER, Setup};
use crate::cluster_file::Port;
use crate::process::Process;
use crate::supervisor::{Ended, Supervisor};
use crate::tls;

const REQUEST_LIMIT: Duration = Duration::from_secs(10);
const SIGNATURE_LIFETIME: Duration = Duration::from_secs(600);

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
    daemon.serve()
}

/// Succeeds once the gateway serves the bucket, which it makes if it is the first.
fn ensure_bucket(process: &Process, client: &reqwest::blocking::Client) -> Result<()> {
    let url = process.host().url(Port::Gateway).parse()?;
    let bucket = Bucket::new(url, UrlStyle::Path, BUCKET, REGION)?;
    let credentials = Credentials::new(STORE_USER, process.config.identity.store_key.reveal());
    let head = bucket.head_bucket(Some(&credentials)).sign(SIGNATURE_LIFETIME);
    let mut status = client.head(head).send().map_err(reqwest::Error::without_url)?.status();
    if status == 404 {
        let create = bucket.create_bucket(&credentials).sign(SIGNATURE_LIFETIME);
        status = client.put(create).body("").send().map_err(reqwest::Error::without_url)?.status();
    }
    ensure!(status.is_success(), "the gateway answers {status}");
    Ok(())
}
