//! Clients. They send real RESP, and hold each reply against the history and the promises.

mod command;
mod connection;
mod knowledge;
mod population;
mod reads;
mod resp;
mod tickets;
mod writes;

pub use command::{FRIEND, LIKED_BY, LIKES, Options, PIN, Question, Read, TAG, definitions};
pub use connection::Receipt;
pub use knowledge::{USERS, User};
pub use population::{Clients, Counts, Expectations};
pub use resp::Reply;
