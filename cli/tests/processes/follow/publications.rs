//! `liana follow` changes no publication but its own, and copies nothing that a publication hides.

use super::{MAPPING, Migration, USERS, assert_stops_with};
use crate::harness::{Client, Postgres, TestEnv, eventually};

const ONLY_USERS: &str = "[[objects]]\ntable = 'users'\ntype = 'user'\nid_space = 1\n";

impl Migration<'_> {
    /// Changes if any of the publication's rows in the catalog does.
    fn publication(&self) -> String {
        self.sql(
            "SELECT p.oid, p.xmin, r.oid, r.xmin FROM pg_publication p LEFT JOIN pg_publication_rel r ON prpubid = p.oid
             WHERE pubname = 'liana' ORDER BY r.oid",
        )
    }

    #[track_caller]
    fn assert_refuses_and_leaves_publication(&self, flags: &str, message: &str) {
        let before = self.publication();
        self.assert_fails_with(flags, message);
        assert_eq!(self.publication(), before);
    }

    #[track_caller]
    fn assert_finishes_and_leaves_publication(&self) {
        let before = self.publication();
        let in_use = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' UNION SELECT 1 FROM pg_replication_slots WHERE active";
        eventually("it has ended", || self.sql(in_use).is_empty());
        assert!(self.run("--finish").contains("The publication stays"));
        assert_eq!(self.publication(), before);
    }
}

#[test]
fn anothers_publication_that_does_not_fit_is_left_as_it_is_and_nothing_is_copied() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.set_mapping(ONLY_USERS);
    migration.sql("INSERT INTO users VALUES (200, 1, 'private'); CREATE TABLE events (line text)");
    for (version, definition, message) in [
        (15, "FOR TABLE users WHERE (id < 100)", "its row filter hides rows of users"),
        (15, "FOR TABLE users (id, karma)", "its column list hides 'bio' of users"),
        (15, "FOR TABLES IN SCHEMA public", "it does not name the table users"),
        (13, "FOR TABLE users, events WITH (publish = 'insert')", "leaves out some changes to users"),
        (13, "FOR TABLE posts", "it does not name the table users"),
        (13, "", "it does not name the table users"),
    ] {
        if migration.postgres.version() >= version {
            migration.sql(&format!("CREATE PUBLICATION liana {definition}"));
            migration.assert_refuses_and_leaves_publication("", message);
            migration.assert_refuses_and_leaves_publication("--copy-again", message);
            migration.assert_finishes_and_leaves_publication();
            migration.sql("DROP PUBLICATION liana");
        }
    }
    assert_eq!(Client::connect(&env.address()).data(format!("{} FRESH", USERS + 200)), None);
}

#[test]
fn anothers_publication_that_fits_outlasts_new_mappings_and_the_finish() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("CREATE PUBLICATION liana FOR TABLE users, posts, likes");
    let before = migration.publication();
    drop(migration.follow(""));
    migration.set_mapping(ONLY_USERS);
    drop(migration.follow("--copy-again"));
    migration.set_mapping(MAPPING);
    migration.assert_finishes_and_leaves_publication();
    assert_eq!(migration.publication(), before);
}

#[test]
fn its_own_publication_is_not_widened_once_somebody_has_narrowed_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    // Row filters came with version 15.
    if migration.postgres.version() < 15 {
        return;
    }
    migration.set_mapping(ONLY_USERS);
    drop(migration.follow(""));
    migration.sql("ALTER PUBLICATION liana SET TABLE users WHERE (id < 100)");
    migration.sql("INSERT INTO users VALUES (200, 1, 'private')");
    migration.assert_refuses_and_leaves_publication("--copy-again", "its row filter hides rows of users");
    migration.assert_finishes_and_leaves_publication();
    assert_eq!(Client::connect(&env.address()).data(format!("{} FRESH", USERS + 200)), None);
}

#[test]
fn a_publication_that_is_given_the_commands_comment_becomes_its_own() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("CREATE PUBLICATION liana FOR TABLE users");
    migration.sql("COMMENT ON PUBLICATION liana IS 'Made by liana follow'");
    let _follow = migration.follow("");
    migration.commit("INSERT INTO likes VALUES (1, 2, 3, 4)");
    migration.assert_same_data();
}

#[test]
fn a_column_list_that_lacks_part_of_the_replica_identity_stops_it_with_a_statement_that_ends_the_refusals() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    // Column lists came with version 15.
    if migration.postgres.version() < 15 {
        return;
    }
    migration.set_mapping(&format!("{ONLY_USERS}columns = ['karma']"));
    migration.sql("CREATE PUBLICATION liana FOR TABLE users (id, karma)");
    let before = migration.publication();
    let follow = migration.follow("");
    migration.sql("ALTER TABLE users REPLICA IDENTITY FULL");
    let remedy = "ALTER PUBLICATION \"liana\" DROP TABLE ONLY users";
    assert_stops_with(follow, remedy);
    assert_eq!(migration.publication(), before);
    assert!(!Postgres::try_sql(&migration.postgres.url, "UPDATE users SET karma = 1"));
    migration.sql(remedy);
    migration.sql("UPDATE users SET karma = 1");
}

/// Its parent could join the publication and leave it again, and take the partition's changes meanwhile.
#[test]
fn a_partition_is_not_followed_through_a_publication_that_may_send_its_changes_as_its_parents() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql(
        "CREATE PUBLICATION liana FOR TABLE users, posts, likes WITH (publish_via_partition_root);
         CREATE TABLE parent (LIKE users INCLUDING ALL) PARTITION BY RANGE (id);
         ALTER TABLE parent ATTACH PARTITION users DEFAULT",
    );
    migration
        .assert_refuses_and_leaves_publication("", "publish_via_partition_root can hide changes to users");
}
