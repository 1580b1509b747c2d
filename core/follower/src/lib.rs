//! The follower tier, free of I/O.

mod admission;
mod auditor;
mod context;
mod feed;
mod job;
mod monitoring;
mod overload;
mod partition;
mod random;
mod reads;
mod session;
mod shared;
mod source;
mod subscriptions;
mod timeouts;
mod writes;

pub use job::{Answer, ClientId, HitCounts, PartitionJob};
pub use monitoring::{Activity, HedgeCounts, Status};
pub use partition::{Dispatcher, Input, Output, Partition, input_size};
pub use session::{Micros, PipelineLimits, Session, SessionConfig, SizeLimits, ThreadState, TimeSlice};
pub use shared::{NodeView, PartitionLayout, Settings, Shared};
pub use subscriptions::{StreamPolicy, UnsubscribePolicy};
pub use timeouts::TICK;
