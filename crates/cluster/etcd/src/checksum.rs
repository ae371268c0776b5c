//! The checksum that follows a value in etcd, and covers its key too.
//!
//! etcd does not check its database file, so a bit that flips there is served as the truth.
//!
//! The checksum is 40 digits in base three, written as tabs, line feeds and carriage returns. Compact
//! JSON never contains those, so a value that an earlier release wrote with no checksum can be told apart.
//! Half of the digits would have to be destroyed before a checksummed value passed for such a one.
//!
//! The first digits are a CRC, which locates one flipped bit, and the rest are a hash, which
//! confirms the correction. That saves a value when the damaged member is the one that the others
//! have copied.

const DIGITS: [u8; 3] = *b"\t\n\r";
const DIGIT_COUNT: usize = 40;
const CRC_DIGIT_COUNT: usize = 21;
const CRC32C_POLYNOMIAL: u32 = 0x82f6_3b78;

/// An answer's index is not JSON, and begins with a BLAKE3 hash of the rest.
const SELF_CHECKED_PREFIX: &str = "/contrail/answers/";
/// Keys that hash in an index of sets, which tells it from an index of text.
pub const INDEX_CONTEXT: &str = "contrail: the index of an answer that is stored as sets";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Integrity {
    Sound,
    /// One bit was wrong, and has been put right.
    Corrected,
    /// The value has no checksum, so only another member's copy can confirm it.
    Unchecked,
    Damaged,
}

/// The bytes that etcd holds for `value`.
pub fn append(key: &[u8], mut value: Vec<u8>) -> Vec<u8> {
    if !is_self_checked(key) {
        value.extend(checksum(key, &value));
    }
    value
}

/// The inverse of [`append`].
pub fn strip(key: &[u8], stored: &[u8]) -> (Vec<u8>, Integrity) {
    if is_self_checked(key) {
        let is_sound = is_sound_index(stored);
        return (stored.to_vec(), if is_sound { Integrity::Sound } else { Integrity::Unchecked });
    }
    let (value, digits) = stored.split_at(stored.len().saturating_sub(DIGIT_COUNT));
    let digit_count = digits.iter().filter(|byte| DIGITS.contains(byte)).count();
    if digit_count < DIGIT_COUNT / 2 {
        return (stored.to_vec(), Integrity::Unchecked);
    }
    let expected = checksum(key, value);
    match DIGIT_COUNT - digits.iter().zip(&expected).filter(|(one, other)| one == other).count() {
        0 => (value.to_vec(), Integrity::Sound),
        1 => (value.to_vec(), Integrity::Corrected),
        _ => match correct_one_bit(key, value, digits) {
            Some(corrected) => (corrected, Integrity::Corrected),
            None => (value.to_vec(), Integrity::Damaged),
        },
    }
}

/// Whether an answer's index agrees with the hash that it begins with. A read does not fail if it does not.
pub fn is_sound_index(index: &[u8]) -> bool {
    index.split_first_chunk::<{ blake3::OUT_LEN }>().is_some_and(|(hash, rest)| {
        blake3::derive_key(INDEX_CONTEXT, rest) == *hash || blake3::hash(rest) == *hash
    })
}

/// Whether no release can have written this value, which is [`Integrity::Unchecked`].
///
/// Damage that takes a value's checksum with it shows only so. All but an answer's index are text.
pub fn is_malformed(key: &[u8], stored: &[u8]) -> bool {
    let is_text = str::from_utf8(stored).is_ok_and(|text| !text.contains('\0'));
    key.starts_with(b"/contrail/") && !stored.is_empty() && (is_self_checked(key) || !is_text)
}

