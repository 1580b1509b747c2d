//! What the copy and the stream make of each kind of value and change.

use rustix::process::Signal;

use super::{Migration, POSTS, USERS};
use crate::harness::{Client, List, TestEnv, eventually};

#[test]
fn values_keep_their_types_whether_they_are_copied_or_streamed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration
        .set_mapping("[[objects]]\ntable = 'shop.\"Order Items\"'\ntype = 'item'\nid = 'Key'\nid_space = 0");
    let insert = |id| {
        format!(
            r#"INSERT INTO shop."Order Items" VALUES ({id}, 12345678901234567890.10, 0.1, true, '{{"a": [1.10]}}',
               '2024-03-01 10:00:00.25Z', '2024-03-01', '{{a,"b c",NULL}}', '{{{{1,2}},{{3,4}}}}', 'big', E'é"\n', '', NULL)"#
        )
    };
    migration.sql(
        r#"CREATE SCHEMA shop; CREATE DOMAIN price AS numeric; CREATE TYPE size AS ENUM ('big');
           CREATE TABLE shop."Order Items" ("Key" int PRIMARY KEY, price price, share float8, paid bool, extra jsonb,
               at timestamptz, day date, tags text[], grid int[], size size, note text, empty text, nothing text)"#,
    );
    migration.sql(&insert(1));
    let _follow = migration.follow("");
    migration.commit(&insert(2));

    let expected = concat!(
        r#"{"price":12345678901234567890.10,"share":0.1,"paid":true,"extra":{"a": [1.10]},"#,
        r#""at":"2024-03-01T10:00:00.25+00:00","day":"2024-03-01","tags":["a","b c",null],"grid":[[1,2],[3,4]],"#,
        r#""size":"big","note":"é\"\n","empty":"","nothing":null}"#
    );
    let mut db = Client::connect(&env.address());
    assert_eq!(db.data("1 FRESH").as_deref(), Some(expected));
    assert_eq!(db.data("2 FRESH").as_deref(), Some(expected));
}

#[test]
fn every_array_arrives_as_an_array_and_a_flattened_one_differs() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.set_mapping("[[objects]]\ntable = 't'\ntype = 't'\nid_space = 0");
    migration.sql(
        "CREATE DOMAIN ints AS int[]; CREATE DOMAIN lists AS ints[]; CREATE DOMAIN frame AS box; CREATE DOMAIN frames AS frame[];
         CREATE DOMAIN words AS text[]; CREATE TABLE t (id int PRIMARY KEY, boxes box[], grid box[], pairs ints[], deep lists[],
             walls frames[], lines words[], vector int2vector, vectors oidvector[], point point)",
    );
    let insert = |id| {
        format!(
            r#"INSERT INTO t VALUES ({id}, '{{(1,1),(0,0);NULL;(3,3),(2,2)}}', '[0:1][1:1]={{{{(1,1),(0,0)}};{{(3,3),(2,2)}}}}',
               '{{"{{1,2}}","{{}}",NULL,"{{{{3}},{{4}}}}"}}', ARRAY['{{"{{1}}","{{2,NULL}}"}}'::lists], ARRAY['{{(1,1),(0,0);(3,3),(2,2)}}'::frames],
               ARRAY[ARRAY['a "b"', 'c\d', 'NULL', '{{;}}']::words], '1 2', '{{"3 4",""}}', '(1,2)')"#
        )
    };
    migration.sql(&insert(1));
    let _follow = migration.follow("");
    migration.commit(&insert(2));

    let mut db = Client::connect(&env.address());
    let parse = |text: &str| serde_json::from_str::<serde_json::Value>(text).unwrap();
    let expected = parse(&migration.sql("SELECT to_jsonb(t) - 'id' FROM t WHERE id = 1"));
    assert_eq!(expected["deep"], serde_json::json!([[[1], [2, null]]]));
    for id in [1, 2] {
        assert_eq!(parse(&db.data(format!("{id} FRESH")).unwrap()), expected);
    }
    migration.run("--compare");
    db.call::<redis::Value>(r#"OBJ.MERGE 2 {"boxes":"{(1,1),(0,0);NULL;(3,3),(2,2)}"}"#);
    migration.assert_fails_with("--compare", "1 differ");
}

