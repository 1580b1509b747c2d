//! Distinguishes a link that has lost its inverse from a link whose write is only half done.
//!
//! The check reads both lists three times. Between the readings it *drains* the two shards' outboxes, which means
//! waiting until each shard has the other's inverse writes:
//!
//! ```text
//! reading 1 ── drain ── reading 2 ── drain ── reading 3
//! ```
//!
//! A write that is half done at reading 2 must have begun after reading 1, or the first drain would have completed it.
//! The second drain completes it before reading 3. Such a write therefore changes the versions of both lists between
//! readings 1 and 3. If either version is unchanged, there was no such write, and the inverse is really wrong.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::{try_join, try_join_all};
use liana_admin::recover::Recoveries;
use liana_client::{Count, Error, Link, Session, item};
use redis::{Value, cmd};

use super::findings::Findings;
use super::matcher::LinkPair;
use super::survivors::{Difference, Survivors};
use crate::cluster::{Cluster, ConditionArgs};

const BATCH_SIZE: usize = 4000;
/// This many pairs fit in one `READ`, which answers a list's count and its link from the same version.
const PAIRS_PER_READ: usize = 250;
const MAX_READINGS: usize = 12;
const MAX_REPAIRS: usize = 4;

/// For each side of a pair, the list's version and count, and the link if it exists.
type Reading = [(Count, Option<Link>); 2];

#[derive(Debug, PartialEq)]
enum Verdict {
    Consistent,
    Inconsistent,
    Undecided,
}

/// How links are to be repaired.
#[derive(Clone, Copy)]
pub struct Repairs<'r> {
    pub conditions: ConditionArgs,
    pub survivors: &'r Survivors,
    /// The operator has asked for the likelier side of a link that is undecided.
    pub may_guess: bool,
}

/// Decides about every suspect, and reports it, or repairs it if `repairs` is set.
pub async fn confirm_suspects(
    cluster: &Cluster,
    mut suspects: impl Iterator<Item = LinkPair>,
    repairs: Option<Repairs<'_>>,
    findings: &Findings<'_>,
) -> Result<()> {
    loop {
        let mut undecided = Vec::from_iter(suspects.by_ref().take(BATCH_SIZE).map(|pair| (pair, Vec::new())));
        if undecided.is_empty() {
            return Ok(());
        }
        for _ in 0..MAX_READINGS {
            try_join_all(undecided.chunks_mut(PAIRS_PER_READ).map(|chunk| read_both_sides(cluster, chunk)))
                .await?;
            let mut inconsistent = Vec::new();
            for (pair, readings) in
                undecided.extract_if(.., |(_, readings)| verdict(readings) != Verdict::Undecided)
            {
                if verdict(&readings) == Verdict::Inconsistent {
                    inconsistent.push((pair, readings));
                } else {
                    findings.count_false_alarm();
                }
            }
            match repairs {
                Some(repairs) => repair_all(cluster, inconsistent, repairs, findings).await?,
                None => inconsistent.iter().for_each(|(pair, readings)| {
                    findings.report_difference(format!("inverse differs: {}", describe(pair, &readings[0])))
                }),
            }
            let is_new = |(_, readings): &&(_, Vec<_>)| readings.len() == 1;
            try_join_all(undecided.iter().filter(is_new).map(|(pair, _)| await_commit(cluster, pair)))
                .await?;
            drain_outboxes(cluster, &undecided).await?;
        }
        // A repair's watches are on the link itself, so it needs no list to stand still.
        if let Some(repairs) = repairs.filter(|repairs| repairs.conditions.are_needed()) {
            repair_all(cluster, std::mem::take(&mut undecided), repairs, findings).await?;
        }
        for (pair, readings) in undecided {
            findings.report_not_compared(format!(
                "both lists keep changing, but at each reading {}",
                describe(&pair, &readings[0])
            ));
        }
    }
}

