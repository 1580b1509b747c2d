//! The Rust client's driver for the scripted cases. `clients/cases/README.md` describes its input and output.

use std::time::Duration;

use futures_util::TryStreamExt;
use liana_client::{
    ChangeOp, Client, Error, Link, Page, Result, Session, Start, Write, Written, item, key_id, verb::Verb,
};
use serde_json::{Value, json};

fn main() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let client = runtime.block_on(Client::connect(&std::env::args().nth(1).unwrap())).unwrap();
    for line in std::io::stdin().lines() {
        let call: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let timeout = optional(&call, "timeout_ms").map_or(Duration::MAX, Duration::from_millis);
        let reply = text(&call, "token").parse().and_then(|mut session: Session| {
            let value = runtime.block_on(run(&client.with_timeout(timeout), &mut session, &call))?;
            Ok(json!({"value": value, "token": session.as_str()}))
        });
        println!("{}", reply.unwrap_or_else(failure));
    }
}

fn text<'a>(fields: &'a Value, name: &str) -> &'a str {
    fields[name].as_str().unwrap_or("")
}

fn optional(fields: &Value, name: &str) -> Option<u64> {
    fields[name].as_str().map(|digits| digits.parse().unwrap())
}

fn number(fields: &Value, name: &str) -> u64 {
    optional(fields, name).unwrap_or(0)
}

/// Applies an option, if the call has it.
fn with<T, V>(builder: T, value: Option<V>, set: impl FnOnce(T, V) -> T) -> T {
    match value {
        Some(value) => set(builder, value),
        None => builder,
    }
}

/// Evaluates `$then` with the write that `$it` describes, whose type depends on its command.
macro_rules! with_write {
    ($client:expr, $it:expr, |$write:ident| $then:expr) => {{
        let (client, it) = ($client, $it);
        let (id, kind, id2, data) = (number(it, "id"), text(it, "type"), number(it, "id2"), text(it, "data"));
        let ttl = optional(it, "ttl_ms").map(Duration::from_millis);
        macro_rules! then {
            ($made:expr) => {{
                let $write = with($made, it["once"].as_str(), |write, key| write.once(key));
                $then
            }};
        }
        match text(it, "call") {
            call @ ("add_object" | "new_id") => {
                let write = if call == "new_id" { client.new_id() } else { client.add_object(kind, data) };
                let write = with(write, it["home"].as_str(), |write, home| write.home(home));
                let write = with(write, optional(it, "near"), |write, near| write.near(near));
                then!(with(write, ttl, |write, ttl| write.ttl(ttl)))
            }
            call @ ("put_object" | "update_object" | "merge_object" | "delete_object") => {
                let write = match call {
                    "put_object" => client.put_object(id, kind, data),
                    "update_object" => client.update_object(id, data),
                    "merge_object" => client.merge_object(id, data),
                    _ => client.delete_object(id),
                };
                let write = with(write, optional(it, "if_version"), |write, it| write.if_version(it));
                then!(with(write, ttl, |write, ttl| write.ttl(ttl)))
            }
            "add_link" => {
                let write =
                    with(client.add_link(id, kind, id2).data(data), optional(it, "time"), Write::time);
                let write = with(write, it["if_absent"].as_bool(), |write, _| write.if_absent());
                then!(with(write, optional(it, "keep"), Write::keep))
            }
            "increment_link" => {
                then!(client.increment_link(id, kind, id2, text(it, "delta").parse().unwrap()))
            }
            "delete_link" => then!(client.delete_link(id, kind, id2)),
            "retype_link" => then!(client.retype_link(id, kind, id2, text(it, "new_type"))),
            "check_link" => then!(client.check_link(id, kind, id2, it["exists"] == true)),
            "clear_links" => then!(client.clear_links(id, kind)),
            "purge_object" => then!(client.purge_object(id)),
            other => panic!("there is no call {other}"),
        }
    }};
}

