//! A model of one shard, which a model checker explores in every state that it can reach within given bounds.
//!
//! Raft assumes that a disk never loses synced data. Liana does not assume that, and adds these rules:
//!
//! - A replica that has just started is *recovering*, because its disk may be old and it cannot tell. Its
//!   vote or acknowledgment counts only if all voters agree. It stops recovering when it wins an election, or
//!   when it applies an entry that carries its *boot nonce*: a random number that it drew at its start, which
//!   proves that the entry is newer than the start.
//! - It need not recover if its disk has all that the *proof* of its predecessor lists. It then *resumes*.
//! - A replica that knows that it has lost data is also *rebuilding*, and records that on its disk. Even a
//!   unanimous decision counts only if the voters that are not rebuilding are a majority.
//! - A voter that is not recovering *announces* its last entry of the present term to the secondaries, and each of them
//!   commits what a majority has announced.
//! - Only an operator starts a *history*, either by bootstrapping a new cluster or by recovering from one
//!   copy.
//!
//! The model shares no code with the server. It is small enough to read as a specification:
//!
//! - [`replica`] is the protocol: what one replica stores, what it sends, and how it handles each message.
//! - [`cluster`] is the environment of the replicas: the network, the faults and the operator.
//! - [`properties`] holds the invariants, which must be true in every state.
//! - [`Rule`] names each part of the protocol that can be switched off, to show that an invariant then fails.
//! - [`scenarios`] holds the bounds. [`check`] explores small scenarios completely, and [`random_walk`]
//!   samples larger scenarios.
//! - [`voter_change`] is a coarser model of its own, for old disks after a change of voters. [`moves`] follows such
//!   a change through its logs and terms, and then restores whole machines.
//! - [`lapse`] is a model of an absent voter whose vote lapses and is given back, followed by old disks.
//! - [`marks`] is a model of how a peer notices a process that has been resumed from a snapshot of its memory.
//! - [`announcements`] follows the commits of secondaries through many terms, and through a change of voters.
//! - [`siblings`] is a model of recoveries that know nothing of each other.
//! - [`roll_call`] is a model of how restarted voters hear the followers and a move's destination, which may show that their disks are old.
//! - [`transactions`] is a model of isolated blocks and atomic reads, above the shards' logs.
//!
//! The server implements these rules in `core/consensus` and `core/store`. A change to either must be made in both.

pub mod announcements;
pub mod bounds;
pub mod check;
pub mod cluster;
pub mod lapse;
pub mod marks;
pub mod moves;
pub mod node_set;
pub mod properties;
pub mod random_walk;
pub mod replica;
pub mod roll_call;
mod rules;
pub mod scenarios;
pub mod siblings;
pub mod transactions;
pub mod voter_change;

pub use rules::{Rule, Rules};
