//! `liana export`: writes all objects or links of one type to a file that `liana import` can read.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use tokio::sync::mpsc;

use crate::backup::histories::Histories;
use crate::cluster::{Cluster, Page};
use crate::files::{Dialect, Writer};
use crate::progress::Progress;
use crate::row::{Row, RowType};

const INCOMPLETE: &str = "the export is incomplete; run it again";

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
    #[command(flatten)]
    connect: ConnectArgs,
}

/// Scans every shard, and writes the rows of the chosen type.
pub fn run(Args { row_type, file, dialect, connect }: Args) -> Result<()> {
    let cannot_write = || format!("cannot write {}", file.display());
    connect.run_on_every_shard(async |client| {
        let cluster = &Cluster::new(client).await?;
        if row_type.is_links() {
            let is_defined = cluster.link_types().await?.iter().any(|kind| kind.name == row_type.kind());
            ensure!(is_defined, "the link type '{}' is not defined", row_type.kind());
        }
        let histories = Histories::read(cluster).await?;
        let mut writer = Writer::create(&file, &dialect, row_type.is_links()).with_context(cannot_write)?;
        eprintln!("Exporting {row_type} from {} shards to {}", cluster.shards.len(), file.display());
        let progress = Progress::new(cluster.shards.len() as u64);
        let written = Arc::new(AtomicU64::new(0));
        let count = written.clone();
        // A slow pipe blocks only this thread, so the read views can be kept open meanwhile.
        let (sender, mut pages) = mpsc::channel::<Vec<Row>>(1);
        let writing = tokio::task::spawn_blocking(move || {
            while let Some(rows) = pages.blocking_recv() {
                rows.iter()
                    .try_for_each(|row| writer.write(row).inspect(|()| _ = count.fetch_add(1, Relaxed)))?;
            }
            std::io::Result::Ok(writer)
        });
        let export = async |shard| {
            let mut scan = cluster.start_scan(shard).await?;
            while let Some(page) = scan.next_page().await? {
                progress.add_rows(page.rows());
                let rows = select(page, &row_type);
                tokio::select! {
                    sent = sender.send(rows) => sent?,
                    never = cluster.keep_open_for_reader(scan.read_view, &written) => never,
                }
            }
            progress.bar.inc(1);
            Ok(())
        };
        let scanned = cluster.for_each_shard(cluster.shards.clone(), export).await;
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
    })
}

fn select(page: Page, row_type: &RowType) -> Vec<Row> {
    if row_type.is_links() {
        let lists = page.lists.into_iter().filter(|list| list.kind.name == row_type.kind());
        return lists
            .flat_map(|list| list.links.into_iter().map(move |link| Row::link(list.id, link)))
            .collect();
    }
    let objects = page.objects.into_iter().filter(|(id, _)| page.ttls.get(id) != Some(&Row::EXPIRED));
    let objects = objects.filter(|(_, object)| object.kind == row_type.kind());
    objects.map(|(id, object)| Row::Object { id, data: object.data, ttl: None }).collect()
}
