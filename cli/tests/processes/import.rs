//! `liana import` and `liana export`.

use std::fs;

use liana_client::item;
use rustix::process::Signal;

use crate::disk_failures::Volume;
use crate::harness::{Client, DevCluster, List, TestEnv, eventually};

#[test]
fn invalid_rows_are_reported_and_the_valid_ones_are_loaded() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let import = format!("import --connect {}", env.address());
    let big = "x".repeat(70_000);
    let rows = format!("at|who|what|note\n5|1|2|a\n6|x|2|b\n7|3\n8|4|2|{big}\n9|1|2|c\n");
    fs::write(env.path("likes.csv"), rows).unwrap();
    let import =
        format!("{import} --links likes likes.csv --delimiter | --id1 who --id2 3 --time at --data note");
    assert!(env.run_failing(&import).contains("--inverse"));

    let output = env.run_failing(&format!("{import} --inverse fans"));
    let named = |line| output.contains(&format!("likes.csv:{line}:"));
    assert_eq!((1..=6).filter(|&line| named(line)).collect::<Vec<_>>(), [3, 4, 5], "{output}");
    let (_, _, fans): List = Client::connect(&env.address()).call("LINK.RANGE 2 fans 0 10");
    assert_eq!(fans, [(1, 9, "c".into())]);
}

#[test]
fn an_import_that_was_killed_or_cut_short_can_be_run_again() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let connect = format!("--connect {}", env.address());
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    fs::write(env.path("all.csv"), (0..20_000).map(|fan| format!("{fan},1\n")).collect::<String>()).unwrap();
    let import = format!("import {connect} --links follows all.csv --no-header");
    let mut fans = || db.call::<(u64, u64)>("LINK.COUNT 1 fans").1;

    let mut first = env.spawn(&format!("{import} --in-flight 1"));
    eventually("some rows are loaded", || fans() > 0);
    assert!(!first.stop(Signal::KILL).success());
    env.run(&import);
    assert_eq!(fans(), 20_000);

    assert!(env.run(&format!("export {connect} --links fans fans.csv.gz")).contains("Exported 20,000"));
    let whole = fs::read(env.path("fans.csv.gz")).unwrap();
    fs::write(env.path("half.csv.gz"), &whole[..whole.len() / 2]).unwrap();
    assert!(
        env.run_failing(&format!("import {connect} --links fans half.csv.gz"))
            .contains("cannot read the rest")
    );
    assert!(env.run(&format!("import {connect} --links fans fans.csv.gz")).contains("0 of them are new"));
}

#[tokio::test]
async fn import_reads_what_export_writes_whatever_the_bytes() -> liana_client::Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let connect = format!("--connect {}", env.address());
    let db = liana_client::Client::connect(&env.address()).await?;
    let every_byte: Vec<u8> = (0..=255).collect();
    let last = i64::MAX as u64;
    let samples =
        [(0, &b""[..]), (1, b"\"a\",\r\n\n b\r"), (2, b"{ \"id\": 1.0 }"), (3, b"null"), (last, &every_byte)];
    db.define("link", None).await?;
    for (id, data) in samples {
        db.put_object(id, "thing", data).await?;
        db.add_link(last, "link", id).time(id).data(data).await?;
    }
    for (copy, file) in ["a.csv", "a.tsv.gz", "a.jsonl", "a.jsonl.gz"].into_iter().enumerate() {
        env.run(&format!("export {connect} --links link {file}"));
        env.run(&format!("import {connect} --links copy{copy} --no-inverse {file}"));
        let lists = (item::range(last, "link", 0, 9), item::range(last, &format!("copy{copy}"), 0, 9));
        let (original, copied) = db.read(lists).await?;
        assert_eq!(original.links, copied.links, "{file}");

        env.run(&format!("export {connect} --objects thing {file}"));
        for (id, _) in samples {
            db.delete_object(id).await?;
        }
        env.run(&format!("import {connect} --objects thing {file}"));
        for (id, data) in samples {
            assert_eq!(db.read(item::object(id)).await?.unwrap().data, data, "{file}");
        }
    }
    Ok(())
}

