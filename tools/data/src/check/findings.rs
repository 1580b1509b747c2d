//! What the check has to say. A thing that could not be compared is not a difference, and not a pass.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::progress::Progress;

pub struct Findings<'p> {
    progress: &'p Progress,
    differences: Cell<u64>,
    gaps: Cell<u64>,
    cleared: Cell<u64>,
    repaired: Cell<u64>,
    /// These nodes are not waited for again.
    pub unreachable: RefCell<BTreeSet<String>>,
}

impl<'p> Findings<'p> {
    pub fn new(progress: &'p Progress) -> Self {
        Findings {
            progress,
            differences: Cell::new(0),
            gaps: Cell::new(0),
            cleared: Cell::new(0),
            repaired: Cell::new(0),
            unreachable: RefCell::default(),
        }
    }

    pub fn differs(&self, what: String) {
        self.differences.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("{what}"));
    }

    /// A difference that no longer exists.
    pub fn repaired(&self, what: String) {
        self.repaired.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("{what}"));
    }

    pub fn has_differences(&self) -> bool {
        self.differences.get() > 0
    }

    pub fn not_compared(&self, what: String) {
        self.gaps.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("not compared: {what}"));
    }

    /// A link seemed to lack its inverse, and was only being written.
    pub fn cleared(&self) {
        self.cleared.update(|count| count + 1);
    }

    pub fn conclude(&self) -> Result<()> {
        if self.cleared.get() > 0 {
            println!("Links that changed meanwhile, and were looked at again: {}", self.cleared.get());
        }
        if self.repaired.get() > 0 {
            println!("Links that were repaired: {}", self.repaired.get());
        }
        ensure!(
            self.differences.get() == 0,
            "differences were found: {}, listed above",
            self.differences.get()
        );
        ensure!(self.gaps.get() == 0, "no difference was found, but not everything could be compared");
        println!("No differences{}", if self.repaired.get() > 0 { " remain" } else { "" });
        Ok(())
    }
}
