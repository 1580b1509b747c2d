//! The routes for the `OBJ.*` commands.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;

use super::Follower;
use super::input::{Body, NoParameters, Options, Path, Query, RawBody, ReadOptions, WriteOptions};
use super::output::{Merged, Object, WriteResult};
use super::values::{self, Decimal, Name, not_null, optional_number};
use crate::error::{ApiError, Result};
use crate::gateway::Command;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewObject {
    #[serde(rename = "type")]
    kind: Name,
    #[serde(default, deserialize_with = "optional_number")]
    ttl_ms: Option<Decimal>,
    #[serde(default, deserialize_with = "not_null")]
    data: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    data_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewData {
    #[serde(default, deserialize_with = "not_null")]
    data: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    data_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Placement {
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
    Query(_, options): Query<NoParameters, ReadOptions>,
) -> Result<Response> {
    let command = options.add_to(Command::new("OBJ.GET").word(&id));
    let convert =
        |reply| Object::from_reply(id, reply)?.ok_or_else(|| ApiError::not_found("there is no such object"));
    follower.read(command, convert).await
}

pub async fn add(
    follower: Follower,
    Query(placement, options): Query<Placement, WriteOptions>,
    Body(body): Body<NewObject>,
) -> Result<Response> {
    let command = Command::new("OBJ.ADD").word(body.kind).word(required(body.data, body.data_base64)?);
    let command =
        command.option("TTL", body.ttl_ms).option("HOME", placement.home).option("NEAR", placement.near);
    let written = WriteResult::from_reply(follower.send(options.add_to(command)).await?)?;
    let location = [(header::LOCATION, format!("/v1/objects/{}", written.result))];
    let body = Merged { first: json!({ "id": Decimal::from(written.result) }), second: written };
    Ok((StatusCode::CREATED, location, Json(body)).into_response())
}

pub async fn new_id(
    follower: Follower,
    Query(placement, options): Query<Placement, WriteOptions>,
) -> Result<Response> {
    let command = Command::new("OBJ.NEWID").option("HOME", placement.home).option("NEAR", placement.near);
    let written = WriteResult::from_reply(follower.send(options.add_to(command)).await?)?;
    Ok(Json(Merged { first: json!({ "id": Decimal::from(written.result) }), second: written })
        .into_response())
}

pub async fn put(
    follower: Follower,
    Path(id): Path<Decimal>,
    query: Conditional,
    Body(body): Body<NewObject>,
) -> Result<Response> {
    let command = Command::new("OBJ.PUT").word(id).word(body.kind);
    let command = command.word(required(body.data, body.data_base64)?).option("TTL", body.ttl_ms);
    Ok(write(follower, command, query).await?.created_or_replaced())
}

pub async fn update(
    follower: Follower,
    Path(id): Path<Decimal>,
    query: Conditional,
    Body(body): Body<NewData>,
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
    let command = Command::new("OBJ.MERGE").word(id).word(Box::<str>::from(patch).into_string());
    Ok(write(follower, command, query).await?.found_or_not("object"))
}

pub async fn delete(follower: Follower, Path(id): Path<Decimal>, query: Conditional) -> Result<Response> {
    Ok(write(follower, Command::new("OBJ.DEL").word(id), query).await?.found_or_not("object"))
}

/// An absent object is no error, since its lists are cleared all the same.
pub async fn purge(
    follower: Follower,
    Path(id): Path<Decimal>,
    Query(_, options): Query<NoParameters, WriteOptions>,
) -> Result<Response> {
    let written =
        WriteResult::from_reply(follower.send(options.add_to(Command::new("OBJ.PURGE").word(id))).await?)?;
    Ok(Json(Merged { first: json!({ "existed": written.result == 1 }), second: written }).into_response())
}

async fn write(follower: Follower, command: Command, query: Conditional) -> Result<WriteResult> {
    let Query(condition, options) = query;
    WriteResult::from_reply(
        follower.send(options.add_to(command.option("IFVERSION", condition.if_version))).await?,
    )
}

pub fn required(text: Option<String>, base64: Option<String>) -> Result<Vec<u8>> {
    values::bytes(text, base64)?.ok_or_else(|| ApiError::malformed("give data or data_base64"))
}
