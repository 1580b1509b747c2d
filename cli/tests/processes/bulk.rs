//! `liana import --bulk`.

use std::fs;
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};

use redis::Value;
use rustix::process::Signal;

use crate::backup::{count, second_server};
use crate::backup_cut::refuse_marked;
use crate::harness::{Client, DevCluster, Process, TIMEOUT, TestEnv, editing_proxy, eventually};

/// Runs a command that loads in bulk, until it is about to send this subcommand of `SHARD.LOAD` to this shard. It goes on if
/// the sender is used, and otherwise reaches the cluster no more.
pub fn spawn_until(
    env: &TestEnv,
    follower: &str,
    command: &str,
    step: (&'static str, &'static str),
) -> (Process, Sender<()>) {
    let (proxy, reached, release) = holding_proxy(follower, step);
    let process = env.spawn(&format!("{command} --connect {proxy}"));
    reached
        .recv_timeout(TIMEOUT)
        .unwrap_or_else(|_| panic!("it never came to {step:?}: {}", process.output()));
    (process, release)
}

/// Returns its address, what tells that the step has come, and what lets it pass.
fn holding_proxy(follower: &str, step: (&'static str, &'static str)) -> (String, Receiver<()>, Sender<()>) {
    let ((reach, reached), (release, released)) = (channel(), channel());
    let mut may_go_on = None;
    let hold = move |commands: String| {
        let words: Vec<_> = commands.split("\r\n").collect();
        if may_go_on.is_none() && words.windows(7).any(|it| it[0] == "SHARD.LOAD" && (it[6], it[2]) == step) {
            reach.send(()).unwrap();
            may_go_on = Some(released.recv().is_ok());
        }
        if may_go_on == Some(false) { String::new() } else { commands }
    };
    (editing_proxy(follower.into(), hold, |replies| replies), reached, release)
}

/// Links with repeats and loops, in short lists and in long ones, with little data and with much.
fn write_links(env: &TestEnv, rows: u64) {
    let row = |n: u64| {
        let random = liana_model::mix64(n);
        let (id1, id2) = (random % 1500, (random >> 20) % [3, 40, 5000][n as usize % 3]);
        let data = "x".repeat(if n.is_multiple_of(500) { 5000 } else { (random >> 50) as usize % 4 });
        format!("{id1},{id2},{},{data}\n", (random >> 40) % 1000)
    };
    fs::write(env.path("links.csv"), format!("id1,id2,time,data\n{}", String::from_iter((0..rows).map(row))))
        .unwrap();
}

fn exported(env: &TestEnv, address: &str, what: &str) -> Vec<String> {
    env.run(&format!("export --connect {address} {what} exported.csv"));
    let mut lines: Vec<_> =
        fs::read_to_string(env.path("exported.csv")).unwrap().lines().map(Into::into).collect();
    fs::remove_file(env.path("exported.csv")).unwrap();
    lines.sort();
    lines
}

#[test]
fn a_bulk_import_leaves_what_an_ordinary_one_does_and_takes_the_same_writes_afterwards() {
    let env = TestEnv::new();
    let (_server, (_second, ordinary)) = (env.serve(""), second_server(&env));
    write_links(&env, 20_000);
    let users = (0..3000).map(|n| format!("{},{}\n", n % 2500, "u".repeat(if n == 7 { 1 << 20 } else { n })));
    fs::write(env.path("users.csv"), format!("id,data\n{}", String::from_iter(users))).unwrap();
    let imports = [
        "--objects user users.csv",
        "--links likes --inverse fans links.csv",
        "--links friend --inverse friend links.csv",
    ];
    let [bulk, ordinary] =
        [(env.address(), "--bulk --sort-memory 1"), (ordinary, "")].map(|(address, flags)| {
            let mut db = Client::connect(&address);
            db.write("OBJ.PUT 9000 user earlier");
            assert_eq!(db.data(5), None);
            for import in imports {
                env.run(&format!("import --connect {address} {flags} {import}"));
            }
            assert_eq!(db.data(5).unwrap().len(), 2505);
            let reads = (0..60).flat_map(|id| {
                ["likes", "fans", "friend"].map(|kind| format!("LINK.RANGE {id} {kind} 0 70"))
            });
            let pages: Vec<_> = db
                .pipeline::<(u64, u64, Value)>(reads)
                .into_iter()
                .map(|(_, count, links)| (count, links))
                .collect();
            let writes = (0..300)
                .flat_map(|n| [format!("LINK.DEL {n} likes 1"), format!("LINK.ADD {n} likes 2 TIME {n}")]);
            let results = db.write_all(writes);
            db.write("LINK.CLEAR 0 friend");
            eventually("the list is cleared", || count(&mut db, 0, "friend") == 0);
            env.run(&format!("check --connect {address}"));
            let kinds = ["--objects user", "--links likes", "--links fans", "--links friend"];
            (pages, results, kinds.map(|what| exported(&env, &address, what)))
        });
    assert!(bulk.2.iter().all(|lines| lines.len() > 2500));
    assert!(bulk == ordinary);
}

