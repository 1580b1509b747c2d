//! Flattens a batch into queries, and arranges the answers in the same structure as the batch.

use redis::Value;

use super::item::{Item, Query};
use crate::error::{Error, Result};

/// Marks a batch whose ids are all known.
pub struct Independent;

/// An [`Item`], or a tuple or `Vec` of batches. A `Batch<`[`Dependent`](crate::Dependent)`>` may also hold
/// [steps](crate::Step).
pub trait Batch<Kind = Independent>: Send + Sync {
    /// The batch's answers: a tuple for a tuple, and a `Vec` for a `Vec`.
    type Answer;

    #[doc(hidden)]
    fn collect_queries<'b>(&'b self, queries: &mut Vec<&'b Query>);

    #[doc(hidden)]
    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<Self::Answer>;
}

impl<Kind, T> Batch<Kind> for Item<T> {
    type Answer = T;

    fn collect_queries<'b>(&'b self, queries: &mut Vec<&'b Query>) {
        queries.push(&self.query);
    }

    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<T> {
        (self.decode)(replies.next().ok_or_else(|| Error::Protocol("READ left out an item".into()))?)
    }
}

impl<Kind, B: Batch<Kind>> Batch<Kind> for Vec<B> {
    type Answer = Vec<B::Answer>;

    fn collect_queries<'b>(&'b self, queries: &mut Vec<&'b Query>) {
        self.iter().for_each(|batch| batch.collect_queries(queries));
    }

    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<Self::Answer> {
        self.iter().map(|batch| batch.answer(replies)).collect()
    }
}

macro_rules! tuple {
    ($($part:ident $at:tt),+) => {
        impl<Kind, $($part: Batch<Kind>),+> Batch<Kind> for ($($part,)+) {
            type Answer = ($($part::Answer,)+);

            fn collect_queries<'b>(&'b self, queries: &mut Vec<&'b Query>) {
                $(self.$at.collect_queries(queries);)+
            }

            fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<Self::Answer> {
                Ok(($(self.$at.answer(replies)?,)+))
            }
        }
    };
}

tuple!(A 0, B 1);
tuple!(A 0, B 1, C 2);
tuple!(A 0, B 1, C 2, D 3);
tuple!(A 0, B 1, C 2, D 3, E 4);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5, G 6);
tuple!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);
