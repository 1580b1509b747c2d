//! Clients. They send real RESP, and hold each reply against the history and the promises.

mod client_pool;
mod command;
mod connection;
mod observations;
mod reads;
mod resp;
mod tickets;
mod writes;

pub use client_pool::{Clients, Counts, Expectations};
pub use command::{FRIEND, LIKED_BY, LIKES, Options, PIN, Read, ReadQuery, TAG, definitions};
pub use connection::CommandId;
pub use observations::{USERS, User};
pub use resp::Reply;
