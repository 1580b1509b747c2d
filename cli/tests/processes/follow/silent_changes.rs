//! Changes of which PostgreSQL's stream says nothing. Each is either copied or stops the command.

use std::thread;

use rustix::process::{Signal, kill_process};

use super::{Migration, assert_stops_with};
use crate::harness::{Client, Postgres, TestEnv, eventually};

#[test]
fn a_table_that_is_rewritten_during_the_copy_is_not_copied_as_empty() {
    let env = TestEnv::new();
    let server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) VALUES (1); INSERT INTO likes VALUES (1, 1, 10, 5)");
    let url = migration.postgres.url.clone();
    let sleeper = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    let has_row = |rest: &str| !migration.sql(&format!("SELECT 1 {rest}")).is_empty();

    // An open transaction holds back the snapshot until Liana is paused, so the copy then halts at its first table.
    thread::spawn(move || Postgres::try_sql(&url, "SELECT txid_current(), pg_sleep(600)"));
    eventually("a transaction is open", || has_row(sleeper));
    let follow = env.spawn(&migration.command(""));
    eventually("the slot is being created", || has_row("FROM pg_replication_slots"));
    kill_process(server.pid(), Signal::STOP).unwrap();
    migration.sql(&format!("SELECT pg_terminate_backend(pid) {sleeper}"));
    eventually("the copy has begun", || has_row("FROM pg_stat_activity WHERE query LIKE '%table\\_scan'"));
    let rewrite = "SET lock_timeout = 200; ALTER TABLE likes ALTER post_id TYPE bigint";
    Postgres::try_sql(&migration.postgres.url, rewrite);
    kill_process(server.pid(), Signal::CONT).unwrap();

    eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
    migration.assert_same_data();
}

#[test]
fn a_postgresql_that_goes_back_to_a_snapshot_stops_it_even_once_its_log_has_grown() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    migration.postgres.crash_and_run("cp -a data snapshot");
    let mut follow = migration.follow("");
    migration.commit(
        "INSERT INTO users (karma) VALUES (1); CREATE TABLE other AS SELECT generate_series(1, 20000)",
    );
    follow.stop(Signal::KILL);

    migration.postgres.crash_and_run("rm -r data && mv snapshot data");
    let differs = "PostgreSQL's log is not the one that was followed";
    migration.sql("INSERT INTO users (karma) VALUES (2)");
    migration.assert_fails_with("--wait", differs);
    migration.assert_fails_with("", differs);

    migration.sql("CREATE TABLE other AS SELECT generate_series(1, 100000)");
    migration.assert_fails_with("", differs);
    migration.assert_fails_with("--wait", "is not running");

    let _follow = migration.follow("--copy-again");
    migration.assert_same_data();
}

/// PostgreSQL goes back to a copy that lacks the slot, and a new slot skips an update. `between` runs before the log passes the checkpoint.
fn follow_with_new_slot(command: &str, between: impl FnOnce(&mut Migration)) -> Result<(), String> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) VALUES (1)");
    migration.follow("").stop(Signal::KILL);
    migration.postgres.crash_and_run("cp -a data snapshot");
    let mut follow = migration.follow("");
    migration.commit("CREATE TABLE other AS SELECT generate_series(1, 20000)");
    follow.stop(Signal::KILL);

    migration
        .postgres
        .crash_and_run(&format!("rm -r data snapshot/pg_replslot/* && mv snapshot data && {command}"));
    eventually("it takes writes", || migration.sql("SELECT pg_is_in_recovery()") == "f");
    migration.sql("UPDATE users SET karma = 2");
    migration.sql("SELECT pg_create_logical_replication_slot('liana', 'pgoutput')");
    between(&mut migration);
    migration.sql("CREATE TABLE other AS SELECT generate_series(1, 100000)");
    let follow = env.spawn(&migration.command(""));
    let has_stopped = || follow.output().contains("PostgreSQL's log is not the one that was followed");
    eventually("it stops or goes on", || has_stopped() || follow.output().contains("Following PostgreSQL"));
    if has_stopped() { Ok(()) } else { Err(follow.output()) }
}

