//! What a shard stores of isolated blocks. The records are rows, so they outlive a failover, and travel in a snapshot.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, WriteBatch};
use liana_model::block::{Block, BlockPart, BlockReceipt};
use liana_model::cluster::Topology;
use liana_model::command::{Digest, Write};
use liana_model::isolation::{Attempt, Roles, Share, Step, Ticket, Verdict};
use liana_model::ledger::{Needs, Peer};
use liana_model::origin::Origin;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::purge::{PurgeDelete, PurgeTarget};
use liana_model::{Id, Key, Map, Millis, ShardId, Version};
use serde::{Deserialize, Serialize};

use super::footprint::Footprint;
use super::lock_table::{Claimant, LockTable, PieceId};
use super::locks::Locks;
use super::overflow::{Overflow, QueueId};
use super::table::Table;
use super::unconfirmed::UnconfirmedInverses;
use crate::StateMachine;
use crate::entry::Sequels;
use crate::prefetch::Rows;

/// A shard whose records have this nominal size opens no block, prepares no piece, and parks no write that it can refuse.
const MAX_BYTES: usize = 64 << 20;

#[derive(Default)]
pub struct Isolation {
    pub(super) pieces: Table<b'p', PieceId, Piece>,
    pub(super) parked: Table<b'w', Ticket, Parked>,
    pub(super) decisions: Table<b'd', Attempt, Decision>,
    /// For an open decision, the pieces of inverses that have voted: their shards, and those that order their writes.
    pub(super) inverse_voters: Table<b'r', Attempt, BTreeSet<(ShardId, ShardId)>>,
    pub(super) opened: Table<b'o', Ticket, Opened>,
    /// Unlike the other records, these stay.
    pub(super) peers: Table<b'n', ShardId, Peer>,
    /// Has its one record while work has been [put off](super::pacing) to the next entry.
    pub(super) put_off: Table<b'u', (), ()>,
    pub(super) overflow: Table<b'v', QueueId, Overflow>,
    /// The [weight](Work::weight) of each plain block's write in `parked`.
    pub(super) part_weights: BTreeMap<Ticket, usize>,
    /// What the entry's steps, or its queue, have taken so far.
    pub(super) work: usize,
    /// How much of its time to wait for locks the command that is being executed has used up.
    pub(super) waited: Millis,
    pub(super) locks: LockTable,
    /// The opened blocks that have a `ONCE` key.
    pub(super) tickets: Map<Digest, Ticket>,
    pub(super) footprint: Footprint,
    /// For how long locks have [stopped](super::clock) the shard's age. The records' times count that too.
    pub(super) stopped: Millis,
    pub(super) unconfirmed: UnconfirmedInverses,
    /// What the shard has sent itself in this entry.
    pub(super) own_steps: VecDeque<Step>,
    pub(super) has_trimmed_outbox: bool,
    pub sequels: Sequels,
}

/// A share of an attempt, which has its locks or waits for them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    pub roles: Roles,
    /// Once the conditions have held, each merge is an update.
    pub share: Share,
    /// When its block began to wait. From format 14 on, for a holder, it is when it got its locks.
    pub since: Millis,
    pub hold: Option<Hold>,
}

/// What a piece keeps while it has its locks.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The shard's version when it got them.
    pub granted_at: Version,
    /// Its conditions hold, so its writes cannot fail.
    pub is_accepted: bool,
    pub vote: Vote,
    /// When the decider was last asked to cancel the attempt, and that row's sequence number.
    pub asked: Option<(Millis, u64)>,
    /// The highest length that each limited list has fallen from.
    pub peaks: Vec<(Key, u64)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Vote {
    /// A limit waits for its list's inverses.
    Delayed(Verdict),
    /// It has its row's sequence number, or 0.
    Sent(u64),
    /// The attempt has been cancelled first.
    Withheld,
}

