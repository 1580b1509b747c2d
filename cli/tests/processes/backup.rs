//! `liana backup` and `liana restore`.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use rustix::process::Signal;

use crate::bulk::spawn_until;
use crate::harness::{
    Client, DevCluster, List, Process, TIMEOUT, TestEnv, editing_proxy, eventually, with_link_writes,
};

/// The largest id. Earlier releases kept the marker of a restore in this object.
const MARKER: u64 = i64::MAX as u64;

/// Starts a second standalone server, and returns it with its address.
pub fn second_server(env: &TestEnv) -> (Process, String) {
    let port = env.port + 40;
    (env.spawn(&format!("serve --data second --port {port}")).await_ready(), format!("127.0.0.1:{port}"))
}

#[test]
fn a_backup_taken_under_load_is_restored_into_a_cluster_with_another_config() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 60, "--followers 1");
    let mut db = dev.client("c");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    db.write_all((100..10_100).map(|fan| format!("LINK.ADD {fan} likes 50 TIME {fan} DATA d{fan}")));
    db.write(&format!("OBJ.PUT {MARKER} user last"));
    let posts = db.write_all((0..200).map(|n| format!("OBJ.ADD post p{n}")));
    with_link_writes(vec![dev.client("a"), dev.client("b")], || {
        db.write_all(posts[100..].iter().map(|id| format!("OBJ.DEL {id}")));
        env.run(&format!("backup --connect {} copy", env.address()))
    });

    let (_server, address) = second_server(&env);
    env.run(&format!("restore --connect {address} copy"));
    env.run(&format!("check --connect {address}"));
    let mut restored = Client::connect(&address);
    let fans = |db: &mut Client| db.call::<List>("LINK.RANGE 50 fans 0 10000").2;
    assert_eq!(fans(&mut restored), fans(&mut db));
    assert!(posts.iter().chain(&[MARKER]).all(|id| restored.data(id) == db.data(id)));
    assert!(restored.call::<(u64, u64)>("LINK.COUNT 1 friend").1 > 0);
    let new = restored.write_all((0..2000).map(|_| "OBJ.ADD post new".into()));
    assert!(new.iter().all(|id| !posts.contains(id)));
}

/// Takes a backup, and restores it into a second server.
pub fn restored_copy(env: &TestEnv, backup: &str) -> (Process, Client) {
    let (server, address) = second_server(env);
    env.run(&format!("restore --connect {address} {backup}"));
    env.run(&format!("check --connect {address}"));
    (server, Client::connect(&address))
}

pub fn count(db: &mut Client, id: u64, kind: &str) -> u64 {
    db.call::<(u64, u64)>(&format!("LINK.COUNT {id} {kind}")).1
}

#[test]
fn a_backup_holds_all_of_each_block_or_none_of_it() {
    const READERS: u64 = 20;
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 30, "--followers 1 --threads 1");
    dev.client("a").call::<()>("LINK.DEFINE inbox INVERSE sent-to");
    let done = &AtomicBool::new(false);
    let post_until_done = |mut db: Client, first_post: u64| {
        let began = Instant::now();
        let mut posts = Vec::new();
        while !done.load(Relaxed) && began.elapsed() < TIMEOUT {
            let post = first_post + posts.len() as u64;
            let links = (1..=READERS).map(|reader| format!("LINK.ADD {reader} inbox {post}"));
            // A slow machine may time a block out, and the backup must be whole whatever came of it.
            _ = db.block::<redis::Value>([format!("OBJ.PUT {post} post text")].into_iter().chain(links));
            posts.push(post);
        }
        posts
    };
    let posts: Vec<u64> = std::thread::scope(|scope| {
        let clients = ["a", "b", "c"].repeat(3).into_iter().map(|region| dev.client(region));
        let writers: Vec<_> =
            (1..).zip(clients).map(|(n, db)| scope.spawn(move || post_until_done(db, n << 20))).collect();
        eventually("some posts are saved", || count(&mut dev.client("a"), 1, "inbox") > 10);
        env.run(&format!("backup --connect {} copy", env.address()));
        done.store(true, Relaxed);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });

    let (_server, mut restored) = restored_copy(&env, "copy");
    assert!(count(&mut restored, 1, "inbox") > 10);
    for post in posts {
        let links = if restored.data(post).is_some() { READERS } else { 0 };
        assert_eq!(count(&mut restored, post, "sent-to"), links, "post {post}");
    }
}

#[test]
fn a_backup_leaves_out_the_links_that_an_unfinished_purge_has_yet_to_delete() {
    const PERSON: u64 = 50_000;
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.call::<()>("LINK.DEFINE saved");
    db.write_all((30_000..70_000).map(|fan| format!("LINK.ADD {fan} follows {PERSON}")));
    db.write_all((0..100).map(|post| format!("LINK.ADD {} saved {post}", PERSON + post % 2)));
    db.write(&format!("OBJ.PURGE {PERSON}"));
    db.write_all((69_990..70_000).map(|fan| format!("LINK.ADD {fan} follows {PERSON}")));
    env.run(&format!("backup --connect {} copy", env.address()));

    let (_second, mut restored) = restored_copy(&env, "copy");
    assert_eq!(count(&mut restored, PERSON, "fans"), 10);
    assert_eq!([PERSON, PERSON + 1].map(|id| count(&mut restored, id, "saved")), [0, 50]);
    assert_eq!([69_989, 69_990].map(|fan| count(&mut restored, fan, "follows")), [0, 1]);
    eventually("the purge goes on after the backup", || count(&mut db, PERSON, "fans") == 10);
}