/// Repairs each link that no client writes meanwhile. A client's write sets both sides, and so is itself a repair.
///
/// The watches come first, and the reading follows a drain. So a write either shows in the reading, or ends a watch.
async fn repair_all(
    cluster: &Cluster,
    mut links: Vec<(LinkPair, Vec<Reading>)>,
    Repairs { conditions, survivors, may_guess }: Repairs<'_>,
    findings: &Findings<'_>,
) -> Result<()> {
    for _ in 0..MAX_REPAIRS {
        if links.is_empty() {
            return Ok(());
        }
        let watches = try_join_all(links.iter().map(|(pair, _)| watch(cluster, pair, conditions))).await?;
        drain_outboxes(cluster, &links).await?;
        try_join_all(links.chunks_mut(PAIRS_PER_READ).map(|chunk| read_both_sides(cluster, chunk))).await?;
        let recoveries = &Recoveries::fetch(&cluster.client).await?;
        let differences = Vec::from_iter(links.iter().filter_map(|(pair, readings)| {
            let reading = readings.last()?;
            let [first, second] = values(reading);
            let list_versions = reading.each_ref().map(|(list, _)| list.version);
            let has_link = [first.is_some(), second.is_some()];
            (first != second).then_some(Difference { pair, has_link, list_versions })
        }));
        let right_sides = survivors.right_sides(cluster, &differences, recoveries).await?;
        let repairs = links.iter().zip(watches).map(|((pair, readings), watches)| {
            let reading = &readings[readings.len() - 1];
            let guess = || may_guess.then(|| guess(survivors.unrecovered_side(pair, recoveries), reading));
            repair(cluster, pair, reading, right_sides.get(pair).copied().or_else(guess), watches, findings)
        });
        let mut are_settled = try_join_all(repairs).await?.into_iter();
        links.retain(|_| are_settled.next() == Some(false));
    }
    for (pair, readings) in links {
        findings.report_difference(format!(
            "inverse differs, and was not repaired: {}",
            describe(&pair, &readings[0])
        ));
    }
    Ok(())
}

async fn watch(cluster: &Cluster, pair: &LinkPair, conditions: ConditionArgs) -> Result<Option<[u64; 2]>> {
    if !conditions.are_needed() {
        return Ok(None);
    }
    let LinkPair([(low, kind), (high, inverse)]) = pair;
    Ok(Some(
        try_join(cluster.watch_link(*low, kind, *high), cluster.watch_link(*high, inverse, *low))
            .await?
            .into(),
    ))
}

/// If only one side has been recovered, the other is likely to be right. Otherwise, keeping the link is the choice that destroys
/// nothing. If both sides exist, the side with the later time is kept.
fn guess(unrecovered_side: Option<usize>, reading: &Reading) -> usize {
    let [first, second] = values(reading).map(|value| value.map(|(time, _)| time));
    unrecovered_side.unwrap_or(usize::from(second >= first))
}

/// Adds or deletes the link, which writes both sides. Returns false if a watch has ended, so that it needs another look.
async fn repair(
    cluster: &Cluster,
    pair @ LinkPair(lists): &LinkPair,
    reading: &Reading,
    kept: Option<usize>,
    watches: Option<[u64; 2]>,
    findings: &Findings<'_>,
) -> Result<bool> {
    let [first, second] = values(reading);
    if first == second {
        findings.count_false_alarm();
        return Ok(true);
    }
    let Some(kept) = kept else {
        findings.report_undecided(describe_upto(pair, reading, usize::MAX));
        return Ok(true);
    };
    let (written, what) = match &reading[kept].1 {
        Some(link) => {
            let (id1, kind) = &lists[kept];
            let mut add = cluster.client.add_link(*id1, kind, link.id2).time(link.time).data(&link.data);
            if let Some(watches) = watches {
                add = add.if_link([watches[kept], watches[1 - kept]]);
            }
            (add.await.map(drop), "inverse repaired")
        }
        None => {
            // Every write of the link passes the side that orders it, so that watch is enough.
            let side = pair.ordering_side();
            let mut delete =
                cmd("LINK.DEL").arg(lists[side].0).arg(&*lists[side].1).arg(lists[1 - side].0).take();
            if let Some(watches) = watches {
                delete.arg("WATCHED").arg(watches[side]);
            }
            (cluster.client.call::<Value>(&delete).await.map(drop), "lost delete repeated")
        }
    };
    match written {
        // This line is the last copy of the side that has given way.
        Ok(()) => findings.report_repair(format!("{what}: {}", describe_upto(pair, reading, usize::MAX))),
        Err(Error::Conflict(_)) => return Ok(false),
        Err(error) => return Err(error.into()),
    }
    Ok(true)
}

/// The time and the data of each side that exists.
fn values(reading: &Reading) -> [Option<(u64, &[u8])>; 2] {
    reading.each_ref().map(|(_, link)| link.as_ref().map(|link| (link.time, &link.data[..])))
}

