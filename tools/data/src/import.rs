//! `liana import`: loads objects or links from files.
//!
//! Each row replaces the object or link that it names, so running an import again does no harm. An object of another
//! type is replaced only on request: each SQL table numbers its rows from 1, but all objects share one id space, so
//! importing a second table would otherwise overwrite the first. `--id-space` gives each table ids of its own.
//!
//! With `--bulk`, the rows are sorted and ingested instead, by the module `bulk`. That adds all of them or none, and replaces nothing.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_client::{Error, Id, Version};

use crate::bulk::{self, BulkArgs, ConfirmArgs, KeySorter, Sorter};
use crate::cluster::{Cluster, ConditionArgs, Effect, InFlightArgs, KeyRegistry, Loader, Overwrite};
use crate::files::{Columns, Dialect, Lines, NumberedRow, Reader};
use crate::progress::Progress;
use crate::row::{Row, RowType, check_name};

/// A bulk import lists no more invalid rows than this, and then stops reading.
const MAX_INVALID_ROWS: u64 = 100;

/// The arguments of `liana import`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    row_type: RowType,
    /// CSV or JSON lines, gzipped or not; `-` is standard input
    #[arg(value_name = "FILE", required_unless_present = "end_bulk")]
    files: Vec<PathBuf>,
    /// First define the link type, with this inverse (which may be the type itself)
    #[arg(long, value_name = "TYPE", conflicts_with = "objects")]
    inverse: Option<String>,
    /// First define the link type, with no inverse
    #[arg(long, conflicts_with_all = ["objects", "inverse"])]
    no_inverse: bool,
    /// Replace objects of other types that have the same ids. Without this, the first such row stops the import
    #[arg(long, conflicts_with = "links")]
    replace_other_types: bool,
    /// Overwrite nothing: skip each row whose object or link already exists
    #[arg(long, conflicts_with = "replace_other_types")]
    keep_existing: bool,
    /// Skip and list each object that has been written or deleted since the export to JSON lines that the file was made from
    #[arg(long, conflicts_with_all = ["links", "replace_other_types", "keep_existing", "bulk", "id_space"])]
    if_unchanged: bool,
    /// Sort the rows, and have every replica ingest them as tables, which is many times faster. It adds all of them or none,
    /// and only new objects and new lists. The cluster refuses all clients while it ingests
    #[arg(long, conflicts_with_all = ["replace_other_types", "keep_existing"])]
    bulk: bool,
    /// Make the rows of each id1 its whole list, in one step for each list. Lists that the files do not name stay as they are. The
    /// type must have no inverse
    #[arg(long, conflicts_with_all = ["objects", "inverse", "keep_existing", "bulk", "end_bulk"])]
    replace_lists: bool,
    /// With --replace-lists, write at most this many links a second
    #[arg(long, value_name = "N", requires = "replace_lists")]
    rate: Option<NonZeroU64>,
    /// Read no file, and finish or undo a bulk import or a restore that was interrupted
    #[arg(long, group = "RowType", conflicts_with_all = ["files", "bulk", "inverse", "no_inverse"])]
    end_bulk: bool,
    #[command(flatten)]
    sorting: BulkArgs,
    #[command(flatten)]
    confirm: ConfirmArgs,
    #[command(flatten)]
    conditions: ConditionArgs,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    in_flight: InFlightArgs,
    #[command(flatten)]
    columns: Columns,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl Args {
    fn defines_type(&self) -> bool {
        self.inverse.is_some() || self.no_inverse
    }

    /// Takes the row's version, if it is to be checked.
    fn overwrite(&self, version: Option<Version>) -> Overwrite {
        if let Some(version) = version {
            Overwrite::Version(version)
        } else if self.keep_existing {
            Overwrite::Nothing(self.conditions)
        } else if self.replace_other_types {
            Overwrite::Anything
        } else {
            Overwrite::SameType
        }
    }
}

#[derive(Default)]
struct RowCounts {
    new: u64,
    existing: u64,
    changed: u64,
    invalid: u64,
}

