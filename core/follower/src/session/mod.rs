//! One client's connection: bytes in, bytes out, and jobs for whatever the cache cannot answer.
//!
//! ```text
//!  socket --> input --> parse --+--> batch of reads --> hit ------------------+--> ReplyBuffer --> socket
//!               ^               |         +-----------> miss --> job ... answer
//!        ReadAheadBuffer        +--> write or scan ------------> job ... answer
//!        (while paused)         +--> control command -------------------------+
//! ```
//!
//! A [`Session`] takes its commands in order, and never waits for an answer before it takes the next. A
//! command that needs a partition leaves a *pending reply* in the [`ReplyBuffer`](reply_buffer::ReplyBuffer),
//! which keeps the replies in order. The path of a hit is described in [`reads`].
//!
//! **Reading your own writes.** A read without a token that follows an unanswered write on its connection is
//! *blocked* in the session until that write has been answered. A write is acknowledged only once this
//! follower's cache has it, so the read then sees it.
//!
//! **Plans.** A plan is a read in several rounds, so the caller must also call [`Session::continue_plans`]. See [`plans`].
//!
//! **Blocks.** Between `MULTI` and `EXEC`, commands are only queued. See [`multi`] and [`block_order`].
//!
//! **Diagnostics.** [`accounting`] counts and times the commands, and [`diagnostics`] answers `SLOWLOG` and `CLIENT`.
//!
//! **Backpressure.** A session *pauses* when it has too many pending replies or unsent bytes, when it needs a
//! fresh catalog, or when it has used up its share of the iteration. It then takes only a bounded amount of
//! input, and TCP holds the client back. The caller must call [`Session::resume`] until the session is no
//! longer paused.

mod account;
mod accounting;
mod batch;
mod block_order;
mod bulk_loads;
mod catalog;
mod cluster;
mod commands;
mod config;
mod control;
mod diagnostics;
mod feed;
mod input;
mod login;
mod login_state;
mod multi;
mod multi_block;
mod new_ids;
mod newcomer;
mod pipeline_limits;
mod plans;
mod read_ahead;
mod reads;
mod reply_buffer;
mod sampler;
mod scans;
mod state;
#[cfg(test)]
mod tests;
mod thread_state;
mod time_slice;
mod unanswered;
mod writes;

pub use config::{SessionConfig, SizeLimits};
pub use pipeline_limits::PipelineLimits;
pub use state::Session;
pub use thread_state::ThreadState;
pub use time_slice::{Micros, TimeSlice};
