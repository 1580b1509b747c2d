//! Says what a place can restore, from [the files that are there](super::inventory).
//!
//! A restore, an undo, `--verify`, retention, the schedule of full backups and all that a running backup reports go by
//! [`Coverage::of`], so none of them can believe in a time that another would refuse.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};

use super::archive::{Damaged, Full, damaged};
use super::inventory::{Findings, Inventory};
use super::leaps::{Run, SMALLEST_FALL};
use super::place::{Store, is_outage};
use super::segment::Header;
use super::time::{Time, merged};

pub struct Coverage {
    /// Oldest first.
    pub backups: Vec<Backup>,
    /// The folders of the complete backups whose manifests cannot be used, each with the reason.
    pub unreadable: Vec<(String, String)>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    All,
    /// Only back to the newest backup with this many parts that can be restored, which saves listing the older changes.
    Newest(usize),
}

/// A full backup with the changes after it.
pub struct Backup {
    pub full: Arc<Full>,
    pub reach: Reach,
    /// What is wrong with its files of rows.
    pub damage: Option<String>,
}

/// How far the changes after a full backup reach.
pub struct Reach {
    /// The times to which it can be restored. It is empty if there is none yet.
    pub times: RangeInclusive<Time>,
    /// For each part, the last segment before the next gap or hole.
    pub ends: Vec<Header>,
    /// No gap or hole has followed.
    pub is_current: bool,
    /// The reach might be longer but for this.
    pub damage: Option<String>,
    /// What the clock of the first part's machine showed once the last segment had been written.
    written: Option<Time>,
}

pub enum Latest {
    Single(Arc<Full>),
    Moment(Time),
}

impl Coverage {
    pub async fn of(inventory: &mut Inventory, scope: Scope) -> Result<Coverage> {
        let mut coverage = Coverage { backups: Vec::new(), unreadable: Vec::new() };
        for (folder, full) in inventory.fulls().await?.into_iter().rev() {
            let Ok(full) = full.map_err(|why| coverage.unreadable.push((folder, why))) else { continue };
            // After a rollback, the program of format 11 goes on with the same chains, and deletes the records of their ends.
            let parts = full.chains().len();
            let newest =
                coverage.backups.iter().find(|it| it.reach.ends.len() == parts).map_or(&full, |it| &it.full);
            let has_ends =
                [&full, newest].iter().all(|it| it.manifest.base.as_ref().is_some_and(|base| base.has_ends));
            let mut backup = Backup {
                reach: Reach::of(&full, has_ends, inventory).await?,
                damage: inventory.damage_of(&full),
                full,
            };
            // Retention withdraws a backup before it deletes any of its files.
            if backup.any_damage().is_some() && backup.full.is_withdrawn().await? {
                continue;
            }
            let later = coverage.backups.iter().filter(|later| later.follows(&backup));
            let settled = backup.reach.ends.iter().map(|end| end.delivered);
            if let Some(time) = later.map(|later| later.full.manifest.start()).chain(settled).min() {
                backup.drop_leap_over(time, inventory).await?;
            }
            if !backup.reach.times.is_empty() {
                for later in coverage.backups.iter_mut().filter(|later| later.follows(&backup)) {
                    later.drop_times_before_return_to(*backup.reach.times.end(), inventory).await?;
                }
            }
            let is_enough = scope == Scope::Newest(backup.reach.ends.len()) && backup.last().is_some();
            coverage.backups.push(backup);
            if is_enough {
                break;
            }
        }
        coverage.backups.reverse();
        Ok(coverage)
    }

    /// What a user may ask for. Only here do the clocks of this machine and of the backup's count, and only to refuse the times
    /// that a server's clock has shown too early. They never change [the latest](Coverage::latest).
    pub async fn until_now(inventory: &mut Inventory) -> Result<Coverage> {
        let (mut coverage, now) = (Coverage::of(inventory, Scope::All).await?, Time::now());
        let present = coverage.newest().map_or(now, |(_, last)| last.max(now));
        // By the last segment. A full backup that was taken after a leap shares that with the one that shows the leap.
        let mut leaps = coverage.drop_times_around_falls().await?;
        for backup in &mut coverage.backups {
            let last_segment = backup.reach.ends.first().map(|end| end.checksum);
            for time in backup.reach.written.into_iter().chain([now]) {
                if let Some(leap) = backup.drop_leap_over(time, inventory).await? {
                    leaps.entry(last_segment).and_modify(|it| *it = leap.min(*it)).or_insert(leap);
                }
            }
            backup.reach.end_by(leaps.get(&last_segment).copied().unwrap_or(present));
        }
        Ok(coverage)
    }