#[test]
fn a_slot_that_is_made_anew_after_a_promotion_or_a_restore_stops_it() {
    let promote =
        "touch data/recovery.signal && echo \"restore_command = 'false'\" >> data/postgresql.auto.conf";
    assert_eq!(follow_with_new_slot(promote, |migration| migration.postgres.crash_and_restart()), Ok(()));
    assert_eq!(follow_with_new_slot("true", |_| {}), Ok(()));
}

#[test]
fn a_slot_that_is_made_anew_between_a_restore_and_a_restart_stops_it() {
    assert_eq!(follow_with_new_slot("true", |migration| migration.postgres.crash_and_restart()), Ok(()));
}

#[test]
fn a_column_that_another_has_replaced_stops_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = migration.follow("");
    migration.sql("ALTER TABLE posts ADD new_body text DEFAULT 'new', DROP body; ALTER TABLE posts RENAME new_body TO body");
    migration.assert_fails_with("--wait", "a mapped column was replaced");
    assert_stops_with(follow, "a mapped column was replaced");
}

#[test]
fn a_gap_in_the_publication_stops_it_although_the_gap_has_closed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let all_changes = "SET (publish = 'insert, update, delete, truncate')";
    for (open, close) in [("DROP TABLE users", "ADD TABLE users"), ("SET (publish = 'delete')", all_changes)]
    {
        migration.follow("--copy-again").stop(Signal::KILL);
        migration.sql(&format!("ALTER PUBLICATION liana {open}"));
        migration.sql("INSERT INTO users (karma) VALUES (1)");
        migration.sql(&format!("ALTER PUBLICATION liana {close}"));
        migration.assert_fails_with("", "the publication of the table users has changed");
    }
}

#[test]
fn a_table_with_inherited_rows_is_neither_followed_nor_compared() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = migration.follow("");
    migration.sql("CREATE TABLE more_users () INHERITS (users); INSERT INTO more_users (karma) VALUES (1)");
    assert_stops_with(follow, "other tables inherit from users");
    for flags in ["--compare", "--copy-again"] {
        migration.assert_fails_with(flags, "other tables inherit from users");
    }
}