#[test]
fn bad_rows_and_rows_that_exist_are_named_and_nothing_is_imported() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let import = |what: &str, text: String| {
        fs::write(env.path("rows.csv"), text).unwrap();
        env.run_failing(&format!("import --bulk --connect {} {what} rows.csv", env.address()))
    };
    let big = "x".repeat(70_000);
    let output =
        import("--links likes --inverse fans", format!("id1,id2,data\n1,2,\nx,2,\n3,4,\n5,6,{big}\n"));
    let named: Vec<_> = (1..=5).filter(|line| output.contains(&format!("rows.csv:{line}:"))).collect();
    assert_eq!((named, db.call::<Vec<Value>>("LINK.TYPES")), (vec![3, 5], vec![]), "{output}");

    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    db.write_all(["LINK.ADD 500 likes 77", "OBJ.PUT 77 user old"].map(Into::into));
    let rows = || format!("id1,id2\n{}", String::from_iter((0..100).map(|n| format!("{n},{n}\n"))));
    assert!(import("--links likes --no-inverse", rows()).contains("different inverse"));
    assert!(import("--links likes", rows()).contains("the id 77 already has links"));
    assert!(import("--objects user --id id1", rows()).contains("the object 77 already exists"));
    assert!(import("--links likes --sort-dir missing", rows()).contains("cannot sort the rows in missing"));
    assert!((0..100).all(|id| count(&mut db, id, "likes") == 0 && db.data(id).is_some() == (id == 77)));
    for shard in 0..db.call::<redis::InfoDict>("INFO").get::<u16>("shards").unwrap() {
        db.call::<Value>(&format!("XREAD STREAMS changes:{shard} 0"));
    }
}

#[test]
fn an_interrupted_import_opens_the_cluster_although_its_output_or_its_terminal_is_closed() {
    for signal in [Signal::INT, Signal::HUP] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE likes INVERSE fans");
        fs::write(env.path("rows.csv"), String::from_iter((0..200).map(|fan| format!("{fan},1\n")))).unwrap();
        let (proxy, reached, release) = holding_proxy(&env.address(), ("ADVANCE", "0"));
        let mut import = Command::new(env!("CARGO_BIN_EXE_liana"))
            .args(["import", "--bulk", "--links", "likes", "--no-header", "rows.csv", "--connect", &proxy])
            .current_dir(env.path(""))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        reached.recv_timeout(TIMEOUT).unwrap();
        drop(import.stderr.take());
        rustix::process::kill_process(rustix::process::Pid::from_child(&import), signal).unwrap();
        // Time for the signal to do its harm.
        std::thread::sleep(std::time::Duration::from_millis(500));
        release.send(()).unwrap();
        import.wait().unwrap();
        let report = env.run(&format!("import --end-bulk --connect {}", env.address()));
        assert!(report.contains("No load is under way"), "{report}");
    }
}