#[test]
fn changed_keys_unchanged_large_values_and_truncate_are_followed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "INSERT INTO users (bio) SELECT repeat(n::text, 9000) FROM generate_series(1, 3) n;
         INSERT INTO posts (author_id, body) VALUES (1, repeat('p', 9000)), (NULL, 'anonymous');
         INSERT INTO likes VALUES (1, 1, 10, 5), (2, 1, 20, 4)",
    );
    let _follow = migration.follow("");
    migration.assert_same_data();
    let (_, _, posted): List =
        Client::connect(&env.address()).call(&format!("LINK.RANGE {} posted 0 9", USERS + 1));
    assert_eq!(posted, [(POSTS + 1, 1_709_287_200_000, String::new())]);

    for transaction in [
        "UPDATE users SET karma = 7",
        "UPDATE users SET id = 9 WHERE id = 1; UPDATE users SET id = 1 WHERE id = 2; UPDATE users SET id = 2 WHERE id = 9",
        "UPDATE users SET bio = repeat('new', 9000) WHERE id = 3; UPDATE users SET id = 4 WHERE id = 3",
        "UPDATE posts SET id = 5, author_id = 2 WHERE id = 1; UPDATE posts SET author_id = 4 WHERE id = 2",
        "UPDATE posts SET author_id = NULL WHERE id = 5; UPDATE likes SET post_id = 2 WHERE user_id = 1",
        "ALTER TABLE posts ADD unmapped text, ALTER id TYPE bigint; INSERT INTO posts (author_id, body) VALUES (1, 'x')",
        "INSERT INTO likes VALUES (4, 2, 30, 3); TRUNCATE likes, posts; INSERT INTO likes VALUES (2, 1, 40, 2)",
        "DELETE FROM users WHERE id = 1; DELETE FROM likes",
    ] {
        migration.commit(transaction);
        migration.assert_same_data();
    }
}

#[test]
fn a_type_that_is_its_own_inverse_is_one_link_in_either_direction() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "CREATE TABLE friends (a int, b int, PRIMARY KEY (a, b)); INSERT INTO friends VALUES (1, 2), (3, 1);
         CREATE UNIQUE INDEX ON friends (least(a, b), greatest(a, b))",
    );
    migration.set_mapping(
        "[[links]]\ntable = 'friends'\ntype = 'friend'\ninverse = 'friend'\n\
         id1 = { column = 'a', id_space = 0 }\nid2 = { column = 'b', id_space = 0 }",
    );
    let _follow = migration.follow("");
    migration.commit("DELETE FROM friends WHERE b = 2; INSERT INTO friends VALUES (2, 1)");
    let (_, count, _): List = Client::connect(&env.address()).call("LINK.RANGE 1 friend 0 9 FRESH");
    assert_eq!(count, 2);
    assert!(migration.run("--compare").contains("Compared 2 objects and links: 0 differ"));
}

#[test]
fn an_operator_sees_the_lag_finds_differences_repairs_them_and_finishes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) VALUES (1), (2); INSERT INTO likes VALUES (1, 1, 10, 5)");
    let mut follow = migration.follow("");
    assert!(migration.run("--status").contains(r#""running":true"#));

    // The slot keeps up even if only other tables are written, so that PostgreSQL can delete its log.
    let lsn = migration.sql("CREATE TABLE other AS SELECT 1; SELECT pg_current_wal_insert_lsn()");
    let is_confirmed = format!("SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots");
    eventually("the slot passes the other table's write", || migration.sql(&is_confirmed) == "t");

    let mut db = Client::connect(&env.address());
    db.write(&format!("OBJ.PUT {} user changed", USERS + 1));
    db.write(&format!("OBJ.PUT {} user extra", USERS + 3));
    db.write(&format!("LINK.DEL {} likes {}", USERS + 1, POSTS + 1));
    db.write(&format!("LINK.ADD {} likes {}", USERS + 2, POSTS + 1));
    let unrelated = db.write("OBJ.ADD user unrelated").0;
    migration.assert_fails_with("--compare", "Compared 3 objects and links: 4 differ");
    migration.assert_fails_with("--finish", "another `liana follow` is running");
    eventually("a report of the lag", || follow.output().contains("Lag: up to"));
    follow.stop(Signal::TERM);
    eventually("the slot is idle", || migration.sql("SELECT active FROM pg_replication_slots") == "f");
    migration.assert_fails_with("--status", "is not running");

    let mut follow = migration.follow("--copy-again");
    assert!(migration.run("--compare").contains("0 differ"));
    assert_eq!(db.write(&format!("OBJ.DEL {unrelated}")).0, 1, "an object outside the id space was deleted");
    follow.stop(Signal::TERM);
    eventually("the migration is finished", || env.spawn(&migration.command("--finish")).wait().success());
    assert_eq!(migration.sql("SELECT 1 FROM pg_replication_slots UNION SELECT 1 FROM pg_publication"), "");
    migration.assert_same_data();
}

#[test]
fn rows_that_keep_returning_to_one_value_are_no_difference() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) SELECT 0 FROM generate_series(1, 4000)");
    let _follow = migration.follow("");
    let url = migration.postgres.url.clone();
    let flip = "DO $$ BEGIN LOOP
        UPDATE users SET karma = 1 - karma WHERE random() < 0.4; COMMIT; PERFORM pg_sleep(0.03); END LOOP; END $$";
    std::thread::spawn(move || crate::harness::Postgres::try_sql(&url, flip));
    for _ in 0..3 {
        assert!(migration.run("--compare").contains("Compared 4,000 objects and links: 0 differ"));
    }
}
