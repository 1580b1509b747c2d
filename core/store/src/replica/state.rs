//! One replica of one shard. Its behaviour is in the sibling modules, one for each concern.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use liana_model::cluster::{LogPosition, Topology};
use liana_model::history::ShardPosition;
use liana_model::{Millis, NodeId, Now, ShardId, Watermark};
use liana_protocol::peer::raft::{GroupMessage, RaftMessage};
use liana_protocol::peer::{Connections, Health, Message, Primary};
use raft::eraftpb::Entry;
use raft::{Config, RawNode, StateRole};

use super::currency::Currency;
use super::elections::Election;
use super::envelope::{node_id, raft_id};
use super::evidence::Evidence;
use super::hearing::Hearing;
use super::idle::{Confirmation, Rounds};
use super::log::Log;
use super::membership;
use super::proposals::Proposals;
use super::recovering::RecoveringPeers;
use super::snapshot::Incoming;
use super::snapshot_orders::Ordered;
use super::transfer::Outgoing;
use crate::copies::Inventory;
use crate::engine::{CopyPrefix, DiskError, Draft, Engine, Result};
use crate::event::Event;
use crate::settings::{Settings, StartMode};
use crate::state::{Machine, Members, OutboxBacklog};

/// A leader that has not heard from a majority for this many ticks steps down, and a voter that has
/// heard from a leader within as many ignores candidates.
pub const LEASE_TICKS: usize = 10;
pub const MAX_APPENDS_IN_FLIGHT: usize = 1024;

/// What all of a node's replicas have in common.
#[derive(Clone)]
pub struct Host {
    pub me: NodeId,
    pub topology: Arc<Topology>,
    pub settings: Settings,
    /// Never the same in two starts of a node.
    pub nonce: u64,
    /// It is about to stop, and so wants to lead nothing.
    pub stopping: bool,
}

/// What a replica may touch while it runs.
pub struct Context<'a> {
    pub now: Now,
    pub links: &'a mut Connections,
    pub draft: &'a mut Draft,
    pub events: &'a mut Vec<Event>,
}

/// What lasts only as long as this replica leads.
#[derive(Default)]
pub struct Office {
    pub term: u64,
    /// Random, so that it tells this term from one of the same number that the voters have forgotten.
    pub nonce: u32,
    /// The nonce in the last entry of the log.
    pub previous_nonce: u32,
    pub recovering_peers: RecoveringPeers,
    pub hearing: Hearing,
    pub rounds: Rounds,
    /// The last stamp from each peer, to be sent back to it.
    pub stamps: BTreeMap<NodeId, Millis>,
    pub first_entry_at: Option<Millis>,
    pub last_entry_at: Option<Millis>,
    /// The next flush must propose an entry, even an empty one.
    pub tick_due: bool,
    /// To whom, and since when.
    pub handover: Option<(NodeId, Millis)>,
    /// By receiver.
    pub snapshot_orders: BTreeMap<NodeId, Ordered>,
    pub orders_given: u64,
    /// A peer is catching up from a snapshot, and will need the log after it.
    pub keep_log_until: Millis,
    /// How much of a snapshot each such peer has been sent, until it has caught up.
    pub snapshot_bytes: BTreeMap<NodeId, usize>,
    /// The change of the group that the next entry must carry, and the index of the last entry that carried one.
    pub regroup: Option<Members>,
    pub regrouped_at: u64,
    /// The commit index at each of the last few beats, oldest first.
    pub commits: [u64; 4],
}

/// Raft's work that is done once a sync of the engine has covered it.
pub struct Unsynced {
    pub sync: u64,
    pub since: Millis,
    pub ready: u64,
    pub term: u64,
    pub messages: Vec<(NodeId, RaftMessage)>,
}

pub struct Replica {
    pub(super) shard: ShardId,
    pub(super) host: Arc<Host>,
    pub(super) raft: RawNode<Log>,
    pub(super) machine: Machine,
    /// Committed entries that wait for their rows to be read, or for a later turn.
    pub(super) backlog: VecDeque<Entry>,
    pub(super) inventory: Inventory,
    /// The inventory has changed since the last flush.
    pub(super) inventory_changed: bool,
    pub(super) evidence: Evidence,
    pub(super) recovering: bool,
    /// The replica has been rebuilt, and its votes count once this sync has saved that fact.
    pub(super) trusted_after: Option<u64>,
    /// What a follower says that this replica had reported before it restarted.
    pub(super) reported: Option<ShardPosition>,
    /// New each time that the replica is opened, even within one start of the node.
    pub(super) nonce: u64,
    pub(super) election: Election,
    pub(super) office: Option<Office>,
    pub(super) proposals: Proposals,
    pub(super) unsynced: VecDeque<Unsynced>,
    /// Messages that wait for entries to be applied; see [`super::catch_up`].
    pub(super) withheld: VecDeque<(NodeId, RaftMessage)>,
    /// The highest term that a sync has covered since the start.
    pub(super) synced_term: u64,
    pub(super) currency: Currency,
    /// The last one that the primary has sent while the shard was [idle](super::idle).
    pub(super) confirmation: Option<Confirmation>,
    /// Every member has acknowledged the log up to this index, as far as this replica knows.
    pub(super) replicated: u64,
    /// Since when it has been fit to lead.
    pub(super) fit_since: Option<Millis>,
    pub(super) incoming: Option<Incoming>,
    /// The snapshots that this replica is sending, or may be asked to resume, by receiver.
    pub(super) transfers: BTreeMap<NodeId, Outgoing>,
    pub(super) transfers_begun: u64,
    pub(super) announced: Option<Primary>,
    pub(super) announced_loss: bool,
}

