//! Tells a link that lacks its inverse from one whose write is only half done.
//!
//! Both sides are looked at three times, and between looks each shard does all that it owes the other. A
//! write that is half done at the second look began after the first and ends before the third, so it
//! changes both lists' versions. If either version has stood still, there was no such write.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::future::try_join_all;
use liana_client::{Count, Link, item};

use super::findings::Findings;
use super::ledger::Pair;
use crate::cluster::Cluster;

const AT_ONCE: usize = 4000;
/// So few that they fit in one `READ`, which gives a list's count and link from one version.
const PER_READ: usize = 250;
const MAX_LOOKS: usize = 12;

/// Each side's list, and its link.
type Look = [(Count, Option<Link>); 2];

#[derive(Debug, PartialEq)]
enum Verdict {
    Sound,
    Broken,
    Open,
}

pub async fn judge(
    cluster: &Cluster,
    mut suspects: impl Iterator<Item = Pair>,
    repairs: bool,
    findings: &Findings<'_>,
) -> Result<()> {
    loop {
        let mut open: Vec<(Pair, Vec<Look>)> =
            suspects.by_ref().take(AT_ONCE).map(|pair| (pair, Vec::new())).collect();
        if open.is_empty() {
            return Ok(());
        }
        for _ in 0..MAX_LOOKS {
            try_join_all(open.chunks_mut(PER_READ).map(|some| look(cluster, some))).await?;
            let mut broken = Vec::new();
            for (pair, looks) in open.extract_if(.., |(_, looks)| verdict(looks) != Verdict::Open) {
                if verdict(&looks) == Verdict::Broken {
                    broken.push((pair, looks[0].clone()));
                } else {
                    findings.cleared();
                }
            }
            try_join_all(broken.iter().map(|(pair, look)| settle(cluster, pair, look, repairs, findings)))
                .await?;
            drain(cluster, &open).await?;
        }
        for (pair, looks) in open {
            findings.not_compared(format!(
                "both lists keep changing, but at each look {}",
                describe(&pair, &looks[0])
            ));
        }
    }
}

/// Reports a link whose sides differ, or repairs it by adding it again, which writes both sides.
///
/// Nothing says whether a missing side lost an add or the other side lost a delete. Keeping the link is the choice
/// that destroys nothing. If both sides exist, the one with the later time is kept.
async fn settle(
    cluster: &Cluster,
    pair: &Pair,
    look: &Look,
    repairs: bool,
    findings: &Findings<'_>,
) -> Result<()> {
    if !repairs {
        findings.differs(format!("inverse differs: {}", describe(pair, look)));
        return Ok(());
    }
    let sides = pair.0.iter().zip(look).filter_map(|(list, (_, link))| Some((list, link.as_ref()?)));
    let ((id1, kind), link) =
        sides.max_by_key(|(_, link)| link.time).expect("sides that differ are not both missing");
    cluster.client.add_link(*id1, kind, link.id2).time(link.time).data(&link.data).await?;
    findings.repaired(format!("inverse repaired: {}", describe(pair, look)));
    Ok(())
}

fn verdict(looks: &[Look]) -> Verdict {
    let values = |look: &Look| look.clone().map(|(_, link)| link.map(|link| (link.time, link.data)));
    let (first, last) = (values(&looks[0]), values(&looks[looks.len() - 1]));
    // A write sets both sides, so one that has touched this very link has also fixed it.
    if last[0] == last[1] || last != first {
        return Verdict::Sound;
    }
    match looks {
        [.., before, _, after] if (0..2).any(|side| before[side].0.version == after[side].0.version) => {
            Verdict::Broken
        }
        _ => Verdict::Open,
    }
}

async fn look(cluster: &Cluster, open: &mut [(Pair, Vec<Look>)]) -> Result<()> {
    let side =
        |(id1, kind): &(_, std::rc::Rc<str>), id2| (item::count(*id1, kind), item::link(*id1, kind, id2));
    let batch: Vec<_> =
        open.iter().map(|(Pair([low, high]), _)| (side(low, high.0), side(high, low.0))).collect();
    for ((_, looks), sides) in open.iter_mut().zip(cluster.client.read(batch).fresh().await?) {
        looks.push(sides.into());
    }
    Ok(())
}

async fn drain(cluster: &Cluster, open: &[(Pair, Vec<Look>)]) -> Result<()> {
    let shards = async |Pair([low, high]): &Pair| {
        anyhow::Ok((cluster.shard_of(low.0).await?, cluster.shard_of(high.0).await?))
    };
    let apart =
        try_join_all(open.iter().map(|(pair, _)| shards(pair))).await?.into_iter().filter(|(a, b)| a != b);
    let channels: BTreeSet<_> = apart.flat_map(|(a, b)| [(a, b), (b, a)]).collect();
    try_join_all(channels.into_iter().map(|(from, to)| cluster.drain(from, to))).await.map(drop)
}

fn describe(Pair([(low, kind), (high, inverse)]): &Pair, look: &Look) -> String {
    let [first, second] = look.each_ref().map(|(_, link)| match link {
        Some(Link { time, data, .. }) => {
            format!("has time {time} and data '{}'", data[..data.len().min(40)].escape_ascii())
        }
        None => "is missing".into(),
    });
    format!("({low}, {kind}, {high}) {first}, and ({high}, {inverse}, {low}) {second}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first list has the link, with this time, and the second lacks it.
    fn lopsided(versions: [u64; 2], time: u64) -> Look {
        let count = |side: usize| Count { version: versions[side], count: 1 };
        [(count(0), Some(Link { id2: 2, time, data: Vec::new() })), (count(1), None)]
    }

    #[test]
    fn a_missing_inverse_is_believed_once_either_list_has_stood_still_for_three_looks() {
        let looks = [lopsided([1, 1], 5), lopsided([2, 2], 5), lopsided([3, 2], 5), lopsided([4, 2], 5)];
        assert_eq!(verdict(&looks[..3]), Verdict::Open);
        assert_eq!(verdict(&looks[1..3]), Verdict::Open);
        assert_eq!(verdict(&looks), Verdict::Broken);
    }

    #[test]
    fn a_link_that_is_being_rewritten_is_sound() {
        assert_eq!(verdict(&[lopsided([1, 1], 5), lopsided([2, 1], 6)]), Verdict::Sound);
    }
}