/// Imports the files in order. It reports and skips invalid rows, and fails at the end if there were any.
pub fn run(args: Args) -> Result<()> {
    if args.end_bulk {
        return args.connect.run_on_every_shard(async |client| {
            println!("{}", bulk::end_interrupted(&Cluster::new(client).await?).await?);
            Ok(())
        });
    }
    let size = |path: &PathBuf| path.metadata().map_or(0, |file| file.len());
    let progress = Progress::new(args.files.iter().map(size).sum());
    // Every file is opened first, so that a wrong path or column stops the import before it writes anything.
    let open = |path: &PathBuf| {
        Reader::new(Lines::open(path, &progress.bar)?, &args.dialect, args.row_type.is_links(), &args.columns)
    };
    let mut readers = args.files.iter().map(open).collect::<Result<Vec<_>>>()?;
    if args.if_unchanged {
        readers.iter_mut().try_for_each(Reader::require_versions)?;
    }
    if args.bulk {
        return args.connect.run_on_every_shard(async |client| {
            load_in_bulk(&Cluster::for_load(client, &args.connect).await?, readers, &args, &progress).await
        });
    }
    args.connect.run(async |client| {
        let cluster = &Cluster::new(client).await?;
        check_type(cluster, &args).await?;
        let mut registry = None;
        if args.columns.has_hashed_keys() {
            KeyRegistry::prepare(&cluster.client).await?;
            registry = Some(KeyRegistry::new(&cluster.client, args.in_flight.limit()));
        }
        if args.replace_lists {
            return replace_lists(cluster, readers, registry, &args, &progress).await;
        }
        define_type(cluster, &args).await?;
        let mut counts = RowCounts::default();
        for reader in readers {
            announce(&reader, &args, &progress);
            let loader = Loader::new(&cluster.client, args.in_flight);
            let loaded = load(reader, registry.as_mut(), loader, &args, &mut counts, &progress).await;
            loaded.context("the import stopped; it is safe to run it again")?;
        }
        let time = progress.finish();
        let all = HumanCount(counts.new + counts.existing);
        let new = HumanCount(counts.new);
        let others = if args.keep_existing { ", and the others were left as they were" } else { "" };
        println!("Imported {all} {} {time}; {new} of them are new{others}", args.row_type);
        if counts.changed > 0 {
            println!("Skipped {} that have been written or deleted since", HumanCount(counts.changed));
        }
        ensure!(
            counts.invalid == 0,
            "invalid rows were skipped: {}, listed above",
            HumanCount(counts.invalid)
        );
        Ok(())
    })
}

fn announce(reader: &Reader, args: &Args, progress: &Progress) {
    progress.print(format!("Importing {} from {}: {}", args.row_type, reader.name(), reader.describe()));
}

fn undefined(kind: &str) -> String {
    format!("the link type '{kind}' is not defined; to define it, add --inverse TYPE or --no-inverse")
}

/// Fails unless the rows' type can be used as the flags ask. It changes nothing, and needs no admin.
async fn check_type(cluster: &Cluster, args: &Args) -> Result<()> {
    let kind = args.row_type.kind();
    check_name(kind)?;
    if args.row_type.is_links() {
        let defined = cluster.link_type(kind).await?;
        ensure!(defined.is_some() || args.defines_type(), undefined(kind));
        let has_inverse = defined.is_some_and(|it| it.inverse.is_some());
        ensure!(!(args.replace_lists && has_inverse), "--replace-lists needs a link type without an inverse");
    }
    Ok(())
}

/// A link type is defined only on request, because its inverse cannot be changed afterwards.
async fn define_type(cluster: &Cluster, args: &Args) -> Result<()> {
    if args.defines_type() {
        cluster.client.define(args.row_type.kind(), args.inverse.as_deref()).await?;
    }
    Ok(())
}

