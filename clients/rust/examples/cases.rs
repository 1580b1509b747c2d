//! The Rust client's driver for the scripted cases. `clients/cases/README.md` describes its input and output.

use std::time::Duration;

use futures_util::TryStreamExt;
use liana_client::{
    ById, ChangeOp, Client, Count, Error, Ids, Item, Link, MergedLink, Object, Page, Read, Recent, Result,
    Session, Start, Write, Written, each, item, key_id, verb::Verb,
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
                let write = with(write, optional(it, "limit"), Write::limit);
                then!(with(write, optional(it, "keep"), Write::keep))
            }
            "increment_link" => {
                then!(client.increment_link(id, kind, id2, text(it, "delta").parse().unwrap()))
            }
            "delete_link" => then!(client.delete_link(id, kind, id2)),
            "retype_link" => then!(client.retype_link(id, kind, id2, text(it, "new_type"))),
            "check_link" => then!(client.check_link(id, kind, id2, it["exists"] == true)),
            "check_object" => then!(client.check_object(id, it["exists"] == true)),
            "check_version" => then!(client.check_version(id, number(it, "version"))),
            "clear_links" => then!(client.clear_links(id, kind)),
            "replace_links" => {
                let link = |it: &Value| Link {
                    id2: number(it, "id2"),
                    time: number(it, "time"),
                    data: text(it, "data").into(),
                };
                then!(client.replace_links(
                    id,
                    kind,
                    &Vec::from_iter(it["links"].as_array().unwrap().iter().map(link))
                ))
            }
            "purge_object" => then!(client.purge_object(id)),
            other => panic!("there is no call {other}"),
        }
    }};
}

async fn run(client: &Client, session: &mut Session, call: &Value) -> Result<Value> {
    let writes = call["writes"].as_array().into_iter().flatten();
    Ok(match text(call, "call") {
        "define_link" => json!(client.define(text(call, "type"), call["inverse"].as_str()).await?),
        "scan_objects" => {
            let item = |it: liana_client::ScannedObject| {
                json!([it.id, it.version, String::from_utf8_lossy(&it.data)])
            };
            scan(client.scan_objects(text(call, "type")), call, item).await?
        }
        "scan_links" => {
            let item = |it: liana_client::ScannedLink| {
                json!([it.id1, it.id2, it.time, String::from_utf8_lossy(&it.data)])
            };
            scan(client.scan_links(text(call, "type")), call, item).await?
        }
        "link_types" => client.link_types().await?.into_iter().map(|it| (it.name, it.inverse)).collect(),
        "key_id" => json!(key_id(text(call, "space"), text(call, "key"))),
        "links" => {
            let links = client.links(number(call, "id"), text(call, "type")).session(session).stream();
            Value::Array(links.map_ok(link).try_collect().await?)
        }
        "read" => read(client, session, call).await?,
        "plan" => plan(client, session, call).await?,
        "cursor" => json!(client.changes(Start::Now).await?.cursor()),
        "changes" => changes(client, call).await?,
        kind @ ("transaction" | "block") => {
            let block = if kind == "block" { client.block() } else { client.transaction() };
            let mut block = with(block, call["once"].as_str(), |block, key| block.once(key));
            writes.for_each(|it| with_write!(client, it, |write| block.push(write)));
            block.commit(session).await?.into_iter().map(written).collect()
        }
        "batch" => {
            let mut batch = client.batch();
            writes.for_each(|it| with_write!(client, it, |write| batch.push(write)));
            batch.send(session).await.into_iter().map(|it| it.map_or_else(failure, written)).collect()
        }
        _ => with_write!(client, call, |write| send(write, session).await?),
    })
}

async fn scan<T>(scan: liana_client::Scan<'_, T>, call: &Value, item: impl Fn(T) -> Value) -> Result<Value> {
    let scan = with(scan, call["cursor"].as_str(), |scan, cursor| scan.resume(cursor));
    let scan = with(scan, optional(call, "page_size"), |scan, size| scan.page_size(size));
    let mut scan = with(scan, optional(call, "parts"), |scan, parts| scan.part(number(call, "part"), parts));
    let (mut items, mut cursors) = (Vec::new(), Vec::new());
    while let Some(page) = scan.next_page().await? {
        items.extend(page.into_iter().map(&item));
        cursors.push(json!(scan.cursor()));
    }
    Ok(json!([items, cursors.first(), cursors.last()]))
}

async fn send<V: Verb<Result: Into<Value>>>(write: Write<'_, V>, session: &mut Session) -> Result<Value> {
    write.session(session).await.map(written)
}

/// A batch's type must be known, so the queries go in one list for each type of answer.
async fn read(client: &Client, session: &Session, call: &Value) -> Result<Value> {
    let (mut objects, mut counts, mut links, mut pages, mut recents) =
        (vec![], vec![], vec![], vec![], vec![]);
    let queries = call["queries"].as_array().unwrap();
    for it in queries {
        let (id, kind, id2) = (number(it, "id"), text(it, "type"), number(it, "id2"));
        match text(it, "query") {
            "obj" => objects.push(item::object(id)),
            "count" => counts.push(item::count(id, kind)),
            "link" => links.push(item::link(id, kind, id2)),
            "since" => recents.push(item::since(id, kind, number(it, "time"), number(it, "max"))),
            _ => pages.push(page_item(it)),
        }
    }
    let read = with_options(client.read((objects, counts, links, pages, recents)), session, call);
    let (mut objects, mut counts, mut links, mut pages, mut recents) = read.await?;
    let answer = |query: &Value| match text(query, "query") {
        "obj" => object(number(query, "id"), objects.remove(0)),
        "count" => count(counts.remove(0)),
        "link" => links.remove(0).map(link).into(),
        "since" => recent(recents.remove(0)),
        _ => page(pages.remove(0)),
    };
    Ok(queries.iter().map(answer).collect())
}

