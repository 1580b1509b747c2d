//! Resumes the clusters in `cli/tests/fixtures`, which earlier builds ran until they were killed under load.
//!
//! Each has three regions, a shard that has moved, and an unfinished purge. Its logs are unequal: region c lacks most of the
//! load, and region a has entries that nobody else has. So this build must apply entries of that format as its writer did.
//! From format 11 on, it also has a bulk load, a seat that has never run, and settings for the controller.
//! From format 12 on, that seat has a former address, and the entries that region c lacks include relayed merges.
//! From format 13 on, its load has isolated blocks. From format 14 on, some make objects, and caps follow clears.
//! With the folders come a backup, and each acknowledged command with its reply. `scripts/write-fixture.sh` makes one.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::TcpListener;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use liana_model::cluster::ClusterSpec;
use liana_model::cluster::Topology;
use liana_model::format::{Format, Formats};
use redis::Value;
use rustix::process::Signal;

use crate::backup::{count, restored_copy};
use crate::fixtures::{
    archive, date_back, fixture_format, fixture_program, frozen_formats, load_members, tar,
};
use crate::harness::{Client, List, Process, TestEnv, eventually, wait_for};

const REGIONS: [&str; 3] = ["a", "b", "c"];
const SHARDS: u16 = 6;
/// The saved configs name their ports, so these lie above the ports that other tests take.
const PORT: u16 = 14_101;
/// The cluster file with which `liana dev` starts the nodes that were added later.
const GROWN: &str = "dev/grown.toml";
const CELEBRITY: u64 = 1;
const FANS: u64 = 2000;
const WRITERS: u64 = 6;
/// The load goes on until this many commands have been acknowledged.
const COMMANDS: usize = 400;

struct Fixture {
    env: TestEnv,
    format: Format,
    _reservation: TcpListener,
}

impl Fixture {
    fn new(env: TestEnv, format: Format) -> Fixture {
        // Another run of this test may have the ports, for as long as it takes.
        let _reservation = loop {
            match TcpListener::bind(("127.0.0.1", PORT - 1)) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    std::thread::sleep(Duration::from_millis(20))
                }
                reservation => break reservation.unwrap(),
            }
        };
        fs::write(env.path("rtt.json"), "[[0, 2, 2], [2, 0, 2], [2, 2, 0]]").unwrap();
        Fixture { env, format, _reservation }
    }

    fn unpack(format: Format) -> Fixture {
        let fixture = Fixture::new(TestEnv::new(), format);
        tar(&fixture.env, "-xzf", &archive("cluster", format), &[]);
        fixture
    }

    fn start(&self, program: &Path) -> Process {
        let layout = format!("--regions a,b,c --rtt rtt.json --followers 1 --shards {SHARDS} --threads 1");
        let is_new = !self.env.path("dev/cluster.toml").exists();
        let format = if is_new { format!("--format {}", self.format) } else { String::new() };
        let arguments = format!("dev --dir dev --port {PORT} {layout} {format}");
        // Every run unpacks the same old disks, and an earlier run's saved caches would rightly show that they have lost writes.
        let arguments = format!("LIANA_SAVED_CACHE=none {} {arguments}", program.display());
        Process::spawn_program("env".as_ref(), &self.env.path("."), &arguments).await_ready()
    }

    fn data(&self, node: &str) -> PathBuf {
        self.env.path(&format!("dev/{node}/data"))
    }

    fn client(&self, region: &str) -> Client {
        let file = fs::read_to_string(self.env.path("dev/cluster.toml")).unwrap();
        let mut nodes = toml::from_str::<ClusterSpec>(&file).unwrap().nodes.into_iter();
        Client::connect(&nodes.find_map(|node| node.client.filter(|_| node.region == region)).unwrap())
    }

    fn run(&self, tool: &str) {
        self.env.run(&format!("{tool} --connect 127.0.0.1:{PORT}"));
    }

    /// Each region reads its own replicas. A write has a `ONCE` key, so in its own region it gets its first reply.
    fn assert_same_replies(&self) {
        let text = fs::read_to_string(self.env.path("replies.txt")).unwrap();
        assert!(text.lines().count() >= COMMANDS);
        let replay = |region| {
            let mut db = self.client(region);
            for line in text.lines() {
                let [origin, command, expected] = Vec::from_iter(line.split('\t'))[..] else {
                    panic!("{line}")
                };
                if origin == region || !command.contains("ONCE") {
                    let reply = wait_for(command, || send(&mut db, command));
                    assert_eq!(reply, expected, "{command}, in region {region} and format {}", self.format);
                }
            }
        };
        std::thread::scope(|scope| {
            REGIONS.into_iter().for_each(|region| _ = scope.spawn(move || replay(region)))
        });
    }

    fn assert_replicas_agree(&self) {
        self.run("check");
        for shard in 0..SHARDS {
            let feed = |region| {
                self.client(region).call::<Vec<Value>>(&format!("XRANGE changes:{shard} - + COUNT 10000"))
            };
            eventually("the feeds agree", || {
                let [a, b, c] = REGIONS.map(feed);
                !a.is_empty() && a == b && b == c
            });
        }
    }

    fn folder_format(&self, node: &str) -> Format {
        let identity = fs::read_to_string(self.data(node).join("identity.toml")).unwrap();
        identity.parse::<toml::Table>().unwrap()["format"].clone().try_into().unwrap()
    }
}