async fn load(
    mut reader: Reader<'_>,
    mut registry: Option<&mut KeyRegistry>,
    mut loader: Loader<(u64, Id)>,
    args: &Args,
    counts: &mut RowCounts,
    progress: &Progress,
) -> Result<()> {
    let name = reader.name().to_owned();
    let mut count = |((line, id), outcome)| {
        match outcome {
            Ok(Effect::Added) => counts.new += 1,
            Ok(Effect::Skipped) if args.if_unchanged => {
                counts.changed += 1;
                progress.bar.suspend(|| {
                    println!("Written or deleted since, and left alone: object {id} ({name}:{line})")
                });
            }
            Ok(Effect::Replaced | Effect::Skipped) => counts.existing += 1,
            Err(Error::Invalid(reason)) => {
                counts.invalid += 1;
                progress.print(format!("{name}:{line}: {reason}"));
            }
            Err(Error::Conflict(reason)) => bail!(
                "{name}:{line}: this row's id is taken, and {reason}. Objects of all types share one set of ids, so \
                 give each table ids of its own, with --id-space; or add --replace-other-types"
            ),
            Err(error) => return Err(error).context(format!("{name}:{line}")),
        }
        progress.add_rows(1);
        Ok(())
    };
    let mut claimed = VecDeque::new();
    let end = loop {
        match next_row(&mut reader, registry.as_deref_mut(), &mut claimed).await? {
            Ok(Some((line, Ok(row)))) => {
                while let Some(outcome) = loader.wait_if_full().await {
                    count(outcome)?;
                }
                let (Row::Object { id, .. } | Row::Link { id1: id, .. }) = row;
                loader.push(args.row_type.kind().into(), row, args.overwrite(reader.version()), (line, id));
            }
            Ok(Some((line, Err(reason)))) => count(((line, 0), Err(Error::Invalid(reason))))?,
            end => break end,
        }
    };
    // Even if the rest of the file cannot be read, the rows before that are saved or reported.
    while let Some(outcome) = loader.next().await {
        count(outcome)?;
    }
    end.map(drop)
}

/// As [`Reader::next`], whose result is the inner one. With a registry, `claimed` keeps the rows that have been read ahead.
async fn next_row(
    reader: &mut Reader<'_>,
    registry: Option<&mut KeyRegistry>,
    claimed: &mut VecDeque<Result<Option<NumberedRow>>>,
) -> Result<Result<Option<NumberedRow>>> {
    if let Some(registry) = registry.filter(|_| claimed.is_empty()) {
        *claimed = read_and_claim(reader, registry).await?;
    }
    Ok(claimed.pop_front().unwrap_or_else(|| reader.next()))
}

async fn replace_lists(
    cluster: &Cluster,
    readers: Vec<Reader<'_>>,
    mut registry: Option<KeyRegistry>,
    args: &Args,
    progress: &Progress,
) -> Result<()> {
    let kind = args.row_type.kind();
    let types = BTreeMap::from([(kind.to_owned(), None)]);
    let mut sorter = Sorter::new(1, &types, &args.sorting)?;
    sorter.default_time = cluster.link_time().await?;
    for mut reader in readers {
        announce(&reader, args, progress);
        let mut claimed = VecDeque::new();
        while let Some((line, row)) =
            next_row(&mut reader, registry.as_mut(), &mut claimed).await?.context("nothing was imported")?
        {
            match row.and_then(|row| sorter.check(kind, row)) {
                Ok(row) => sorter.put(row)?,
                Err(reason) => bail!("nothing was imported: {}:{line}: {reason}", reader.name()),
            }
            progress.add_rows(1);
        }
    }
    define_type(cluster, args).await?;
    let replaced =
        bulk::replace_lists(&cluster.client, kind, sorter.finish()?, (args.in_flight, args.rate), progress)
            .await?;
    println!("Replaced {} lists of {kind} {}", HumanCount(replaced.lists), progress.finish());
    ensure!(
        replaced.refused == 0,
        "lists were left as they were: {}, listed above",
        HumanCount(replaced.refused)
    );
    Ok(())
}

/// Returns the next results of [`Reader::next`], once their keys have their ids. A row whose key cannot have its id is invalid.
async fn read_and_claim(
    reader: &mut Reader<'_>,
    registry: &mut KeyRegistry,
) -> Result<VecDeque<Result<Option<NumberedRow>>>> {
    let (mut rows, mut keys, mut bytes) = (VecDeque::new(), Vec::new(), 0);
    while !KeyRegistry::is_full_round(rows.len(), bytes) && matches!(rows.back(), None | Some(Ok(Some(_)))) {
        let next = reader.next();
        if let Ok(Some((_, Ok(row)))) = &next {
            bytes += row.data().len();
            keys.extend(reader.hashed_keys().iter().map(|key| (rows.len(), key.clone())));
        }
        rows.push_back(next);
    }
    let collisions = registry.claim(keys.iter().map(|(_, key)| key)).await?;
    for (index, key) in &keys {
        if let (Some(reason), Ok(Some((_, row)))) = (collisions.get(key), &mut rows[*index]) {
            *row = Err(reason.clone());
        }
    }
    Ok(rows)
}

