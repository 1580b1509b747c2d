//! `liana import`: loads objects or links from files.
//!
//! Each row replaces the object or link that it names, so running an import again does no harm. An object of another
//! type is replaced only on request: each SQL table numbers its rows from 1, but all objects share one id space, so
//! importing a second table would otherwise overwrite the first. `--id-space` gives each table ids of its own.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_client::{Client, Error, item};

use crate::cluster::{Cluster, ConditionArgs, InFlightArgs, Loader, Overwrite};
use crate::files::{Columns, Dialect, Lines, Reader};
use crate::progress::Progress;
use crate::row::RowType;

/// The arguments of `liana import`.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    row_type: RowType,
    /// CSV or JSON lines, gzipped or not; `-` is standard input
    #[arg(value_name = "FILE", required = true)]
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
    fn overwrite(&self) -> Overwrite {
        if self.keep_existing {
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
    invalid: u64,
}

/// Imports the files in order. It reports and skips invalid rows, and fails at the end if there were any.
pub fn run(args: Args) -> Result<()> {
    let size = |path: &PathBuf| path.metadata().map_or(0, |file| file.len());
    let progress = Progress::new(args.files.iter().map(size).sum());
    // Every file is opened first, so that a wrong path or column stops the import before it writes anything.
    let open = |path: &PathBuf| {
        Reader::new(Lines::open(path, &progress.bar)?, &args.dialect, args.row_type.is_links(), &args.columns)
    };
    let readers = args.files.iter().map(open).collect::<Result<Vec<_>>>()?;
    args.connect.run(async |client| {
        let cluster = &Cluster::new(client).await?;
        prepare_type(&cluster.client, &args).await?;
        let mut counts = RowCounts::default();
        for reader in readers {
            progress.print(format!(
                "Importing {} from {}: {}",
                args.row_type,
                reader.name(),
                reader.describe()
            ));
            let loader = Loader::new(&cluster.client, args.in_flight).overwriting(args.overwrite());
            let loaded = load(reader, loader, &args, &mut counts, &progress).await;
            loaded.context("the import stopped; it is safe to run it again")?;
        }
        let time = progress.finish();
        let all = HumanCount(counts.new + counts.existing);
        let new = HumanCount(counts.new);
        let others = if args.keep_existing { ", and the others were left as they were" } else { "" };
        println!("Imported {all} {} {time}; {new} of them are new{others}", args.row_type);
        ensure!(
            counts.invalid == 0,
            "invalid rows were skipped: {}, listed above",
            HumanCount(counts.invalid)
        );
        Ok(())
    })
}

/// A link type is defined only on request, because its inverse cannot be changed afterwards.
async fn prepare_type(client: &Client, args: &Args) -> Result<()> {
    let kind = args.row_type.kind();
    let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    ensure!(
        (1..=64).contains(&kind.len()) && kind.bytes().all(allowed),
        "a type's name must have 1 to 64 characters from a-z, 0-9, _ and -"
    );
    if args.inverse.is_some() || args.no_inverse {
        client.define(kind, args.inverse.as_deref()).await?;
    } else if args.row_type.is_links()
        && matches!(client.read(item::count(0, kind)).await, Err(Error::Invalid(_)))
    {
        bail!("the link type '{kind}' is not defined; to define it, add --inverse TYPE or --no-inverse");
    }
    Ok(())
}

async fn load(
    mut reader: Reader<'_>,
    mut loader: Loader<u64>,
    args: &Args,
    counts: &mut RowCounts,
    progress: &Progress,
) -> Result<()> {
    let name = reader.name().to_owned();
    let mut count = |(line, outcome)| {
        match outcome {
            Ok(true) => counts.new += 1,
            Ok(false) => counts.existing += 1,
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
    let end = loop {
        match reader.next() {
            Ok(Some((line, Ok(row)))) => {
                while let Some(outcome) = loader.wait_if_full().await {
                    count(outcome)?;
                }
                loader.push(args.row_type.kind().into(), row, line);
            }
            Ok(Some((line, Err(reason)))) => count((line, Err(Error::Invalid(reason))))?,
            end => break end,
        }
    };
    // Even if the rest of the file cannot be read, the rows before that are saved or reported.
    while let Some(outcome) = loader.next().await {
        count(outcome)?;
    }
    end.map(drop)
}
