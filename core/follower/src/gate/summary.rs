//! What the answers to one command must have in common.
//!
//! Each answer may be right by itself, and the command's reply still be wrong: a bulk load may arrive between two items of
//! one `READ`. So every answer has a [`Summary`], the session folds those of a command into one, and [`Summary::with`] judges
//! the result. A fold only ever narrows what the command's other answers may be, so the verdict does not depend on their order.

use liana_protocol::resp::Error;

/// What some answers show, apart from their items. The default stands for no answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The last bulk load that their shards had passed.
    pub load: Option<u64>,
}

/// An answer does not fit its command's other answers, or the command's options.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// It comes from this load.
    OtherLoad(u64),
}

impl Summary {
    /// The summary of these answers and one more, unless one reply may not hold them all.
    #[inline]
    pub fn with(self, answer: Summary) -> Result<Summary, Mismatch> {
        match (self.load, answer.load) {
            (Some(settled), Some(load)) if settled != load => Err(Mismatch::OtherLoad(load)),
            (settled, load) => Ok(Summary { load: settled.or(load) }),
        }
    }
}

impl Mismatch {
    /// The error that takes the answer's place.
    #[cold]
    pub fn error(self) -> Error {
        let Mismatch::OtherLoad(load) = self;
        Error::other_load(load)
    }
}