#[test]
fn values_that_change_without_a_message_are_copied_again() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN moods AS mood[];
         CREATE TABLE items (id int PRIMARY KEY, price int, moods moods); INSERT INTO items VALUES (1, 5, '{sad}')",
    );
    migration.set_mapping("[[objects]]\ntable = 'items'\ntype = 'item'\nid_space = 0");
    let follow = migration.follow("");
    let mut db = Client::connect(&env.address());

    migration.commit("VACUUM FULL items");
    assert!(!follow.output().contains("copy again"), "no value has changed");
    migration.commit("ALTER TABLE items ALTER price TYPE int USING price * 100");
    assert_eq!(db.data("1 FRESH").as_deref(), Some(r#"{"price":500,"moods":["sad"]}"#));
    migration.commit("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'");
    assert_eq!(db.data("1 FRESH").as_deref(), Some(r#"{"price":500,"moods":["blue"]}"#));
}

#[test]
fn a_row_that_moves_to_another_table_of_its_id_space_keeps_its_object() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "CREATE TABLE drafts (id int PRIMARY KEY); CREATE TABLE articles (id int PRIMARY KEY);
         INSERT INTO drafts SELECT generate_series(1, 100)",
    );
    let rule = |table: &str| format!("[[objects]]\ntable = '{table}s'\ntype = '{table}'\nid_space = 0\n");
    migration.set_mapping(&(rule("draft") + &rule("article")));
    let _follow = migration.follow("");
    migration.commit("DELETE FROM drafts; INSERT INTO articles SELECT generate_series(1, 100)");
    assert!(migration.run("--compare").contains("Compared 100 objects and links: 0 differ"));
}

/// Makes the changes while the command is not running, so that only their traces are left for it to find.
fn assert_copied_after(setup: &str, changes: &[&str]) {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(setup);
    migration.follow("").stop(Signal::KILL);
    changes.iter().for_each(|change| _ = migration.sql(change));
    let _follow = migration.follow("");
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn rows_that_were_written_while_a_table_was_unlogged_are_copied() {
    let changes = [
        "ALTER TABLE users SET UNLOGGED",
        "INSERT INTO users (karma) VALUES (1)",
        "ALTER TABLE users SET LOGGED",
    ];
    assert_copied_after("CREATE PUBLICATION liana FOR ALL TABLES", &changes);
}

#[test]
fn rows_that_were_written_while_a_table_was_a_partition_are_copied() {
    let setup = "CREATE PUBLICATION liana FOR ALL TABLES WITH (publish_via_partition_root);
        CREATE TABLE parent (LIKE users INCLUDING ALL) PARTITION BY RANGE (id)";
    let changes = [
        "ALTER TABLE parent ATTACH PARTITION users DEFAULT",
        "INSERT INTO users (karma) VALUES (1)",
        "ALTER TABLE parent DETACH PARTITION users",
    ];
    assert_copied_after(setup, &changes);
}

#[test]
fn rows_that_were_written_while_a_partitions_parent_was_published_are_copied() {
    let setup = "CREATE TABLE parent (LIKE users INCLUDING ALL) PARTITION BY RANGE (id);
        ALTER TABLE parent ATTACH PARTITION users DEFAULT";
    let changes = [
        "ALTER PUBLICATION liana ADD TABLE parent",
        "INSERT INTO users (karma) VALUES (1)",
        "ALTER PUBLICATION liana DROP TABLE parent",
    ];
    assert_copied_after(setup, &changes);
}

#[test]
fn rows_that_were_written_while_another_column_had_a_mapped_name_are_copied() {
    let swap = "ALTER TABLE posts RENAME body TO spare; ALTER TABLE posts RENAME draft TO body;
        ALTER TABLE posts RENAME spare TO draft";
    let changes = [swap, "INSERT INTO posts (body, draft) VALUES ('one', 'two')", swap];
    assert_copied_after("ALTER TABLE posts ADD draft text", &changes);
}

#[test]
fn a_user_who_may_read_only_the_mapped_columns_can_follow() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "ALTER TABLE posts ADD secret text; INSERT INTO posts (body) VALUES ('copied');
         CREATE ROLE reader LOGIN REPLICATION PASSWORD 'secret';
         GRANT SELECT ON users, likes TO reader; GRANT SELECT (id, author_id, body, at) ON posts TO reader;
         CREATE PUBLICATION liana FOR TABLE users, posts, likes",
    );
    let as_reader = |flags| migration.command(flags).replace("postgres:secret", "reader:secret");
    let follow = env.spawn(&as_reader(""));
    eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
    env.run(&as_reader("--compare"));
    migration.assert_same_data();
}

#[test]
fn a_postgresql_that_goes_back_to_before_the_last_copy_stops_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    migration.postgres.crash_and_run("cp -a data snapshot");
    migration.sql("INSERT INTO users (karma) VALUES (1)");
    migration.follow("--copy-again").stop(Signal::KILL);

    migration.postgres.crash_and_run("rm -r data && mv snapshot data");
    migration.sql("CREATE TABLE other AS SELECT generate_series(1, 100000)");
    migration.assert_fails_with("--wait", "PostgreSQL's log is not the one that was followed");
}

/// The slot stays behind the end of the log, and a clean shutdown waits for each stream to confirm all of it.
#[test]
fn a_postgresql_that_restarts_twice_without_a_loss_is_followed_on_and_then_left_idle() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    let mut follow = migration.follow("");
    migration.commit("INSERT INTO users (karma) VALUES (1)");
    let lsn = migration
        .sql("CREATE TABLE other AS SELECT generate_series(1, 20000); SELECT pg_current_wal_insert_lsn()");
    let has_passed = format!("SELECT confirmed_flush_lsn >= '{lsn}' FROM pg_replication_slots");
    eventually("the slot passes another table's rows", || migration.sql(&has_passed) == "t");
    migration.postgres.shut_down();
    follow.stop(Signal::KILL);
    (0..2).for_each(|_| migration.postgres.crash_and_restart());

    let follow = migration.follow("");
    migration.commit("UPDATE users SET karma = 2");
    migration.assert_same_data();
    assert!(!follow.output().contains("copy again"), "{}", follow.output());
    assert_becomes_idle(&migration);
}

#[test]
fn two_commands_that_follow_one_database_do_not_answer_each_others_heartbeats() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let _first = migration.follow("");
    migration.sql("CREATE TABLE other (id bigint PRIMARY KEY)");
    migration.set_mapping("name = 'second'\n[[objects]]\ntable = 'other'\ntype = 'other'\nid_space = 9");
    let _second = migration.follow("");
    migration.commit("INSERT INTO other VALUES (1)");
    assert_becomes_idle(&migration);
}

