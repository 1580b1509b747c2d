//! The copies of a shard that one node keeps: how damage is quarantined, and how a new history is started.
//!
//! A *copy* is a shard's rows together with its Raft log, under one [key prefix](liana_engine::CopyPrefix). A replica
//! works on its *live* copy, and receives snapshots into a *spare* copy. One row, the [`Inventory`], says which is
//! which.
//!
//! # Quarantine
//!
//! When the live copy turns out to be damaged, the node neither repairs nor deletes it. The node *quarantines* the
//! copy, which changes only the inventory, and the replica starts again with an empty copy. From there the replica is
//! rebuilt from its peers, as a replica with a new disk would be. So one path serves every kind of repair, the node's
//! other shards carry on, and what may be the last copy is never overwritten.
//!
//! A quarantined copy is deleted once the rebuilt replica has passed the copy's position. If the replica never does,
//! its peers have lost writes that the copy has, and the copy is [evidence of that loss](crate::replica::recovery).
//! The replica must also have the last write in the copy's log. If the position cannot be read, [other rows](traces) stand
//! in for it. A copy that is neither redundant nor evidence stays until an operator discards it.
//!
//! # Histories
//!
//! A *history* is one continuous life of a shard's log, and every Raft message names its sender's history. A replica
//! never starts a history by itself, because an empty disk looks the same whether the cluster is new or has lost
//! everything. Only an operator does, with `liana bootstrap` or, for a shard that is lost, with `liana recover`:
//!
//! 1. The tool asks every node for a [report](mod@report) of its copies, and the operator chooses one, quarantined or
//!    not.
//! 2. That copy's node [promotes](mod@promote) it: the copy gets a higher history id, and becomes its group's only
//!    voter. If the copy has lost rows, its log is [set aside](set_aside) first.
//! 3. Every other replica that hears of the higher id quarantines its own copy as *superseded*, and is rebuilt.
//! 4. The shard takes writes again once a membership change has brought the other voters back.
//!
//! A superseded copy may hold writes that the new history lacks, so only the operator deletes it.

mod cursors;
mod inventory;
mod promote;
mod replay;
mod report;
mod set_aside;
mod traces;

pub use cursors::CursorHolder;
pub use inventory::{Inventory, QuarantinedCopy};
pub(crate) use promote::RepairedCopy;
pub(crate) use replay::{can_replay_whole_log, needs_scratch_copy};
pub(crate) use report::{report, unreadable_parts};
pub(crate) use set_aside::{doubt, list_log, list_outbox, runs_log};
pub(crate) use traces::{CommittedChange, LoggedWrite, Traces, read_position, save_second_position};
