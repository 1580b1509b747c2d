//! `READ`.

use axum::response::Response;
use serde::{Deserialize, Serialize};

use super::Follower;
use super::input::{Body, Options, Plain, Query, ReadOptions};
use super::links::usual_limit;
use super::output::{Count, List, Object};
use super::values::{Decimal, Name, whole};
use crate::failure::{Failure, Result};
use crate::gateway::{Command, Reply};

/// Checked here as well, since a follower hangs up on a command that is far too long.
const MAX_ITEMS: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    items: Vec<Item>,
}

#[derive(Deserialize)]
#[serde(tag = "read", rename_all = "lowercase", deny_unknown_fields)]
enum Item {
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
        #[serde(default, deserialize_with = "whole")]
        offset: u64,
        #[serde(default = "usual_limit", deserialize_with = "whole")]
        limit: u64,
    },
    TimeRange {
        id1: Decimal,
        r#type: Name,
        high: Decimal,
        low: Decimal,
        #[serde(default = "usual_limit", deserialize_with = "whole")]
        limit: u64,
    },
    Page {
        id1: Decimal,
        r#type: Name,
        time: Decimal,
        id2: Decimal,
        #[serde(default = "usual_limit", deserialize_with = "whole")]
        limit: u64,
    },
    Link {
        id1: Decimal,
        r#type: Name,
        id2: Decimal,
    },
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
    Failed { error: Failure },
}

pub async fn read(
    follower: Follower,
    Query(_, options): Query<Plain, ReadOptions>,
    Body(Batch { items }): Body<Batch>,
) -> Result<Response> {
    if !(1..=MAX_ITEMS).contains(&items.len()) {
        return Err(Failure::malformed(format!("a batch holds 1 to {MAX_ITEMS} items")));
    }
    let command = items.iter().fold(Command::new("READ"), |command, item| item.add_to(command));
    let convert = |reply: Reply| {
        let items = items.into_iter().zip(reply.items()?).map(|(item, reply)| item.answer(reply));
        Ok(Answers { items: items.collect::<Result<_>>()? })
    };
    follower.read(options.add_to(command), convert).await
}

impl Item {
    fn add_to(&self, command: Command) -> Command {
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
            Item::Link { id1, r#type, id2 } => command.word("LINK").word(id1).word(r#type).word(id2),
        }
    }

    fn answer(self, reply: Reply) -> Result<Answer> {
        match (self, reply.or_failure()) {
            (_, Err(error)) => Ok(Answer::Failed { error }),
            (Item::Object { id }, Ok(reply)) => Object::of(id, reply).map(Answer::Object),
            (Item::Count { .. }, Ok(reply)) => Count::of(reply).map(Answer::Count),
            (_, Ok(reply)) => List::of(reply).map(Answer::List),
        }
    }
}
