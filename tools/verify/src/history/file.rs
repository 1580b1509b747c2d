//! The history file. It holds JSON lines: first the setup, then the faults, the operations, the consumers, the purges and
//! the contests.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};

use super::{Consumer, ContestRecord, Fault, History, Operation, PurgeTrial, Setup};

/// One line of the file. It is generic so that saving can borrow the values, while loading owns them.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<S, F, O, C> {
    Setup(S),
    Fault(F),
    Operation(O),
    Consumer(C),
    Purge(PurgeTrial),
    Contest(ContestRecord),
}

impl History {
    /// Writes the history to a file, replacing any existing file.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut file = BufWriter::new(file);
        let faults = self.faults.iter().map(Line::Fault);
        let operations = self.operations.iter().map(Line::Operation);
        let consumers = self.consumers.iter().map(Line::Consumer);
        let purges = self.purges.iter().cloned().map(Line::Purge);
        for line in [Line::Setup(&self.setup)]
            .into_iter()
            .chain(faults)
            .chain(operations)
            .chain(consumers)
            .chain(purges)
            .chain(self.contests.iter().cloned().map(Line::Contest))
        {
            serde_json::to_writer(&mut file, &line)?;
            file.write_all(b"\n")?;
        }
        Ok(file.flush()?)
    }

    /// Reads a file that [`History::save`] wrote.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let mut setup = None;
        let mut faults = Vec::new();
        let mut operations = Vec::new();
        let mut consumers = Vec::new();
        let mut purges = Vec::new();
        let mut contests = Vec::new();
        for (index, line) in BufReader::new(file).lines().enumerate() {
            let line: Line<Setup, Fault, Operation, Consumer> =
                serde_json::from_str(&line?).with_context(|| {
                    format!("line {} of {} is not a history record", index + 1, path.display())
                })?;
            match line {
                Line::Setup(found) => setup = Some(found),
                Line::Purge(trial) => purges.push(trial),
                Line::Contest(contest) => contests.push(contest),
                Line::Fault(fault) => faults.push(fault),
                Line::Operation(operation) => operations.push(operation),
                Line::Consumer(consumer) => consumers.push(consumer),
            }
        }
        let Some(setup) = setup else { bail!("{} has no setup line", path.display()) };
        operations.sort_by_key(|operation| operation.id);
        Ok(Self { setup, faults, operations, consumers, purges, contests })
    }
}
