//! PostgreSQL as it is run in production: with standbys, short timeouts, few privileges, and machines that fall silent.

use rustix::process::{Pid, Signal, kill_process};

use super::{Migration, USERS, assert_stops_with};
use crate::harness::{Client, Postgres, TestEnv, eventually};

const SLOTS: &str = "SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'";

#[test]
fn it_follows_whichever_host_is_the_primary() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    let standby = migration.postgres.start_standby(&env);
    let refused = env.spawn(&migration.command("").replace(&migration.postgres.url, &standby.url));
    eventually("the standby is refused", || refused.output().contains("it is a standby"));
    drop(refused);
    assert_eq!(standby.sql(SLOTS), "");

    let has_failover = standby.version() >= 17;
    if has_failover {
        migration.sql("ALTER SYSTEM SET synchronized_standby_slots = 'standby'");
        migration.sql("SELECT pg_reload_conf()");
    }
    let follow = env.spawn(&migration.command("").replace('@', &format!("@127.0.0.1:{},", standby.port)));
    eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
    eventually("the standby has the slot", || {
        migration.commit("INSERT INTO users (karma) VALUES (1); CHECKPOINT");
        !has_failover || standby.sql(&format!("{SLOTS} AND NOT temporary")) == "liana"
    });
    migration.postgres.shut_down();
    standby.sql("SELECT pg_promote()");
    migration.postgres = standby;
    if !has_failover {
        return super::assert_stops_with(follow, "does not exist, as after a failover");
    }
    migration.commit("INSERT INTO users (karma) VALUES (2)");
    migration.assert_same_data();
    assert!(!follow.output().contains("Starting the copy again"), "{}", follow.output());
}

#[test]
fn each_side_gives_up_on_the_others_silence() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let first = migration.follow("--postgres-timeout 4");
    let sender = migration.sql("SELECT active_pid FROM pg_replication_slots");
    let sender = Pid::from_raw(sender.parse().unwrap()).unwrap();
    kill_process(sender, Signal::STOP).unwrap();
    eventually("the silence is reported", || first.output().contains("PostgreSQL has been silent"));
    kill_process(sender, Signal::CONT).unwrap();
    migration.commit("INSERT INTO users (karma) VALUES (1)");

    kill_process(first.pid(), Signal::STOP).unwrap();
    let _second = migration.follow("");
    migration.commit("INSERT INTO users (karma) VALUES (2)");
    migration.assert_same_data();
}

#[test]
fn a_user_with_few_privileges_and_short_timeouts_is_told_what_it_lacks_and_then_works() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "INSERT INTO users (karma) SELECT generate_series(1, 50000);
         CREATE USER reader REPLICATION PASSWORD 'secret';
         ALTER USER reader SET default_transaction_read_only = on;
         ALTER USER reader SET default_transaction_isolation = serializable;
         ALTER USER reader SET standard_conforming_strings = off;
         GRANT SELECT ON users, posts TO reader",
    );
    let timeouts = "SELECT name FROM pg_settings WHERE name LIKE '%timeout' AND context = 'user'";
    for timeout in migration.sql(timeouts).lines() {
        migration.sql(&format!("ALTER USER reader SET {timeout} = '500ms'"));
    }
    let command = |flags| migration.command(flags).replace("//postgres:", "//reader:");
    let assert_needs = |message: &str, remedy: &str| {
        let output = env.run_failing(&command(""));
        assert!(output.contains(message), "{output}");
        assert_eq!(migration.sql(SLOTS), "");
        assert_eq!(Client::connect(&env.address()).call::<Vec<redis::Value>>("LINK.TYPES"), []);
        migration.sql(remedy);
    };
    assert_needs("cannot read the table likes", "GRANT SELECT ON likes TO reader");
    migration.sql("ALTER TABLE posts ENABLE ROW LEVEL SECURITY");
    assert_needs("row-level security", "ALTER USER reader BYPASSRLS");
    migration.sql("CREATE PUBLICATION liana FOR TABLE users (id, karma), posts, likes");
    assert_needs("ask the tables' owner", "ALTER PUBLICATION liana SET TABLE users, posts, likes");

    // An open transaction makes the copy outlast each of the timeouts.
    let follow = std::thread::scope(|scope| {
        scope.spawn(|| migration.sql("INSERT INTO users (karma) VALUES (0); SELECT pg_sleep(2)"));
        let is_open = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        eventually("the transaction is open", || migration.sql(is_open) == "1");
        env.spawn(&command(""))
    });
    eventually("the stream begins", || follow.output().contains("Following PostgreSQL"));
    migration.sql("DELETE FROM users WHERE id > 10");
    env.run(&command("--wait"));
    migration.assert_same_data();
    assert!(!follow.output().contains("Trying again"), "{}", follow.output());
}

