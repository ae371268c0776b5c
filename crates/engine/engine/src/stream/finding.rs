//! What a merge sends to its stream's director.
//!
//! The scheduler takes a task's text to be the same in every attempt, and lets a second attempt go on from the byte that
//! the first had reached. But this finding names objects of its own attempt. So it carries its hash.

use contrail_scheduler::Failure;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HashedFinding {
    hash: [u8; 32],
    encoded: Vec<u8>,
}

impl HashedFinding {
    pub(crate) fn of(finding: &impl Serialize) -> HashedFinding {
        let encoded = postcard::to_stdvec(finding).expect("it has only plain fields");
        HashedFinding { hash: blake3::hash(&encoded).into(), encoded }
    }

    /// A failure says nothing against the graph, so the stream goes on from its tip.
    pub(super) fn decode<T: DeserializeOwned>(&self) -> Result<T, Failure> {
        if blake3::hash(&self.encoded) != self.hash {
            return Err(Failure::Crashed("a finding has parts of two attempts".into()));
        }
        postcard::from_bytes(&self.encoded).map_err(|error| Failure::Crashed(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finding_that_is_joined_from_two_attempts_is_one_of_them_or_is_refused() {
        let attempts = ["aaaa", "bbbb", "longer"].map(|folder| vec![folder.to_owned(); 3]);
        let [first, others @ ..] =
            attempts.each_ref().map(|it| postcard::to_stdvec(&HashedFinding::of(it)).unwrap());
        for second in others {
            let found = Vec::from_iter((0..=first.len()).filter_map(|cut| {
                let joined = [&first[..cut], &second[cut..]].concat();
                postcard::from_bytes::<HashedFinding>(&joined).ok()?.decode::<Vec<String>>().ok()
            }));
            assert!(found.len() >= 2, "a whole attempt is refused");
            assert!(found.iter().all(|it| attempts.contains(it)), "{found:?}");
        }
    }
}
