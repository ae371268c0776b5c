use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::{Error, Secret, authority};

/// `client.toml`: all that a user needs to reach a cluster, in one file that can be handed over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSettings {
    /// The nodes' API addresses, such as `https://alpha:7400`. Any one of them serves.
    pub nodes: Vec<String>,
    /// `contrail login` fills it in, where the cluster has sign-on.
    #[serde(default)]
    pub token: Secret,
    /// The authority that signed the nodes' certificates, as PEM text.
    pub ca_certificate: String,
}

impl ClientSettings {
    pub fn load(path: &Path) -> Result<ClientSettings, Error> {
        let mut settings: ClientSettings = crate::read(path)?;
        if settings.nodes.is_empty() {
            return Err(Error::new(path, "`nodes` lists no address"));
        }
        settings.ca_certificate = authority::parse(&settings.ca_certificate)
            .map_err(|problem| Error::new(path, problem))?;
        Ok(settings)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(authority: &str) -> Result<String, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("nodes = ['https://alpha']\nca_certificate = '''\n{authority}'''");
        std::fs::write(&file, text).unwrap();
        ClientSettings::load(file.path()).map(|it| it.ca_certificate).map_err(|it| it.to_string())
    }

    fn certificate() -> String {
        rcgen::generate_simple_self_signed(["alpha".into()]).unwrap().cert.pem()
    }

    #[test]
    fn an_authority_may_be_indented_or_have_the_line_ends_of_windows() {
        let both = certificate() + &certificate();
        let indented = |by: &str| String::from_iter(both.lines().flat_map(|line| [by, line, "\n"]));
        for text in [both.clone(), indented("    "), indented("\t"), both.replace('\n', " \r\n")] {
            assert_eq!(load(&text), Ok(both.clone()));
        }
        assert_eq!(load(&format!("\u{feff}{both}")), Ok(both));
    }

    #[test]
    fn an_authority_that_is_no_certificate_is_refused_by_its_key() {
        let whole = certificate();
        let line = whole.lines().nth(2).unwrap();
        let (lacking_a_line, on_one_line) = (whole.replace(line, ""), whole.replace('\n', " "));
        for text in ["/etc/contrail/ca.pem", "", &whole[..200], &lacking_a_line, &on_one_line] {
            let message = load(text).unwrap_err();
            assert!(message.contains("`ca_certificate`"), "{message}");
        }
    }
}
