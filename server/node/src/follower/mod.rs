//! A follower node: several workers, each with its clients and with one partition of the shards. The first is the *hub*, which
//! also accepts clients and keeps the links. With one worker, nothing ever crosses a thread.

mod budget;
mod client;
mod client_id;
mod coalescer;
mod door;
mod hub;
mod intake;
mod mail;
mod partitions;
mod quota;
mod scheduler;
mod turn_spacing;
mod worker;

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use liana_follower::{HitCounts, PartitionLayout, Settings, Shared, StreamPolicy};
use mio::Poll;

use self::hub::Hub;
use self::mail::Mailbox;
use self::partitions::Runnable;
use self::scheduler::{Scheduler, Turns};
use self::turn_spacing::TurnSpacing;
use self::worker::Worker;
use crate::context::NodeContext;
use crate::net::Ports;

pub use self::door::Door;

const HUB: usize = 0;
/// With more threads than this, the links are work enough for the hub, and it has no clients and no partition.
const HUB_SERVES_UP_TO: usize = 8;

/// What the workers share.
struct Node<'a> {
    context: &'a NodeContext,
    shared: Arc<Shared>,
    /// The workers that have clients.
    serving: Range<usize>,
    partitions: Vec<Runnable>,
    mailboxes: Vec<Arc<Mailbox>>,
    /// What the clients of all workers hold.
    client_bytes: AtomicUsize,
    turn_spacing: TurnSpacing,
}

impl<'a> Node<'a> {
    fn new(context: &'a NodeContext, polls: &[Poll]) -> io::Result<Node<'a>> {
        let (topology, cache_bytes, threads) = (&context.topology, context.options.memory, polls.len());
        let serving = usize::from(threads > HUB_SERVES_UP_TO)..threads;
        let layout = PartitionLayout::balanced(topology, serving.len(), cache_bytes);
        let settings = Settings {
            write_bytes: context.options.limits.memory / 2,
            readers: threads,
            stream_policy: StreamPolicy::for_cluster(topology),
            ..Settings::for_one_thread(cache_bytes)
        };
        let shared = Shared::new(topology.clone(), context.me, layout, settings);
        let owners = (0..shared.partitions()).zip(serving.clone());
        let partitions = owners.map(|(number, owner)| Runnable::new(&shared, number, owner)).collect();
        let mailboxes = polls.iter().map(|poll| Mailbox::new(poll.registry())).collect::<io::Result<_>>()?;
        let (client_bytes, turn_spacing) = Default::default();
        Ok(Node { context, shared, serving, partitions, mailboxes, client_bytes, turn_spacing })
    }

    fn count(&self, HitCounts { hits, misses }: HitCounts) {
        // All threads share the counters, so they are touched only when they must be.
        if hits > 0 {
            self.context.metrics.hits.inc_by(hits);
        }
        if misses > 0 {
            self.context.metrics.misses.inc_by(misses);
        }
    }
}

pub fn run(context: &NodeContext, ports: Ports, door: &Door) -> Result<()> {
    let polls = (0..context.options.threads).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
    let node = &Node::new(context, &polls)?;
    tracing::debug!(threads = polls.len(), partitions = node.partitions.len(), "divided the cache");
    door.open(node.mailboxes[polls.len() - 1].clone(), context.metrics.clone());
    let hub: Box<dyn Turns> = Box::new(Hub::new(node, polls[HUB].registry(), ports)?);
    let others = (1..polls.len()).map(|number| Box::new(Worker::new(node, number)) as _);
    let scheduler = Scheduler::new(node, std::iter::once(hub).chain(others));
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
        Ok(threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))?)
    })
}
