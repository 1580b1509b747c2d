//! What goes into a shard's log, and how nodes and clients refer to points in that log.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

pub mod access;
pub mod block;
pub mod command;
pub mod cut;
pub mod expiry;
pub mod feed;
pub mod feed_row;
pub mod gaps;
pub mod history;
pub mod incarnation;
pub mod isolation;
pub mod lanes;
pub mod ledger;
pub mod load;
pub mod once;
pub mod origin;
pub mod pipeline;
pub mod purge;
pub mod recovery;
mod replacement;
pub mod scan;
pub mod seal;
pub mod subscriptions;
pub mod survivor;
pub mod token;
pub mod token_keys;
pub mod type_scan;

mod operation;
mod outbox;
mod outcome;
mod write_routing;
