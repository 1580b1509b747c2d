//! What goes into the state machine, and what comes out.

use liana_engine::{DiskError, Result, decode};
use liana_model::block::WriteIndex;
use liana_model::cluster::Members;
use liana_model::command::{AdminCommand, Command, InverseWrite, Operation, Outcome, Receipt, Write};
use liana_model::feed::FeedRetention;
use liana_model::format::{Format, Formats};
use liana_model::isolation::Ticket;
use liana_model::ledger::Note;
use liana_model::origin::Origin;
use liana_model::{Millis, ShardId};
use serde::{Deserialize, Serialize};

/// The data of a log entry. An *empty entry* has no commands, and only advances the watermark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct EntryPayload {
    /// The format of the entry, and of all that the shard writes from this entry on, unless it already has a newer one.
    /// This field comes first, so that every program can tell from the first byte whether it knows the rest.
    pub format: Format,
    /// The group's members from this entry on. The second byte shows whether this field is set.
    pub members: Option<Members>,
    /// The random nonce of the proposer's term.
    pub nonce: u32,
    /// The nonce in the entry before this one. The nonces chain the entries, so a replica never applies an entry on top
    /// of a diverged log, even if the terms and indexes match.
    pub previous_nonce: u32,
    /// The proposer's wall clock, which the entry's versions follow.
    pub wall_us: u64,
    /// The monotonic time since the proposer's last entry of this term. The shard's *age* is the sum of these.
    pub elapsed: Millis,
    /// The boot nonces of the replicas that the proposer knew to be recovering. Applying the entry ends their recovery.
    pub recovery_nonces: Vec<u64>,
    /// The proposer's limits on the change feed, by which every replica trims its own.
    pub feed_retention: FeedRetention,
    /// The commands are applied in order, and each has its own result.
    pub commands: Vec<Command>,
}

impl EntryPayload {
    /// Returns `None` for the entry with which Raft opens a term, which has no data.
    pub fn decode(data: &[u8]) -> Result<Option<EntryPayload>> {
        let Some(format) = EntryPayload::format_of(data) else { return Ok(None) };
        Formats::KNOWN
            .check(format.migrated())
            .map_err(|unknown| DiskError::Invalid(format!("a log entry {unknown}")))?;
        decode(data).map(Some)
    }

    /// The format of an encoded payload, unless the entry has no data.
    pub fn format_of(data: &[u8]) -> Option<Format> {
        data.first().copied().map(Format)
    }

    pub fn opens_read_view(&self) -> bool {
        self.commands.iter().any(|command| {
            let Some(Write { operation, .. }) = command.as_write() else { return false };
            matches!(operation, Operation::AdminCommand { admin_command: AdminCommand::OpenReadView, .. })
        })
    }
}

/// What came of a command on the shard whose log it went into.
#[derive(Debug)]
pub enum CommandResult {
    /// The outcome can be sent to the client at once.
    Final(Outcome),
    /// The write is committed here, and may be acknowledged once another shard has applied its inverse write.
    AwaitsInverse(PendingInverse),
    /// The block is committed, and may be acknowledged once other shards have applied all that it put in the outbox.
    AwaitsBlock(PendingBlock),
    /// A delivery has applied parts of blocks, or relayed writes. Its outcome can be sent at once. Each part, which is named by its
    /// sequence number, gets a further outcome once its inverse writes are applied.
    AppliedParts(Outcome, Vec<(u64, PendingBlock)>),
    /// The command is parked behind a lock, or is an isolated block. This entry or a later one [resumes](Resumed) it.
    Deferred(Ticket),
}

/// What an entry has done for [isolated blocks](liana_model::isolation), besides its commands' results.
#[derive(Debug, Default)]
pub struct Sequels {
    /// In the order in which they have made their rows of the outbox, which follow those of the entry's commands.
    pub resumed: Vec<Resumed>,
    /// The destination and the sequence number of each step that it has put in the outbox.
    pub steps: Vec<(ShardId, u64)>,
    /// What the followers' ledgers must be told.
    pub notes: Vec<Note>,
}

/// The result of a command that was deferred.
#[derive(Debug)]
pub struct Resumed {
    pub ticket: Ticket,
    pub result: CommandResult,
    /// The shard has only [relayed](liana_model::pipeline) the write.
    pub is_relayed: bool,
}

/// What one shard has done for a block, as its coordinator or as a participant.
#[derive(Debug, Default)]
pub struct PendingBlock {
    /// The result of each write that this shard orders. It is final or deferred, or awaits an inverse write.
    pub writes: Vec<(WriteIndex, CommandResult)>,
    /// The parts that the coordinator has put in its outbox, each with its destination and its sequence number.
    pub parts: Vec<(ShardId, u64)>,
    /// A command that is no block, or a refusal, may also wait for other shards. It is answered with this.
    pub reply: Option<Outcome>,
}

/// An inverse write that has entered the outbox, and the reply that waits for it.
#[derive(Debug)]
pub struct PendingInverse {
    /// The reply. If the inverse write has a version request, the destination supplies the reply's version.
    pub receipt: Receipt,
    /// The shard that must apply the inverse write.
    pub to: ShardId,
    /// The inverse write's number among those for that shard.
    pub sequence: u64,
    /// A copy of the outbox's row, so that the first delivery needs no read.
    pub write: InverseWrite,
    /// That row's origin.
    pub origin: Option<Origin>,
    /// False for a move or a repair, whose row holds more than `write`.
    pub is_whole_row: bool,
}

impl PendingInverse {
    /// A retry waits for an empty inverse write, which does not name its link.
    pub fn may_be_retried_retype(&self) -> bool {
        self.write.assignments.is_empty() && self.receipt.result == 1
    }
}

impl From<Outcome> for CommandResult {
    fn from(outcome: Outcome) -> CommandResult {
        CommandResult::Final(outcome)
    }
}

impl From<Receipt> for CommandResult {
    fn from(receipt: Receipt) -> CommandResult {
        CommandResult::Final(Outcome::Done(receipt))
    }
}
