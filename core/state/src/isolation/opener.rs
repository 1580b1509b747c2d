//! The shard that opens an isolated block. It makes each attempt, and owes the reply.
//!
//! A retry with the block's `ONCE` key joins it while it is open, and afterwards gets the reply that was remembered.

use liana_engine::Result;
use liana_model::block::{Block, BlockReceipt, BlockWrite, digest_at_delegate};
use liana_model::command::{Digest, LinkEdit, Operation, Outcome, Refusal, Write};
use liana_model::format::Format;
use liana_model::isolation::{Attempt, MAX_WAIT, Share, Ticket, Verdict};
use liana_model::once::strong_digest;

use super::lock_table::PieceId;
use super::records::{Opened, Piece, Way};
use crate::applier::Applier;
use crate::entry::{CommandResult, Resumed};

impl Applier<'_> {
    /// Executes [`Operation::Isolated`].
    pub fn open_block(&mut self, block: Block, once: Option<Digest>) -> Result<CommandResult> {
        if !self.is_well_formed(&block) {
            return Ok(Outcome::Invalid("the block is malformed".into()).into());
        }
        if let Some(delegate) = once.map(|digest| self.renew_delegation(digest)).transpose()?.flatten() {
            return Ok(Outcome::Delegated(delegate).into());
        }
        if block.takes_one_step(self.topology) {
            return self.decide_in_one_step(block, (once, once));
        }
        self.open(block, once, Way::Ordinary)
    }

    /// Executes a block that has [`Handling::InLine`](liana_model::pipeline::Handling::InLine).
    pub fn open_in_line(&mut self, Write { operation, once, .. }: Write) -> Result<CommandResult> {
        let is_valid = |block: &&Block| self.is_well_formed(block) && self.applied.format >= Format::EXACT;
        let Some(block) = operation.block().filter(is_valid).cloned() else {
            return Ok(Outcome::Invalid("the block is malformed".into()).into());
        };
        let once = once.map(|once| strong_digest(once, &operation));
        let is_own = |write: &BlockWrite| write.shards(self.topology).0 == self.prefix.shard;
        if block.0.iter().all(is_own) && !operation.takes_locks(self.topology) {
            // A retry takes its own turn, and finds the key then.
            self.open(
                block,
                None,
                Way::InOneStep { is_isolated: matches!(operation, Operation::Isolated(_)), once },
            )
        } else {
            self.open(block, once.map(digest_at_delegate), Way::Eager)
        }
    }

    fn open(&mut self, mut block: Block, once: Option<Digest>, way: Way) -> Result<CommandResult> {
        if let Some(first) = once.map(|digest| self.first_attempt(digest)).transpose()?.flatten() {
            return Ok(first);
        }
        let own_locks = block.0.iter().fold(self.no_locks(), |locks, write| locks.and_write(write));
        if !self.isolation.has_room_for_piece(&own_locks) || !self.admit_multi_shard_write() {
            return Ok(Outcome::Refused(Refusal::Overloaded).into());
        }
        self.date_links(&mut block);
        let (ticket, since) = (self.next_version(), self.start_of_wait());
        let attempt =
            Attempt { opened_us: self.time_of_opening(way), opener: self.prefix.shard, ticket, number: 0 };
        let shards = block.shards(self.topology).len();
        self.begin_attempt(Opened {
            attempt,
            once,
            since,
            block: Some(block),
            way,
            shards,
            receipt: BlockReceipt::default(),
        });
        Ok(CommandResult::Deferred(ticket))
    }

    /// A line keeps its order by its blocks' ages, so those must rise even if the clock has gone back.
    fn time_of_opening(&self, way: Way) -> u64 {
        let last_in_line = || self.isolation.opened.values().rfind(|opened| opened.way != Way::Ordinary);
        let last = (way != Way::Ordinary).then(last_in_line).flatten();
        self.time_us().max(last.map_or(0, |last| last.attempt.opened_us))
    }

    fn first_attempt(&self, digest: Digest) -> Result<Option<CommandResult>> {
        fail::fail_point!("isolation-retry-opens-again", self.isolation.is_open(digest), |_| Ok(None));
        Ok(match self.isolation.tickets.get(&digest) {
            Some(&ticket) => Some(CommandResult::Deferred(ticket)),
            None => self.find_block_receipt(digest)?.map(|receipt| Outcome::BlockDone(receipt).into()),
        })
    }

    /// A link's two sides are made by different entries, and must have one time.
    fn date_links(&self, block: &mut Block) {
        for write in &mut block.0 {
            if let BlockWrite::Link { edit, .. } = write
                && let LinkEdit::Add { time, .. }
                | LinkEdit::AddWith { time, .. }
                | LinkEdit::AddLimited { time, .. } = edit
            {
                time.get_or_insert(self.default_link_time());
            }
        }
    }

    fn begin_attempt(&mut self, opened: Opened) {
        let (here, block) = (self.prefix.shard, opened.block.as_ref().expect("the block is undecided"));
        let own = (0..).zip(&block.0).filter(|(_, write)| write.shards(self.topology).0 == here);
        let share = Share::Writes(own.map(|(index, write)| (index, write.clone())).collect());
        let locks = self.no_locks().and_share(&share);
        let (id, way) = (PieceId { attempt: opened.attempt, ordered_by: here }, opened.way);
        let mut roles = block.roles(here, self.topology);
        if way == Way::Eager {
            roles.decider = here;
        }
        self.isolation.add_piece(id, Piece { roles, share, since: opened.since, hold: None }, locks);
        self.isolation.add_opened(opened);
        if way == Way::Eager {
            self.prepare_other_shards(id);
        }
    }

    /// How the piece's block is committed, if the piece is its opener's own.
    pub(super) fn way_of_own(&self, PieceId { attempt, ordered_by }: PieceId) -> Option<Way> {
        let is_own = (attempt.opener, ordered_by) == (self.prefix.shard, self.prefix.shard);
        self.isolation.opened.get(&attempt.ticket).filter(|_| is_own).map(|opened| opened.way)
    }

    /// Makes a block of a line whose turn has come, and which needs no vote.
    pub(super) fn make_in_one_step(
        &mut self,
        id: PieceId,
        is_isolated: bool,
        once: Option<Digest>,
    ) -> Result<()> {
        let ticket = id.attempt.ticket;
        self.isolation.remove_piece(id);
        let block = self.isolation.remove_opened(ticket).and_then(|opened| opened.block).unwrap_or_default();
        let result = match self.load.status.phase.is_closed() {
            true => Outcome::Refused(Refusal::Loading).into(),
            false if is_isolated => self.decide_in_one_step(block, (once, once.map(digest_at_delegate)))?,
            false => self.decide_delegated_block(block, once)?,
        };
        // The rest of its line has been opened, so the follower must not send it again.
        let is_turned_away = matches!(result, CommandResult::Final(Outcome::Refused(Refusal::Overloaded)));
        let result = if is_turned_away { Outcome::Refused(Refusal::Locked).into() } else { result };
        self.isolation.sequels.resumed.push(Resumed { ticket, result, is_relayed: false });
        Ok(())
    }

    pub(super) fn prepare_other_shards(&mut self, id: PieceId) {
        let block = self.isolation.opened.get(&id.attempt.ticket).and_then(|opened| opened.block.clone());
        for (to, writes) in block.unwrap_or_default().into_parts(self.topology) {
            if to != self.prefix.shard {
                self.send_piece(to, id, Share::Writes(writes));
            }
        }
    }

    /// Must follow the release of an aborted attempt's locks. A late question is answered with an abort too, which follows the commit.
    pub(super) fn end_attempt(&mut self, attempt: Attempt, verdict: Verdict) {
        let is_current = |opened: &&Opened| opened.attempt == attempt && opened.block.is_some();
        let Some(opened) = self.isolation.opened.get(&attempt.ticket).filter(is_current) else { return };
        let has_time = self.lock_clock().saturating_sub(opened.since) < MAX_WAIT;
        let outcome = match verdict {
            Verdict::TryAgain if has_time => {
                let opened = self.isolation.remove_opened(attempt.ticket).expect("it has just been found");
                return self.begin_attempt(Opened {
                    attempt: Attempt { number: attempt.number + 1, ..attempt },
                    ..opened
                });
            }
            Verdict::TryAgain => Outcome::Refused(Refusal::Locked),
            Verdict::Refuse(rejection) => rejection.into(),
            Verdict::Lost | Verdict::Accept => Outcome::Unknown,
        };
        self.close_block(attempt.ticket, outcome);
    }

    pub(super) fn collect_receipt(&mut self, attempt: Attempt, part: BlockReceipt) {
        if self.isolation.opened.get(&attempt.ticket).is_none_or(|opened| opened.attempt != attempt) {
            return;
        }
        let mut opened = self.isolation.remove_opened(attempt.ticket).expect("it has just been found");
        opened.block = None;
        opened.receipt.complete_with(part);
        if opened.receipt.watermarks.len() < opened.shards {
            return self.isolation.add_opened(opened);
        }
        self.save_block_receipt(opened.once, &opened.receipt);
        self.answer_ticket(attempt.ticket, Outcome::BlockDone(opened.receipt));
    }

    /// Forgets a block whose key is not used up, or no longer matters.
    pub(super) fn close_block(&mut self, ticket: Ticket, outcome: Outcome) {
        self.isolation.remove_opened(ticket);
        self.answer_ticket(ticket, outcome);
    }
}
