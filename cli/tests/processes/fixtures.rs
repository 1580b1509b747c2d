//! Opens the data folders in `cli/tests/fixtures`, which the program of each format once wrote.
//!
//! A fixture is a standalone server's folder after a crash, so it has both tables and a write-ahead log. With it come some
//! commands and the exact replies that they got. `scripts/write-fixture.sh` makes one.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use liana_model::format::{Format, Formats};
use rustix::process::Signal;

use crate::backup::count;
use crate::harness::{Client, Process, TestEnv, eventually, read_until_closed, shift_clock};

/// Fixtures are written in the year 2020, so that no machine that opens one finds its versions in the future.
const WRITTEN_AT: i64 = 1_600_000_000;

/// From format 12 on, each of these leaves a mark in the feed.
pub const WRITES_THAT_FIND_NOTHING: [&str; 3] = ["OBJ.DEL 8", "LINK.DEL 8 follows 1", "LINK.CLEAR 8 fans"];

/// Writes that need format 13. Semicolons separate a block's writes.
pub const ISOLATED_AND_REPLACING_WRITES: [&str; 4] = [
    "LINK.CHECK 6 follows 5 ABSENT ISOLATED; LINK.ADD 6 follows 5 TIME 7",
    "OBJ.CHECK 1 EXISTS; OBJ.PUT 5 post isolated; LINK.ADD 5 follows 1 TIME 9",
    "LINK.ADD 5 follows 7 TIME 8 LIMIT 3",
    "LINK.REPLACE 5 scores 2 1 10 a 2 20 b",
];

/// Sends each write, or each block of writes with semicolons between them.
pub fn send_writes(db: &mut Client, writes: &[&str]) {
    for write in writes {
        if write.contains("; ") { db.block::<()>(write.split("; ")).unwrap() } else { _ = db.write(write) }
    }
}

/// Makes the writes whose rows or marks format 14 has changed. They leave nothing under way.
pub fn send_writes_of_format_14(db: &mut Client) {
    let writes = [
        "OBJ.CHECK 5 EXISTS ISOLATED; OBJ.ADD post new; OBJ.PUT 6 user author",
        "LINK.ADD 6 follows 3 TIME 4; LINK.ADD 3 follows 5 TIME 4",
        "LINK.ADD 6 scores 1 TIME 50",
        "LINK.CLEAR 6 scores",
        "LINK.ADD 6 scores 2 TIME 1 KEEP 1",
        "LINK.ADD 8 follows 6",
        "OBJ.PUT 8 story gone TTL 1",
    ];
    send_writes(db, &writes);
    eventually("the expiry purges the link", || count(db, 8, "follows") == 0);
}

pub fn archive(kind: &str, format: Format) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/{kind}-{format}.tar.gz"))
}

pub fn frozen_formats() -> impl Iterator<Item = Format> {
    (Format::FIRST.0..=Format::BOUNDED.0).map(Format)
}

/// The objects of [`unpack_expiring_objects`] that had 20 seconds to live.
pub const EXPIRING: RangeInclusive<u64> = 2001..=2100;

/// Unpacks the folder of a server that d8c3579b ran in format 11, and its continuous backup. Object 1000 got an hour to live
/// between the times `began` and `ended`, which this returns. Then the backup stopped, [`EXPIRING`] were put, and the server was killed.
pub fn unpack_expiring_objects(env: &TestEnv) -> [u64; 2] {
    tar(env, "-xzf", &archive("expiring", Format::FLEET), &[]);
    let facts: serde_json::Value =
        serde_json::from_slice(&fs::read(env.path("facts.json")).unwrap()).unwrap();
    ["began", "ended"].map(|time| facts[time].as_u64().unwrap())
}

pub fn fixture_program() -> PathBuf {
    std::env::var_os("LIANA_FIXTURE_PROGRAM").expect("a program is named").into()
}

pub fn fixture_format() -> Format {
    Format(std::env::var("LIANA_FIXTURE_FORMAT").expect("a format is named").parse().unwrap())
}

