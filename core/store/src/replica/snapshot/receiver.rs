//! Receives a snapshot into the replica's spare copy, and then installs it.
//!
//! A chunk is acknowledged only once it is in a table, so the receiver's disk sets the sender's pace. After a broken
//! connection the [sender](super::sender) goes on where it was, unless either end has restarted.

use std::sync::Arc;

use liana_consensus::raft::MAX_COUNTER;
use liana_consensus::timeouts::SNAPSHOT_SENDER_TIMEOUT;
use liana_engine::{Engine, Result, Space};
use liana_model::cluster::{LogPosition, Role};
use liana_model::history::Relation;
use liana_model::{NodeId, Now};
use liana_protocol::peer::raft::{GroupMessage, SnapshotChunk};
use liana_protocol::peer::{Connections, Health};
use liana_state::StateMachine;

use super::chunk_write::{ChunkWrite, ChunkWriteResult, OpenTable};
use super::incoming::IncomingSnapshot;
use crate::copies::Traces;
use crate::event::Event;
use crate::replica::{Context, Replica, checkpoint};

impl Replica {
    /// Whether the spare copy holds a snapshot that is arriving, or is about to be installed.
    pub(crate) fn is_receiving_snapshot(&self) -> bool {
        self.snapshots.incoming.is_some() || self.consensus.raft().has_pending_snapshot()
    }

    /// The sender of the incoming snapshot, unless it has fallen silent.
    pub(crate) fn recent_snapshot_sender(&self, now: Now) -> Option<NodeId> {
        let incoming = self.snapshots.incoming.as_ref()?;
        (now.since(incoming.last_heard) < SNAPSHOT_SENDER_TIMEOUT).then_some(incoming.sender)
    }

    pub(crate) fn receive_chunk(&mut self, from: NodeId, chunk: SnapshotChunk, context: &mut Context) {
        let SnapshotChunk { transfer, primary, term, number, rows, last, .. } = chunk;
        let known = self
            .snapshots
            .incoming
            .as_ref()
            .filter(|known| known.sender == from && known.transfer == transfer);
        let is_expected = known.map_or(number == 0, |known| known.expects_chunk(number));
        // While Raft holds a snapshot, the spare copy is about to become the live one, and must not be touched.
        let is_ordered = if primary == self.node.id {
            self.may_take_from(from, LogPosition { term, index: 0 }, context.now)
        } else {
            self.could_be_primary(primary, term)
        };
        let (is_first, is_repeat) = (known.is_none(), known.is_some_and(|it| number < it.chunks_received));
        if !is_expected
            || !is_ordered
            || self.consensus.raft().has_pending_snapshot()
            || !(is_repeat || self.admit_chunk(rows.0.len(), is_first, context))
        {
            self.consensus.send(from, GroupMessage::Received { transfer, chunks: None }, context.connections);
            return;
        }
        if is_first {
            self.begin_receiving(from, transfer, context);
        }
        let incoming = self.snapshots.incoming.as_mut().expect("the snapshot was known or has begun");
        incoming.primary = primary;
        incoming.term = term;
        incoming.last_heard = context.now.steady;
        if number == incoming.chunks_received {
            incoming.waiting.push(rows);
            incoming.chunks_received += 1;
            incoming.has_last_chunk = last;
        } else {
            // A sender that resumes repeats the chunks whose acknowledgments it missed.
            let acknowledgment = incoming.acknowledgment();
            self.consensus.send(from, acknowledgment, context.connections);
        }
    }

    /// Deletes the rows of a snapshot that has proved needless, since no later purge would reach them. It waits until the live
    /// copy is current, because an inventory that was rolled back may take the newer copy for the spare.
    pub(crate) fn clear_needless_spare(&mut self, context: &mut Context) {
        if self.lacks_room_for_snapshot() && self.health(context.now) == Health::Current {
            self.snapshots.attempts.forget_failure();
        }
        fail::fail_point!("needless-snapshot-is-kept", |_| ());
        if self.snapshots.has_filled_spare
            && self.health(context.now) == Health::Current
            && self.consensus.has_caught_up()
            && self.recent_snapshot_sender(context.now).is_none()
            && !self.consensus.raft().has_pending_snapshot()
        {
            (self.snapshots.incoming, self.snapshots.has_filled_spare) = (None, false);
            self.inventory.clear_spare(context.batch);
        }
    }

