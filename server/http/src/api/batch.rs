//! `POST /v1/read`, which reads many items with one `READ` command.

use axum::response::Response;
use serde::{Deserialize, Serialize};

use super::Follower;
use super::input::{Body, NoParameters, Options, Query, ReadOptions};
use super::links::default_limit;
use super::output::{Count, List, Object};
use super::values::{Decimal, Name, whole_number};
use crate::error::{ApiError, Result};
use crate::gateway::{Command, Reply};

/// The follower has the same limit, but it closes the connection instead of answering if a command is far too long.
const MAX_ITEMS: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    items: Vec<BatchItem>,
}

#[derive(Deserialize)]
#[serde(tag = "read", rename_all = "lowercase", deny_unknown_fields)]
enum BatchItem {
    Object {
        id: Decimal,
    },
    Count {
        id1: Decimal,
        r#type: Name,
    },
    Range {
        id1: Decimal,
        r#type: Name,
        #[serde(default, deserialize_with = "whole_number")]
        offset: u64,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    TimeRange {
        id1: Decimal,
        r#type: Name,
        high: Decimal,
        low: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    Page {
        id1: Decimal,
        r#type: Name,
        time: Decimal,
        id2: Decimal,
        #[serde(default = "default_limit", deserialize_with = "whole_number")]
        limit: u64,
    },
    Link {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
    },
}

/// What is kept of an item while its answer is awaited. It is no larger than the item's JSON, which the budget counts.
enum Shape {
    Object(Decimal),
    Count,
    List,
}

#[derive(Serialize)]
struct Answers {
    items: Vec<Answer>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Answer {
    Object(Option<Object>),
    Count(Count),
    List(List),
    Failed { error: ApiError },
}

pub async fn read(
    follower: Follower,
    Query(_, options): Query<NoParameters, ReadOptions>,
    Body(Batch { items: asked }): Body<Batch>,
) -> Result<Response> {
    if !(1..=MAX_ITEMS).contains(&asked.len()) {
        return Err(ApiError::malformed(format!("a batch holds 1 to {MAX_ITEMS} items")));
    }
    let command = asked.iter().fold(Command::new("READ"), |command, item| item.add_to(command));
    let items: Vec<_> = asked.iter().map(BatchItem::shape).collect();
    drop(asked);
    let convert = |reply: Reply| {
        let items = items.into_iter().zip(reply.items()?).map(|(item, reply)| item.answer(reply));
        Ok(Answers { items: items.collect::<Result<_>>()? })
    };
    follower.read(options.add_to(command), convert).await
}

impl BatchItem {
    fn add_to(&self, command: Command) -> Command {
        match self {
            BatchItem::Object { id } => command.word("OBJ").word(id),
            BatchItem::Count { id1, r#type } => command.word("COUNT").word(id1).word(r#type),
            BatchItem::Range { id1, r#type, offset, limit } => {
                command.word("RANGE").word(id1).word(r#type).number(*offset).number(*limit)
            }
            BatchItem::TimeRange { id1, r#type, high, low, limit } => {
                command.word("TIMERANGE").word(id1).word(r#type).word(high).word(low).number(*limit)
            }
            BatchItem::Page { id1, r#type, time, id2, limit } => {
                command.word("PAGE").word(id1).word(r#type).word(time).word(id2).number(*limit)
            }
            BatchItem::Link { id1, r#type, id2 } => command.word("LINK").word(id1).word(r#type).word(id2),
        }
    }

    fn shape(&self) -> Shape {
        match self {
            BatchItem::Object { id } => Shape::Object(id.clone()),
            BatchItem::Count { .. } => Shape::Count,
            _ => Shape::List,
        }
    }
}

impl Shape {
    fn answer(self, reply: Reply) -> Result<Answer> {
        match (self, reply.or_error()) {
            (_, Err(error)) => Ok(Answer::Failed { error }),
            (Shape::Object(id), Ok(reply)) => Object::from_reply(id, reply).map(Answer::Object),
            (Shape::Count, Ok(reply)) => Count::from_reply(reply).map(Answer::Count),
            (Shape::List, Ok(reply)) => List::from_reply(reply).map(Answer::List),
        }
    }
}
