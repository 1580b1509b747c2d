//! The items of a batch of reads, which are also the steps of a plan, and their answers.

use serde::{Deserialize, Serialize};

use super::links::default_limit;
use super::output::{Count, List, MergedLink, Object, Recent};
use super::values::{Decimal, Name, whole_number};
use crate::error::{ApiError, Result};
use crate::gateway::{Command, LazyArray, Reply};

#[derive(Deserialize)]
#[serde(tag = "read", rename_all = "lowercase", deny_unknown_fields)]
pub enum Item<Id> {
    Object {
        id: Id,
    },
    Count {
        id1: Id,
        r#type: Name,
    },
    Range {
        id1: Id,
        r#type: Name,
        #[serde(default, deserialize_with = "whole_number")]
        offset: u64,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    TimeRange {
        id1: Id,
        r#type: Name,
        high: Decimal,
        low: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    Page {
        id1: Id,
        r#type: Name,
        time: Decimal,
        id2: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    RevRange {
        id1: Id,
        r#type: Name,
        #[serde(default, deserialize_with = "whole_number")]
        offset: u64,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    RevPage {
        id1: Id,
        r#type: Name,
        time: Decimal,
        id2: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    Since {
        id1: Id,
        r#type: Name,
        time: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        max: u64,
    },
    Link {
        id1: Id,
        r#type: Name,
        id2: Id,
    },
    /// Only a plan may have this.
    Merge {
        id1: Id,
        r#type: Name,
        #[serde(default = "Decimal::largest")]
        time: Decimal,
        #[serde(default = "Decimal::largest")]
        id2: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
}

/// What is kept of an item, with its id, while its answer is awaited. That is no larger than the item's JSON, which the budget counts.
#[derive(Clone, Copy)]
pub enum Shape {
    Object,
    Count,
    List,
    Recent,
    Merge,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum Answer {
    Object(Option<Object>),
    Count(Count),
    List(List),
    Recent(Recent),
    Merge { links: LazyArray<MergedLink> },
    Failed { error: ApiError },
}

impl<Id: AsRef<[u8]>> Item<Id> {
    pub fn add_to(&self, command: Command) -> Command {
        match self {
            Item::Object { id } => command.word("OBJ").word(id),
            Item::Count { id1, r#type } => command.word("COUNT").word(id1).word(r#type),
            Item::Range { id1, r#type, offset, limit } => {
                command.word("RANGE").word(id1).word(r#type).number(*offset).number(*limit)
            }
            Item::TimeRange { id1, r#type, high, low, limit } => {
                command.word("TIMERANGE").word(id1).word(r#type).word(high).word(low).number(*limit)
            }
            Item::Page { id1, r#type, time, id2, limit } => {
                command.word("PAGE").word(id1).word(r#type).word(time).word(id2).number(*limit)
            }
            Item::RevRange { id1, r#type, offset, limit } => {
                command.word("REVRANGE").word(id1).word(r#type).number(*offset).number(*limit)
            }
            Item::RevPage { id1, r#type, time, id2, limit } => {
                command.word("REVPAGE").word(id1).word(r#type).word(time).word(id2).number(*limit)
            }
            Item::Since { id1, r#type, time, max } => {
                command.word("SINCE").word(id1).word(r#type).word(time).number(*max)
            }
            Item::Link { id1, r#type, id2 } => command.word("LINK").word(id1).word(r#type).word(id2),
            Item::Merge { id1, r#type, time, id2, limit } => {
                command.word("MERGE").word(id1).word(r#type).word(time).word(id2).number(*limit)
            }
        }
    }

    /// The object's id, or the list's id1.
    pub fn id(&self) -> &Id {
        match self {
            Item::Object { id }
            | Item::Count { id1: id, .. }
            | Item::Range { id1: id, .. }
            | Item::TimeRange { id1: id, .. }
            | Item::Page { id1: id, .. }
            | Item::RevRange { id1: id, .. }
            | Item::RevPage { id1: id, .. }
            | Item::Since { id1: id, .. }
            | Item::Link { id1: id, .. }
            | Item::Merge { id1: id, .. } => id,
        }
    }

    pub fn shape(&self) -> Shape {
        match self {
            Item::Object { .. } => Shape::Object,
            Item::Count { .. } => Shape::Count,
            Item::Since { .. } => Shape::Recent,
            Item::Merge { .. } => Shape::Merge,
            _ => Shape::List,
        }
    }
}

impl Answer {
    pub fn merge(reply: Reply) -> Answer {
        Answer::Merge { links: LazyArray { array: reply, convert: MergedLink::from_reply } }
    }
}

impl Shape {
    pub fn answer(self, id: &Decimal, reply: Reply) -> Result<Answer> {
        match (self, reply.or_error()) {
            (_, Err(error)) => Ok(Answer::Failed { error }),
            (Shape::Object, Ok(reply)) => Object::from_reply(id.clone(), reply).map(Answer::Object),
            (Shape::Count, Ok(reply)) => Count::from_reply(reply).map(Answer::Count),
            (Shape::List, Ok(reply)) => List::from_reply(reply).map(Answer::List),
            (Shape::Recent, Ok(reply)) => Recent::from_reply(reply).map(Answer::Recent),
            (Shape::Merge, Ok(reply)) => Ok(Answer::merge(reply)),
        }
    }
}
