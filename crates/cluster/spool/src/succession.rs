//! What the spools of one service's recordings pass on to each other.

use std::sync::{Arc, Mutex};

use crate::{Address, Spool};

/// Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Succession(Arc<Mutex<Latest>>);

#[derive(Debug, Default)]
struct Latest {
    address: Option<Address>,
    /// `None` if it could not be made.
    spool: Option<Arc<Spool>>,
}

impl Succession {
    /// A later recording goes to the same cluster and user. If nothing is left of the one before, it also
    /// takes that one's start, so that searches know since when the service has gone unrecorded.
    pub fn next(&self, mut new: Address) -> Address {
        let mut latest = self.0.lock().expect("no holder panics");
        let spool = latest.spool.take();
        if let Some(earlier) = spool.as_ref().and_then(|it| it.address()).or(latest.address.take())
        {
            (new.cluster, new.token_hash, new.user) =
                (earlier.cluster, earlier.token_hash, earlier.user);
            if !spool.is_some_and(|spool| spool.ledger().makes_a_recording()) {
                new.started_unix_milliseconds = earlier.started_unix_milliseconds;
                new.started_uptime = earlier.started_uptime;
            }
        }
        latest.address.insert(new).clone()
    }

    pub fn note_made(&self, spool: Arc<Spool>) {
        self.0.lock().expect("no holder panics").spool = Some(spool);
    }
}

#[cfg(test)]
mod tests {
    use contrail_settings::{ClientSettings, Secret};

    use super::*;
    use crate::Login;

    #[test]
    fn a_recording_whose_predecessor_left_nothing_begins_when_that_did_and_has_its_user() {
        let settings = ClientSettings {
            nodes: Vec::new(),
            token: Secret::new("t"),
            ca_certificate: String::new(),
        };
        let new =
            Address::new(&Login { file: "client.toml".into(), settings }, "day".into(), [].into());
        let first =
            Address { started_unix_milliseconds: 1, user: Some("ada".into()), ..new.clone() };
        let succession = Succession::default();
        assert_eq!(succession.next(first), succession.next(new));
    }
}
