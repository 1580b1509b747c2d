//! The follower tier, free of I/O: a cache that streams keep true, and the clients that read it.
//!
//! Its shards are divided among [partitions], so that it can use many threads:
//!
//! - a [`Session`] for each connection. It answers what it can from the [`NodeView`], which shows every partition's cache
//!   and watermarks, and turns the rest into [`Job`]s.
//! - each [`Partition`] does its shards' jobs with the leaders' help, and alone changes its part of the view.
//! - the one [`Dispatcher`] stands between the partitions and the links to the leaders.

mod activity;
mod auditor;
mod follower;
mod interest;
mod job;
mod outage;
mod overload;
mod partitions;
mod random;
mod reads;
mod record;
mod reply_bytes;
mod report;
mod scans;
mod session;
mod source;
mod status;
mod unsubscribe_policy;
mod uplink;
mod view;
mod waste;
mod write_window;
mod writes;

pub use activity::{Activity, HedgeCounts};
pub use follower::TICK;
pub use interest::Interest;
pub use job::{Answer, ClientId, Job, Tally};
pub use partitions::{Dispatcher, Input, Layout, NodeView, Output, Partition, Settings, Shared, input_size};
pub use session::{Allowance, Desk, Micros, Session, Sizes, Terms, TimeSlice};
pub use status::Status;
pub use unsubscribe_policy::UnsubscribePolicy;
