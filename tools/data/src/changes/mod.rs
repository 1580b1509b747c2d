//! `liana changes`: prints the change feed as JSON lines, in Debezium's envelope.
//!
//! The command's only state is its checkpoint, which has a position for each shard. Lines are written out before the
//! checkpoint moves past them, so a command that is killed repeats some lines and misses none.
//!
//! A snapshot joins the feed one shard at a time:
//!
//! 1. The command opens a read view of the shard, and saves the view's version as the shard's position.
//! 2. It prints the view's objects and links, and saves that the shard is done.
//! 3. Once all shards are done, it reads the feed from the saved positions.
//!
//! If it is killed during step 2, it scans a new view, but keeps the first position. Something that the first scan
//! printed may have been deleted since, and only the feed can say so.

mod checkpoint;
mod event;
mod feed;

use std::cell::RefCell;
use std::fs::{File, Permissions};
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use liana_admin::ConnectArgs;
use liana_model::feed::{FeedId, StampedId};

use self::checkpoint::Checkpoint;
use self::event::Event;
use crate::cluster::{Cluster, Shard};

const SAVE_EVERY: Duration = Duration::from_secs(1);
/// A snapshot's page is written in such pieces, which shows whether its reader still reads.
const PIECE_BYTES: usize = 16 << 10;
/// In a region that is cut off, the other regions' shards merely look quiet, so this often the command finds out.
const PROBE_EVERY: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const STICKY_BIT: u32 = 0o1000;

/// The arguments of `liana changes`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Keep the position in this file, and continue from it if it exists. After a kill, about a second of changes is
    /// printed again
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Where to start, if there is no checkpoint yet
    #[arg(long, value_name = "WHERE", default_value = "now")]
    from: Start,
    /// Exit after printing every change that had reached this region when the command began to read the feed
    #[arg(long)]
    until_caught_up: bool,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Start {
    /// With the next change
    Now,
    /// With the oldest change that each shard still keeps
    Oldest,
    /// With every object and link, and then the changes to them. This takes the role admin
    Snapshot,
}

/// The reader of standard output has closed it, as in `liana changes | head`.
#[derive(Debug)]
pub struct OutputClosed;

impl std::fmt::Display for OutputClosed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("standard output has been closed")
    }
}

/// Standard output, with the checkpoint that says how much has been written to it.
struct Output {
    out: File,
    checkpoint: Checkpoint,
    path: Option<PathBuf>,
    saved_at: Instant,
    has_unsaved_lines: bool,
}

/// Prints changes until the process is stopped, or has caught up if it was asked to stop then.
pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |client| {
        let mut cluster = Cluster::new(client).await?;
        let saved = args.checkpoint.as_deref().map(|path| Checkpoint::load(path, &cluster)).transpose()?;
        let is_resumed = matches!(saved, Some(Some(_)));
        let checkpoint = match saved.flatten() {
            Some(checkpoint) => checkpoint,
            None => first_checkpoint(&cluster, args.from).await?,
        };
        let output = RefCell::new(Output::new(checkpoint, args.checkpoint.clone(), is_resumed)?);
        output.borrow_mut().save()?;
        let mut failures = 0;
        while let Err(error) = print_changes(&cluster, args.until_caught_up, &output).await {
            output.borrow_mut().save()?;
            wait_unless_fatal(error).await?;
            failures += 1;
            if let Ok(next) = async { Cluster::new(args.connect.connect_from(failures).await?).await }.await {
                ensure!(next.id == cluster.id, "the address now leads to another cluster, {}", next.id);
                cluster = next;
            }
        }
        Ok(())
    })
}

/// Goes on from the checkpoint, with what is left of the snapshot and then with the feed.
async fn print_changes(cluster: &Cluster, until_caught_up: bool, output: &RefCell<Output>) -> Result<()> {
    for shard in cluster.shards.clone() {
        snapshot(cluster, shard, output).await?;
    }
    let ends = if until_caught_up { Some(feed::current_ends(cluster).await?) } else { None };
    tokio::select! {
        ended = follow(cluster, ends.as_deref(), output) => ended,
        failed = probe(cluster) => failed,
    }
}

/// Returns only once the region seems to be cut off.
async fn probe(cluster: &Cluster) -> Result<()> {
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        feed::check_in_touch(cluster).await?;
    }
}

async fn first_checkpoint(cluster: &Cluster, start: Start) -> Result<Checkpoint> {
    let positions = match start {
        Start::Now => feed::current_ends(cluster).await?,
        Start::Oldest => feed::oldest_positions(cluster).await?,
        Start::Snapshot => return Ok(Checkpoint::before_snapshot(cluster)),
    };
    Ok(Checkpoint::at(cluster, &positions))
}