/// Sends a command, or a block of several with semicolons between them. Returns the reply without its session token,
/// unless the command has failed for the moment.
fn send(db: &mut Client, command: &str) -> Option<String> {
    let is_block = command.contains("; ");
    let reply = if is_block { db.block(command.split("; ")) } else { db.try_call(command) };
    match reply {
        Ok(reply) => Some(show(&reply, command.contains("ONCE"))),
        Err(error) => error.code().filter(|&code| code == "CONFLICT").map(String::from),
    }
}

/// The only text in a write's reply is its token.
fn show(reply: &Value, is_write: bool) -> String {
    match reply {
        Value::Array(items) => {
            format!("[{}]", Vec::from_iter(items.iter().map(|it| show(it, is_write))).join(" "))
        }
        Value::BulkString(_) if is_write => "token".into(),
        Value::BulkString(text) => format!("'{}'", text.escape_ascii()),
        Value::Int(number) => number.to_string(),
        Value::Nil => "nil".into(),
        other => panic!("a reply holds {other:?}"),
    }
}

fn celebritys_shard(db: &mut Client) -> u16 {
    db.call::<(u16, Value, Value)>(&format!("LOCATE {CELEBRITY}")).0
}

#[test]
fn a_cluster_of_every_frozen_format_that_was_killed_under_load_opens_whole() {
    for format in frozen_formats() {
        let fixture = Fixture::unpack(format);
        if format.is_retired() {
            assert_refused_without_consent(&fixture.env);
        }
        let mut cluster = fixture.start(Path::new(env!("CARGO_BIN_EXE_liana")));
        assert_eq!(fixture.folder_format("c-leader-1"), format.migrated());
        if format.is_retired() {
            assert_old_releases_are_refused(&fixture.env);
            let saved =
                || fs::read_to_string(fixture.data("c-leader-1").join("shape.toml")).unwrap_or_default();
            eventually("the config names the new format", || saved().contains("format = 13"));
        }

        let mut db = fixture.client("a");
        let shard = celebritys_shard(&mut db);
        assert_eq!(db.write_with_retries(&format!("SHARD.PAUSE {shard} 0")).1, 1, "one purge is unfinished");
        eventually("the purge ends", || count(&mut db, CELEBRITY, "fans") == 0);
        fixture.assert_same_replies();
        fixture.assert_replicas_agree();

        fixture.run("upgrade finalize");
        fixture.run(&format!("reconfigure home c {shard}"));
        db.call::<()>("LINK.DEFINE scores");
        db.call::<()>("LINK.DEFINE members INVERSE groups");
        for command in (0..3).flat_map(|round| episode(WRITERS + 1, round, Formats::KNOWN.newest)) {
            wait_for(&command, || send(&mut db, &command));
        }
        assert_eq!(fixture.folder_format("c-leader-1"), Formats::KNOWN.newest);
        fixture.assert_same_replies();
        fixture.assert_replicas_agree();
        cluster.stop(Signal::TERM);

        assert_backup_is_whole(&fixture.env, format);
    }
}

