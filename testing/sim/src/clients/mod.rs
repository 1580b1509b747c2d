//! The simulated clients. They send real RESP, and check each reply against the model and the promises.
//!
//! A reply is checked in three ways.
//!
//! 1. **Is it right?** A read's reply names a version. The item must have had a state with that version in
//!    the model, and the reply must be exactly what the query gives for that state. An acknowledgment must
//!    match the effect that the write had in the model.
//! 2. **Is it recent enough?** When a read is sent, each promise that applies to it gives a minimum version:
//!    from the session's writes, from the connection's earlier reads, from all acknowledged writes if the
//!    read is `FRESH`, and so on. The reply must reach the highest of those minimums.
//! 3. **Was it allowed to fail?** During faults any command may be refused, though it must be answered within
//!    five seconds. A scenario sets [`Expectations`] to say which commands must succeed.

mod client_pool;
mod command;
mod connection;
mod feed;
mod observations;
mod plans;
mod reads;
mod tickets;
mod writes;

pub use client_pool::{Clients, Counts, Expectations};
pub use command::{
    FRIEND, LIKED_BY, LIKES, NEW, Options, PIN, Read, ReadQuery, TAG, definitions, lost_definitions,
};
pub use connection::CommandId;
pub use feed::FeedRead;
pub use liana_protocol::resp::Value as Reply;
pub use observations::{USERS, User};
pub use plans::{Plan, Ref, Step};
pub(crate) use writes::shards_needed;
