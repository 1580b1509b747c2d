//! The results of the checkers, and the report that prints them.

use std::fmt;

const MAX_EXAMPLES: usize = 5;

/// The result of one checker: the promise was kept, violated or untested.
#[derive(Debug)]
pub struct Verdict {
    /// The name under which the report lists the checker.
    pub promise: &'static str,
    /// How many cases could have violated the promise. With no cases the promise is untested, which is not a
    /// pass.
    pub cases: usize,
    /// How many violations were found.
    pub violations: usize,
    /// Descriptions of the first few violations.
    pub examples: Vec<String>,
    /// Measurements that the checker made, such as the time of the slowest answer.
    pub measurements: Vec<String>,
}

impl Verdict {
    pub(super) fn new(promise: &'static str) -> Self {
        Self { promise, cases: 0, violations: 0, examples: Vec::new(), measurements: Vec::new() }
    }

    /// Counts a case that kept the promise.
    pub(super) fn pass(&mut self) {
        self.cases += 1;
    }

    /// Counts a case that violated the promise.
    pub(super) fn fail(&mut self, violation: String) {
        self.cases += 1;
        self.add_violation(violation);
    }

    /// Counts a case, which is a violation unless `holds` is true.
    pub(super) fn require(&mut self, holds: bool, describe: impl FnOnce() -> String) {
        if holds {
            self.pass();
        } else {
            self.fail(describe());
        }
    }

    /// Adds a violation without counting a case, for checkers that count their cases separately.
    pub(super) fn add_violation(&mut self, violation: String) {
        self.violations += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(violation);
        }
    }

    /// Counts a case, and its violation if there is one.
    pub(super) fn case(&mut self, violation: Option<String>) {
        self.cases += 1;
        self.extend(violation);
    }
}

/// Adds violations without counting cases.
impl Extend<String> for Verdict {
    fn extend<T: IntoIterator<Item = String>>(&mut self, violations: T) {
        for violation in violations {
            self.add_violation(violation);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let word = match (self.violations, self.cases) {
            (0, 0) => "untested",
            (0, _) => "kept",
            _ => "VIOLATED",
        };
        write!(f, "{word:<9} {:<42} {:>8} cases", self.promise, self.cases)?;
        if self.violations > 0 {
            write!(f, ", {} violations", self.violations)?;
        }
        self.measurements.iter().try_for_each(|measurement| write!(f, "\n{:12}{measurement}", ""))?;
        self.examples.iter().try_for_each(|example| write!(f, "\n{:10}! {example}", ""))
    }
}

/// The verdicts on one history. Its `Display` form is what `liana verify` prints.
#[derive(Debug)]
pub struct Report {
    /// One line that counts the faults, reads and writes.
    pub summary: String,
    /// One verdict from each checker.
    pub verdicts: Vec<Verdict>,
    /// For each fault, a paragraph on how long the cluster took to recover.
    pub timings: Vec<String>,
}

impl Report {
    /// The names of the checkers that found a violation.
    pub fn violated(&self) -> Vec<&'static str> {
        self.names_where(|verdict| verdict.violations > 0)
    }

    /// The names of the checkers that had no case to examine.
    pub fn untested(&self) -> Vec<&'static str> {
        self.names_where(|verdict| verdict.cases == 0 && verdict.violations == 0)
    }

    fn names_where(&self, test: impl Fn(&Verdict) -> bool) -> Vec<&'static str> {
        self.verdicts.iter().filter(|verdict| test(verdict)).map(|verdict| verdict.promise).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}\n", self.summary)?;
        self.timings.iter().try_for_each(|timing| writeln!(f, "{timing}\n"))?;
        self.verdicts.iter().try_for_each(|verdict| writeln!(f, "{verdict}"))?;
        let (violated, untested) = (self.violated().len(), self.untested().len());
        write!(
            f,
            "\n{} kept, {violated} violated, {untested} untested",
            self.verdicts.len() - violated - untested
        )
    }
}
