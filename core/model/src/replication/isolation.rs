//! Isolated blocks, which take effect as if one after another. They are new in format 13.
//!
//! # The commit
//!
//! It is two-phase commit with strict two-phase locking. Every message is a [`Step`], which travels as a row of an
//! [outbox](crate::command::OutboxWrite), and so arrives once and in order through any failover.
//!
//! ```text
//!   opener                 shard that orders a write      shard of its inverse         decider
//!   1. locks its writes
//!      |----- Prepare ----> 2. locks and checks them
//!      |                       |------- Prepare --------> 3. marks the list
//!      |------ Vote -----------+-------- Vote ---------------+------- Vote ----------> 4. decides, and applies
//!      |<---- Commit ----------+<------- Commit -------------+<------ Commit ----------|
//!   5. Each shard applies all that the block does there, in one entry, and passes the commit on behind its `Prepare`.
//!      |<---- Applied ---------+-------- Applied ------------+------- Applied ---------|
//!   6. The opener answers, and remembers the answer under the block's `ONCE` key.
//! ```
//!
//! Steps to oneself take no entry, so a block on two shards takes three commits in turn. A *piece* is what one `Prepare` asks for.
//!
//! Nothing is turned away by a lock: a write is *parked* behind it, and a piece waits. A block that keeps an older one waiting is
//! cancelled at its decider, which is wound-wait. Its opener then makes another *attempt*, which is as old as the first.
//!
//! An inverse write of no block passes every lock, so it can change a count that a `LIMIT` has read. The limits on lists with
//! inverses are therefore judged last, when all locks are held.
//!
//! A block of one shard, or of one pair of ids, [takes one step](Block::takes_one_step) as a plain one does, and holds no lock.
//!
//! `testing/model-check` has a model of all this, with a race for each rule.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::access::{Action, Cost, Target};
use super::operation::{Block, BlockWrite, Operation, WriteIndex};
use super::outbox::LinkAssignment;
use super::outcome::{BlockReceipt, Rejection};
use crate::cluster::Topology;
use crate::ledger::{Items, Needs};
use crate::{Key, Millis, ShardId, Version};

/// A client's write or block is refused once it has waited this long for its turn, on all of its shards together. Its follower
/// [shortens](crate::command::Command::Hurried) that, if it would not leave the time to make one that has just got its turn.
pub const MAX_WAIT: Millis = 2500;
/// A shard asks the decider to cancel an attempt that has held its locks for this long.
pub const PATIENCE: Millis = 3000;

/// Names a command whose result comes in a later entry. It is a version of the command's shard, so no history uses it twice.
pub type Ticket = Version;

/// One attempt of an isolated block. The lower is the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attempt {
    /// The [time](crate::origin) of the entry that opened the block. A wrong clock only changes who gives way.
    pub opened_us: u64,
    /// The shard that has opened the block.
    pub opener: ShardId,
    /// Names the block there.
    pub ticket: Ticket,
    /// Counts the block's attempts from 0.
    pub number: u32,
}

/// Which shards take part in a block. Any of them may be the first that the decider hears from, so each is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// The shard that collects the votes.
    pub decider: ShardId,
    /// Every shard that has a piece, in order.
    pub shards: Vec<ShardId>,
    /// Those that order a write which can change something.
    pub writers: Vec<ShardId>,
    /// Those that hold a limited list with an inverse.
    pub judges: Vec<ShardId>,
    /// How many pieces must vote.
    pub pieces: usize,
    /// What the block writes, for the [ledgers](crate::ledger).
    pub items: Items,
}

/// The writes of a block that one shard orders, as they fall on one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Share {
    /// The two are the same shard.
    Writes(Vec<(WriteIndex, BlockWrite)>),
    /// They differ. There are none if the ordering shard has only checked links, or has refused the block.
    Inverses(Vec<LinkSides>),
}

