//! The `ca_certificate` of a settings file.

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

/// Returns the PEM text without the indentation that people give it in a TOML file.
///
/// TLS libraries take text that has no certificate for an empty list of authorities, and then refuse
/// every server with an error that names no cause. So such text is refused here.
pub(crate) fn parse(text: &str) -> Result<String, String> {
    // A certificate that is pasted from a file of Windows may bring its byte order mark along.
    let text = text.replace('\u{feff}', "");
    let pem = String::from_iter(text.trim().lines().flat_map(|line| [line.trim(), "\n"]));
    let mut authorities = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        let added = certificate.is_ok_and(|it| authorities.add(it).is_ok());
        if !added {
            return Err("`ca_certificate` has a damaged certificate; copy its text again".into());
        }
    }
    if authorities.is_empty() {
        return Err("`ca_certificate` must hold the certificate's own text, and not a path. \
                    Paste its lines between triple quotes, from `-----BEGIN CERTIFICATE-----` on"
            .into());
    }
    Ok(pem)
}
