//! Session tokens: which writes a reader must see.
//!
//! A token lists a version for each shard that was written lately. Older ones are folded into one
//! *floor* for each region, which stands for every shard first homed there. As text, it is
//! `base64url(checksum, entries)`, and the checksum is salted with the cluster's id.

use base64_simd::{AsOut, URL_SAFE_NO_PAD};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::Topology;
use crate::{RegionId, ShardId, Version};

const MAX_TEXT: usize = 1024;
const MAX_JOINED: usize = 16 << 10;
/// With a floor for each of 32 regions as well, a token stays within [`MAX_TEXT`].
const MAX_EXACT: usize = 24;
/// A write this much older than the token's newest of the same home has long reached every healthy copy. Another
/// home's clock may be minutes ahead, and a fresh write that became a floor would send its reads across the WAN.
const FOLD_AFTER_US: u64 = 60_000_000;
const CHECKSUM: usize = 6;
const ENTRY: usize = 10;
/// Marks an entry as a floor; shards are numbered far below it.
const FLOOR: u16 = 0x8000;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidToken {
    #[error("the session token is garbled, or is another cluster's")]
    Garbled,
    #[error("joined session tokens take at most 16 KiB; pass them to a write to get a short one")]
    TooLong,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    /// Sorted by place: a shard, or [`FLOOR`] plus a region.
    entries: SmallVec<[(u16, Version); 4]>,
}

impl Token {
    pub fn parse(text: &[u8], topology: &Topology) -> Result<Token, InvalidToken> {
        if text.len() > MAX_JOINED {
            return Err(InvalidToken::TooLong);
        }
        let mut token = Token::default();
        // Nearly every token is a single one, and searching it for dots would cost as much as decoding it.
        if token.absorb(text, topology).is_some() {
            return Ok(token);
        }
        for part in text.split(|&byte| byte == b'.').filter(|part| !part.is_empty()) {
            token.absorb(part, topology).ok_or(InvalidToken::Garbled)?;
        }
        Ok(token)
    }

    fn absorb(&mut self, part: &[u8], topology: &Topology) -> Option<()> {
        let mut buffer = [0; MAX_TEXT / 4 * 3];
        let part = Some(part).filter(|part| part.len() <= MAX_TEXT)?;
        let (sum, body) = URL_SAFE_NO_PAD.decode(part, buffer[..].as_out()).ok()?.split_first_chunk()?;
        let (entries, []) = body.as_chunks::<ENTRY>() else { return None };
        if *sum != checksum(body, topology) {
            return None;
        }
        self.entries.reserve(entries.len());
        for [low, high, version @ ..] in entries {
            self.raise(u16::from_le_bytes([*low, *high]), Version::from_le_bytes(*version));
        }
        Some(())
    }

    pub fn cover(&mut self, shard: ShardId, version: Version) {
        self.raise(shard, version);
    }

    /// The shard has committed this version, so a copy's watermark will come to it.
    pub fn exact(&self, shard: ShardId) -> Version {
        self.at(shard)
    }

    /// No covered write to a shard of this home is above its floor. But the floor may come from a
    /// shard whose clock runs ahead, so a watermark need not come to it soon.
    pub fn floor(&self, home: RegionId) -> Version {
        self.at(FLOOR + u16::from(home))
    }

    pub fn encode(mut self, topology: &Topology) -> String {
        self.fold(topology);
        let mut bytes = vec![0; CHECKSUM];
        for (place, version) in self.entries {
            bytes.extend_from_slice(&place.to_le_bytes());
            bytes.extend_from_slice(&version.to_le_bytes());
        }
        let sum = checksum(&bytes[CHECKSUM..], topology);
        bytes[..CHECKSUM].copy_from_slice(&sum);
        URL_SAFE_NO_PAD.encode_to_string(bytes)
    }

    fn fold(&mut self, topology: &Topology) {
        let mut exact: Vec<_> = self.entries.iter().copied().filter(|entry| entry.0 < FLOOR).collect();
        exact.sort_unstable_by_key(|&(_, version)| std::cmp::Reverse(version));
        let floors = FLOOR..FLOOR + topology.regions().len() as u16;
        self.entries.retain(|entry| floors.contains(&entry.0));
        for (rank, &(shard, version)) in exact.iter().enumerate() {
            let home = topology.first_home(shard);
            let newest = exact.iter().find(|other| topology.first_home(other.0) == home);
            let old = rank >= MAX_EXACT || newest.is_some_and(|newest| newest.1 - version > FOLD_AFTER_US);
            self.raise(if old { FLOOR + u16::from(home) } else { shard }, version);
        }
    }

    fn at(&self, place: u16) -> Version {
        self.entries.binary_search_by_key(&place, |entry| entry.0).map_or(0, |at| self.entries[at].1)
    }

    fn raise(&mut self, place: u16, version: Version) {
        // A token's text is in order, so this is all that parsing one needs.
        if self.entries.last().is_none_or(|last| last.0 < place) {
            return self.entries.push((place, version));
        }
        match self.entries.binary_search_by_key(&place, |entry| entry.0) {
            Ok(at) => self.entries[at].1 = self.entries[at].1.max(version),
            Err(at) => self.entries.insert(at, (place, version)),
        }
    }
}

fn checksum(body: &[u8], topology: &Topology) -> [u8; CHECKSUM] {
    let [sum @ .., _, _] = xxh3_64_with_seed(body, topology.salt()).to_le_bytes();
    sum
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::cluster::{ClusterSpec, Survive};

    fn cluster(id: &str) -> Topology {
        let spec = ClusterSpec::uniform(32, 1, 1, Survive::Region);
        Topology::new(ClusterSpec { id: id.into(), shards: 4096, ..spec }).unwrap()
    }

    #[test]
    fn another_clusters_token_is_refused() {
        let mut token = Token::default();
        token.cover(3, 70);
        let text = token.encode(&cluster("ours"));
        assert_eq!(Token::parse(text.as_bytes(), &cluster("ours")).unwrap().exact(3), 70);
        assert_eq!(Token::parse(text.as_bytes(), &cluster("theirs")), Err(InvalidToken::Garbled));
    }

    #[test]
    fn one_regions_fast_clock_does_not_make_anothers_writes_look_old() {
        let (topology, mut token) = (&cluster("ours"), Token::default());
        let homed = |home| (0..4096).filter(move |&shard| topology.first_home(shard) == home);
        homed(0).take(3).for_each(|shard| token.cover(shard, 5 * FOLD_AFTER_US));
        homed(1).take(3).for_each(|shard| token.cover(shard, 7));
        assert_eq!(Token::parse(token.encode(topology).as_bytes(), topology).unwrap().floor(1), 0);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]
        #[test]
        fn a_token_stays_short_and_forgets_no_write(
            writes in prop::collection::vec((0..4096u16, 1..200_000_000u64), 1..400),
        ) {
            let (topology, mut text) = (cluster("ours"), String::new());
            for &(shard, version) in &writes {
                let mut token = Token::parse(text.as_bytes(), &topology).unwrap();
                token.cover(shard, version);
                text = token.encode(&topology);
                prop_assert!(text.len() <= 1024);
            }
            let token = Token::parse(text.as_bytes(), &topology).unwrap();
            for (shard, version) in writes {
                prop_assert!(token.exact(shard).max(token.floor(topology.first_home(shard))) >= version);
            }
        }
    }
}