    /// A clock that has fallen may have been ahead for any length of time, or be behind from then on, and both in several steps. Drops
    /// the times for which it was behind. Returns the last right time of each run that has ended ahead, by the last segment.
    async fn drop_times_around_falls(&mut self) -> Result<HashMap<Option<u64>, Time>> {
        let fall_after = |backup: &Backup| {
            let later = self.backups.iter().filter(|later| later.follows(backup));
            later
                .map(|later| backup.reach.times.end().since(later.full.manifest.start()))
                .max()
                .unwrap_or_default()
        };
        let (mut leaps, mut runs, mut searched) = (HashMap::new(), Vec::new(), HashSet::new());
        if self.backups.iter().all(|backup| fall_after(backup).is_zero()) {
            return Ok(leaps);
        }
        // The oldest backup of a run has all of its segments.
        for backup in &self.backups {
            if let Some(end) = backup.reach.ends.first().filter(|end| searched.insert(end.checksum)) {
                let (chain, start) = backup.full.chains().remove(0);
                runs.extend(
                    Run::read(chain, start, end.number).await?.map(|run| (backup, end.checksum, run)),
                );
            }
        }
        let (mut right, mut returns) = (None, HashMap::new());
        for &(backup, last_segment, ref run) in &runs {
            let later = runs.iter().filter(|(later, ..)| later.follows(backup));
            let falls = later.filter_map(|(.., later)| run.last.lead_over(later.first));
            let fall = falls.filter(|&fall| fall >= SMALLEST_FALL).fold(fall_after(backup), Duration::max);
            right = if fall.is_zero() { None } else { run.last_before_leap(fall, right).await? };
            leaps.extend(right.map(|reading| (Some(last_segment), reading.time)));

            let readings = runs.iter().flat_map(|(.., other)| [other.first, other.last]);
            let mut of_same_boot = readings.filter(|other| other.lead_over(run.first).is_some());
            if let Some(outermost) = of_same_boot.next().zip(of_same_boot.next_back()) {
                returns
                    .extend(run.end_of_lag_behind(outermost.into()).await?.map(|time| (last_segment, time)));
            }
        }
        for Backup { reach, .. } in &mut self.backups {
            if let Some(&time) = reach.ends.first().and_then(|end| returns.get(&end.checksum)) {
                reach.times = time.max(*reach.times.start())..=*reach.times.end();
            }
        }
        Ok(leaps)
    }

    pub async fn read(store: &Store) -> Result<Coverage> {
        Coverage::until_now(&mut Inventory::new(store, Findings::default())).await
    }

    /// The times that can be restored.
    pub fn times(&self) -> Vec<RangeInclusive<Time>> {
        let intact = self.backups.iter().filter(|backup| backup.damage.is_none());
        merged(intact.map(|backup| backup.reach.times.clone()).collect())
    }

    /// The backups that may have something which every later one lacks.
    fn unsurpassed(&self) -> impl Iterator<Item = &Backup> {
        let restorable = || self.backups.iter().filter(|backup| backup.last().is_some());
        self.backups.iter().filter(move |backup| !restorable().any(|later| later.follows(backup)))
    }

    /// The backup that has the latest state, and the time of that state. Times decide only between backups that were written
    /// side by side, since the cluster's clock may have gone back between the others.
    pub fn newest(&self) -> Option<(&Backup, Time)> {
        let candidates = self.unsurpassed().filter_map(|backup| Some((backup, backup.last()?)));
        candidates.max_by_key(|&(_, last)| last)
    }

    /// The newest backup with this many parts that can be restored.
    pub fn newest_of(&self, parts: usize) -> Option<&Backup> {
        self.backups.iter().rfind(|backup| backup.reach.ends.len() == parts && backup.last().is_some())
    }

