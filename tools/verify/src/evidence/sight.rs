//! One item of one read.

use std::fmt;

use crate::history::{Answer, Ask, Call, Exchange, Freshness, View};

#[derive(Clone, Copy)]
pub struct Sight<'h> {
    pub call: &'h Call,
    pub freshness: Freshness,
    pub ask: &'h Ask,
    pub answer: &'h Answer,
}

impl<'h> Sight<'h> {
    pub fn of(call: &'h Call) -> Vec<Self> {
        let Exchange::Read(read, answers) = &call.exchange else { return Vec::new() };
        let pairs = read.asks.iter().zip(answers);
        pairs.map(|(ask, answer)| Self { call, freshness: read.freshness, ask, answer }).collect()
    }

    pub fn view(&self) -> Option<&'h View> {
        self.answer.as_ref().ok()?.as_ref()
    }

    /// Whether the read had no options.
    pub fn is_plain(&self) -> bool {
        self.freshness == Freshness::Any && self.call.session.is_none()
    }
}

impl fmt::Display for Sight<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} read {:?} of {} and got ", self.call, self.ask.part, self.ask.item)?;
        match self.answer {
            Ok(Some(view)) => write!(f, "version {}", view.version),
            Ok(None) => write!(f, "nil"),
            Err(failure) => write!(f, "`{}`", failure.text),
        }
    }
}