#[test]
fn a_copy_that_fails_leaves_no_slot() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("SELECT pg_create_physical_replication_slot('other' || n) FROM generate_series(1, 9) n");
    migration.assert_fails_with("", "max_replication_slots");
    assert_eq!(migration.sql("SELECT pubname FROM pg_publication"), "");

    migration.sql("SELECT pg_drop_replication_slot('other1'); INSERT INTO users (id) VALUES (-7)");
    migration.assert_fails_with("", "the row of users where id = -7");
    eventually("the slot ends with its session", || migration.sql(SLOTS).is_empty());

    migration.sql("UPDATE users SET id = 7");
    let _follow = migration.follow("");
    assert_eq!(migration.sql(SLOTS), "liana");
    migration.assert_same_data();
}

#[test]
fn a_query_that_gets_no_answer_is_given_up_unless_it_waits_for_a_lock() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    let follow = migration.follow("--postgres-timeout 4");
    let sessions = migration.sql(
        "SELECT pid FROM pg_stat_activity WHERE application_name = 'liana follow' AND backend_type = 'client backend'",
    );
    let signal = |signal| {
        sessions
            .lines()
            .for_each(|pid| _ = kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), signal));
    };
    signal(Signal::STOP);
    eventually("the silence is reported", || follow.output().contains("PostgreSQL has been silent"));
    migration.commit("INSERT INTO users (karma) VALUES (1)");
    signal(Signal::CONT);

    std::thread::scope(|scope| {
        scope.spawn(|| migration.sql("LOCK users; SELECT pg_sleep(6)"));
        let is_locked = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        eventually("the table is locked", || migration.sql(is_locked) == "1");
        migration.run("--wait --postgres-timeout 4");
    });
    migration.assert_same_data();
}

/// `--compare` cannot hold all of these suspects until its scan has ended.
#[test]
fn a_comparison_with_many_differences_ends_although_a_schema_change_waits_for_its_scan() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    drop(migration.follow(""));
    migration.sql("INSERT INTO users (id) SELECT generate_series(1, 110000)");
    let mut compare = env.spawn(&migration.command("--compare"));
    let has_session =
        |condition| !migration.sql(&format!("SELECT 1 FROM pg_stat_activity WHERE {condition}")).is_empty();
    eventually("the scan has begun", || {
        kill_process(compare.pid(), Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(5));
        kill_process(compare.pid(), Signal::STOP).unwrap();
        has_session("query LIKE 'FETCH%'")
    });
    let url = migration.postgres.url.clone();
    let change =
        std::thread::spawn(move || Postgres::try_sql(&url, "ALTER TABLE users ALTER karma SET DEFAULT 1"));
    eventually("the change waits", || has_session("wait_event_type = 'Lock'") || change.is_finished());
    assert_eq!(compare.stop(Signal::CONT).code(), Some(1));
    assert!(compare.output().contains("110,000 differ") && change.join().unwrap(), "{}", compare.output());
}

#[test]
fn no_command_that_returns_after_the_finish_overwrites_the_applications_writes() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (migration, mut db) = (Migration::new(&env), Client::connect(&env.address()));
    migration.sql("INSERT INTO users (id) VALUES (1)");
    let paused = migration.follow("--copy-again");
    kill_process(paused.pid(), Signal::STOP).unwrap();
    eventually("its sessions have ended", || {
        let end =
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'liana follow'";
        migration.sql(end).is_empty()
    });
    migration.run("--finish");
    db.write(&format!("OBJ.PUT {} user new", USERS + 1));

    kill_process(paused.pid(), Signal::CONT).unwrap();
    assert_stops_with(paused, "has been finished");
    migration.assert_fails_with("", "has been finished");
    assert_eq!(db.data(USERS + 1).unwrap(), "new");
    let _follow = migration.follow("--copy-again");
    migration.assert_same_data();
}

#[test]
fn a_copy_that_nobody_has_asked_for_does_not_go_on_from_a_restored_postgresql() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut migration = Migration::new(&env);
    migration.postgres.crash_and_run("cp -a data old");
    let follow = migration.follow("");
    migration.commit("INSERT INTO users (id) VALUES (1)");
    // An open transaction holds the new copy up.
    let url = migration.postgres.url.clone();
    std::thread::spawn(move || Postgres::try_sql(&url, "SELECT txid_current(), pg_sleep(600)"));
    eventually("it is open", || {
        !migration.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").is_empty()
    });
    migration.sql("ALTER TABLE users DROP CONSTRAINT users_pkey, ADD PRIMARY KEY (id)");
    eventually("a new copy begins", || follow.output().contains("Starting the copy again"));

    migration.postgres.crash_and_run("rm -r data && mv old data");
    assert_stops_with(follow, "may have gone back");
    assert!(Client::connect(&env.address()).data(USERS + 1).is_some());
}
