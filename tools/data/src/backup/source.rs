//! Turns a place and a time into one ordinary backup in a folder, all of which has been checked, for a restore to load.

use std::collections::HashSet;
use std::fs::File;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use liana_model::feed_row::Mark;

use super::archive::{self, Full, damaged};
use super::boundary::Boundary;
use super::coverage::{Coverage, Latest, Reach};
use super::folder::{BackupFolder, Manifest, SavedRows};
use super::guesses::{Guesses, InexactArgs};
use super::history::History;
use super::moment::Moment;
use super::place::Place;
use super::records::What;
use super::scratch::Scratch;
use super::time::Time;
use crate::bulk::BulkArgs;
use crate::files::{OutputFile, json};
use crate::progress::Progress;
use crate::row::Row;

const DAMAGED: &str = "nothing was written, since the backup is damaged or partial";
const POISON: &str = "nothing panics while holding it";
/// How many moments are tried on each side of an inexact one.
const SEARCH_STEPS: usize = 8;

pub struct Source {
    pub folder: BackupFolder,
    pub manifest: Manifest,
    /// Holds `folder`, unless that is the place itself.
    pub temporary: Option<Scratch>,
}

impl Source {
    /// With no time, it takes the latest.
    pub fn open(place: &Place, until: Option<Time>, inexact: InexactArgs, room: &BulkArgs) -> Result<Source> {
        eprintln!("Checking the backup in {place}");
        match place {
            Place::Folder(path) if !archive::is_archive(place) => {
                let folder = BackupFolder(path.clone());
                let manifest = folder.verify(&Progress::new(folder.bytes()).bar).context(DAMAGED)?;
                ensure!(
                    manifest.base.is_none(),
                    "this is a piece of a continuous backup; name its whole place"
                );
                ensure!(
                    until.is_none(),
                    "the time is not covered, since only a continuous backup covers any"
                );
                Ok(Source { folder, manifest, temporary: None })
            }
            _ => super::runtime()?
                .block_on(Source::download(place, until, inexact, room))
                .context("nothing was written"),
        }
    }

    async fn download(
        place: &Place,
        until: Option<Time>,
        inexact: InexactArgs,
        room: &BulkArgs,
    ) -> Result<Source> {
        let (store, temporary) = (place.open()?, Scratch::new(room.sort_dir.as_deref())?);
        let folder = BackupFolder(temporary.path().into());
        let coverage = Coverage::read(&store).await?;
        let wanted = match until {
            Some(time) => Latest::Moment(time),
            None => coverage.latest()?,
        };
        let manifest = match wanted {
            Latest::Single(full) => {
                full.download(|shard| Ok(File::create(folder.rows_path(shard))?)).await.map_err(damaged)?;
                full.manifest.clone()
            }
            Latest::Moment(time) => {
                let download = async |full: &Full, reach: &Reach| {
                    History::download(full, reach, time, &folder.0).await.map_err(damaged)
                };
                let mut history = match until {
                    Some(_) => coverage.read_covering(time, download).await?,
                    None => coverage.read_latest(time, download).await?,
                };
                history.memory = u64::from(room.sort_memory) << 20;
                eprintln!("Replaying the changes from {} until {time}", history.base.from);
                let (manifest, guesses) = bring_forward(&history, time)?;
                let mut remedy = String::new();
                if let Some(span) = guesses.span.filter(|_| !inexact.allows_guesses()) {
                    eprintln!(
                        "This moment cannot be restored exactly; looking for the nearest ones that can"
                    );
                    remedy = name_exact_moments(&coverage, time, span, &history).await?;
                }
                inexact.check(&guesses, time, &remedy)?;
                manifest
            }
        };
        // A backup that runs on after a cluster has given up its data saves the emptied cluster.
        if let Some(earlier) = coverage.before_last_gap().filter(|_| until.is_none()) {
            ensure!(manifest.objects + manifest.links > 0, "the latest state is empty, and {earlier}");
            eprintln!("warning: {earlier}");
        }
        Ok(Source { folder, manifest, temporary: Some(temporary) })
    }
}