#[test]
fn an_interrupted_import_shows_all_of_its_rows_or_none_and_can_be_ended_without_them() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    fs::write(env.path("rows.csv"), String::from_iter((0..200).map(|fan| format!("{fan},1\n")))).unwrap();
    let import = "import --bulk --links likes --no-header rows.csv";
    let end = format!("import --end-bulk --connect {}", env.address());
    let counts = |db: &mut Client| {
        let count =
            |id| db.try_call::<(u64, u64)>(&format!("LINK.COUNT {id} likes FRESH")).ok().map(|list| list.1);
        std::collections::BTreeSet::from_iter((0..200).map(count))
    };

    let (mut stopped, release) = spawn_until(&env, &env.address(), import, ("ADVANCE", "0"));
    assert_eq!((counts(&mut db), db.error_code("OBJ.PUT 1 user x")), ([None].into(), "UNAVAILABLE".into()));
    rustix::process::kill_process(stopped.pid(), Signal::INT).unwrap();
    eventually("it gives up", || stopped.output().contains("Abandoning"));
    release.send(()).unwrap();
    assert!(!stopped.wait().success() && stopped.output().contains("nothing was loaded"));
    assert_eq!(counts(&mut db), [Some(0)].into());

    spawn_until(&env, &env.address(), import, ("COMMIT", "0")).0.stop(Signal::KILL);
    assert!(env.run(&end).contains("Abandoned"));
    assert_eq!(counts(&mut db), [Some(0)].into());

    let (_, position, _) = db.write("OBJ.PUT 1 user before");
    spawn_until(&env, &env.address(), import, ("OPEN", "0")).0.stop(Signal::KILL);
    assert_eq!(counts(&mut db), [None, Some(1)].into());
    let status = || {
        let mut status = env.spawn(&format!("status --connect {}", env.address()));
        (status.wait().success(), status.output())
    };
    eventually("the status names the shard that is still closed, and the cure", || {
        let (is_healthy, text) = status();
        !is_healthy && text.contains("shard 0: closed to clients") && text.contains("liana import --end-bulk")
    });
    assert!(env.run(&end).contains("Finished"));
    eventually("the status forgets the load", || !status().1.contains("closed to clients"));
    assert_eq!((counts(&mut db), count(&mut db, 1, "fans")), ([Some(1)].into(), 200));
    let (shard, _, _): (u16, String, Value) = db.call("LOCATE 1");
    assert_eq!(db.error_code(&format!("XREAD STREAMS changes:{shard} {position}")), "TRIMMED");
    assert!(env.run(&end).contains("No load"));
}

#[test]
fn the_cluster_finishes_a_killed_import_and_only_the_next_run_counts_as_its_second() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    fs::write(env.path("rows.csv"), String::from_iter((0..200).map(|fan| format!("{fan},1\n")))).unwrap();
    let import = "import --bulk --links likes --inverse fans --no-header rows.csv";
    spawn_until(&env, &env.address(), import, ("COMMIT", "1")).0.stop(Signal::KILL);
    std::thread::sleep(std::time::Duration::from_secs(30));
    eventually("every list has its link", || {
        (0..200)
            .all(|id| db.try_call::<(u64, u64)>(&format!("LINK.COUNT {id} likes")).is_ok_and(|it| it.1 == 1))
    });
    let import = format!("{import} --connect {}", env.address());
    env.run(&import);
    assert!(env.run_failing(&import).contains("already has links"));
}

#[test]
fn a_second_run_does_not_succeed_without_rows_that_have_been_deleted_since_the_first() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    fs::write(env.path("rows.csv"), "id1,id2\n1,2\n").unwrap();
    let links = ("import --bulk --links likes --inverse fans rows.csv", "LINK.DEL 1 likes 2");
    for (import, delete) in [links, ("import --bulk --objects user --id id1 rows.csv", "OBJ.DEL 1")] {
        spawn_until(&env, &env.address(), import, ("OPEN", "0")).0.stop(Signal::KILL);
        let (_, number, _) = db.write("SHARD.LOAD 0 0 STATUS");
        db.write(&format!("SHARD.LOAD 0 {number} OPEN"));
        db.write(delete);
        let import = format!("{import} --connect {}", env.address());
        assert!(env.run_failing(&import).contains("has been deleted since"));
        env.run(&import);
        assert_eq!(db.write(delete).0, 1, "the third run has loaded the row");
    }
}

