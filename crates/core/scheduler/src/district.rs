//! Which nodes a series prefers, in a form that can be looked up without knowing all of them.
//!
//! The top byte of a node's ID puts it in one of 256 districts, and each series has an order of
//! the districts. So a coordinator needs only the members of the first few, however large the
//! cluster. Every coordinator agrees on the order, and a change of membership hardly moves it, so
//! a later query looks where the summaries are.

use crate::{Member, NodeId, Series};

const DISTRICTS: usize = 256;
/// Twice what a query can use leaves a choice of workers, and spares to replace them.
const CORES_SURVEYED_PER_CORE_USED: u64 = 2;

/// The members that a coordinator must know of: those of the first districts that have `cores`.
#[derive(Clone, Debug)]
pub struct Preference {
    pub districts: Vec<u8>,
    pub cores: u64,
    series: Series,
}

impl NodeId {
    pub fn district(self) -> u8 {
        self.0.to_be_bytes()[0]
    }
}

impl Preference {
    pub fn new(series: Series, cores_per_query: u32) -> Preference {
        let mut lots = [[0; 8]; DISTRICTS];
        hasher(series).finalize_xof().fill(lots.as_flattened_mut());
        let mut districts: Vec<u8> = (0..=u8::MAX).collect();
        districts.sort_by_key(|&district| lots[usize::from(district)]);
        let cores = CORES_SURVEYED_PER_CORE_USED * u64::from(cores_per_query);
        Preference { districts, cores, series }
    }

    /// The most preferred first. Those that one query can use are shuffled, so that series which
    /// share a district do not give its nodes the same places in their passes.
    pub fn rank(&self, members: &[Member]) -> Vec<Member> {
        let mut places = [0; DISTRICTS];
        for (place, &district) in self.districts.iter().enumerate() {
            places[usize::from(district)] = place;
        }
        let mut members = members.to_vec();
        members.sort_by_key(|member| (places[usize::from(member.id.district())], member.id));
        let mut cores = self.cores / CORES_SURVEYED_PER_CORE_USED;
        let is_used = |member: &&Member| {
            let left = cores;
            cores = left.saturating_sub(member.cores.into());
            left > 0
        };
        let used = members.iter().take_while(is_used).count();
        members[..used].sort_by_cached_key(|member| {
            *hasher(self.series).update(&member.id.0.to_le_bytes()).finalize().as_bytes()
        });
        members
    }
}

fn hasher(series: Series) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_keyed(&series.recording);
    hasher.update(&[series.policy as u8]);
    hasher
}
