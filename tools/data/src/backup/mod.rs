//! `liana backup` and `liana restore`.
//!
//! A backup is logical: it holds rows instead of a node's files, so it can be restored into a cluster with any number
//! of shards and regions. It includes every write that was acknowledged before it began. Each shard is copied from its
//! own read view, so the backup is consistent within a shard, but is not one point in time across shards. The views are
//! a consistent cut all the same: the backup has all of each block and each purge, or none of it.

pub mod create;
mod cut;
mod folder;
mod histories;
mod late_writes;
mod purged_links;
pub mod restore;
mod unsaved_links;
