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
//! The modules are these:
//!
//! - [`quorum`]: when the votes and acknowledgments of recovering voters count. [`acknowledgments`] applies that on a
//!   primary, and [`outsiders`] keeps voters that have been replaced from being unanimous.
//! - [`restart`]: when a restarted replica stops recovering, and when it may answer reads.
//! - [`own_proposals`]: why a former primary compares the end of its log with its peers.
//! - [`loss`], [`evidence`], [`cursors`] and [`quarantined`]: how replicas find out that their shard is lost.
//! - [`inquiry`]: why restarted voters hear every leader's cursors before they go on.
//! - [`borrowed`]: how a voter takes a learner's entries without hiding such a loss.
//! - [`forks`]: when a branch that former voters have written is such a loss.
//! - [`siblings`]: why two recoveries that knew nothing of each other are one too.
//!
//! [`crate::copies`] explains how a damaged copy is quarantined, and how an operator starts a new history from one.

mod acknowledgments;
mod borrowed;
pub mod cursors;
mod forks;
pub mod inquiry;
mod loss;
mod outsiders;
pub mod own_proposals;
pub mod quarantined;
mod restart;
pub mod siblings;
