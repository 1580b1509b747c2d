//! Loads the graph through deep pipelines.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{iter, thread};

use anyhow::{bail, ensure};
use indicatif::ProgressBar;
use liana_client::{Sequence, Window};
use slab::Slab;

use super::{Bench, join, progress_bar};
use crate::graph::Piece;
use crate::op::Write;
use crate::targets::{Client, Failure, Flight, ReadReply, Replies, Target, WriteReply};

const SLICES: u64 = 256;
/// Every unanswered write takes memory on a follower, and more than this many only lengthen its queue.
const IN_FLIGHT_FOR_A_REGION: usize = 32 << 10;
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// Loads one of `parts` parts of the graph, and says how fast.
pub fn load(bench: &Bench<impl Target>, part: u64, parts: u64) -> anyhow::Result<()> {
    let Bench { target, graph, .. } = *bench;
    let (census, regions, lanes) = (graph.census(part, parts), target.regions(), bench.lanes());
    target.prepare()?;
    let progress = progress_bar(census.objects + census.links, "loading".into());
    let began = Instant::now();
    // Some regions are nearer to the homes than others, so each thread takes the next slice when it is ready.
    let taken = AtomicU64::new(0);
    let next_slice = || Some(taken.fetch_add(1, Ordering::Relaxed)).filter(|&slice| slice < SLICES);
    let load_share = |region: usize| {
        let pieces = iter::from_fn(next_slice)
            .fuse()
            .flat_map(|slice| graph.pieces(part + parts * slice, parts * SLICES));
        let writes = pieces.map(|piece| match piece {
            Piece::Object(id) => Write::PutObject { id, stamp: 0 },
            Piece::Link(list, link) => Write::AddLink(list, link),
        });
        write_all(target.connect(&regions[region], &graph.payloads)?, writes, bench.threads, &progress)
    };
    let retries: u64 = thread::scope(|scope| {
        let spawn = |&region| scope.spawn(move || load_share(region));
        lanes.iter().map(spawn).collect::<Vec<_>>().into_iter().map(join).sum::<anyhow::Result<_>>()
    })?;
    let seconds = began.elapsed().as_secs_f64();
    progress.finish_and_clear();
    println!(
        "loaded {} objects and {} links ({:.0} MiB) in {seconds:.1} s, with {retries} retries: \
         {:.0} links/s beside {:.0} objects/s",
        census.objects,
        census.links,
        census.logical_bytes as f64 / f64::from(1 << 20),
        census.links as f64 / seconds,
        census.objects as f64 / seconds,
    );
    target.settle()
}

/// The writes in flight. Each is harmless to repeat, so any that fails is sent again.
#[derive(Default)]
struct Loading {
    in_flight: Slab<(Write, Sequence)>,
    again: Vec<Write>,
    /// Those that were just answered, and whether each was saved.
    answered: Vec<(Sequence, bool)>,
    retries: u64,
    last_error: String,
}

/// Returns how many writes had to be sent again. `threads` is how many are loading through the same region.
pub fn write_all(
    mut client: impl Client,
    writes: impl Iterator<Item = Write>,
    threads: usize,
    progress: &ProgressBar,
) -> anyhow::Result<u64> {
    let mut writes = writes.peekable();
    let (mut loading, mut window) = (Loading::default(), Window::new(Instant::now()));
    let mut last_progress = Instant::now();
    while writes.peek().is_some() || !loading.in_flight.is_empty() || !loading.again.is_empty() {
        let now = Instant::now();
        let size = (loading.in_flight.len() + window.room(now)).min(IN_FLIGHT_FOR_A_REGION / threads);
        while loading.in_flight.len() < size
            && let Some(write) = loading.again.pop().or_else(|| writes.next())
        {
            if !client.write(loading.in_flight.vacant_key(), write, None) {
                loading.again.push(write);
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
        let (now, saved) = (Instant::now(), loading.answered.iter().filter(|answer| answer.1).count());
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
    fn read(&mut self, _: Flight, _: Result<ReadReply, Failure>) {}

    fn written(&mut self, flight: Flight, reply: Result<WriteReply, Failure>) {
        let (write, sequence) = self.in_flight.remove(flight);
        self.answered.push((sequence, reply.is_ok()));
        if let Err(failure) = reply {
            self.again.push(write);
            self.retries += 1;
            self.last_error = failure.message();
        }
    }
}
