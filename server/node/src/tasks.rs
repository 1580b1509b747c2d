//! Fits a node's threads into the limit on its tasks, such as a container's `pids.max`, systemd's `TasksMax` or `ulimit -u`.
//!
//! Other processes may share such a limit, and a container cannot see those of its ancestors. So the room is measured, by
//! starting threads.

use std::sync::RwLock;
use std::thread;

use anyhow::{Result, ensure};
use liana_model::cluster::Role;

use crate::context::Options;

/// The threads of every node: the main one, the log's, the allocator's and so on.
const OF_PROCESS: usize = 11;
/// A leader's readers, RocksDB's threads, and its others that do not grow with its workers.
const OF_LEADER: usize = 55;
/// A worker's own thread, that of its write queue, and at most one more reader.
const PER_WORKER: usize = 3;
/// For threads that come and go. RocksDB starts 15 whenever it opens the store.
const SPARE: usize = 20;
const PROBE_STACK_BYTES: usize = 64 << 10;

/// Lowers the numbers of serving threads and workers as far as is needed. Fails if there is no room for one of each.
pub fn fit_threads(options: &mut Options, roles: &[Role]) -> Result<()> {
    let needed = |limit: usize| {
        let of_tier = |role: &Role| match role {
            Role::Leader => OF_LEADER + PER_WORKER * options.workers.min(limit),
            Role::Follower => options.threads.min(limit),
        };
        OF_PROCESS + roles.iter().map(of_tier).sum::<usize>()
    };
    let wanted = options.threads.max(options.workers);
    let (least, room) = (needed(1), room_for_threads(needed(wanted) + SPARE));
    ensure!(
        room >= least,
        "this node needs {least} threads, and may start only {room}; raise the limit on its tasks, which may be a \
         container's pids.max, systemd's TasksMax or ulimit -u"
    );
    let limit = (1..=wanted).rfind(|&limit| needed(limit) + SPARE <= room).unwrap_or(1);
    if limit < wanted {
        tracing::warn!("this node may start only {room} threads, so it runs as if with --threads {limit}");
        (options.threads, options.workers) = (options.threads.min(limit), options.workers.min(limit));
    }
    Ok(())
}

/// How many more threads can run at once, up to `wanted`.
fn room_for_threads(wanted: usize) -> usize {
    let gate = RwLock::new(());
    thread::scope(|scope| {
        let closed = gate.write();
        let start = |_| {
            thread::Builder::new()
                .stack_size(PROBE_STACK_BYTES)
                .spawn_scoped(scope, || drop(gate.read()))
                .ok()
        };
        let threads = Vec::from_iter((0..wanted).map_while(start));
        drop(closed);
        // The end of the scope would not wait for the threads to exit.
        threads.into_iter().flat_map(|thread| thread.join()).count()
    })
}