#[test]
fn a_second_run_finishes_an_import_with_hashed_keys() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let rows = String::from_iter((0..200).map(|n| format!("user-{n},{n}\n")));
    fs::write(env.path("users.csv"), format!("id,data\n{rows}")).unwrap();
    let import = "import --bulk --objects user --id-space user users.csv";
    spawn_until(&env, &env.address(), import, ("COMMIT", "1")).0.stop(Signal::KILL);
    env.run(&format!("{import} --connect {}", env.address()));
    assert_eq!(exported(&env, &env.address(), "--objects user").len(), 1 + 200);
    assert_eq!(exported(&env, &env.address(), "--links liana_key").len(), 1 + 2 * 200);
}

#[test]
fn a_load_waits_for_a_vacant_seat_and_a_removed_follower_unless_they_have_stopped() {
    let env = TestEnv::new();
    let address = |node: u16| format!("127.0.0.1:{}", env.port + 5 * node);
    let machines = ["follower", "leader", "seat", "follower"].iter().zip(0..);
    let machines: String = machines.map(|(kind, node)| format!(" --{kind} eu={}", address(node))).collect();
    env.run(&format!("init --insecure --survive nothing --shards 4 {machines}"));
    let start =
        |name| env.spawn(&format!("serve --cluster cluster.toml --node {name} --data {name} --threads 1"));
    let _members = ["eu-leader-1", "eu-follower-1"].map(start);
    let mut silent = ["eu-seat-1", "eu-follower-2"].map(start);
    env.run("bootstrap --cluster cluster.toml");
    let mut db = Client::connect(&address(0));
    eventually("the seat is taken", || db.call::<Vec<Value>>("TOPOLOGY").len() == 4);
    silent.iter().for_each(|node| rustix::process::kill_process(node.pid(), Signal::STOP).unwrap());
    env.run(&format!("reconfigure remove eu-follower-2 --connect {}", address(0)));
    eventually("both have left", || db.call::<Vec<Value>>("TOPOLOGY").len() == 2);

    let import = |id: u64, flags: &str| {
        fs::write(env.path("rows.csv"), format!("id,data\n{id},x\n")).unwrap();
        format!("import --bulk --objects user rows.csv --connect {} {flags}", address(0))
    };
    let output = env.run_failing(&import(1, ""));
    assert!(
        ["nothing was loaded", "! eu-seat-1", "! eu-follower-2"].iter().all(|it| output.contains(it)),
        "{output}"
    );
    assert_eq!(db.data("1 FRESH"), None);
    silent[0].stop(Signal::KILL);
    env.run(&import(1, "--stopped eu-follower-2"));
    silent[1].stop(Signal::KILL);
    env.run(&import(2, ""));
    assert_eq!([db.data("1 FRESH"), db.data("2 FRESH")], [Some("x".into()), Some("x".into())]);

    let _stranger = env.spawn(&format!("serve --data stranger --port {}", env.port + 15)).await_ready();
    env.run(&import(3, "--stopped eu-follower-2"));
    assert_eq!(db.data("3 FRESH"), Some("x".into()));
}

/// Starts a cluster without keys. Each node has its kind, and the number of its address.
fn start_nodes(env: &TestEnv, cluster: &str, nodes: &[(&str, u16)]) -> Vec<Process> {
    let flag = |(name, at): &(&str, u16)| {
        format!(" --{} eu={}", name.split('-').nth(1).unwrap(), address_of(env, *at))
    };
    let flags = String::from_iter(nodes.iter().map(flag));
    env.run(&format!("init --insecure --survive nothing --shards 2 --cluster {cluster}.toml {flags}"));
    let start = |(name, _): &(&str, u16)| {
        env.spawn(&format!(
            "serve --cluster {cluster}.toml --node {name} --data {cluster}-{name} --threads 1"
        ))
    };
    let processes = nodes.iter().map(start).collect();
    env.run(&format!("bootstrap --cluster {cluster}.toml"));
    processes
}