/// Work of no isolated block, which is done in one step once it meets no lock.
#[derive(Serialize, Deserialize)]
pub(crate) struct Parked {
    pub work: Work,
    /// When it began to wait.
    pub since: Millis,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Work {
    /// A follower's command.
    Command(Write, Option<Pipelining>),
    /// A single write from another shard's outbox.
    Relayed(Write),
    /// One write of a plain block's part. Its coordinator's latest cut had at most that number when the block was decided.
    Part {
        part: BlockPart,
        origin: Option<Origin>,
        cut: u64,
    },
    Expiry(Id),
    PurgeDelete(PurgeDelete, Option<Origin>),
}

/// An attempt that this shard decides.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decision {
    pub roles: Roles,
    pub votes: usize,
    pub judgments: usize,
    pub verdict: Verdict,
    /// The record is kept only so that a late piece is released before its timeout.
    pub is_aborted: bool,
    /// When the record was made, or aborted.
    pub since: Millis,
    /// When the pieces that have voted got their locks.
    pub needs: Needs,
}

/// A block whose reply this shard owes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Opened {
    /// The latest attempt.
    pub attempt: Attempt,
    pub once: Option<Digest>,
    /// When the block began to wait.
    pub since: Millis,
    /// `None` once the block is known to be committed.
    pub block: Option<Block>,
    pub way: Way,
    /// On how many shards it lies.
    pub shards: usize,
    /// What those have reported so far.
    pub receipt: BlockReceipt,
}

/// How an opened block is committed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Way {
    /// The other shards are asked only once the opener has its locks. So blocks with one opener queue there, and wound nobody.
    Ordinary,
    /// It is in a [line](liana_model::pipeline). The other shards are asked at once, and the opener decides.
    Eager,
    /// It is in a line, and this shard orders all of its writes. At its turn, it is made as if it had just come.
    InOneStep { is_isolated: bool, once: Option<Digest> },
}

impl Piece {
    fn claimant(&self, id: PieceId) -> Claimant {
        if self.hold.is_some() { Claimant::Holding(id) } else { Claimant::Waiting(id) }
    }

    pub fn is_accepted(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.is_accepted)
    }
}

impl Work {
    pub fn locks<'a>(&self, none: Locks<'a>) -> Locks<'a> {
        match self {
            Work::Command(write, pipelining) => locks_of_command(write, *pipelining, none),
            Work::Relayed(write) => none.and_operation(&write.operation),
            Work::Part { part, .. } => none.and_parked_part(part),
            Work::PurgeDelete(delete, _) => none.and_purge_delete(*delete),
            Work::Expiry(id) => none.and_purge(PurgeTarget { id: *id, kind: None }),
        }
    }

    pub fn is_part(&self) -> bool {
        matches!(self, Work::Part { .. })
    }

    /// Whether a client waits for it, who can be told that it was not made.
    pub fn can_be_refused(&self) -> bool {
        matches!(self, Work::Command(..) | Work::Relayed(_))
    }
}

/// A write that the shard only relays, or puts in line, needs nothing but its turn.
pub(super) fn locks_of_command<'a>(
    write: &Write,
    pipelining: Option<Pipelining>,
    none: Locks<'a>,
) -> Locks<'a> {
    match pipelining {
        Some(Pipelining { run, handling: Handling::Relayed { .. } | Handling::InLine }) => {
            none.and_run(run.id)
        }
        Some(Pipelining { run, .. }) => none.and_run(run.id).and_operation(&write.operation),
        None => none.and_operation(&write.operation),
    }
}

