//! A history as JSON lines: the setup, then the faults, then the calls.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};

use super::{Call, Fault, History, Setup};

/// Generic so that saving borrows what loading owns.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<S, F, C> {
    Setup(S),
    Fault(F),
    Call(C),
}

impl History {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut file = BufWriter::new(file);
        let faults = self.faults.iter().map(Line::Fault);
        let calls = self.calls.iter().map(Line::Call);
        for line in [Line::Setup(&self.setup)].into_iter().chain(faults).chain(calls) {
            serde_json::to_writer(&mut file, &line)?;
            file.write_all(b"\n")?;
        }
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let (mut setup, mut faults, mut calls) = (None, Vec::new(), Vec::new());
        for (index, line) in BufReader::new(file).lines().enumerate() {
            let line: Line<Setup, Fault, Call> = serde_json::from_str(&line?)
                .with_context(|| format!("line {} of {} is not history", index + 1, path.display()))?;
            match line {
                Line::Setup(found) => setup = Some(found),
                Line::Fault(fault) => faults.push(fault),
                Line::Call(call) => calls.push(call),
            }
        }
        let Some(setup) = setup else { bail!("{} has no setup line", path.display()) };
        calls.sort_by_key(|call| call.id);
        Ok(Self { setup, faults, calls })
    }
}