/// Prints the shard's objects and links, if the checkpoint says that this is still to be done.
async fn snapshot(cluster: &Cluster, shard: Shard, output: &RefCell<Output>) -> Result<()> {
    if !output.borrow().checkpoint.needs_snapshot(shard) {
        return Ok(());
    }
    let mut scan = cluster.start_scan(shard).await?;
    let position = feed::stamped(cluster, shard, FeedId::end_of(scan.read_view.version)).await?;
    output.borrow_mut().checkpoint.begin_snapshot(shard, position);
    output.borrow_mut().save()?;
    while let Some(page) = scan.next_page().await? {
        let (mut out, lines) =
            (output.borrow().out.try_clone()?, lines_of(&Event::all_of_page(shard, page))?);
        let pieces = Arc::new(AtomicU64::new(0));
        let count = pieces.clone();
        let write = move || {
            lines.chunks(PIECE_BYTES).try_for_each(|piece| {
                write_lines(&mut out, piece).inspect(|()| _ = count.fetch_add(1, Relaxed))
            })
        };
        tokio::select! {
            written = tokio::task::spawn_blocking(write) => written??,
            never = cluster.keep_open_for_reader(scan.read_view, &pieces) => never,
        }
    }
    output.borrow_mut().checkpoint.end_snapshot(shard);
    output.borrow_mut().save()
}

/// Prints the feed for ever, or until every shard has reached its position in `ends`.
async fn follow(cluster: &Cluster, ends: Option<&[StampedId]>, output: &RefCell<Output>) -> Result<()> {
    loop {
        let positions = output.borrow().checkpoint.positions();
        if ends.is_some_and(|ends| ends.iter().zip(&positions).all(|(end, position)| end.id <= position.id)) {
            return output.borrow_mut().save();
        }
        let entries = feed::read(cluster, &positions).await?;
        let mut output = output.borrow_mut();
        output.print(&entries.iter().map(Event::of_entry).collect::<Result<Vec<_>>>()?)?;
        for entry in &entries {
            output.checkpoint.advance(entry.shard, StampedId { id: entry.id, stamp: entry.stamp });
        }
        if output.has_unsaved_lines && output.saved_at.elapsed() >= SAVE_EVERY {
            output.save()?;
        }
    }
}

/// The client has already retried for a while. An outage of any length costs a consumer nothing, so it goes on trying.
async fn wait_unless_fatal(error: anyhow::Error) -> Result<()> {
    match error.downcast_ref::<liana_client::Error>() {
        Some(liana_client::Error::Trimmed(reason)) => {
            bail!("changes have been missed: {reason}, with a new checkpoint and --from snapshot")
        }
        Some(cause) if cause.is_transient() => {
            eprintln!("The feed cannot be read now, so trying again: {cause}")
        }
        Some(liana_client::Error::Invalid(reason)) if reason.contains("no longer holds the read view") => {
            eprintln!("A replica has restarted, so the unfinished shards' snapshots begin again")
        }
        _ => return Err(error),
    }
    tokio::time::sleep(RETRY_PAUSE).await;
    Ok(())
}

/// Whether a kill may have cut the output's last line short. A change that was appended to that line would be lost with it.
fn may_end_in_mid_line(stdout: &File, is_resumed: bool) -> std::io::Result<bool> {
    let metadata = stdout.metadata()?;
    // A supervisor may keep one pipe or socket for every run, and nothing shows what was last written to it. So each run leaves a
    // mark for the next in the mode, in a bit that means nothing there.
    if metadata.file_type().is_fifo() || metadata.file_type().is_socket() {
        let mark = || stdout.set_permissions(Permissions::from_mode(metadata.mode() | STICKY_BIT));
        return Ok(metadata.mode() & STICKY_BIT != 0 || mark().is_err() || is_resumed);
    } else if !metadata.is_file() {
        return Ok(is_resumed);
    }
    // A shell opens the file only for writing. If it cannot be read either, an empty line does less harm than a lost one.
    let mut last = [0];
    let read = |end| File::open("/dev/stdout").and_then(|file| file.read_exact_at(&mut last, end));
    Ok(metadata.len().checked_sub(1).map(read).is_some_and(|read| read.is_err() || last != *b"\n"))
}

fn lines_of(events: &[Event]) -> Result<Vec<u8>> {
    let mut lines = Vec::new();
    for event in events {
        serde_json::to_writer(&mut lines, event)?;
        lines.push(b'\n');
    }
    Ok(lines)
}

/// Writes with no buffer that a kill could lose.
fn write_lines(out: &mut File, lines: &[u8]) -> Result<()> {
    match out.write_all(lines) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => bail!(OutputClosed),
        result => result.context("cannot write the changes"),
    }
}

impl Output {
    fn new(checkpoint: Checkpoint, path: Option<PathBuf>, is_resumed: bool) -> Result<Output> {
        let mut out = std::io::stdout().as_fd().try_clone_to_owned()?.into();
        if may_end_in_mid_line(&out, is_resumed).context("cannot write the changes")? {
            write_lines(&mut out, b"\n")?;
        }
        Ok(Output { out, checkpoint, path, saved_at: Instant::now(), has_unsaved_lines: false })
    }

    fn print(&mut self, events: &[Event]) -> Result<()> {
        self.has_unsaved_lines |= !events.is_empty();
        write_lines(&mut self.out, &lines_of(events)?)
    }

    fn save(&mut self) -> Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        if self.out.metadata()?.is_file() {
            self.out.sync_data().context("cannot write the changes")?;
        }
        self.checkpoint.save(path).with_context(|| format!("cannot write {}", path.display()))?;
        self.saved_at = Instant::now();
        self.has_unsaved_lines = false;
        Ok(())
    }
}
