//! `liana import --replace-lists`: sends each list of the sorted rows as one `LINK.REPLACE`.
//!
//! A list's rows may lie anywhere in the files, and a list that lacked some would delete links. So nothing is sent until all rows
//! have been sorted, and every list has proved to fit.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use liana_client::{Client, Error, Id, Link, Window};
use liana_model::block::MAX_BYTES;
use liana_model::command::Replacement;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::runs::merge;
use super::sorter::Sorted;
use crate::cluster::InFlightArgs;
use crate::progress::Progress;

/// No further list is sent while those in flight have this many links and KiB of data together.
const MAX_WEIGHT: usize = 50_000;

/// What has become of the lists.
#[derive(Default)]
pub struct Replaced {
    pub lists: u64,
    /// The cluster has refused these, since they were too long before.
    pub refused: u64,
}

/// The rows must have been sorted for one shard, and so by their ids, which spreads neighbouring lists over the cluster.
pub async fn replace_lists(
    client: &Client,
    kind: &str,
    sorted: Sorted,
    (in_flight, links_per_second): (InFlightArgs, Option<NonZeroU64>),
    progress: &Progress,
) -> Result<Replaced> {
    for_each_list(&sorted, |_, _| Ok(())).context("nothing was imported")?;
    let (sender, mut lists) = mpsc::channel(1);
    let send = move |id1, links| sender.blocking_send((id1, links)).ok().context("the import has stopped");
    let merging = tokio::task::spawn_blocking(move || for_each_list(&sorted, send));

    let (kind, mut window) = (Arc::<str>::from(kind), Window::new(Instant::now()));
    let (mut writes, mut weight, mut replaced) = (JoinSet::new(), 0, Replaced::default());
    let (mut due, mut has_more) = (tokio::time::Instant::now(), true);
    while has_more || !writes.is_empty() {
        let has_room =
            window.room(Instant::now()) > 0 && writes.len() < in_flight.limit() && weight < MAX_WEIGHT;
        if has_more && (has_room || writes.is_empty()) {
            let Some((id1, links)): Option<(Id, Vec<Link>)> = lists.recv().await else {
                has_more = false;
                continue;
            };
            if let Some(rate) = links_per_second {
                tokio::time::sleep_until(due).await;
                // A little credit makes up for the timer's coarseness, but a stall earns no burst.
                due = due.max(tokio::time::Instant::now() - Duration::from_millis(10))
                    + Duration::from_secs_f64(links.len() as f64 / rate.get() as f64);
            }
            let own_weight = links.iter().map(|link| 1 + (link.data.len() >> 10)).sum::<usize>();
            weight += own_weight;
            let (client, kind, sequence) = (client.clone(), kind.clone(), window.note_sent(Instant::now()));
            writes.spawn(async move {
                (id1, own_weight, sequence, client.replace_links(id1, &kind, &links).await)
            });
            continue;
        }
        let (id1, own_weight, sequence, outcome) = writes.join_next().await.expect("one is in flight")?;
        weight -= own_weight;
        window.note_answered(sequence, outcome.is_ok(), Instant::now());
        match outcome {
            Ok(_) => replaced.lists += 1,
            Err(Error::Invalid(reason)) => {
                replaced.refused += 1;
                progress.print(format!("the list of {id1}: {reason}"));
            }
            Err(error) => {
                return Err(anyhow!("the list of {id1}: {error}")
                    .context("the import stopped; it is safe to run it again"));
            }
        }
    }
    merging.await?.map(|()| replaced)
}

/// Fails at the first list that one write cannot hold.
fn for_each_list(sorted: &Sorted, mut visit: impl FnMut(Id, Vec<Link>) -> Result<()>) -> Result<()> {
    let (mut id1, mut links, mut bytes) = (0, Vec::new(), 0);
    merge(&sorted.runs, 0, |record| {
        if record.id != id1 && !links.is_empty() {
            visit(id1, std::mem::take(&mut links))?;
            bytes = 0;
        }
        (id1, bytes) = (record.id, bytes + record.data.len());
        links.push(Link { id2: record.id2, time: record.time, data: record.data.into() });
        anyhow::ensure!(
            links.len() <= Replacement::MAX_LINKS && bytes <= MAX_BYTES,
            "the list of {id1} has over {} links, or over {} MiB of data",
            Replacement::MAX_LINKS,
            MAX_BYTES >> 20
        );
        Ok(())
    })?;
    if links.is_empty() { Ok(()) } else { visit(id1, links) }
}
