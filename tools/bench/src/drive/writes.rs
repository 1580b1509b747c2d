//! Offers writes alone, in TAO's mix, and later reads back what was acknowledged.
//!
//! Standard input paces the two phases, so that a script can write until the store has reached some state, and can kill
//! the servers before the check.

use std::collections::BTreeMap;
use std::io::stdin;
use std::num::{NonZeroU32, NonZeroU64};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;
use slab::Slab;

use super::{Bench, join, unix_time};
use crate::check::{Ledger, State};
use crate::graph::Payloads;
use crate::op::{Read, Write};
use crate::targets::{Client, Failure, ReadReply, Replies, RequestId, Target, WriteReply, WriteSession};
use crate::workload::Writer;

/// The most writes in flight for each thread. This alone paces a load that has no rate.
const WRITES_IN_FLIGHT: usize = 4096;
const READS_IN_FLIGHT: usize = 256;
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

/// What happened since the last line of output.
#[derive(Default, Serialize)]
struct Second {
    saved: u64,
    /// How many writes got each error.
    errors: BTreeMap<String, u64>,
    /// Counted from when the write was due.
    slowest_ms: u64,
}

/// Writes until a line of input comes, and prints a line of JSON each second. Once the input has ended, it reads back one
/// item in `check_one_in`.
pub fn write_and_check(
    bench: &Bench<impl Target>,
    rate: Option<NonZeroU32>,
    check_one_in: NonZeroU64,
) -> anyhow::Result<()> {
    let (regions, worker_regions) = (bench.target.regions(), bench.worker_regions());
    let rate = rate.map(|rate| f64::from(rate.get()) / worker_regions.len() as f64);
    let connect = |region: usize| bench.target.connect(&regions[region], &bench.graph.payloads);
    let (second, is_over) = (&Mutex::default(), &AtomicBool::new(false));
    let stop = thread::spawn(|| stdin().read_line(&mut String::new()));
    let ledger = thread::scope(|scope| {
        let spawn = |&region| {
            let writing = Writing {
                writer: Writer::new(bench.graph, bench.workload, SmallRng::from_os_rng()),
                in_flight: Slab::new(),
                ledger: Ledger::new(check_one_in),
                second,
            };
            scope.spawn(move || writing.run(bench, connect(region)?, rate, is_over))
        };
        let threads: Vec<_> = worker_regions.iter().map(spawn).collect();
        let mut next_line = Instant::now();
        while !threads.iter().all(|thread| thread.is_finished()) {
            next_line += Duration::from_secs(1);
            thread::sleep(next_line.saturating_duration_since(Instant::now()));
            is_over.store(stop.is_finished() || threads.iter().any(|thread| thread.is_finished()), Relaxed);
            let second: Second = std::mem::take(&mut second.lock().expect("no holder panics"));
            println!("{}", serde_json::to_string(&second).expect("it has only plain fields"));
        }
        threads.into_iter().try_fold(Ledger::new(check_one_in), |all, it| join(it).map(|it| all.merge(it)))
    })?;
    println!("stopped");

    std::io::copy(&mut stdin(), &mut std::io::sink())?;
    let expected = ledger.into_expected();
    ensure!(!expected.is_empty(), "no write that could be checked was acknowledged");
    thread::scope(|scope| {
        let shares = expected.chunks(expected.len().div_ceil(worker_regions.len())).zip(&worker_regions);
        let spawn =
            |(share, &region)| scope.spawn(move || read_back(connect(region)?, share, &bench.graph.payloads));
        shares.map(spawn).collect::<Vec<_>>().into_iter().try_for_each(join)
    })?;
    println!("{} items are as their last acknowledged writes left them", expected.len());
    Ok(())
}

/// One thread's writes.
struct Writing<'a> {
    writer: Writer<'a>,
    /// Each write with the moment at which it was due.
    in_flight: Slab<(Write, Instant)>,
    ledger: Ledger,
    second: &'a Mutex<Second>,
}

