//! The routes for the `LINK.*` commands: reads of a list, and writes of one link or a whole list.

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::json;

use super::Follower;
use super::input::{Body, NoParameters, Options, Path, Query, ReadOptions, WriteOptions};
use super::output::{Count, List, Merged, Recent, WriteResult};
use super::values::{self, Decimal, Delta, Name, not_null, optional_number};
use crate::error::{ApiError, Result};
use crate::gateway::Command;

const MAX_IDS: usize = 1000;

type ListPath = Path<(Decimal, Name)>;
type LinkPath = Path<(Decimal, Name, Decimal)>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Range {
    #[serde(default)]
    offset: u64,
    #[serde(default = "default_limit")]
    limit: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeRange {
    high: Decimal,
    low: Decimal,
    #[serde(default = "default_limit")]
    limit: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    time: Decimal,
    id2: Decimal,
    #[serde(default = "default_limit")]
    limit: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Since {
    time: Decimal,
    #[serde(default = "default_limit")]
    max: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewLink {
    #[serde(default, deserialize_with = "not_null")]
    time: Option<Decimal>,
    #[serde(default, deserialize_with = "not_null")]
    data: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    data_base64: Option<String>,
    #[serde(default)]
    if_absent: bool,
    #[serde(default, deserialize_with = "optional_number")]
    keep: Option<Decimal>,
    #[serde(default, deserialize_with = "optional_number")]
    limit: Option<Decimal>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Increment {
    delta: Delta,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewType {
    #[serde(rename = "type")]
    kind: Name,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewList {
    links: Vec<ListedLink>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListedLink {
    id2: Decimal,
    time: Decimal,
    #[serde(default, deserialize_with = "not_null")]
    data: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    data_base64: Option<String>,
}

pub fn default_limit() -> u64 {
    100
}

pub async fn count(
    follower: Follower,
    list: ListPath,
    Query(_, options): Query<NoParameters, ReadOptions>,
) -> Result<Json<Count>> {
    Count::from_reply(follower.send(options.add_to(on_list("LINK.COUNT", list))).await?).map(Json)
}

pub async fn range(
    follower: Follower,
    list: ListPath,
    Query(Range { offset, limit }, options): Query<Range, ReadOptions>,
) -> Result<Response> {
    read(follower, on_list("LINK.RANGE", list).number(offset).number(limit), options).await
}

pub async fn time_range(
    follower: Follower,
    list: ListPath,
    Query(TimeRange { high, low, limit }, options): Query<TimeRange, ReadOptions>,
) -> Result<Response> {
    read(follower, on_list("LINK.TIMERANGE", list).word(high).word(low).number(limit), options).await
}

pub async fn page(
    follower: Follower,
    list: ListPath,
    Query(Page { time, id2, limit }, options): Query<Page, ReadOptions>,
) -> Result<Response> {
    read(follower, on_list("LINK.PAGE", list).word(time).word(id2).number(limit), options).await
}

pub async fn reverse_range(
    follower: Follower,
    list: ListPath,
    Query(Range { offset, limit }, options): Query<Range, ReadOptions>,
) -> Result<Response> {
    read(follower, on_list("LINK.REVRANGE", list).number(offset).number(limit), options).await
}

pub async fn reverse_page(
    follower: Follower,
    list: ListPath,
    Query(Page { time, id2, limit }, options): Query<Page, ReadOptions>,
) -> Result<Response> {
    read(follower, on_list("LINK.REVPAGE", list).word(time).word(id2).number(limit), options).await
}

pub async fn since(
    follower: Follower,
    list: ListPath,
    Query(Since { time, max }, options): Query<Since, ReadOptions>,
) -> Result<Json<Recent>> {
    let command = on_list("LINK.SINCE", list).word(time).number(max);
    Recent::from_reply(follower.send(options.add_to(command)).await?).map(Json)
}

pub async fn get_by_ids(
    follower: Follower,
    Path((id1, kind, ids)): Path<(Decimal, Name, String)>,
    Query(_, options): Query<NoParameters, ReadOptions>,
) -> Result<Response> {
    // Passing on one id more than the limit is enough to make the follower refuse the command.
    let mut ids = ids.split(',').take(MAX_IDS + 1).map(|id| Decimal::try_from(id.to_owned()));
    let command = ids.try_fold(on_list("LINK.GET", Path((id1, kind))), |command, id| Ok(command.word(id?)));
    read(follower, command.map_err(|reason: &str| ApiError::malformed(reason))?, options).await
}

pub async fn add(
    follower: Follower,
    link: LinkPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
    Body(body): Body<NewLink>,
) -> Result<Response> {
    let data = values::bytes(body.data, body.data_base64)?;
    let command = on_link("LINK.ADD", link).option("TIME", body.time).option("DATA", data);
    let command = command.flag("NX", body.if_absent).option("KEEP", body.keep).option("LIMIT", body.limit);
    Ok(WriteResult::from_reply(follower.send(options.add_to(command)).await?)?.created_or_replaced())
}

pub async fn increment(
    follower: Follower,
    link: LinkPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
    Body(body): Body<Increment>,
) -> Result<Response> {
    let command = on_link("LINK.INCR", link).word(body.delta);
    let written = WriteResult::from_reply(follower.send(options.add_to(command)).await?)?;
    Ok(Json(Merged { first: json!({ "time": Decimal::from(written.result) }), second: written })
        .into_response())
}

pub async fn delete(
    follower: Follower,
    link: LinkPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
) -> Result<Response> {
    Ok(WriteResult::from_reply(follower.send(options.add_to(on_link("LINK.DEL", link))).await?)?
        .found_or_not("link"))
}

pub async fn retype(
    follower: Follower,
    link: LinkPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
    Body(body): Body<NewType>,
) -> Result<Response> {
    let command = on_link("LINK.RETYPE", link).word(body.kind);
    Ok(WriteResult::from_reply(follower.send(options.add_to(command)).await?)?.found_or_not("link"))
}

pub async fn clear(
    follower: Follower,
    list: ListPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
) -> Result<Response> {
    write_list(follower, options.add_to(on_list("LINK.CLEAR", list))).await
}

pub async fn replace(
    follower: Follower,
    list: ListPath,
    Query(_, options): Query<NoParameters, WriteOptions>,
    Body(NewList { links }): Body<NewList>,
) -> Result<Response> {
    let mut command = on_list("LINK.REPLACE", list).number(links.len() as u64);
    for ListedLink { id2, time, data, data_base64 } in links {
        command = command.word(id2).word(time).word(values::bytes(data, data_base64)?.unwrap_or_default());
    }
    write_list(follower, options.add_to(command)).await
}

async fn write_list(follower: Follower, command: Command) -> Result<Response> {
    let written = WriteResult::from_reply(follower.send(command).await?)?;
    Ok(Json(Merged { first: json!({ "count": written.result }), second: written }).into_response())
}

fn on_list(name: &str, Path((id1, kind)): ListPath) -> Command {
    Command::new(name).word(id1).word(kind)
}

fn on_link(name: &str, Path((id1, kind, id2)): LinkPath) -> Command {
    on_list(name, Path((id1, kind))).word(id2)
}

async fn read(follower: Follower, command: Command, options: ReadOptions) -> Result<Response> {
    follower.read(options.add_to(command), List::from_reply).await
}
