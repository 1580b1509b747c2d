//! The leader's loop, for one life of its store.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use liana_graph::cluster::Role;
use liana_graph::history::HistoryId;
use liana_graph::{Millis, Now};
use liana_health::{DamageReport, Report};
use liana_leader::{Leader, Settings, Stats};
use liana_store::disk::DiskError;
use liana_store::{Start, TICK};
use mio::{Events, Poll, Token, Waker};

use super::arrears::Arrears;
use super::crew::{Crew, Finished, Upkeep};
use super::orders::Orders;
use crate::clock::{self, LOOK_AGAIN, Ticker};
use crate::disk::{DataFolder, Rocks, Scribe, Scrub, reader_threads};
use crate::memory::{self, LeaderBudget};
use crate::metrics::POST_EVERY;
use crate::net::Mesh;
use crate::pacer::Pacer;
use crate::plan::Plan;
use crate::spacing::Spacing;
use crate::stall::Watch;

/// While turns find this many messages, they are kept this far apart, and syncs this far.
const BUSY_MESSAGES: usize = 3;
const BUSY_TURNS: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(6);
const BUSY_SYNC: Millis = 3;
/// A turn waits for the store until it is this old.
const AWAIT_READS: Duration = Duration::from_millis(3);
const TRY_DISK_EVERY: Millis = 3000;

pub enum Stop {
    Disk(DiskError),
    Network(io::Error),
}

impl From<DiskError> for Stop {
    fn from(error: DiskError) -> Stop {
        Stop::Disk(error)
    }
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Stop {
        Stop::Network(error)
    }
}

struct Turns<'a> {
    plan: &'a Plan,
    leader: Leader,
    poll: Poll,
    events: Events,
    mesh: Mesh,
    crew: Crew,
    ticker: Ticker,
    posting: Ticker,
    pacer: Pacer,
    sync_pace: Ticker,
    sync_spacing: Spacing,
    arrears: Arrears,
    orders: Orders<'a>,
    reported: Stats,
}

/// Returns when the node is stopping, or when a disk that had failed works again.
pub fn run(plan: &Plan, folder: &DataFolder, listener: &TcpListener, start: Start) -> Result<(), Stop> {
    let budget = LeaderBudget::new(plan.options.memory, memory::available());
    let read_only = start == Start::ReadOnly;
    let rocks = Rocks::open(folder.path(), budget.store, read_only, plan.metrics.disk.clone())?;
    let _scrub = (!read_only).then(|| Scrub::start(rocks.clone(), plan.options.scrub_rate));
    let scribe = Arc::new(Scribe::start(rocks.clone()));
    let settings = Settings {
        cache_bytes: budget.items,
        replay_bytes: budget.replay,
        heat: Settings::HEAT,
        store: liana_store::Settings { start, ..Default::default() },
    };
    let leader = Leader::open(scribe.clone(), plan.topology.clone(), plan.me, rand::random(), settings)?;
    let poll = Poll::new()?;
    let waker = Waker::new(poll.registry(), Token(0))?;
    let mesh = Mesh::new(plan, poll.registry(), Some(listener.try_clone()?))?;
    std::thread::scope(|scope| {
        let crew =
            Crew::start(scope, (&rocks, &scribe), &waker, reader_threads(plan.options.threads, folder));
        let mut turns = Turns {
            plan,
            leader,
            poll,
            events: Events::with_capacity(1024),
            mesh,
            crew,
            ticker: Ticker::new(TICK),
            posting: Ticker::new(POST_EVERY),
            pacer: Pacer::new(BUSY_TURNS, BUSY_MESSAGES),
            sync_pace: Ticker::new(BUSY_SYNC),
            sync_spacing: Spacing::of_syncs(&plan.topology, plan.me),
            arrears: Arrears::default(),
            orders: Orders::new(plan.me, folder),
            reported: Stats::default(),
        };
        let mut disk_trial = Ticker::new(TRY_DISK_EVERY);
        disk_trial.fires(clock::now());
        while !plan.is_stopping() {
            let now = turns.take()?;
            if read_only && disk_trial.fires(now) && folder.takes_writes() {
                tracing::info!("the disk works again");
                break;
            }
        }
        Ok(())
    })
}

