//! Divides the process's file descriptors between the store and the connections.
//!
//! RocksDB needs a new descriptor whenever it starts a log or a table, and stops all writes if it cannot have one.
//! Anyone who can reach a port can make the node use a descriptor. So each use has a fixed share of the file limit,
//! and the shares add up to no more than that limit.

use std::os::fd::AsFd;

use anyhow::{Result, ensure};
use liana_model::cluster::Role;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The descriptors for the standard streams, the listeners, the event loops, and files that are open for a moment.
const FIXED_OVERHEAD: usize = 48;
const PER_THREAD: usize = 4;
/// A follower's threads may use the file limit divided by this number.
const THREAD_SHARE_DIVISOR: usize = 16;
/// An HTTP connection also holds a socket pair to the follower.
const PER_HTTP_CONNECTION: usize = 3;
const MAX_HTTP_CONNECTIONS: usize = 2048;
const MIN_SOCKETS: usize = 64;
/// Few nodes have more connections to peers than this, or more tables.
const TYPICAL_MAX_FILES: usize = 16_384;

/// The maximum number of open connections of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    pub clients: usize,
    pub http: usize,
    /// Connections to other nodes, including those that have not finished their handshake.
    pub peers: usize,
}

impl ConnectionLimits {
    /// Divides the process's file limit, which must already have been [raised](raise_file_limit).
    pub fn for_this_process(roles: &[Role], threads: usize, max_clients: usize) -> Result<ConnectionLimits> {
        ConnectionLimits::within_file_limit(file_limit(), roles, threads, max_clients)
    }

    /// Tells the operator if the file limit allows fewer clients than `--max-clients` asks for.
    pub fn log_if_fewer_than(&self, max_clients: usize) {
        if (1..max_clients).contains(&self.clients) {
            let (limit, clients) = (file_limit(), self.clients);
            tracing::info!(
                "the file limit of {limit} leaves room for {clients} clients; ulimit -n raises it"
            );
        }
    }

    fn within_file_limit(
        limit: usize,
        roles: &[Role],
        threads: usize,
        max_clients: usize,
    ) -> Result<ConnectionLimits> {
        let store = if roles.contains(&Role::Leader) { store_share(limit) } else { 0 };
        let sockets = limit.saturating_sub(store + FIXED_OVERHEAD + PER_THREAD * threads);
        ensure!(sockets >= MIN_SOCKETS, "the file limit of {limit} is too low; raise it with ulimit -n");
        // HTTP gets at most a quarter of the sockets. A follower gives an eighth to its peers and the rest to its
        // clients.
        let http = (sockets / 4 / PER_HTTP_CONNECTION).min(MAX_HTTP_CONNECTIONS).min(max_clients);
        let rest = sockets - http * PER_HTTP_CONNECTION;
        let peers = if roles.contains(&Role::Follower) { sockets / 8 } else { rest };
        Ok(ConnectionLimits { clients: (rest - peers).min(max_clients), http, peers })
    }
}

/// Raises the soft limit as far as the process may.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Grows the kernel's table of this process's files to its final size.
///
/// The kernel doubles that table whenever it is full, which stalls the thread that is opening a file for 10 to 40 ms.
/// The table never shrinks, so it is enough to open and close one descriptor with a high number.
pub fn reserve_file_table(any: impl AsFd, connections: ConnectionLimits) {
    let ConnectionLimits { clients, http, peers } = connections;
    let wanted = FIXED_OVERHEAD
        + clients
        + PER_HTTP_CONNECTION * http
        + peers.min(TYPICAL_MAX_FILES)
        + TYPICAL_MAX_FILES;
    _ = rustix::io::fcntl_dupfd_cloexec(any, wanted.min(file_limit() - 1) as i32);
}

/// Limits a follower's threads, because each has descriptors of its own, and most descriptors must be left for
/// clients.
pub fn max_threads() -> usize {
    (file_limit() / THREAD_SHARE_DIVISOR / PER_THREAD).max(1)
}

/// Returns how many tables RocksDB may keep open. The rest of its share is for its logs and its running compactions.
pub fn max_open_tables() -> i32 {
    (store_share(file_limit()) / 4 * 3) as i32
}

fn store_share(limit: usize) -> usize {
    limit / 2
}

fn file_limit() -> usize {
    const MAX_USEFUL_LIMIT: u64 = 1 << 24;
    getrlimit(Resource::Nofile).current.map_or(MAX_USEFUL_LIMIT, |limit| limit.min(MAX_USEFUL_LIMIT)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_never_add_up_to_more_than_the_limit() {
        for roles in [&[Role::Leader][..], &[Role::Follower], &[Role::Leader, Role::Follower]] {
            for limit in [256, 1024, 20_000, 1 << 20] {
                let ConnectionLimits { clients, http, peers } =
                    ConnectionLimits::within_file_limit(limit, roles, 2, 20_000).unwrap();
                let store = if roles[0] == Role::Leader { store_share(limit) } else { 0 };
                assert!(FIXED_OVERHEAD + store + clients + PER_HTTP_CONNECTION * http + peers <= limit);
                assert!(http > 0 && peers > 0 && (clients > 0) == roles.contains(&Role::Follower));
            }
        }
    }

    #[test]
    fn a_high_limit_leaves_the_flag_in_force_and_a_tiny_one_is_refused() {
        assert_eq!(
            ConnectionLimits::within_file_limit(1 << 20, &[Role::Follower], 8, 20_000).unwrap().clients,
            20_000
        );
        assert!(ConnectionLimits::within_file_limit(128, &[Role::Leader], 1, 20_000).is_err());
    }
}
