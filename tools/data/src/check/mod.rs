//! `liana check`: looks for inconsistencies in a live cluster. It changes nothing unless it is told to repair inverses.
//!
//! One scan of every shard feeds three checks:
//!
//! 1. `replicas` compares all replicas of a shard, page by page, in one read view.
//! 2. `counts` compares each list's stored count with the links that the list has.
//! 3. `matcher` pairs each link with its inverse. A link without a match is only a suspect, because the shards are read
//!    at different moments and a write may be half done. `inverses` reads the suspects again and decides.

mod counts;
mod feed_changes;
mod findings;
mod inverses;
mod matcher;
mod replicas;
mod survivors;

use std::cell::RefCell;

use anyhow::Result;
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_admin::recover::LinkRepair;

use self::counts::CountChecker;
use self::findings::Findings;
use self::inverses::Repairs;
use self::matcher::InverseMatcher;
pub(crate) use self::matcher::LinkPair;
use self::survivors::Survivors;
use crate::cluster::{Cluster, ConditionArgs, Page};
use crate::progress::Progress;

/// The arguments of `liana check`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Rewrite each link whose inverse is missing or different, which can happen after `liana recover`
    #[arg(long)]
    repair: bool,
    /// Where nothing shows which side of a link is right, go by the shard that was not recovered, or else keep the link
    #[arg(long, requires = "repair")]
    guess: bool,
    #[command(flatten)]
    conditions: ConditionArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Prints each difference, and fails if there is any, or if some replica could not be compared.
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
        let repair = if args.repair { Some(LinkRepair::begin(&cluster.client).await?) } else { None };
        let survivors = match &repair {
            Some(repair) => Some(Survivors::new(cluster, repair.catalog().clone()).await?),
            None => None,
        };
        let repairs = survivors.as_ref().map(|survivors| Repairs {
            conditions: args.conditions,
            survivors,
            may_guess: args.guess,
        });
        let (matcher, rows) = compare(cluster, &findings, &progress).await?;
        // The links can agree although some replica is down.
        let other_findings = findings.count();
        finish_matching(cluster, matcher, repairs, &findings, &progress).await?;
        if let Some(repair) = repair.filter(|_| findings.count() == other_findings) {
            repair.finish(&cluster.client).await?;
        }
        println!("Checked {} objects and links {}", HumanCount(rows), progress.finish());
        findings.conclude()
    })
}

/// An empty cluster has no link that lacks a side, so it needs no repair after a recovery. This records that.
pub(crate) async fn settle_if_empty(cluster: &Cluster) -> Result<()> {
    let Some(repair) = LinkRepair::begin_if_due(&cluster.client).await? else { return Ok(()) };
    let is_empty = async |shard| {
        let mut scan = cluster.start_scan(shard).await?;
        while let Some(page) = scan.next_page().await? {
            if page.rows() > 0 {
                return Ok(false);
            }
        }
        Ok(true)
    };
    if cluster.for_each_shard(cluster.shards.clone(), is_empty).await?.contains(&false) {
        return Ok(());
    }
    repair.finish(&cluster.client).await
}

/// Fails unless every link agrees with its inverse.
pub(crate) async fn check_inverses(cluster: &Cluster) -> Result<()> {
    let progress = Progress::new(0);
    let findings = Findings::new(&progress);
    let matcher = match_next_pass(cluster, InverseMatcher::default(), &progress).await?;
    finish_matching(cluster, matcher, None, &findings, &progress).await?;
    progress.finish();
    findings.ensure_none()
}

/// Fails unless each of these links agrees with its inverse.
pub(crate) async fn check_suspects(
    cluster: &Cluster,
    suspects: Vec<LinkPair>,
    progress: &Progress,
) -> Result<()> {
    let findings = Findings::new(progress);
    inverses::confirm_suspects(cluster, suspects.into_iter(), None, &findings).await?;
    findings.ensure_none()
}

/// Decides about the suspects of a first pass, and makes as many further passes as the matcher needs.
async fn finish_matching(
    cluster: &Cluster,
    mut matcher: InverseMatcher,
    repairs: Option<Repairs<'_>>,
    findings: &Findings<'_>,
    progress: &Progress,
) -> Result<()> {
    loop {
        let next_pass = matcher.next_pass();
        inverses::confirm_suspects(cluster, matcher.suspects(), repairs, findings).await?;
        let Some(next_pass) = next_pass else { return Ok(()) };
        matcher = match_next_pass(cluster, next_pass, progress).await?;
    }
}

/// Scans every shard. Returns the links that found no match, and the number of rows.
async fn compare(
    cluster: &Cluster,
    findings: &Findings<'_>,
    progress: &Progress,
) -> Result<(InverseMatcher, u64)> {
    let matcher = RefCell::new(InverseMatcher::default());
    let check = async |shard| {
        let mut counts = CountChecker::default();
        let mut rows = 0;
        let visit = |page: Page| {
            progress.add_rows(page.rows());
            rows += page.rows() as u64;
            for list in &page.lists {
                if let Some(difference) = counts.add(list) {
                    findings.report_difference(difference);
                }
                matcher.borrow_mut().add(list);
            }
        };
        replicas::compare(cluster, shard, findings, visit).await?;
        if let Some(difference) = counts.finish() {
            findings.report_difference(difference);
        }
        progress.bar.inc(1);
        Ok(rows)
    };
    let with_catalog = 0..cluster.shards.end + 1;
    let rows = cluster.for_each_shard(with_catalog, check).await?.iter().sum();
    Ok((matcher.into_inner(), rows))
}

/// Scans every shard, only to match the links in the matcher's range.
async fn match_next_pass(
    cluster: &Cluster,
    matcher: InverseMatcher,
    progress: &Progress,
) -> Result<InverseMatcher> {
    progress.bar.inc_length(cluster.shards.len() as u64);
    let matcher = RefCell::new(matcher);
    let visit = |page: Page| {
        progress.add_rows(page.rows());
        page.lists.iter().for_each(|list| matcher.borrow_mut().add(list));
        Ok(())
    };
    let scan = async |shard| cluster.scan(shard, visit).await.inspect(|()| progress.bar.inc(1));
    cluster.for_each_shard(cluster.shards.clone(), scan).await?;
    Ok(matcher.into_inner())
}
