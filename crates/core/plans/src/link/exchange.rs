//! How many tasks pass something to each of many others.
//!
//! With an item for each pair, a full-size link would make half a million small reads for each exchange. So neighbouring
//! tasks form *groups*, and a step in between *gathers* all that one group has for one reader, or is to get from one
//! writer, into a *parcel*. No count of requests, objects or entries of an order then grows as epochs times shards.

use std::ops::Range;

use crate::{
    WorkError,
    execute::malformed,
    tuning::{GROUP_MEMBERS_MIN, GROUPS_MAX},
};

/// Divides so many tasks evenly.
#[derive(Clone, Copy, Debug)]
pub(super) struct Groups(pub(super) usize);

impl Groups {
    pub(super) fn count(self) -> usize {
        self.0.div_ceil(GROUP_MEMBERS_MIN).min(GROUPS_MAX)
    }

    pub(super) fn members(self, group: usize) -> Range<usize> {
        group * self.0 / self.count()..(group + 1) * self.0 / self.count()
    }

    pub(super) fn of(self, member: usize) -> usize {
        ((member + 1) * self.count() - 1) / self.0
    }
}

/// The parcel's blob or item has a checksum, so its parts need none.
pub(super) fn parcel(parts: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let room = parts.iter().map(|part| size_of::<u64>() + part.as_ref().len()).sum();
    let mut parcel = Vec::with_capacity(room);
    for part in parts.iter().map(AsRef::as_ref) {
        parcel.extend((part.len() as u64).to_le_bytes());
        parcel.extend_from_slice(part);
    }
    parcel
}

/// The parts of one parcel after another.
pub(super) fn parts_of<'a>(parcels: &[&'a [u8]]) -> Result<Vec<&'a [u8]>, WorkError> {
    let mut parts = Vec::new();
    for mut rest in parcels.iter().copied() {
        while !rest.is_empty() {
            let (len, after) = rest.split_first_chunk().ok_or_else(malformed)?;
            let part;
            (part, rest) =
                after.split_at_checked(u64::from_le_bytes(*len) as usize).ok_or_else(malformed)?;
            parts.push(part);
        }
    }
    Ok(parts)
}

/// Returns a parcel with the first part of each of these, one with their second parts, and so on.
pub(super) fn gather(parcels: &[&[u8]]) -> Result<Vec<Vec<u8>>, WorkError> {
    let rows = parcels.iter().map(|it| parts_of(&[it])).collect::<Result<Vec<_>, _>>()?;
    let width = rows.first().map_or(0, Vec::len);
    if rows.iter().any(|row| row.len() != width) {
        return Err(malformed());
    }
    let column = |at: usize| parcel(&Vec::from_iter(rows.iter().map(|row| row[at])));
    Ok((0..width).map(column).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_task_is_a_member_of_its_group() {
        for groups in (0..600).chain([3520, 1 << 15]).map(Groups) {
            let members = |group| groups.members(group).map(move |member| (member, group));
            let expected = (0..groups.0).map(|member| (member, groups.of(member)));
            assert!((0..groups.count()).flat_map(members).eq(expected), "{groups:?}");
        }
    }

    #[test]
    fn gathering_swaps_writers_and_readers_and_refuses_uneven_parcels() {
        let [one, other] = [["a", ""], ["bc", "d"]].map(|parts| parcel(&parts));
        let gathered = gather(&[&one, &other]).unwrap();
        assert_eq!(gathered, [parcel(&["a", "bc"]), parcel(&["", "d"])]);
        assert!(gather(&[&one, &parcel(&["a"])]).is_err());
        assert!(gather(&[&other[..other.len() - 1]]).is_err());
    }
}
