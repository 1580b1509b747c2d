//! Rebuilds a replica that the log can no longer bring up to date.
//!
//! The receiver writes the chunks into its spare area, and goes on answering from the other. One small
//! write switches them at the end, so a crash or a cut half-way costs nothing but the transfer.

use std::sync::Arc;

use liana_graph::command::Outcome;
use liana_graph::history::Relation;
use liana_graph::{Millis, NodeId, Now};
use liana_wire::peer::raft::{Chunk, GroupMessage};
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::envelope::{MAX_COUNTER, raft_id};
use super::log::snapshot_at;
use super::membership;
use super::state::{Context, Replica};
use super::transfer::{Incoming, Outgoing};
use crate::disk::{Batch, DiskError, Result, Space};
use crate::event::Event;
use crate::machine::Machine;

/// How long after a chunk the log is kept for its receiver.
const CATCH_UP: Millis = 30_000;

impl Replica {
    pub(super) fn begin_transfer(&mut self, to: NodeId, now: Now) {
        if let Some(office) = &mut self.office {
            office.snapshot_bytes.remove(&to);
            office.transfers.insert(to, Outgoing::new(self.host.nonce.wrapping_add(now.steady), now));
            tracing::info!(self.shard, to, "sending a snapshot");
        }
    }

    pub fn is_transferring(&self) -> bool {
        self.office.as_ref().is_some_and(|office| !office.transfers.is_empty())
    }

    /// Whether the spare area holds a snapshot that is arriving, or is about to be installed.
    pub(crate) fn is_receiving(&self) -> bool {
        self.incoming.is_some() || self.raft.snap().is_some()
    }

    /// How many chunks each receiver has yet to acknowledge.
    pub(crate) fn chunks_in_flight(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let transfers = self.office.iter().flat_map(|office| &office.transfers);
        transfers.map(|(&to, transfer)| (to, transfer.unacknowledged()))
    }

    /// Sends a chunk to each peer that has room for one, and returns their size. The draft must be empty.
    pub(crate) fn send_chunks(
        &mut self,
        has_room: impl Fn(NodeId) -> bool,
        context: &mut Context,
    ) -> Result<usize> {
        let Some(office) = &mut self.office else { return Ok(0) };
        let (engine, size) = (&**context.draft.engine(), self.host.settings.snapshot_chunk_bytes);
        let (mut chunks, mut total, mut failed) = (Vec::new(), 0, Vec::new());
        for (&to, transfer) in &mut office.transfers {
            if transfer.has_more() && has_room(to) && !context.links.is_congested(to) {
                let sender = (self.inventory.history, office.term);
                let (chunk, size) =
                    match transfer.next_chunk(engine, self.machine.area(), sender, size, context.now) {
                        // The transfer reads an older view of the engine, whose damage need not be this replica's. If it
                        // is, the engine reports it, and the next tick sets the replica aside.
                        Err(DiskError::Damaged(_)) => {
                            failed.push(to);
                            continue;
                        }
                        result => result?,
                    };
                chunks.push((to, chunk));
                total += size;
                *office.snapshot_bytes.entry(to).or_default() += size;
                office.keep_log_until = context.now.steady + CATCH_UP;
            }
        }
        for to in failed {
            self.end_transfer(to, SnapshotStatus::Failure);
        }
        for (to, chunk) in chunks {
            self.send(to, GroupMessage::Snapshot(chunk), context.links);
        }
        Ok(total)
    }

    /// The size of the largest snapshot whose receiver has yet to catch up from the log.
    pub(super) fn snapshot_awaiting_log(&mut self, now: Now) -> Option<usize> {
        let mut sizes = std::mem::take(&mut self.office.as_mut()?.snapshot_bytes);
        sizes.retain(|&peer, _| self.members().has(peer) && !self.is_level(peer));
        let office = self.office.as_mut().filter(|office| now.steady < office.keep_log_until)?;
        office.snapshot_bytes = sizes;
        office.snapshot_bytes.values().copied().max()
    }

