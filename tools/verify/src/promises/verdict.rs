//! Verdicts, and how they are shown.

use std::fmt;

const EXAMPLES_KEPT: usize = 5;

#[derive(Debug)]
pub struct Verdict {
    pub promise: &'static str,
    /// The cases that could have broken it. With none it is untested, which is not a pass.
    pub cases: usize,
    pub violations: usize,
    /// The first few violations.
    pub examples: Vec<String>,
    /// What was measured on the way.
    pub figures: Vec<String>,
}

impl Verdict {
    pub(super) fn new(promise: &'static str) -> Self {
        Self { promise, cases: 0, violations: 0, examples: Vec::new(), figures: Vec::new() }
    }

    /// Counts a case, and its violation if it has one.
    pub(super) fn case(&mut self, violation: Option<String>) {
        self.cases += 1;
        self.extend(violation);
    }
}

/// Adds violations among cases that are counted already.
impl Extend<String> for Verdict {
    fn extend<T: IntoIterator<Item = String>>(&mut self, violations: T) {
        for violation in violations {
            self.violations += 1;
            if self.examples.len() < EXAMPLES_KEPT {
                self.examples.push(violation);
            }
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
        self.figures.iter().try_for_each(|figure| write!(f, "\n{:12}{figure}", ""))?;
        self.examples.iter().try_for_each(|example| write!(f, "\n{:10}! {example}", ""))
    }
}

#[derive(Debug)]
pub struct Report {
    pub summary: String,
    pub verdicts: Vec<Verdict>,
}

impl Report {
    pub fn violated(&self) -> Vec<&'static str> {
        self.promises(|verdict| verdict.violations > 0)
    }

    pub fn untested(&self) -> Vec<&'static str> {
        self.promises(|verdict| verdict.cases == 0 && verdict.violations == 0)
    }

    fn promises(&self, test: impl Fn(&Verdict) -> bool) -> Vec<&'static str> {
        self.verdicts.iter().filter(|verdict| test(verdict)).map(|verdict| verdict.promise).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}\n", self.summary)?;
        self.verdicts.iter().try_for_each(|verdict| writeln!(f, "{verdict}"))?;
        let (violated, untested) = (self.violated().len(), self.untested().len());
        write!(
            f,
            "\n{} kept, {violated} violated, {untested} untested",
            self.verdicts.len() - violated - untested
        )
    }
}
