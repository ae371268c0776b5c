//! Certificates and keys. No listener has a plain-text mode, on loopback or elsewhere.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use contrail_etcd::Credentials;
use contrail_settings::TlsFiles;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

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

/// Clients prove who they are with a token, so they are not asked for a certificate.
pub(crate) fn api_acceptor(credentials: &Credentials) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_slice_iter(&credentials.certificate)
        .collect::<Result<_, _>>()
        .context("the node's certificate is not valid PEM")?;
    let key = PrivateKeyDer::from_pem_slice(&credentials.key)
        .context("the node's key is not valid PEM")?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the node's certificate and key are not usable together")?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}
