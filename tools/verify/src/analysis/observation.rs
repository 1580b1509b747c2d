//! Observations, which are the unit that most checkers work on. An observation is what one read showed of one item.

use std::fmt;

use crate::history::{Answer, Exchange, Freshness, Operation, Query, ReadResult};

/// What one read saw of one item. A `READ` command with several queries gives several observations.
#[derive(Clone, Copy)]
pub struct Observation<'h> {
    pub op: &'h Operation,
    pub freshness: Freshness,
    pub query: &'h Query,
    pub answer: &'h Answer,
}

impl<'h> Observation<'h> {
    /// The observations of an operation. Only a read has any.
    pub fn of(op: &'h Operation) -> Vec<Self> {
        let Exchange::Read(read, answers) = &op.exchange else { return Vec::new() };
        let pairs = read.queries.iter().zip(answers);
        pairs.map(|(query, answer)| Self { op, freshness: read.freshness, query, answer }).collect()
    }

    /// What the read returned, or `None` if the read failed or the object was absent.
    pub fn result(&self) -> Option<&'h ReadResult> {
        self.answer.as_ref().ok()?.as_ref()
    }

    /// Whether this is a plain read, which is a read without `FRESH`, `MAXAGE` or `SESSION`.
    pub fn is_plain(&self) -> bool {
        self.freshness == Freshness::Any && self.op.session.is_none()
    }
}

impl fmt::Display for Observation<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} read {:?} of {} and got ", self.op, self.query.selection, self.query.item)?;
        match self.answer {
            Ok(Some(result)) => write!(f, "version {}", result.version),
            Ok(None) => write!(f, "nil"),
            Err(failure) => write!(f, "`{}`", failure.text),
        }
    }
}