/// [`restored_copy`] checks the inverses.
fn assert_backup_is_whole(env: &TestEnv, format: Format) {
    let (_server, mut db) = restored_copy(env, "backup");
    assert_eq!(db.data(CELEBRITY).unwrap(), "famous");
    assert_eq!(count(&mut db, CELEBRITY, "fans"), FANS);
    let mut assert_links = |list: String, expected: Vec<(u64, u64)>| {
        let (_, _, links): List = db.call(&format!("LINK.RANGE {list} 0 {FANS} FRESH"));
        assert_eq!(
            Vec::from_iter(links.iter().rev().map(|link| (link.0, link.1))),
            expected,
            "format {format}"
        );
    };
    assert_links(format!("{CELEBRITY} fans"), (100..100 + FANS).map(|fan| (fan, 5)).collect());
    assert_links(format!("{CELEBRITY} liked_by"), Vec::new());
    if format >= Format::FLEET {
        assert_links("9 members".into(), (500..600).map(|member| (member, member)).collect());
    }
}

/// Those releases have bugs that lose writes.
fn assert_old_releases_are_refused(env: &TestEnv) {
    let spec = toml::from_str(&fs::read_to_string(env.path("dev/cluster.toml")).unwrap()).unwrap();
    let config = Topology::new(spec).unwrap();
    let leader = config.node(config.find_node("a-leader-1").unwrap());
    for (formats, name) in [("11-12", "b-leader-1"), ("8-10", "c-leader-1")] {
        let mut old_node = TcpStream::connect(leader.peer_listen.as_ref().unwrap()).unwrap();
        let (id, fingerprint) = (&config.spec().id, config.fingerprint());
        writeln!(old_node, "LIANA/{formats} {id} {name} a-leader-1 {fingerprint:016x}").unwrap();
        eventually("the refusal is logged", || {
            let log = fs::read_to_string(env.path("dev/a-leader-1/log")).unwrap();
            log.contains(&format!("run a newer release on {name}"))
        });
    }
}

fn assert_refused_without_consent(env: &TestEnv) {
    let before = env.contents("dev");
    let refusal =
        env.run_failing("serve --cluster dev/cluster.toml --node a-leader-1 --data dev/a-leader-1/data");
    assert!(refusal.contains("start each with --migrate"), "{refusal}");
    assert!(env.contents("dev") == before, "the folder was touched");
}

