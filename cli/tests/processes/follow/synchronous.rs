//! PostgreSQL may take the stream for a synchronous standby. A commit then keeps its locks until the stream confirms it.

use super::{Migration, USERS, assert_stops_with};
use crate::harness::{Client, Process, TestEnv, eventually};

fn follow_as_only_standby(migration: &Migration) -> Process {
    migration.sql("ALTER TABLE likes REPLICA IDENTITY FULL; INSERT INTO likes VALUES (1, 1, 10, 5)");
    let follow = migration.follow("");
    set_standbys(migration, "*");
    eventually("it is a standby", || {
        migration.sql("SELECT sync_state FROM pg_stat_replication").trim() == "sync"
    });
    follow
}

fn set_standbys(migration: &Migration, names: &str) {
    migration.sql(&format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'"));
    migration.sql("SELECT pg_reload_conf()");
}

/// Runs the transactions until `is_over`, which is told whether they have committed. Then no commit waits any longer.
fn commit_until(migration: &Migration, transactions: &[&str], is_over: impl Fn(bool) -> bool) {
    struct Release<'m>(&'m Migration<'m>);
    impl Drop for Release<'_> {
        fn drop(&mut self) {
            set_standbys(self.0, "");
        }
    }
    let postgres = &migration.postgres;
    std::thread::scope(|scope| {
        let _release = Release(migration);
        let commits = scope.spawn(|| transactions.iter().for_each(|sql| _ = postgres.sql(sql)));
        eventually("the stream has dealt with the commits", || is_over(commits.is_finished()));
    });
}

#[test]
fn a_commit_that_locks_a_mapped_table_is_confirmed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = follow_as_only_standby(&migration);
    let transactions = [
        "BEGIN; ALTER TABLE likes DROP CONSTRAINT likes_pkey; ROLLBACK",
        "ALTER TABLE likes ADD unmapped int; UPDATE likes SET stars = 3",
        "TRUNCATE likes; INSERT INTO likes VALUES (2, 2, 20, 4)",
    ];
    commit_until(&migration, &transactions, |have_committed| have_committed);
    migration.run("--wait");
    migration.assert_same_data();
    assert!(!follow.output().contains("Trying again"), "{}", follow.output());
}

const DUPLICATE: &str = "
    BEGIN; SAVEPOINT s; ALTER TABLE likes DROP CONSTRAINT likes_pkey; RELEASE s;
    INSERT INTO likes VALUES (1, 1, 20, 4); DELETE FROM likes WHERE at = 20;
    ALTER TABLE likes ADD PRIMARY KEY (user_id, post_id); COMMIT";

#[test]
fn no_row_is_taken_from_an_invisible_commit_that_dropped_the_unique_index() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = follow_as_only_standby(&migration);
    commit_until(&migration, &[DUPLICATE], |_| {
        let has_ended = follow.output().contains("what kept the ids of likes unique");
        let (_, count): (u64, u64) =
            Client::connect(&env.address()).call(&format!("LINK.COUNT {} likes FRESH", USERS + 1));
        assert_eq!(count, 1);
        has_ended
    });
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn a_commit_that_calls_for_a_new_copy_is_confirmed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let _follow = follow_as_only_standby(&migration);
    let started_at = std::time::Instant::now();
    commit_until(&migration, &[DUPLICATE], |has_committed| {
        assert!(started_at.elapsed().as_secs() < 10, "the commit and the new copy wait for each other");
        has_committed
    });
    migration.run("--wait");
    migration.assert_same_data();
}

/// Starts the command once the transaction waits for it, and returns when that has committed.
fn start_beside(migration: &Migration, transaction: &str, flags: &str) -> Process {
    drop(follow_as_only_standby(migration));
    let follow = std::cell::OnceCell::new();
    commit_until(migration, &[transaction], |has_committed| {
        if !migration.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'").is_empty() {
            follow.get_or_init(|| migration.env.spawn(&migration.command(flags)));
        }
        has_committed
    });
    follow.into_inner().expect("the commit has waited")
}

