//! The timeouts of connections between nodes. The server's sockets and the simulator's network both keep them.

use liana_model::Millis;

/// A node sends a [`Ping`](super::Message::Ping) on a connection on which it has sent nothing for this long.
pub const PING_AFTER: Millis = 400;
/// A connection on which nothing has arrived for this long is closed.
pub const SILENCE_TIMEOUT: Millis = 2000;
/// The time allowed for connecting and for a [`Hello`](super::Hello) each way, besides the round trips that they take.
pub const HANDSHAKE_TIMEOUT: Millis = 800;
/// The pause before a node dials a peer again.
pub const REDIAL_AFTER: Millis = 100;
/// A connection that neither end has needed for this long is closed.
pub const IDLE_TIMEOUT: Millis = 5000;
/// A leader that keeps an idle connection says so this often. The rest of [`IDLE_TIMEOUT`] is longer than any silence.
pub const KEEP_OPEN_EVERY: Millis = 2000;
/// A current replica of the catalog repeats its [word](super::Message::CatalogWord) this often.
pub const CATALOG_WORD_EVERY: Millis = 900;
