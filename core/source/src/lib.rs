//! Chooses the replica from which a shard's stream comes, and moves the stream when that replica fails.
//!
//! A follower has one [`Source`] for each shard. This crate does no I/O, and sees no cache and no client.
//!
//! `docs/internals/failover.md` describes the same mechanism for operators. A replica is *local* if it is in the
//! follower's region, and *remote* otherwise. It is *current* if it has lately confirmed, with a majority,
//! that it lacks no committed write. It *may answer* unless it distrusts its data, as after a restart with a
//! disk that may be old.
//!
//! # Choosing a source
//!
//! The follower asks replicas for heartbeats, which say how far each has come and whether it is current.
//! One pure rule turns those into the best replica. On every poll, the follower subscribes to that replica
//! unless it already has. There is no separate logic for startup, failover or failback: each is just a
//! different outcome of the rule. In a large cluster, the [`Scouts`] bound how many remote leaders are asked.
//!
//! # Moving without losing the cache
//!
//! A subscription names the follower's position. The new source waits until it has reached that position
//! itself, and then replays the changes that the follower has missed. So the watermark does not fall, and the
//! cache stays valid. The shard's entries are invalidated only if the source's replay buffer no longer
//! reaches back that far, or if its history is a new one.
//!
//! # Falling back
//!
//! There is one case in which the watermark must fall. The follower has left a lagging local replica for a remote one, and
//! then the region is cut off. Promise 7 (`docs/reference/promises.md`) says that the region still answers reads. So after
//! [`FALL_BACK_AFTER`](timeouts::FALL_BACK_AFTER) the follower *falls back*: it opens the local stream at that replica's older version. The caller
//! must then keep each reader from going back.
//!
//! # Where to read next
//!
//! A [`Source`] is made of these parts. Only their own modules can change them.
//!
//! | Module | What it holds |
//! |---|---|
//! | `stream` | The subscription, which is absent, opening or open. |
//! | `progress` | How far the streams have brought the follower. |
//! | `timers` | Every time that a source remembers, in one table. |
//! | `keeping_pace` | The positions of current replicas that the follower has yet to reach. |
//!
//! Each of these modules answers one question from those parts, and from what each `replica` has said.
//!
//! | Module | Its question |
//! |---|---|
//! | `rule` | Which replica should the stream come from? |
//! | `health` | Must reads wait for a better stream? |
//! | `route` | Where do writes go, and is it still worth waiting for a route? |
//! | `second_copy` | Which other replica may be asked for a miss? |
//! | `search`, `scouts`, `witness` | Which replicas are asked for `heartbeats`? |
//! | `contacts` | Is the region cut off, or are the other leaders only slow? |
//! | `forks` | Was the stream a fork of the shard's history? |
//! | `catalog_words` | Does the catalog need a stream at all? |

mod catalog_words;
mod contacts;
mod forks;
mod health;
mod heartbeats;
mod keeping_pace;
mod muted;
mod poll;
mod progress;
mod replica;
mod route;
mod rule;
mod scouts;
mod search;
mod second_copy;
mod source;
mod stream;
pub mod timeouts;
mod timers;
mod witness;

pub use catalog_words::CatalogWords;
pub use contacts::Contacts;
pub use heartbeats::HeartbeatRequests;
pub use route::Route;
pub use scouts::Scouts;
pub use source::Source;
pub use stream::Choice;
pub use witness::LocalLeaders;
