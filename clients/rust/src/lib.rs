//! The async Rust client for Liana. It speaks the public protocol, and shares no code with the server.
//!
//! ```no_run
//! use liana_client::{Client, Session, item};
//!
//! # async fn feed(cookie: &str) -> liana_client::Result<()> {
//! let client = Client::connect("127.0.0.1:7379").await?;
//! client.define("likes", Some("liked-by")).await?;
//!
//! let mut session: Session = cookie.parse()?;
//! let post = client.add_object("post", "hello").session(&mut session).await?.result;
//! client.add_link(7, "likes", post).session(&mut session).await?;
//!
//! let batch = (item::object(post), item::range(post, "liked-by", 0, 10), item::link(7, "likes", post));
//! let (post, likes, mine) = client.read(batch).session(&session).await?;
//! assert!(post.is_some() && likes.count == 1 && mine.is_some());
//! let cookie = session.to_string();
//! # Ok(()) }
//! ```
//!
//! Make one [`Client`] for a process, and clone it freely. It finds the followers of its region, and
//! pipelines the commands of all its callers onto two connections to each. When a follower fails or is
//! [slow](hedging), it goes on at another. Every write carries a `ONCE` key, so a retry never applies it twice.
//!
//! Give each of a page's reads the user's [`Session`], even an empty one. An overloaded cluster then refuses some pages whole, with
//! [`Error::Overloaded`], and serves the others on time. [`Read::priority`] has the details.

mod client;
mod config;
mod error;
mod graph;
pub mod hedging;
mod pool;
mod read;
mod reply;
pub mod routing;
mod session;
mod window;
mod write;

pub use client::Client;
pub use config::Config;
pub use error::{Error, Result};
pub use graph::{Count, Id, Link, LinkType, Object, Page, Version};
pub use read::{Batch, Item, List, Read, item};
pub use session::Session;
pub use window::{Sequence, Window};
pub use write::{Write, Written, verb};

/// A command's priority is below this.
pub const PRIORITIES: u8 = 100;