impl Replica {
    /// `nonce` must be random, and new each time that the replica is opened.
    pub(crate) fn open(
        inventory: Inventory,
        host: Arc<Host>,
        nonce: u64,
        engine: &Arc<dyn Engine>,
    ) -> Result<Replica> {
        let (shard, area) = (inventory.shard(), inventory.live());
        let machine = Machine::open(&**engine, area, &host.topology)?;
        let log = Log::open(engine.clone(), area, membership::state(machine.members()), machine.applied())?;
        let config = Config {
            applied: machine.applied().0,
            election_tick: LEASE_TICKS,
            max_election_tick: 10 * LEASE_TICKS,
            heartbeat_tick: LEASE_TICKS - 1,
            max_size_per_msg: host.settings.append_bytes as u64,
            max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
            max_committed_size_per_ready: 8 << 10,
            check_quorum: true,
            pre_vote: true,
            ..Config::new(raft_id(host.me))
        };
        let mut raft = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
            .map_err(|error| DiskError::Invalid(format!("shard {shard}: {error}")))?;
        // It knows of no leader, so it has no lease to wait out. If there is one, the others refuse its pre-vote.
        raft.raft.election_elapsed = LEASE_TICKS;
        Ok(Replica {
            shard,
            raft,
            recovering: host.settings.start != StartMode::Trusted
                || machine.applied().0 == 0
                || inventory.rebuilding,
            trusted_after: None,
            reported: None,
            evidence: Evidence::new(inventory.furthest_set_aside()),
            inventory,
            inventory_changed: false,
            nonce,
            host,
            machine,
            backlog: VecDeque::new(),
            election: Election::default(),
            office: None,
            proposals: Proposals::default(),
            unsynced: VecDeque::new(),
            withheld: VecDeque::new(),
            synced_term: 0,
            currency: Currency::default(),
            confirmation: None,
            replicated: 0,
            fit_since: None,
            incoming: None,
            transfers: BTreeMap::new(),
            transfers_begun: 0,
            announced: None,
            announced_loss: false,
        })
    }

    pub fn shard(&self) -> ShardId {
        self.shard
    }

    pub fn watermark(&self) -> Watermark {
        let watermark = self.machine.watermark();
        match self.confirmation {
            Some(Confirmation { index, wall_us }) if index == self.machine.applied().0 => {
                Watermark { wall_us, ..watermark }
            }
            _ => watermark,
        }
    }

    /// The last entry applied.
    pub fn applied(&self) -> LogPosition {
        let (index, term) = self.machine.applied();
        LogPosition { term, index }
    }

    pub fn prefix(&self) -> CopyPrefix {
        self.machine.prefix()
    }

    /// The inverse writes in its outbox, by destination.
    pub fn outbox_backlogs(&self) -> &BTreeMap<ShardId, OutboxBacklog> {
        self.machine.outbox_backlogs()
    }

    pub fn outbox_backlog(&self, to: ShardId) -> OutboxBacklog {
        self.machine.outbox_backlog(to)
    }

    pub fn health(&self, now: Now) -> Health {
        match self.host.settings.start {
            _ if self.loss(now).is_some() => Health::Lost,
            StartMode::ReadOnly => Health::ReadOnly,
            _ if self.recovering => Health::Recovering,
            _ if self.currency.is_current(now) => Health::Current,
            _ => Health::Behind,
        }
    }

    /// Who leads the group, as far as this replica knows.
    pub fn primary(&self) -> Option<Primary> {
        node_id(self.raft.raft.leader_id).map(|node| Primary { node, term: self.raft.raft.term })
    }

    pub fn is_primary(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// The group as of the last entry applied.
    pub fn members(&self) -> &Members {
        self.machine.members()
    }

    /// How many copies of the shard this node has set aside.
    pub fn quarantined_copies(&self) -> usize {
        self.inventory.set_aside().len()
    }

    pub(crate) fn inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// The next flush saves the inventory, and asks for a sync.
    pub(crate) fn inventory_mut(&mut self) -> &mut Inventory {
        self.inventory_changed = true;
        &mut self.inventory
    }

    /// Returns `None` if the live copy has never had an entry.
    pub(crate) fn position_unless_empty(&self) -> Option<ShardPosition> {
        (self.raft.raft.raft_log.last_index() > 0).then(|| self.position())
    }

    pub(crate) fn shape_epoch(&self) -> u64 {
        self.machine.shape_epoch()
    }

    pub(crate) fn set_host(&mut self, host: Arc<Host>) {
        self.host = host;
    }

    pub(super) fn send(&self, to: NodeId, message: GroupMessage, links: &mut Connections) -> bool {
        links.send(to, &Message::Group { shard: self.shard, message })
    }

    /// To be called after anything that can change Raft's role.
    pub(super) fn note_role(&mut self) {
        let term = self.is_primary().then_some(self.raft.raft.term);
        if term != self.office.as_ref().map(|office| office.term) {
            let commits = [self.raft.raft.raft_log.last_index(); 4];
            self.office = term.map(|term| Office {
                term,
                nonce: term_nonce(self.nonce, term),
                tick_due: true,
                commits,
                ..Office::default()
            });
            // One that is recovering can only have won every vote, so no voter knows of anything that it lacks.
            // If it was rebuilding, the next flush records that first.
            self.recovering &= term.is_none() || self.is_rebuilding();
        }
    }
}

/// Differs from term to term, and from one start of a replica to the next. 0 stands for "no entry yet".
fn term_nonce(boot_nonce: u64, term: u64) -> u32 {
    (xxhash_rust::xxh3::xxh3_64_with_seed(&term.to_le_bytes(), boot_nonce) as u32).max(1)
}
