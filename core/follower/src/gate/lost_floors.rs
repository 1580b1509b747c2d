//! Decides whether a token's floor may stand for a lost write.
//!
//! A [floor](liana_model::token) names no shard, so it cannot be checked. The token's exact entries are its *witnesses*:
//! if one of them is lost, the floor counts as lost too, on every shard that it covers.
//!
//! A follower may not have followed a witness's shard far enough to judge it. That matters only if the floor's shard may
//! have gone back to old disks since the witness was written. The read then waits for the witness's stream.

use liana_model::gaps::{Fate, VersionGaps};
use liana_model::token::{Entry, MAX_EXACT, Token};
use liana_model::{ShardId, Version};

/// What a follower knows of a token's exact entries. The default is that all of them are settled.
#[derive(Clone, Copy, Default)]
pub struct Witnesses {
    has_lost: bool,
    oldest_unknown: Option<Version>,
}

impl Witnesses {
    pub fn judge(entries: &[Entry], fate_of: impl Fn(&Entry) -> Fate) -> Witnesses {
        let mut witnesses = Witnesses::default();
        for entry in entries {
            match fate_of(entry) {
                Fate::Settled => {}
                Fate::Lost => witnesses.has_lost = true,
                Fate::Unknown => {
                    let oldest = witnesses.oldest_unknown.get_or_insert(entry.version);
                    *oldest = entry.version.min(*oldest);
                }
            }
        }
        witnesses
    }

    /// The entries by which a read of the shard is judged later: its own, and the others that are unsettled now. Joined tokens
    /// may have hundreds of those, so it keeps as many as one token has.
    pub fn to_keep(token: &Token, shard: ShardId, fate_of: impl Fn(&Entry) -> Fate) -> Vec<Entry> {
        let others = token.witnesses().iter().filter(|entry| entry.shard() != Some(shard));
        let fate_of = &fate_of;
        let with_fate = |fate| others.clone().filter(move |entry| fate_of(entry) == fate);
        let unsettled = with_fate(Fate::Lost).chain(with_fate(Fate::Unknown)).take(MAX_EXACT);
        token.entries_of(shard).iter().chain(unsettled).copied().collect()
    }

    /// What may have become of the writes that the floor stands for, on the shard with these gaps.
    #[inline]
    pub(super) fn fate_of(self, floor: Version, gaps: &VersionGaps) -> Fate {
        fail::fail_point!("floor-ignores-lost-entry", |_| Fate::Settled);
        if self.has_lost && floor > 0 {
            return Fate::Lost;
        }
        fail::fail_point!("floor-awaits-no-witness", |_| Fate::Settled);
        match self.oldest_unknown {
            Some(witness) if gaps.has_restart_between(floor, witness) => Fate::Unknown,
            _ => Fate::Settled,
        }
    }
}
