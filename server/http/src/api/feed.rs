//! The routes for the change feed.

use std::collections::BTreeMap;

use axum::Json;
use axum::response::Response;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::Follower;
use super::input::{Body, NoOptions, Path, Query};
use super::values::{Data, Decimal, whole_number};
use crate::error::Result;
use crate::gateway::{Command, Reply, unexpected_reply};

/// The body of a read. It is not a query string, because a cluster may have thousands of shards.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    /// For each shard to read, the id of the last entry that the consumer has, or `0`, or `$`.
    after: BTreeMap<Decimal, String>,
    #[serde(default, deserialize_with = "whole_number")]
    count: u64,
    #[serde(default, deserialize_with = "whole_number")]
    wait_ms: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Range {
    start: Option<String>,
    end: Option<String>,
    count: Option<Decimal>,
}

#[derive(Serialize)]
struct Changes {
    changes: Vec<Change>,
}

#[derive(Serialize)]
struct Change {
    shard: u16,
    position: String,
    /// The entry's `op`, `id`, `type`, `id2` and `time`, as far as it has them.
    #[serde(flatten)]
    fields: BTreeMap<String, String>,
    #[serde(flatten)]
    data: Option<Data>,
}

pub async fn shards(follower: Follower) -> Result<Json<Value>> {
    let info = follower.send(Command::new("INFO")).await?.text()?;
    let shards = info.lines().find_map(|line| line.strip_prefix("shards:")?.parse::<u16>().ok());
    Ok(Json(json!({ "shards": shards.ok_or_else(unexpected_reply)? })))
}

pub async fn read(follower: Follower, Body(Read { after, count, wait_ms }): Body<Read>) -> Result<Response> {
    let mut command = Command::new("XREAD").word("COUNT").number(count);
    if wait_ms > 0 {
        command = command.word("BLOCK").number(wait_ms);
    }
    command = after.keys().map(stream_name).fold(command.word("STREAMS"), Command::word);
    command = after.into_values().fold(command, Command::word);
    let convert = |reply: Reply| {
        let mut changes = Vec::new();
        for stream in items_or_none(reply)? {
            let [name, entries] = stream.fields()?;
            changes.extend(Change::all_of(&name.text()?, entries)?);
        }
        Ok(Changes { changes })
    };
    follower.read(command, convert).await
}

pub async fn range(
    follower: Follower,
    Path(shard): Path<Decimal>,
    Query(Range { start, end, count }, NoOptions {}): Query<Range, NoOptions>,
) -> Result<Response> {
    let name = stream_name(&shard);
    let command = Command::new("XRANGE").word(&name);
    let command = command.word(start.as_deref().unwrap_or("-")).word(end.as_deref().unwrap_or("+"));
    let convert = move |entries| Ok(Changes { changes: Change::all_of(&name, entries)? });
    follower.read(command.option("COUNT", count), convert).await
}

pub async fn info(follower: Follower, Path(shard): Path<Decimal>) -> Result<Response> {
    let convert = |reply: Reply| {
        let mut fields = named_fields(reply)?;
        let mut take = |name: &str| fields.remove(name).ok_or_else(unexpected_reply);
        Ok(json!({
            "length": take("length")?.number()?,
            "oldest_position": take("max-deleted-entry-id")?.text()?,
            "latest_position": take("last-generated-id")?.text()?,
        }))
    };
    follower.read(Command::new("XINFO").word("STREAM").word(stream_name(&shard)), convert).await
}

impl Change {
    fn all_of(stream: &str, entries: Reply) -> Result<Vec<Change>> {
        let shard = stream.rsplit(':').next().and_then(|digits| digits.parse().ok());
        let shard = shard.ok_or_else(unexpected_reply)?;
        items_or_none(entries)?.into_iter().map(|entry| Change::from_entry(shard, entry)).collect()
    }

    fn from_entry(shard: u16, entry: Reply) -> Result<Change> {
        let [position, fields] = entry.fields()?;
        let mut fields = named_fields(fields)?;
        let data = fields.remove("data").map(Reply::bytes).transpose()?.map(Data::from);
        let fields =
            fields.into_iter().map(|(name, value)| Ok((name, value.text()?))).collect::<Result<_>>()?;
        Ok(Change { shard, position: position.text()?, fields, data })
    }
}

fn stream_name(shard: &Decimal) -> String {
    format!("changes:{shard}")
}

/// Redis answers with nil in place of some empty arrays.
fn items_or_none(reply: Reply) -> Result<Vec<Reply>> {
    reply.or_nil().map_or(Ok(Vec::new()), Reply::items)
}

/// Takes apart a flat array of names and values.
fn named_fields(reply: Reply) -> Result<BTreeMap<String, Reply>> {
    let mut items = reply.items()?.into_iter();
    let mut fields = BTreeMap::new();
    while let (Some(name), Some(value)) = (items.next(), items.next()) {
        fields.insert(name.text()?, value);
    }
    Ok(fields)
}
