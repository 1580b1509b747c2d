//! The difference between two encoded cluster configs.
//!
//! A large cluster's config has over 100 kB, and a step of a move changes a few hundred bytes of it. The texts are compared in
//! pieces that end at a closing bracket, so this knows nothing of the config's fields, and a new field needs no change here.

use bytes::Bytes;
use liana_model::Map;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// A delta that describes a longer text is refused. No message could carry so large a config whole.
const MAX_CONFIG_BYTES: usize = 64 << 20;

/// Turns the config of one epoch into a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConfigDelta {
    /// The epoch of the config that it starts from.
    pub base_epoch: u64,
    parts: Vec<Part>,
    /// The hash of the result, which shows whether the receiver had the same text to start from.
    hash: u128,
}

/// Some new bytes, and then a range of the earlier text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Part {
    new: Bytes,
    start: usize,
    length: usize,
}

fn pieces(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| matches!(byte, b'}' | b']'))
}

impl ConfigDelta {
    /// Describes `next` in terms of `base`, which is the config of `base_epoch`.
    pub fn new(base_epoch: u64, base: &[u8], next: &[u8]) -> ConfigDelta {
        let mut starts = Map::<&[u8], Vec<usize>>::default();
        pieces(base).fold(0, |start, piece| {
            starts.entry(piece).or_default().push(start);
            start + piece.len()
        });
        let (mut parts, mut new, mut end) = (Vec::<Part>::new(), Vec::new(), 0);
        for piece in pieces(next) {
            // Many shards have equal pieces. The first that follows the last match is the likeliest to begin a long run.
            let nearest = |it: &Vec<usize>| it[it.partition_point(|&start| start < end).min(it.len() - 1)];
            let Some(start) = starts.get(piece).map(nearest) else {
                new.extend_from_slice(piece);
                continue;
            };
            match parts.last_mut().filter(|_| start == end && new.is_empty()) {
                Some(part) => part.length += piece.len(),
                None => parts.push(Part { new: std::mem::take(&mut new).into(), start, length: piece.len() }),
            }
            end = start + piece.len();
        }
        parts.push(Part { new: new.into(), start: 0, length: 0 });
        ConfigDelta { base_epoch, parts, hash: xxh3_128(next) }
    }

    /// Returns the later text, or `None` if the delta was not made from `base`.
    pub fn apply(&self, base: &[u8]) -> Option<Vec<u8>> {
        let mut text = Vec::new();
        for Part { new, start, length } in &self.parts {
            text.extend_from_slice(new);
            text.extend_from_slice(base.get(*start..)?.get(..*length)?);
            if text.len() > MAX_CONFIG_BYTES {
                return None;
            }
        }
        (xxh3_128(&text) == self.hash).then_some(text)
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;

    #[test]
    fn a_delta_is_as_long_as_the_change_and_fits_no_other_base() {
        let spec =
            ClusterSpec { shards: 1600, copies: 2, ..ClusterSpec::uniform(5, 80, 120, Survive::Region) };
        let first = Topology::new(spec).unwrap();
        let base = first.finalized(first.format()).unwrap();
        let mut spec = base.spec().clone();
        let changes = spec.changes.as_mut().unwrap();
        changes.epoch += 1;
        for shard in [3, 700, 701, 1599] {
            changes.shards[shard].arrived.index = 1234;
            changes.shards[shard].target.voters.swap(0, 1);
        }
        let (base, next) = (base.encode(), Topology::new(spec).unwrap().encode());
        let delta = ConfigDelta::new(1, &base, &next);
        let bytes = postcard::to_stdvec(&delta).unwrap().len();
        assert!(bytes < 1000 && next.len() > 200_000, "{bytes} of {}", next.len());
        assert_eq!(delta.apply(&base), Some(next.clone()));
        for other in [&first.encode()[..], &next, &base[..100], &[]] {
            assert_eq!(delta.apply(other), None);
        }
        assert_eq!(ConfigDelta::new(1, &[], &next).apply(&[]), Some(next));
    }
}