/// What one write of a link with an inverse does on one shard, as the ordering shard has worked it out under its lock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkSides {
    /// The write's place in its block.
    pub index: WriteIndex,
    /// The lists that the write names there, even if it leaves them as they are.
    pub lists: SmallVec<[Key; 2]>,
    /// The links to set or remove in them.
    pub assignments: SmallVec<[LinkAssignment; 1]>,
    /// The list that the client named, if it lies there.
    pub named: Option<Key>,
    /// The `LIMIT` on that list.
    pub limit: Option<u64>,
}

/// What a piece says of its block, and why an attempt is aborted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its conditions hold.
    #[default]
    Accept,
    /// This attempt must fail, and another may succeed.
    TryAgain,
    /// A condition has failed.
    Refuse(Rejection),
    /// A recovery has taken the decision from the decider, so other shards may have made their writes.
    Lost,
}

/// One message of the commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments say it")]
pub enum Step {
    /// Asks for the locks of one piece.
    Prepare { attempt: Attempt, roles: Roles, share: Share },
    /// A piece has had its locks since that version of the sender.
    Vote { attempt: Attempt, roles: Roles, verdict: Verdict, locked_at: Version },
    /// All locks are held, so the limits can be judged.
    Judge(Attempt),
    /// The answer to that.
    Judgment(Attempt, Verdict),
    /// A timeout or a wound, which aborts the attempt unless that has been decided. A piece of the sender's has voted before this, or
    /// else never will.
    Cancel { attempt: Attempt, roles: Roles, has_voted: bool },
    /// The sender has applied the block by `version`. When it was decided, the decider's latest [cut](crate::cut) had that number.
    Commit { attempt: Attempt, version: Version, cut: u64, needs: Needs },
    /// Releases the attempt's locks.
    Abort(Attempt, Verdict),
    /// Tells the opener what the sender knows of the replies. It has 0 for a number that another shard supplies.
    Applied(Attempt, BlockReceipt),
    /// The next rows are the inverse writes of a block of one pair, and must be delivered together with this one. The sender has applied it at `version`.
    Pair { rows: usize, version: Version, items: Items },
    /// `Prepare`, for a block that has used up some of its [`MAX_WAIT`]. It is new in format 14.
    HurriedPrepare { attempt: Attempt, roles: Roles, share: Share, waited: Millis },
    /// The attempt keeps an object from expiring, so any of its pieces that waits for a lock must give up. It is new in format 14.
    StopWaiting(Attempt),
    /// `Vote`, for the inverses of the writes that another shard orders. If that is recovered, it may ask for them again, and the piece
    /// must not count twice. It is new in format 14.
    InverseVote { attempt: Attempt, roles: Roles, verdict: Verdict, locked_at: Version, ordered_by: ShardId },
}

impl Attempt {
    /// Whether the two are attempts of one block.
    pub fn is_of_same_block(self, other: Attempt) -> bool {
        (self.opener, self.ticket) == (other.opener, other.ticket)
    }
}

impl Verdict {
    /// What two verdicts say together. Of two refusals, the first stands.
    pub fn and(self, later: Verdict) -> Verdict {
        let weight = |verdict: &Verdict| match verdict {
            Verdict::Accept => 0,
            Verdict::TryAgain => 1,
            Verdict::Refuse(_) => 2,
            Verdict::Lost => 3,
        };
        if weight(&later) > weight(&self) { later } else { self }
    }
}

impl Block {
    /// Whether one entry of one shard can isolate the block. That is so if it lies on one shard, or names only the links with
    /// inverses between two ids. But a limit must first wait for its list's inverses.
    pub fn takes_one_step(&self, topology: &Topology) -> bool {
        let pair_of = |write: &BlockWrite| {
            let Target::Link { id1, kind, id2, .. } = write.access().target else { return None };
            kind.inverse.map(|_| Topology::ordering_id_first(id1, id2))
        };
        let pair = self.0.first().and_then(pair_of);
        let is_of_one_pair = pair.is_some() && self.0.iter().all(|write| pair_of(write) == pair);
        self.0.iter().all(|write| write.judged_list().is_none())
            && (is_of_one_pair || self.shards(topology).len() == 1)
    }

