//! A workload of isolated blocks that contend for a few ids, and a check of its history.
//!
//! The crate does no I/O, and knows only the contract. So the simulator and `liana verify` run the same workload and the same
//! check, and neither needs a model of the server's locks.
//!
//! ```text
//!   Contest::next ---- commands ----> cluster ---- replies ----> Contest::record ---+
//!                                        |                                          +--> History --> check
//!                                        +------ change feed --> History::observe --+
//! ```
//!
//! The check searches for an order, one after another, of the isolated blocks and the single writes. The order must respect real
//! time, and must give every reply that was received and every change that the feed has. The feed fixes the order of the changes
//! to each object and link, so the search has little to choose, and is about linear in the history's length.
//!
//! An [`Audience`] is a second workload, which checks that `ATOMIC` reads see blocks whole.

mod audience;
mod check;
mod contest;
mod draw;
mod history;
mod write;

pub use audience::{AUDIENCE_IDS, AUTHORS, Audience, Cue, Findings};
pub use check::{Violation, check};
pub use contest::{Contender, Contest, Reply, Request, Ticket};
pub use draw::Mix;
pub use history::{Ack, Attempt, Change, History, Outcome, Read, Summary, Transaction, Value};
pub use write::{Id, Item, Key, Kind, Link, MAX_IDS, Words, Write, definitions};
