//! What makes a write with a `ONCE` key take effect once, and in the right place.
//!
//! # Digests
//!
//! A follower hashes the key and the command into a [`Digest`]. That hash is frozen, because it also picks the key
//! shard, and a retry may straddle an upgrade. But it is easy to make two commands, or two keys, collide in it. So the
//! follower also sends a SHA-256 of the key, and a shard files the key under a [`strong_digest`] of both and the operation.
//!
//! # New ids whose key shard has moved
//!
//! Every attempt of an `OBJ.ADD` must meet the first, so all go to one [key shard](crate::cluster::Topology::key_shards).
//! If that shard is no longer homed in the region that was asked for, the follower first sends it a [`Placement`], which
//! proposes a shard that is. The key shard remembers the first proposal in place of a reply, and answers every later
//! attempt with it. The follower then makes the write on that shard, [as if it had another key](Once::after_placement).
//!
//! That attempt may be refused, and the chosen shard may leave too before the next. It then acts as the key shard did, so
//! the placements form a chain. Each shard of the chain either makes the write or places it, whichever comes first in its
//! log, and never both. So all attempts take the same way, and the write is made only at its end. An attempt renews each
//! placement that it passes, so the way lasts as long as the key.
//!
//! If the region has no shard for the id, the placement proposes none. The write is then refused, unless an earlier attempt
//! has been placed or made.
//!
//! A block is placed as a whole, by the coordinator that it has while all of its new ids are on their key shards. If
//! that has delegated the block, the whole chain of placements lies on the delegate.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

pub use super::operation::Placement;
use super::operation::{Digest, Operation};
use crate::Millis;
use crate::format::Format;

/// It is a byte shorter than a digest, so that an optional [`Once`] takes no padding in a message.
pub type KeyHash = [u8; 15];

/// A client's write, with what makes it safe to retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// What to write.
    pub operation: Operation,
    /// Set if the write has a `ONCE` key, so that it takes effect at most once.
    #[serde(serialize_with = "EncodedOnce::write", deserialize_with = "EncodedOnce::read")]
    pub once: Option<Once>,
    /// The write is refused once the shard's [age](crate::Watermark::age) has passed this. Otherwise a retry that was
    /// delayed for long enough would arrive after its `ONCE` key had been forgotten.
    pub expires: Millis,
}

/// What recognizes the attempts of a write with a `ONCE` key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Once {
    /// The frozen hash of the key and the command.
    pub digest: Digest,
    /// The [`secure_hash`] of the key, and of what else the command has besides its operation. It is sent from
    /// [`Format::SAFEGUARDS`](crate::format::Format::SAFEGUARDS) on.
    pub key_hash: Option<KeyHash>,
}

impl Once {
    /// What recognizes the attempts that have followed one more placement. A chain of placements may return to a shard
    /// that it has passed, and must not meet its own earlier placement there.
    pub fn after_placement(self) -> Once {
        fail::fail_point!("placed-write-keeps-its-key", |_| self);
        Once { digest: secure_hash(&(self.digest, self.key_hash)), ..self }
    }
}

/// An optional [`Once`] as it is stored and sent. The first two variants have the encoding of an `Option<Digest>`.
#[derive(Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of `Once`")]
pub enum EncodedOnce {
    None,
    Some(Digest),
    WithKeyHash(Digest, KeyHash),
}

impl EncodedOnce {
    pub(crate) fn write<S: Serializer>(once: &Option<Once>, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match *once {
            None => EncodedOnce::None,
            Some(Once { digest, key_hash: None }) => EncodedOnce::Some(digest),
            Some(Once { digest, key_hash: Some(hash) }) => EncodedOnce::WithKeyHash(digest, hash),
        };
        encoded.serialize(serializer)
    }

    pub(crate) fn read<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Option<Once>, D::Error> {
        Ok(match EncodedOnce::deserialize(deserializer)? {
            EncodedOnce::None => None,
            EncodedOnce::Some(digest) => Some(Once { digest, key_hash: None }),
            EncodedOnce::WithKeyHash(digest, hash) => Some(Once { digest, key_hash: Some(hash) }),
        })
    }
}

impl Write {
    /// Whether a shard of this format must turn the write away, because its follower has yet to hear of that format. The
    /// shard could not tell whether another follower has made the write.
    pub fn lacks_key_hash(&self, format: Format) -> bool {
        !format.has_old_rules() && self.once.is_some_and(|once| once.key_hash.is_none())
    }
}

/// The digest under which a shard files a write's key.
pub fn strong_digest(once: Once, operation: &Operation) -> Digest {
    if let Operation::Place(placement) = operation {
        return placement.key;
    }
    secure_hash(&(once.digest, once.key_hash, operation))
}

/// A hash in which nobody can make two values collide.
pub fn secure_hash<const BYTES: usize>(value: &impl Serialize) -> [u8; BYTES] {
    let hasher = postcard::to_io(value, Sha256::new()).expect("a part of a command always encodes");
    *hasher.finalize().first_chunk().expect("SHA-256 is longer than a digest")
}