    /// Whether Raft would take a message from that node, as the primary of that term.
    fn could_be_primary(&self, node: NodeId, term: u64) -> bool {
        let is_leader =
            self.node.topology.nodes().get(usize::from(node)).is_some_and(|spec| spec.role == Role::Leader);
        is_leader && node != self.node.id && term >= self.consensus.raft().term().max(1)
    }

    fn begin_receiving(&mut self, sender: NodeId, transfer: u64, context: &mut Context) {
        self.inventory.renew_spare(context.batch);
        self.snapshots.has_filled_spare = true;
        self.snapshots.incoming = Some(IncomingSnapshot {
            sender,
            transfer,
            local_id: self.snapshots.next_id(self.consensus.boot_nonce()),
            primary: sender,
            term: 0,
            last_heard: context.now.steady,
            chunks_received: 0,
            chunks_written: 0,
            has_last_chunk: false,
            waiting: Vec::new(),
            table: Some(OpenTable::default()),
        });
    }

    /// Hands the waiting chunks to another thread. The store's write batch must have been written.
    ///
    /// A snapshot's first [`ChunkWrite`] also checks that the spare copy is empty. The snapshot's last `ChunkWrite` has
    /// no chunks, and only waits until the engine has ingested every table, so that the store's thread need not wait.
    pub(crate) fn start_chunk_write(&mut self, engine: &Arc<dyn Engine>) -> Option<ChunkWrite> {
        let incoming = self.snapshots.incoming.as_mut()?;
        if incoming.waiting.is_empty() && !incoming.is_all_written() {
            return None;
        }
        let table = incoming.table.take()?;
        let is_first_or_last = incoming.chunks_written == 0 || incoming.is_all_written();
        Some(ChunkWrite {
            table,
            snapshot_id: incoming.local_id,
            engine: engine.clone(),
            prefix: self.inventory.spare(),
            table_bytes: self.settings.snapshot_table_bytes,
            view: if is_first_or_last { Some(engine.snapshot()) } else { None },
            chunks: std::mem::take(&mut incoming.waiting),
            ends_snapshot: incoming.has_last_chunk,
        })
    }

    /// Ingests the finished tables and acknowledges their chunks, or ends the transfer.
    pub(crate) fn finish_chunk_write(
        &mut self,
        result: ChunkWriteResult,
        context: &mut Context,
    ) -> Result<()> {
        let Some(mut incoming) =
            self.snapshots.incoming.take_if(|incoming| incoming.local_id == result.snapshot_id)
        else {
            return Ok(());
        };
        if result.table.is_none() || self.inventory.diverged {
            self.end_transfer(&incoming, None, context.connections);
            return Ok(());
        }
        if incoming.is_all_written() {
            self.end_transfer(&incoming, Some(incoming.chunks_written), context.connections);
            return self.offer_snapshot_to_raft(&incoming, context);
        }
        if result.spare_had_rows {
            // An inventory that was rolled back can forget a spare copy that it had begun to fill.
            for space in Space::STATE {
                context.batch.clear(space, self.inventory.spare().all());
            }
        }
        // The batch may delete the spare copy's rows, which must happen before the tables add theirs.
        context.batch.write()?;
        for table in result.finished_tables {
            context.batch.engine().ingest(table)?;
        }
        incoming.table = result.table;
        incoming.chunks_written += result.chunks;
        self.consensus.send(incoming.sender, incoming.acknowledgment(), context.connections);
        self.snapshots.incoming = Some(incoming);
        Ok(())
    }