async fn load_in_bulk(
    cluster: &Cluster,
    readers: Vec<Reader<'_>>,
    args: &Args,
    progress: &Progress,
) -> Result<()> {
    let mut link_types = link_types_to_load(cluster, args).await?;
    if bulk::check_cluster(cluster).await?.is_none() {
        args.confirm.check_nodes(cluster, &args.connect).await.context("nothing was loaded")?;
    }
    let (mut sorting, mut keys) = (args.sorting.clone(), None);
    if args.columns.has_hashed_keys() {
        // A closed cluster cannot say which keys it has.
        bulk::finish_interrupted(cluster).await?;
        KeyRegistry::prepare(&cluster.client).await?;
        link_types.insert(KeyRegistry::LINK_TYPE.into(), None);
        sorting.sort_memory = sorting.sort_memory.div_ceil(2);
        keys = Some(KeySorter::new(cluster.shards.end, &sorting)?);
    }
    let mut sorter = Sorter::new(cluster.shards.end, &link_types, &sorting)?;
    sorter.default_time = cluster.link_time().await?;
    let rows = sort(readers, &mut sorter, keys.as_mut(), args, progress).context("nothing was imported")?;
    if let Some(keys) = keys {
        progress.print("Checking the keys against those that the cluster has");
        keys.add_records(cluster, &mut sorter).await.context("nothing was imported")?;
    }
    let sorted = sorter.finish().context("nothing was imported")?;
    progress.bar.finish_and_clear();
    let confirm = async |load| args.confirm.confirm_close(load, cluster, &args.connect).await;
    let check = async || args.confirm.check_nodes(cluster, &args.connect).await;
    bulk::load(cluster, sorted, (args.in_flight, &args.connect), check, confirm).await?;
    println!("Imported {} {} {}", HumanCount(rows), args.row_type, progress.finish());
    Ok(())
}

/// The rows' link type and its inverse, each with the other. Neither is defined until all rows have proved valid.
async fn link_types_to_load(cluster: &Cluster, args: &Args) -> Result<BTreeMap<String, Option<String>>> {
    let kind = args.row_type.kind();
    [kind].into_iter().chain(args.inverse.as_deref()).try_for_each(check_name)?;
    if !args.row_type.is_links() {
        return Ok(BTreeMap::new());
    }
    let defined = cluster.link_types().await?;
    let inverse = if args.defines_type() {
        args.inverse.clone()
    } else {
        defined.iter().find(|it| it.name == kind).with_context(|| undefined(kind))?.inverse.clone()
    };
    let mut types = BTreeMap::from([(kind.to_owned(), inverse.clone())]);
    types.extend(inverse.map(|inverse| (inverse, Some(kind.to_owned()))));
    bulk::check_link_types(&defined, &types)?;
    Ok(types)
}

/// Returns the number of rows, if all are valid.
fn sort(
    readers: Vec<Reader<'_>>,
    sorter: &mut Sorter,
    mut keys: Option<&mut KeySorter>,
    args: &Args,
    progress: &Progress,
) -> Result<u64> {
    let (kind, mut rows, mut invalid) = (args.row_type.kind(), 0, 0);
    for mut reader in readers {
        announce(&reader, args, progress);
        while let Some((line, row)) = reader.next()? {
            match row.and_then(|row| sorter.check(kind, row)) {
                Ok(row) if invalid == 0 => {
                    sorter.put(row)?;
                    if let Some(keys) = &mut keys {
                        reader.hashed_keys().iter().try_for_each(|key| keys.put(key))?;
                    }
                }
                Ok(_) => {}
                Err(reason) => {
                    progress.print(format!("{}:{line}: {reason}", reader.name()));
                    invalid += 1;
                    ensure!(
                        invalid < MAX_INVALID_ROWS,
                        "there are at least {invalid} invalid rows, listed above"
                    );
                }
            }
            rows += 1;
            progress.add_rows(1);
        }
    }
    ensure!(invalid == 0, "there are invalid rows: {invalid}, listed above");
    Ok(rows)
}
