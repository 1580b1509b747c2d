//! Starts a follower's threads.

use std::io;
use std::sync::atomic::Ordering;

use anyhow::Result;
use mio::Poll;

use super::network_worker::NetworkWorker;
use super::scheduler::{EventLoop, Scheduler};
use super::worker::Worker;
use super::{FollowerNode, LocalAcceptor, NETWORK_WORKER, saved_cache};
use crate::context::NodeContext;
use crate::net::Ports;

/// Runs the follower's threads until the node stops. Returns the error of a thread that failed.
pub fn run(context: &NodeContext, ports: Ports, local_acceptor: &LocalAcceptor) -> Result<()> {
    let polls = (0..context.options.threads).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let node = &FollowerNode::new(context, &polls)?;
    tracing::debug!(threads = polls.len(), partitions = node.partitions.len(), "divided the cache");
    saved_cache::restore(node);
    local_acceptor.open(node.mailboxes[polls.len() - 1].clone(), context.metrics.clone());
    let network_worker: Box<dyn EventLoop> =
        Box::new(NetworkWorker::new(node, polls[NETWORK_WORKER].registry(), ports)?);
    let others = (1..polls.len()).map(|number| Ok(Box::new(Worker::new(node, number)?) as _));
    let others = others.collect::<io::Result<Vec<_>>>()?;
    let scheduler = Scheduler::new(node, std::iter::once(network_worker).chain(others));
    // The first thread to end stops the others.
    let run = &|(number, poll)| {
        let result = scheduler.run(number, poll);
        context.stop.store(true, Ordering::Relaxed);
        result
    };
    std::thread::scope(|scope| {
        let spawn = |work| {
            let thread = std::thread::Builder::new().name("follower".into());
            thread.spawn_scoped(scope, move || run(work)).expect("a thread can be started")
        };
        let threads: Vec<_> = polls.into_iter().enumerate().map(spawn).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })?;
    // This closes the ports and the connections, so that nobody waits for this process while it saves.
    drop(scheduler);
    saved_cache::save(node);
    Ok(())
}
