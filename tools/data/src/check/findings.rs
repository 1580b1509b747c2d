//! Prints and counts the check's findings. Something that could not be compared is not a difference, but the check
//! still fails because of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use crate::progress::Progress;

pub struct Findings<'p> {
    progress: &'p Progress,
    differences: Cell<u64>,
    not_compared: Cell<u64>,
    false_alarms: Cell<u64>,
    repaired: Cell<u64>,
    /// These are among the differences.
    undecided: Cell<u64>,
    /// The nodes that did not answer. The check does not wait for them again.
    pub unreachable: RefCell<BTreeSet<String>>,
}

impl<'p> Findings<'p> {
    pub fn new(progress: &'p Progress) -> Self {
        Findings {
            progress,
            differences: Cell::new(0),
            not_compared: Cell::new(0),
            false_alarms: Cell::new(0),
            repaired: Cell::new(0),
            undecided: Cell::new(0),
            unreachable: RefCell::default(),
        }
    }

    pub fn report_difference(&self, what: String) {
        self.differences.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("{what}"));
    }

    /// Reports a difference that has been repaired.
    pub fn report_repair(&self, what: String) {
        self.repaired.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("{what}"));
    }

    /// Reports a link that a repair has left as it was, since nothing shows which side is right.
    pub fn report_undecided(&self, what: String) {
        self.undecided.update(|count| count + 1);
        self.report_difference(format!("undecided: {what}"));
    }

    /// How many findings make the check fail.
    pub fn count(&self) -> u64 {
        self.differences.get() + self.not_compared.get()
    }

    pub fn has_differences(&self) -> bool {
        self.differences.get() > 0
    }

    pub fn report_not_compared(&self, what: String) {
        self.not_compared.update(|count| count + 1);
        self.progress.bar.suspend(|| println!("not compared: {what}"));
    }

    /// Counts a link that seemed to lack its inverse only because it was being written.
    pub fn count_false_alarm(&self) {
        self.false_alarms.update(|count| count + 1);
    }

    /// Prints the summary, and fails if there is any finding.
    pub fn conclude(&self) -> Result<()> {
        if self.false_alarms.get() > 0 {
            println!("Links that changed meanwhile, and were looked at again: {}", self.false_alarms.get());
        }
        if self.repaired.get() > 0 {
            println!("Links that were repaired: {}", self.repaired.get());
        }
        if self.undecided.get() > 0 {
            println!(
                "Links that were left as they are, since nothing shows which side is right: {}\n\
                 Decide each with LINK.DEL, or LINK.ADD with the TIME and DATA to keep, and run this again. With --guess, it takes the likelier side of the rest.",
                self.undecided.get()
            );
        }
        self.ensure_none()?;
        println!("No differences{}", if self.repaired.get() > 0 { " remain" } else { "" });
        Ok(())
    }

    /// Fails unless everything was compared and no difference remains.
    pub fn ensure_none(&self) -> Result<()> {
        ensure!(
            self.differences.get() == 0,
            "differences were found: {}, listed above",
            self.differences.get()
        );
        ensure!(
            self.not_compared.get() == 0,
            "no difference was found, but not everything could be compared"
        );
        Ok(())
    }
}
