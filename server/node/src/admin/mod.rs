//! The node's side of `liana bootstrap` and `liana recover`.
//!
//! ```text
//! HTTP (admin role) ─► routes ─┬─► channel ─► the leader's loop, which answers an order after its sync
//! a lone server's first start ─┘
//! ```

mod channel;
mod first_start;
mod notices;
mod routes;

pub use channel::{AdminChannel, Request};
pub use first_start::bootstrap_if_new;
pub use notices::announce_losses;
pub use routes::routes;
