//! Saves the partitions' caches when the follower stops, and restores them before it serves. No failure here is the node's.

use std::io;
use std::time::{Duration, Instant};

use liana_follower::Partition;

use super::FollowerNode;
use crate::clock;
use crate::disk::CacheFiles;

/// Clients that have connected meanwhile wait for this long, and the replay buffers move on.
const RESTORE_TIME: Duration = Duration::from_secs(2);

pub fn save(node: &FollowerNode) {
    let (Some(files), Some(deadline)) = (locate(node), node.context.lifecycle.save_deadline()) else {
        return;
    };
    let began = Instant::now();
    let saved = files.allowance(deadline).and_then(|allowance| {
        let save = |number, partition: &mut Partition| {
            partition.save(files.create(number, &allowance)?, clock::uncorrected())
        };
        in_parallel(node, save).into_iter().collect::<io::Result<()>>()
    });
    let ms = began.elapsed().as_millis();
    match saved {
        Ok(()) => tracing::info!(ms, "saved the cache"),
        Err(error) => tracing::info!(ms, "could not save the whole cache: {error}"),
    }
    if let Err(error) = files.leave_sweeper() {
        tracing::info!("cannot start the process that deletes the saved cache if no start takes it: {error}");
    }
}

pub fn restore(node: &FollowerNode) {
    let taken = locate(node).map_or(Ok(Vec::new()), |files| files.take());
    let files =
        taken.inspect_err(|error| tracing::warn!("cannot read the saved cache: {error}")).unwrap_or_default();
    if files.is_empty() {
        return;
    }
    let began = Instant::now();
    let restore = |_, partition: &mut Partition| {
        let files = files.iter().map(|file| file.read_until(began + RESTORE_TIME));
        Vec::from_iter(files.map(|file| partition.restore(file, clock::uncorrected())))
    };
    let results = in_parallel(node, restore).concat();
    drop(files);
    node.partitions.iter().for_each(|it| it.lock().end_restore(clock::now()));
    if let Some(reason) = results.iter().find_map(|result| result.err()) {
        tracing::warn!("dropped a saved cache, because {reason}");
    }
    let entries: usize = results.into_iter().flatten().sum();
    tracing::info!(
        entries,
        ms = began.elapsed().as_millis(),
        "restored the cache, which the streams must now prove"
    );
}

fn locate(node: &FollowerNode) -> Option<CacheFiles> {
    let (context, parent) = (node.context, node.context.options.saved_cache.as_ref()?);
    CacheFiles::locate(parent, &context.topology.spec().id, &context.topology.node(context.me).name)
        .inspect_err(|error| {
            tracing::warn!("cannot keep the cache in {} for a restart: {error}", parent.display())
        })
        .ok()
}

/// A limit on tasks has left room for this many threads, since the workers are not running.
fn in_parallel<T: Send>(node: &FollowerNode, work: impl Fn(usize, &mut Partition) -> T + Sync) -> Vec<T> {
    let work = &work;
    std::thread::scope(|scope| {
        let partitions = node.partitions.iter().enumerate();
        let threads = partitions.map(|(number, it)| scope.spawn(move || work(number, &mut it.lock())));
        Vec::from_iter(threads).into_iter().map(|it| it.join().expect("a panic ends the process")).collect()
    })
}
