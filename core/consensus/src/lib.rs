//! One member of a shard's Raft group: raft-rs, and all that Liana adds to it. It knows nothing of the graph.
//!
//! A [`Consensus`] orders entries of which it reads only the [header](EntryHeader). Its owner, the store's replica, applies
//! them and [says so](Consensus::note_applied). The owner may read [Raft's state](Consensus::raft), and cannot change it.
//! No call waits for the disk or the network.
//!
//! | Module | What it does |
//! |---|---|
//! | `inbound`, `tick`, `propose` | A message arrives, time passes, or the primary appends an entry. |
//! | [`ready`] | Writes the log, and holds each message back until the sync that it needs. |
//! | `applied` | Follows the state machine, and takes what a peer has committed. |
//! | [`election`] | Decides who becomes the primary, and when a primary gives the role up. |
//! | [`replication`] | Paces the log, truncates it, keeps idle shards current, and changes the members. |
//! | [`recovery`] | Keeps a voter with an old or empty disk from doing harm. |
//! | [`raft`](mod@raft) | The boundary with raft-rs. |

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]
#![allow(rustdoc::private_intra_doc_links, reason = "the documentation is built with the private items")]

pub mod election;
pub mod raft;
pub mod ready;
pub mod recovery;
pub mod replication;
pub mod timeouts;

mod applied;
mod entry;
mod entry_clock;
mod inbound;
mod local_node;
mod primary;
mod propose;
mod role;
mod tick;

use std::collections::VecDeque;
use std::sync::Arc;

use liana_engine::{CopyPrefix, Engine, Result};
use liana_model::cluster::{LogPosition, Members};
use liana_model::history::HistoryId;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::raft::{GroupMessage, RaftMessage};
use liana_protocol::peer::{Connections, Message, Primary};

use self::election::ballots::Election;
use self::election::disk_waits::DiskWaits;
use self::election::succession::Takeover;
pub use self::entry::EntryHeader;
pub use self::local_node::{LocalNode, LogSettings};
use self::primary::PrimaryState;
use self::raft::RaftNode;
use self::ready::syncs::Syncs;
use self::recovery::doubt::OwnProposals;
use self::recovery::own_start::Restart;
use self::recovery::peer_losses::PeerLosses;
use self::recovery::voter_starts::Continuity;
use self::replication::announced::Announcements;
use self::replication::freshness::Freshness;
use self::replication::outlines::Outlines;
use self::replication::reports::PeerPositions;
use self::replication::rounds::Confirmation;

/// How far a member's disk can be trusted. The owner saves this, and passes on each change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standing {
    /// It is [`HistoryId::NONE`] until the member has been told of one.
    pub history: HistoryId,
    /// The member knows that it may lack entries that it has acknowledged.
    pub rebuilding: bool,
    /// The history has lost committed writes, so the member takes no part in its group.
    pub diverged: bool,
    /// The last entry that the member has taken from a learner while it was a voter.
    pub borrowed: Option<(HistoryId, LogPosition)>,
    /// The history in which the member last heard that one of its voters is excused.
    pub excused_in: Option<HistoryId>,
}

/// All that consensus knows of a copy of the state machine.
#[derive(Clone, Copy)]
pub struct Checkpoint<'a> {
    /// The copy's log lies under the same prefix.
    pub prefix: CopyPrefix,
    pub applied: LogPosition,
    pub members: &'a Members,
    /// Whether an operator began the copy's history with a recovery.
    pub is_recovered: bool,
}

/// This node's member of one shard's Raft group.
pub struct Consensus {
    shard: ShardId,
    node: Arc<LocalNode>,
    /// A random number that is new each time that the member is opened, even within one start of the node.
    boot_nonce: u64,
    raft: RaftNode,
    syncs: Syncs,

    // What the owner has last said.
    standing: Standing,
    applied: LogPosition,
    members: Members,
    is_recovered: bool,

    // Elections.
    /// It is `Some` exactly while this member is the primary.
    as_primary: Option<PrimaryState>,
    election: Election,
    takeover: Takeover,
    disk_waits: DiskWaits,

    // Replication.
    /// Messages whose sync is done, but which [wait for entries to be applied](replication::flow_control).
    withheld: VecDeque<(NodeId, RaftMessage)>,
    /// Every member has acknowledged the log up to this index, as far as this one knows.
    replicated: u64,
    announcements: Announcements,
    outlines: Outlines,
    freshness: Freshness,
    /// The primary's last confirmation that the shard was [idle](replication::idle).
    confirmation: Option<Confirmation>,
    peer_positions: PeerPositions,

