//! Loads the graph through deep pipelines.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{bail, ensure};
use indicatif::ProgressBar;
use liana_client::{Sequence, Window};
use slab::Slab;

use super::{Bench, join, progress_bar};
use crate::graph::Element;
use crate::op::Write;
use crate::targets::{Client, Failure, ReadReply, Replies, RequestId, Target, WriteReply};

/// Each machine's part of the graph is divided into this many slices, which its threads take one at a time.
const SLICES: u64 = 256;
/// Every unanswered write takes memory on a follower, and more writes than this would only lengthen its queue.
const IN_FLIGHT_FOR_A_REGION: usize = 32 << 10;
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// Loads one of `parts` parts of the graph, and prints the rate.
pub fn load(bench: &Bench<impl Target>, part: u64, parts: u64) -> anyhow::Result<()> {
    let Bench { target, graph, .. } = *bench;
    let graph_size = graph.measure(part, parts);
    let regions = target.regions();
    let worker_regions = bench.worker_regions();
    target.prepare()?;
    let progress = progress_bar(graph_size.objects + graph_size.links, "loading".into());
    let began = Instant::now();
    // Some regions are nearer to the homes than others, so each thread takes the next slice when it is ready.
    let taken = AtomicU64::new(0);
    let next_slice = || {
        let slice = taken.fetch_add(1, Ordering::Relaxed);
        if slice < SLICES { Some(slice) } else { None }
    };
    let load_share = |region: usize| {
        let elements = iter::from_fn(next_slice)
            .fuse()
            .flat_map(|slice| graph.elements(part + parts * slice, parts * SLICES));
        let writes = elements.map(|element| match element {
            Element::Object(id) => Write::PutObject { id, stamp: 0 },
            Element::Link(list, link) => Write::AddLink(list, link),
        });
        write_all(target.connect(&regions[region], &graph.payloads)?, writes, bench.threads, &progress)
    };
    let retries: u64 = thread::scope(|scope| {
        let spawn = |&region| scope.spawn(move || load_share(region));
        worker_regions.iter().map(spawn).collect::<Vec<_>>().into_iter().map(join).sum::<anyhow::Result<_>>()
    })?;
    let seconds = began.elapsed().as_secs_f64();
    progress.finish_and_clear();
    println!(
        "loaded {} objects and {} links ({:.0} MiB) in {seconds:.1} s, with {retries} retries: \
         {:.0} links/s and {:.0} objects/s",
        graph_size.objects,
        graph_size.links,
        graph_size.logical_bytes as f64 / f64::from(1 << 20),
        graph_size.links as f64 / seconds,
        graph_size.objects as f64 / seconds,
    );
    target.settle()
}

/// The writes in flight. They are idempotent, so a write that fails is sent again.
#[derive(Default)]
struct Loading {
    in_flight: Slab<(Write, Sequence)>,
    to_retry: Vec<Write>,
    /// The writes that were just answered, and whether each was saved.
    answered: Vec<(Sequence, bool)>,
    retries: u64,
    last_error: String,
}

/// Makes all the writes, and returns the number of retries. `threads` is how many threads load through the same
/// region.
pub fn write_all(
    mut client: impl Client,
    writes: impl Iterator<Item = Write>,
    threads: usize,
    progress: &ProgressBar,
) -> anyhow::Result<u64> {
    let mut writes = writes.peekable();
    let mut loading = Loading::default();
    let mut window = Window::new(Instant::now());
    let mut last_progress = Instant::now();
    while writes.peek().is_some() || !loading.in_flight.is_empty() || !loading.to_retry.is_empty() {
        let now = Instant::now();
        let size = (loading.in_flight.len() + window.room(now)).min(IN_FLIGHT_FOR_A_REGION / threads);
        while loading.in_flight.len() < size
            && let Some(write) = loading.to_retry.pop().or_else(|| writes.next())
        {
            if !client.write(loading.in_flight.vacant_key(), write, None) {
                loading.to_retry.push(write);
                break;
            }
            loading.in_flight.insert((write, window.note_sent(now)));
        }
        client.send();
        thread::sleep(Duration::from_millis(1));
        client.receive(Duration::from_millis(10), &mut loading)?;
        if loading.last_error.starts_with("ERR") {
            bail!("a write was rejected: {}", loading.last_error);
        }
        let now = Instant::now();
        let saved = loading.answered.iter().filter(|(_, is_saved)| *is_saved).count();
        if saved > 0 {
            last_progress = now;
            progress.inc(saved as u64);
        }
        for (sequence, is_saved) in loading.answered.drain(..) {
            window.note_answered(sequence, is_saved, now);
        }
        ensure!(
            last_progress.elapsed() < GIVE_UP_AFTER,
            "no write is getting through: {}",
            loading.last_error
        );
    }
    Ok(loading.retries)
}

impl Replies for Loading {
    fn read(&mut self, _: RequestId, _: Result<ReadReply, Failure>) {}

    fn written(&mut self, request_id: RequestId, reply: Result<WriteReply, Failure>) {
        let (write, sequence) = self.in_flight.remove(request_id);
        self.answered.push((sequence, reply.is_ok()));
        if let Err(failure) = reply {
            self.to_retry.push(write);
            self.retries += 1;
            self.last_error = failure.message();
        }
    }
}
