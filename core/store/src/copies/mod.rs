//! The copies of a shard that one node keeps.
//!
//! A *copy* is a shard's rows together with its Raft log, under one key prefix: an [`CopyPrefix`](crate::engine::CopyPrefix).
//! A replica works on its *live* copy, and receives snapshots into a *spare* one.
//!
//! When the live copy turns out to be damaged, or to belong to a history that an operator has replaced, the node
//! neither repairs nor deletes it. The node *sets it aside*, which changes one row, and the replica starts again
//! with an empty copy. From there the replica is rebuilt as one with a new disk would be. So one path serves
//! every kind of repair, the node's other shards carry on, and what may be the last copy is never overwritten.
//!
//! - `inventory`: the row that says which copy is which.
//! - `report`: describes a copy to an operator.
//! - `promote`: starts a new history from the copy that the operator chose.

mod inventory;
mod promote;
mod report;

pub(crate) use inventory::{Inventory, SetAside};
pub(crate) use promote::promote;
pub(crate) use report::{report, unreadable_parts};