    // Recovery.
    restart: Restart,
    own_proposals: Option<OwnProposals>,
    peer_losses: PeerLosses,
    continuity: Continuity,
}

impl Consensus {
    /// Opens the log that continues `state`. `boot_nonce` must be random, and new at each call. `is_trusted` says that an
    /// operator vouches for the disk.
    pub fn open(
        node: Arc<LocalNode>,
        engine: Arc<dyn Engine>,
        state: Checkpoint,
        standing: Standing,
        boot_nonce: u64,
        is_trusted: bool,
    ) -> Result<Consensus> {
        let Checkpoint { prefix, applied, members, is_recovered } = state;
        let limits = (node.settings.append_bytes, &node.log_memory);
        let raft = RaftNode::open(node.id, engine, prefix, members, applied, limits)?;
        let mut consensus = Consensus {
            shard: prefix.shard,
            node,
            boot_nonce,
            syncs: Syncs::new(raft.term_and_vote()),
            raft,
            standing,
            applied,
            members: members.clone(),
            is_recovered,
            as_primary: None,
            election: Election::default(),
            takeover: Takeover::default(),
            disk_waits: DiskWaits::default(),
            withheld: VecDeque::new(),
            replicated: 0,
            announcements: Announcements::default(),
            outlines: Outlines::default(),
            freshness: Freshness::default(),
            confirmation: None,
            peer_positions: PeerPositions::default(),
            restart: Restart::new(!is_trusted || applied.index == 0 || standing.rebuilding),
            own_proposals: None,
            peer_losses: PeerLosses::default(),
            continuity: Continuity::default(),
        };
        consensus.doubt_own_proposals();
        Ok(consensus)
    }

    /// No message and no row of the disk can break these, since each follows from this crate's own steps.
    fn assert_invariants(&self) {
        let led_term = self.is_primary().then(|| self.raft.term());
        assert_eq!(self.primary_term(), led_term, "only a primary has a primary's state, of its own term");
        assert!(!self.standing.diverged || !self.is_primary(), "a member that has diverged does not lead");
        assert!(!self.standing.rebuilding || self.is_recovering(), "a rebuilding voter does not count");
        self.syncs.assert_invariants(self.raft.term());
    }

    pub fn raft(&self) -> &RaftNode {
        &self.raft
    }

    pub fn boot_nonce(&self) -> u64 {
        self.boot_nonce
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// The last entry that the owner has applied.
    pub fn applied(&self) -> LogPosition {
        self.applied
    }

    /// The group's members as of that entry.
    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Whether the owner has applied all that was committed a moment ago.
    pub fn is_current(&self, now: Now) -> bool {
        self.freshness.is_current(now)
    }

    /// The group's primary and its term, as far as this member knows.
    pub fn primary(&self) -> Option<Primary> {
        self.raft.primary().map(|node| Primary { node, term: self.raft.term() })
    }

    fn is_primary(&self) -> bool {
        self.raft.is_primary()
    }

    fn history(&self) -> HistoryId {
        self.standing.history
    }

    fn is_rebuilding(&self) -> bool {
        self.standing.rebuilding
    }

    /// A member that has lost data starts to recover, and one that has diverged steps down.
    pub fn set_standing(&mut self, standing: Standing) {
        let former = std::mem::replace(&mut self.standing, standing);
        assert!(standing.diverged || !former.diverged, "only a new member leaves a divergence behind");
        if standing.rebuilding {
            self.begin_recovering();
        }
        if standing.diverged && !former.diverged {
            self.step_down();
        }
    }

    /// Becomes a secondary that knows of no primary, and keeps the term.
    pub fn step_down(&mut self) {
        self.raft.step_down();
        self.update_role();
    }

    /// The other members of the group.
    pub fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.members().all().filter(|&node| node != self.node.id)
    }

    pub fn set_node(&mut self, node: Arc<LocalNode>) {
        let voters = &self.node.topology.group(self.shard).voters;
        if node.topology.group(self.shard).voters != *voters {
            self.note_other_voters(voters.contains(&node.id));
        }
        // A primary may have had a majority without its restarted voters only by counting on the excused one.
        if node.excused != self.node.excused {
            self.note_restarted_voters();
        }
        self.follow_leaders(&node.topology);
        self.announcements.audience = None;
        self.node = node;
    }

    /// Returns false if the message was dropped, for example because the connection is down.
    pub fn send(&self, to: NodeId, message: GroupMessage, connections: &mut Connections) -> bool {
        self.may_tell(to) && connections.send(to, &Message::Group { shard: self.shard, message })
    }
}
