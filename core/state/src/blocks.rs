//! Decides a block on its coordinator, and applies a block's part on any shard. [`liana_model::block`] has the design.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use liana_engine::Result;
use liana_model::block::{self, Block, BlockPart, BlockWrite, WriteIndex};
use liana_model::command::{Digest, InverseWrite, OutboxPayload, Outcome, Refusal};
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::{Id, ShardId};

use super::applier::Applier;
use super::conditions::{Checked, ids_with_conditions};
use super::entry::{CommandResult, PendingBlock};

impl Applier<'_> {
    /// Executes a block on its own coordinator.
    pub fn decide_block(&mut self, block: Block, once: Option<Digest>) -> Result<CommandResult> {
        fail::fail_point!("delegate-ignored", |_| self.decide_plain(block.clone(), once, once));
        if let Some(digest) = once
            && let Some(delegate) = self.renew_delegation(digest)?
        {
            return Ok(Outcome::Delegated(delegate).into());
        }
        self.decide_plain(block, once, once)
    }

    pub fn decide_delegated_block(&mut self, block: Block, once: Option<Digest>) -> Result<CommandResult> {
        let key = once.map(block::digest_at_delegate);
        if let Some(digest) = key
            && let Some(shards) = self.renew_placement(digest)?
        {
            return Ok(Outcome::Placed(shards).into());
        }
        self.decide_plain(block, once, key)
    }

    fn decide_plain(
        &mut self,
        block: Block,
        once: Option<Digest>,
        key: Option<Digest>,
    ) -> Result<CommandResult> {
        if !self.is_well_formed(&block) || block.needs_isolation(self.topology) {
            return Ok(Outcome::Invalid("the block is malformed".into()).into());
        }
        self.decide(block, (once, key), false)
    }

    /// Executes an isolated block that [takes one step](Block::takes_one_step). `keys` are its digest, and that of its decision.
    pub fn decide_in_one_step(
        &mut self,
        block: Block,
        keys: (Option<Digest>, Option<Digest>),
    ) -> Result<CommandResult> {
        let other_end = block.0[0].shards(self.topology).1;
        let result = self.decide(block, keys, true)?;
        let (CommandResult::Final(refusal @ Outcome::CheckFailed(_)), Some(to)) = (&result, other_end) else {
            return Ok(result);
        };
        fail::fail_point!("isolation-refusal-awaits-no-inverse", |_| Ok(refusal.clone().into()));
        // The check may have seen a write whose inverse is on its way, and which a later limit must count.
        let drain = self.add_to_outbox(to, InverseWrite::default(), self.receipt(0, 0));
        Ok(CommandResult::AwaitsBlock(PendingBlock {
            writes: vec![(0, drain)],
            parts: Vec::new(),
            reply: Some(refusal.clone()),
        }))
    }

    /// Refuses the whole block, or else makes this shard's writes and puts the other shards' parts in the outbox. The
    /// decision is remembered under `key`.
    fn decide(
        &mut self,
        block: Block,
        (once, key): (Option<Digest>, Option<Digest>),
        is_isolated: bool,
    ) -> Result<CommandResult> {
        let isolated = is_isolated.then(|| (block.written_items(), block.0[0].shards(self.topology).1));
        let is_local = block.shards(self.topology) == [self.prefix.shard];
        if !is_local && !self.admit_multi_shard_write() {
            return Ok(Outcome::Refused(Refusal::Overloaded).into());
        }
        let is_retry = match key {
            Some(digest) => self.find_once_key(digest)?.is_some(),
            None => false,
        };
        let mut parts = block.into_parts(self.topology);
        let own_writes = parts.remove(&self.prefix.shard).unwrap_or_default();

        let mut pending = PendingBlock::default();
        if is_retry {
            pending = self.apply_block_part(BlockPart { writes: own_writes, once, is_retry })?;
        } else {
            for (_, write) in &own_writes {
                self.expire_overdue(write.access().target)?;
            }
            let avoid = self.ids_with_conditions(&own_writes);
            let checked = match self.check_conditions(own_writes)? {
                Checked::Accepted(writes) => writes,
                Checked::Refused(outcome) => return Ok(outcome.into()),
            };
            self.begin_block();
            if let Some((items, other_end)) = isolated {
                self.note_block_of_one_step(items, checked.len(), other_end);
            }
            for (index, write) in checked {
                let is_noted = is_isolated && write.as_ref().is_some_and(BlockWrite::makes_object);
                let result = self.apply_block_write(write, digest_of(once, index), &avoid)?;
                if is_noted && let CommandResult::Final(Outcome::Done(receipt)) = &result {
                    self.note_new_object(receipt.result);
                }
                pending.writes.push((index, result));
            }
            self.save_once_key(key, 0, 0);
        }
        let mut writing_parts = Vec::new();
        for (to, writes) in parts {
            let has_items = writes.iter().any(|(_, write)| !matches!(write, BlockWrite::NewId { .. }));
            let sequence = self.send_part(to, BlockPart { writes, once, is_retry });
            pending.parts.push((to, sequence));
            writing_parts.extend(has_items.then_some((to, sequence)));
        }
        if !is_retry && self.applied.format >= Format::EXACT {
            self.mark(Mark::Parts(writing_parts));
        }
        self.set_origin(None);
        Ok(CommandResult::AwaitsBlock(pending))
    }

    /// The conditions are checked before the block's new objects have ids, so those must not get one of these.
    fn ids_with_conditions(&self, writes: &[(WriteIndex, BlockWrite)]) -> Vec<Id> {
        let is_in_force = !self.applied.has_old_rules();
        ids_with_conditions(writes).filter(|_| is_in_force).collect()
    }

    /// Puts the part in the outbox, in the same batch as the coordinator's own writes. Returns its sequence number.
    fn send_part(&mut self, to: ShardId, part: BlockPart) -> u64 {
        fail::fail_point!("half-a-block", |_| {
            let writes = part.writes[..part.writes.len().div_ceil(2)].to_vec();
            self.push_to_outbox(to, OutboxPayload::BlockPart(BlockPart { writes, ..part.clone() }))
        });
        self.push_to_outbox(to, OutboxPayload::BlockPart(part))
    }

    /// Makes the part's writes. Nothing here may refuse one, because the coordinator has already committed the block.
    pub fn apply_block_part(&mut self, part: BlockPart) -> Result<PendingBlock> {
        let mut pending = PendingBlock::default();
        for (index, write) in part.writes {
            let once = digest_of(part.once, index);
            let shard = write.shards(self.topology).0;
            let result = if shard != self.prefix.shard || !self.holds_ids(shard) {
                // Only a faulty peer sends such a write.
                Outcome::Unknown.into()
            } else if part.is_retry {
                self.repeat_reply(&write, once)?
            } else if write.is_conditional() {
                Outcome::Unknown.into()
            } else {
                self.expire_overdue(write.access().target)?;
                self.apply_block_write(Some(write), once, &[])?
            };
            pending.writes.push((index, result));
        }
        Ok(pending)
    }

    /// A follower sends no other kind of block, but a shard must survive whatever a peer puts in its log.
    pub fn is_well_formed(&self, block: &Block) -> bool {
        (1..=block::MAX_WRITES).contains(&block.0.len())
            && block.0.iter().all(|write| self.holds_ids(write.shards(self.topology).0))
    }

    pub fn holds_ids(&self, shard: ShardId) -> bool {
        self.topology.shards().contains(&shard) && shard != self.topology.catalog_shard()
    }

    /// `None` stands for a write that is known to find nothing.
    fn apply_block_write(
        &mut self,
        write: Option<BlockWrite>,
        once: Option<Digest>,
        avoid: &[Id],
    ) -> Result<CommandResult> {
        let inverse_shard = write.as_ref().and_then(|write| write.shards(self.topology).1);
        self.make_block_write(write, inverse_shard, once, avoid)
    }

    /// A link's other side goes to `inverse_shard` through the outbox, or else is left to the caller.
    pub fn make_block_write(
        &mut self,
        write: Option<BlockWrite>,
        inverse_shard: Option<ShardId>,
        once: Option<Digest>,
        avoid: &[Id],
    ) -> Result<CommandResult> {
        let write = write.map(BlockWrite::without_limit);
        write.iter().for_each(|write| self.begin_block_write(write));
        let result = match write {
            None => self.receipt(0, 0).into(),
            Some(BlockWrite::Add { kind, data, .. }) => self.add_object(&kind, &data, None, avoid)?.into(),
            Some(BlockWrite::AddWithTtl { kind, data, ttl, .. }) => {
                self.add_object(&kind, &data, Some(ttl), avoid)?.into()
            }
            Some(BlockWrite::NewId { .. }) => self.new_id()?.into(),
            Some(BlockWrite::Object { id, edit, .. }) => self.edit_object_unconditionally(id, edit)?.into(),
            Some(BlockWrite::Link { id1, kind, id2, edit }) => {
                self.edit_link_of_block((id1, kind, id2), edit, inverse_shard, once)?
            }
        };
        self.end_block_write();
        self.remember_reply(once, &result);
        self.rows.make_room()?;
        Ok(result)
    }

    /// Never makes the write, even if its key has expired: the coordinator knows that the first attempt was committed.
    fn repeat_reply(&mut self, write: &BlockWrite, once: Option<Digest>) -> Result<CommandResult> {
        fail::fail_point!("retried-block-applied-again", !write.is_conditional(), |_| self
            .apply_block_write(Some(write.clone()), once, &[]));
        let Some(digest) = once else { return Ok(Outcome::Unknown.into()) };
        let inverse_shard = write.shards(self.topology).1;
        let Some(first) = self.find_once_key(digest)? else {
            inverse_shard.into_iter().for_each(|to| self.pad_outbox(to));
            return Ok(Outcome::Unknown.into());
        };
        let receipt = self.receipt(first.result, first.version);
        self.answer_retry(receipt, &write.to_operation(), inverse_shard, digest)
    }
}

fn digest_of(block_digest: Option<Digest>, index: WriteIndex) -> Option<Digest> {
    block_digest.map(|digest| block::digest_of_write(digest, index))
}