    /// The decider is another shard than the opener, which saves a commit. But a limit needs no round of its own on the decider, and
    /// so keeps its list locked for half as long.
    pub fn roles(&self, opener: ShardId, topology: &Topology) -> Roles {
        let (mut pieces, mut writers, mut judges) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for write in &self.0 {
            let (ordering, inverse_shard) = write.shards(topology);
            pieces.extend([(ordering, ordering), (ordering, inverse_shard.unwrap_or(ordering))]);
            writers.extend((write.access().action != Action::Nothing).then_some(ordering));
            judges.extend(write.judged_list().map(|list| topology.shard_of(list.id)));
        }
        let shards = self.shards(topology);
        let others = shards.iter().filter(|&&shard| shard != opener);
        let decider = judges.iter().chain(others).next().copied().unwrap_or(opener);
        Roles {
            decider,
            shards,
            writers: Vec::from_iter(writers),
            judges: Vec::from_iter(judges),
            pieces: pieces.len(),
            items: self.written_items(),
        }
    }
}

impl Operation {
    /// Whether it is an isolated block that must hold locks from one entry to another.
    pub fn takes_locks(&self, topology: &Topology) -> bool {
        matches!(self, Operation::Isolated(block) if !block.takes_one_step(topology))
    }
}

impl BlockWrite {
    /// The list that the write limits, if its type has an inverse.
    pub fn judged_list(&self) -> Option<Key> {
        let BlockWrite::Link { id1, kind, .. } = *self else { return None };
        self.limit().and(kind.inverse).map(|_| Key::list(id1, kind.id))
    }
}

impl Share {
    /// What the share counts towards limits.
    pub fn cost(&self) -> Cost {
        let data_bytes = |sides: &LinkSides| {
            sides.assignments.iter().flat_map(|it| &it.value).map(|(_, data)| data.len()).sum()
        };
        match self {
            Share::Writes(writes) => writes.iter().map(|(_, write)| write.access().cost).sum(),
            Share::Inverses(sides) => sides.iter().map(|sides| Cost::of_write(data_bytes(sides))).sum(),
        }
    }
}

impl Step {
    /// What the step asks to be locked.
    pub fn piece(&self) -> Option<(&Roles, &Share)> {
        if let Step::Prepare { roles, share, .. } | Step::HurriedPrepare { roles, share, .. } = self {
            Some((roles, share))
        } else {
            None
        }
    }

    /// Whether the step brings an undecided attempt nearer to its commit. An attempt that lacks any such step can only be aborted.
    pub fn leads_to_commit(&self) -> bool {
        match self {
            Step::Prepare { .. }
            | Step::HurriedPrepare { .. }
            | Step::Vote { .. }
            | Step::InverseVote { .. }
            | Step::Judge(_)
            | Step::Judgment(..) => true,
            Step::Cancel { .. }
            | Step::Commit { .. }
            | Step::Abort(..)
            | Step::Applied(..)
            | Step::StopWaiting(_)
            | Step::Pair { .. } => false,
        }
    }

    /// What the step counts towards the limits of a delivery, and of the destination's log.
    pub fn cost(&self) -> Cost {
        let of_items = |items: &Items| items.as_deref().map_or(0, size_of_val);
        let of_roles =
            |roles: &Roles| Cost::of_write(3 * size_of_val(&roles.shards[..]) + of_items(&roles.items));
        match self {
            Step::Prepare { roles, share, .. } | Step::HurriedPrepare { roles, share, .. } => {
                [of_roles(roles), share.cost()].into_iter().sum()
            }
            Step::Vote { roles, .. } | Step::InverseVote { roles, .. } | Step::Cancel { roles, .. } => {
                of_roles(roles)
            }
            Step::Applied(_, receipt) => {
                Cost::of_write(receipt.replies.len() * size_of::<(WriteIndex, u64, Version)>())
            }
            Step::Commit { needs, .. } => Cost::of_write(size_of_val(&needs[..])),
            Step::Pair { items, .. } => Cost::of_write(of_items(items)),
            Step::Judge(_) | Step::Judgment(..) | Step::Abort(..) | Step::StopWaiting(_) => Cost::of_write(0),
        }
    }
}
