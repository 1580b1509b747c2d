//! Clients. They send real RESP, and hold each reply against the history and the promises.

mod command;
mod connections;
mod knowledge;
mod reads;
mod resp;
mod tickets;
mod writes;

pub use command::{FRIEND, LIKED_BY, LIKES, Options, PIN, Question, Read, TAG, definitions};
pub use connections::{Clients, Counts, Expectations, Ticket};
pub use knowledge::{USERS, User};
pub use resp::Reply;