#[test]
fn a_caught_up_command_leaves_a_shutdown_nothing_to_wait_for_and_keeps_its_slot_before_the_witness() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let _follow = migration.follow("");
    migration.commit("INSERT INTO users (karma) VALUES (1)");
    // The first is the condition on which PostgreSQL ends a stream at a shutdown.
    let sql = "SELECT coalesce(flush_lsn, write_lsn) = sent_lsn AND confirmed_flush_lsn < sent_lsn
               FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid";
    eventually("all that was sent is answered", || migration.sql(sql) == "t");
}

#[test]
#[ignore = "a known issue"]
fn a_caught_up_command_leaves_its_slot_nothing_to_send_as_pg_upgrade_demands() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let mut follow = migration.follow("");
    migration.commit("INSERT INTO users (karma) VALUES (1)");
    assert_becomes_idle(&migration);
    follow.stop(Signal::TERM);
    eventually("the slot is free", || migration.sql("SELECT active FROM pg_replication_slots") == "f");
    let unsent = migration.sql(
        "SELECT count(*) FROM pg_replication_slots, pg_logical_slot_peek_binary_changes(
            slot_name, NULL, NULL, 'proto_version', '1', 'publication_names', slot_name::text, 'messages', 'true')",
    );
    assert_eq!(unsent, "0", "the defect");
}

fn assert_becomes_idle(migration: &Migration) {
    let next_transaction = || migration.sql("SELECT txid_snapshot_xmax(txid_current_snapshot())");
    eventually("no heartbeat follows another", || {
        let before = next_transaction();
        std::thread::sleep(std::time::Duration::from_secs(1));
        next_transaction() == before
    });
}

#[test]
fn a_byte_that_is_no_utf_8_stops_it_only_in_a_mapped_column() {
    for (encoding, is_copied_again) in [("SQL_ASCII", false), ("WIN1252", true)] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let migration = Migration::new(&env);
        migration.sql(&format!("UPDATE pg_database SET encoding = pg_char_to_encoding('{encoding}')"));
        migration.sql("CREATE TABLE old (id bigint PRIMARY KEY, name text, note text)");
        migration.set_mapping("[[objects]]\ntable = 'old'\ntype = 'old'\nid_space = 9\ncolumns = ['name']");
        let mut follow = migration.follow("");
        migration.commit(r"INSERT INTO old VALUES (1, 'one', E'\x81')");
        assert!(migration.run("--compare").contains("Compared 1 objects and links: 0 differ"));
        assert_eq!(follow.output().contains("copied again"), is_copied_again, "{}", follow.output());
        migration.sql(r"INSERT INTO old VALUES (2, E'\x81', '')");
        assert!(!follow.wait().success());
    }
}

/// PostgreSQL sends the value in hexadecimal, which is more than a message may have.
#[test]
fn a_huge_value_in_a_column_that_is_not_mapped_stops_nothing() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("ALTER TABLE posts ADD video bytea");
    let follow = migration.follow("");
    migration
        .commit("INSERT INTO posts (body, video) VALUES ('film', convert_to(repeat('x', 65 << 20), 'UTF8'))");
    migration.commit("INSERT INTO posts (body) VALUES ('note')");
    migration.assert_same_data();
    assert_eq!(follow.output().matches("Starting the copy again").count(), 1, "{}", follow.output());
}

#[test]
fn a_table_that_is_rewritten_after_a_restore_is_not_copied_unasked() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    migration.postgres.crash_and_run("cp -a data snapshot");
    let mut follow = migration.follow("");
    migration.commit("INSERT INTO users (karma) VALUES (1)");
    follow.stop(Signal::KILL);

    migration.postgres.crash_and_run("rm -r data && mv snapshot data");
    migration.sql(
        "CREATE TABLE other AS SELECT generate_series(1, 100000); ALTER TABLE users ALTER karma TYPE bigint",
    );
    migration.assert_fails_with("", "it may have gone back to an earlier state");
    assert!(Client::connect(&env.address()).data(super::USERS + 1).is_some());
}