fn await_healthy(env: &TestEnv) {
    eventually("it is healthy", || {
        env.spawn(&format!("status --connect {}", env.address())).wait().success()
    });
}

fn address_of(env: &TestEnv, node: u16) -> String {
    format!("127.0.0.1:{}", env.port + 5 * node)
}

fn load_of_one_row(env: &TestEnv) -> String {
    fs::write(env.path("rows.csv"), "id,data\n1,x\n").unwrap();
    format!("import --bulk --objects user rows.csv --connect {}", env.address())
}

#[test]
fn a_load_waits_for_a_follower_at_its_former_address_unless_it_has_stopped_there() {
    let env = TestEnv::new();
    let nodes =
        start_nodes(&env, "cluster", &[("eu-follower-1", 0), ("eu-follower-2", 1), ("eu-leader-1", 2)]);
    await_healthy(&env);
    rustix::process::kill_process(nodes[1].pid(), Signal::STOP).unwrap();
    let [client, http, cluster_client] = [3, 4, 5].map(|at| address_of(&env, at));
    env.run(&format!(
        "reconfigure add eu-follower-2 --role follower --region eu --address {client} --http {http} \
         --cluster-address {cluster_client} --connect {}",
        env.address()
    ));
    let _moved =
        env.spawn("serve --cluster eu-follower-2.toml --node eu-follower-2 --data moved --threads 1");
    await_healthy(&env);

    let load = load_of_one_row(&env);
    let mut refused = env.spawn(&load);
    assert!(!refused.wait().success() && refused.output().contains("! eu-follower-2"));
    env.run(&format!("{load} --stopped eu-follower-2"));
}

#[test]
fn a_removed_leader_counts_as_stopped_although_another_clusters_has_its_name_and_address() {
    let env = TestEnv::new();
    let nodes = |first| {
        [
            ("eu-follower-1", first),
            ("eu-follower-2", first + 1),
            ("eu-leader-1", first + 2),
            ("eu-leader-2", 3),
        ]
    };
    let mut ours = start_nodes(&env, "cluster", &nodes(0));
    await_healthy(&env);
    env.run(&format!("reconfigure remove eu-leader-2 --connect {}", env.address()));
    ours.pop();
    let _theirs = start_nodes(&env, "other", &nodes(4));
    env.run(&format!("{} --stopped eu-leader-2", load_of_one_row(&env)));
}

#[test]
fn replicas_that_are_down_restart_or_move_during_an_import_end_up_equal() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--shards 3 --followers 1 --threads 1");
    write_links(&env, 150_000);
    let import = "import --bulk --links likes --inverse fans links.csv";
    let (mut import, release) = spawn_until(&env, &env.address(), import, ("COMMIT", "1"));
    dev.fault("add b leader --replace b-leader-1");
    env.run(&format!("reconfigure resume --connect {}", env.address()));
    dev.fault("kill c-leader-1");
    release.send(()).unwrap();
    assert!(import.wait().success());
    dev.fault("start c-leader-1");
    dev.await_ready("c-leader-1");
    dev.fault("kill a-leader-1");
    dev.fault("start a-leader-1");
    dev.await_ready("a-leader-1");
    env.run(&format!("check --connect {}", env.address()));
    assert_eq!(["a", "b", "c"].map(|region| count(&mut dev.client(region), 1, "fans")), [1500; 3]);
}

