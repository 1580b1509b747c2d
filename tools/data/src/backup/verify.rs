//! `liana backup --verify`: reads a place back, and says which times it covers.

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use indicatif::HumanCount;
use std::collections::BTreeMap;

use super::archive::{self, Full};
use super::place::Place;
use super::records;
use super::segment::{Body, Chain, Header};
use super::time::Time;

/// What has been found of each chain's segments, by its folder. A segment that is damaged or missing has no header.
type Headers = BTreeMap<String, BTreeMap<u64, Header>>;

pub async fn run(place: &Place) -> Result<()> {
    let store = place.open()?;
    let fulls = archive::fulls(&store).await?;
    ensure!(!fulls.is_empty(), "{place} has no complete backup: it is missing, damaged or partial");
    let mut problems = 0;
    let mut report = |error: anyhow::Error| {
        problems += 1;
        println!("Damaged: {error:#}");
    };
    let (mut headers, mut covered) = (Headers::new(), Vec::new());
    for (folder, full) in fulls {
        let Ok(full) = full.with_context(|| format!("{place}/{folder}")).map_err(&mut report) else {
            continue;
        };
        for (chain, start) in full.chains() {
            // The oldest full backup of a chain has the first segment that any needs.
            if !headers.contains_key(&chain.folder) {
                headers.insert(chain.folder.clone(), read_chain(&chain, start, &mut report).await?);
            }
        }
        match full.download(|_| Ok(std::io::sink())).await {
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            Err(error) => report(error),
            Ok(()) => {
                let (objects, links) = (HumanCount(full.manifest.objects), HumanCount(full.manifest.links));
                let began = Time(full.manifest.began * 1_000_000);
                println!("The full backup of {began} is intact, with {objects} objects and {links} links");
                covered.extend(
                    full.manifest.base.as_ref().map(|base| base.from..=covered_after(&full, &headers)),
                );
            }
        }
    }
    let covered = archive::merged(covered);
    covered.iter().for_each(|times| println!("Covered: {} to {}", times.start(), times.end()));
    ensure!(problems == 0, "{place} is damaged or partial, in {problems} places");
    Ok(())
}

async fn read_chain(
    chain: &Chain,
    first: u64,
    report: &mut impl FnMut(anyhow::Error),
) -> Result<BTreeMap<u64, Header>> {
    let mut headers = BTreeMap::new();
    let last = chain.last_number(first).await?.unwrap_or(first);
    let mut segments = std::pin::pin!(archive::segments(chain, first..=last));
    while let Some(segment) = segments.next().await {
        match segment.and_then(|(header, body)| decodes(&body).map(|()| header)) {
            Ok(header) => _ = headers.insert(header.number, header),
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            Err(error) => report(error),
        }
    }
    Ok(headers)
}

fn decodes(body: &Body) -> Result<()> {
    body.changes.iter().try_for_each(|(shard, run)| records::decode(*shard, run, |_| Ok(())))
}

/// The latest time that the intact segments after a full backup cover.
fn covered_after(full: &Full, headers: &Headers) -> Time {
    let of_chain = |(chain, start): (Chain, u64)| {
        let intact = (start..).map_while(|number| headers[&chain.folder].get(&number));
        intact
            .take_while(|header| header.unbroken_since <= start)
            .last()
            .map_or(Time::default(), |it| it.covered)
    };
    full.chains().into_iter().map(of_chain).min().unwrap_or_default()
}
