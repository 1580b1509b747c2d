//! Receives a snapshot, for a replica that the log can no longer bring up to date.
//!
//! The receiver [builds tables](super::chunk_write) from the chunks, has the engine ingest them into its spare area, and goes on
//! answering from the live one. One small write switches them at the end, so a crash or a cut half-way costs nothing but
//! the transfer. After a cut the [source](super::snapshot_source) goes on where it was, unless either end has restarted.
//!
//! A chunk is acknowledged once it is in a table, so the receiver's disk sets the source's pace.

use std::sync::Arc;

use liana_model::cluster::Role;
use liana_model::command::Outcome;
use liana_model::history::Relation;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{GroupMessage, PackedRows, SnapshotChunk};
use raft::eraftpb::{Message, MessageType};

use super::chunk_write::{ChunkWrite, ChunkWriteResult, OpenTable};
use super::envelope::{MAX_COUNTER, raft_id};
use super::log::snapshot_at;
use super::membership;
use super::state::{Context, Replica};
use super::transfer::RESUME_WITHIN;
use crate::engine::{Engine, Result, Space};
use crate::event::Event;
use crate::state::Machine;

/// A source never has more chunks of one transfer unacknowledged.
pub const WINDOW: u64 = 32;

pub struct Incoming {
    from: NodeId,
    transfer: u64,
    /// Tells this snapshot from every other that the node has received.
    receipt: u64,
    /// The primary and the term of the latest order.
    ordered_by: (NodeId, u64),
    heard_at: Millis,
    /// How many chunks have arrived, and how many of them are in tables.
    received: u64,
    written: u64,
    has_last: bool,
    waiting: Vec<PackedRows>,
    /// `None` while another thread has it.
    table: Option<OpenTable>,
}

impl Incoming {
    /// Its source no longer keeps the view from which it could resume.
    pub fn is_abandoned(&self, now: Now) -> bool {
        now.since(self.heard_at) > RESUME_WITHIN
    }

    fn is_all_written(&self) -> bool {
        self.has_last && self.written == self.received
    }

    /// The last chunk is acknowledged only when the snapshot has been given to Raft.
    fn acknowledgment(&self) -> GroupMessage {
        let chunks = self.written - u64::from(self.is_all_written());
        GroupMessage::Received { transfer: self.transfer, chunks: Some(chunks) }
    }
}

impl Replica {
    /// Whether the spare area holds a snapshot that is arriving, or is about to be installed.
    pub(crate) fn is_receiving(&self) -> bool {
        self.incoming.is_some() || self.raft.snap().is_some()
    }

    pub(super) fn receive_chunk(&mut self, from: NodeId, chunk: SnapshotChunk, context: &mut Context) {
        let SnapshotChunk { transfer, primary, term, number, rows, last, .. } = chunk;
        let known = self.incoming.as_ref().filter(|it| (it.from, it.transfer) == (from, transfer));
        let is_expected = known.map_or(number == 0, |it| {
            number < it.received || (number == it.received && !it.has_last && number < it.written + WINDOW)
        });
        let is_leader =
            self.host.topology.nodes().get(usize::from(primary)).is_some_and(|it| it.role == Role::Leader);
        let is_current = is_leader && primary != self.host.me && term >= self.raft.raft.term.max(1);
        // While Raft holds a snapshot, the spare area is about to become the live one.
        if !is_expected || !is_current || self.raft.snap().is_some() {
            self.send(from, GroupMessage::Received { transfer, chunks: None }, context.links);
            return;
        }
        if known.is_none() {
            self.begin_receiving(from, transfer, context);
        }
        let incoming = self.incoming.as_mut().expect("it was known or has begun");
        (incoming.ordered_by, incoming.heard_at) = ((primary, term), context.now.steady);
        if number == incoming.received {
            incoming.waiting.push(rows);
            (incoming.received, incoming.has_last) = (number + 1, last);
        } else {
            // A source that resumes repeats the chunks whose acknowledgments it missed.
            let acknowledgment = incoming.acknowledgment();
            self.send(from, acknowledgment, context.links);
        }
    }

    fn begin_receiving(&mut self, from: NodeId, transfer: u64, context: &mut Context) {
        self.inventory.renew_spare(context.draft);
        self.transfers_begun += 1;
        self.incoming = Some(Incoming {
            from,
            transfer,
            receipt: self.nonce.wrapping_add(self.transfers_begun << 32),
            ordered_by: (from, 0),
            heard_at: context.now.steady,
            received: 0,
            written: 0,
            has_last: false,
            waiting: Vec::new(),
            table: Some(OpenTable::default()),
        });
    }