#[test]
fn nothing_is_written_from_a_damaged_backup_or_to_a_cluster_in_use() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (_second, address) = second_server(&env);
    let mut db = Client::connect(&env.address());
    let mut empty = Client::connect(&address);
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((0..50).map(|id| format!("LINK.ADD {id} likes 1")));
    let backup = format!("backup --connect {}", env.address());
    let restore = format!("restore --connect {address} copy");
    env.run(&format!("{backup} copy"));
    assert!(env.run_failing(&format!("{backup} copy")).contains("already holds"));
    assert!(env.run_failing(&format!("{backup} data")).contains("not part of a backup"));

    for (path, whole) in env.contents("copy") {
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            assert!(env.run_failing(&restore).contains("damaged or partial"), "{}", path.display());
        }
        fs::write(path, whole).unwrap();
    }
    empty.write("OBJ.PUT 9 user Ada");
    assert!(env.run_failing(&restore).contains("not empty"));
    assert_eq!((empty.call::<Vec<redis::Value>>("LINK.TYPES"), empty.data(MARKER)), (vec![], None));

    empty.write("OBJ.DEL 9");
    env.run(&restore);
    assert!(env.run_failing(&restore).contains("not empty"));
}

#[test]
fn an_interrupted_backup_or_restore_is_finished_by_running_it_again() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (_second, address) = second_server(&env);
    let mut db = Client::connect(&env.address());
    let mut restored = Client::connect(&address);
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    env.run(&format!("backup --connect {} older", env.address()));
    db.write_all((0..20_000).map(|fan| format!("LINK.ADD {fan} follows 1")));
    env.run(&format!("backup --connect {} copy", env.address()));
    fs::rename(env.path("copy/SHA256SUMS"), env.path("copy/SHA256SUMS.partial")).unwrap();
    env.run(&format!("backup --connect {} copy", env.address()));

    let (mut first, _held) = spawn_until(&env, &address, "restore copy --in-flight 1", ("OPEN", "0"));
    assert!(!first.stop(Signal::KILL).success());
    assert!(env.run_failing(&format!("restore --connect {address} older")).contains("another backup"));
    assert!(env.run_failing(&format!("backup --connect {address} half")).contains("half restored"));

    env.run(&format!("restore --connect {address} copy"));
    assert_eq!((restored.call::<(u64, u64)>("LINK.COUNT 1 fans").1, restored.data(MARKER)), (20_000, None));
}

#[test]
fn a_folder_or_file_that_another_command_is_writing_is_left_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    fs::create_dir(env.path("copy")).unwrap();
    let backup = ("backup copy", "copy", "copy/shard-0.jsonl.gz.partial");
    let export = ("export --objects post posts.csv", "posts.csv.partial", "posts.csv.partial");
    for (command, locked, file) in [backup, export] {
        let command = format!("{command} --connect {}", env.address());
        fs::write(env.path(file), "half done").unwrap();
        let lock = fs::File::open(env.path(locked)).unwrap();
        lock.lock().unwrap();
        assert!(env.run_failing(&command).contains("another command is writing"));
        assert_eq!(fs::read_to_string(env.path(file)).unwrap(), "half done");
        lock.unlock().unwrap();
        env.run(&command);
    }
}

/// A script that rotates its backups does this, if the last run has not ended.
#[test]
fn a_command_whose_folder_is_moved_away_leaves_its_successors_files_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    for (command, file) in
        [("backup out", "out/SHA256SUMS"), ("export --objects post out/posts.csv", "out/posts.csv.partial")]
    {
        fs::create_dir(env.path("out")).unwrap();
        let (folder, moved, successors) = (env.path("out"), env.path(&command[..6]), env.path(file));
        let rotate = move |commands: String| {
            if commands.contains("SHARD.SCAN") && !moved.exists() {
                fs::rename(&folder, &moved).and_then(|()| fs::create_dir(&folder)).unwrap();
                fs::write(&successors, "another command's").unwrap();
            }
            commands
        };
        let proxy = editing_proxy(env.address(), rotate, |replies| replies);
        assert!(env.run_failing(&format!("{command} --connect {proxy}")).contains("moved or replaced"));
        assert_eq!(env.contents("out"), [(env.path(file), b"another command's".into())].into());
        fs::remove_dir_all(env.path("out")).unwrap();
    }
}

#[test]
fn a_restored_cluster_neither_hands_out_the_old_ids_nor_accepts_the_old_feed_positions() {
    let env = TestEnv::new();
    let _server = env.serve("");
    // This one's history begins before the old positions, as that of a standby would.
    let (_second, address) = second_server(&env);
    let mut db = Client::connect(&env.address());
    let add_users = |db: &mut Client| db.write_all((0..200).map(|_| "OBJ.ADD user name".into()));
    add_users(&mut db);
    env.run(&format!("backup --connect {} copy", env.address()));
    let lost = add_users(&mut db);
    let (_, old_position, _) = db.write("OBJ.PUT 7 user lost");

    env.run(&format!("restore --connect {address} copy"));
    let mut restored = Client::connect(&address);
    let (_, new_position, _) = restored.write("OBJ.PUT 7 user new");
    assert!(add_users(&mut restored).iter().all(|id| !lost.contains(id)));
    let (shard, _, _): (u16, String, redis::Value) = restored.call("LOCATE 7");
    let read_after = |position| format!("XREAD STREAMS changes:{shard} {position}");
    assert_eq!(restored.error_code(&read_after(old_position)), "TRIMMED");
    assert_eq!(restored.error_code(&read_after(0)), "TRIMMED");
    for position in [new_position - 1, new_position] {
        restored.call::<redis::Value>(&read_after(position));
    }
}
