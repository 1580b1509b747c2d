//! Tables whose keys are hashed: UUIDs, text, and serial ids mixed with snowflakes.

use std::collections::BTreeSet;
use std::fs;

use liana_client::key_id;
use rustix::process::Signal;

use super::Migration;
use crate::harness::{Client, TestEnv, eventually};
use crate::import_keys::{COLLIDING_USERS, during_purge};

const TABLES: &str = "
    ALTER DATABASE postgres SET quote_all_identifiers = on;
    CREATE TABLE people (id uuid PRIMARY KEY, name text);
    CREATE TABLE notes (id bigint PRIMARY KEY);
    CREATE TABLE tags (id text PRIMARY KEY, uses int);
    ALTER TABLE tags ALTER id SET STORAGE EXTERNAL;
    CREATE TABLE tagged (person uuid, tag varchar, PRIMARY KEY (person, tag));
    CREATE TABLE odd (a numeric(20), b bytea, c char(4), PRIMARY KEY (a, b, c), UNIQUE (a));
    CREATE UNIQUE INDEX ON odd (least(a::text, c::text), greatest(a::text, c::text))";

const MAPPING: &str = r#"
    objects = [
        { table = "people", type = "person", id_space = "person" },
        { table = "notes", type = "note", id_space = "note" },
        { table = "tags", type = "tag", id_space = "user" },
    ]
    links = [
        { table = "tagged", type = "tagged", inverse = "tags", id1 = { column = "person", type = "person" }, id2 = { column = "tag", type = "tag" } },
        { table = "odd", type = "ab", id1 = { column = "a", id_space = "a" }, id2 = { column = "b", id_space = "b" } },
        { table = "odd", type = "ac", inverse = "ac", id1 = { column = "a", id_space = "a" }, id2 = { column = "c", id_space = "a" } },
        { table = "odd", type = "ca", id1 = { column = "c", id_space = "c" }, id2 = { column = "a", id_space = "a" } },
    ]
"#;

fn start(env: &TestEnv) -> Migration<'_> {
    let migration = Migration::new(env);
    migration.sql(TABLES);
    migration.set_mapping(MAPPING);
    let guide = include_str!("../../../../docs/use/migration.md");
    migration.sql(guide[guide.find("CREATE FUNCTION key_id").unwrap()..].split("```").next().unwrap());
    migration
}

/// PostgreSQL computes the ids by itself, with the guide's function.
#[track_caller]
fn assert_same_ids(migration: &Migration) {
    for (rows, ids, query) in [
        ("--objects person", 1, "key_id('person', id::text) FROM people"),
        ("--objects note", 1, "key_id('note', id::text) FROM notes"),
        ("--objects tag", 1, "key_id('user', id) FROM tags"),
        ("--links tags", 2, "key_id('user', tag), key_id('person', person::text) FROM tagged"),
        ("--links ab", 2, "key_id('a', a::text), key_id('b', b::text) FROM odd"),
        ("--links ca", 2, "key_id('c', c), key_id('a', a::text) FROM odd"),
    ] {
        let env = migration.env;
        env.run(&format!("export --connect {} {rows} --no-header out.csv", env.address()));
        let exported = fs::read_to_string(env.path("out.csv")).unwrap();
        let exported = exported.lines().map(|line| Vec::from_iter(line.split(',').take(ids)).join("|"));
        let selected = migration.sql(&format!("SELECT {query}"));
        assert_eq!(BTreeSet::from_iter(exported), selected.lines().map(str::to_owned).collect(), "{rows}");
    }
    assert!(migration.run("--compare").contains(": 0 differ"));
}

