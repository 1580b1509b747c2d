//! `POST /v1/read`, which reads many items with one `READ` command.

use axum::response::Response;
use serde::{Deserialize, Serialize};

use super::Follower;
use super::input::{Atomicity, Body, Options, Query, ReadOptions};
use super::item::{Answer, Item};
use super::values::Decimal;
use crate::error::{ApiError, Result};
use crate::gateway::{Command, Reply};

/// The follower has the same limit, but it closes the connection instead of answering if a command is far too long.
const MAX_ITEMS: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    items: Vec<Item<Decimal>>,
}

#[derive(Serialize)]
struct Answers {
    items: Vec<Answer>,
}

pub async fn read(
    follower: Follower,
    Query(Atomicity { atomic }, options): Query<Atomicity, ReadOptions>,
    Body(Batch { items: asked }): Body<Batch>,
) -> Result<Response> {
    if !(1..=MAX_ITEMS).contains(&asked.len()) {
        return Err(ApiError::malformed(format!("a batch holds 1 to {MAX_ITEMS} items")));
    }
    if asked.iter().any(|item| matches!(item, Item::Merge { .. })) {
        return Err(ApiError::malformed("only a plan can merge lists"));
    }
    let command = asked.iter().fold(Command::new("READ"), |command, item| item.add_to(command));
    let items: Vec<_> = asked.iter().map(|item| (item.shape(), item.id().clone())).collect();
    drop(asked);
    let convert = |reply: Reply| {
        let items =
            items.into_iter().zip(reply.items()?).map(|((shape, id), reply)| shape.answer(&id, reply));
        Ok(Answers { items: items.collect::<Result<_>>()? })
    };
    follower.read(options.add_to(command).flag("ATOMIC", atomic), convert).await
}