async fn run(client: &Client, session: &mut Session, call: &Value) -> Result<Value> {
    let writes = call["writes"].as_array().into_iter().flatten();
    Ok(match text(call, "call") {
        "define_link" => json!(client.define(text(call, "type"), call["inverse"].as_str()).await?),
        "link_types" => client.link_types().await?.into_iter().map(|it| (it.name, it.inverse)).collect(),
        "key_id" => json!(key_id(text(call, "space"), text(call, "key"))),
        "links" => {
            let links = client.links(number(call, "id"), text(call, "type")).session(session).stream();
            Value::Array(links.map_ok(link).try_collect().await?)
        }
        "read" => read(client, session, call).await?,
        "cursor" => json!(client.changes(Start::Now).await?.cursor()),
        "changes" => changes(client, call).await?,
        "block" => {
            let mut block = with(client.block(), call["once"].as_str(), |block, key| block.once(key));
            writes.for_each(|each| with_write!(client, each, |write| block.push(write)));
            block.commit(session).await?.into_iter().map(written).collect()
        }
        "batch" => {
            let mut batch = client.batch();
            writes.for_each(|each| with_write!(client, each, |write| batch.push(write)));
            batch.send(session).await.into_iter().map(|it| it.map_or_else(failure, written)).collect()
        }
        _ => with_write!(client, call, |write| send(write, session).await?),
    })
}

async fn send<V: Verb<Result: Into<Value>>>(write: Write<'_, V>, session: &mut Session) -> Result<Value> {
    write.session(session).await.map(written)
}

/// A batch's type must be known, so the queries go in one list for each type of answer.
async fn read(client: &Client, session: &Session, call: &Value) -> Result<Value> {
    let (mut objects, mut counts, mut links, mut pages) = (vec![], vec![], vec![], vec![]);
    let queries = call["queries"].as_array().unwrap();
    for it in queries {
        let (id, kind, id2, limit) =
            (number(it, "id"), text(it, "type"), number(it, "id2"), number(it, "limit"));
        match text(it, "query") {
            "obj" => objects.push(item::object(id)),
            "count" => counts.push(item::count(id, kind)),
            "link" => links.push(item::link(id, kind, id2)),
            "newest" => pages.push(item::range(id, kind, number(it, "offset"), limit)),
            "between" => {
                pages.push(item::time_range(id, kind, number(it, "low")..=number(it, "high"), limit))
            }
            "page" => pages.push(item::after(
                id,
                kind,
                &Link { id2, time: number(it, "time"), data: vec![] },
                limit,
            )),
            other => panic!("there is no query {other}"),
        }
    }
    let read = client.read((objects, counts, links, pages)).session(session).without_priority();
    let read = with(read, call["fresh"].as_bool(), |read, _| read.fresh());
    let read = with(read, optional(call, "max_age_ms"), |read, ms| read.max_age(Duration::from_millis(ms)));
    let read = with(read, optional(call, "priority"), |read, priority| read.priority(priority as u8));
    let (mut objects, mut counts, mut links, mut pages) = read.await?;
    let answer = |query: &Value| match text(query, "query") {
        "obj" => json!(objects.remove(0).map(|it| (number(query, "id"), it.version, it.kind, utf8(it.data)))),
        "count" => Some(counts.remove(0)).map(|it| json!([it.version, it.count])).into(),
        "link" => links.remove(0).map(link).into(),
        _ => page(pages.remove(0)),
    };
    Ok(queries.iter().map(answer).collect())
}

async fn changes(client: &Client, call: &Value) -> Result<Value> {
    let (mut feed, mut changes) = (client.changes(Start::Cursor(text(call, "cursor"))).await?, vec![]);
    for _ in 0..number(call, "count") {
        let change = feed.next().await?;
        let op = match change.op {
            ChangeOp::Put(_) => "put",
            ChangeOp::Delete => "del",
            ChangeOp::Link(_) => "link",
            ChangeOp::Unlink(_) => "unlink",
        };
        changes.push(json!([op, change.id, change.kind, change.version]));
    }
    Ok(changes.into())
}

fn utf8(data: Vec<u8>) -> String {
    String::from_utf8(data).unwrap()
}

fn link(link: Link) -> Value {
    json!([link.id2, link.time, utf8(link.data)])
}

fn page(page: Page) -> Value {
    json!([page.version, page.count, Vec::from_iter(page.links.into_iter().map(link))])
}

fn written(written: Written<impl Into<Value>>) -> Value {
    json!([written.result.into(), written.version])
}

fn failure(error: Error) -> Value {
    let code = match error {
        Error::Unknown { once, .. } => return json!({"error": "UNKNOWN", "once": once}),
        Error::Invalid(_) => "ERR",
        Error::Conflict(_) => "CONFLICT",
        Error::Unavailable(_) => "UNAVAILABLE",
        Error::TimedOut(_) => "TIMEOUT",
        Error::Overloaded(_) => "OVERLOADED",
        Error::NoPermission(_) => "NOPERM",
        other => panic!("{other}"),
    };
    json!({"error": code})
}
