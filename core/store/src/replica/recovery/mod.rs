//! What happens when a replica's disk no longer holds what the replica once promised.
//!
//! Raft assumes that a node never forgets what it has synced. Real disks do: they are replaced, damaged, or restored from
//! an old volume snapshot. Liana distinguishes three cases, from mild to grave.
//!
//! | State | Meaning | It ends when |
//! |---|---|---|
//! | *recovering* | The replica has restarted, and its disk **may** be old. | It applies an entry that was proposed after it started. |
//! | *rebuilding* | The replica **knows** that it is empty, damaged or rolled back. It is recovering too. | The same, once that fact is synced. |
//! | *lost* | The shard's voters may together lack an acknowledged write. | The right disks return, or an operator starts a new history. |
//!
//! - [`quorum`]: when the votes and acknowledgments of recovering voters count.
//! - [`restart`]: when a restarted replica stops recovering, and when it may answer reads.
//! - [`loss`] and [`evidence`]: how replicas find out that their shard is lost.
//!
//! [`crate::copies`] explains how a damaged copy is quarantined, and how an operator starts a new history from one.

mod acknowledgments;
pub mod evidence;
mod loss;
pub mod quorum;
mod restart;
