//! Receives a snapshot, for a replica that the log can no longer bring up to date.
//!
//! The receiver writes the chunks into its spare area, and goes on answering from the other. One small
//! write switches them at the end, so a crash or a cut half-way costs nothing but the transfer. After a cut the
//! [source](super::snapshot_source) goes on where it was, unless either end has restarted.

use std::sync::Arc;

use liana_graph::NodeId;
use liana_graph::cluster::Role;
use liana_graph::command::Outcome;
use liana_graph::history::Relation;
use liana_wire::peer::raft::{Chunk, GroupMessage};
use raft::eraftpb::{Message, MessageType};

use super::envelope::{MAX_COUNTER, raft_id};
use super::log::snapshot_at;
use super::membership;
use super::state::{Context, Replica};
use crate::disk::{Batch, Result, Space};
use crate::event::Event;
use crate::machine::Machine;

#[derive(Clone, Copy)]
pub struct Incoming {
    from: NodeId,
    id: u64,
    /// The number of the next chunk.
    next: u64,
}

impl Replica {
    /// Whether the spare area holds a snapshot that is arriving, or is about to be installed.
    pub(crate) fn is_receiving(&self) -> bool {
        self.incoming.is_some() || self.raft.snap().is_some()
    }

    pub(super) fn receive_chunk(&mut self, from: NodeId, chunk: Chunk, context: &mut Context) -> Result<()> {
        let Chunk { transfer, primary, term, number, rows, last, .. } = chunk;
        let next = self.incoming.filter(|it| (it.from, it.id) == (from, transfer)).map_or(0, |it| it.next);
        let is_leader =
            self.host.topology.nodes().get(usize::from(primary)).is_some_and(|it| it.role == Role::Leader);
        let is_current = is_leader && primary != self.host.me && term >= self.raft.raft.term.max(1);
        // While Raft holds a snapshot, the spare area is about to become the live one.
        let welcome = number <= next && is_current && self.raft.snap().is_none();
        self.send(
            from,
            GroupMessage::Received { transfer, chunks: welcome.then(|| number + 1) },
            context.links,
        );
        // A source that resumes repeats the chunks whose acknowledgments it missed.
        if !welcome || number < next {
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
            let mut message = Message { msg_type, from: raft_id(primary), to, term, ..Message::default() };
            message.set_snapshot(snapshot_at(whole.applied(), membership::state(whole.members())));
            self.step(message);
        }
        Ok(())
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
        context.events.push(Event::Replaced { shard: self.shard });
        let abandoned = self.proposals.abandon();
        self.conclude(abandoned, &Outcome::Unknown, context);
        tracing::info!(self.shard, "installed a snapshot");
        Ok(())
    }
}