#[test]
fn a_second_table_with_the_same_ids_replaces_the_first_only_on_request() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let import = |kind: &str, data: &str| {
        fs::write(env.path("rows.csv"), format!("id,data\n1,{data}\n2,{data}\n")).unwrap();
        format!("import --connect {} --objects {kind} rows.csv", env.address())
    };
    let mut db = Client::connect(&env.address());
    let mut stored = || [1, 2].map(|id| db.data(format!("{id} FRESH")).unwrap());
    env.run(&import("user", "alice"));
    env.run(&import("user", "bob"));

    let output = env.run_failing(&import("post", "hello"));
    assert!(output.contains("type is 'user'") && output.contains("--replace-other-types"), "{output}");
    assert_eq!(stored(), ["bob", "bob"]);

    env.run(&format!("{} --replace-other-types", import("post", "hello")));
    assert_eq!(stored(), ["hello", "hello"]);
}

#[test]
fn sql_tables_keep_their_types_and_get_ids_that_do_not_collide() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let import = format!("import --connect {}", env.address());
    let users = "id,name,age,verified,settings,joined\n1,30,30,t,\"{\"\"a\"\": 1}\",2024-03-01 10:00:00+00\n2,,,f,,\n3,,old,f,,\n";
    fs::write(env.path("users.csv"), users).unwrap();
    fs::write(env.path("posts.csv"), "id,author,at\n1,1,2024-03-01 11:00:00.25+01\n").unwrap();
    let types = "age=integer,verified=boolean,settings=json,joined=timestamp";
    let output = env.run_failing(&format!("{import} --objects user --id-space 1 --types {types} users.csv"));
    assert!(output.contains("users.csv:4: in 'age', 'old' is not a whole number"), "{output}");
    env.run(&format!("{import} --objects post --id-space 2 posts.csv"));
    let columns = "--id1 author --id1-space 1 --id2 id --id2-space 2 --time at";
    env.run(&format!("{import} --links posted --no-inverse {columns} posts.csv"));

    let mut db = Client::connect(&env.address());
    let first =
        r#"{"age":30,"joined":"2024-03-01T10:00:00+00:00","name":"30","settings":{"a": 1},"verified":true}"#;
    assert_eq!(db.data("1000000000001").unwrap(), first);
    let second = r#"{"age":null,"joined":null,"name":"","settings":null,"verified":false}"#;
    assert_eq!(db.data("1000000000002").unwrap(), second);
    let (_, _, posted): List = db.call("LINK.RANGE 1000000000001 posted 0 10");
    assert_eq!(posted, [(2_000_000_000_001, 1_709_287_200_250, String::new())]);
}

#[test]
fn a_backfill_that_keeps_what_exists_overwrites_nothing() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let import = format!("import --connect {} --keep-existing", env.address());
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write("OBJ.PUT 1 user newer");
    db.write("LINK.ADD 1 likes 1 TIME 9 DATA newer");
    fs::write(env.path("users.csv"), "id,data\n1,older\n2,older\n").unwrap();
    fs::write(env.path("likes.csv"), "id1,id2,time,data\n1,1,5,older\n1,2,5,older\n").unwrap();

    assert!(env.run(&format!("{import} --objects user users.csv")).contains("1 of them are new"));
    assert!(env.run(&format!("{import} --links likes likes.csv")).contains("1 of them are new"));
    assert!(env.run_failing(&format!("{import} --objects post users.csv")).contains("--id-space"));
    assert_eq!([db.data(1).unwrap(), db.data(2).unwrap()], ["newer", "older"]);
    let (_, _, likes): List = db.call("LINK.RANGE 1 likes 0 10");
    assert_eq!(likes, [(1, 9, "newer".into()), (2, 5, "older".into())]);
}

#[test]
fn an_export_from_a_region_that_is_behind_includes_every_write_that_was_acknowledged_before_it() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 600, "--followers 1");
    let follower = dev.node("c-follower-1").client.as_ref().unwrap();
    let mut db = dev.client("a");
    dev.fault("isolate c");
    let ids: Vec<_> = (0..5).map(|_| db.write_with_retries("OBJ.ADD post recent").0).collect();
    dev.fault("heal");
    env.run(&format!("export --connect {follower} --objects post posts.csv"));
    let file = fs::read_to_string(env.path("posts.csv")).unwrap();
    assert!(ids.iter().all(|id| file.contains(&id.to_string())), "{file}");
}

