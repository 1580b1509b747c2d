//! What `liana follow` cannot do correctly stops it, with a message that says what to do.

use std::fs;

use rustix::process::Signal;

use super::{MAPPING, Migration, USERS, assert_stops_with};
use crate::harness::{Client, Postgres, TestEnv, eventually};

#[test]
fn a_table_that_cannot_be_followed_is_refused_before_anything_changes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "CREATE VIEW a_view AS TABLE users;
         CREATE TABLE uuids (id uuid PRIMARY KEY);
         CREATE TABLE computed (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED);
         CREATE FUNCTION handler(internal) RETURNS table_am_handler AS 'heap_tableam_handler' LANGUAGE internal;
         CREATE ACCESS METHOD other TYPE TABLE HANDLER handler;
         CREATE TABLE stored (id int PRIMARY KEY) USING other;
         CREATE TABLE sharded (id int PRIMARY KEY);
         CREATE TABLE pg_dist_partition AS SELECT 'sharded'::regclass AS logicalrelid;
         CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
         CREATE TABLE repeats (id int PRIMARY KEY, user_id int, post_id int);
         CREATE TABLE numbered (id int PRIMARY KEY, user_id int, post_id int, UNIQUE (user_id, post_id))",
    );
    for (right, wrong, message) in [
        ("users", "nobody", "PostgreSQL has no table nobody"),
        ("users", "a_view", "not an ordinary table"),
        ("users", "uuids", "'id' is not an integer"),
        ("users", "computed", "'twice' is generated"),
        ("users", "stored", "an extension stores the rows"),
        ("users", "sharded", "an extension stores the rows"),
        ("users", "deferred", "two rows could have the same (id)"),
        ("table = \"likes", "table = \"repeats", "CREATE UNIQUE INDEX ON repeats (user_id, post_id)"),
        ("table = \"likes", "table = \"numbered", "ALTER TABLE numbered REPLICA IDENTITY FULL"),
        ("body", "title", "no column 'title'"),
        ("id_space = 2", "id_space = 1", "their ids would collide"),
    ] {
        migration.set_mapping(&MAPPING.replace(right, wrong));
        migration.assert_fails_with("", message);
    }
    migration.set_mapping(MAPPING);
    let output = env.run_failing(&migration.command("").replace("secret", "wrong"));
    assert!(output.contains("password authentication failed"), "{output}");

    assert_eq!(migration.sql("SELECT 1 FROM pg_replication_slots UNION SELECT 1 FROM pg_publication"), "");
    assert_eq!(Client::connect(&env.address()).call::<Vec<redis::Value>>("LINK.TYPES"), []);
}

#[test]
fn a_changed_schema_stops_it_until_the_tables_are_copied_again() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) VALUES (1), (2)");
    let follow = migration.follow("");
    migration.sql("ALTER TABLE users ADD active bool DEFAULT true; UPDATE users SET karma = 5 WHERE id = 1");
    assert_stops_with(follow, "the table users has changed");
    migration.assert_fails_with("", "the table users has changed");

    let follow = migration.follow("--copy-again");
    let data = Client::connect(&env.address()).data(format!("{} FRESH", USERS + 2));
    assert_eq!(data.as_deref(), Some(r#"{"karma":2,"bio":null,"active":true}"#));

    // The stream says nothing of this change.
    migration.sql("ALTER PUBLICATION liana DROP TABLE likes");
    assert_stops_with(follow, "the publication 'liana' no longer has every change");
}

#[test]
fn a_row_that_does_not_fit_stops_it_and_is_not_skipped() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = migration.follow("");
    migration.sql("INSERT INTO users (id, bio) VALUES (7, repeat('x', 1100000))");
    let too_large = format!("Liana refuses the user {} (table users)", USERS + 7);
    assert_stops_with(follow, &too_large);
    migration.assert_fails_with("", &too_large);

    migration.sql("UPDATE users SET id = -7, bio = NULL");
    migration.assert_fails_with("--copy-again", "the row of users where id = -7");
}

#[test]
fn it_does_not_continue_over_a_gap() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    env.run(&format!("backup --connect {} backup", env.address()));
    let mut follow = migration.follow("");
    migration.sql("INSERT INTO users (karma) VALUES (1)");
    let lsn = migration.sql("SELECT pg_current_wal_flush_lsn()");
    migration.run("--wait");
    let is_confirmed = format!("SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots");
    eventually("the insert is confirmed", || migration.sql(&is_confirmed) == "t");
    follow.stop(Signal::KILL);

    server.stop(Signal::KILL);
    fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    migration.assert_fails_with("", "this cluster has no checkpoint");
    env.run(&format!("restore --connect {} backup", env.address()));
    migration.assert_fails_with("", "is ahead of this cluster's checkpoint");
    migration.sql("SELECT pg_drop_replication_slot('liana')");
    migration.assert_fails_with("", "the replication slot 'liana' does not exist");
}

#[test]
fn a_table_that_comes_to_refuse_the_applications_writes_is_unpublished() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = migration.follow("");
    migration.sql("ALTER TABLE users REPLICA IDENTITY NOTHING");
    assert_stops_with(follow, "users was taken out of the publication");
    migration.sql("UPDATE users SET karma = 1; ALTER TABLE users REPLICA IDENTITY DEFAULT");

    // This time the stream shows the change, and stops the command before its next look at the catalog.
    let follow = migration.follow("--copy-again");
    migration.sql("ALTER TABLE users DROP CONSTRAINT users_pkey; INSERT INTO users (karma) VALUES (2)");
    assert_stops_with(follow, "users was taken out of the publication");
    migration.sql("DELETE FROM users");
}

