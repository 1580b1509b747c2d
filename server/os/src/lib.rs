//! What both a node and a proxy need of the operating system, so that neither makes a write that has waited for too long.

mod clock;
mod socket;

pub use clock::{micros, steady};
pub use socket::close_if_unreachable;
