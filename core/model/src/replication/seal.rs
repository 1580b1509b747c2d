//! Lets a replica recognise a position that it has itself reported, after a restart has made it forget that position.
//!
//! A restarted replica learns from its followers how much of its log was committed, but a follower's key may be stolen.
//! So a leader *seals* each position that it reports with a message authentication code, whose key never leaves its
//! disk. A disk that has lost the key has nothing that a follower could confirm.

use std::fmt;
use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::ShardId;
use crate::cluster::LogPosition;
use crate::history::ShardPosition;

/// The secret of one leader's disk.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 16]);

/// A position, with the proof that a leader's replica had applied it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedPosition {
    /// What the replica reported.
    pub position: ShardPosition,
    /// When the position's entry was proposed. That tells it from another entry of a primary that has gone back in time.
    pub wall_us: u64,
    /// A forger must ask the leader about each guess, so 64 bits are plenty.
    pub seal: [u8; 8],
}

impl SealKey {
    /// Seals a position of the shard.
    pub fn seal(&self, shard: ShardId, position: ShardPosition, wall_us: u64) -> SealedPosition {
        let ShardPosition { history, nonce, entry: LogPosition { term, index }, version } = position;
        let mut hasher = SipHasher24::new_with_key(&self.0);
        for number in [shard.into(), history.0, nonce.into(), term, index, version, wall_us] {
            hasher.write(&number.to_le_bytes());
        }
        SealedPosition { position, wall_us, seal: hasher.finish().to_le_bytes() }
    }

    /// Whether this key made the seal, for that position of that shard.
    pub fn has_sealed(&self, shard: ShardId, sealed: &SealedPosition) -> bool {
        self.seal(shard, sealed.position, sealed.wall_us) == *sealed
    }
}

/// Keeps the secret out of logs.
impl fmt::Debug for SealKey {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("SealKey").finish_non_exhaustive()
    }
}

/// Stands in, for this experiment, for a secret that only the leaders' key files would hold, and that no loss of disks can take.
pub const WITNESS_KEY: SealKey = SealKey([7; 16]);
