//! Gives up a snapshot that does not fit on the receiver's disk, and decides when to try again.
//!
//! A snapshot's size is unknown until it ends, so each chunk is checked as it arrives. Pausing the transfer would not do: its
//! rows would keep the room from snapshots that do fit, and the sender's view would keep deletes from freeing any there.

use liana_model::{Millis, Now};

use crate::replica::{Context, Replica};

/// The wait is a multiple of what the failed attempt took, which counts as at least this long.
const SHORTEST_ATTEMPT: Millis = 1000;
const LONGEST_WAIT: Millis = 600_000;
/// The writer of a table keeps about this many chunks in memory.
const BUFFERED_CHUNKS: u64 = 8;

/// How many more bytes of snapshots a disk can take.
#[derive(Clone, Copy, Default)]
pub struct SnapshotRoom {
    /// A replica that a move adds must stop before the disk is nearly full.
    pub for_new_replica: u64,
    /// A replica that the node already had may go further, because it applies no deletes until it has its snapshot, which then
    /// frees its old copy.
    pub for_old_replica: u64,
}

/// What a replica knows of the room for its snapshots.
#[derive(Default)]
pub(super) struct Attempts {
    /// As of the latest chunk.
    room: u64,
    /// When the latest transfer began, and the room that it had then.
    began: (Millis, u64),
    /// Present from when a snapshot has not fitted until none is needed.
    retry_at: Option<Millis>,
    has_dropped_rows: bool,
}

impl Attempts {
    pub(super) fn forget_failure(&mut self) {
        self.retry_at = None;
    }

    /// Much more room than the last attempt had means that an operator has made some.
    fn must_wait(&self, now: Now) -> bool {
        self.retry_at.is_some_and(|at| now.steady < at) && self.room / 2 <= self.began.1
    }
}

impl Replica {
    /// Whether the replica needs a snapshot, and its disk had no room for the last one.
    pub fn lacks_room_for_snapshot(&self) -> bool {
        self.snapshots.attempts.retry_at.is_some()
    }

    /// Must be called before the replica is given a chunk.
    pub(crate) fn set_snapshot_room(&mut self, room: SnapshotRoom) {
        let is_new = self.applied().index == 0
            && self.node.topology.placement(self.shard).awaited_copies().any(|it| it == self.node.id);
        self.snapshots.attempts.room = if is_new { room.for_new_replica } else { room.for_old_replica };
    }

    /// How many chunks the replica has taken that may not be on the disk yet.
    pub(crate) fn unwritten_chunks(&self) -> u64 {
        self.snapshots
            .incoming
            .as_ref()
            .map_or(0, |it| it.chunks_received - it.chunks_written.saturating_sub(BUFFERED_CHUNKS))
    }

    /// Whether the rows of a snapshot have been deleted for want of room since the last call.
    pub(crate) fn take_dropped_snapshot(&mut self) -> bool {
        std::mem::take(&mut self.snapshots.attempts.has_dropped_rows)
    }

    /// Returns whether a chunk of this size may be taken. If not, what has arrived of the snapshot is deleted.
    pub(super) fn admit_chunk(&mut self, bytes: usize, is_first: bool, context: &mut Context) -> bool {
        fail::fail_point!("snapshot-fills-disk", |_| true);
        let (now, attempts) = (context.now, &mut self.snapshots.attempts);
        if is_first {
            if attempts.must_wait(now) {
                return false;
            }
            attempts.began = (now.steady, attempts.room);
        }
        if bytes as u64 <= attempts.room {
            return true;
        }
        // The factor varies, so that two snapshots which fit only in turn do not meet every time.
        let factor = 2 + (now.steady + u64::from(self.shard)) % 7;
        let wait = now.since(attempts.began.0).max(SHORTEST_ATTEMPT) * factor;
        if attempts.retry_at.replace(now.steady + wait.min(LONGEST_WAIT)).is_none() {
            tracing::warn!(self.shard, "the disk has no room for a snapshot, which will be tried again");
        }
        if self.snapshots.incoming.take().is_some() {
            (attempts.has_dropped_rows, self.snapshots.has_filled_spare) = (true, false);
            self.inventory.clear_spare(context.batch);
        }
        false
    }
}
