//! Strikes a running `liana dev` with faults, by running `liana fault`, and notes when each held.

mod disk;
mod health;
mod plan;

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::history::{Clock, Fault, FaultKind, Micros, Setup, seconds};
use plan::Blow;
pub use plan::Scenario;

/// Time to converge and catch up, and some more in which to be seen to have done so.
const CALM: Duration = Duration::from_secs(8);
/// How much a restored copy has missed.
const AGE_OF_AN_OLD_DISK: Duration = Duration::from_secs(4);

pub struct Striker<'a> {
    dir: &'a Path,
    setup: &'a Setup,
    clock: Clock,
    rng: StdRng,
    faults: Vec<Fault>,
}

impl<'a> Striker<'a> {
    pub fn new(dir: &'a Path, setup: &'a Setup, clock: Clock) -> Self {
        Self { dir, setup, clock, rng: StdRng::seed_from_u64(setup.seed), faults: Vec::new() }
    }

    pub fn into_faults(self) -> Vec<Fault> {
        self.faults
    }

    /// Plays scenarios with a calm before each, until the time is up. It leaves the cluster healed.
    pub async fn run(&mut self, chosen: &[Scenario], length: Duration) -> anyhow::Result<()> {
        let end = Instant::now() + length;
        let deck = if chosen.is_empty() { Scenario::deck(&mut self.rng) } else { chosen.to_vec() };
        for scenario in deck.into_iter().cycle() {
            sleep(CALM).await;
            self.await_whole().await?;
            if Instant::now() >= end {
                break;
            }
            let blows = scenario.blows(self.setup, &mut self.rng);
            for blow in blows.iter().filter(|blow| blow.kind == FaultKind::OldDisk) {
                self.back_up(&blow.targets[0]).await?;
            }
            self.deal(&blows).await?;
        }
        Ok(())
    }

    /// Inflicts and heals each blow at its time. After an error it goes on, so as to heal them all.
    async fn deal(&mut self, blows: &[Blow]) -> anyhow::Result<()> {
        let mut moments: Vec<(Micros, usize)> = Vec::new();
        for (index, blow) in blows.iter().enumerate() {
            moments.extend([(blow.during.start, index), (blow.during.end, index)]);
        }
        moments.sort_unstable();
        let (mut last, mut dealt, mut outcome) = (0, HashMap::new(), Ok(()));
        for (moment, index) in moments {
            sleep(Duration::from_micros(moment - last)).await;
            last = moment;
            let (blow, now) = (&blows[index], self.clock.now());
            if let Some((begun, in_force)) = dealt.remove(&index) {
                outcome = outcome.and(self.heal(blow).await);
                self.note(blow.kind, &blow.targets, [begun, in_force, now]);
            } else {
                eprintln!("{:>10}  {:?} of {}", seconds(now), blow.kind, blow.targets.join(", "));
                outcome = outcome.and(self.inflict(blow).await);
                dealt.insert(index, (now, self.clock.now()));
            }
        }
        outcome
    }

    async fn inflict(&mut self, Blow { kind, targets, .. }: &Blow) -> anyhow::Result<()> {
        let target = &targets[0];
        match kind {
            FaultKind::Pause => self.fault(&["pause", target]).await?,
            FaultKind::Isolate => self.fault(&["isolate", target]).await?,
            FaultKind::Mute => {
                self.at_once(self.others(target).map(|other| vec!["cut", target, other])).await?
            }
            FaultKind::Deafen => {
                self.at_once(self.others(target).map(|other| vec!["cut", other, target])).await?
            }
            FaultKind::Cut => self.fault(&["cut", target, &targets[1]]).await?,
            FaultKind::Degrade => self.fault(&["degrade", "--jitter-ms", "80", "--loss", "0.03"]).await?,
            _ => self.at_once(targets.iter().map(|target| vec!["kill", target])).await?,
        }
        let (data, backup) = (self.dir.join(target).join("data"), self.dir.join(target).join("old-data"));
        match kind {
            FaultKind::EmptyDisk => disk::empty(&data),
            FaultKind::OldDisk => {
                std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(backup, &data))
            }
            FaultKind::CorruptDisk => disk::corrupt(&data, &mut self.rng),
            _ => Ok(()),
        }
        .with_context(|| format!("cannot tamper with {}", data.display()))
    }

    async fn heal(&self, Blow { kind, targets, .. }: &Blow) -> anyhow::Result<()> {
        match kind {
            FaultKind::Pause => self.fault(&["resume", &targets[0]]).await,
            _ if kind.stops() => self.at_once(targets.iter().map(|target| vec!["start", target])).await,
            _ => self.fault(&["heal"]).await,
        }
    }

    /// Copies a node's data while it is paused, which gives what a crash would have left.
    async fn back_up(&mut self, node: &String) -> anyhow::Result<()> {
        let begun = self.clock.now();
        self.fault(&["pause", node]).await?;
        let copied = disk::copy(&self.dir.join(node).join("data"), &self.dir.join(node).join("old-data"));
        self.fault(&["resume", node]).await?;
        self.note(FaultKind::Pause, std::slice::from_ref(node), [begun; 3]);
        sleep(AGE_OF_AN_OLD_DISK).await;
        copied.with_context(|| format!("cannot copy the data of {node}"))
    }

    /// Waits until every node runs and has caught up, or else the next fault would be a second one.
    /// A node that has died by itself is a finding.
    async fn await_whole(&mut self) -> anyhow::Result<()> {
        let last_seen = self.faults.last().map_or(0, |fault| fault.healed);
        for node in &self.setup.nodes {
            if health::is_ready(&node.http_address).await.is_err() {
                let found = self.clock.now();
                self.fault(&["start", &node.name]).await?;
                self.note(FaultKind::Crash, std::slice::from_ref(&node.name), [last_seen, found, found]);
                sleep(CALM).await;
            }
        }
        for node in &self.setup.nodes {
            health::await_ready(node).await?;
        }
        Ok(())
    }

    fn note(&mut self, kind: FaultKind, targets: &[String], [begun, in_force, healing]: [Micros; 3]) {
        self.faults.push(Fault {
            kind,
            targets: targets.to_vec(),
            begun,
            in_force,
            healing,
            healed: self.clock.now(),
        });
    }

    /// Every node outside the target.
    fn others(&self, target: &str) -> impl Iterator<Item = &'a str> {
        let others = self.setup.nodes.iter().filter(move |node| node.name != target && node.region != target);
        others.map(|node| node.name.as_str())
    }

    async fn fault(&self, action: &[&str]) -> anyhow::Result<()> {
        self.at_once([action.to_vec()]).await
    }

    async fn at_once(&self, actions: impl IntoIterator<Item = Vec<&str>>) -> anyhow::Result<()> {
        let mut running = Vec::new();
        for action in actions {
            let mut command = Command::new(std::env::current_exe()?);
            running.push((command.arg("fault").arg("--dir").arg(self.dir).args(&action).output(), action));
        }
        for (output, action) in running {
            let output = output.await?;
            let complaint = String::from_utf8_lossy(&output.stderr);
            ensure!(
                output.status.success(),
                "`liana fault {}` failed: {}",
                action.join(" "),
                complaint.trim()
            );
        }
        Ok(())
    }
}
