//! `liana follow`, against a real PostgreSQL.

mod changes;
mod dumps;
mod faults;
mod keys;
mod late_writes;
mod production;
mod publications;
mod refusals;
mod silent_changes;
mod synchronous;
mod uniqueness;

use std::collections::BTreeSet;
use std::fs;

use crate::harness::{Postgres, Process, TestEnv, eventually};

/// The first ids of the id spaces of users and of posts.
const USERS: u64 = 1_000_000_000_000;
const POSTS: u64 = 2_000_000_000_000;

/// A long `bio` is stored outside its row, so PostgreSQL leaves it out of the updates that do not change it.
const TABLES: &str = "
    CREATE TABLE users (id bigserial PRIMARY KEY, karma int NOT NULL DEFAULT 0, bio text);
    ALTER TABLE users ALTER bio SET STORAGE EXTERNAL;
    CREATE TABLE posts (id serial PRIMARY KEY, author_id bigint, body text, at timestamptz DEFAULT '2024-03-01 10:00Z');
    ALTER TABLE posts ALTER body SET STORAGE EXTERNAL, REPLICA IDENTITY FULL;
    CREATE TABLE likes (user_id bigint, post_id int, at bigint, stars int, PRIMARY KEY (user_id, post_id));";

const MAPPING: &str = r#"
    [[objects]]
    table = "users"
    type = "user"
    id_space = 1

    [[objects]]
    table = "posts"
    type = "post"
    id_space = 2
    columns = ["body"]

    [[links]]
    table = "posts"
    type = "posted"
    id1 = { column = "author_id", type = "user" }
    id2 = { column = "id", type = "post" }
    time = "at"

    [[links]]
    table = "likes"
    type = "likes"
    inverse = "liked_by"
    id1 = { column = "user_id", type = "user" }
    id2 = { column = "post_id", type = "post" }
    time = "at"
    columns = ["stars"]
"#;

#[track_caller]
fn assert_stops_with(mut follow: Process, message: &str) {
    assert_eq!(follow.wait().code(), Some(1));
    assert!(follow.output().contains(message), "{}", follow.output());
}

/// A PostgreSQL with the tables above, and the commands that follow it into the test's cluster.
struct Migration<'e> {
    env: &'e TestEnv,
    postgres: Postgres,
    /// The followers to connect to.
    connect: String,
}

impl<'e> Migration<'e> {
    fn new(env: &'e TestEnv) -> Self {
        let migration = Migration { env, postgres: Postgres::start(env), connect: env.address() };
        migration.sql(TABLES);
        migration.set_mapping(MAPPING);
        migration
    }

    fn set_mapping(&self, text: &str) {
        fs::write(self.env.path("mapping.toml"), text).unwrap();
    }

    #[track_caller]
    fn sql(&self, sql: &str) -> String {
        self.postgres.sql(sql)
    }

    fn command(&self, flags: &str) -> String {
        format!("follow {} mapping.toml --connect {} {flags}", self.postgres.url, self.connect)
    }

    /// Starts `liana follow`, and waits until it streams.
    #[track_caller]
    fn follow(&self, flags: &str) -> Process {
        let process = self.env.spawn(&self.command(flags));
        eventually("the stream begins", || process.output().contains("Following PostgreSQL"));
        process
    }

    #[track_caller]
    fn run(&self, flags: &str) -> String {
        self.env.run(&self.command(flags))
    }

    /// Commits a transaction, and waits until Liana has it.
    #[track_caller]
    fn commit(&self, sql: &str) {
        self.sql(sql);
        self.run("--wait");
    }

    #[track_caller]
    fn assert_fails_with(&self, flags: &str, message: &str) {
        let output = self.env.run_failing(&self.command(flags));
        assert!(output.contains(message), "{output}");
    }

    /// Compares the two sides without the help of `--compare`: PostgreSQL prints what `liana export` should.
    #[track_caller]
    fn assert_same_data(&self) {
        let quoted = |json: &str| format!(r#"'"' || replace({json}, '"', '""') || '"'"#);
        let user = quoted("(SELECT row_to_json(t)::text FROM (SELECT karma, bio) t)");
        let post = quoted("(SELECT row_to_json(t)::text FROM (SELECT body) t)");
        let like = quoted("(SELECT row_to_json(t)::text FROM (SELECT stars) t)");
        let millis = "(extract(epoch FROM at) * 1000)::bigint";
        for (rows, query) in [
            ("--objects user", format!("id + {USERS}, {user} FROM users")),
            ("--objects post", format!("id + {POSTS}, {post} FROM posts")),
            (
                "--links posted",
                format!("author_id + {USERS}, id + {POSTS}, {millis}, '' FROM posts WHERE author_id >= 0"),
            ),
            ("--links likes", format!("user_id + {USERS}, post_id + {POSTS}, at, {like} FROM likes")),
            ("--links liked_by", format!("post_id + {POSTS}, user_id + {USERS}, at, {like} FROM likes")),
        ] {
            self.env
                .run(&format!("export --connect {} {rows} --no-header --delimiter | out.csv", self.connect));
            let exported = fs::read_to_string(self.env.path("out.csv")).unwrap();
            let selected = self.sql(&format!("SELECT {query}"));
            let exported: BTreeSet<&str> = exported.lines().collect();
            let selected: BTreeSet<&str> = selected.lines().collect();
            assert_eq!(
                exported.symmetric_difference(&selected).next(),
                None,
                "only one side has this of {rows}"
            );
        }
    }
}
