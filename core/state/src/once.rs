//! Remembers `ONCE` keys, which are idempotency keys, so that a retried write is not applied twice.
//!
//! The keys are filed by *period* of the shard's age. The age is a sum of monotonic times, so no jump of a wall clock
//! can make a key expire early. A key lasts to the end of the period after its own, and then one range deletion drops
//! its whole period.

use liana_engine::{Result, decode};
use liana_model::block::{BlockReceipt, MAX_WRITES};
use liana_model::command::{Digest, Operation, Outcome, Refusal};
use liana_model::format::Format;
use liana_model::once::{Once, Placement, strong_digest};
use liana_model::{Millis, ShardId, Version};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::once_periods::{period_of, periods_remembered};

/// The reply to the first attempt of a write, which every retry gets too.
#[derive(Serialize, Deserialize)]
pub struct FirstAttempt {
    pub result: u64,
    pub version: Version,
}

/// What a key's row holds if the write belongs on other shards. Its first fields are zero.
type PlacedAttempt = (FirstAttempt, Vec<ShardId>);

/// The encoding of a [`FirstAttempt`] that is zero.
const EMPTY_ATTEMPT: &[u8] = &[0, 0];

/// A block's row has this result if the block is delegated, and then has the delegate in place of a version.
const DELEGATED: u64 = 1;
/// The row of an isolated block that has held locks has this result, and is followed by the block's receipt.
const HAS_RECEIPT: u64 = 2;

impl Applier<'_> {
    /// The digest under which the write's key is filed. A first attempt from before the upgrade has the follower's own.
    pub fn once_key_of(&self, once: Option<Once>, operation: &Operation) -> Result<Option<Digest>> {
        let Some(once) = once else { return Ok(None) };
        let is_filed_as_sent = self.applied.has_old_rules() || self.find_once_key(once.digest)?.is_some();
        if is_filed_as_sent {
            return Ok(Some(once.digest));
        }
        debug_assert!(self.prepared_digest.is_none_or(|digest| digest == strong_digest(once, operation)));
        Ok(Some(self.prepared_digest.unwrap_or_else(|| strong_digest(once, operation))))
    }

    /// The shards that an earlier attempt has chosen for the write's new ids, unless those are their key shards. They are
    /// filed anew, because this attempt may be the first to take effect there, and its retries must follow it.
    pub fn renew_placement(&mut self, digest: Digest) -> Result<Option<Vec<ShardId>>> {
        for period in periods_remembered(self.applied.watermark.age) {
            if let Some(row) = self.rows.get(self.prefix.once(period, &digest))?
                && row.strip_prefix(EMPTY_ATTEMPT).is_some_and(|rest| !rest.is_empty())
            {
                return Ok(Some(self.save_placement(digest, decode::<PlacedAttempt>(&row)?.1)));
            }
        }
        Ok(None)
    }

    /// Accepts the proposed shards, unless an earlier attempt has been placed, delegated or made.
    pub fn place(
        &mut self,
        Placement { shards, delegate, .. }: Placement,
        once: Option<Digest>,
    ) -> Result<Outcome> {
        let Some(digest) = once.filter(|_| delegate.is_some() || shards.len() <= MAX_WRITES) else {
            return Ok(Outcome::Invalid("the placement is malformed".into()));
        };
        if self.applied.has_old_rules() {
            return Ok(Outcome::Refused(Refusal::Overloaded));
        }
        // The retry of a block with locks would get just this, so it need not wait for its turn among its connection's writes.
        if self.applied.format >= Format::BOUNDED
            && shards.is_empty()
            && !self.isolation.is_open(digest)
            && let Some(receipt) = self.find_block_receipt(digest)?
        {
            return Ok(Outcome::BlockDone(receipt));
        }
        let is_known = self.isolation.is_open(digest) || self.find_once_key(digest)?.is_some();
        if let Some(delegate) = delegate.filter(|_| !is_known) {
            self.save_once_key(once, DELEGATED, delegate.into());
            return Ok(Outcome::Delegated(delegate));
        }
        if let Some(delegate) = self.renew_delegation(digest)? {
            return Ok(Outcome::Delegated(delegate));
        }
        if is_known {
            return Ok(Outcome::Placed(self.renew_placement(digest)?.unwrap_or_default()));
        }
        if shards.is_empty() {
            return Ok(Outcome::Invalid("no shard is proposed for the new ids".into()));
        }
        Ok(Outcome::Placed(self.save_placement(digest, shards)))
    }

    /// The shard to which an earlier attempt has delegated a block. It is filed anew, as a placement is.
    pub fn renew_delegation(&mut self, digest: Digest) -> Result<Option<ShardId>> {
        let is_in_force = !self.applied.has_old_rules();
        let Some(row) = self.find_once_key(digest)?.filter(|row| is_in_force && row.result == DELEGATED)
        else {
            return Ok(None);
        };
        self.save_once_key(Some(digest), DELEGATED, row.version);
        Ok(Some(row.version as ShardId))
    }

    fn save_placement(&mut self, digest: Digest, shards: Vec<ShardId>) -> Vec<ShardId> {
        let row: PlacedAttempt = (FirstAttempt { result: 0, version: 0 }, shards);
        self.rows.save(self.prefix.once(period_of(self.applied.watermark.age), &digest), &row);
        row.1
    }

    pub fn find_once_key(&self, digest: Digest) -> Result<Option<FirstAttempt>> {
        self.load_once_row(digest)
    }

    pub fn find_block_receipt(&self, digest: Digest) -> Result<Option<BlockReceipt>> {
        if self.find_once_key(digest)?.is_none_or(|first| first.result != HAS_RECEIPT) {
            return Ok(None);
        }
        Ok(self.load_once_row::<(FirstAttempt, BlockReceipt)>(digest)?.map(|(_, receipt)| receipt))
    }

    /// Does nothing for a block that has no key.
    pub fn save_block_receipt(&mut self, once: Option<Digest>, receipt: &BlockReceipt) {
        if let Some(digest) = once {
            let row = (FirstAttempt { result: HAS_RECEIPT, version: 0 }, receipt);
            self.rows.save(self.prefix.once(period_of(self.applied.watermark.age), &digest), &row);
        }
    }

    fn load_once_row<T: DeserializeOwned>(&self, digest: Digest) -> Result<Option<T>> {
        for period in periods_remembered(self.applied.watermark.age) {
            if let Some(first) = self.rows.load(self.prefix.once(period, &digest))? {
                return Ok(Some(first));
            }
        }
        Ok(None)
    }

    /// Does nothing for a write that has no key.
    pub fn save_once_key(&mut self, once: Option<Digest>, result: u64, version: Version) {
        if let Some(digest) = once {
            let period = period_of(self.applied.watermark.age);
            self.rows.save(self.prefix.once(period, &digest), &FirstAttempt { result, version });
        }
    }

    /// If a new period has begun since the shard had the age `age_before`, deletes the keys that are no longer needed.
    pub fn expire_once_keys(&mut self, age_before: Millis) {
        let period = period_of(self.applied.watermark.age);
        if period > period_of(age_before).max(1) {
            // The range leaves out the periods that are already gone. RocksDB's memory for range deletions that contain
            // each other grows with the square of their number.
            let oldest_kept = period_of(age_before).saturating_sub(1);
            self.rows.clear_once_keys(self.prefix, oldest_kept..period - 1);
        }
    }
}