/// Gives the id 9 a hundred `members`, with a bulk load.
pub fn load_members(env: &TestEnv, address: &str) {
    let rows = String::from_iter((500..600).map(|member| format!("9,{member},{member}\n")));
    fs::write(env.path("members.csv"), format!("id1,id2,time\n{rows}")).unwrap();
    let import = format!("import --bulk --links members --inverse groups members.csv --connect {address}");
    assert!(Process::spawn_program(&fixture_program(), &env.path("."), &import).wait().success());
}

/// Sets the clock of the node with this data folder to [`WRITTEN_AT`].
pub fn date_back(data: &Path) {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
    shift_clock(data, WRITTEN_AT - now);
}

pub fn tar(env: &TestEnv, flags: &str, archive: &Path, names: &[&str]) {
    let status = Command::new("tar").arg(flags).arg(archive).args(names).current_dir(env.path(".")).status();
    assert!(status.unwrap().success());
}

/// Sends the lines of `commands.txt`, and returns the bytes of the replies.
fn replies(env: &TestEnv) -> String {
    let mut socket = TcpStream::connect(env.address()).unwrap();
    for line in fs::read_to_string(env.path("commands.txt")).unwrap().lines().chain(["QUIT"]) {
        socket
            .write_all(&redis::Cmd::new().arg(line.split(' ').collect::<Vec<_>>()).get_packed_command())
            .unwrap();
    }
    read_until_closed(socket)
}

#[test]
fn the_folder_of_every_known_format_gives_the_same_replies_before_and_after_it_is_upgraded() {
    for format in frozen_formats() {
        let env = TestEnv::new();
        tar(&env, "-xzf", &archive("format", format), &[]);
        let expected = fs::read_to_string(env.path("replies.txt")).unwrap();
        let identity = || fs::read_to_string(env.path("data/identity.toml")).unwrap();

        let mut server = env.serve("");
        assert_eq!(replies(&env), expected, "format {format}");
        let mut db = Client::connect(&env.address());
        assert_eq!(
            db.write("OBJ.PUT 4 user retried ONCE key").0,
            1,
            "the retry of a write gets its first reply"
        );
        assert!(
            identity().contains(&format!("format = {}\n", format.migrated())),
            "nothing is finalised yet"
        );

        env.run(&format!("upgrade finalize --connect {}", env.address()));
        db.write("LINK.ADD 5 follows 6");
        server.stop(Signal::KILL);
        let _server = env.serve("");
        assert_eq!(replies(&env), expected, "format {format}, upgraded");
        let (_, fans): (u64, u64) = Client::connect(&env.address()).call("LINK.COUNT 6 fans");
        assert_eq!(fans, 1);
        if format >= Format::FLEET {
            let mut db = Client::connect(&env.address());
            assert_eq!(db.write("LINK.INCR 1 scores 2 5 ONCE count").0, 12, "a retry counts nothing");
            assert_eq!(db.write("LINK.INCR 1 scores 2 1").0, 13);
            eventually("the story expires", || count(&mut db, 11, "fans") == 0);
            assert_eq!([10, 11].map(|id| db.data(id)), [Some("lasting".into()), None]);
        }
        assert!(identity().contains(&format!("format = {}\n", Formats::KNOWN.newest)));
        env.run(&format!("check --connect {}", env.address()));
    }
}