fn is_self_checked(key: &[u8]) -> bool {
    key.starts_with(SELF_CHECKED_PREFIX.as_bytes())
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; DIGIT_COUNT] {
    let mut hash = [0; 8];
    let mut hasher = blake3::Hasher::new();
    hasher.update(&(key.len() as u64).to_le_bytes()).update(key).update(value);
    hasher.finalize_xof().fill(&mut hash);
    let (crc, hash) = (u64::from(crc32c::crc32c(value)), u64::from_le_bytes(hash));
    let digit = |number: u64, place: usize| DIGITS[(number / 3u64.pow(place as u32) % 3) as usize];
    std::array::from_fn(|place| match place.checked_sub(CRC_DIGIT_COUNT) {
        None => digit(crc, place),
        Some(place) => digit(hash, place),
    })
}

/// A flipped bit changes a CRC by an amount that depends only on its distance from the end.
fn correct_one_bit(key: &[u8], value: &[u8], digits: &[u8]) -> Option<Vec<u8>> {
    let stated = digits.get(..CRC_DIGIT_COUNT)?.iter().rev().try_fold(0, |number, digit| {
        Some(number * 3 + DIGITS.iter().position(|known| known == digit)? as u64)
    })?;
    let syndrome = u32::try_from(stated).ok()? ^ crc32c::crc32c(value);
    let one_bit_earlier = |change: &u32| Some((change >> 1) ^ (CRC32C_POLYNOMIAL * (change & 1)));
    let changes = std::iter::successors(Some(CRC32C_POLYNOMIAL), one_bit_earlier);
    let (bit, _) =
        (0..value.len() * 8).rev().zip(changes).find(|&(_, change)| change == syndrome)?;
    let mut corrected = value.to_vec();
    corrected[bit / 8] ^= 1 << (bit % 8);
    (digits == checksum(key, &corrected)).then_some(corrected)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &[u8] = b"/contrail/queries/1";

    fn each_flip(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
        (0..bytes.len() * 8).map(|bit| {
            let mut flipped = bytes.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            flipped
        })
    }

    #[test]
    fn every_flipped_bit_is_corrected_in_a_value_and_noticed_in_a_key() {
        for value in [&b""[..], b"3", br#"{"events":[30002,30009]}"#].map(<[u8]>::to_vec) {
            let stored = append(KEY, value.clone());
            assert_eq!(strip(KEY, &stored), (value.clone(), Integrity::Sound));
            for flipped in each_flip(&stored) {
                assert_eq!(strip(KEY, &flipped), (value.clone(), Integrity::Corrected));
            }
            assert!(each_flip(KEY).all(|key| strip(&key, &stored).1 == Integrity::Damaged));
        }
    }

    #[test]
    fn two_flipped_bits_never_give_another_value() {
        for once in each_flip(&append(KEY, b"[30002]".to_vec())) {
            for (value, integrity) in each_flip(&once).map(|twice| strip(KEY, &twice)) {
                assert!(integrity == Integrity::Damaged || value == b"[30002]");
            }
        }
    }

    #[test]
    fn a_value_without_a_checksum_opens_whole() {
        let spaces = serde_json::to_vec(&format!("\t\n{:40}", "")).unwrap();
        for value in [&b""[..], b"3\n", &spaces] {
            assert_eq!(strip(KEY, value), (value.to_vec(), Integrity::Unchecked));
        }
    }

    #[test]
    fn an_answers_index_of_either_kind_is_told_from_a_damaged_one() {
        let key = b"/contrail/answers/1";
        for hash in [blake3::derive_key(INDEX_CONTEXT, b"rest"), blake3::hash(b"rest").into()] {
            assert_eq!(strip(key, &[&hash[..], b"rest"].concat()).1, Integrity::Sound);
            let damaged = [&hash[..], b"rust"].concat();
            assert!(strip(key, &damaged).1 == Integrity::Unchecked && is_malformed(key, &damaged));
        }
    }

    #[test]
    fn a_checksummed_value_is_still_json() {
        let stored = append(KEY, b"[1,2]".to_vec());
        assert_eq!(serde_json::from_slice::<[u8; 2]>(&stored).unwrap(), [1, 2]);
    }
}