/// Writes to four ids that nothing else uses, and then reads of them. The rules of several differ between the formats.
fn episode(writer: u64, round: u64, format: Format) -> Vec<String> {
    let [a, b, c, d] = [0, 1, 2, 3].map(|place| (writer << 32) + 4 * round + place);
    let mut writes = vec![
        format!("OBJ.PUT {a} user {{\"n\":1}}"),
        format!("LINK.ADD {a} follows {b} DATA first"),
        format!("LINK.DEL {a} follows {c}"),
        format!("LINK.ADD {a} follows {c} DATA {}", "long".repeat(70)),
        format!("LINK.RETYPE {a} follows {c} likes"),
        format!("OBJ.MERGE {a} {{\"m\":2}}; OBJ.PUT {b} post text; LINK.ADD {b} likes {c}"),
        format!("OBJ.PUT {a} user refused IFVERSION 1; OBJ.PUT {d} post refused"),
        format!("LINK.ADD {d} follows {b}"),
        format!("LINK.DEL {a} follows {b}"),
        format!("OBJ.ADD post {a}"),
    ];
    let mut lists = vec![(a, "follows"), (a, "likes"), (b, "fans"), (c, "liked_by")];
    if format >= Format::FLEET {
        writes.extend([
            format!("LINK.ADD {b} likes {c} DATA ignored NX"),
            format!("LINK.INCR {a} scores {b} 5"),
            format!(
                "LINK.CHECK {b} likes {c} EXISTS; LINK.INCR {a} scores {c} 7; LINK.INCR {d} scores {c} 1"
            ),
            format!("LINK.CHECK {b} likes {c} ABSENT; LINK.INCR {d} scores {c} 1"),
            format!("LINK.ADD {a} scores {d} TIME 6 KEEP 2"),
            format!("OBJ.PUT {b} story lasting TTL 9000000000000"),
        ]);
        lists.extend([(a, "scores"), (d, "scores"), (9, "members")]);
    }
    if format >= Format::EXACT {
        writes.extend([
            format!("OBJ.CHECK {a} EXISTS; OBJ.PUT {d} post isolated; LINK.ADD {c} follows {d} LIMIT 1"),
            format!("LINK.CHECK {d} likes {b} ABSENT ISOLATED; LINK.ADD {d} likes {b}"),
            format!("OBJ.CHECK {c} EXISTS; OBJ.DEL {a}"),
            format!("LINK.REPLACE {c} scores 2 {a} 1 first {b} 2 second"),
        ]);
        lists.extend([(c, "follows"), (d, "fans"), (b, "liked_by"), (c, "scores")]);
    }
    if format >= Format::BOUNDED {
        writes.extend([
            format!("OBJ.PUT {d} post author ISOLATED; OBJ.ADD post {d}"),
            format!("LINK.CLEAR {d} scores"),
            format!("LINK.ADD {d} scores {a} TIME 0 KEEP 1"),
        ]);
    }
    let with_key = |(place, write): (usize, String)| match write.split_once("; ") {
        Some((first, rest)) => format!("{first} ONCE {a}-{place}; {rest}"),
        None => format!("{write} ONCE {a}-{place}"),
    };
    let objects = [a, b, d].map(|id| format!("OBJ.GET {id} FRESH"));
    let lists = lists.into_iter().map(|(id, kind)| format!("LINK.RANGE {id} {kind} 0 10 FRESH"));
    writes.into_iter().enumerate().map(with_key).chain(objects).chain(lists).collect()
}

