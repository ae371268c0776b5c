//! Lets one supervisor at a time change who is held up, and who may join.
//!
//! The monitors have no conditional write. So each claims the turn under a key of its own, and then
//! looks for other claims. Of several, the one with the first name stays, and the rest withdraw.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::Session;
use super::keys::Folder;
use crate::supervisor::POLL;

const CLAIMS: Folder = Folder("contrail/storage/turn/");
/// A claim that has stood for this long is that of a dead supervisor.
const CLAIM_LIFETIME: Duration = Duration::from_secs(20);
/// The holder sends no command after this. The rest of the lifetime is for one to arrive.
const TURN_LIMIT: Duration = Duration::from_secs(12);
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Turns {
    /// When each claim was first seen.
    seen: BTreeMap<String, Instant>,
}

/// Dropping it ends the turn.
pub(super) struct Turn<'a> {
    session: &'a Session,
    claim: String,
    claimed: Instant,
}

impl Turns {
    /// `None` if it is another's turn.
    pub(super) fn take<'a>(&mut self, session: &'a Session, by: &str) -> Result<Option<Turn<'a>>> {
        if !self.claims(session, by, "")?.is_empty() {
            return Ok(None);
        }
        let claim = format!("{by}/{}", uuid::Uuid::new_v4());
        let turn = Turn { session, claim, claimed: Instant::now() };
        CLAIMS.put(session, &turn.claim, &())?;
        let claimed = Instant::now();
        loop {
            match self.claims(session, by, &turn.claim)?.first() {
                None => return Ok(Some(turn)),
                Some(first) if *first < turn.claim => return Ok(None),
                Some(_) if claimed.elapsed() > WITHDRAWAL_PATIENCE => return Ok(None),
                Some(_) => thread::sleep(POLL),
            }
        }
    }

    /// The claims but `own`, in order. Removes the dead, and those that `by` has left behind.
    fn claims(&mut self, session: &Session, by: &str, own: &str) -> Result<Vec<String>> {
        let mut claims: BTreeMap<String, ()> = CLAIMS.read(session)?;
        claims.remove(own);
        self.seen.retain(|claim, _| claims.contains_key(claim));
        let mut living = Vec::new();
        for claim in claims.into_keys() {
            let seen = self.seen.entry(claim.clone()).or_insert_with(Instant::now);
            let is_left_behind = claim.rsplit_once('/').is_some_and(|(name, _)| name == by);
            if is_left_behind || seen.elapsed() > CLAIM_LIFETIME {
                CLAIMS.remove(session, &claim)?;
            } else {
                living.push(claim);
            }
        }
        Ok(living)
    }
}

impl Turn<'_> {
    /// The session for the next command. It fails once the turn may have passed to another.
    pub(super) fn session(&self) -> Result<&Session> {
        ensure!(self.claimed.elapsed() < TURN_LIMIT, "the monitors are slow");
        Ok(self.session)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // If this fails, the claim is removed as left behind, or as dead.
        let _ = CLAIMS.remove(self.session, &self.claim);
    }
}
