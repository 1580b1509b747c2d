//! Gives a batch's answers the shape of its questions.

use redis::Value;

use super::item::{Item, Question};
use crate::error::{Error, Result};

/// An [`Item`], or a tuple or `Vec` of batches.
pub trait Batch: Send + Sync {
    type Answer;

    #[doc(hidden)]
    fn ask<'b>(&'b self, questions: &mut Vec<&'b Question>);

    #[doc(hidden)]
    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<Self::Answer>;
}

impl<T> Batch for Item<T> {
    type Answer = T;

    fn ask<'b>(&'b self, questions: &mut Vec<&'b Question>) {
        questions.push(&self.question);
    }

    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<T> {
        (self.decode)(replies.next().ok_or_else(|| Error::Protocol("READ left out an item".into()))?)
    }
}

impl<B: Batch> Batch for Vec<B> {
    type Answer = Vec<B::Answer>;

    fn ask<'b>(&'b self, questions: &mut Vec<&'b Question>) {
        self.iter().for_each(|batch| batch.ask(questions));
    }

    fn answer(&self, replies: &mut dyn Iterator<Item = Value>) -> Result<Self::Answer> {
        self.iter().map(|batch| batch.answer(replies)).collect()
    }
}

macro_rules! tuple {
    ($($part:ident $at:tt),+) => {
        impl<$($part: Batch),+> Batch for ($($part,)+) {
            type Answer = ($($part::Answer,)+);

            fn ask<'b>(&'b self, questions: &mut Vec<&'b Question>) {
                $(self.$at.ask(questions);)+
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