impl Turns<'_> {
    fn take(&mut self) -> Result<Now, Stop> {
        let timeout = self.timeout();
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(clock::now()),
            other => other?,
        }
        let (now, woke, _watch) = (clock::now(), Instant::now(), Watch::for_reads("a turn"));
        let ticking = self.ticker.fires(now);
        let work = self.hear_peers(ticking, now)?;
        while let Ok(finished) = self.crew.finished.try_recv() {
            self.hand_in(finished?);
        }
        if ticking {
            self.attend_to_life();
            self.orders.serve(&self.plan.admin, &mut self.leader, now)?;
            self.leader.tick(now);
            self.report(now);
        }
        let reads = self.flush(now)?;
        self.orders.flushed(self.leader.store().sync_wanted());
        if reads > 0 && self.pacer.is_resting() && !self.is_busy() {
            self.await_reads(reads, woke + AWAIT_READS)?;
            self.flush(now)?;
        }
        if self.may_sync(now) && (!self.pacer.is_resting() || self.sync_pace.fires(now)) {
            self.sync_spacing.note(now.steady);
            self.crew.sync(self.leader.store().sync_wanted());
        }
        self.leader.take_deleted().into_iter().for_each(|shard| self.crew.see_to(Upkeep::Sweep(shard)));
        self.mesh.follow(self.leader.topology());
        self.mesh.send(self.leader.links(), now);
        if !self.is_busy() {
            self.pacer.rest(work, woke);
        }
        Ok(now)
    }

    /// How long the next turn may wait for an event.
    fn timeout(&self) -> Duration {
        let has_work = self.leader.store().is_busy() || self.may_sync(clock::now());
        let holds_back = self.leader.is_pausing() || self.owes_sync();
        let timeout = self.ticker.timeout(has_work).min(self.mesh.patience());
        if holds_back { timeout.min(LOOK_AGAIN) } else { timeout }
    }

    /// Returns how many events the links brought.
    fn hear_peers(&mut self, ticking: bool, now: Now) -> Result<usize, Stop> {
        self.events.iter().for_each(|event| _ = self.mesh.note(event, now));
        self.mesh.receive(now);
        if ticking {
            self.mesh.tick(self.leader.links(), now);
        }
        let count = self.mesh.events.len();
        self.mesh.events.iter().for_each(|(_, event)| self.leader.anticipate(event));
        for (peer, event) in self.mesh.events.drain(..) {
            self.leader.handle(peer, event, now)?;
        }
        Ok(count)
    }

    fn hand_in(&mut self, finished: Finished) {
        match finished {
            Finished::Sync(sync) => {
                self.leader.synced(sync);
                self.orders.synced(sync);
            }
            Finished::Read(results) => self.leader.read_done(results),
        }
    }

    /// The thread is about to rest anyway, and so their answers go in this turn and not the next.
    fn await_reads(&mut self, mut reads: usize, until: Instant) -> Result<(), Stop> {
        while reads > 0
            && let Ok(finished) = self.crew.finished.recv_deadline(until)
        {
            let finished = finished?;
            reads -= usize::from(matches!(finished, Finished::Read(_)));
            self.hand_in(finished);
        }
        Ok(())
    }

    /// Returns how many batches of reads it began.
    fn flush(&mut self, now: Now) -> Result<usize, Stop> {
        let (until, mut reads) = (self.arrears.time_to_apply(Instant::now()), 0);
        loop {
            for batch in self.leader.flush(now)? {
                self.crew.read(batch);
                reads += 1;
            }
            let ended = self.leader.store().has_arrears().then(Instant::now);
            self.arrears.note(ended);
            if ended.is_none_or(|ended| ended >= until) {
                return Ok(reads);
            }
        }
    }

    fn attend_to_life(&mut self) {
        let life = &self.plan.life;
        if life.is_leaving() && !self.leader.is_stopping() {
            self.leader.begin_stopping();
            self.crew.see_to(Upkeep::Flush);
        }
        life.note_leader(self.leader.has_parted());
        life.note_shape(self.leader.topology());
    }

    fn is_busy(&self) -> bool {
        self.mesh.is_busy() || self.leader.store().is_busy()
    }

    fn may_sync(&self, now: Now) -> bool {
        self.owes_sync() && !self.sync_spacing.holds(now.steady)
    }

    fn owes_sync(&self) -> bool {
        self.leader.store().sync_wanted() > self.crew.last_sync
    }

    fn report(&mut self, now: Now) {
        let (stats, metrics) = (self.leader.stats(now), &self.plan.metrics);
        let before = std::mem::replace(&mut self.reported, stats);
        metrics.fills.inc_by(stats.fills - before.fills);
        metrics.store_reads.inc_by(stats.store_reads - before.store_reads);
        metrics.replicas.set(stats.replicas as i64);
        metrics.replicas_current.set(stats.replicas_current as i64);
        metrics.replicas_leading.set(stats.replicas_leading as i64);
        metrics.snapshots_installed.inc_by(stats.snapshots_installed - before.snapshots_installed);
        metrics.snapshots_sending.set(stats.snapshots_sending as i64);
        metrics.damage.update(&stats, &before);
        let tier = metrics.tier(Role::Leader);
        tier.cache_bytes.set(stats.cache_bytes as i64);
        tier.cache_entries.set(stats.cache_entries as i64);
        tier.links.set(self.mesh.links() as i64);
        tier.ready.set((stats.replicas_current == stats.replicas).into());
        let standing = |stats: Stats| (stats.replicas_current, stats.replicas_leading, stats.replicas_lost);
        if self.posting.fires(now) || standing(stats) != standing(before) {
            let (replicas, cache_bytes) = (self.leader.report(now), stats.cache_bytes as u64);
            let damage = DamageReport {
                found: metrics.damage.found.get(),
                repaired: metrics.damage.repaired.get(),
                rebuilding: stats.replicas_rebuilding,
                copies_set_aside: stats.copies_set_aside,
            };
            // A lone server answers nobody before its first history, so if it has none, it has lost it.
            let has_history = self.plan.is_lone_server
                || stats.copies_set_aside > 0
                || self.leader.store().replicas().any(|replica| replica.history() != HistoryId::NONE);
            let report = Report { replicas, cache_bytes, has_history, damage, ..Report::default() };
            metrics.board.post(&self.leader.topology().clone(), self.plan.me, report, self.leader.links());
        }
    }
}
