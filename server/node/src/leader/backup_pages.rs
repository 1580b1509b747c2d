//! Reads the pages for which a backup asks over HTTP. They pass through no follower, and hold up neither the peers'
//! connections nor the threads that read for clients.

use std::time::Duration;

use liana_health::admin::PageRequest;
use liana_model::scan::ScanError;
use liana_store::TICK;
use liana_store::engine::Result;

use super::shared::LeaderNode;
use crate::clock;

/// One thread reads more than a backup asks for by default, unless the disk is slow.
pub const THREADS: usize = 2;

/// Serves one request at a time, until the leader's threads end.
pub fn serve(node: &LeaderNode) -> Result<()> {
    let context = node.context;
    let watch = context.metrics.disk.watchdog.add_thread();
    while node.is_running() {
        let job = context.admin.next_page_job(Duration::from_millis(TICK));
        let Some((PageRequest { cluster, history, scan }, reply)) =
            job.filter(|(_, reply)| !reply.is_closed())
        else {
            continue;
        };
        let mut found = Err(ScanError::Gone);
        if cluster == context.topology.spec().id && scan.shard <= context.topology.catalog_shard() {
            found = node.leaders[node.assignment.worker_of(scan.shard)].lock().find_page(
                scan,
                history,
                clock::now(),
            );
        }
        let page = match found {
            Ok(page) => watch.run(|| page.read())?.ok_or(ScanError::Gone),
            Err(error) => Err(error),
        };
        _ = reply.send(postcard::to_stdvec(&page).expect("a page always encodes"));
    }
    Ok(())
}