#[test]
fn the_ids_are_found_by_name_and_a_doubt_stops_the_import() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let import = format!("import --connect {}", env.address());
    let mut db = Client::connect(&env.address());
    fs::write(env.path("posts.csv"), "author_id,id,text\n7,101,a\n7,102,b\n").unwrap();
    env.run(&format!("{import} --objects post posts.csv"));
    assert_eq!(db.data("101 FRESH").as_deref(), Some(r#"{"author_id":"7","text":"a"}"#));
    assert_eq!(db.data("7 FRESH"), None);

    fs::write(env.path("follows.csv"), "id,account_id,target_account_id\n1,7,8\n").unwrap();
    let output = env.run_failing(&format!("{import} --links follows --no-inverse follows.csv"));
    assert!(output.contains("give --id1 and --id2"), "{output}");
    assert_eq!(db.call::<Vec<redis::Value>>("LINK.TYPES"), []);
}

/// Starts the command, and reads one line of its output. The result reads the rest, and gives all lines and the success.
fn with_paused_reader(env: &TestEnv, arguments: &str) -> impl FnOnce() -> (usize, bool) + use<> {
    use std::io::{BufRead, BufReader};
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_liana"));
    command.args(arguments.split(' ')).args(["--connect", &env.address()]);
    let mut child = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    move || (1 + lines.count(), child.wait().unwrap().success())
}

/// Each shard gets several pages.
fn put_300_large_objects(env: &TestEnv) {
    let data = "x".repeat(100_000);
    Client::connect(&env.address()).write_all((0..300).map(|id| format!("OBJ.PUT {id} user {data}")));
}

#[test]
fn an_export_and_a_snapshot_outlast_a_reader_that_stops_for_longer_than_an_unused_read_view_lasts() {
    let env = TestEnv::new();
    let _server = env.serve("");
    put_300_large_objects(&env);
    let commands = ["export --objects user --format jsonl", "changes --from snapshot --until-caught-up"];
    let stopped = with_paused_reader(&env, commands[0]);
    let readers = commands.map(|command| with_paused_reader(&env, command));
    assert!(std::process::Command::new("mkfifo").arg(env.path("pipe")).status().unwrap().success());
    let mut named = env.spawn(&format!("{} pipe --connect {}", commands[0], env.address()));
    let pipe = std::fs::File::open(env.path("pipe")).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(65));
    let piped = std::thread::spawn(|| std::io::read_to_string(pipe).unwrap().lines().count());
    assert_eq!(readers.map(|finish| finish()), [(300, true); 2]);
    assert_eq!((piped.join().unwrap(), named.wait().success()), (300, true));

    std::thread::sleep(std::time::Duration::from_secs(30));
    assert_eq!(stopped(), (300, true));
}

/// A view that stayed open would keep deletes from making room.
#[test]
fn a_nearly_full_disk_closes_the_views_of_an_export_whose_reader_has_stopped() {
    let env = TestEnv::new();
    let volume = Volume(env.path("volume"));
    fs::create_dir(&volume.0).unwrap();
    volume.mount("size=640m");
    let _server = env.spawn(&format!("serve --data volume/data --port {}", env.port)).await_ready();
    put_300_large_objects(&env);
    // Until the server has flushed them, its logs leave no room for the filler.
    eventually("the logs have been flushed", || {
        let disk = rustix::fs::statvfs(&volume.0).unwrap();
        disk.f_bavail * disk.f_frsize > 520 << 20
    });
    // This alone leaves less than a quarter, whatever the server frees.
    fs::write(volume.0.join("filler"), vec![0; 485 << 20]).unwrap();
    let mut db = Client::connect(&env.address());
    eventually("only deletes are taken", || {
        db.try_call::<redis::Value>("OBJ.PUT 300 post x")
            .is_err_and(|it| it.to_string().contains("takes only deletes"))
    });
    let export = "export --objects user --format jsonl";
    assert_eq!(with_paused_reader(&env, export)(), (300, true));
    let stopped = with_paused_reader(&env, export);
    // They expire after about 20 s.
    std::thread::sleep(std::time::Duration::from_secs(35));
    assert!(!stopped().1);
}

#[test]
fn an_export_that_a_bulk_load_has_overtaken_fails() {
    let env = TestEnv::new();
    let _server = env.serve("");
    put_300_large_objects(&env);
    let finish = with_paused_reader(&env, "export --objects user --format jsonl");
    std::fs::write(env.path("rows.csv"), "id,data\n1000,x\n").unwrap();
    env.run(&format!("import --bulk --objects user rows.csv --connect {}", env.address()));
    assert!(!finish().1);
}

#[test]
fn an_export_outlasts_many_others() {
    let env = TestEnv::new();
    let _server = env.serve("");
    put_300_large_objects(&env);
    let finish = with_paused_reader(&env, "export --objects user --format jsonl");
    (0..20).for_each(|_| _ = env.run(&format!("export --objects post --connect {}", env.address())));
    assert_eq!(finish(), (300, true));
}