#[test]
#[ignore = "scripts/write-fixture.sh runs it"]
fn write_fixture() {
    let program = fixture_program();
    let env = TestEnv::with_fault_injection();
    fs::create_dir(env.path("data")).unwrap();
    date_back(&env.path("data"));
    let arguments = format!("serve --data data --port {}", env.port);
    let serve = || Process::spawn_program(&program, &env.path("."), &arguments).await_ready();

    let mut server = serve();
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    if fixture_format() >= Format::FLEET {
        load_members(&env, &env.address());
        db.call::<()>("LINK.DEFINE scores");
        db.write_all(
            ["LINK.INCR 1 scores 2 7", "OBJ.PUT 10 story lasting TTL 9000000000000"].map(String::from),
        );
    }
    db.write_all((100..300).map(|fan| format!("LINK.ADD {fan} follows 1 DATA d{fan}")));
    db.write_all(["OBJ.PUT 1 user {\"a\":1}", "OBJ.PUT 2 user bob", "OBJ.PUT 3 user eve"].map(String::from));
    server.stop(Signal::TERM);

    let mut server = serve();
    let mut db = Client::connect(&env.address());
    db.write("OBJ.PUT 4 user retried ONCE key");
    db.write_all(["OBJ.MERGE 1 {\"b\":2}", "OBJ.DEL 3", "LINK.DEL 150 follows 1"].map(String::from));
    db.block::<()>(["OBJ.PUT 7 post hello", "LINK.ADD 2 follows 7 TIME 5"]).unwrap();
    if fixture_format() >= Format::FLEET {
        db.write("LINK.INCR 1 scores 2 5 ONCE count");
        db.write_all((1..6).map(|post| format!("LINK.ADD 2 scores {post} TIME {post} KEEP 3")));
        db.block::<()>(["LINK.CHECK 2 follows 11 ABSENT", "LINK.ADD 2 follows 11 NX"]).unwrap();
        db.write("OBJ.PUT 11 story brief TTL 2000");
    }
    if fixture_format() >= Format::STRICT {
        db.write_all(WRITES_THAT_FIND_NOTHING.map(String::from));
    }
    if fixture_format() >= Format::EXACT {
        send_writes(&mut db, &ISOLATED_AND_REPLACING_WRITES);
    }
    if fixture_format() >= Format::BOUNDED {
        send_writes_of_format_14(&mut db);
    }
    let (_, _, token) = db.write("OBJ.UPDATE 2 robert");
    fs::write(env.path("commands.txt"), commands_that_read_everything(&mut db, &token)).unwrap();
    fs::write(env.path("replies.txt"), replies(&env)).unwrap();
    server.stop(Signal::KILL);

    let identity: toml::Table = fs::read_to_string(env.path("data/identity.toml")).unwrap().parse().unwrap();
    let format = identity["format"].clone().try_into().unwrap();
    tar(&env, "-czf", &archive("format", format), &["data", "commands.txt", "replies.txt"]);
}

fn commands_that_read_everything(db: &mut Client, token: &str) -> String {
    let mut commands = vec!["LINK.TYPES".to_owned(), format!("OBJ.GET 2 SESSION {token}")];
    commands.extend([1, 3, 4, 7].map(|id| format!("OBJ.GET {id} FRESH")));
    commands
        .extend(["1 fans", "100 follows", "7 fans"].map(|list| format!("LINK.RANGE {list} 0 1000 FRESH")));
    if fixture_format() >= Format::FLEET {
        let lists = ["9 members", "550 groups", "1 scores", "2 scores"];
        commands.extend(lists.map(|list| format!("LINK.RANGE {list} 0 1000 FRESH")));
    }
    if fixture_format() >= Format::EXACT {
        commands.extend(
            [
                "READ OBJ 5 COUNT 5 fans COUNT 6 follows COUNT 7 fans FRESH ATOMIC",
                "LINK.REVRANGE 5 scores 0 1000 FRESH",
            ]
            .map(String::from),
        );
    }
    if fixture_format() >= Format::BOUNDED {
        commands.extend(["6 scores", "3 fans"].map(|list| format!("LINK.RANGE {list} 0 1000 FRESH")));
    }
    let info: redis::InfoDict = db.call("INFO");
    for shard in 0..info.get::<u16>("shards").unwrap() {
        let entries: Vec<redis::Value> = db.call(&format!("XRANGE changes:{shard} - + COUNT 1000"));
        // The count leaves out the changes that the test makes later.
        if !entries.is_empty() {
            commands.push(format!("XRANGE changes:{shard} - + COUNT {}", entries.len()));
        }
    }
    commands.join("\n") + "\n"
}
