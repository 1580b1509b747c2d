//! `OBJ.SCAN` and `LINK.SCAN`, on a real store. The simulator's stories race them with writes and faults.

use redis::{FromRedisValue, Value};

use crate::harness::{Client, TestEnv, eventually};

type Page<T> = (Option<String>, Vec<T>);
type Object = (u64, u64, String);
type Link = (u64, u64, u64, String);

/// Returns the pages of a scan, whose cursor stands in place of the `?`.
pub fn pages<T: FromRedisValue>(db: &mut Client, command: &str) -> Vec<Vec<T>> {
    let (mut cursor, mut pages) = (Some("0".to_owned()), Vec::new());
    while let Some(text) = cursor {
        let (next, page): Page<T> = db.call(&command.replace('?', &text));
        pages.push(page);
        cursor = next;
    }
    pages
}

pub fn sorted<T: FromRedisValue + Ord>(db: &mut Client, command: &str) -> Vec<T> {
    let mut items: Vec<_> = pages(db, command).into_iter().flatten().collect();
    items.sort_unstable();
    items
}

#[test]
fn a_scan_shows_the_objects_of_its_type_with_their_versions() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let ids = [0, 1, 2, 3, i64::MAX as u64];
    let versions = ids.map(|id| db.write(&format!("OBJ.PUT {id} user u{id}")).1);
    db.write_all(
        ["OBJ.PUT 7 users x", "OBJ.PUT 8 user x", "OBJ.DEL 8", "OBJ.PUT 9 user x TTL 1"].map(String::from),
    );
    eventually("the object expires", || db.data(9).is_none());
    let expected =
        Vec::from_iter(ids.iter().zip(versions).map(|(&id, version)| (id, version, format!("u{id}"))));
    for count in [1, 2, 10_000] {
        let command = format!("obj.scan user ? count {count}");
        assert_eq!(sorted::<Object>(&mut db, &command), expected);
        assert!(pages::<Object>(&mut db, &command).iter().all(|page| page.len() <= count));
    }
    assert_eq!(sorted::<Object>(&mut db, "OBJ.SCAN nothing ?"), []);
}

#[test]
fn a_scan_shows_each_link_of_short_and_long_lists_and_of_their_inverses() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE fans INVERSE likes");
    let largest = i64::MAX as u64;
    let ends = [(1, 5000), (2, 3), (largest, 200)]
        .into_iter()
        .flat_map(|(id1, n)| (0..n).map(move |id2| (id1, id2)));
    let links: Vec<Link> =
        ends.chain([(largest, largest)]).map(|(id1, id2)| (id1, id2, id2 % 7, format!("d{id2}"))).collect();
    db.write_all(
        links
            .iter()
            .map(|(id1, id2, time, data)| format!("LINK.ADD {id1} fans {id2} TIME {time} DATA {data}")),
    );
    for count in [3, 1000, 10_000] {
        assert!(sorted::<Link>(&mut db, &format!("LINK.SCAN fans ? COUNT {count}")) == links, "{count}");
    }
    let mut inverses = Vec::from_iter(links.into_iter().map(|(id1, id2, time, data)| (id2, id1, time, data)));
    inverses.sort_unstable();
    assert!(sorted::<Link>(&mut db, "LINK.SCAN likes ?") == inverses);
}

#[test]
fn large_items_come_in_small_pages() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE notes");
    let data = "x".repeat(60_000);
    db.write_all((0..200).map(|id| format!("LINK.ADD 1 notes {id} DATA {data}")));
    db.write_all((0..200).map(|id| format!("OBJ.PUT {id} note {data}")));
    for command in ["LINK.SCAN notes ?", "OBJ.SCAN note ?"] {
        let lengths = Vec::from_iter(pages::<Value>(&mut db, command).iter().map(Vec::len));
        assert!(lengths.iter().sum::<usize>() == 200 && lengths.iter().all(|&it| it <= 20), "{lengths:?}");
    }
}

#[test]
fn a_scan_shows_its_connections_pipelined_writes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let first_shard =
        (0..).find(|id| db.call::<(u64, Value, Value)>(&format!("LOCATE {id}")).0 == 0).unwrap();
    let replies: Vec<Value> =
        db.pipeline([format!("OBJ.PUT {first_shard} user ann"), "OBJ.SCAN user 0".into()]);
    assert_eq!(Page::<Object>::from_redis_value(replies[1].clone()).unwrap().1.len(), 1);
}

#[test]
fn a_cursor_outlives_a_restart_and_fits_only_its_own_scan() {
    let (env, other) = (TestEnv::new(), TestEnv::new());
    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE user");
    db.write_all((0..100).map(|id| format!("OBJ.PUT {id} user x")));
    let (cursor, first): Page<Object> = db.call("OBJ.SCAN user 0 COUNT 2");
    let cursor = cursor.unwrap();
    for command in [
        format!("OBJ.SCAN post {cursor}"),
        format!("LINK.SCAN user {cursor}"),
        format!("OBJ.SCAN user {cursor} PART 0 2"),
        format!("OBJ.SCAN user 1{cursor}"),
        format!("OBJ.SCAN user {}", &cursor[..cursor.len() - 1]),
    ]
    .into_iter()
    .chain(
        [
            "OBJ.SCAN user 1",
            "OBJ.SCAN user",
            "OBJ.SCAN User! 0",
            "LINK.SCAN undefined 0",
            "OBJ.SCAN user 0 COUNT 0",
        ]
        .map(String::from),
    )
    .chain(
        ["COUNT 10001", "PART 1 1", "PART 0 0", "PART 0", "COUNT 1 COUNT 1"]
            .map(|it| format!("OBJ.SCAN user 0 {it}")),
    ) {
        assert_eq!(db.error_code(&command), "ERR", "{command}");
    }
    let _other_server = other.serve("");
    assert_eq!(Client::connect(&other.address()).error_code(&format!("OBJ.SCAN user {cursor}")), "ERR");

    drop(server);
    let _server = env.serve("");
    let (mut db, mut cursor, mut found) = (Client::connect(&env.address()), Some(cursor), first);
    while let Some(text) = cursor {
        let (next, page): Page<Object> = db.call(&format!("OBJ.SCAN user {text}"));
        found.extend(page);
        cursor = next;
    }
    found.sort_unstable();
    assert!(found.iter().map(|object| object.0).eq(0..100));
}
