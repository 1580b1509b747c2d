//! What nodes say to each other.
//!
//! Two nodes share at most one *link* at a time. It delivers messages in order, and loses them only
//! by breaking. Both ends learn of each new link before anything travels on it.

mod codec;
mod connections;
mod gossip;
mod hello;
mod message;
mod multiplexer;
pub mod raft;
pub mod timing;

pub use codec::{Malformed, decode, encode};
pub use connections::{ConnectionEvent, Connections, Outgoing};
pub use hello::Hello;
pub use message::{Health, HeartbeatEntry, Hedge, HedgeAnswer, Message, Primary, Proposal, StreamEvent};
pub use multiplexer::{ConnectionInput, Multiplexer};
