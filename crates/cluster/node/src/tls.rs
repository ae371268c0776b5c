//! Certificates and keys. No listener has a plain-text mode, on loopback or elsewhere.

use std::path::Path;

use anyhow::Context;
use contrail_etcd::Credentials;
use contrail_settings::TlsFiles;

pub(crate) fn read(files: &TlsFiles) -> anyhow::Result<Credentials> {
    let read = |path: &Path| {
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
    };
    Ok(Credentials {
        authority: read(&files.ca)?,
        certificate: read(&files.certificate)?,
        key: read(&files.key)?,
    })
}