impl Writing<'_> {
    fn run(
        mut self,
        bench: &Bench<impl Target>,
        mut client: impl Client,
        rate: Option<f64>,
        is_over: &AtomicBool,
    ) -> anyhow::Result<Ledger> {
        let (mut rng, began, mut sent) = (SmallRng::from_os_rng(), Instant::now(), 0.0);
        while !is_over.load(Relaxed) || !self.in_flight.is_empty() {
            let (now, unix_ms) = (Instant::now(), unix_time().as_millis() as u64);
            while !is_over.load(Relaxed) && self.in_flight.len() < WRITES_IN_FLIGHT {
                let due = rate.map_or(now, |rate| began + Duration::from_secs_f64(sent / rate));
                if due > now {
                    break;
                }
                let write = self.writer.next(bench.graph.user(rng.random()), unix_ms);
                let session = WriteSession { token: b"", once: rng.random() };
                ensure!(
                    client.write(self.in_flight.insert((write, due)), write, Some(session)),
                    "no server is up"
                );
                sent += 1.0;
            }
            client.send();
            // All threads send at the same moments, as a cluster that paces its commits would.
            let period = bench.batch_interval.max(Duration::from_millis(1));
            thread::sleep(period - Duration::from_nanos((unix_time().as_nanos() % period.as_nanos()) as u64));
            client.receive(Duration::ZERO, &mut self)?;
        }
        Ok(self.ledger)
    }
}

impl Replies for Writing<'_> {
    fn read(&mut self, _: RequestId, _: Result<ReadReply, Failure>) {}

    fn written(&mut self, request_id: RequestId, reply: Result<WriteReply, Failure>) {
        let (write, due) = self.in_flight.remove(request_id);
        self.ledger.record(write, reply.as_ref().ok().map(|reply| reply.version));
        if reply.is_ok() {
            self.writer.acknowledged(write);
        }
        let mut second = self.second.lock().expect("no holder panics");
        second.slowest_ms = second.slowest_ms.max(due.elapsed().as_millis() as u64);
        match reply {
            Ok(_) => second.saved += 1,
            Err(failure) => *second.errors.entry(failure.message()).or_default() += 1,
        }
    }
}

/// One thread's reads of what was written. A read that fails is sent again.
struct ReadingBack<'a> {
    payloads: &'a Payloads,
    to_send: Vec<(Read, State)>,
    in_flight: Slab<(Read, State)>,
    wrong: Vec<(Read, State, Option<State>)>,
    last_answer: Instant,
    last_error: String,
}

fn read_back(mut client: impl Client, expected: &[(Read, State)], payloads: &Payloads) -> anyhow::Result<()> {
    let mut reading = ReadingBack {
        payloads,
        to_send: expected.to_vec(),
        in_flight: Slab::new(),
        wrong: Vec::new(),
        last_answer: Instant::now(),
        last_error: String::new(),
    };
    while !reading.to_send.is_empty() || !reading.in_flight.is_empty() {
        while reading.in_flight.len() < READS_IN_FLIGHT
            && let Some((read, state)) = reading.to_send.pop()
        {
            let request_id = reading.in_flight.insert((read, state));
            ensure!(client.read(request_id, request_id, &[read], b""), "no server is up");
        }
        client.send();
        client.receive(Duration::from_millis(1), &mut reading)?;
        ensure!(reading.last_answer.elapsed() < GIVE_UP_AFTER, "no read is answered: {}", reading.last_error);
    }
    if let Some((read, state, found)) = reading.wrong.first() {
        let count = reading.wrong.len();
        bail!("{count} or more items are wrong. {read:?} should give {state:?}, and gave {found:?}");
    }
    Ok(())
}

impl Replies for ReadingBack<'_> {
    fn read(&mut self, request_id: RequestId, reply: Result<ReadReply, Failure>) {
        let (read, state) = self.in_flight.remove(request_id);
        match reply {
            Ok(reply) => {
                self.last_answer = Instant::now();
                let found = State::shown(&read, reply.answers, reply.bytes, self.payloads);
                if found != Some(state) {
                    self.wrong.push((read, state, found));
                }
            }
            Err(failure) => {
                self.last_error = failure.message();
                self.to_send.push((read, state));
            }
        }
    }

    fn written(&mut self, _: RequestId, _: Result<WriteReply, Failure>) {}
}
