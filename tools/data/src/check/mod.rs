//! `liana check`. It changes no item unless it is told to repair inverses, and the cluster may be in use meanwhile.
//!
//! - `replicas`: all of a shard's, page by page, at one place in its log.
//! - `counts`: each list's stored count, against the links that it has.
//! - `ledger`: pairs each link with its inverse. One that finds no match is only a suspect, since shards
//!   are read at different moments; `inverses` then decides.

mod counts;
mod findings;
mod inverses;
mod ledger;
mod replicas;

use std::cell::RefCell;

use anyhow::Result;
use indicatif::HumanCount;
use liana_admin::ConnectArgs;

use self::counts::Counter;
use self::findings::Findings;
use self::ledger::Ledger;
use crate::cluster::{Cluster, Page};
use crate::progress::Progress;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Add each link again whose inverse is missing or differs, as after `liana recover`. That writes both sides
    #[arg(long)]
    repair: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

pub fn run(args: Args) -> Result<()> {
    args.connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        let count = cluster.shards.len();
        eprintln!(
            "Comparing the replicas, counts and inverse links of the {count} shards of cluster {}",
            cluster.id
        );
        let progress = Progress::new(count as u64 + 1);
        let findings = Findings::new(&progress);
        let (mut ledger, rows) = compare(cluster, &findings, &progress).await?;
        loop {
            let rest = ledger.rest();
            inverses::judge(cluster, ledger.suspects(), args.repair, &findings).await?;
            let Some(rest) = rest else { break };
            ledger = pair_more(cluster, rest, &progress).await?;
        }
        println!("Checked {} objects and links {}", HumanCount(rows), progress.finish());
        findings.conclude()
    })
}

/// Reads everything once. Returns the links that found no match, and how many rows there were.
async fn compare(cluster: &Cluster, findings: &Findings<'_>, progress: &Progress) -> Result<(Ledger, u64)> {
    let ledger = RefCell::new(Ledger::default());
    let check = async |shard| {
        let (mut counter, mut rows) = (Counter::default(), 0);
        let visit = |page: Page| {
            progress.add_rows(page.rows());
            rows += page.rows() as u64;
            for list in &page.lists {
                counter.add(list).into_iter().for_each(|wrong| findings.differs(wrong));
                ledger.borrow_mut().add(list);
            }
        };
        replicas::compare(cluster, shard, findings, visit).await?;
        counter.finish().into_iter().for_each(|wrong| findings.differs(wrong));
        progress.bar.inc(1);
        Ok(rows)
    };
    let with_catalog = 0..cluster.shards.end + 1;
    let rows = cluster.each(with_catalog, check).await?.iter().sum();
    Ok((ledger.into_inner(), rows))
}

/// Reads everything again, for links that the last ledger had no room for.
async fn pair_more(cluster: &Cluster, ledger: Ledger, progress: &Progress) -> Result<Ledger> {
    progress.bar.inc_length(cluster.shards.len() as u64);
    let ledger = RefCell::new(ledger);
    let visit = |page: Page| {
        progress.add_rows(page.rows());
        page.lists.iter().for_each(|list| ledger.borrow_mut().add(list));
        Ok(())
    };
    let scan = async |shard| cluster.scan(shard, visit).await.inspect(|()| progress.bar.inc(1));
    cluster.each(cluster.shards.clone(), scan).await?;
    Ok(ledger.into_inner())
}
