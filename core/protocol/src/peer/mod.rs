//! The protocol between nodes.
//!
//! Two nodes share at most one connection at a time, which carries all of their shards. It opens with a [`Hello`] line
//! each way, and then carries length-prefixed [`Message`]s. It delivers them in order, and loses them only by breaking.
//! Both ends get a [`ConnectionEvent`] for each new connection before anything travels on it. So the logic never
//! retransmits on a live connection, and resets what it knows of a peer whenever the connection changes.
//!
//! ```text
//!  worker --> Connections --+
//!  worker --> Connections --+--> Multiplexer --> Connections --> sockets, or the simulator's network
//! ```

mod assumed_homes;
mod authorization;
mod clock_exchange;
mod codec;
mod config_delta;
mod connections;
mod cursors;
mod gossip;
mod hello;
mod idle_connections;
mod introduction;
mod message;
mod multiplexer;
pub mod raft;
mod regions_heard;
mod stream;
mod survey;
pub mod timing;
mod validation;
mod visitor;

pub use assumed_homes::AssumedHomes;
pub use authorization::{Forbidden, authorize_follower};
pub use codec::{Malformed, decode, decode_from_follower, encode, first_format_of};
pub use config_delta::ConfigDelta;
pub use connections::{ConnectionEvent, Connections, FailedDial, Outgoing};
pub use cursors::{
    CursorAnswer, CursorInquiry, CursorQuestion, FollowerAnswer, FollowerQuestion, SeenCursor,
};
pub use hello::Hello;
pub use idle_connections::IdleConnections;
pub use introduction::{Introduction, Objection};
pub use message::{
    AdminProposal, CertificateProof, DeliveryWatch, HeartbeatEntry, Hedge, HedgeAnswer, Message, Proposal,
    Relay, Relayed, may_be_truncated,
};
pub use multiplexer::{ConnectionInput, Multiplexer};
pub use stream::{Health, Primary, StreamEvent};
pub use survey::{AbsenceTimers, PrimaryState, ReplicaLoad, Survey, SurveyAnswer, SurveyDetails};
pub use validation::is_ahead_of_format;
pub use visitor::{LostHistories, Visitor};
