//! What the store tells its caller at the end of an event-loop iteration.

use liana_model::change::Change;
use liana_model::command::{Command, Outcome};
use liana_model::history::ShardPosition;
use liana_model::isolation::Ticket;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::scan::ReadViewId;
use liana_model::{NodeId, ShardId, Watermark};
use liana_state::CommandResult;
use liana_state::read::ShardView;

/// Says where a proposal's result must be sent. The store does not look at it, and only hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplyAddress {
    /// The node that delivered the proposal, and through which the result returns.
    pub via: NodeId,
    /// The node that waits for the result.
    pub origin: NodeId,
    /// The number by which that node knows the proposal.
    pub request: u64,
}

/// Who waits at this replica for a command's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// The command was proposed to this replica, with this address.
    Proposer(ReplyAddress),
    /// This replica has forwarded the command to the primary.
    Follower {
        /// The follower that has sent it.
        origin: NodeId,
        /// That follower's number for it.
        request: u64,
    },
}

/// What came of a command.
#[derive(Debug)]
pub struct Applied {
    /// Who waits for it here.
    pub asker: Option<Asker>,
    /// What the result does not show of the command.
    pub kind: CommandKind,
    /// The result may still have to wait for an inverse write.
    pub result: CommandResult,
}

/// The commands that the outbox's senders must tell apart.
#[derive(Clone, Copy, Debug)]
pub enum CommandKind {
    /// A write that the shard only [relays](liana_model::pipeline).
    Relayed,
    /// Rows of another shard's outbox.
    Delivery(AppliedDelivery),
    #[expect(missing_docs, reason = "the variant's comment says it")]
    /// An earlier command whose result was deferred, and that was either `Relayed` or `Other`. The leader knows who waits for it.
    Resumed { ticket: Ticket, is_relayed: bool },
    /// No command, but the entry's steps of isolated blocks. They are the parts of its result.
    Steps,
    /// Any other command, or one that was never applied.
    Other,
}

/// Where a delivery's rows came from.
#[derive(Clone, Copy, Debug)]
pub struct AppliedDelivery {
    /// The shard whose outbox has them.
    pub source: ShardId,
    /// The last one's sequence number.
    pub last: u64,
    /// How far the sender had applied the source's log.
    pub position: ShardPosition,
}

impl Applied {
    /// The outcome of a proposal that this replica has not applied.
    pub(crate) fn not_applied(reply_to: ReplyAddress, outcome: Outcome) -> Applied {
        let asker = Some(Asker::Proposer(reply_to));
        Applied { asker, kind: CommandKind::Other, result: outcome.into() }
    }
}

impl CommandKind {
    pub(crate) fn of(command: &Command) -> CommandKind {
        match *command {
            _ if matches!(
                command.pipelining(),
                Some(Pipelining { handling: Handling::Relayed { .. }, .. })
            ) =>
            {
                CommandKind::Relayed
            }
            Command::Delivery { from, first, ref writes, ref lineage, .. } if !writes.is_empty() => {
                let last = first.saturating_add(writes.len() as u64 - 1);
                CommandKind::Delivery(AppliedDelivery { source: from, last, position: lineage.position })
            }
            _ => CommandKind::Other,
        }
    }
}

/// Something that has happened to one replica. A shard's events are in order, and the engine already holds their
/// effects.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most events are results")]
pub enum Event {
    /// The replica has applied entries, and its watermark has a later version.
    Advanced {
        /// The replica's shard.
        shard: ShardId,
        /// What the entries did to items, in the order of their versions. Empty entries leave this empty.
        changes: Vec<Change>,
        /// What they did that the followers' ledgers must know of.
        notes: Vec<liana_model::ledger::Note>,
    },
    /// The primary has confirmed that the shard is idle.
    Confirmed {
        /// The replica's shard.
        shard: ShardId,
        /// The replica's watermark, which has a later wall time than before and the same version.
        watermark: Watermark,
    },
    /// A snapshot has replaced the replica's state, so there is no telling which items have changed.
    SnapshotInstalled {
        /// The replica's shard.
        shard: ShardId,
    },
    /// Takes the place of `Advanced` when a bulk load has closed the shard. The load will add items without announcing any
    /// change, so every cache must drop the shard. None is filled again until the shard has opened. Caches also drop a shard
    /// when an object that they may hold from format 11, without its deadline, becomes overdue.
    CachesOutdated {
        /// The replica's shard.
        shard: ShardId,
    },
    /// The replica has started again from another copy, or is gone. Nothing known about the old copy holds any more.
    Reset {
        /// The replica's shard.
        shard: ShardId,
    },
    /// The replica has found that its shard is lost, and must serve nobody.
    Lost {
        /// The replica's shard.
        shard: ShardId,
    },
    /// A command has its result. If it was not proposed to this replica, it concerns a follower here or some outbox.
    Decided {
        /// The replica's shard.
        shard: ShardId,
        /// The command.
        command: Applied,
    },
    /// The replica has applied an operator's command to open a read view, for a backup or a check.
    ReadViewOpened {
        /// The replica's shard.
        shard: ShardId,
        /// The index of the command's entry, so every replica has the same view under the same id.
        id: ReadViewId,
        /// The engine keeps the view's rows for as long as this value lives.
        view: ShardView,
    },
    /// The replica has learned of another primary or term, or no longer knows of any primary.
    PrimaryChanged {
        /// The replica's shard.
        shard: ShardId,
    },
}