    /// Sends the last acknowledgment, or a refusal if `chunks` is `None`.
    fn end_transfer(&self, incoming: &IncomingSnapshot, chunks: Option<u64>, connections: &mut Connections) {
        self.consensus.send(
            incoming.sender,
            GroupMessage::Received { transfer: incoming.transfer, chunks },
            connections,
        );
    }

    fn offer_snapshot_to_raft(&mut self, incoming: &IncomingSnapshot, context: &mut Context) -> Result<()> {
        let IncomingSnapshot { sender, primary, term, .. } = *incoming;
        let snapshot =
            StateMachine::open(&**context.batch.engine(), self.inventory.spare(), &self.node.topology)?;
        // raft-rs panics at a huge index, and at a term of 0, which it takes to match an entry that it lacks.
        let position = snapshot.applied();
        if position.index >= MAX_COUNTER || !(1..=term).contains(&position.term) {
            return Ok(());
        }
        if self.has_diverged_from(&snapshot) {
            self.mark_diverged();
            return Ok(());
        }
        // Raft would commit its own entry of that term and index, and not install the snapshot.
        if self.consensus.is_uncompared_proposal(sender, position) {
            self.consensus.ask_to_compare_proposals(sender, context.connections);
            return Ok(());
        }
        if primary != self.node.id {
            self.consensus.offer_snapshot(Some(primary), term, checkpoint(&snapshot));
        } else if self.may_take_from(sender, position, context.now) && !self.is_fork(&snapshot.position()) {
            self.consensus.offer_snapshot(None, term, checkpoint(&snapshot));
            if self.consensus.raft().has_pending_snapshot() {
                self.note_taken_from(sender, position, context.batch);
            }
        }
        Ok(())
    }

    /// Whether the snapshot lacks writes that this replica has applied, although it is not simply older.
    fn has_diverged_from(&self, snapshot: &StateMachine) -> bool {
        let theirs = snapshot.position();
        let own = self.position();
        match snapshot.terms().relation(self.consensus.raft().log().engine(), &theirs, &own) {
            Relation::Diverged => true,
            // A new term's first entry has no nonce and no version, so only its place in the log shows the divergence.
            Relation::NotReached => {
                theirs.history == own.history
                    && (theirs.entry >= own.entry || theirs.entry.index >= own.entry.index)
            }
            Relation::Reached | Relation::Obsolete | Relation::Forgotten => false,
        }
    }

    /// Raft has accepted the snapshot, so the spare copy becomes the live one, and the old live copy is deleted.
    /// If the snapshot no longer remembers that copy's term, nothing shows that it has the copy's writes, so the copy stays.
    pub(crate) fn install_snapshot(&mut self, context: &mut Context) -> Result<()> {
        let old = self.inventory.live();
        let new = self.inventory.spare();
        assert_ne!(old, new, "a snapshot is never received into the live copy");
        let old_position = self.position();
        self.writes.drop_committed_entries();
        self.snapshots.outgoing.clear();
        self.state = StateMachine::open(&**context.batch.engine(), new, &self.node.topology)?;
        self.consensus.note_installed(checkpoint(&self.state), context.batch);
        self.inventory.switch_to_spare();
        self.snapshots.has_filled_spare = false;
        self.snapshots.attempts.forget_failure();
        if self.relation(&old_position) == Relation::Forgotten {
            tracing::warn!(
                self.shard,
                "the old copy is too old to be compared with the snapshot, and is quarantined"
            );
            let copy = self.inventory.quarantine_spare(old_position)?;
            self.recovery
                .add_unreviewed_copy(copy.number, Traces::read(&**context.batch.engine(), old, &copy)?);
        } else {
            context.batch.clear_copy(old);
        }
        self.inventory.save(context.batch);
        self.review_evidence();
        context.events.push(Event::SnapshotInstalled { shard: self.shard });
        self.abandon_appended_proposals(context.events);
        tracing::info!(self.shard, "installed a snapshot");
        Ok(())
    }
}