    /// Damage but for which a later state might be restored.
    pub fn hiding_damage(&self) -> Option<&String> {
        let (folder, last) = self.newest().map(|(backup, last)| (&backup.full.folder, last)).unzip();
        let unreadable = self.unreadable.iter().find(|(other, _)| Some(other) > folder).map(|(_, why)| why);
        unreadable.or_else(|| {
            self.unsurpassed().find_map(|backup| {
                let of_rows =
                    backup.damage.as_ref().filter(|_| last.is_none() || backup.last_if_intact() > last);
                of_rows.or(backup.reach.damage.as_ref())
            })
        })
    }

    /// What can be restored from before the newest backup's run, such as from before a recovery, in words.
    pub fn before_last_gap(&self) -> Option<String> {
        let (newest, _) = self.newest()?;
        let is_earlier = |backup: &&Backup| !backup.reach.times.is_empty() && newest.follows(backup);
        let end = self.backups.iter().rfind(is_earlier)?.reach.times.end();
        Some(format!(
            "the backup has a gap, as after a recovery; the state before it is that of --until {end}"
        ))
    }

    /// What a restore takes if it is given no time.
    pub fn latest(&self) -> Result<Latest> {
        if let Some(why) = self.hiding_damage() {
            return Err(damaged(anyhow!("{why}, so the latest time is unknown; {}", self.in_words())));
        }
        let (backup, last) = self.newest().context("there is no complete backup").map_err(damaged)?;
        if backup.full.manifest.base.is_none() {
            return Ok(Latest::Single(backup.full.clone()));
        }
        if !backup.reach.is_current {
            eprintln!("warning: the backup has a gap after {last}, and nothing later can be restored");
        }
        Ok(Latest::Moment(last))
    }

    /// Calls `read` on each full backup that can be restored to `time`, until one is not damaged.
    pub async fn read_covering<T>(
        &self,
        time: Time,
        read: impl AsyncFn(&Full, &Reach) -> Result<T>,
    ) -> Result<T> {
        let covering: Vec<_> = self.backups.iter().filter(|it| it.reach.times.contains(&time)).collect();
        if !covering.is_empty() {
            return self.read_any(covering, read).await;
        }
        let before = self.backups.iter().rfind(|backup| *backup.reach.times.start() <= time);
        let refusal = format!("{time} is not covered; {}", self.in_words());
        match before.and_then(|it| it.reach.damage.as_ref()).or(self.unreadable.first().map(|(_, why)| why)) {
            Some(why) => Err(damaged(anyhow!("{why}, and {refusal}"))),
            None => bail!(refusal),
        }
    }

    /// The same for the time that [`Coverage::latest`] has given.
    pub async fn read_latest<T>(
        &self,
        time: Time,
        read: impl AsyncFn(&Full, &Reach) -> Result<T>,
    ) -> Result<T> {
        let ends_then =
            |backup: &&Backup| !backup.reach.ends.is_empty() && backup.last_if_intact() == Some(time);
        self.read_any(self.backups.iter().filter(ends_then).collect(), read).await
    }

    /// Prefers the backups that lead to the latest state, which an undo needs, and then the newest.
    async fn read_any<T>(
        &self,
        mut backups: Vec<&Backup>,
        read: impl AsyncFn(&Full, &Reach) -> Result<T>,
    ) -> Result<T> {
        let continuous = self.unsurpassed().filter(|backup| !backup.reach.ends.is_empty());
        let latest = continuous.filter_map(Backup::last).max();
        backups.sort_by_key(|backup| backup.last_if_intact() == latest);
        loop {
            let Backup { full, reach, .. } = backups.pop().expect("there is one to try");
            match read(full, reach).await {
                Err(error) if error.is::<Damaged>() && !backups.is_empty() => {
                    eprintln!("warning: {error:#}; trying an older backup")
                }
                result => return result,
            }
        }
    }

    fn in_words(&self) -> String {
        let times: Vec<_> = self.times().iter().map(|it| format!("{} to {}", it.start(), it.end())).collect();
        format!(
            "the backup covers {}",
            if times.is_empty() { "no time".into() } else { times.join(", and ") }
        )
    }
}

impl Backup {
    /// The time of the latest state that it can restore, if there is one.
    pub fn last(&self) -> Option<Time> {
        self.last_if_intact().filter(|_| self.damage.is_none())
    }

    fn last_if_intact(&self) -> Option<Time> {
        let start = self.full.manifest.start();
        Some(self.reach.ends.iter().map(|end| end.covered).min().unwrap_or(start)).filter(|&it| it >= start)
    }

