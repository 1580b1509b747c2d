//! The async Rust client for Liana. It speaks the public protocol, and shares no code with the server.
//!
//! ```no_run
//! use liana_client::{Client, Session, item};
//!
//! # async fn feed(cookie: &str) -> liana_client::Result<()> {
//! let client = Client::connect("127.0.0.1:7379").await?;
//! client.define("likes", Some("liked_by")).await?;
//!
//! let mut session: Session = cookie.parse()?;
//! let post = client.add_object("post", "hello").session(&mut session).await?.result;
//! client.add_link(7, "likes", post).session(&mut session).await?;
//!
//! let batch = (item::object(post), item::range(post, "liked_by", 0, 10), item::link(7, "likes", post));
//! let (post, likes, mine) = client.read(batch).session(&session).await?;
//! assert!(post.is_some() && likes.count == 1 && mine.is_some());
//! let cookie = session.to_string();
//! # Ok(()) }
//! ```
//!
//! Create one [`Client`] for a process, and clone it freely. It discovers the followers of its region, and pipelines
//! the commands of all its callers onto two connections to each follower. When a follower fails or is
//! [slow](hedging), the client uses another. Every write carries a `ONCE` key, so a retry never applies it twice.
//!
//! Pass the user's [`Session`] to every read that renders one web page, even if the session is empty. An overloaded
//! cluster then refuses all the reads of some pages, with [`Error::Overloaded`], and serves the other pages on time.
//! [`Read::priority`] has the details.
//!
//! [`Client::plan`] makes reads that depend on each other in one round trip.
//!
//! Several writes can go in one round trip, as an atomic [`Block`] or as a [`WriteBatch`] of independent writes.
//! [`Changes`] follows the change feed.
//!
//! # How a read is served
//!
//! 1. The items of a [`Batch`] are divided among the followers that own their ids ([`routing`]).
//! 2. A busy client waits a moment, so that many callers' reads share a packet. It then sends each follower one `READ`.
//! 3. The follower answers hits at once. For a miss it sends a ticket, and pushes the answer later.
//! 4. If the follower is slow, the `READ` is also sent to a second follower, and the first answer wins ([`hedging`]).
//! 5. If an answer is older than an answer that this client has already returned, the `READ` is sent again.

mod client;
mod config;
mod error;
mod feed;
mod graph;
pub mod hedging;
mod keys;
mod pool;
mod read;
mod reply;
pub mod routing;
mod scan;
mod session;
mod window;
mod write;

pub use client::Client;
pub use config::Config;
pub use error::{Error, Result};
pub use feed::{Change, ChangeOp, Changes, Start};
pub use graph::{Count, Id, Link, LinkType, MergedLink, Object, Page, Recent, Version};
pub use keys::key_id;
/// What `liana proxy` shares with the client. It is not part of the client's stable interface.
#[doc(hidden)]
pub use pool::{Directory, Discovery, Listed, Stopwatch, check_region, info_field, timeouts};
pub use read::{Batch, ById, Dependent, Ids, Independent, Item, List, Plan, Read, Source, Step, each, item};
pub use scan::{SCAN_END, Scan, ScannedLink, ScannedObject};
pub use session::Session;
pub use window::{Sequence, Window};
pub use write::{Block, Write, WriteBatch, Written, verb};

/// The number of priorities. A command's priority is from 0 to 99, and the lowest are refused first.
pub const PRIORITIES: u8 = 100;
