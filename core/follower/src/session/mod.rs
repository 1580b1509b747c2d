//! One client's connection: bytes in, bytes out, and jobs for whatever the view cannot answer.

mod ahead;
mod allowance;
mod batch;
mod block;
mod catalog;
mod cluster;
mod commands;
mod control;
mod login;
mod output;
mod reads;
mod sampler;
mod state;
mod terms;
mod tickets;
mod time_slice;

pub use allowance::Allowance;
pub use state::{Desk, Session};
pub use terms::{Sizes, Terms};
pub use time_slice::{Micros, TimeSlice};
