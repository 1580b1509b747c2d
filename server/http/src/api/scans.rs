//! The routes for `OBJ.SCAN` and `LINK.SCAN`.

use axum::response::Response;
use serde::{Deserialize, Serialize};

use super::Follower;
use super::input::{NoOptions, Path, Query};
use super::values::{Data, Decimal, Name};
use crate::error::Result;
use crate::gateway::{Command, Reply};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scan {
    cursor: Option<String>,
    count: Option<Decimal>,
    #[serde(default)]
    part: u16,
    #[serde(default = "one")]
    parts: u16,
}

#[derive(Serialize)]
struct Page<T> {
    cursor: Option<String>,
    items: Vec<T>,
}

#[derive(Serialize)]
struct Object {
    id: Decimal,
    version: Decimal,
    #[serde(flatten)]
    data: Data,
}

#[derive(Serialize)]
struct Link {
    id1: Decimal,
    id2: Decimal,
    time: Decimal,
    #[serde(flatten)]
    data: Data,
}

fn one() -> u16 {
    1
}

pub async fn objects(
    follower: Follower,
    Path(kind): Path<Name>,
    Query(scan, NoOptions {}): Query<Scan, NoOptions>,
) -> Result<Response> {
    let object = |reply: Reply| {
        let [id, version, data] = reply.fields()?;
        Ok(Object { id: id.number()?.into(), version: version.number()?.into(), data: data.bytes()?.into() })
    };
    follower.read(scan.command("OBJ.SCAN", kind), move |reply| Page::from_reply(reply, object)).await
}

pub async fn links(
    follower: Follower,
    Path(kind): Path<Name>,
    Query(scan, NoOptions {}): Query<Scan, NoOptions>,
) -> Result<Response> {
    let link = |reply: Reply| {
        let [id1, id2, time, data] = reply.fields()?;
        let (id1, id2, time) = (id1.number()?.into(), id2.number()?.into(), time.number()?.into());
        Ok(Link { id1, id2, time, data: data.bytes()?.into() })
    };
    follower.read(scan.command("LINK.SCAN", kind), move |reply| Page::from_reply(reply, link)).await
}

impl Scan {
    fn command(self, name: &str, kind: Name) -> Command {
        let command = Command::new(name).word(kind).word(self.cursor.as_deref().unwrap_or("0"));
        command.option("COUNT", self.count).word("PART").number(self.part.into()).number(self.parts.into())
    }
}

impl<T> Page<T> {
    fn from_reply(reply: Reply, item: fn(Reply) -> Result<T>) -> Result<Page<T>> {
        let [cursor, items] = reply.fields()?;
        Ok(Page { cursor: cursor.or_nil().map(Reply::text).transpose()?, items: items.each(item)? })
    }
}
