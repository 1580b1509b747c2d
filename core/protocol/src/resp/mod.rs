//! RESP, the Redis protocol, which clients speak to followers. `docs/reference/protocol.md` describes its commands.
//!
//! A follower handles a command in three steps:
//!
//! 1. [`Framing::split`] finds the command's words in the input, as a [`Frame`] of slices.
//! 2. [`Request::parse`] checks the words against the command's grammar, and resolves link types and tokens.
//! 3. [`Reply`] writes the reply. For a read, it does so straight from the cached state.
//!
//! For a whole and valid read, [`ReadRequest::parse_front`] takes the first two steps in one pass, by the same grammar.
//!
//! Tools that act as clients use [`CommandBuilder`] and [`Value`] for the opposite direction. The load generator
//! cannot afford their allocations, so it uses [`CommandWriter`] and [`ReplyReader`], which work in place.

mod access;
mod admin;
mod admin_key;
mod arguments;
mod block;
mod client;
mod cluster;
mod command_id;
mod command_writer;
mod decimal;
mod diagnostics;
mod error;
mod feed;
mod frame;
mod hints;
mod outline;
mod quotes;
mod read;
mod read_parser;
mod reply;
mod reply_reader;
mod request;
pub(crate) mod signed_commands;
mod type_scan;
mod write;

pub use access::{Access, Login, MAX_LOGIN_DELAY, Password, User, Users, failed_login_delay, no_auth};
pub use admin::ScanRequest;
pub use admin_key::{AdminKey, Purpose};
pub use arguments::{PRIORITIES, Priority, parse_number};
pub use block::{BlockBuilder, InvalidBlock};
pub use client::{CommandBuilder, Header, Value};
pub use cluster::{COMMANDS, ClusterRequest, CommandInfo, CommandRequest};
pub use command_id::CommandId;
pub use command_writer::CommandWriter;
pub use diagnostics::{CONNECTION_LEASE, ClientAttribute, ClientRequest, SlowLogRequest};
pub use error::{Code, Error, ParseError, quoted};
pub use feed::{FeedCommand, FeedRequest, FeedStart, MAX_BLOCK, stream_name};
pub use frame::{Frame, Framing};
pub use outline::Outline;
pub use quotes::unquote;
pub use read::{Freshness, MAX_ITEMS, ReadRequest};
pub use read_parser::ReadParser;
pub use reply::{Protocol, Reply};
pub use reply_reader::{Parsed, PartialReply, ReplyReader, Unreadable};
pub use request::{Control, NO_CLIENT_CACHING, Request};
pub use signed_commands::config_digest;
pub use type_scan::{ScanCursor, TypeScanRequest};
pub(crate) use write::{MAX_PATCH, check_keep, check_retype};
pub use write::{ObjectPlacement, WriteRequest};
