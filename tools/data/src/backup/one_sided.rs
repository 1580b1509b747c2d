//! A backup holds one side of each link, and a loss may have taken just that side. It must then fail, and not lack the link.
//!
//! The copy finds the *suspects*: the links of which the cut has only the other side. Most were just being written, and agree by the
//! time that they are read again. But so does a one-sided link that has been repaired meanwhile. Views from before the cut tell the
//! two apart, and only the suspects' lists are read from those.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::recover::LinkRepair;
use liana_client::{Error, Id};
use liana_model::Key;
use liana_model::cluster::Topology;
use liana_model::scan::Cursor;
use liana_model::slot::{shard_of_slot, slot_of};

use super::leaders::Leaders;
use super::unsaved_links::UnsavedLinks;
use crate::check::{LinkPair, check_inverses, check_suspects};
use crate::cluster::{Cluster, ReadView};
use crate::progress::Progress;

const REPAIR_ADVICE: &str = "the links have not been shown to agree with their inverses; first run `liana check --repair`, and if that \
     leaves links undecided, add or delete each, or run it again with --guess";
const CONCURRENT_IDS: usize = 16;

/// The copy may lack a link. All links agree now, so one that begins after this will not.
#[derive(Debug, thiserror::Error)]
#[error("a link may have been repaired meanwhile")]
pub struct MayBeRepaired;

/// One side of a link: its id1, its type and its id2.
type Side<'s> = (Id, &'s str, Id);

/// Checks every link of a recovered cluster, unless that has recorded a repair since. Returns whether it has checked.
pub async fn check_after_recovery(cluster: &Cluster) -> Result<bool> {
    if LinkRepair::begin_if_due(&cluster.client).await?.is_none() {
        return Ok(false);
    }
    eprintln!(
        "The cluster has been recovered or restored, so first checking that every link has its inverse"
    );
    check_inverses(cluster).await.context(REPAIR_ADVICE).map(|()| true)
}

/// Fails if the copy lacks a link, or [may lack one](MayBeRepaired).
pub async fn check_copy(
    cluster: &Cluster,
    leaders: &Leaders<'_>,
    unsaved: UnsavedLinks,
    earlier_views: &[ReadView],
    progress: &Progress,
) -> Result<()> {
    let suspects = unsaved.list();
    match suspects.clone() {
        Some(suspects) => check_suspects(cluster, suspects, progress).await.context(REPAIR_ADVICE)?,
        None => check_inverses(cluster).await.context(REPAIR_ADVICE)?,
    }
    if earlier_views.is_empty() {
        return Ok(());
    }
    match was_any_one_sided(leaders, &suspects.ok_or(MayBeRepaired)?, earlier_views).await {
        Ok(false) => Ok(()),
        Err(error) if !matches!(error.downcast_ref(), Some(Error::Invalid(_))) => Err(error),
        _ => Err(MayBeRepaired.into()),
    }
}

async fn was_any_one_sided(leaders: &Leaders<'_>, suspects: &[LinkPair], views: &[ReadView]) -> Result<bool> {
    let mut sides = Vec::from_iter(suspects.iter().map(saved_and_other_side));
    let present = find(leaders, sides.iter().map(|&(saved, _)| saved), views).await?;
    sides.retain(|(saved, _)| !present.contains(saved));
    Ok(!find(leaders, sides.iter().map(|&(_, other)| other), views).await?.is_empty())
}

fn saved_and_other_side(LinkPair([low, high]): &LinkPair) -> (Side<'_>, Side<'_>) {
    let (saved, other) =
        if Topology::ordering_id_first(low.0, high.0).0 == low.0 { (low, high) } else { (high, low) };
    ((saved.0, &saved.1, other.0), (other.0, &other.1, saved.0))
}

/// Returns those of the sides that the views have. It reads each id's lists once.
async fn find<'s>(
    leaders: &Leaders<'_>,
    sides: impl Iterator<Item = Side<'s>>,
    views: &[ReadView],
) -> Result<HashSet<Side<'s>>> {
    let mut by_id = BTreeMap::<_, BTreeMap<Id, Vec<_>>>::new();
    sides.for_each(|side| by_id.entry(side.0).or_default().entry(side.2).or_default().push(side));
    let search = async |(id, wanted): (Id, BTreeMap<Id, Vec<Side<'s>>>)| {
        let view = views[usize::from(shard_of_slot(slot_of(id), views.len() as u16))];
        let (mut scan, mut found) = (leaders.scan(view, Cursor::at(Key::object(id))).await?, Vec::new());
        while let Some(page) = scan.next_page().await? {
            for list in page.lists.iter().filter(|list| list.id == id) {
                let to_same_ids = list.links.iter().filter_map(|link| wanted.get(&link.id2)).flatten();
                found.extend(to_same_ids.filter(|side| side.1 == list.kind.name).copied());
            }
            if page.lists.iter().any(|list| list.id > id) || page.objects.iter().any(|object| object.0 > id) {
                break;
            }
        }
        anyhow::Ok(found)
    };
    let found: Vec<_> =
        stream::iter(by_id).map(&search).buffer_unordered(CONCURRENT_IDS).try_concat().await?;
    Ok(found.into_iter().collect())
}
