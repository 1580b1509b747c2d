//! Makes the calls that the history checker in `testing/promises` sends, one on each line, and prints their outcomes.

use std::time::Duration;

use liana_client::{
    ChangeOp, Client, Config, Count, Error, Link, Object, Page, Result, Session, Start, Write, Written, each,
    item, verb,
};
use serde_json::{Value, json};

fn main() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut config = Config::new(&std::env::args().nth(1).unwrap());
    if let Ok(authority) = std::env::var("LIANA_CA") {
        let password = std::env::var("LIANA_PASSWORD").unwrap();
        config = config.authority(std::fs::read(authority).unwrap()).password(password);
    }
    let client = runtime.block_on(Client::connect(config)).unwrap();
    for line in std::io::stdin().lines() {
        let (client, call): (_, Value) = (client.clone(), serde_json::from_str(&line.unwrap()).unwrap());
        runtime.spawn(async move {
            let (result, token) = answer(&client, &call).await.unwrap_or_else(|it| (failure(it), "".into()));
            println!("{}", json!([call["n"], result, token]));
        });
    }
}

/// Returns the call's result, and the session's token or the feed's cursor.
async fn answer(client: &Client, call: &Value) -> Result<(Value, String)> {
    let mut session: Session = call["token"].as_str().unwrap_or("").parse()?;
    let writes = call["ws"].as_array().into_iter().flatten();
    let result = match text(&call["call"]) {
        "read" => read(client, &session, call).await?,
        "plan" => plan(client, call).await?,
        "changes" => return changes(client, call).await,
        "each" => {
            let mut outcomes = Vec::new();
            for w in writes {
                outcomes.push(outcome(with_write!(client, w, |write| write
                    .session(&mut session)
                    .await
                    .map(|it| Written { result: Into::<u64>::into(it.result), version: it.version }))));
            }
            outcomes.into()
        }
        "block" => {
            let mut block = client.block();
            writes.for_each(|w| with_write!(client, w, |write| block.push(write)));
            if let Some(key) = call["once"].as_str() {
                block = block.once(key);
            }
            block.commit(&mut session).await?.into_iter().map(Ok).map(outcome).collect()
        }
        _ => {
            let mut batch = client.batch();
            writes.for_each(|w| with_write!(client, w, |write| batch.push(write)));
            batch.send(&mut session).await.into_iter().map(outcome).collect()
        }
    };
    Ok((result, session.to_string()))
}

/// Each kind of write has a type of its own, so a closure could not take them all.
macro_rules! with_write {
    ($client:expr, $w:expr, |$write:ident| $use:expr) => {
        match text(&$w["op"]) {
            "add" => {
                let $write = keyed(add_object($client, $w), $w);
                $use
            }
            "link" => {
                let $write = keyed(add_link($client, $w), $w);
                $use
            }
            "unlink" | "retype" => {
                let $write = keyed(edit_link($client, $w), $w);
                $use
            }
            _ => {
                let $write = keyed(edit_object($client, $w), $w);
                $use
            }
        }
    };
}
use with_write;

fn keyed<'a, V>(write: Write<'a, V>, w: &Value) -> Write<'a, V> {
    if w["once"].is_null() { write } else { write.once(text(&w["once"])) }
}

fn add_object<'a>(client: &'a Client, w: &Value) -> Write<'a, verb::AddObject> {
    let write = client.add_object(text(&w["type"]), text(&w["data"]));
    match (w.get("home"), w.get("near")) {
        (Some(region), _) => write.home(text(region)),
        (_, Some(id)) => write.near(number(id)),
        _ => write,
    }
}

fn edit_object<'a>(client: &'a Client, w: &Value) -> Write<'a, verb::EditObject> {
    let id = number(&w["id"]);
    let write = match text(&w["op"]) {
        "put" => client.put_object(id, text(&w["type"]), text(&w["data"])),
        "update" => client.update_object(id, text(&w["data"])),
        "merge" => client.merge_object(id, text(&w["data"])),
        _ => client.delete_object(id),
    };
    if w["ifv"].is_null() { write } else { write.if_version(number(&w["ifv"])) }
}

fn add_link<'a>(client: &'a Client, w: &Value) -> Write<'a, verb::AddLink> {
    let write = client.add_link(number(&w["id"]), text(&w["type"]), number(&w["id2"])).data(text(&w["data"]));
    if w["time"].is_null() { write } else { write.time(number(&w["time"])) }
}