fn with_options<'a, B>(read: Read<'a, B>, session: &'a Session, call: &Value) -> Read<'a, B> {
    let read = read.session(session).without_priority();
    let read = with(read, call["fresh"].as_bool(), |read, _| read.fresh());
    let read = with(read, call["atomic"].as_bool(), |read, _| read.atomic());
    let read = with(read, optional(call, "max_age_ms"), |read, ms| read.max_age(Duration::from_millis(ms)));
    with(read, optional(call, "priority"), |read, priority| read.priority(priority as u8))
}

fn position(it: &Value) -> Link {
    Link { id2: number(it, "id2"), time: number(it, "time"), data: vec![] }
}

fn page_item(it: &Value) -> Item<Page> {
    let (id, kind, limit) = (number(it, "id"), text(it, "type"), number(it, "limit"));
    match text(it, "query") {
        "newest" => item::range(id, kind, number(it, "offset"), limit),
        "between" => item::time_range(id, kind, number(it, "low")..=number(it, "high"), limit),
        "page" => item::after(id, kind, &position(it), limit),
        "oldest" => item::reverse_range(id, kind, number(it, "offset"), limit),
        "reverse_page" => item::before(id, kind, &position(it), limit),
        other => panic!("there is no query {other}"),
    }
}

/// As in [`read`], the steps go in one list for each type of answer. One without `each` must give a page.
async fn plan(client: &Client, session: &Session, call: &Value) -> Result<Value> {
    let mut batch = (vec![], vec![], vec![], vec![], vec![], vec![], vec![], vec![]);
    let (mut sources, mut lists) = (Vec::<Option<Ids>>::new(), vec![]);
    for it in call["steps"].as_array().unwrap() {
        macro_rules! push {
            ($list:tt, $step:expr, $source:expr) => {{
                let step = $step;
                sources.push($source(&step));
                if it["quiet"] != true {
                    batch.$list.push(step);
                    lists.push($list);
                }
            }};
            ($list:tt, $step:expr) => {
                push!($list, $step, |step| Some(each(step)))
            };
        }
        let Some(source) = optional(it, "each") else {
            push!(0, page_item(it));
            continue;
        };
        let ids = sources[source as usize - 1].clone().unwrap();
        let ids = ids.part(number(it, "skip"), optional(it, "take").unwrap_or(u64::MAX));
        let (kind, limit, last) = (text(it, "type"), number(it, "limit"), position(it));
        match text(it, "query") {
            "obj" => push!(1, ids.object(), |_| None),
            "count" => push!(2, ids.count(kind), |_| None),
            "newest" => push!(3, ids.range(kind, number(it, "offset"), limit)),
            "between" => push!(3, ids.time_range(kind, number(it, "low")..=number(it, "high"), limit)),
            "page" => push!(3, ids.after(kind, &last, limit)),
            "oldest" => push!(3, ids.reverse_range(kind, number(it, "offset"), limit)),
            "reverse_page" => push!(3, ids.before(kind, &last, limit)),
            "since" => push!(7, ids.since(kind, last.time, number(it, "max")), |_| None),
            "link" => push!(4, ids.link(kind, last.id2)),
            "linked_from" => push!(5, ids.linked_from(number(it, "id"), kind)),
            "merge" => push!(6, ids.merge(kind, optional(it, "time").map(|_| &last), limit)),
            other => panic!("there is no step {other}"),
        }
    }
    let mut answers = with_options(client.plan(batch), session, call).await?;
    let merged = |it: MergedLink| json!([it.id1, it.version, it.link.id2, it.link.time, utf8(it.link.data)]);
    let answer = |list| match list {
        0 => page(answers.0.remove(0)),
        1 => answers.1.remove(0).into_iter().map(|(id, it)| json!([id, object(id, it)])).collect(),
        2 => pairs(answers.2.remove(0), count),
        3 => pairs(answers.3.remove(0), page),
        4 => pairs(answers.4.remove(0), |it| it.map(link).into()),
        5 => pairs(answers.5.remove(0), link),
        7 => pairs(answers.7.remove(0), recent),
        _ => answers.6.remove(0).into_iter().map(merged).collect(),
    };
    Ok(lists.into_iter().map(answer).collect())
}

fn pairs<T>(answers: ById<T>, plain: fn(T) -> Value) -> Value {
    answers.into_iter().map(|(id, it)| json!([id, plain(it)])).collect()
}

fn object(id: u64, object: Option<Object>) -> Value {
    json!(object.map(|it| (id, it.version, it.kind, utf8(it.data))))
}

fn recent(recent: Recent) -> Value {
    json!([recent.version, recent.count, recent.newer])
}

fn count(count: Count) -> Value {
    json!([count.version, count.count])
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
