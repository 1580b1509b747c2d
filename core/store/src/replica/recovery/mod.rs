//! What happens when a replica's disk no longer holds what the replica once acknowledged.
//!
//! Raft assumes that a node never forgets what it has synced. Real disks do: they are replaced, damaged, or restored
//! from an old volume snapshot. Liana distinguishes three cases, from the least to the most serious.
//!
//! 1. A replica is *recovering* when it has restarted, because its disk **may** be old. That ends when it applies an
//!    entry that was proposed after it started.
//! 2. A recovering replica is also *rebuilding* when it **knows** that it is empty, damaged or rolled back. That ends
//!    in the same way, but it is saved on disk, so a restart does not end it.
//! 3. A shard is *lost* when its voters may together lack an acknowledged write. That ends when the right disks return,
//!    or when an operator starts a new history.
//!
//! [`liana_consensus::recovery`] keeps such a replica from doing harm in its group. The rest is here:
//!
//! - [`restart`]: when a restarted replica may answer reads.
//! - [`loss`], [`cursors`], [`quarantined`] and [`replaced`]: how replicas find out that their shard is lost.
//! - [`forks`]: when a branch that former voters have written is such a loss.
//! - [`siblings`]: why two recoveries that knew nothing of each other are one too.
//!
//! [`crate::copies`] explains how a damaged copy is quarantined, and how an operator starts a new history from one.

pub mod cursors;
mod forks;
mod loss;
pub mod quarantined;
mod replaced;
mod restart;
pub mod siblings;

use std::collections::{BTreeMap, BTreeSet};

use liana_consensus::Consensus;
use liana_engine::{Engine, Result};
use liana_lineage::LossEvidence;
use liana_model::cluster::LogPosition;
use liana_model::history::HistoryId;
use liana_model::history::ShardPosition;
use liana_model::recovery::CopyNumber;
use liana_model::{Millis, NodeId};

use crate::copies::{Inventory, Traces};
use liana_protocol::peer::SeenCursor;

/// What followers, peers, other shards and quarantined copies have shown a replica of its shard's past.
#[derive(Default)]
pub struct Recovery {
    /// The position that, according to a follower, this replica had reported before it restarted.
    reported_before_restart: Option<ShardPosition>,
    /// The furthest entry that the replica is proved to have reported, and that its log lacked after the restart.
    lost_entry: LogPosition,
    /// The index of the last write that was in the log, and not applied, when the replica was opened.
    last_write_at_start: u64,
    evidence: LossEvidence,
    /// The followers from which that evidence has come. A stolen key can invent it, so a verdict names them.
    reporters: BTreeSet<NodeId>,
    /// When the replica learnt that the shard is lost, unless it may have served since.
    stopped_since: Option<Millis>,
    /// Whether it has seen that loss itself, and so can also see it end.
    has_seen_stop: bool,
    /// The cursors that the leaders have reported, and that could not be accepted. A primary must probe them.
    doubtful_cursors: Vec<SeenCursor>,
    /// The quarantined copies that have yet to be [compared](quarantined) with the live one.
    unreviewed_copies: BTreeMap<CopyNumber, Traces>,
    /// Whether each of these histories [supersedes](siblings) the replica's.
    later_histories: BTreeMap<HistoryId, bool>,
}

impl Recovery {
    /// Starts from what the log and the node's quarantined copies show.
    pub fn open(engine: &dyn Engine, inventory: &Inventory, consensus: &Consensus) -> Result<Recovery> {
        let evidence = LossEvidence::new(inventory.furthest_quarantined());
        let last_write_at_start = restart::last_unapplied_write(consensus)?;
        let mut recovery = Recovery { last_write_at_start, evidence, ..Recovery::default() };
        for copy in inventory.quarantined() {
            let traces = Traces::read(engine, inventory.prefix_of(copy.number), copy)?;
            recovery.add_unreviewed_copy(copy.number, traces);
        }
        Ok(recovery)
    }

    pub fn add_unreviewed_copy(&mut self, number: CopyNumber, traces: Traces) {
        self.unreviewed_copies.insert(number, traces);
    }

    /// The replica is the primary, and has proposed `entry`.
    pub fn note_proposal(&mut self, entry: LogPosition) {
        self.evidence.note_proposal(entry);
    }
}
