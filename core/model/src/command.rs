//! What can be put in a shard's log, and what comes of it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::catalog::LinkType;
use crate::{Id, Key, Millis, ShardId, Version};

/// Stands for a `ONCE` key together with the command that carried it.
pub type Digest = [u8; 16];

/// The memory that a node needs to keep track of an unanswered write, beyond its size.
const OVERHEAD: usize = 448;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Write(Write),
    /// Changes nothing. Its outcome names a version that covers every write acknowledged before it.
    Barrier,
    /// Inverse writes from the outbox of the shard `from`, numbered from `first`.
    InverseWrites {
        from: ShardId,
        /// The sender will never send this number or a lower one again. The receiver already has all such
        /// writes, unless an operator has recovered one of the two shards.
        confirmed: u64,
        first: u64,
        writes: Vec<InverseWrite>,
    },
    /// The shard `to` has applied this shard's inverse writes, up to and including `through`.
    TrimOutbox {
        to: ShardId,
        through: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub operation: Operation,
    pub once: Option<Digest>,
    /// The shard's age after which the write is refused. Without it, a retry that was held up for
    /// long enough would outlive the memory of its `ONCE` key.
    pub expires: Millis,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Creates an object, with an id that the shard chooses.
    Add {
        kind: String,
        data: Bytes,
    },
    Object {
        id: Id,
        if_version: Option<Version>,
        edit: ObjectEdit,
    },
    Link {
        id1: Id,
        kind: LinkType,
        id2: Id,
        edit: LinkEdit,
    },
    Define {
        name: String,
        inverse: Option<String>,
    },
    AdminCommand {
        shard: ShardId,
        admin_command: AdminCommand,
    },
    /// Makes this the cluster's shape, if its epoch is the next.
    Reconfigure {
        config: Bytes,
    },
}

/// What the tools that copy and check a cluster ask of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminCommand {
    /// Every replica keeps its state as of this entry, to be scanned. The result names the pin.
    OpenReadView,
    /// Is answered once that shard has applied every inverse write in this one's outbox.
    DrainOutbox(ShardId),
    /// No id up to this one will be handed out. The result is the highest that is now spoken for.
    ReserveIds(Id),
    /// Asks whether the group is what the shape of this epoch wants. If so, the result and the version are this
    /// entry's index and term; if not, both are 0.
    CheckArrived(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectEdit {
    /// With `keep_type`, it is refused if it would replace an object of another type.
    Put {
        kind: String,
        data: Bytes,
        keep_type: bool,
    },
    Update(Bytes),
    Merge(Bytes),
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkEdit {
    Add { time: Option<u64>, data: Bytes },
    Delete,
    Retype(LinkType),
}

/// Sets the link to `id2` in one list to a time and data, or removes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkAssignment {
    pub list: Key,
    pub id2: Id,
    pub value: Option<(u64, Bytes)>,
}

/// The half of a write that falls on another shard. A write that changed nothing still leaves an
/// empty one, and so waits for those before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InverseWrite {
    pub assignments: SmallVec<[LinkAssignment; 1]>,
    /// Set when the list that the client named is on the far shard, which then supplies the version.
    pub version_request: Option<VersionRequest>,
    /// The sequence number that it was issued with, if a recovery has since given it another.
    pub first_number: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionRequest {
    /// The list's version after the write, to be remembered under the digest.
    Version { list: Key, once: Option<Digest> },
    /// The version that was remembered.
    Replay(Digest),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done(Receipt),
    /// `IFVERSION` did not match this, the object's version.
    Conflict(Version),
    /// The write would have replaced an object of this other type, and was asked not to.
    OtherType(String),
    Invalid(String),
    /// Did not take effect, and never will. It is safe to send again.
    Refused(Refusal),
    Unknown,
    /// Answers [`Command::Mirror`]: every inverse write up to `through` is saved, at or before `watermark`.
    /// `reports` has a version for each numbered write that asked for one, and was new.
    InversesApplied {
        through: u64,
        watermark: Version,
        versions: Vec<(u64, Version)>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub result: u64,
    pub version: Version,
    /// A copy of the ordering shard has the write once its watermark is here.
    pub watermark: Version,
    /// The same for the shard of the inverse link.
    pub inverse: Option<(ShardId, Version)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    NoPrimary,
    Overloaded,
    Expired,
    /// It would rewrite much, and its log entry has had its share of such writes.
    Costly,
}

impl AdminCommand {
    /// Leaves more ids to hand out than anyone can use.
    pub const MAX_RESERVED: Id = 1 << 62;
}

impl Operation {
    /// About how many bytes it takes in a message or a log.
    /// About how much memory a node needs for the write until it is answered.
    pub fn footprint(&self) -> usize {
        self.size() + OVERHEAD
    }

    pub fn size(&self) -> usize {
        use ObjectEdit::{Merge, Put, Update};
        64 + match self {
            Operation::Add { data, .. }
            | Operation::Reconfigure { config: data }
            | Operation::Object { edit: Put { data, .. } | Update(data) | Merge(data), .. }
            | Operation::Link { edit: LinkEdit::Add { data, .. }, .. } => data.len(),
            _ => 0,
        }
    }
}

impl InverseWrite {
    pub fn size(&self) -> usize {
        64 + self.assignments.iter().flat_map(|a| &a.value).map(|(_, data)| data.len()).sum::<usize>()
    }
}

impl Command {
    /// About how much memory a primary needs for the command until it is decided.
    pub fn footprint(&self) -> usize {
        self.size() + OVERHEAD
    }

    pub fn size(&self) -> usize {
        match self {
            Command::Write(write) => write.operation.size(),
            Command::InverseWrites { writes, .. } => {
                16 + writes.iter().map(InverseWrite::size).sum::<usize>()
            }
            Command::Barrier | Command::TrimOutbox { .. } => 16,
        }
    }
}
