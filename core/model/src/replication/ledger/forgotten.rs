//! What the blocks that a ledger has forgotten need of other shards.

use std::collections::VecDeque;

use crate::{ShardId, Version};

/// With more, the oldest are dropped early. They then take 512 KiB.
const MAX_RAISES: usize = 16_384;

/// The highest needs, and how they have lately risen.
#[derive(Debug, Default)]
pub(super) struct ForgottenNeeds {
    /// By shard. It ends with the last shard of which anything is needed.
    highest: Vec<Version>,
    /// Oldest first. A busy shard forgets blocks while the locks that are as old are still held, so the highest needs are never met.
    /// But a state shows no block that is later than itself.
    raises: VecDeque<Raise>,
}

/// When a shard has applied a block.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AppliedAt {
    pub version: Version,
    pub wall_us: u64,
}

#[derive(Debug)]
struct Raise {
    by: AppliedAt,
    shard: ShardId,
    from: Version,
}

impl ForgottenNeeds {
    pub fn raise(&mut self, shard: ShardId, needs: Version, by: AppliedAt) {
        let place = usize::from(shard);
        self.highest.resize(self.highest.len().max(place + 1), 0);
        let from = self.highest[place];
        if needs > from {
            self.highest[place] = needs;
            if self.raises.len() == MAX_RAISES {
                self.raises.pop_front();
            }
            self.raises.push_back(Raise { by, shard, from });
        }
    }

    /// From now on, every state counts as showing the blocks whose Unix times are old.
    pub fn settle(&mut self, is_old: impl Fn(u64) -> bool) {
        while self.raises.pop_front_if(|raise| is_old(raise.by.wall_us)).is_some() {}
        if self.raises.is_empty() {
            self.raises = VecDeque::new();
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.highest.is_empty()
    }

    #[inline]
    pub fn of(&self, shard: ShardId) -> Version {
        self.highest.get(usize::from(shard)).copied().unwrap_or(0)
    }

    /// What the blocks that were applied by this version need, or more, by shard.
    pub fn through(&self, version: Version) -> Vec<Version> {
        let mut needs = self.highest.clone();
        for raise in self.raises.iter().rev().take_while(|raise| raise.by.version > version) {
            needs[usize::from(raise.shard)] = raise.from;
        }
        needs
    }
}