#[test]
fn a_generated_column_never_blocks_the_applications_writes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let add_column = "ALTER TABLE posts ADD size int GENERATED ALWAYS AS (length(body)) STORED";
    migration.sql(&format!("{add_column}; INSERT INTO posts (author_id, body) VALUES (1, 'a')"));
    if migration.sql("SELECT current_setting('server_version_num')::int < 180000") == "t" {
        let _follow = migration.follow("");
        migration.commit("UPDATE posts SET body = 'b'");
        return migration.assert_same_data();
    }
    migration.assert_fails_with("", "the generated column 'size'");
    assert_eq!(migration.sql("SELECT 1 FROM pg_replication_slots UNION SELECT 1 FROM pg_publication"), "");

    migration.sql("ALTER TABLE posts DROP size");
    let follow = migration.follow("");
    migration.sql(add_column);
    assert_stops_with(follow, "posts was taken out of the publication");
    migration.sql("UPDATE posts SET body = 'b'");
}

#[test]
fn a_table_that_refuses_writes_is_unpublished_while_the_copy_waits() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let url = migration.postgres.url.clone();
    let has_row = |rest: &str| !migration.sql(&format!("SELECT 1 FROM {rest}")).is_empty();
    std::thread::spawn(move || Postgres::try_sql(&url, "SELECT txid_current(), pg_sleep(600)"));
    eventually("a transaction is open", || has_row("pg_stat_activity WHERE wait_event = 'PgSleep'"));
    let _follow = env.spawn(&migration.command(""));
    eventually("the slot is being created", || has_row("pg_replication_slots"));

    migration.sql("ALTER TABLE users REPLICA IDENTITY NOTHING");
    eventually("updates work", || Postgres::try_sql(&migration.postgres.url, "UPDATE users SET karma = 1"));
}

#[test]
#[ignore = "a known issue"]
fn a_table_that_loses_its_replica_identity_while_it_is_stopped_takes_updates() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    migration.sql("ALTER TABLE users REPLICA IDENTITY NOTHING");
    assert!(Postgres::try_sql(&migration.postgres.url, "UPDATE users SET karma = 1"), "the defect");
}

#[test]
fn a_table_that_has_left_the_mapping_takes_updates_without_a_replica_identity() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    drop(migration.follow(""));
    migration.set_mapping("[[objects]]\ntable = 'users'\ntype = 'user'\nid_space = 1");
    migration.sql("CREATE TABLE others (id int PRIMARY KEY); ALTER PUBLICATION liana ADD TABLE others");
    let _follow = migration.follow("--copy-again");
    migration.commit("ALTER TABLE likes DROP CONSTRAINT likes_pkey; UPDATE likes SET stars = 1");
    assert!(migration.sql("SELECT tablename FROM pg_publication_tables").contains("others"));
}

#[test]
fn columns_that_change_during_a_copy_that_nobody_has_asked_for_stop_it() {
    for change in ["ADD password_hash text", "DROP bio, ADD bio text"] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let migration = Migration::new(&env);
        migration.sql("INSERT INTO users VALUES (1, 2, 'mine')");
        drop(migration.follow(""));
        migration.sql("ALTER TABLE users ALTER karma TYPE bigint");
        let url = migration.postgres.url.clone();
        let sleeper = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        std::thread::spawn(move || Postgres::try_sql(&url, "SELECT txid_current(), pg_sleep(600)"));
        eventually("a transaction is open", || !migration.sql(&format!("SELECT 1 {sleeper}")).is_empty());
        let follow = env.spawn(&migration.command(""));
        eventually("the copy waits", || follow.output().contains("Creating the replication slot"));

        migration.sql(&format!("ALTER TABLE users {change}"));
        migration.sql(&format!("SELECT pg_cancel_backend(pid) {sleeper}"));
        assert_stops_with(follow, "the table users has changed");
        migration.assert_fails_with("", "the table users has changed");
        let data = Client::connect(&env.address()).data(format!("{} FRESH", USERS + 1));
        assert_eq!(data.as_deref(), Some(r#"{"karma":2,"bio":"mine"}"#));
        migration.follow("--copy-again");
    }
}

#[test]
fn another_subscribers_table_stays_in_the_publication() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let published =
        || migration.sql("SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables");
    migration.set_mapping("[[objects]]\ntable = 'users'\ntype = 'user'\nid_space = 1");
    drop(migration.follow(""));
    migration.sql("CREATE TABLE others (id int PRIMARY KEY); ALTER PUBLICATION liana ADD TABLE others");
    migration.set_mapping(MAPPING);

    migration.sql("ALTER PUBLICATION liana SET (publish = 'insert')");
    migration.assert_fails_with("--copy-again", "another subscriber may need");
    assert_eq!(published(), "others users");
    migration.sql("ALTER PUBLICATION liana SET (publish = 'insert, update, delete, truncate')");
    drop(migration.follow("--copy-again"));
    assert_eq!(published(), "likes others posts users");

    eventually("it has ended", || {
        migration.sql("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'").is_empty()
    });
    assert!(migration.run("--finish").contains("The publication stays"));
    assert_eq!(published(), "likes others posts users");
}

#[test]
fn finishing_leaves_a_publication_for_all_tables() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("CREATE PUBLICATION liana FOR ALL TABLES");
    drop(migration.follow(""));
    let in_use = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' UNION SELECT 1 FROM pg_replication_slots WHERE active";
    eventually("it has ended", || migration.sql(in_use).is_empty());
    let output = migration.run("--finish");
    assert!(output.contains("The publication stays"), "{output}");
    assert_eq!(migration.sql("SELECT pubname FROM pg_publication"), "liana");
    assert_eq!(migration.sql("SELECT 1 FROM pg_replication_slots"), "");
}