fn verdict(readings: &[Reading]) -> Verdict {
    let first = values(&readings[0]);
    let last = values(&readings[readings.len() - 1]);
    // A write sets both sides, so a write that has changed this link has also fixed it.
    if last[0] == last[1] || last != first {
        return Verdict::Consistent;
    }
    match readings {
        [.., before, _, after] if (0..2).any(|side| before[side].0.version == after[side].0.version) => {
            Verdict::Inconsistent
        }
        _ => Verdict::Undecided,
    }
}

async fn read_both_sides(cluster: &Cluster, undecided: &mut [(LinkPair, Vec<Reading>)]) -> Result<()> {
    let side =
        |(id1, kind): &(_, std::rc::Rc<str>), id2| (item::count(*id1, kind), item::link(*id1, kind, id2));
    let batch: Vec<_> =
        undecided.iter().map(|(LinkPair([low, high]), _)| (side(low, high.0), side(high, low.0))).collect();
    for ((_, readings), sides) in undecided.iter_mut().zip(cluster.client.read(batch).fresh().await?) {
        readings.push(sides.into());
    }
    Ok(())
}

/// An isolated block that a third shard has decided may reach the two sides at any times, and their own outboxes do not show it.
/// But a check of the link waits for the block's lock, and the commit is then in the outbox to the other side.
async fn await_commit(cluster: &Cluster, pair: &LinkPair) -> Result<()> {
    // After a recovery, a shard may refuse to judge the other side.
    let side = pair.ordering_side();
    let (ordering, other) = (&pair.0[side], &pair.0[1 - side]);
    let mut block = cluster.client.block();
    block.push(cluster.client.check_link(ordering.0, &ordering.1, other.0, true));
    match block.commit(&mut Session::default()).await {
        // A paused shard takes no block. A late commit may then be reported as a difference, but a repair's watches see it.
        Ok(_) | Err(Error::Conflict(_) | Error::Overloaded(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

async fn drain_outboxes(cluster: &Cluster, undecided: &[(LinkPair, Vec<Reading>)]) -> Result<()> {
    let shards = async |LinkPair([low, high]): &LinkPair| {
        anyhow::Ok((cluster.shard_of(low.0).await?, cluster.shard_of(high.0).await?))
    };
    let cross_shard = try_join_all(undecided.iter().map(|(pair, _)| shards(pair)))
        .await?
        .into_iter()
        .filter(|(a, b)| a != b);
    let directions: BTreeSet<_> = cross_shard.flat_map(|(a, b)| [(a, b), (b, a)]).collect();
    try_join_all(directions.into_iter().map(|(from, to)| cluster.drain_outbox(from, to))).await.map(drop)
}

fn describe(pair: &LinkPair, reading: &Reading) -> String {
    describe_upto(pair, reading, 40)
}

fn describe_upto(
    LinkPair([(low, kind), (high, inverse)]): &LinkPair,
    reading: &Reading,
    bytes: usize,
) -> String {
    let [first, second] = reading.each_ref().map(|(_, link)| match link {
        Some(Link { time, data, .. }) => {
            format!("has time {time} and data '{}'", data[..data.len().min(bytes)].escape_ascii())
        }
        None => "is missing".into(),
    });
    format!("({low}, {kind}, {high}) {first}, and ({high}, {inverse}, {low}) {second}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first list has the link, with this time, and the second lacks it.
    fn without_inverse(versions: [u64; 2], time: u64) -> Reading {
        let count = |side: usize| Count { version: versions[side], count: 1 };
        [(count(0), Some(Link { id2: 2, time, data: Vec::new() })), (count(1), None)]
    }

    #[test]
    fn a_missing_inverse_is_confirmed_once_either_list_is_unchanged_for_three_readings() {
        let readings = [
            without_inverse([1, 1], 5),
            without_inverse([2, 2], 5),
            without_inverse([3, 2], 5),
            without_inverse([4, 2], 5),
        ];
        assert_eq!(verdict(&readings[..3]), Verdict::Undecided);
        assert_eq!(verdict(&readings[1..3]), Verdict::Undecided);
        assert_eq!(verdict(&readings), Verdict::Inconsistent);
    }

    #[test]
    fn a_link_that_is_being_rewritten_is_consistent() {
        assert_eq!(verdict(&[without_inverse([1, 1], 5), without_inverse([2, 1], 6)]), Verdict::Consistent);
    }
}
