//! The follower tier, free of I/O: a cache that streams keep true, and the clients that read it.
//!
//! It is in three parts, so that hits can be served on many threads at once:
//!
//! - the [`View`]: the cache, the watermarks and the catalog. A hit needs only `&View`.
//! - a [`Session`] for each connection. It answers what it can from the view, and turns the rest into
//!   [`Job`]s.
//! - the one [`Follower`], which does those jobs with the leaders' help, and alone changes the view.

mod activity;
mod auditor;
mod follower;
mod interest;
mod job;
mod overload;
mod random;
mod reads;
mod record;
mod report;
mod scans;
mod session;
mod source;
mod thrift;
mod uplink;
mod view;
mod waste;
mod writes;

pub use activity::Activity;
pub use follower::{Follower, TICK};
pub use interest::Interest;
pub use job::{Answer, ClientId, Job, Tally};
pub use session::{Desk, Session, Sizes, Terms};
pub use thrift::Thrift;
pub use view::View;
