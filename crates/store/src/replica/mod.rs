//! One replica of one shard: a Raft node, its log, and the state machine that it feeds.

mod apply;
mod catch_up;
mod chunk_read;
mod currency;
mod elections;
mod envelope;
mod evidence;
mod flush;
mod handover;
mod hearing;
pub(crate) mod idle;
mod inbound;
mod inspect;
pub(crate) mod log;
mod loss;
mod membership;
mod outline;
mod prefetch;
mod proposals;
mod recovering;
mod regroup;
mod restart;
mod retention;
mod snapshot;
mod snapshot_orders;
mod snapshot_source;
mod state;
mod timers;
mod transfer;

pub use chunk_read::{ChunkRead, ChunksFound};
pub(crate) use envelope::MAX_COUNTER;
pub(crate) use idle::Confirmation;
pub(crate) use retention::fair_share;
pub use state::Replica;
pub(crate) use state::{Context, Host};
pub use timers::TICK;
