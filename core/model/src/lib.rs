//! The words that every other crate speaks: ids, objects, links, versions, tokens and placement.
//!
//! An *item* is an object or a list. Its *state* is a string of bytes, the same in the store, on
//! the wire and in both caches, so a fill is a copy and never a conversion. The empty string is the
//! state of an absent object, and of a list that was never written.

pub mod bloom;
pub mod catalog;
pub mod change;
pub mod cluster;
pub mod command;
pub mod history;
pub mod json;
pub mod list;
pub mod name;
pub mod object;
pub mod owners;
pub mod query;
pub mod recovery;
pub mod scan;
pub mod slot;
pub mod subscriptions;
pub mod token;

mod clock;
mod key;
mod varint;

pub use clock::{Millis, Now, Version, Watermark};
pub use key::{Id, Key, MAX_NUMBER, NodeId, RegionId, ShardId, TypeId};

/// A hash map that behaves the same in every run, so that a simulation replays exactly.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
