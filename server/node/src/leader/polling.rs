//! The network thread's event loop, and the reads of the store that this thread makes itself when it has spare time.
//!
//! While the store is in the page cache, a single read takes less time than waking a reader does. So a network thread
//! that has just slept volunteers as a reader before its iteration, and afterwards runs the read batches that the
//! iteration has made. A saturated network thread never sleeps, so under load the reader threads do all reads.
//!
//! No thread can know in advance whether a read will wait for the disk, and heartbeats must never wait for the disk.
//! So two threads run this loop. The thread that holds the [`PollingRole`] is the network thread, and the other is
//! its standby. Just before a read would block, the network thread passes the role to the standby, and finishes the
//! batch as an ordinary reader. This is the Leader/Followers concurrency pattern, which has nothing to do with
//! Liana's tiers.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use liana_leader::ReadBatch;
use liana_table_io::WaitObserver;
use mio::{Events, Poll};
use parking_lot::Mutex;

use super::disk_threads::run_read;
use super::polling_role::{Claim, PollingRole};
use super::scheduler::Scheduler;
use super::shared::Failure;
use crate::disk::Volunteers;

/// The network thread and its standby.
pub const POLLING_THREADS: usize = 2;
/// A poll that returns sooner than this has found events waiting, and has not slept.
const SHORTEST_SLEEP: Duration = Duration::from_micros(30);
/// After reading for this long, the network thread leaves any further batches to the readers.
const TIME_FOR_READS: Duration = Duration::from_micros(300);

/// The state that the network thread and its standby share.
pub struct Polling {
    /// Only the holder of the role takes this lock.
    poll: Mutex<Poll>,
    role: Arc<PollingRole>,
    volunteers: Volunteers<(usize, ReadBatch)>,
}

/// Passes the polling role to the standby when a read is about to block.
struct Handover {
    claim: Claim,
    pool: Arc<dyn WaitObserver + Send + Sync>,
}

impl Polling {
    pub fn new(poll: Poll, volunteers: Volunteers<(usize, ReadBatch)>) -> Polling {
        Polling { poll: Mutex::new(poll), role: Arc::default(), volunteers }
    }

    /// The event loop, which both threads run.
    pub fn run(&self, scheduler: &Scheduler) -> Result<(), Failure> {
        let mut events = Events::with_capacity(1024);
        while scheduler.node.is_running() {
            let handover = Arc::new(Handover { claim: self.role.claim(), pool: self.volunteers.observer() });
            let mut timeout = Duration::ZERO;
            while handover.claim.is_held() && scheduler.node.is_running() {
                let has_slept = self.wait(&mut events, timeout)?;
                timeout = if has_slept && self.role.has_standby() {
                    self.iterate_and_read(&events, scheduler, &handover)?
                } else {
                    scheduler.run_network(&events)?
                };
            }
        }
        Ok(())
    }

    /// Polls the sockets, and returns whether the thread slept.
    fn wait(&self, events: &mut Events, timeout: Duration) -> Result<bool, Failure> {
        let began = Instant::now();
        match self.poll.lock().poll(events, Some(timeout)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
            other => other?,
        }
        Ok(began.elapsed() >= SHORTEST_SLEEP)
    }

    /// Runs an iteration, and then the reads that the iteration has made. Returns how long the thread may sleep.
    fn iterate_and_read(
        &self,
        events: &Events,
        scheduler: &Scheduler,
        handover: &Arc<Handover>,
    ) -> Result<Duration, Failure> {
        let volunteer = self.volunteers.join();
        let timeout = scheduler.run_network(events)?;
        let Some(volunteer) = volunteer else { return Ok(timeout) };
        let began = Instant::now();
        while handover.claim.is_held()
            && began.elapsed() < TIME_FOR_READS
            && let Some((worker, batch)) = volunteer.take()
        {
            liana_table_io::observing_waits(handover.clone(), || run_read(scheduler, worker, batch))?;
        }
        Ok(timeout.saturating_sub(began.elapsed()))
    }
}

impl WaitObserver for Handover {
    fn begins_waiting(&self) {
        self.claim.release();
        self.pool.begins_waiting();
    }

    fn ends_waiting(&self) {
        self.pool.ends_waiting();
    }
}