#[test]
fn a_command_that_starts_beside_a_waiting_commit_confirms_it_and_copies_only_if_it_is_asked_to() {
    let alter = "ALTER TABLE likes ADD unmapped int";
    let with_update = &*format!("{alter}; UPDATE likes SET stars = 3");
    for (transaction, flags) in
        [(alter, ""), (with_update, ""), (alter, "--copy-again"), (with_update, "--copy-again")]
    {
        let env = TestEnv::new();
        let _server = env.serve("");
        let migration = Migration::new(&env);
        let follow = start_beside(&migration, transaction, flags);
        eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
        migration.run("--wait");
        migration.assert_same_data();
        assert_eq!(follow.output().contains("Copied"), !flags.is_empty(), "{}", follow.output());
    }
}

#[test]
fn a_waiting_commit_that_changes_a_mapped_column_is_confirmed_and_stops_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = start_beside(&migration, "ALTER TABLE users ADD password_hash text", "");
    assert_stops_with(follow, "the table users has changed");
}

#[test]
fn an_index_that_is_replaced_without_an_exclusive_lock_hangs_no_commit() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let _follow = follow_as_only_standby(&migration);
    // This has the lock of `REINDEX CONCURRENTLY`, and replaces the index's row as that does, but can share a transaction.
    let transaction = "ALTER TABLE likes CLUSTER ON likes_pkey; UPDATE likes SET stars = 3";
    commit_until(&migration, &[transaction], |has_committed| has_committed);
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn a_copy_that_is_killed_while_it_stands_in_for_a_standby_leaves_no_slot() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    drop(follow_as_only_standby(&migration));
    let url = migration.postgres.url.clone();
    std::thread::spawn(move || {
        crate::harness::Postgres::try_sql(&url, "SELECT txid_current(), pg_sleep(600)")
    });
    let has_row = |rest: &str| !migration.sql(&format!("SELECT 1 FROM {rest}")).is_empty();
    eventually("a transaction is open", || has_row("pg_stat_activity WHERE wait_event = 'PgSleep'"));
    let copy = env.spawn(&migration.command("--copy-again"));
    eventually("the copy waits", || has_row("pg_replication_slots WHERE slot_name LIKE 'liana_copy%'"));
    drop(copy);
    eventually("no slot is left", || !has_row("pg_replication_slots"));
}

#[test]
fn a_copy_that_starts_over_confirms_a_waiting_commit() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    drop(follow_as_only_standby(&migration));
    // A killed copy leaves no slot either.
    eventually("the slot is dropped", || {
        crate::harness::Postgres::try_sql(&migration.postgres.url, "SELECT pg_drop_replication_slot('liana')")
    });
    let follow = std::cell::OnceCell::new();
    commit_until(&migration, &["UPDATE likes SET stars = 3"], |has_committed| {
        let waits =
            migration.sql("SELECT wait_event FROM pg_stat_activity WHERE now() - query_start > '3 s'");
        if waits.contains("SyncRep") {
            follow.get_or_init(|| env.spawn(&migration.command("--copy-again")));
        }
        has_committed
    });
}

#[test]
fn a_first_copy_confirms_a_waiting_commit_that_has_locked_its_table() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    set_standbys(&migration, "*");
    eventually("the setting applies", || migration.sql("SHOW synchronous_standby_names") == "*");
    let follow = std::cell::OnceCell::new();
    commit_until(&migration, &["TRUNCATE likes; INSERT INTO likes VALUES (2, 2, 20, 4)"], |has_committed| {
        if migration.sql("SELECT wait_event FROM pg_stat_activity").contains("SyncRep") {
            follow.get_or_init(|| env.spawn(&migration.command("")));
        }
        has_committed
    });
    let follow = follow.get_or_init(|| env.spawn(&migration.command("")));
    eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
    migration.assert_same_data();
}
