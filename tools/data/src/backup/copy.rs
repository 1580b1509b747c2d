//! Copies the shards of a [`Plan`] to their files, each by itself, on many threads.

use std::io::BufWriter;
use std::sync::Mutex;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use liana_model::scan::Cursor;
use tokio::runtime::Handle;

use super::archive::NewFull;
use super::folder::{LockedFolder, SavedRows};
use super::late_writes::is_saved_side;
use super::leaders::Leaders;
use super::place::{Upload, patiently};
use super::purged_links::PurgedLinks;
use super::resume::{self, Copied, Plan};
use super::unsaved_links::UnsavedLinks;
use crate::cluster::{ReadView, Shard};
use crate::files::{OutputFile, json};
use crate::parallel::{self, Failure, lock};
use crate::progress::Progress;
use crate::row::Row;

/// A new note is written this often at most, and for at most one part in [`NOTES_SHARE`] of the time.
const NOTE_EVERY: Duration = Duration::from_secs(1);
const NOTES_SHARE: u32 = 10;

/// How fast a full backup copies.
#[derive(Clone, Copy, clap::Args)]
pub struct Speed {
    /// The most bytes that a full backup reads from each leader in a second. A row counts as its data and 24 bytes
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = rate, conflicts_with = "verify")]
    pub rate: u64,
    /// How many shards a full backup copies at once. Each takes up to a core and 50 MiB
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..), conflicts_with = "verify")]
    pub threads: u8,
}

fn rate(text: &str) -> Result<u64, &'static str> {
    let rate = text.parse::<ByteSize>().ok().filter(|&rate| rate >= ByteSize::kib(64));
    rate.map(|rate| rate.0).ok_or("give at least 64KiB, with a unit, such as 200MiB")
}

/// Where a full backup's files go.
pub enum Target<'t> {
    Folder(&'t LockedFolder<'t>),
    Archive(NewFull<'t>),
}

/// One shard's file.
enum Output<'t> {
    File(&'t LockedFolder<'t>, Box<BufWriter<OutputFile>>),
    Upload(Box<Upload>),
}

pub struct Copier<'c> {
    pub plan: &'c Plan,
    /// The plan's views, in the order in which they are to be copied.
    pub order: Vec<ReadView>,
    pub leaders: &'c Leaders<'c>,
    pub purged: &'c PurgedLinks,
    pub target: &'c Target<'c>,
    pub threads: u8,
    pub progress: &'c Progress,
}

impl Copier<'_> {
    /// Blocks until every shard has its file. It keeps those of `earlier` that the place still has.
    pub fn copy_all(&self, mut earlier: Copied) -> Result<Copied> {
        let (files, source) = (std::mem::take(&mut earlier.files), earlier.folder.take());
        let (runtime, copied) = (Handle::current(), Mutex::new(earlier));
        let copy = async |shard, failure: &Failure| {
            let (file, links) = match files.get(&shard) {
                Some(file) if self.takes_over(shard, &file.1, source.as_deref()).await => {
                    (file.clone(), UnsavedLinks::new())
                }
                _ => patiently(|| self.copy(shard, failure)).await?,
            };
            lock(&copied).add(shard, file, links);
            self.progress.bar.inc(1);
            anyhow::Ok(())
        };
        self.progress.bar.set_position(0);
        std::thread::scope(|scope| {
            let (_is_copying, end) = mpsc::channel();
            scope.spawn(|| self.write_notes(&copied, &runtime, end));
            parallel::map_shards(self.order.len() as Shard, self.threads.into(), |place, failure| {
                let shard = self.order[usize::from(place)].shard;
                runtime.block_on(copy(shard, failure)).with_context(|| format!("shard {shard}"))
            })
        })?;
        Ok(std::mem::take(&mut lock(&copied)))
    }

    async fn takes_over(&self, shard: Shard, hash: &str, from_folder: Option<&str>) -> bool {
        match (self.target, from_folder) {
            (Target::Folder(folder), _) => folder.hash_rows(shard).is_ok_and(|found| found == hash),
            (Target::Archive(full), Some(from)) => full.copy_rows(shard, from, hash).await.is_ok(),
            (Target::Archive(_), None) => false,
        }
    }

    /// A note that cannot be written is tried again, and fails no backup.
    fn write_notes(&self, copied: &Mutex<Copied>, runtime: &Handle, end: mpsc::Receiver<()>) {
        let (mut pause, mut files, mut number) = (NOTE_EVERY, 0, 0);
        while end.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let began = Instant::now();
            let Some(copied) = Some(lock(copied)).filter(|it| it.files.len() > files).map(|it| it.clone())
            else {
                continue;
            };
            let written = resume::encode(self.plan, &copied).and_then(|note| match self.target {
                Target::Folder(folder) => folder.write_note(&note),
                Target::Archive(full) => runtime.block_on(full.write_note(number, note)),
            });
            number += 1;
            if written.is_ok() {
                (files, pause) = (copied.files.len(), NOTE_EVERY.max(NOTES_SHARE * began.elapsed()));
            }
        }
    }

    /// Returns what the file holds, its SHA-256, and the sides of the shard's links.
    async fn copy(&self, shard: Shard, failure: &Failure) -> Result<((SavedRows, String), UnsavedLinks)> {
        let (cut, purged) = (&self.plan.cut, self.purged);
        let mut scan = self.leaders.scan(cut.views[usize::from(shard)], Cursor::START).await?;
        let mut output = match self.target {
            Target::Folder(folder) => Output::File(folder, folder.create_rows(shard)?.into()),
            Target::Archive(full) => Output::Upload(full.create_rows(shard).into()),
        };
        let (mut redo, mut saved, mut unsaved) =
            (cut.redo(shard)?, SavedRows::default(), UnsavedLinks::new());
        let mut save = |output: &mut Output, kind: &str, row: Row| {
            saved.count(&row);
            match output {
                Output::File(_, file) => json::write_typed(&mut **file, kind, &row),
                Output::Upload(upload) => json::write_typed(&mut upload.unsent, kind, &row),
            }
        };
        while let Some(page) = scan.next_page().await? {
            failure.check()?;
            self.progress.add_rows(page.rows());
            for (id, object) in page.objects {
                let ttl = page.ttls.get(&id).copied();
                if !redo.takes_object(id, &object, ttl) {
                    save(&mut output, &object.kind, Row::Object { id, data: object.data, ttl })?;
                }
            }
            for mut list in page.lists {
                let mut sides = unsaved.sides_of(list.id, &list.kind);
                for link in std::mem::take(&mut list.links) {
                    let is_doomed = purged.is_doomed(&list, link.id2);
                    let is_saved = is_saved_side(list.id, &list.kind, link.id2);
                    if !is_doomed && let Some(sides) = &mut sides {
                        sides.add(link.id2, is_saved);
                    }
                    if is_saved && !redo.takes_link(&list, &link, is_doomed) && !is_doomed {
                        save(&mut output, &list.kind.name, Row::link(list.id, link))?;
                    }
                }
            }
            if let Output::Upload(upload) = &mut output {
                upload.send().await?;
            }
        }
        redo.finish(|_, id1, kind, id2| purged.is_inverse_doomed(id1, kind, id2))?
            .into_iter()
            .try_for_each(|(kind, row)| save(&mut output, &kind, row))?;
        let hash = match output {
            Output::File(folder, file) => {
                OutputFile::finish(*file)?;
                folder.hash_rows(shard)?
            }
            Output::Upload(upload) => upload.finish().await?,
        };
        Ok(((saved, hash), unsaved))
    }
}
