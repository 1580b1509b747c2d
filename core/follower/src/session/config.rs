//! The settings of a session: who may use it, and how much memory it may take.

use std::sync::Arc;

use liana_protocol::resp::Users;

use crate::monitoring::Diagnostics;

/// Depends on the node's options and on the port through which the client connected.
#[derive(Clone, Debug, Default)]
pub struct SessionConfig {
    /// The accounts that may log in. If `None`, no password is needed and every client is an admin.
    pub users: Option<Arc<Users>>,
    /// The limits that apply once the client has logged in.
    pub size_limits: SizeLimits,
    /// The session's reads see every write that this follower has acknowledged, on any connection. The HTTP
    /// API promises that.
    pub sees_all_writes: bool,
    /// The client connected to the cluster port, so it understands `MOVED`.
    pub is_cluster_port: bool,
    /// The process is a standalone server, which no node may join.
    pub is_standalone: bool,
    /// No plain block is sent in a [line](liana_model::pipeline), where it would take locks. Only the simulator sets this, while it
    /// checks the logs against a model that has no locks.
    pub forms_no_lines: bool,
    /// The host by which the client reaches this process, unless that is loopback. It replaces loopback in the process's
    /// own addresses.
    pub announced_host: Option<String>,
    /// The follower's slow log and list of clients.
    pub diagnostics: Diagnostics,
}

/// Limits on one session's input and output, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct SizeLimits {
    /// The longest command. A longer one ends the connection.
    pub request: usize,
    /// The most unsent replies. With a third of this unsent, a session takes no more commands. With all of it
    /// unsent, even the reads that it has already taken are answered with an error.
    pub replies: usize,
}

impl SizeLimits {
    /// Just enough to log in.
    pub(super) const UNAUTHENTICATED: SizeLimits = SizeLimits { request: 16 << 10, replies: 16 << 10 };
}

impl Default for SizeLimits {
    fn default() -> SizeLimits {
        SizeLimits { request: 16 << 20, replies: 96 << 20 }
    }
}