    pub fn any_damage(&self) -> Option<&String> {
        self.damage.as_ref().or(self.reach.damage.as_ref())
    }

    /// Whether this one began after the last state that the other can restore. It asks no clock.
    pub fn follows(&self, other: &Backup) -> bool {
        let (own, is_newer) = (self.full.chains(), self.full.folder > other.full.folder);
        if other.reach.ends.is_empty() {
            return is_newer;
        }
        other.full.chains().iter().zip(&other.reach.ends).any(|((chain, start), end)| {
            let end = end.number.max(*start);
            own.iter().any(|(own, start)| own.folder == chain.folder && end < *start)
                || (is_newer && self.full.manifest.after.get(&chain.folder).is_some_and(|&last| end <= last))
        })
    }

    /// `present` is a time that was read after the last segment had been written. If the reach goes beyond it because the
    /// cluster's clock has leapt over it, nothing since that leap is covered: the changes have wrong dates. Returns the
    /// last time before it.
    async fn drop_leap_over(&mut self, present: Time, inventory: &mut Inventory) -> Result<Option<Time>> {
        let leap = self.leap_over(present, self.reach.times.end().since(present), inventory).await?;
        Ok(leap.map(|(before, _)| before).inspect(|&time| self.reach.end_by(time)))
    }

    /// `reached` is the last time of a backup that this one follows. If this one begins earlier, the cluster's clock has fallen. If
    /// it has then leapt back, it was wrong until that leap, and the times in between never passed.
    async fn drop_times_before_return_to(&mut self, reached: Time, inventory: &mut Inventory) -> Result<()> {
        if let Some((_, after)) =
            self.leap_over(reached, reached.since(*self.reach.times.start()), inventory).await?
        {
            self.reach.times = after..=*self.reach.times.end();
        }
        Ok(())
    }

    /// The times on both sides of the step that has covered `time`, if that is a leap which explains this `error` of the clock.
    async fn leap_over(
        &self,
        time: Time,
        error: Duration,
        inventory: &mut Inventory,
    ) -> Result<Option<(Time, Time)>> {
        if !(*self.reach.times.start()..*self.reach.times.end()).contains(&time) {
            return Ok(None);
        }
        let (chain, start) = &self.full.chains()[0];
        let (mut before, mut after) = (Header { number: start - 1, ..Header::default() }, self.reach.ends[0]);
        while before.number + 1 < after.number {
            match inventory.header(chain, before.number.midpoint(after.number)).await {
                Ok(middle) if middle.covered <= time => before = middle,
                Ok(middle) => after = middle,
                Err(error) if is_outage(&error) => return Err(error),
                // No restore gets past this segment anyway.
                Err(_) => return Ok(None),
            }
        }
        let is_leap = after.covered.since(before.covered) >= error.max(SMALLEST_FALL);
        Ok(is_leap.then_some((before.covered, after.covered)))
    }
}

impl Reach {
    async fn of(full: &Full, has_ends: bool, inventory: &mut Inventory) -> Result<Reach> {
        let (mut ends, mut is_current, mut damage, mut written) = (Vec::new(), true, None, None);
        for (chain, start) in full.chains() {
            // In this order, a running backup cannot have noted a segment that the run does not find.
            let (noted, run) = (inventory.end(&chain).await?, inventory.run(&chain, start).await?);
            let loss = match noted {
                Ok(Some(noted)) => {
                    // A writer can be killed between a segment and its note.
                    if ends.is_empty() && noted.number + 1 >= run.end.number {
                        written = Some(noted.written);
                    }
                    (noted.number > run.end.number)
                        .then(|| format!("{} is missing", chain.name(noted.number)))
                }
                Ok(None) => has_ends.then(|| format!("{} is missing", chain.ends().name())),
                Err(damage) => Some(format!("{damage:#}")),
            };
            ends.push(run.end);
            is_current &= run.is_current;
            damage = damage.or(run.damage).or(loss.filter(|_| run.is_current));
        }
        let from = full.manifest.base.as_ref().map_or(Time::END, |base| base.from);
        let times = from..=ends.iter().map(|end| end.covered).min().unwrap_or_default();
        Ok(Reach { times, ends, is_current, damage, written })
    }

    fn end_by(&mut self, time: Time) {
        self.times = *self.times.start()..=time.min(*self.times.end());
    }
}
