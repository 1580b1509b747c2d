//! `liana import`. Each row replaces what it names, so a second run does no harm. An object of another type
//! is replaced only on request: SQL tables each number their rows from 1, while all objects share one set of ids.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use liana_admin::ConnectArgs;
use liana_client::{Client, Error, item};

use crate::cluster::{Cluster, InFlight, Loader};
use crate::files::{Columns, Dialect, Lines, Reader};
use crate::progress::Progress;
use crate::row::Subject;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    subject: Subject,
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
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    in_flight: InFlight,
    #[command(flatten)]
    columns: Columns,
    #[command(flatten)]
    connect: ConnectArgs,
}

#[derive(Default)]
struct Tally {
    new: u64,
    replaced: u64,
    bad: u64,
}

pub fn run(args: Args) -> Result<()> {
    let size = |path: &PathBuf| path.metadata().map_or(0, |file| file.len());
    let progress = Progress::new(args.files.iter().map(size).sum());
    // All are opened first, so that a wrong name or column stops the import before it writes anything.
    let open = |path: &PathBuf| {
        Reader::new(Lines::open(path, &progress.bar)?, &args.dialect, args.subject.is_links(), &args.columns)
    };
    let readers = args.files.iter().map(open).collect::<Result<Vec<_>>>()?;
    args.connect.run(async |client| {
        let cluster = &Cluster::new(client).await?;
        prepare_type(&cluster.client, &args).await?;
        let mut tally = Tally::default();
        for reader in readers {
            progress.warn(format!(
                "Importing {} from {}: {}",
                args.subject,
                reader.name(),
                reader.describe()
            ));
            let loader =
                Loader::new(&cluster.client, args.in_flight).keeping_types(!args.replace_other_types);
            let loaded = load(reader, loader, &args, &mut tally, &progress).await;
            loaded.context("the import stopped, and can be run again")?;
        }
        let (time, Tally { new, replaced, bad }) = (progress.finish(), tally);
        let (all, new) = (HumanCount(new + replaced), HumanCount(new));
        println!("Imported {all} {} {time}; {new} of them are new", args.subject);
        ensure!(bad == 0, "bad rows were left out: {}, listed above", HumanCount(bad));
        Ok(())
    })
}

/// A link type is never defined unasked, since its inverse cannot be changed afterwards.
async fn prepare_type(client: &Client, args: &Args) -> Result<()> {
    let kind = args.subject.kind();
    let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    ensure!((1..=64).contains(&kind.len()) && kind.bytes().all(allowed), "a type is 1 to 64 of a-z 0-9 _ -");
    if args.inverse.is_some() || args.no_inverse {
        client.define(kind, args.inverse.as_deref()).await?;
    } else if args.subject.is_links()
        && matches!(client.read(item::count(0, kind)).await, Err(Error::Invalid(_)))
    {
        bail!("the link type '{kind}' is not defined; to define it, give --inverse TYPE or --no-inverse");
    }
    Ok(())
}

async fn load(
    mut reader: Reader<'_>,
    mut loader: Loader<u64>,
    args: &Args,
    tally: &mut Tally,
    progress: &Progress,
) -> Result<()> {
    let name = reader.name().to_owned();
    let mut count = |(line, outcome)| {
        match outcome {
            Ok(true) => tally.new += 1,
            Ok(false) => tally.replaced += 1,
            Err(Error::Invalid(reason)) => {
                tally.bad += 1;
                progress.warn(format!("{name}:{line}: {reason}"));
            }
            Err(Error::Conflict(reason)) => bail!(
                "{name}:{line}: this row's id is taken, and {reason}. Objects of all types share one set of ids, so \
                 give each table ids of its own, such as by adding an offset; or give --replace-other-types"
            ),
            Err(error) => return Err(error).context(format!("{name}:{line}")),
        }
        progress.add_rows(1);
        Ok(())
    };
    let end = loop {
        match reader.next() {
            Ok(Some((line, Ok(row)))) => {
                while let Some(outcome) = loader.make_room().await {
                    count(outcome)?;
                }
                loader.push(args.subject.kind().into(), row, line);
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
