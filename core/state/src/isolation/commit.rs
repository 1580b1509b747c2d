//! Applies all that a committed block does on one shard, at the first commit that reaches it. So no item shows half of a block.

use std::collections::BTreeSet;

use liana_engine::Result;
use liana_model::block::{BlockReceipt, BlockWrite, WriteIndex};
use liana_model::command::Outcome;
use liana_model::cut::LateWrite;
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::isolation::{Attempt, LinkSides, Roles, Share, Step};
use liana_model::ledger::{AppliedBlock, Needs};
use liana_model::{ShardId, Version};

use super::lock_table::PieceId;
use super::records::Piece;
use crate::applier::Applier;
use crate::entry::CommandResult;

/// One write of the block, as it falls on this shard.
enum Edit {
    Ordered(BlockWrite),
    Inverse(LinkSides),
}

impl Applier<'_> {
    /// The changes must already have the decision as their origin.
    pub(super) fn commit_here(
        &mut self,
        attempt: Attempt,
        cut: u64,
        needs: Needs,
        late: &mut Vec<LateWrite>,
    ) -> Result<()> {
        let Some((_, piece)) = self.isolation.pieces.range(PieceId::all_of(attempt)).next() else {
            return Ok(());
        };
        let (here, decider) = (self.prefix.shard, piece.roles.decider);
        if self.applied.format >= Format::BOUNDED && self.has_lost_own_writes(attempt, &piece.roles) {
            self.isolation.remove_pieces(attempt);
            return Ok(());
        }
        self.note_block(AppliedBlock {
            id: (attempt.opener, attempt.ticket),
            version: self.applied.watermark.version,
            items: piece.roles.items.clone(),
            needs: needs.clone(),
            unconfirmed: None,
        });
        let (mut receipt, mut inverse_shards) = (BlockReceipt::default(), BTreeSet::new());
        let is_late = self.is_before_cut(cut);
        self.mark(Mark::Isolated);
        // The locks stay meanwhile, so that no new object gets an id that the block names.
        for (index, edit) in self.edits_of(attempt) {
            let reply = match edit {
                Edit::Ordered(write) => {
                    inverse_shards.extend(write.shards(self.topology).1);
                    let reply = self.make_ordered(write.clone())?;
                    if write.makes_object() {
                        self.note_new_object(reply.0);
                    }
                    let made = is_late.then(|| self.as_made(write, reply.0)).flatten();
                    late.extend(
                        made.into_iter().flat_map(|write| [LateWrite::Isolated, LateWrite::OfBlock(write)]),
                    );
                    reply
                }
                Edit::Inverse(sides) => {
                    late.extend(is_late.then(|| self.late_inverse(&sides.assignments)).into_iter().flatten());
                    self.make_inverse(sides)?
                }
            };
            receipt.replies.insert(index, reply);
        }
        self.isolation.remove_pieces(attempt);
        let version = self.applied.watermark.version;
        // The decider's own commits take the same way.
        if here != decider {
            self.pass_commit_on(inverse_shards, Step::Commit { attempt, version, cut, needs });
        }
        receipt.watermarks.insert(here, version);
        self.send_step(attempt.opener, Step::Applied(attempt, receipt));
        Ok(())
    }

    /// Whether a recovery has taken the writes that this shard orders. The inverses that it has kept must then not be made, or the
    /// block would seem to have arrived, and `liana recover` would not list it. The repair of links makes them.
    fn has_lost_own_writes(&self, attempt: Attempt, roles: &Roles) -> bool {
        let own = PieceId { attempt, ordered_by: self.prefix.shard };
        roles.writers.contains(&self.prefix.shard)
            && !self.isolation.pieces.get(&own).is_some_and(Piece::is_accepted)
    }

    fn edits_of(&self, attempt: Attempt) -> Vec<(WriteIndex, Edit)> {
        let mut edits = Vec::new();
        // Only a faulty peer commits a piece that has not accepted.
        for (_, piece) in
            self.isolation.pieces.range(PieceId::all_of(attempt)).filter(|(_, piece)| piece.is_accepted())
        {
            match &piece.share {
                Share::Writes(writes) => {
                    edits.extend(writes.iter().map(|(index, write)| (*index, Edit::Ordered(write.clone()))))
                }
                Share::Inverses(all) => {
                    edits.extend(all.iter().map(|sides| (sides.index, Edit::Inverse(sides.clone()))))
                }
            }
        }
        edits.sort_by_key(|&(index, _)| index);
        edits
    }

    /// Returns the write's result, and its version if its item lies here.
    fn make_ordered(&mut self, write: BlockWrite) -> Result<(u64, Version)> {
        let is_named_here = !matches!(write, BlockWrite::Link { id1, .. } if !self.is_local(id1));
        let CommandResult::Final(Outcome::Done(receipt)) =
            self.make_block_write(Some(write), None, None, &[])?
        else {
            return Ok((0, 0));
        };
        Ok((receipt.result, if is_named_here { receipt.version } else { 0 }))
    }

    /// The result is 1 if a link has been removed, since a recovery may have left it on this side alone.
    fn make_inverse(&mut self, sides: LinkSides) -> Result<(u64, Version)> {
        // An add with `NX` that has found its link has no assignment.
        if sides.assignments.is_empty() {
            sides.lists.iter().for_each(|list| self.end_watch_of_lists(list.id));
        }
        let has_removed = self.assign_links(sides.assignments)?.0;
        self.rows.make_room()?;
        Ok((has_removed.into(), sides.named.map_or(Ok(0), |list| self.list_version(list))?))
    }

    /// The links' later writes may be made now, and their inverses must not arrive before the block's.
    fn pass_commit_on(&mut self, shards: BTreeSet<ShardId>, commit: Step) {
        fail::fail_point!("isolation-commit-not-passed-on", |_| ());
        shards.into_iter().for_each(|to| _ = self.send_step(to, commit.clone()));
    }
}