    pub(super) fn chunks_received(&mut self, from: NodeId, id: u64, chunks: Option<u64>, now: Now) {
        let transfer = self.office.as_mut().and_then(|office| office.transfers.get_mut(&from));
        let Some(transfer) = transfer.filter(|transfer| transfer.id == id) else { return };
        match chunks {
            None => self.end_transfer(from, SnapshotStatus::Failure),
            Some(chunks) if transfer.acknowledge(chunks, now) => {
                self.end_transfer(from, SnapshotStatus::Finish)
            }
            Some(_) => {}
        }
    }

    pub(super) fn expire_transfers(&mut self, now: Now) {
        let transfers = self.office.iter().flat_map(|office| &office.transfers);
        let stalled: Vec<_> =
            transfers.filter(|(_, transfer)| transfer.has_stalled(now)).map(|(&to, _)| to).collect();
        stalled.into_iter().for_each(|to| self.end_transfer(to, SnapshotStatus::Failure));
    }

    fn end_transfer(&mut self, to: NodeId, status: SnapshotStatus) {
        self.office.as_mut().and_then(|office| office.transfers.remove(&to));
        self.raft.report_snapshot(raft_id(to), status);
    }

    pub(super) fn receive_chunk(&mut self, from: NodeId, chunk: Chunk, context: &mut Context) -> Result<()> {
        let Chunk { transfer, term, number, rows, last, .. } = chunk;
        let expected = number == 0 || self.incoming == Some(Incoming { from, id: transfer, next: number });
        // While Raft holds a snapshot, the spare area is about to become the live one.
        let welcome = expected && term >= self.raft.raft.term.max(1) && self.raft.snap().is_none();
        self.send(
            from,
            GroupMessage::Received { transfer, chunks: welcome.then(|| number + 1) },
            context.links,
        );
        if !welcome {
            return Ok(());
        }
        self.incoming = Some(Incoming { from, id: transfer, next: number + 1 }).filter(|_| !last);
        let (spare, engine) = (self.inventory.spare(), context.draft.engine());
        engine.write(Arc::new(Batch {
            cleared: if number == 0 {
                vec![(Space::Graph, spare.all()), (Space::Log, spare.all())]
            } else {
                Vec::new()
            },
            values: rows
                .into_iter()
                .map(|(key, value)| ((Space::Graph, spare.key(&key)), Some(value)))
                .collect(),
        }))?;
        let whole = last.then(|| Machine::open(&**engine, spare, &self.host.topology)).transpose()?;
        // Raft panics at a huge index, and at a term of 0, which it takes to match an entry that it lacks.
        let is_plausible = |(index, of_term)| index < MAX_COUNTER && (1..=term).contains(&of_term);
        if let Some(whole) = whole.filter(|whole| is_plausible(whole.applied())) {
            if whole.failover_log().relation(&whole.position(), &self.position()) == Relation::Diverged {
                self.diverge();
                return Ok(());
            }
            let (msg_type, to) = (MessageType::MsgSnapshot, self.raft.raft.id);
            let mut message = Message { msg_type, from: raft_id(from), to, term, ..Message::default() };
            message.set_snapshot(snapshot_at(whole.applied(), membership::state(whole.members())));
            self.step(message);
        }
        Ok(())
    }

    /// Raft has accepted the snapshot in the spare area.
    pub(super) fn install_snapshot(&mut self, context: &mut Context) -> Result<()> {
        let (old, new) = (self.inventory.live(), self.inventory.spare());
        self.backlog.clear();
        self.machine = Machine::open(&**context.draft.engine(), new, &self.host.topology)?;
        self.raft.mut_store().restart(self.machine.applied(), new, context.draft);
        self.inventory.switch_to_spare();
        self.inventory.save(context.draft);
        context.draft.clear_area(old);
        self.review_evidence();
        context.events.push(Event::Replaced { shard: self.shard });
        let abandoned = self.proposals.abandon();
        self.conclude(abandoned, &Outcome::Unknown, context);
        tracing::info!(self.shard, "installed a snapshot");
        Ok(())
    }
}