    /// The engine must have all that has been drafted. The first piece of work looks whether the area is empty. The last
    /// has no chunks, and waits until the engine has ingested every table, so that this thread need not.
    pub(crate) fn start_chunk_write(&mut self, engine: &Arc<dyn Engine>) -> Option<ChunkWrite> {
        let incoming = self.incoming.as_mut().filter(|it| !it.waiting.is_empty() || it.is_all_written())?;
        Some(ChunkWrite {
            table: incoming.table.take()?,
            receipt: incoming.receipt,
            engine: engine.clone(),
            area: self.inventory.spare(),
            table_bytes: self.host.settings.snapshot_table_bytes,
            view: (incoming.written == 0 || incoming.is_all_written()).then(|| engine.snapshot()),
            chunks: std::mem::take(&mut incoming.waiting),
            is_last: incoming.has_last,
        })
    }

    pub(crate) fn finish_chunk_write(&mut self, work: ChunkWriteResult, context: &mut Context) -> Result<()> {
        let Some(mut incoming) = self.incoming.take_if(|it| it.receipt == work.receipt) else {
            return Ok(());
        };
        if work.table.is_none() || self.inventory.diverged {
            self.end_transfer(&incoming, None, context.links);
            return Ok(());
        }
        if incoming.is_all_written() {
            self.end_transfer(&incoming, Some(incoming.written), context.links);
            return self.offer_snapshot_to_raft(incoming.ordered_by, context);
        }
        if work.area_had_rows {
            // An inventory that was rolled back can forget an area that it had begun to fill.
            context.draft.clear(Space::Graph, self.inventory.spare().all());
        }
        context.draft.write()?;
        work.finished.into_iter().try_for_each(|table| context.draft.engine().ingest(table))?;
        (incoming.table, incoming.written) = (work.table, incoming.written + work.chunks);
        self.send(incoming.from, incoming.acknowledgment(), context.links);
        self.incoming = Some(incoming);
        Ok(())
    }

    fn end_transfer(&self, incoming: &Incoming, chunks: Option<u64>, links: &mut Connections) {
        self.send(incoming.from, GroupMessage::Received { transfer: incoming.transfer, chunks }, links);
    }

    fn offer_snapshot_to_raft(
        &mut self,
        (primary, term): (NodeId, u64),
        context: &mut Context,
    ) -> Result<()> {
        let whole = Machine::open(&**context.draft.engine(), self.inventory.spare(), &self.host.topology)?;
        // Raft panics at a huge index, and at a term of 0, which it takes to match an entry that it lacks.
        let (index, of_term) = whole.applied();
        if index >= MAX_COUNTER || !(1..=term).contains(&of_term) {
            return Ok(());
        }
        if self.has_diverged_from(&whole) {
            self.diverge();
            return Ok(());
        }
        let (msg_type, to) = (MessageType::MsgSnapshot, self.raft.raft.id);
        let mut message = Message { msg_type, from: raft_id(primary), to, term, ..Message::default() };
        message.set_snapshot(snapshot_at(whole.applied(), membership::state(whole.members())));
        self.step(message);
        Ok(())
    }

    /// Whether the snapshot lacks writes that this replica has applied, although it is not simply older.
    fn has_diverged_from(&self, snapshot: &Machine) -> bool {
        let (theirs, own) = (snapshot.position(), self.position());
        match snapshot.failover_log().relation(&theirs, &own) {
            Relation::Diverged => true,
            // A new term's first entry has no nonce and no version, so only its place in the log shows the fork.
            Relation::NotReached => {
                theirs.history == own.history
                    && (theirs.entry >= own.entry || theirs.entry.index >= own.entry.index)
            }
            Relation::Reached | Relation::Obsolete => false,
        }
    }

    /// Raft has accepted the snapshot in the spare area.
    pub(super) fn install_snapshot(&mut self, context: &mut Context) -> Result<()> {
        let (old, new) = (self.inventory.live(), self.inventory.spare());
        self.backlog.clear();
        self.transfers.clear();
        self.machine = Machine::open(&**context.draft.engine(), new, &self.host.topology)?;
        self.raft.mut_store().restart(self.machine.applied(), new, context.draft);
        self.inventory.switch_to_spare();
        self.inventory.save(context.draft);
        context.draft.clear_area(old);
        self.review_evidence();
        context.events.push(Event::SnapshotInstalled { shard: self.shard });
        let abandoned = self.proposals.abandon();
        self.conclude(abandoned, &Outcome::Unknown, context);
        tracing::info!(self.shard, "installed a snapshot");
        Ok(())
    }
}
