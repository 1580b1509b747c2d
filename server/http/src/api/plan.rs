//! `POST /v1/plan`, which makes reads that depend on each other with one `PLAN` command.

use axum::response::Response;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Follower;
use super::input::{Atomicity, Body, Options, Query, ReadOptions};
use super::item::{Answer, Item, Shape};
use super::values::Decimal;
use crate::error::{ApiError, Result};
use crate::gateway::{Command, Reply};

/// The follower has the same limit, but it closes the connection instead of answering if a command is far too long.
const MAX_STEPS: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    steps: Vec<Step>,
}

#[derive(Deserialize)]
#[serde(try_from = "Map<String, Value>")]
struct Step {
    quiet: bool,
    item: Item<IdOrRef>,
}

#[derive(Deserialize)]
#[serde(try_from = "String")]
enum IdOrRef {
    Id(Decimal),
    Ref(String),
}

#[derive(Serialize)]
struct Elements {
    steps: Vec<Element>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Element {
    Quiet,
    One(Answer),
    Many { each: Vec<AnswerForId> },
}

#[derive(Serialize)]
struct AnswerForId {
    id: Decimal,
    answer: Answer,
}

pub async fn run(
    follower: Follower,
    Query(Atomicity { atomic }, options): Query<Atomicity, ReadOptions>,
    Body(Plan { steps }): Body<Plan>,
) -> Result<Response> {
    if !(1..=MAX_STEPS).contains(&steps.len()) {
        return Err(ApiError::malformed(format!("a plan has 1 to {MAX_STEPS} steps")));
    }
    let add = |command: Command, step: &Step| step.item.add_to(command.flag("QUIET", step.quiet));
    let command = steps.iter().fold(Command::new("PLAN"), add);
    let convert = move |reply: Reply| {
        let elements = steps.iter().zip(reply.items()?).map(|(step, reply)| step.element(reply));
        Ok(Elements { steps: elements.collect::<Result<_>>()? })
    };
    follower.read(options.add_to(command).flag("ATOMIC", atomic), convert).await
}

impl Step {
    fn element(&self, reply: Reply) -> Result<Element> {
        let shape = self.item.shape();
        let reply = match reply.or_error() {
            Err(error) => return Ok(Element::One(Answer::Failed { error })),
            Ok(_) if self.quiet => return Ok(Element::Quiet),
            Ok(reply) => reply,
        };
        let for_id = |pair: Reply| {
            let [id, answer] = pair.fields()?;
            let id = id.number()?.into();
            Ok(AnswerForId { answer: shape.answer(&id, answer)?, id })
        };
        match (self.item.id(), shape) {
            (IdOrRef::Id(id), _) => shape.answer(id, reply).map(Element::One),
            (IdOrRef::Ref(_), Shape::Merge) => Ok(Element::One(Answer::merge(reply))),
            (IdOrRef::Ref(_), _) => Ok(Element::Many { each: reply.each(for_id)? }),
        }
    }
}

/// With `#[serde(flatten)]`, a number would pass for the name of the item's kind.
impl TryFrom<Map<String, Value>> for Step {
    type Error = serde_json::Error;

    fn try_from(mut fields: Map<String, Value>) -> Result<Step, Self::Error> {
        let quiet = fields.remove("quiet").map_or(Ok(false), serde_json::from_value)?;
        Ok(Step { quiet, item: serde_json::from_value(fields.into())? })
    }
}

impl TryFrom<String> for IdOrRef {
    type Error = &'static str;

    fn try_from(text: String) -> Result<IdOrRef, Self::Error> {
        let Some(numbers) = text.strip_prefix('@') else { return text.try_into().map(IdOrRef::Id) };
        let numbers = Vec::from_iter(numbers.split(':').map(|it| Decimal::try_from(it.to_owned())));
        match numbers[..] {
            [Ok(_)] | [Ok(_), Ok(_), Ok(_)] => Ok(IdOrRef::Ref(text)),
            _ => Err("a ref is @step or @step:offset:count"),
        }
    }
}

impl AsRef<[u8]> for IdOrRef {
    fn as_ref(&self) -> &[u8] {
        match self {
            IdOrRef::Id(id) => id.as_ref(),
            IdOrRef::Ref(text) => text.as_bytes(),
        }
    }
}
