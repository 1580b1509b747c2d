//! `liana backup` and `liana restore`. A backup holds rows, not a node's files, so it fits any cluster.

mod folder;
mod marker;
pub mod restore;
pub mod take;
