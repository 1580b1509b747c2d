//! `liana export`: writes all objects or links of one type to a file that `liana import` can read.

use std::io::BufWriter;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_client::{Object, Version};
use tokio::sync::mpsc;

use crate::backup::cut::Cut;
use crate::backup::histories::Histories;
use crate::backup::purged_links::PurgedLinks;
use crate::cluster::{Cluster, Page};
use crate::files::{Dialect, OutputFile, Writer};
use crate::progress::Progress;
use crate::row::{Row, RowType, check_name};

const INCOMPLETE: &str = "the export is incomplete; run it again";
/// So much of a CSV export is held back, to see whether its header needs a column for TTLs.
const LOOKAHEAD_BYTES: usize = 8 << 20;

/// The arguments of `liana export`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    row_type: RowType,
    /// The file to write, such as likes.csv or likes.jsonl.gz; `-` is standard output
    #[arg(default_value = "-")]
    file: PathBuf,
    #[command(flatten)]
    dialect: Dialect,
    /// Whether a CSV file of objects has the column `ttl_ms` [default: if an object has a TTL]
    #[arg(long, value_name = "BOOL", conflicts_with = "links")]
    ttl_column: Option<bool>,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// A row, with its version if it is an object.
type Exported = (Row, Option<Version>);

/// How the rows are written.
#[derive(Clone)]
struct Destination {
    path: PathBuf,
    dialect: Dialect,
    is_links: bool,
    /// `None` if the first rows decide.
    has_ttl_column: Option<bool>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "an object has a TTL, but the first ones had none, so the CSV has no column for it; run again with --ttl-column true, \
     or with --ttl-column false to leave the TTLs out"
)]
struct LateTtl {
    can_start_over: bool,
}

/// Scans every shard, and writes the rows of the chosen type.
pub fn run(Args { row_type, file, dialect, ttl_column, connect }: Args) -> Result<()> {
    check_name(row_type.kind())?;
    let is_links = row_type.is_links();
    let has_ttl_column = if dialect.writes_csv(&file) && !is_links { ttl_column } else { Some(false) };
    let destination = Destination { path: file, dialect, is_links, has_ttl_column };
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        if is_links {
            let is_defined = cluster.link_type(row_type.kind()).await?.is_some();
            ensure!(is_defined, "the link type '{}' is not defined", row_type.kind());
        }
        match export(cluster, &row_type, destination.clone()).await {
            Err(error) if matches!(error.downcast_ref(), Some(LateTtl { can_start_over: true })) => {
                eprintln!("An object has a TTL, so the export starts over with a column for it");
                export(cluster, &row_type, Destination { has_ttl_column: Some(true), ..destination }).await
            }
            result => result,
        }
    })
}

async fn export(cluster: &Cluster, row_type: &RowType, destination: Destination) -> Result<()> {
    let name = destination.path.display().to_string();
    let cannot_write = || format!("cannot write {name}");
    let histories = Histories::read(cluster).await?;
    let purged = if row_type.is_links() { purged_links(cluster).await? } else { PurgedLinks::default() };
    let output = OutputFile::create(&destination.path).with_context(cannot_write)?;
    eprintln!("Exporting {row_type} from {} shards to {name}", cluster.shards.len());
    let progress = Progress::new(cluster.shards.len() as u64);
    let written = Arc::new(AtomicU64::new(0));
    let count = written.clone();
    // A slow pipe blocks only this thread, so the read views can be kept open meanwhile.
    let (sender, mut pages) = mpsc::channel::<Vec<Exported>>(1);
    let writing = tokio::task::spawn_blocking(move || {
        destination.write_all(output, std::iter::from_fn(|| pages.blocking_recv()).flatten(), &count)
    });
    let export_shard = async |shard| {
        let mut scan = cluster.start_scan(shard).await?;
        while let Some(page) = scan.next_page().await? {
            progress.add_rows(page.rows());
            let rows = select(page, row_type, &purged);
            tokio::select! {
                sent = sender.send(rows) => sent?,
                never = cluster.keep_open_for_reader(scan.read_view, &written) => never,
            }
        }
        progress.bar.inc(1);
        Ok(())
    };
    let scanned = cluster.for_each_shard(cluster.shards.clone(), export_shard).await;
    drop(sender);
    let writer = writing.await?.with_context(cannot_write)?;
    scanned.context(INCOMPLETE)?;
    histories.check_unchanged(cluster).await.context(INCOMPLETE)?;
    writer.finish().with_context(cannot_write)?;
    let time = progress.finish();
    eprintln!(
        "Exported {} {row_type}, having read the whole graph {time}",
        HumanCount(written.load(Relaxed))
    );
    Ok(())
}

/// The links that acknowledged purges have yet to delete. A cut also waits for the inverses of those that they have deleted.
async fn purged_links(cluster: &Cluster) -> Result<PurgedLinks> {
    let cut = Cut::open(cluster).await?;
    tokio::select! {
        purged = PurgedLinks::read(cluster, &cut) => purged,
        never = cluster.keep_open(&cut.views) => never,
    }
}

impl Destination {
    fn write_all(
        &self,
        output: BufWriter<OutputFile>,
        mut rows: impl Iterator<Item = Exported>,
        count: &AtomicU64,
    ) -> Result<Writer> {
        let (mut first, mut bytes, mut has_ttls) = (Vec::new(), 0, self.has_ttl_column);
        while has_ttls.is_none()
            && bytes < LOOKAHEAD_BYTES
            && let Some(next) = rows.next()
        {
            bytes += size_of::<Exported>() + next.0.data().len();
            has_ttls = next.0.ttl().map(|_| true);
            first.push(next);
        }
        let can_start_over = output.get_ref().can_start_over();
        let mut writer =
            Writer::new(output, &self.path, &self.dialect, self.is_links, has_ttls == Some(true))?;
        for (row, version) in first.into_iter().chain(rows) {
            ensure!(has_ttls.is_some() || row.ttl().is_none(), LateTtl { can_start_over });
            writer.write(&row, version)?;
            count.fetch_add(1, Relaxed);
        }
        Ok(writer)
    }
}

fn select(page: Page, row_type: &RowType, purged: &PurgedLinks) -> Vec<Exported> {
    if row_type.is_links() {
        let mut rows = Vec::new();
        for mut list in page.lists.into_iter().filter(|list| list.kind.name == row_type.kind()) {
            let kept =
                std::mem::take(&mut list.links).into_iter().filter(|it| !purged.is_doomed(&list, it.id2));
            rows.extend(kept.map(|link| (Row::link(list.id, link), None)));
        }
        return rows;
    }
    let objects = page.objects.into_iter().filter(|(_, object)| object.kind == row_type.kind());
    let row = |(id, Object { version, data, .. })| {
        (Row::Object { id, data, ttl: page.ttls.get(&id).copied() }, Some(version))
    };
    objects.map(row).filter(|(row, _)| row.ttl() != Some(Row::EXPIRED)).collect()
}
