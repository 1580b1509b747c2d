//! Compares a shard's replicas. The nearest replica sends its pages, and the others send only the pages' checksums.

use std::cell::RefCell;
use std::collections::BTreeMap;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use liana_client::Error;

use super::findings::Findings;
use crate::cluster::{Cluster, Page, ReadView, Shard};

/// A replica that restarts or moves loses its read view. Its shard is then compared again, up to this many times in
/// all.
const ATTEMPTS: usize = 3;

struct Comparison<'a> {
    cluster: &'a Cluster,
    findings: &'a Findings<'a>,
    read_view: ReadView,
    /// The replicas that still answer, nearest first.
    replicas: Vec<String>,
    /// The replicas that failed in a way that a new read view might fix, each with its error.
    dropped: RefCell<BTreeMap<String, anyhow::Error>>,
}

/// Compares the shard's replicas, and passes each page to `visit` once, even if the comparison is repeated.
pub async fn compare(
    cluster: &Cluster,
    shard: Shard,
    findings: &Findings<'_>,
    visit: impl FnMut(Page),
) -> Result<()> {
    let mut dropped = Comparison::begin(cluster, shard, findings).await?.run(visit).await?;
    for _ in 1..ATTEMPTS {
        if !dropped.is_empty() && !findings.has_differences() {
            dropped = Comparison::begin(cluster, shard, findings).await?.run(drop).await?;
        }
    }
    dropped.into_iter().for_each(|why| findings.report_not_compared(why));
    Ok(())
}

impl<'a> Comparison<'a> {
    async fn begin(cluster: &'a Cluster, shard: Shard, findings: &'a Findings<'a>) -> Result<Comparison<'a>> {
        let mut replicas = cluster.replicas(shard).await?;
        replicas.retain(|node| !findings.unreachable.borrow().contains(node));
        Ok(Comparison {
            cluster,
            findings,
            read_view: cluster.open_read_view(shard).await?,
            replicas,
            dropped: RefCell::default(),
        })
    }

    async fn run(mut self, mut visit: impl FnMut(Page)) -> Result<Vec<String>> {
        let mut next = Some(Page::FIRST.to_owned());
        while let Some(cursor) = next {
            let page = self.page(&cursor).await?;
            next = page.next.clone();
            visit(page);
        }
        // A replica that was removed meanwhile does not need to be compared.
        let shard = self.read_view.shard;
        let mut dropped = self.dropped.into_inner();
        if !dropped.is_empty() {
            let holders = self.cluster.replicas(shard).await?;
            dropped.retain(|node, _| holders.contains(node));
        }
        Ok(dropped.iter().map(|(node, error)| format!("shard {shard} on {node}: {error}")).collect())
    }

    async fn page(&mut self, cursor: &str) -> Result<Page> {
        loop {
            let Some(nearest) = self.replicas.first().cloned() else {
                bail!("none of its replicas can be read")
            };
            let answers =
                join_all(self.replicas.iter().map(|node| self.read(node, cursor, *node != nearest))).await;
            let mut pages: Vec<_> =
                self.replicas.drain(..).zip(answers).filter_map(|(node, page)| Some((node, page?))).collect();
            self.replicas = pages.iter().map(|(node, _)| node.clone()).collect();
            if self.replicas.first() != Some(&nearest) {
                continue;
            }
            let (_, ours) = pages.remove(0);
            for (node, _) in pages.iter().filter(|(_, theirs)| theirs.checksum != ours.checksum) {
                let what =
                    self.read(node, cursor, false).await.and_then(|theirs| first_difference(&ours, &theirs));
                let what = what.map_or(String::new(), |what| format!(", first at {what}"));
                let ReadView { shard, index, .. } = self.read_view;
                self.findings.report_difference(format!(
                    "replicas differ: {nearest} and {node}, in shard {shard} at log index {index}{what}"
                ));
            }
            return Ok(ours);
        }
    }

    async fn read(&self, node: &str, cursor: &str, checksum_only: bool) -> Option<Page> {
        let mut options = vec!["REPLICA", node];
        if checksum_only {
            options.push("DIGEST");
        }
        let error = match self.cluster.page(self.read_view, cursor, &options).await {
            Ok(page) => return Some(page),
            Err(error) => error,
        };
        if !matches!(error.downcast_ref(), Some(Error::Unavailable(_))) {
            self.dropped.borrow_mut().insert(node.into(), error);
        } else if self.findings.unreachable.borrow_mut().insert(node.into()) {
            self.findings.report_not_compared(format!("the replicas on {node}: {error}"));
        }
        None
    }
}

/// Describes the difference with the lowest id. Two pages that differ may end at different items, so later differences
/// may be only apparent.
fn first_difference(ours: &Page, theirs: &Page) -> Option<String> {
    let objects = differing(&ours.objects, &theirs.objects).map(|(id, _)| (*id, format!("the object {id}")));
    let lists = differing(&ours.lists, &theirs.lists)
        .map(|list| (list.id, format!("the list ({}, {})", list.id, list.kind.name)));
    objects.chain(lists).min().map(|(_, what)| what)
}

/// The elements of both slices at the first index where they differ.
fn differing<'t, T: PartialEq>(ours: &'t [T], theirs: &'t [T]) -> impl Iterator<Item = &'t T> {
    let shared = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
    ours.get(shared).into_iter().chain(theirs.get(shared))
}