#[test]
fn a_load_closes_nothing_if_a_row_exists_or_a_node_is_silent() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start(&env, &["a", "b"], 0, "--survive nothing --shards 2 --followers 1 --threads 1");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    db.write_all(
        ["LINK.ADD 9000 likes 2077", "OBJ.PUT 2077 user old", "LINK.ADD 5 likes 5", "LINK.DEL 5 likes 5"]
            .map(Into::into),
    );
    fs::write(
        env.path("rows.csv"),
        format!("id1,id2\n{}", String::from_iter((0..3000).map(|n| format!("{n},{n}\n")))),
    )
    .unwrap();
    let import = |what| format!("import --bulk {what} rows.csv");
    let refusal = |mut import: Process| {
        assert!(
            !import.wait().success() && import.output().contains("nothing was loaded"),
            "{}",
            import.output()
        );
        assert!(!import.output().contains("Closing the cluster"), "{}", import.output());
        import.output()
    };
    let spawn = |what| env.spawn(&format!("{} --connect {}", import(what), env.address()));
    assert!(refusal(spawn("--links likes")).contains("the id 2077 already has links"));
    assert!(refusal(spawn("--objects user --id id1")).contains("the object 2077 already exists"));

    let (import, release) =
        spawn_until(&env, &env.address(), &import("--links saw --no-inverse"), ("BEGIN", "0"));
    dev.fault("pause b-follower-1");
    release.send(()).unwrap();
    assert!(refusal(import).contains("! b-follower-1"));
}

#[test]
fn a_row_that_appears_or_a_node_that_falls_silent_just_before_the_close_still_stops_a_load() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start(&env, &["a", "b"], 0, "--survive nothing --shards 2 --followers 1 --threads 1");
    fs::write(env.path("rows.csv"), "id,data\n1,x\n2,x\n").unwrap();
    let mut db = Client::connect(&env.address());
    for reason in ["the object 1 already exists", "! b-follower-1"] {
        let (mut import, release) =
            spawn_until(&env, &env.address(), "import --bulk --objects user rows.csv", ("CLOSE", "0"));
        if reason.contains("exists") {
            db.write("OBJ.PUT 1 user first");
        } else {
            dev.fault("pause b-follower-1");
        }
        release.send(()).unwrap();
        assert!(!import.wait().success() && import.output().contains(reason), "{}", import.output());
        db.write_with_retries("OBJ.DEL 1");
        assert_eq!(db.data("2 FRESH"), None);
    }
}

/// The proxy loses the answer to the first `CLOSE`. It then refuses the repeats, as shard 0 does while the open shards' isolated
/// blocks keep taking locks there.
#[test]
fn a_load_goes_on_if_its_first_close_has_to_be_repeated_beside_isolated_blocks() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, mut are_others_open) = (Client::connect(&env.address()), true);
    let lose_answer = move |commands: String| {
        let words: Vec<_> = commands.split("\r\n").collect();
        let Some(close) = words.windows(9).find(|it| it[0] == "SHARD.LOAD" && it[6] == "CLOSE") else {
            return commands;
        };
        are_others_open &= close[2] == "0";
        if !are_others_open {
            return commands;
        }
        db.write(&format!("SHARD.LOAD 0 {} CLOSE {}", close[4], close[8]));
        commands.replace("*5\r\n$10\r\nSHARD.LOAD", "*5\r\n$10\r\nSHARD.XOAD")
    };
    let proxy = editing_proxy(env.address(), lose_answer, refuse_marked);
    env.run(&load_of_one_row(&env).replace(&env.address(), &proxy));
    assert_eq!(Client::connect(&env.address()).data(1).unwrap(), "x");
}

#[test]
#[ignore = "a known issue"]
fn a_restore_into_a_new_cluster_needs_only_majorities() {
    let env = TestEnv::new();
    let (_old, address) = second_server(&env);
    Client::connect(&address).write("OBJ.PUT 1 user x");
    env.run(&format!("backup copy --connect {address}"));
    let mut nodes =
        start_nodes(&env, "cluster", &[("eu-follower-1", 0), ("eu-follower-2", 1), ("eu-leader-1", 2)]);
    await_healthy(&env);
    nodes[1].stop(Signal::KILL);
    let mut restore = env.spawn(&format!("restore copy --connect {}", env.address()));
    let has_succeeded = restore.wait().success();
    assert!(has_succeeded || restore.output().contains("! eu-follower-2"), "{}", restore.output());
    assert!(has_succeeded, "the defect: {}", restore.output());
    assert_eq!(Client::connect(&env.address()).data(1).unwrap(), "x");
}