impl Isolation {
    pub fn read(engine: &dyn Read, prefix: CopyPrefix, topology: &Topology) -> Result<Isolation> {
        let mut all = Isolation {
            pieces: Table::read(engine, prefix)?,
            parked: Table::read(engine, prefix)?,
            decisions: Table::read(engine, prefix)?,
            inverse_voters: Table::read(engine, prefix)?,
            opened: Table::read(engine, prefix)?,
            peers: Table::read(engine, prefix)?,
            put_off: Table::read(engine, prefix)?,
            overflow: Table::read(engine, prefix)?,
            stopped: crate::load(engine, &prefix.stopped_age())?.unwrap_or(0),
            ..Isolation::default()
        };
        let none = || Locks::new(topology, prefix.shard);
        for (&id, piece) in all.pieces.iter() {
            all.locks.claim(Claimant::Waiting(id), none().and_share(&piece.share).into_vec());
            piece.hold.iter().for_each(|hold| all.locks.grant(id, hold.granted_at));
            all.footprint += piece.footprint();
        }
        for (&ticket, parked) in all.parked.iter() {
            all.locks.claim(Claimant::Parked(ticket), parked.work.locks(none()).into_vec());
            all.footprint += parked.work.footprint();
            all.part_weights.extend(parked.work.is_part().then(|| (ticket, parked.work.weight())));
        }
        for (&ticket, opened) in all.opened.iter() {
            all.tickets.extend(opened.once.map(|digest| (digest, ticket)));
            all.footprint += opened.footprint();
        }
        all.locks.forget_changes();
        Ok(all)
    }

    /// Whether there is no record, and nothing to do.
    #[inline]
    pub(super) fn is_untouched(&self) -> bool {
        self.pieces.is_untouched()
            && self.parked.is_untouched()
            && self.decisions.is_untouched()
            && self.inverse_voters.is_untouched()
            && self.opened.is_untouched()
            && self.put_off.is_untouched()
            && self.overflow.is_untouched()
            && self.peers.is_saved()
            && self.own_steps.is_empty()
    }

    /// Whether any write may have to wait.
    #[inline]
    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty() || !self.overflow.is_empty()
    }

    /// Whether a block with this key has been opened, and has yet to be answered.
    pub fn is_open(&self, digest: Digest) -> bool {
        self.tickets.contains_key(&digest)
    }

    pub fn note_outbox_trimmed(&mut self) {
        self.has_trimmed_outbox = self.has_locks();
    }

    /// The shares that a commit of the attempt will apply.
    pub fn shares_of(&self, attempt: Attempt) -> impl Iterator<Item = &Share> {
        self.pieces.range(PieceId::all_of(attempt)).map(|(_, piece)| &piece.share)
    }

    pub(super) fn has_room(&self) -> bool {
        self.footprint.nominal < MAX_BYTES
    }

    pub(super) fn has_room_for_piece(&self, locks: &Locks) -> bool {
        self.has_room() && self.locks.has_room_for_piece(locks.as_slice())
    }

    pub(super) fn add_piece(&mut self, id: PieceId, piece: Piece, locks: Locks) {
        self.footprint += piece.footprint();
        self.locks.claim(piece.claimant(id), locks.into_vec());
        self.pieces.insert(id, piece);
    }

    pub(super) fn remove_piece(&mut self, id: PieceId) -> Option<Piece> {
        let piece = self.pieces.remove(id)?;
        self.footprint -= piece.footprint();
        self.locks.release(piece.claimant(id));
        Some(piece)
    }

    pub(super) fn hold_of(&mut self, id: PieceId) -> &mut Hold {
        self.pieces.edit(id).and_then(|piece| piece.hold.as_mut()).expect("the piece has its locks")
    }

    pub(super) fn piece_ids(&self, attempt: Attempt) -> Vec<PieceId> {
        self.pieces.range(PieceId::all_of(attempt)).map(|(&id, _)| id).collect()
    }

    pub(super) fn remove_pieces(&mut self, attempt: Attempt) {
        self.piece_ids(attempt).into_iter().for_each(|id| _ = self.remove_piece(id));
    }

    pub(super) fn add_parked(&mut self, ticket: Ticket, parked: Parked, none: Locks) {
        self.footprint += parked.work.footprint();
        self.part_weights.extend(parked.work.is_part().then(|| (ticket, parked.work.weight())));
        self.locks.claim(Claimant::Parked(ticket), parked.work.locks(none).into_vec());
        self.parked.insert(ticket, parked);
    }

    pub(super) fn remove_parked(&mut self, ticket: Ticket) -> Option<Work> {
        let Parked { work, .. } = self.parked.remove(ticket)?;
        self.footprint -= work.footprint();
        self.part_weights.remove(&ticket);
        self.locks.release(Claimant::Parked(ticket));
        Some(work)
    }

    pub(super) fn add_opened(&mut self, opened: Opened) {
        self.footprint += opened.footprint();
        self.tickets.extend(opened.once.map(|digest| (digest, opened.attempt.ticket)));
        self.opened.insert(opened.attempt.ticket, opened);
    }

    pub(super) fn remove_opened(&mut self, ticket: Ticket) -> Option<Opened> {
        let opened = self.opened.remove(ticket)?;
        self.footprint -= opened.footprint();
        opened.once.inspect(|digest| _ = self.tickets.remove(digest));
        Some(opened)
    }

    pub(super) fn change_peer(&mut self, shard: ShardId, change: impl FnOnce(&mut Peer)) {
        let mut peer = self.peers.get(&shard).copied().unwrap_or_default();
        change(&mut peer);
        self.peers.insert(shard, peer);
    }

    pub(super) fn save(&mut self, prefix: CopyPrefix, rows: &mut Rows) {
        self.save_with(prefix, &mut |key, row| match row {
            Some(row) => rows.put(key, row),
            None => rows.delete(key),
        });
    }

    fn save_with(&mut self, prefix: CopyPrefix, write: &mut dyn FnMut(RawKey, Option<Bytes>)) {
        self.pieces.save(prefix, write);
        self.parked.save(prefix, write);
        self.decisions.save(prefix, write);
        self.inverse_voters.save(prefix, write);
        self.opened.save(prefix, write);
        self.peers.save(prefix, write);
        self.put_off.save(prefix, write);
        self.overflow.save(prefix, write);
    }
}

