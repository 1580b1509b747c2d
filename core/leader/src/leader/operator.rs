//! The orders with which an operator bootstraps a cluster or recovers a lost shard.
//!
//! Each function takes all of a node's workers, which must be between iterations. An order is durable after the
//! engine's next sync. The store carries the order out, and its events inform the rest of the worker at the next flush.

use std::collections::BTreeMap;

use liana_model::history::HistoryId;
use liana_model::recovery::{
    BacklogEnd, CopyNumber, CopyReport, Declined, KeptCopy, Recovery, UnappliedWrite,
};
use liana_model::{NodeId, Now, ShardId};
use liana_store::engine::Result;
use liana_store::{OperatorResult, PendingRecovery};

use super::Leader;

/// Starts the first history of the node's shards. If any worker declines, no worker is changed. See
/// [`liana_store::Store::bootstrap`].
pub fn bootstrap(workers: &mut [&mut Leader], history: HistoryId) -> OperatorResult {
    if let Err(declined) = workers.iter().try_for_each(|worker| worker.store().may_bootstrap(history)) {
        return Ok(Err(declined));
    }
    workers.iter_mut().try_for_each(|worker| worker.router.store.bootstrap(history)).map(Ok)
}

/// Lists every copy on the node, in the order of their shards. See [`liana_store::Store::copies`].
pub fn copies(workers: &[&mut Leader]) -> Result<Vec<CopyReport>> {
    let mut copies = Vec::new();
    for worker in workers {
        copies.extend(worker.store().copies()?);
    }
    copies.sort_by_key(|copy| copy.shard);
    Ok(copies)
}

/// Lists what these copies hold for the `destinations`. See [`liana_store::Store::list_backlogs`].
pub fn list_backlogs(
    workers: &mut [&mut Leader],
    copies: &[(ShardId, CopyNumber)],
    destinations: &[ShardId],
    list: &mut dyn FnMut(UnappliedWrite),
) -> Result<std::result::Result<Vec<BacklogEnd>, Declined>> {
    let mut all = Vec::new();
    for &copy in copies {
        match worker_of(workers, copy.0).router.store.list_backlogs(copy, destinations, list)? {
            Ok(ends) => all.extend(ends),
            declined => return Ok(declined),
        }
    }
    Ok(Ok(all))
}

/// Begins to start a new history of a shard from one of this node's copies. The workers may run again until
/// [`finish_recovery`]. See [`liana_store::Store::begin_recovery`].
pub fn begin_recovery(
    workers: &mut [&mut Leader],
    order: Recovery,
    now: Now,
) -> Result<std::result::Result<PendingRecovery, Declined>> {
    worker_of(workers, order.shard).router.store.begin_recovery(order, now)
}

/// Starts the new history.
pub fn finish_recovery(workers: &mut [&mut Leader], recovery: PendingRecovery, now: Now) -> OperatorResult {
    worker_of(workers, recovery.order().shard).router.store.finish_recovery(recovery, now)
}

/// Must be called right after [`finish_recovery`], before the workers run again. Returns `None` if a cursor cannot be read.
pub fn kept_copy(workers: &mut [&mut Leader], shard: ShardId) -> Option<KeptCopy> {
    let store = worker_of(workers, shard).store();
    let (replica, reader) = (store.replica(shard)?, store.reader());
    let cursor = |from| Some((from, replica.outbox_cursor(&reader, from).ok()?.received));
    let mut cursors: BTreeMap<_, _> = store.topology().shards().map(cursor).collect::<Option<_>>()?;
    cursors.retain(|_, received| *received > 0);
    // The new history's start counts as an entry.
    Some(KeptCopy {
        shard,
        last_index: replica.applied().index.saturating_sub(1),
        cursors,
        format: replica.format(),
    })
}

/// Takes all the steps of a recovery at once, for a caller whose workers have no threads.
pub fn recover(
    workers: &mut [&mut Leader],
    order: Recovery,
    now: Now,
    list: &mut dyn FnMut(UnappliedWrite),
) -> OperatorResult {
    let mut recovery = match begin_recovery(workers, order, now)? {
        Ok(recovery) => recovery,
        Err(declined) => return Ok(Err(declined)),
    };
    recovery.repair_copy(now, list)?;
    recovery.note_writes_saved();
    finish_recovery(workers, recovery, now)
}

/// Deletes a quarantined copy. If the replica has moved to another node, it is deleted with its last copy.
pub fn discard(workers: &mut [&mut Leader], shard: ShardId, copy: CopyNumber) -> OperatorResult {
    let worker = worker_of(workers, shard);
    let result = worker.router.store.discard(shard, copy)?;
    if result.is_ok() && worker.store().replica(shard).is_none() {
        worker.stop_serving(shard);
    }
    Ok(result)
}

/// Stops one shard, or all. See [`liana_store::Store::declare_restored`].
pub fn declare_restored(workers: &mut [&mut Leader], only: Option<ShardId>) -> OperatorResult {
    for worker in workers {
        if let Err(declined) = worker.router.store.declare_restored(only)? {
            return Ok(Err(declined));
        }
    }
    Ok(Ok(()))
}

/// Excuses a leader. The first worker saves that, and the dispatcher tells the others and the node's peers. See
/// [`liana_store::Store::excuse`].
pub fn excuse(workers: &mut [&mut Leader], leader: NodeId) -> OperatorResult {
    let Leader { router, newly_excused, .. } = &mut *workers[0];
    Ok(router.store.excuse(leader, &router.connections)?.map(|()| newly_excused.push(leader)))
}

fn worker_of<'a>(workers: &'a mut [&mut Leader], shard: ShardId) -> &'a mut Leader {
    let worker = workers.iter_mut().find(|worker| worker.store().shards().contains(shard));
    worker.expect("every shard has a worker")
}
