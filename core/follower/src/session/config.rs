//! The terms on which a client is served: who it must be, and how much it may cost.

use liana_protocol::resp::Users;

#[derive(Clone, Debug, Default)]
pub struct SessionConfig {
    /// With none, everyone is an admin.
    pub users: Option<Users>,
    pub size_limits: SizeLimits,
    /// Its reads see every write that this follower has acknowledged, on any connection. HTTP promises that.
    pub sees_all_writes: bool,
    /// It came to the cluster port, so it understands `MOVED`.
    pub is_cluster_port: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct SizeLimits {
    /// A longer command ends the connection.
    pub request: usize,
    /// With a third of this unsent, a session takes no more commands. With all of it, even the reads
    /// that it has taken are answered with an error.
    pub replies: usize,
}

impl SizeLimits {
    /// Enough to log in.
    pub(super) const UNAUTHENTICATED: SizeLimits = SizeLimits { request: 16 << 10, replies: 16 << 10 };
}

impl Default for SizeLimits {
    fn default() -> SizeLimits {
        SizeLimits { request: 16 << 20, replies: 96 << 20 }
    }
}