impl StateMachine {
    /// How many pieces, parked writes and decisions the shard has. It needs entries until it has none, since its timers run in them.
    pub fn held_blocks(&self) -> usize {
        let Isolation { pieces, parked, decisions, overflow, .. } = &self.isolation;
        pieces.len() + parked.len() + decisions.len() + overflow.values().map(Overflow::len).sum::<usize>()
    }

    /// For how long the oldest lock has been held, and the shard that must decide its block.
    pub fn oldest_lock(&self) -> Option<(Millis, ShardId)> {
        let now = self.applied.watermark.age.saturating_add(self.isolation.stopped);
        let held = self.isolation.pieces.values().filter(|piece| piece.hold.is_some());
        held.map(|piece| (now.saturating_sub(piece.since), piece.roles.decider)).max()
    }

    /// The lost history may have gone on with any record, so a new one must repeat nothing that another shard could have seen.
    ///
    /// A piece keeps its locks, since its commit may still be in the decider's outbox. Otherwise its question releases it. A parked
    /// write of a committed block is kept too, unless the copy `may_be_stale`, and could have brought it back from long ago.
    pub(crate) fn give_up_undecided_blocks(&mut self, may_be_stale: bool, batch: &mut WriteBatch) {
        self.renumber_unconfirmed_pairs();
        let all = &mut self.isolation;
        for id in all.pieces.keys_where(|_, _| true) {
            match all.pieces.edit(id) {
                // Any question has been renumbered with the outbox, or lost. The shard's age may have gone back.
                Some(Piece { hold: Some(hold), since, .. }) => {
                    (hold.vote, hold.asked, *since) = (Vote::Sent(0), None, 0)
                }
                _ => _ = all.remove_piece(id),
            }
        }
        for ticket in all.parked.keys_where(|_, parked| may_be_stale || parked.work.can_be_refused()) {
            all.remove_parked(ticket);
        }
        if may_be_stale {
            all.drop_overflow(self.prefix, batch);
        }
        for attempt in all.decisions.keys_where(|_, decision| !decision.is_aborted) {
            all.decisions.edit(attempt).expect("the key has just been found").verdict = Verdict::Lost;
        }
        all.opened.keys_where(|_, _| true).into_iter().for_each(|ticket| _ = all.remove_opened(ticket));
        all.unconfirmed = UnconfirmedInverses::default();
        all.save_with(self.prefix, &mut |key, row| match row {
            Some(row) => batch.put(Space::Graph, key, row),
            None => batch.delete(Space::Graph, key),
        });
    }
}
