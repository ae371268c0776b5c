//! The cluster's certificate authority, and connections that trust it alone.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use contrail_settings::{Secret, TlsFiles};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};

use crate::cluster_file::Host;

/// Certificates are valid from long ago, so that a clock set back breaks no connection.
const VALIDITY: time::Duration = time::Duration::days(3650);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Authority {
    pub certificate: String,
    key: Secret,
}

impl Authority {
    pub(crate) fn generate() -> Result<Authority> {
        let key = generate_key()?;
        let certificate = Authority::parameters().self_signed(&key)?.pem();
        Ok(Authority { certificate, key: Secret::new(key.serialize_pem()) })
    }

    /// A certificate and its key, good for the host as a server and as a client.
    pub(crate) fn issue(&self, host: &Host) -> Result<(String, Secret)> {
        let mut parameters = named(&host.name);
        let names = [host.certified_address()].into_iter().chain(host.alias.clone());
        parameters.subject_alt_names =
            CertificateParams::new(Vec::from_iter(names))?.subject_alt_names;
        parameters.use_authority_key_identifier_extension = true;
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let issuer = Issuer::new(Authority::parameters(), KeyPair::from_pem(self.key.reveal())?);
        let key = generate_key()?;
        Ok((parameters.signed_by(&key, &issuer)?.pem(), Secret::new(key.serialize_pem())))
    }

    fn parameters() -> CertificateParams {
        let mut parameters = named("Contrail cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters
    }
}

/// The library's default is P-384. A query opens hundreds of connections, and with that curve their
/// handshakes were its largest cost at admission.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn named(name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, name);
    parameters.not_after = time::OffsetDateTime::now_utc() + VALIDITY;
    parameters
}

/// An HTTPS client that shows our certificate, and gives up on a request after `limit`.
pub(crate) fn https_client(files: &TlsFiles, limit: Duration) -> Result<reqwest::blocking::Client> {
    let tls = Arc::unwrap_or_clone(mutual(files)?.1);
    let builder = reqwest::blocking::Client::builder().tls_backend_preconfigured(tls);
    Ok(builder.no_proxy().timeout(limit).build()?)
}

/// Both ends of a connection on which each side must show a certificate of the cluster.
pub(crate) fn mutual(files: &TlsFiles) -> Result<(Arc<ServerConfig>, Arc<ClientConfig>)> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(&files.ca)?);
    let roots = Arc::new(roots);
    let chain = certificates(&files.certificate)?;
    let key = PrivateKeyDer::from_pem_file(&files.key)?;
    let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
    let server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(verifier.build()?)
        .with_single_cert(chain.clone(), key.clone_key())?;
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key)?;
    Ok((Arc::new(server), Arc::new(client)))
}

fn certificates(path: &std::path::Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))
}