#[test]
fn keys_of_every_kind_are_copied_followed_compared_and_copied_again() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = start(&env);
    migration.sql(
        r"INSERT INTO people SELECT md5(n::text)::uuid, n FROM generate_series(1, 600) n;
          INSERT INTO notes VALUES (1), (-1), (113000000000000001), (9223372036854775807);
          INSERT INTO tags VALUES ('1'), (''), ('O''Neil \ é'), ('o''neil \ é'), ('did:plc:a'), (repeat('long', 600));
          INSERT INTO tagged SELECT people.id, tags.id FROM people, tags WHERE name < '2';
          INSERT INTO odd VALUES (18446744073709551615, '\x00ff', 'x'), (2, '', 'full')",
    );
    let mut follow = migration.follow("");
    assert_same_ids(&migration);
    migration.commit(
        "UPDATE tags SET uses = 7; UPDATE notes SET id = 2 WHERE id = 1; DELETE FROM tagged WHERE tag = '1';
         INSERT INTO people VALUES ('0B0E5F6C3D1A4C579A447F2D1C8E6B10', 'Mina')",
    );
    assert_same_ids(&migration);
    let (mut db, mina) = (Client::connect(&env.address()), "0b0e5f6c-3d1a-4c57-9a44-7f2d1c8e6b10");
    assert_eq!(db.data(key_id("person", mina)), Some(format!(r#"{{"id":"{mina}","name":"Mina"}}"#)));

    follow.stop(Signal::KILL);
    migration.sql(
        "DELETE FROM people WHERE name = 'Mina'; DELETE FROM odd WHERE a > 2; INSERT INTO notes VALUES (3)",
    );
    // One is of another id space, and the other has a key that the column cannot hold.
    fs::write(env.path("more.csv"), "id,name\nbo,Bo\n").unwrap();
    for space in ["guest", "person"] {
        env.run(&format!("import --connect {} --objects person --id-space {space} more.csv", env.address()));
    }
    migration.assert_fails_with("--compare", ": 6 differ");
    let _follow = migration.follow("--copy-again");
    assert_eq!(db.write(&format!("OBJ.DEL {}", key_id("guest", "bo"))).0, 1);
    assert_same_ids(&migration);
    migration.commit("TRUNCATE tagged, people");
    assert_same_ids(&migration);
}

const LACKS_ROWS: &str = "Liana lacks the rows of keys whose ids belong to other keys";

#[test]
fn a_second_key_with_the_same_id_is_left_out_loudly_and_leaves_the_first_ones_object_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, [first, second]) = (start(&env), COLLIDING_USERS);
    let message = format!("'user:{first}' and 'user:{second}' both hash to");
    let (mut db, id) = (Client::connect(&env.address()), key_id("user", first));
    let assert_left_out = |db: &mut Client| {
        ["--wait", "--status", "--compare"]
            .iter()
            .for_each(|flag| migration.assert_fails_with(flag, LACKS_ROWS));
        assert!(db.data(format!("{id} FRESH")).unwrap().contains(first));
        assert_eq!(crate::backup::count(db, id, "tags"), 0);
    };
    migration.sql(&format!("INSERT INTO tags VALUES ('{first}')"));
    let mut follow = migration.follow("");
    // A batch keeps only the delete of these two.
    migration.sql(&format!("INSERT INTO tags VALUES ('{second}'); DELETE FROM tags WHERE id = '{second}'"));
    assert_left_out(&mut db);
    assert!(follow.output().contains(&message), "{}", follow.output());

    follow.stop(Signal::KILL);
    migration.sql(&format!(
        "INSERT INTO tags VALUES ('{second}'); INSERT INTO tagged VALUES (md5('')::uuid, '{second}')"
    ));
    for flags in ["", "--copy-again"] {
        let mut follow = migration.follow(flags);
        assert_left_out(&mut db);
        follow.stop(Signal::KILL);
    }
    migration.sql(&format!("DELETE FROM tagged; DELETE FROM tags WHERE id = '{second}'"));
    let _follow = migration.follow("--copy-again");
    assert_same_ids(&migration);
}