/// Takes an inexact time, with the span of its guesses. Each moment that it names has been replayed just as a restore would.
async fn name_exact_moments(
    coverage: &Coverage,
    time: Time,
    span: (Time, Time),
    inexact: &History,
) -> Result<String> {
    let covered = coverage.times();
    let earlier = |time: Time, (after, _): (Time, Time)| {
        let wanted = after.min(Time(time.0 - 1));
        covered.iter().rfind(|times| *times.start() <= wanted).map(|times| wanted.min(*times.end()))
    };
    // A full backup has the exact TTLs, and has finished the purges.
    let later = |time: Time, (_, until): (Time, Time)| {
        let starts = coverage.backups.iter().map(|backup| *backup.reach.times.start());
        let candidates = starts.chain([until.max(time).plus_millis(1)]).filter(|&it| it > time);
        candidates.filter(|it| covered.iter().any(|times| times.contains(it))).min()
    };
    let search = async |next: &dyn Fn(Time, (Time, Time)) -> Option<Time>| {
        let (mut time, mut span) = (time, span);
        for _ in 0..SEARCH_STEPS {
            let Some(candidate) = next(time, span) else { break };
            match guesses_at(coverage, candidate, inexact).await?.span {
                Some(new) => (time, span) = (candidate, new),
                None => return anyhow::Ok(Some(candidate)),
            }
        }
        Ok(None)
    };
    let mut exact = Vec::from_iter([search(&earlier).await?, search(&later).await?].into_iter().flatten());
    exact.sort_by_key(|it| it.0.abs_diff(time.0));
    Ok(match exact[..] {
        [] => "No exact moment was found near it. Take a new backup".into(),
        [only] => format!("The nearest exact moment is --until {only}. Restore that"),
        [nearest, other, ..] => {
            format!(
                "The nearest exact moment is --until {nearest}, and on the other side {other}. Restore one of those"
            )
        }
    })
}

/// It works in the folder of another history, and with as much memory.
async fn guesses_at(coverage: &Coverage, time: Time, other: &History) -> Result<Guesses> {
    let folder = tempfile::tempdir_in(&other.folder.0)?;
    let download = async |full: &Full, reach: &Reach| {
        History::download(full, reach, time, folder.path()).await.map_err(damaged)
    };
    let mut history = coverage.read_covering(time, download).await?;
    history.memory = other.memory;
    Ok(bring_forward(&history, time)?.1)
}

/// Replaces the full backup's files of rows with those of the moment.
fn bring_forward(history: &History, time: Time) -> Result<(Manifest, Guesses)> {
    let guesses = Mutex::new(Guesses::default());
    let boundary = Boundary::latest(history, time)?;
    let moment = Moment::new(history, &boundary)?;
    let later_types = Mutex::new(types_defined_after(history, time)?);
    let has_later_types = !later_types.lock().expect(POISON).is_empty();
    let rewrite = |shard| {
        if moment.is_unchanged(shard) {
            return Ok(history.base.rows[usize::from(shard)]);
        }
        let (mut output, mut saved) =
            (OutputFile::create(&history.folder.rows_path(shard))?, SavedRows::default());
        let mut used_types = HashSet::new();
        history.for_each_slice(shard, |slice| {
            let guessed = moment.rows(slice, |kind, row| {
                saved.count(&row);
                if has_later_types && matches!(row, Row::Link { .. }) && !used_types.contains(kind) {
                    used_types.insert(kind.to_owned());
                }
                Ok(json::write_typed(&mut output, kind, &row)?)
            })?;
            let mut guesses = guesses.lock().expect(POISON);
            guessed.into_iter().for_each(|guess| guesses.add(guess, &history.catalog));
            Ok(())
        })?;
        OutputFile::finish(output)?;
        // Skew between clocks can date a link before its type.
        let is_unused = |pair: &[String; 2]| !pair.iter().any(|name| used_types.contains(name));
        later_types.lock().expect(POISON).retain(is_unused);
        Ok(saved)
    };
    let rows = history.for_each_shard(rewrite)?;
    let mut link_types = history.manifest.link_types.clone();
    link_types
        .extend(history.catalog.names().map(|(_, name, inverse)| (name.into(), inverse.map(Into::into))));
    later_types.into_inner().expect(POISON).iter().flatten().for_each(|name| _ = link_types.remove(name));
    let (began, last_id) = (time.0 / 1_000_000, history.last_id);
    let manifest = Manifest { began, link_types, last_id, base: None, ..history.manifest.clone() };
    Ok((manifest.with_rows(&rows), guesses.into_inner().expect(POISON)))
}

/// Each type with its inverse, or with itself if it has none.
fn types_defined_after(history: &History, time: Time) -> Result<Vec<[String; 2]>> {
    let mut types = Vec::new();
    history.events(history.manifest.shards, |event| {
        if let What::Mark(Mark::Defined(name, inverse)) = event.what
            && event.made > time
        {
            types.push([inverse.unwrap_or_else(|| name.clone()), name]);
        }
        Ok(())
    })?;
    Ok(types)
}