fn edit_link<'a>(client: &'a Client, w: &Value) -> Write<'a, verb::EditLink> {
    let (id, kind, id2) = (number(&w["id"]), text(&w["type"]), number(&w["id2"]));
    match w.get("to") {
        Some(new_kind) => client.retype_link(id, kind, id2, text(new_kind)),
        None => client.delete_link(id, kind, id2),
    }
}

/// A batch's type names the types of its answers, so the items are read in three groups, and put back in their order.
async fn read(client: &Client, session: &Session, call: &Value) -> Result<Value> {
    let items = call["items"].as_array().unwrap();
    let (mut objects, mut counts, mut pages) = (Vec::new(), Vec::new(), Vec::new());
    for it in items {
        let (at, kind) = (|index: usize| number(&it[index]), it[2].as_str().unwrap_or(""));
        match text(&it[0]) {
            "OBJ" => objects.push(item::object(at(1))),
            "COUNT" => counts.push(item::count(at(1), kind)),
            "RANGE" => pages.push(item::range(at(1), kind, at(3), at(4))),
            "TIMERANGE" => pages.push(item::time_range(at(1), kind, at(4)..=at(3), at(5))),
            _ => pages.push(item::after(at(1), kind, &Link { time: at(3), id2: at(4), data: vec![] }, at(5))),
        }
    }
    let mut request = client.read((objects, (counts, pages))).session(session);
    if call["fresh"] == true {
        request = request.fresh();
    } else if !call["max_age"].is_null() {
        request = request.max_age(Duration::from_millis(number(&call["max_age"])));
    }
    let (mut objects, (mut counts, mut pages)) = request.await?;
    let answers = items.iter().map(|it| match text(&it[0]) {
        "OBJ" => object(objects.remove(0)),
        "COUNT" => count(counts.remove(0)),
        _ => page(pages.remove(0)),
    });
    Ok(answers.collect())
}

/// Reads a range, and then the object and a count for each of its links.
async fn plan(client: &Client, call: &Value) -> Result<Value> {
    let at = |index: usize| number(&call["source"][index]);
    let source = item::range(at(1), text(&call["source"][2]), at(3), at(4));
    let ids = each(&source);
    let (links, objects, counts) =
        client.plan((source, ids.object(), ids.count(text(&call["type"])))).await?;
    let objects: Value = objects.into_iter().map(|(id, it)| json!([id, object(it)])).collect();
    let counts: Value = counts.into_iter().map(|(id, it)| json!([id, count(it)])).collect();
    Ok(json!([page(links), objects, counts]))
}

fn object(object: Option<Object>) -> Value {
    object.map(|it| json!([it.version, it.kind, string(it.data)])).into()
}

fn count(Count { version, count }: Count) -> Value {
    json!([version, count])
}

fn page(Page { version, count, links }: Page) -> Value {
    let links: Value = links.into_iter().map(|it| json!([it.id2, it.time, string(it.data)])).collect();
    json!([version, count, links])
}

async fn changes(client: &Client, call: &Value) -> Result<(Value, String)> {
    let start = call["cursor"].as_str().map_or(Start::Beginning, Start::Cursor);
    let (mut feed, mut changes) = (client.changes(start).await?.page_size(100), Vec::new());
    for _ in 0..number(&call["count"]) {
        let change = feed.next().await?;
        let (op, id2, time, data) = match change.op {
            ChangeOp::Put(data) => ("put", None, None, Some(data)),
            ChangeOp::Delete => ("del", None, None, None),
            ChangeOp::Link(link) => ("link", Some(link.id2), Some(link.time), Some(link.data)),
            ChangeOp::Unlink(id2) => ("unlink", Some(id2), None, None),
        };
        changes.push(json!([op, change.id, change.kind, change.version, id2, time, data.map(string)]));
    }
    Ok((changes.into(), feed.cursor()))
}

fn outcome(result: Result<Written<u64>>) -> Value {
    result.map_or_else(failure, |written| json!([written.result, written.version]))
}

fn failure(error: Error) -> Value {
    let (code, once) = match &error {
        Error::Conflict(_) => ("CONFLICT", None),
        Error::Unavailable(_) => ("UNAVAILABLE", None),
        Error::Overloaded(_) => ("OVERLOADED", None),
        Error::Unknown { once, .. } => ("UNKNOWN", Some(once)),
        Error::Trimmed(_) => ("TRIMMED", None),
        _ => ("ERR", None),
    };
    json!({ "e": format!("{code} {error}"), "once": once })
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// Numbers arrive as strings, which JavaScript needs.
fn number(value: &Value) -> u64 {
    text(value).parse().unwrap()
}

fn string(data: Vec<u8>) -> String {
    String::from_utf8(data).unwrap()
}
