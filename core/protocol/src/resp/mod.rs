//! The client protocol: bytes become a [`Frame`], a frame becomes a [`Request`], and [`Reply`] writes
//! the answer.

mod access;
mod arguments;
mod client;
mod cluster;
mod decimal;
mod error;
mod frame;
mod read;
mod reply;
mod request;
mod shard;
mod write;

pub use access::{Access, Login, User, Users};
pub use arguments::{PRIORITIES, Priority};
pub use client::{CommandBuilder, Header, Value};
pub use cluster::{COMMANDS, ClusterRequest, CommandInfo, CommandRequest};
pub use error::{Code, Error, ParseError};
pub use frame::{Frame, Framing};
pub use read::{Freshness, ReadRequest};
pub use reply::{Protocol, Reply};
pub use request::{Control, Request};
pub use shard::ScanRequest;
pub use write::{ObjectPlacement, WriteRequest};