#[test]
fn a_row_that_moves_to_a_colliding_key_and_on_takes_no_value_of_the_first_keys_row() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, [first, second]) = (start(&env), COLLIDING_USERS);
    migration.sql("ALTER TABLE tags ADD about text; ALTER TABLE tags ALTER about SET STORAGE EXTERNAL");
    migration.sql(&format!("INSERT INTO tags VALUES ('{first}', 0, repeat('mine', 2000))"));
    let _follow = migration.follow("");
    let rename = |from, to| migration.sql(&format!("UPDATE tags SET id = '{to}' WHERE id = '{from}'"));
    let stored = |key| Client::connect(&env.address()).data(format!("{} FRESH", key_id("user", key)));
    rename(first, second);
    migration.assert_fails_with("--wait", LACKS_ROWS);
    assert_eq!(stored(first), None);

    migration.sql(&format!("INSERT INTO tags VALUES ('{first}', 0, repeat('other', 2000))"));
    rename(second, "third");
    migration.run("--wait");
    assert!(stored("third").unwrap().contains("minemine"));
    assert_same_ids(&migration);
}

#[test]
fn two_keys_that_were_chosen_to_collide_do_not_hold_up_other_rows() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, [first, second]) = (start(&env), COLLIDING_USERS);
    let follow = migration.follow("");
    migration.sql(&format!("INSERT INTO tags VALUES ('{first}'), ('{second}')"));
    migration.sql("INSERT INTO notes VALUES (1)");
    let mut db = Client::connect(&env.address());
    eventually("the later row arrives", || db.data(key_id("note", "1")).is_some());
    assert!(follow.output().contains("both hash to"), "{}", follow.output());
}

#[test]
fn a_key_that_returns_during_its_purge_keeps_its_id() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, [first, second]) = (start(&env), COLLIDING_USERS);
    let (mut db, id) = (Client::connect(&env.address()), key_id("user", first));
    migration.sql(&format!("INSERT INTO tags VALUES ('{first}')"));
    let mut follow = migration.follow("");
    during_purge(&mut db, id, || migration.commit("UPDATE tags SET uses = 1"));
    migration.sql(&format!("INSERT INTO tags VALUES ('{second}')"));
    let message = format!("'user:{second}' both hash to");
    migration.assert_fails_with("--wait", LACKS_ROWS);
    assert!(follow.output().contains(&message), "{}", follow.output());
    follow.stop(Signal::KILL);
    assert!(migration.follow("--copy-again").output().contains(&message));
    assert!(db.data(format!("{id} FRESH")).unwrap().contains(first));
}

#[test]
fn items_whose_records_a_purge_took_are_compared_and_deleted_as_any_others() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, mut db) = (start(&env), Client::connect(&env.address()));
    migration.sql("INSERT INTO tags VALUES ('stays'), ('goes')");
    let mut follow = migration.follow("");
    for tag in ["stays", "goes"] {
        let sql = format!(
            "UPDATE tags SET uses = 1 WHERE id = '{tag}'; INSERT INTO tagged VALUES (md5('')::uuid, '{tag}')"
        );
        during_purge(&mut db, key_id("user", tag), || migration.commit(&sql));
    }
    fs::write(env.path("guest.csv"), "id,data\nbo,Bo\n").unwrap();
    let import = format!("import --connect {} --objects tag --id-space guest guest.csv", env.address());
    env.run(&import);
    during_purge(&mut db, key_id("guest", "bo"), || _ = env.run(&import));
    assert!(migration.run("--compare").contains(": 0 differ"));

    follow.stop(Signal::KILL);
    migration.sql("DELETE FROM tags WHERE id = 'goes'; DELETE FROM tagged WHERE tag = 'goes'");
    migration.assert_fails_with("--compare", ": 2 differ");
    let follow = migration.follow("--copy-again");
    assert!(follow.output().contains("Deleted 2 objects and links"), "{}", follow.output());
    during_purge(&mut db, key_id("user", "stays"), || migration.commit("UPDATE tags SET uses = 2"));
    migration.commit("TRUNCATE tags, tagged");
    assert_eq!(db.write(&format!("OBJ.DEL {}", key_id("guest", "bo"))).0, 1);
    assert_same_ids(&migration);
}
