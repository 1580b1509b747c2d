//! Divides the process's file descriptors between the store and the connections.
//!
//! RocksDB needs a new descriptor whenever it starts a log or a table, and stops all writes if it cannot have one.
//! Anyone who can reach a port can make the node use a descriptor. So each use has a fixed share of the file limit,
//! and the shares add up to no more than that limit.

use std::os::fd::AsFd;

use anyhow::{Result, ensure};
use liana_model::cluster::Role;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// For the standard streams, the listeners, the event loops, and files that are open for a moment.
const FIXED: usize = 48;
const FOR_EACH_THREAD: usize = 4;
/// A follower's threads take no more than one descriptor in this many.
const THREADS_ONE_IN: usize = 16;
/// An HTTP connection also holds a socket pair to the follower.
const FOR_EACH_HTTP: usize = 3;
const MOST_HTTP: usize = 2048;
const FEWEST_SOCKETS: usize = 64;
/// Few nodes have more links than this, or more tables.
const USUAL_OTHER_FILES: usize = 16_384;

/// The most connections of each kind that may be open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionLimits {
    pub clients: usize,
    pub http: usize,
    /// Links to other nodes, and connections to the peer port that have not yet greeted.
    pub peers: usize,
}

impl ConnectionLimits {
    /// The file limit must have been [raised](raise_file_limit).
    pub fn fitting_the_process(
        roles: &[Role],
        threads: usize,
        max_clients: usize,
    ) -> Result<ConnectionLimits> {
        ConnectionLimits::fitting(file_limit(), roles, threads, max_clients)
    }

    pub fn log_if_fewer_than(&self, max_clients: usize) {
        if (1..max_clients).contains(&self.clients) {
            let (limit, clients) = (file_limit(), self.clients);
            tracing::info!(
                "the file limit of {limit} leaves room for {clients} clients; ulimit -n raises it"
            );
        }
    }

    fn fitting(limit: usize, roles: &[Role], threads: usize, max_clients: usize) -> Result<ConnectionLimits> {
        let store = if roles.contains(&Role::Leader) { store_share(limit) } else { 0 };
        let sockets = limit.saturating_sub(store + FIXED + FOR_EACH_THREAD * threads);
        ensure!(sockets >= FEWEST_SOCKETS, "the file limit of {limit} is too low; raise it with ulimit -n");
        let http = (sockets / 4 / FOR_EACH_HTTP).min(MOST_HTTP).min(max_clients);
        let rest = sockets - http * FOR_EACH_HTTP;
        let peers = if roles.contains(&Role::Follower) { sockets / 8 } else { rest };
        Ok(ConnectionLimits { clients: (rest - peers).min(max_clients), http, peers })
    }
}

/// Raises the soft limit as far as the process may.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// The kernel doubles its table of a process's files when that is full, and a thread that opens a file waits 10 to 40 ms for
/// it. The table never shrinks, so one descriptor with a high number makes it large enough for good.
pub fn reserve_file_table(any: impl AsFd, connections: ConnectionLimits) {
    let ConnectionLimits { clients, http, peers } = connections;
    let wanted = FIXED + clients + FOR_EACH_HTTP * http + peers.min(USUAL_OTHER_FILES) + USUAL_OTHER_FILES;
    _ = rustix::io::fcntl_dupfd_cloexec(any, wanted.min(file_limit() - 1) as i32);
}

/// Each of a follower's threads has descriptors of its own, which must leave room for its clients.
pub fn most_threads() -> usize {
    (file_limit() / THREADS_ONE_IN / FOR_EACH_THREAD).max(1)
}

/// The most tables that RocksDB may keep open. The rest of its share is for its logs and its running compactions.
pub fn open_tables() -> i32 {
    (store_share(file_limit()) / 4 * 3) as i32
}

fn store_share(limit: usize) -> usize {
    limit / 2
}

fn file_limit() -> usize {
    const ENOUGH: u64 = 1 << 24;
    getrlimit(Resource::Nofile).current.map_or(ENOUGH, |limit| limit.min(ENOUGH)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_never_add_up_to_more_than_the_limit() {
        for roles in [&[Role::Leader][..], &[Role::Follower], &[Role::Leader, Role::Follower]] {
            for limit in [256, 1024, 20_000, 1 << 20] {
                let ConnectionLimits { clients, http, peers } =
                    ConnectionLimits::fitting(limit, roles, 2, 20_000).unwrap();
                let store = if roles[0] == Role::Leader { store_share(limit) } else { 0 };
                assert!(FIXED + store + clients + FOR_EACH_HTTP * http + peers <= limit);
                assert!(http > 0 && peers > 0 && (clients > 0) == roles.contains(&Role::Follower));
            }
        }
    }

    #[test]
    fn a_high_limit_leaves_the_flag_in_force_and_a_tiny_one_is_refused() {
        assert_eq!(ConnectionLimits::fitting(1 << 20, &[Role::Follower], 8, 20_000).unwrap().clients, 20_000);
        assert!(ConnectionLimits::fitting(128, &[Role::Leader], 1, 20_000).is_err());
    }
}
