//! `OBJ.*`.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;

use super::Follower;
use super::input::{Body, Options, Path, Plain, Query, RawBody, ReadOptions, WriteOptions};
use super::output::{Both, Object, Written};
use super::values::{self, Decimal, Name, given};
use crate::failure::{Failure, Result};
use crate::gateway::Command;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Whole {
    #[serde(rename = "type")]
    kind: Name,
    #[serde(default, deserialize_with = "given")]
    data: Option<String>,
    #[serde(default, deserialize_with = "given")]
    data_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataAlone {
    #[serde(default, deserialize_with = "given")]
    data: Option<String>,
    #[serde(default, deserialize_with = "given")]
    data_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Place {
    home: Option<Name>,
    near: Option<Decimal>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Condition {
    if_version: Option<Decimal>,
}

type Conditional = Query<Condition, WriteOptions>;

pub async fn get(
    follower: Follower,
    Path(id): Path<Decimal>,
    Query(_, options): Query<Plain, ReadOptions>,
) -> Result<Response> {
    let command = options.add_to(Command::new("OBJ.GET").word(&id));
    let convert = |reply| Object::of(id, reply)?.ok_or_else(|| Failure::not_found("there is no such object"));
    follower.read(command, convert).await
}

pub async fn add(
    follower: Follower,
    Query(place, options): Query<Place, WriteOptions>,
    Body(body): Body<Whole>,
) -> Result<Response> {
    let command = Command::new("OBJ.ADD").word(body.kind).word(required(body.data, body.data_base64)?);
    let command = command.option("HOME", place.home).option("NEAR", place.near);
    let written = Written::of(follower.send(options.add_to(command)).await?)?;
    let location = [(header::LOCATION, format!("/v1/objects/{}", written.result))];
    let body = Both { first: json!({ "id": Decimal::from(written.result) }), second: written };
    Ok((StatusCode::CREATED, location, Json(body)).into_response())
}

pub async fn put(
    follower: Follower,
    Path(id): Path<Decimal>,
    query: Conditional,
    Body(body): Body<Whole>,
) -> Result<Response> {
    let command = Command::new("OBJ.PUT").word(id).word(body.kind);
    let command = command.word(required(body.data, body.data_base64)?);
    Ok(write(follower, command, query).await?.created_or_replaced())
}

pub async fn update(
    follower: Follower,
    Path(id): Path<Decimal>,
    query: Conditional,
    Body(body): Body<DataAlone>,
) -> Result<Response> {
    let command = Command::new("OBJ.UPDATE").word(id).word(required(body.data, body.data_base64)?);
    Ok(write(follower, command, query).await?.found_or_not("object"))
}

/// The patch is passed on as it was written, so that its numbers stay exact.
pub async fn merge(
    follower: Follower,
    Path(id): Path<Decimal>,
    query: Conditional,
    RawBody(patch): RawBody,
) -> Result<Response> {
    let command = Command::new("OBJ.MERGE").word(id).word(patch.get());
    Ok(write(follower, command, query).await?.found_or_not("object"))
}

pub async fn delete(follower: Follower, Path(id): Path<Decimal>, query: Conditional) -> Result<Response> {
    Ok(write(follower, Command::new("OBJ.DEL").word(id), query).await?.found_or_not("object"))
}

async fn write(follower: Follower, command: Command, query: Conditional) -> Result<Written> {
    let Query(condition, options) = query;
    Written::of(follower.send(options.add_to(command.option("IFVERSION", condition.if_version))).await?)
}

fn required(text: Option<String>, base64: Option<String>) -> Result<Vec<u8>> {
    values::bytes(text, base64)?.ok_or_else(|| Failure::malformed("give data or data_base64"))
}
