//! What nodes say to each other.
//!
//! Two nodes share at most one *link* at a time. It delivers messages in order, and loses them only
//! by breaking. Both ends learn of each new link before anything travels on it.

mod codec;
mod gossip;
mod hello;
mod links;
mod message;
mod multiplexer;
pub mod raft;
pub mod timing;

pub use codec::{Malformed, decode, encode};
pub use hello::Hello;
pub use links::{LinkEvent, Links, Outgoing};
pub use message::{Health, HeartbeatEntry, Hedge, HedgeAnswer, Lead, Message, Proposal, StreamEvent};
pub use multiplexer::{LinkInput, Multiplexer};
