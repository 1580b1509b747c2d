//! A model of one shard, which a model checker explores in every state that it can reach within given bounds.
//!
//! Raft assumes that a disk never forgets. Liana does not, and adds these rules:
//!
//! - A replica that starts is *recovering*, because its disk may be old and it cannot tell. Its vote or
//!   acknowledgment counts only if every voter gives the same. It stops recovering when it applies an entry that
//!   carries its boot nonce, or wins an election.
//! - A replica that *knows* that it has lost data is also *rebuilding*, which it records on its disk. Unanimity
//!   counts only if the voters that are not rebuilding are a majority.
//! - Only an operator starts a *history*: by bootstrapping a new cluster, or by recovering from one copy.
//!
//! The model shares no code with the server. It is small enough to read as a specification:
//!
//! - [`replica`] is the protocol: what one replica stores, sends, and does with each message.
//! - [`cluster`] is the world around the replicas: the network, the faults and the operator.
//! - [`properties`] says what must always be true, and what must be possible.
//! - [`Rule`] names each part of the protocol that can be switched off, to show that the checker then objects.
//! - [`scenarios`] holds the bounds. [`check`] explores them, and [`random_walk`] samples wider ones.
//!
//! The server's side of these rules is in `core/store/src/replica`. Whoever changes one must change the other.

pub mod bounds;
pub mod check;
pub mod cluster;
pub mod node_set;
pub mod properties;
pub mod random_walk;
pub mod replica;
mod rules;
pub mod scenarios;

pub use rules::{Rule, Rules};