/// The arguments of each `liana reconfigure` that precedes the load, from format 11 on.
fn config_changes(format: Format) -> impl Iterator<Item = String> {
    let add_seat = |port: u16| {
        let addresses = format!("--address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 5);
        format!("add a-seat-1 --seat --role follower --region a {addresses} --write {GROWN}")
    };
    let former = (format >= Format::STRICT).then(|| add_seat(PORT + 80));
    former.into_iter().chain([add_seat(PORT + 90), "weight 200 a-leader-1".into(), "repair-after 1h".into()])
}

/// A merge that is pipelined behind a waiting block is relayed by its coordinator. Returns lines for `replies.txt`.
fn merge_behind_blocks(db: &mut Client) -> Vec<String> {
    let ids = 10_000..10_012;
    let puts = ids.clone().map(|id| format!("OBJ.PUT {id} user {{\"n\":1}}"));
    let merges = ids.clone().map(|id| format!("OBJ.MERGE {id} {{\"m\":2}}"));
    // Every shard must have a primary again.
    puts.clone().for_each(|put| _ = db.write_with_retries(&put));
    let round = ["MULTI".into()].into_iter().chain(puts).chain(["EXEC".into()]).chain(merges);
    db.pipeline::<Value>(std::iter::repeat_n(round, 4).flatten());
    let reads = ids.map(|id| format!("OBJ.GET {id} FRESH"));
    reads.map(|read| format!("a\t{read}\t{}\n", wait_for(&read, || send(db, &read)))).collect()
}

#[test]
#[ignore = "scripts/write-fixture.sh runs it"]
fn write_fixture() {
    let program = fixture_program();
    let format = fixture_format();
    let fixture = Fixture::new(TestEnv::with_fault_injection(), format);
    let env = &fixture.env;
    let run = |arguments: &str| {
        assert!(Process::spawn_program(&program, &env.path("."), arguments).wait().success())
    };
    let fault = |action: &str| run(&format!("fault --dir dev {action}"));
    let nodes =
        REGIONS.map(|region| ["leader", "follower"].map(|role| format!("{region}-{role}-1"))).concat();
    for node in &nodes {
        fs::create_dir_all(env.path("dev").join(node)).unwrap();
        date_back(&fixture.data(node));
    }
    let _cluster = fixture.start(&program);

    let mut db = fixture.client("a");
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.call::<()>("LINK.DEFINE likes INVERSE liked_by");
    if format >= Format::FLEET {
        db.call::<()>("LINK.DEFINE scores");
        load_members(env, &format!("127.0.0.1:{PORT}"));
        for change in config_changes(format) {
            run(&format!("reconfigure {change} --connect 127.0.0.1:{PORT}"));
        }
    }
    db.write(&format!("OBJ.PUT {CELEBRITY} user famous"));
    db.write_all((100..100 + FANS).map(|fan| format!("LINK.ADD {fan} follows {CELEBRITY} TIME 5")));
    run(&format!("backup --connect 127.0.0.1:{PORT} backup"));
    let shard = celebritys_shard(&mut db);
    let (_, home, _): (u16, String, Value) = db.call(&format!("LOCATE {CELEBRITY}"));
    run(&format!(
        "reconfigure home {} {shard} --connect 127.0.0.1:{PORT}",
        if home == "a" { "b" } else { "a" }
    ));

    let replies = Mutex::new(Vec::new());
    let await_replies = |count| eventually("the load goes on", || replies.lock().unwrap().len() >= count);
    let play = |writer, region| {
        let mut db = fixture.client(region);
        for command in (0..).flat_map(|round| episode(writer, round, format)) {
            let reply = loop {
                match send(&mut db, &command) {
                    Some(reply) => break reply,
                    None if db.try_call::<()>("PING").is_err() => return,
                    None => std::thread::sleep(Duration::from_millis(10)),
                }
            };
            replies.lock().unwrap().push(format!("{region}\t{command}\t{reply}\n"));
        }
    };
    std::thread::scope(|scope| {
        for writer in 1..=WRITERS {
            scope.spawn(move || play(writer, REGIONS[writer as usize % 2]));
        }
        await_replies(COMMANDS / 10);
        fault("kill c-leader-1");
        if format >= Format::STRICT {
            let reads = merge_behind_blocks(&mut db);
            replies.lock().unwrap().extend(reads);
        }
        await_replies(COMMANDS);
        db.write_all([format!("LINK.CLEAR {CELEBRITY} fans"), format!("SHARD.PAUSE {shard} 30000")]);
        fault("pause b-leader-1");
        std::thread::sleep(Duration::from_millis(300));
        nodes.iter().filter(|&node| node != "c-leader-1").for_each(|node| fault(&format!("kill {node}")));
    });
    fs::write(env.path("replies.txt"), replies.into_inner().unwrap().concat()).unwrap();

    let folders = Vec::from_iter(nodes.iter().map(|node| format!("dev/{node}/data")));
    let names = folders.iter().map(String::as_str).chain(["dev/cluster.toml", "backup", "replies.txt"]);
    let names = names.chain(env.path(GROWN).exists().then_some(GROWN));
    tar(env, "-czf", &archive("cluster", format), &Vec::from_iter(names));
}
