//! Follows the runbook through each case of a damaged or missing disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use liana_model::cluster::Topology;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{
    Client, DevCluster, List, Process, RecordedWrites, TestEnv, eventually, holds_graph, incompressible,
    scrape, wait_for,
};

const RUNBOOK: &str = include_str!("../../../docs/operate/runbook.md");
const VOTERS: [&str; 3] = ["a-leader-1", "a-leader-2", "a-leader-3"];
/// With `--survive node`, the shards 0 and 2 (the catalog) have their voters in `a` and a learner in `b`.
const TWO_REGIONS: &str = "--survive node --shards 2 --followers 1";
/// A repair takes recoveries that are closer than this for those of one command.
pub const BETWEEN_RECOVERIES: std::time::Duration = std::time::Duration::from_millis(3100);

/// Starts a command that the runbook gives word for word. `values` replace its placeholders.
#[track_caller]
pub fn from_runbook(env: &TestEnv, command: &str, values: &[(&str, &str)]) -> Process {
    assert!(RUNBOOK.contains(command), "the runbook does not say: {command}");
    let command = values.iter().fold(command.to_owned(), |text, (name, value)| text.replace(name, value));
    env.spawn(&format!("{} --connect {}", command.strip_prefix("liana ").unwrap(), env.address()))
}

#[track_caller]
pub fn succeeds(mut process: Process) -> String {
    assert!(process.wait().success());
    process.output()
}

#[track_caller]
pub fn fails(mut process: Process) -> String {
    assert_eq!(process.wait().code(), Some(1));
    process.output()
}

#[track_caller]
pub fn await_status(env: &TestEnv, text: &str) -> String {
    wait_for(text, || {
        let mut status = from_runbook(env, "liana status", &[]);
        assert_eq!(status.wait().success(), status.output().contains("The cluster is healthy"));
        Some(status.output()).filter(|output| output.contains(text))
    })
}

/// Returns what `liana recover` reports about lost shards and the copies that survive.
fn assessment(env: &TestEnv) -> Value {
    serde_json::from_str(&succeeds(from_runbook(env, "liana recover --json", &[]))).unwrap()
}

/// Stops all the nodes, changes their data folders, and starts them again.
pub fn replace_disks(dev: &DevCluster, nodes: &[&str], change: impl Fn(&Path)) {
    for node in nodes {
        dev.fault(&format!("kill {node}"));
    }
    for node in nodes {
        change(&dev.data_folder(node));
    }
    for node in nodes {
        dev.fault(&format!("start {node}"));
    }
}

fn wipe(data: &Path) {
    fs::remove_dir_all(data).unwrap();
}

pub fn take_disk_snapshot(data: &Path) {
    assert!(
        Command::new("cp").arg("-a").arg(data).arg(data.with_extension("old")).status().unwrap().success()
    );
}

pub fn restore_disk_snapshot(data: &Path) {
    wipe(data);
    fs::rename(data.with_extension("old"), data).unwrap();
}

/// Returns some unused ids that belong to the shard.
fn ids_on(db: &mut Client, shard: u64) -> Vec<u64> {
    // Recorded writes count their ids up from 0, and a lost shard refuses thousands of them in a second.
    (1_000_000_000..1_000_000_040)
        .filter(|id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0 == shard)
        .collect()
}

/// Asserts that the cluster is healthy, takes writes, has every acknowledged write and passes `liana check`.
#[track_caller]
fn assert_recovered(env: &TestEnv, dev: &DevCluster, writes: &mut RecordedWrites) {
    await_status(env, "The cluster is healthy");
    for region in &dev.cluster.regions {
        writes.write_objects(&mut dev.client(region), 10);
        writes.verify(&mut dev.client(region)).unwrap();
    }
    succeeds(from_runbook(env, "liana check", &[]));
}

#[test]
fn a_leader_with_a_full_disk_keeps_the_evidence_of_a_loss_after_its_only_witness_has_gone() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --shards 1 --followers 1");
    let (leader, data) = (&VOTERS[..1], dev.data_folder(VOTERS[0]));
    replace_disks(&dev, leader, take_disk_snapshot);
    let mut db = dev.client("a");
    db.write_with_retries("OBJ.PUT 1 post lost");
    eventually("the follower has seen the write", || db.try_call::<redis::Value>("OBJ.GET 1 FRESH").is_ok());
    replace_disks(&dev, leader, |data| {
        restore_disk_snapshot(data);
        crate::harness::break_disk(data, "full");
    });
    let has_evidence =
        || fs::read(data.join("evidence")).is_ok_and(|file| file.iter().any(|&byte| byte != 0));
    eventually("the leader has saved the evidence", has_evidence);
    // The follower reports each shard by itself.
    std::thread::sleep(std::time::Duration::from_secs(2));

    dev.fault("kill a");
    crate::harness::repair_disk(&data, "full");
    dev.fault("start a");
    await_status(&env, ": lost, because");
    eventually("the loss is proven", || dev.log(VOTERS[0]).contains("committed writes have been lost"));
}

/// Two shards with one copy each, on two leaders. Returns the cluster, some ids of each shard, and the leader of the second.
pub fn start_two_lone_shards<'a>(
    env: &'a TestEnv,
    environment: &[(&str, &str)],
) -> (DevCluster<'a>, [Vec<u64>; 2], String) {
    start_two_lone_shards_with(env, "", environment)
}

fn start_two_lone_shards_with<'a>(
    env: &'a TestEnv,
    flags: &str,
    environment: &[(&str, &str)],
) -> (DevCluster<'a>, [Vec<u64>; 2], String) {
    let flags = format!("--survive nothing --leaders 3 --shards 2 --followers 1 {flags}");
    let dev = DevCluster::start_with(env, &["a"], 0, &flags, environment);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE tag");
    let ids = [0, 1].map(|shard| ids_on(&mut db, shard));
    let (_, _, leader): (u64, String, String) = db.call(&format!("LOCATE {}", ids[1][0]));
    (dev, ids, leader)
}

/// The condition makes the object's shard the block's coordinator.
fn write_block(dev: &DevCluster, object: u64, other_write: String) {
    dev.client("a").write_with_retries(&format!("OBJ.DEL {object}"));
    dev.client("a")
        .block::<redis::Value>([format!("OBJ.PUT {object} note x IFVERSION 0"), other_write])
        .unwrap();
}

/// Puts the leader's old disk back, once the other shard has trimmed what it could deliver again.
pub fn lose_writes_since_snapshot(env: &TestEnv, dev: &DevCluster, leader: &str) {
    std::thread::sleep(std::time::Duration::from_secs(2));
    replace_disks(dev, &[leader], restore_disk_snapshot);
    await_status(env, ": lost, because");
}

#[test]
fn a_recovery_lists_exactly_the_blocks_that_it_leaves_in_part() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    write_block(&dev, kept[0], format!("OBJ.PUT {} note whole", lost[0]));
    write_block(&dev, lost[1], format!("OBJ.PUT {} note whole", kept[1]));
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    dev.client("a").write_with_retries(&format!("OBJ.DEL {}", lost[10]));
    write_block(&dev, lost[2], format!("LINK.ADD {} tag 7", kept[2]));
    write_block(&dev, kept[3], format!("OBJ.PUT {} note part", lost[3]));
    write_block(&dev, kept[4], format!("OBJ.PUT {} note whole", kept[5]));
    write_block(&dev, lost[4], format!("OBJ.PUT {} note gone", lost[5]));
    write_block(&dev, lost[6], format!("OBJ.DEL {}", kept[6]));
    write_block(&dev, lost[7], format!("OBJ.DEL {}", kept[1]));
    lose_writes_since_snapshot(&env, &dev, &leader);

    // Blocks that are written while the command looks are whole, or soon will be.
    let is_done = std::sync::atomic::AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        let mut db = dev.client("a");
        let (is_done, pairs) = (&is_done, [[kept[8], lost[8]], [lost[9], kept[9]]]);
        scope.spawn(move || {
            for ids in
                pairs.iter().cycle().take_while(|_| !is_done.load(std::sync::atomic::Ordering::Relaxed))
            {
                _ = db.block::<redis::Value>(ids.map(|id| format!("OBJ.PUT {id} note later")));
            }
        });
        let mut recover = from_runbook(&env, "liana recover --all --accept-loss", &[]);
        recover.wait();
        is_done.store(true, std::sync::atomic::Ordering::Relaxed);
        succeeds(recover)
    });
    let listed =
        Vec::from_iter(output.lines().filter_map(|line| Some(line.split_once("lost on shard 1; kept: ")?.1)));
    let expected =
        [format!("link {} tag 7", kept[2]), format!("put {}", kept[3]), format!("delete {}", kept[1])];
    assert_eq!(listed, expected, "{output}");
    assert!(output.contains("Blocks that are left in part: 3."), "{output}");
}

/// The shard of an isolated block's lowest id opens it, and the other decides it.
#[test]
fn a_recovery_lists_exactly_the_isolated_blocks_that_it_leaves_in_part_and_frees_their_items() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    let put = |id: u64| format!("OBJ.PUT {id} note x ISOLATED");
    let check = |id: u64| format!("OBJ.CHECK {id} ABSENT");
    let write = |block: [String; 2]| {
        eventually("the block is made", || dev.client("a").block::<redis::Value>(&block).is_ok())
    };
    write([put(kept[0]), put(lost[0])]);
    write([put(lost[1]), put(kept[1])]);
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    dev.client("a").write_with_retries(&format!("OBJ.DEL {}", lost[10]));
    write([put(kept[2]), put(lost[2])]);
    write([put(lost[3]), put(kept[3])]);
    write([check(lost[4]), put(kept[4])]);
    write([check(kept[5]), put(lost[5])]);
    write([put(lost[6]), check(kept[6])]);
    write([put(kept[7]), check(lost[7])]);
    lose_writes_since_snapshot(&env, &dev, &leader);

    let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    let listed =
        Vec::from_iter(output.lines().filter_map(|line| Some(line.split_once("lost on shard 1; kept: ")?.1)));
    // No shard that survives can tell that a lost decider had only a check.
    let expected = [2, 3, 4, 7].into_iter().filter(|&it| it < 4 || kept[it] < lost[it]);
    assert_eq!(listed, Vec::from_iter(expected.map(|it| format!("put {}", kept[it]))), "{output}");
    (0..8).for_each(|it| write([put(kept[it]), put(lost[it])]));
}

#[test]
fn a_block_that_has_deleted_a_link_on_a_recovered_shard_is_completed_by_the_repair() {
    assert_repair_completes_blocks(|link| format!("LINK.DEL {link}"), None);
}

#[test]
fn a_block_that_has_changed_a_link_on_a_recovered_shard_is_completed_by_the_repair() {
    assert_repair_completes_blocks(|link| format!("LINK.ADD {link} TIME 5 DATA new"), Some("new"));
}

/// The lost shard orders some of the links, and has only the inverses of the others. `written` is a link's data after its block.
fn assert_repair_completes_blocks(write: fn(String) -> String, written: Option<&str>) {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let link = |n: usize| format!("{} likes {}", kept[n], lost[n]);
    (0..12).for_each(|n| _ = db.write(&format!("LINK.ADD {}", link(n))));
    (0..4).for_each(|n| write_block(&dev, kept[n], write(link(n))));
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    dev.client("a").write_with_retries(&format!("OBJ.DEL {}", lost[0]));
    (4..12).for_each(|n| write_block(&dev, kept[n], write(link(n))));
    lose_writes_since_snapshot(&env, &dev, &leader);

    let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    let listed = output.lines().filter_map(|line| line.split_once("lost on shard 1; kept: put "));
    let listed = Vec::from_iter(listed.map(|(_, it)| it.split(',').next().unwrap().parse::<u64>().unwrap()));
    // No survivor knows that a lost part had nothing but its link.
    let has_lost_part = |&n: &usize| Topology::ordering_id_first(kept[n], lost[n]).0 == lost[n];
    assert_eq!(listed, Vec::from_iter((4..12).filter(has_lost_part).map(|n| kept[n])), "{output}");
    assert!((1..8).contains(&listed.len()), "one shard orders every link: {output}");
    succeeds(from_runbook(&env, "liana check --repair", &[]));
    let mut db = dev.client("a");
    for n in 0..12 {
        for side in [link(n), format!("{} liked_by {}", lost[n], kept[n])] {
            let (_, _, links): List = db.call(&format!("LINK.GET {side} FRESH"));
            assert_eq!(links.first().map(|it| it.2.as_str()), written, "{side}");
        }
    }
}

#[test]
fn a_recovery_lists_the_blocks_of_which_only_inverse_links_survive_or_says_that_it_cannot_tell() {
    for has_marks in [true, false] {
        let env = TestEnv::new();
        let flags = if has_marks { "" } else { "--format 13" };
        let (dev, [kept, lost], leader) = start_two_lone_shards_with(&env, flags, &[]);
        dev.client("a").call::<()>("LINK.DEFINE by INVERSE wrote");
        let post = |n: usize| write_block(&dev, lost[n], format!("LINK.ADD {} by {}", lost[n], kept[n]));
        (0..4).for_each(post);
        replace_disks(&dev, &[&leader], take_disk_snapshot);
        dev.client("a").write_with_retries(&format!("OBJ.DEL {}", lost[0]));
        (4..12).for_each(post);
        (0..4).for_each(|n| _ = dev.client("a").write(&format!("LINK.ADD {} by {}", lost[n], kept[n + 4])));
        lose_writes_since_snapshot(&env, &dev, &leader);

        let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
        assert_eq!(output.contains("cannot tell"), !has_marks, "{output}");
        let listed = output.lines().filter_map(|line| Some(line.split_once("lost on shard 1; kept: ")?.1));
        let expected = (4..12).map(|n| format!("link {} wrote {}", kept[n], lost[n]));
        assert!(!has_marks || listed.eq(expected), "{output}");
    }
}

/// One of `others`, whose links with `id` are ordered by the shard of `id`, or else by its own.
pub fn partner(id: u64, others: &[u64], is_ordered_by_id: bool) -> u64 {
    *others
        .iter()
        .find(|&&other| (Topology::ordering_id_first(id, other).0 == id) == is_ordered_by_id)
        .unwrap()
}

/// One shard loses six deletes and six adds, of which it orders half. `after_first` runs after the first of the recoveries.
/// Returns the counts of both sides after the repair, for the deleted links and then for the added ones.
fn repair_after_both_are_recovered(recoveries: &[&str], after_first: fn(&mut Client, u64)) -> Vec<[u64; 2]> {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let fan = |n: usize| partner(lost[n], &kept, n.is_multiple_of(2));
    let link = |n: usize| format!("{} likes {}", fan(n), lost[n]);
    (0..6).for_each(|n| _ = dev.client("a").write(&format!("LINK.ADD {}", link(n))));
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    (0..6).for_each(|n| _ = dev.client("a").write_with_retries(&format!("LINK.DEL {}", link(n))));
    (6..12).for_each(|n| _ = dev.client("a").write(&format!("LINK.ADD {}", link(n))));
    lose_writes_since_snapshot(&env, &dev, &leader);
    for (n, flags) in recoveries.iter().enumerate() {
        if n > 0 {
            std::thread::sleep(BETWEEN_RECOVERIES);
        }
        env.run(&format!("recover {flags} --accept-loss --connect {}", env.address()));
        await_status(&env, "The cluster is healthy");
        if n == 0 {
            lost[..6].iter().for_each(|&id| after_first(&mut dev.client("a"), id));
        }
    }
    let mut repair = from_runbook(&env, "liana check --repair", &[]);
    let has_passed = repair.wait().success();
    let mut db = dev.client("a");
    let mut count = |side| db.call::<List>(&format!("LINK.GET {side} FRESH")).2.len() as u64;
    let counts = Vec::from_iter(
        (0..12).map(|n| [link(n), format!("{} liked_by {}", lost[n], fan(n))].map(&mut count)),
    );
    let left = counts.iter().filter(|[first, second]| first != second).count();
    assert_eq!((has_passed, repair.output().matches("undecided: ").count()), (left == 0, left));
    counts
}

/// After separate recoveries, the shard that has an add may have lost its delete, of which the other would show nothing.
#[test]
fn a_repair_keeps_a_link_deleted_although_both_of_its_shards_have_been_recovered() {
    for (recoveries, added) in [(&["--restored --all"][..], [1, 1]), (&["--all", "--restored --all"], [1, 0])]
    {
        let counts = repair_after_both_are_recovered(recoveries, |_, _| {});
        assert_eq!(counts, [[[0, 0]; 6], [added; 6]].concat(), "{recoveries:?}");
    }
}

/// In the last case, the second recovery empties the feed, which alone shows that no repair has written the link.
#[test]
fn so_it_does_if_the_links_list_has_been_written_since() {
    let like = |db: &mut Client, id| _ = db.write_with_retries(&format!("LINK.ADD {id} liked_by 7"));
    for (recoveries, deleted, added) in [
        (&["--restored --all"][..], [0, 0], [1, 1]),
        (&["--all", "--restored --shard 0"], [0, 0], [1, 0]),
        (&["--all", "--restored --all"], [0, 1], [1, 0]),
    ] {
        let counts = repair_after_both_are_recovered(recoveries, like);
        assert_eq!(counts, [[deleted; 6], [added; 6]].concat(), "{recoveries:?}");
    }
}

#[test]
fn so_it_does_if_the_copy_that_has_the_delete_is_damaged_elsewhere() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[("LIANA_RAFT_LOG_SIZE", "1KiB")]);
    let mut db = dev.client("a");
    let other_leader = db.call::<(u64, String, String)>(&format!("LOCATE {}", kept[0])).2;
    db.call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let data = |id: u64| incompressible((0..64).map(|n| id * 64 + n));
    db.write_all((0..4000).map(|id| format!("OBJ.PUT {id} item {}", data(id))));
    let link = format!("{} likes {}", kept[0], partner(kept[0], &lost, true));
    db.write(&format!("LINK.ADD {link}"));
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    db.write_with_retries(&format!("LINK.DEL {link}"));
    lose_writes_since_snapshot(&env, &dev, &leader);
    // This start turns the write-ahead log into tables.
    replace_disks(&dev, &[&other_leader], |_| {});
    db.write_with_retries(&format!("OBJ.DEL {}", kept[1]));
    replace_disks(&dev, &[&other_leader], damage_a_table);
    succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    eventually("the damage is found", || {
        fails(from_runbook(&env, "liana check", &[]));
        !assessment(&env)["lost"].as_array().unwrap().is_empty()
    });
    succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    await_status(&env, "The cluster is healthy");
    let output = fails(from_runbook(&env, "liana check --repair", &[]));
    let (_, _, links): List = db.call(&format!("LINK.GET {link} FRESH"));
    assert!(links.is_empty(), "the repair has brought the link back");
    assert!(output.contains("undecided: ") && output.contains(&format!("({}, likes", kept[0])), "{output}");

    db.write_with_retries(&format!("LINK.DEL {link}"));
    succeeds(from_runbook(&env, "liana check --repair", &[]));
    assert!(db.call::<List>(&format!("LINK.GET {link} FRESH")).2.is_empty());
}

/// The first shard, which orders the links, has their deletes, and the second has lost those.
#[test]
fn so_it_does_after_a_bulk_load_and_an_earlier_repair_and_for_a_type_that_is_newer_than_that() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    fs::write(env.path("one.csv"), "id,data\n900001,x\n").unwrap();
    env.run(&format!("import --bulk --objects item one.csv --connect {}", env.address()));
    let recover = |command| {
        succeeds(from_runbook(&env, command, &[]));
        await_status(&env, "The cluster is healthy");
        succeeds(from_runbook(&env, "liana check --repair", &[]));
    };
    let link = |kind| format!("{} {kind} {}", kept[0], partner(kept[0], &lost, true));
    let add = |kind| {
        dev.client("a").call::<()>(&format!("LINK.DEFINE {kind} INVERSE {kind}_by"));
        dev.client("a").write_with_retries(&format!("LINK.ADD {}", link(kind)));
    };
    let lose_delete = |kind, command| {
        replace_disks(&dev, &[&leader], take_disk_snapshot);
        dev.client("a").write_with_retries(&format!("LINK.DEL {}", link(kind)));
        lose_writes_since_snapshot(&env, &dev, &leader);
        recover(command);
        let (_, _, links): List = dev.client("a").call(&format!("LINK.GET {} FRESH", link(kind)));
        assert!(links.is_empty(), "{kind}");
    };
    add("old");
    recover("liana recover --restored --all --accept-loss");
    lose_delete("old", "liana recover --restored --all --accept-loss");
    add("new");
    lose_delete("new", "liana recover --all --accept-loss");
}

/// The second link is written again with an earlier time, which the repair would otherwise take for the older value.
#[test]
fn a_repair_keeps_what_the_later_of_two_recovered_copies_has_written() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let links = [0, 1].map(|n| format!("{} likes {}", lost[n], partner(lost[n], &kept, n == 0)));
    let add = |time| {
        links
            .iter()
            .for_each(|link| _ = dev.client("a").write_with_retries(&format!("LINK.ADD {link} TIME {time}")))
    };
    add(2000);
    replace_disks(&dev, &[&leader], take_disk_snapshot);
    add(1000);
    lose_writes_since_snapshot(&env, &dev, &leader);
    succeeds(from_runbook(&env, "liana recover --restored --all --accept-loss", &[]));
    await_status(&env, "The cluster is healthy");
    succeeds(from_runbook(&env, "liana check --repair", &[]));
    for link in &links {
        assert_eq!(dev.client("a").call::<List>(&format!("LINK.GET {link} FRESH")).2[0].1, 1000, "{link}");
    }
}

/// The second shard loses an add that the first has ordered. Every node is killed with it, so none has seen the add there. `recover`
/// gets the first shard's leader, and a closure that adds or deletes a numbered link. Returns the counts of that link and of an earlier one
/// after the repair, and its output.
fn repair_after_an_unnoticed_loss(
    environment: &[(&str, &str)],
    recover: impl Fn(&TestEnv, &DevCluster, &str, &dyn Fn(&str, usize)),
) -> ([usize; 2], String) {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, environment);
    let other_leader = dev.client("a").call::<(u64, String, String)>(&format!("LOCATE {}", kept[0])).2;
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let link = |n: usize| format!("{} likes {}", kept[n], partner(kept[n], &lost, true));
    let write = |verb: &str, n| {
        let data = if verb == "ADD" { format!(" DATA {}", "long".repeat(20)) } else { String::new() };
        dev.client("a").write_with_retries(&format!("LINK.{verb} {}{data}", link(n)));
    };
    write("ADD", 1);
    dev.fault(&format!("pause {leader}"));
    take_disk_snapshot(&dev.data_folder(&leader));
    dev.fault(&format!("resume {leader}"));
    write("ADD", 0);
    std::thread::sleep(std::time::Duration::from_secs(2));
    dev.fault("kill a");
    restore_disk_snapshot(&dev.data_folder(&leader));
    dev.fault("start a");
    await_status(&env, "The cluster is healthy");
    recover(&env, &dev, &other_leader, &write);
    let output = succeeds(from_runbook(&env, "liana check --repair", &[]));
    ([0, 1].map(|n| dev.client("a").call::<List>(&format!("LINK.GET {} FRESH", link(n))).2.len()), output)
}

#[test]
fn a_repair_keeps_the_last_side_of_a_link_that_the_other_shard_has_lost_unnoticed() {
    for has_delivered_since in [false, true] {
        let (counts, _) = repair_after_an_unnoticed_loss(&[], |env, _, _, write| {
            env.run(&format!("recover --restored --shard 0 --accept-loss --connect {}", env.address()));
            await_status(env, "The cluster is healthy");
            if has_delivered_since {
                write("ADD", 2);
            }
        });
        assert_eq!(counts, [1, 1], "{has_delivered_since}");
    }
}

/// The first shard loses the delete of one link, while the second lacks another.
fn lose_a_delete(env: &TestEnv, dev: &DevCluster, leader: &str, write: &dyn Fn(&str, usize)) {
    replace_disks(dev, &[leader], take_disk_snapshot);
    write("DEL", 1);
    lose_writes_since_snapshot(env, dev, leader);
    succeeds(from_runbook(env, "liana recover --all --accept-loss", &[]));
    await_status(env, "The cluster is healthy");
    write("ADD", 2);
}

#[test]
fn so_it_does_if_the_recovered_shard_has_lost_later_writes_to_that_shard() {
    assert_eq!(repair_after_an_unnoticed_loss(&[], lose_a_delete).0, [1, 0]);
}

#[test]
fn so_it_does_if_no_feed_shows_what_those_were() {
    let (counts, _) =
        repair_after_an_unnoticed_loss(&[("LIANA_FEED_AGE", "0")], |env, dev, leader, write| {
            lose_a_delete(env, dev, leader, write);
            // Both links now look like a lost delete, and the second run shows that the first has changed neither.
            for _ in 0..2 {
                let output = fails(from_runbook(env, "liana check --repair", &[]));
                let is_whole =
                    |line: &&str| line.starts_with("undecided: ") && line.contains(&"long".repeat(20));
                assert_eq!(output.lines().filter(is_whole).count(), 2, "{output}");
            }
            write("ADD", 0);
            write("DEL", 1);
        });
    assert_eq!(counts, [1, 0]);
}

/// The shard alone is recovered twice, and only the second time loses a write. Its link is not taken for one that the other has lost.
#[test]
fn a_repair_repeats_a_delete_that_the_second_of_two_recoveries_has_lost() {
    let env = TestEnv::new();
    let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[]);
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let link = format!("{} likes {}", lost[0], partner(lost[0], &kept, true));
    dev.client("a").write(&format!("LINK.ADD {link}"));
    env.run(&format!("recover --restored --shard 1 --accept-loss --connect {}", env.address()));
    await_status(&env, "The cluster is healthy");
    lose_write_and_recover(&env, &dev, &leader, &format!("LINK.DEL {link}"));
    succeeds(from_runbook(&env, "liana check --repair", &[]));
    assert!(dev.client("a").call::<List>(&format!("LINK.GET {link} FRESH")).2.is_empty());
}

pub fn lose_write_and_recover(env: &TestEnv, dev: &DevCluster, leader: &str, write: &str) {
    replace_disks(dev, &[leader], take_disk_snapshot);
    dev.client("a").write_with_retries(write);
    lose_writes_since_snapshot(env, dev, leader);
    succeeds(from_runbook(env, "liana recover --all --accept-loss", &[]));
    await_status(env, "The cluster is healthy");
}

/// The first recovery makes one copy the outdated one. That shard alone then keeps a delete from the list which lacks the lost add.
#[test]
fn a_repair_brings_back_no_link_whose_delete_came_between_two_recoveries() {
    let env = TestEnv::new();
    let (dev, [second, first], leader) = start_two_lone_shards(&env, &[]);
    let other_leader = dev.client("a").call::<(u64, String, String)>(&format!("LOCATE {}", second[0])).2;
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let deleted = partner(first[0], &second, true);
    let added = partner(first[0], &Vec::from_iter(second.iter().copied().filter(|&id| id != deleted)), true);
    dev.client("a").write(&format!("LINK.ADD {} likes {deleted}", first[0]));
    lose_write_and_recover(&env, &dev, &leader, &format!("LINK.ADD {} likes {added}", first[0]));
    std::thread::sleep(BETWEEN_RECOVERIES);
    lose_write_and_recover(&env, &dev, &other_leader, &format!("LINK.DEL {} likes {deleted}", first[0]));
    // A lost delete of the added link would have left the same two shards.
    let output = fails(from_runbook(&env, "liana check --repair", &[]));
    let undecided = Vec::from_iter(output.lines().filter(|line| line.starts_with("undecided: ")));
    assert!(matches!(undecided[..], [line] if line.contains(&format!("likes, {added})"))), "{output}");
    succeeds(from_runbook(&env, "liana check --repair --guess", &[]));
    let (_, _, links): List = dev.client("a").call(&format!("LINK.RANGE {} likes 0 9 FRESH", first[0]));
    assert_eq!(Vec::from_iter(links.iter().map(|link| link.0)), [added]);
}

/// The first recovery makes one copy the outdated one, but that shard alone then keeps a later add.
#[test]
fn a_repair_deletes_no_link_whose_add_came_between_two_recoveries() {
    let env = TestEnv::new();
    let (dev, [second, first], leader) = start_two_lone_shards(&env, &[]);
    let other_leader = dev.client("a").call::<(u64, String, String)>(&format!("LOCATE {}", second[0])).2;
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    let link = |n: usize| format!("{} likes {}", first[n], partner(first[n], &second, n.is_multiple_of(2)));
    let add = |n| _ = dev.client("a").write_with_retries(&format!("LINK.ADD {}", link(n)));
    for (leader, links) in [(&leader, 0..6), (&other_leader, 6..12)] {
        replace_disks(&dev, &[leader], take_disk_snapshot);
        links.for_each(add);
        lose_writes_since_snapshot(&env, &dev, leader);
        succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
        await_status(&env, "The cluster is healthy");
        std::thread::sleep(BETWEEN_RECOVERIES);
    }
    // Lost deletes of the first six would have left the same two shards.
    let output = fails(from_runbook(&env, "liana check --repair", &[]));
    assert_eq!(
        ["undecided: ", "inverse repaired: "].map(|it| output.matches(it).count()),
        [6, 6],
        "{output}"
    );
    let count = |n| dev.client("a").call::<List>(&format!("LINK.GET {} FRESH", link(n))).1;
    assert_eq!(Vec::from_iter((0..12).map(count)), [[0; 6], [1; 6]].concat());
    succeeds(from_runbook(&env, "liana check --repair --guess", &[]));
    assert_eq!(Vec::from_iter((0..12).map(count)), [1; 12]);
}

#[test]
fn a_recovery_says_that_it_cannot_tell_of_blocks_which_no_feed_has_kept() {
    for (age, reason) in [("0", "keeps no change feed"), ("1", "shard 0: the feed reaches back only to")] {
        let env = TestEnv::new();
        let (dev, [kept, lost], leader) = start_two_lone_shards(&env, &[("LIANA_FEED_AGE", age)]);
        replace_disks(&dev, &[&leader], take_disk_snapshot);
        dev.client("a").write_with_retries(&format!("OBJ.DEL {}", lost[10]));
        write_block(&dev, kept[0], format!("OBJ.PUT {} note part", lost[0]));
        lose_writes_since_snapshot(&env, &dev, &leader);
        eventually("the block has left the feed", || {
            dev.client("a").write_with_retries(&format!("OBJ.PUT {} note later", kept[1]));
            let feed = dev.client("a").try_call::<redis::Value>("XRANGE changes:0 - + COUNT 1");
            !format!("{feed:?}").contains(&kept[0].to_string())
        });

        let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
        assert!(
            output.contains("cannot tell whether a block is left in part") && output.contains(reason),
            "{output}"
        );
    }
}

#[test]
fn one_empty_disk_needs_nothing_and_a_working_shard_cannot_be_recovered() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--shards 2 --followers 1");
    writes.write_objects(&mut dev.client("a"), 50);
    replace_disks(&dev, &VOTERS[..1], wipe);
    assert_recovered(&env, &dev, &mut writes);

    assert!(succeeds(from_runbook(&env, "liana recover", &[])).contains("No shard is known to be lost"));
    let command = "liana recover --shard SHARD --from NODE --accept-loss";
    assert!(
        fails(from_runbook(&env, command, &[("SHARD", "0"), ("NODE", VOTERS[1])])).contains("is not lost")
    );
}

#[test]
fn a_majority_of_empty_voters_refuses_until_an_operator_recovers_from_the_last_voter() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--shards 2 --followers 1");
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE fans");
    writes.write_objects(&mut dev.client("a"), 50);
    let (_, _, old_token) = dev.client("a").write("OBJ.PUT 5000 post before");
    // The survivor must have every write for the test to demand them all.
    succeeds(from_runbook(&env, "liana check", &[]));
    replace_disks(&dev, &VOTERS[..2], wipe);
    await_status(&env, "shards 0-2: lost, because a majority of the voters are empty");
    eventually("the lost replicas are counted", || {
        scrape(&dev.node(VOTERS[2]).http, "liana_replicas_lost") == 3
    });
    assert_eq!(scrape(&dev.node(VOTERS[2]).http, "liana_ready{tier=\"leader\"}"), 0);

    let listing = succeeds(from_runbook(&env, "liana recover", &[]));
    assert!(listing.contains("shard 2 (the catalog)") && listing.contains("*  a-leader-3  voter"));
    assert!(fails(from_runbook(&env, "liana recover --all", &[])).contains("nothing was changed"));
    assert_eq!(dev.client("a").error_code("OBJ.GET 5000 FRESH"), "UNAVAILABLE");

    assert!(
        succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]))
            .contains("Serving again: shards 0-2")
    );
    dev.client("a").write("LINK.ADD 1 likes 2");
    assert_eq!(dev.client("a").data(format!("5000 SESSION {old_token}")).unwrap(), "before");
    assert_recovered(&env, &dev, &mut writes);
}

#[test]
fn a_recovery_finishes_with_a_warning_if_the_follower_that_it_was_given_is_cut_off() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--shards 2 --followers 1");
    writes.write_objects(&mut dev.client("a"), 50);
    succeeds(from_runbook(&env, "liana check", &[]));
    replace_disks(&dev, &VOTERS[..2], wipe);
    await_status(&env, "shards 0-2: lost");

    dev.fault("isolate a-follower-1");
    let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    assert!(
        output.contains("takes no writes for shards 0-2") && output.contains("Serving again: shards 0-2")
    );
    dev.fault("heal");
    assert_recovered(&env, &dev, &mut writes);
}

#[test]
fn a_shard_whose_voters_are_all_empty_is_recovered_from_a_learner_while_the_others_serve() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a", "b"], 20, TWO_REGIONS);
    writes.write_objects(&mut dev.client("a"), 50);
    succeeds(from_runbook(&env, "liana check", &[]));
    replace_disks(&dev, &VOTERS, wipe);
    await_status(&env, "shards 0, 2: lost");
    let mut db = dev.client("b");
    let lost = ids_on(&mut db, 0)[0];
    let unharmed = ids_on(&mut db, 1)[0];
    db.write_with_retries(&format!("OBJ.PUT {unharmed} post meanwhile"));
    eventually("the lost shard refuses", || db.try_call::<redis::Value>(&format!("OBJ.GET {lost}")).is_err());
    for command in ["check", "backup backup", "export --objects item items.csv"] {
        assert!(
            env.run_failing(&format!("{command} --connect {}", env.address())).contains("shards 0, 2: lost")
        );
    }

    let learner = assessment(&env)["lost"][0]["copies"][0].clone();
    assert_eq!(learner["is_voter"], false);
    let learner = learner["node"].as_str().unwrap();
    dev.fault(&format!("kill {learner}"));
    let start_empty =
        from_runbook(&env, "liana recover --shard SHARD --empty --accept-loss", &[("SHARD", "0")]);
    assert!(fails(start_empty).contains(&format!("{learner} did not answer")));
    dev.fault(&format!("start {learner}"));
    eventually("every node answers", || assessment(&env)["unreachable"] == serde_json::json!([]));

    let command = "liana recover --shard SHARD --from NODE --accept-loss";
    succeeds(from_runbook(&env, command, &[("SHARD", "0"), ("NODE", learner)]));
    await_status(&env, "shard 2: lost");
    succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    assert_recovered(&env, &dev, &mut writes);
}

/// The voters in `a` go back to disks from before a link was added between the shards 0 and 1. Returns its two ids.
fn roll_back_past_a_link(env: &TestEnv, dev: &DevCluster, writes: &mut RecordedWrites) -> (u64, u64) {
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    writes.write_objects(&mut db, 30);
    replace_disks(dev, &VOTERS, take_disk_snapshot);
    let fan = ids_on(&mut db, 0)[0];
    let post = ids_on(&mut db, 1)[0];
    db.write_with_retries(&format!("LINK.ADD {fan} likes {post} TIME 5 DATA hello"));
    // Enough entries for this branch of the history to be plainly the longer one.
    for count in 0..100 {
        db.write_with_retries(&format!("OBJ.PUT {fan} user {count}"));
    }
    await_status(env, "The cluster is healthy");
    succeeds(from_runbook(env, "liana check", &[]));

    replace_disks(dev, &VOTERS, restore_disk_snapshot);
    await_status(env, "shards 0, 2: lost, because a node has seen committed writes");
    (fan, post)
}

#[test]
fn voters_that_all_go_back_to_old_disks_refuse_and_a_learner_has_what_they_lost() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a", "b"], 20, TWO_REGIONS);
    let (fan, _) = roll_back_past_a_link(&env, &dev, &mut writes);

    assert!(succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[])).contains("on b-leader-"));
    assert_eq!(dev.client("a").data(format!("{fan} FRESH")).unwrap(), "99");
    assert_recovered(&env, &dev, &mut writes);
}

#[test]
fn a_recovery_that_loses_writes_reports_that_and_quarantines_the_other_copies_and_check_repairs_the_inverses()
{
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a", "b"], 20, TWO_REGIONS);
    let (fan, post) = roll_back_past_a_link(&env, &dev, &mut writes);

    for shard in ["0", "2"] {
        let command = "liana recover --shard SHARD --from NODE --accept-loss";
        assert!(
            succeeds(from_runbook(&env, command, &[("SHARD", shard), ("NODE", VOTERS[0])]))
                .contains("of writes, from")
        );
    }
    await_status(&env, "The cluster is healthy");
    for region in ["a", "b"] {
        assert_eq!(dev.client(region).data(fan), None);
    }
    assert!(
        fails(from_runbook(&env, "liana check", &[])).contains(&format!("({fan}, likes, {post}) is missing"))
    );
    let backup = format!("backup --connect {} copy", env.address());
    assert!(env.run_failing(&backup).contains("liana check --repair"));
    assert!(
        succeeds(from_runbook(&env, "liana check --repair", &[])).contains("Links that were repaired: 1")
    );
    env.run(&backup);
    let (_, _, likes): List = dev.client("a").call(&format!("LINK.RANGE {fan} likes 0 9 FRESH"));
    assert_eq!(likes, [(post, 5, "hello".into())]);

    assert!(await_status(&env, "The cluster is healthy").contains("QUARANTINED COPIES"));
    assert!(succeeds(from_runbook(&env, "liana recover", &[])).contains("superseded"));
    fails(from_runbook(&env, "liana recover --discard", &[]));
    succeeds(from_runbook(&env, "liana recover --discard --accept-loss", &[]));
    assert_eq!(assessment(&env)["quarantined"], serde_json::json!([]));
    assert_recovered(&env, &dev, &mut writes);
}

#[test]
fn when_nothing_survives_a_backup_is_restored_after_an_explicit_empty_start() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--shards 2 --followers 1");
    writes.write_objects(&mut dev.client("a"), 50);
    succeeds(from_runbook(&env, "liana backup BACKUP", &[("BACKUP", "monday")]));
    replace_disks(&dev, &VOTERS, wipe);
    await_status(&env, "shards 0-2: lost");

    assert!(
        fails(from_runbook(&env, "liana recover --all --accept-loss", &[]))
            .contains("no copy of shards 0-2 survives")
    );
    succeeds(from_runbook(&env, "liana recover --all --empty --accept-loss", &[]));
    assert_eq!(dev.client("a").data(1), None);
    succeeds(from_runbook(&env, "liana restore BACKUP", &[("BACKUP", "monday")]));
    assert_recovered(&env, &dev, &mut writes);
}

/// Zeroes a little of the middle of the store's largest table of the graph.
fn damage_a_table(data: &Path) {
    let files = fs::read_dir(data.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
    let table =
        tables.filter(|path| holds_graph(path)).max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let middle = table.metadata().unwrap().len() * 2 / 5;
    fs::File::options().write(true).open(table).unwrap().write_all_at(&[0; 64], middle).unwrap();
}

#[test]
fn a_damaged_standalone_server_keeps_running_and_salvages_what_can_be_read() {
    let env = TestEnv::new();
    // A recovery would restore the unreadable objects from a log that is still complete.
    let short_log = "--raft-log-size 1KiB";
    let mut server = env.serve(short_log);
    let data = |id: u64| incompressible((0..64).map(|n| id * 64 + n));
    Client::connect(&env.address()).write_all((0..2000).map(|id| format!("OBJ.PUT {id} item {}", data(id))));
    // Logs are cut to size on heartbeat ticks, and a later entry lets the earlier ones go.
    let mut db = Client::connect(&env.address());
    for id in 0..20 {
        db.write_with_retries(&format!("OBJ.PUT {id} item {}", data(id)));
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    server.stop(Signal::KILL);
    // This start turns the write-ahead log into tables.
    env.serve(short_log).stop(Signal::TERM);
    damage_a_table(&env.path("data"));

    let server = env.spawn(&format!("serve --data data --port {}", env.port));
    let mut db = Client::connect(&env.address());
    fails(from_runbook(&env, "liana check", &[]));
    eventually("the log names the remedy", || server.output().contains("Run `liana recover --connect"));
    let lost = assessment(&env)["lost"].as_array().unwrap().clone();
    assert!(lost.len() < 4, "one block was damaged, and every shard is lost");

    let output = succeeds(from_runbook(&env, "liana recover --all --accept-loss", &[]));
    assert!(output.contains("unreadable objects and lists with"));
    let parts = lost.iter().flat_map(|shard| shard["copies"][0]["unreadable"].as_array().unwrap());
    let ranges: Vec<_> = parts
        .filter_map(|part| Some(part["items"]["first"].as_u64()?..=part["items"]["last"].as_u64()?))
        .collect();
    let missing: Vec<_> =
        (0..2000).filter(|&id| db.data(id).inspect(|found| assert_eq!(*found, data(id))).is_none()).collect();
    assert!((1..200).contains(&missing.len()), "{} objects are missing", missing.len());
    assert!(
        missing.iter().all(|id| ranges.iter().any(|range| range.contains(id))),
        "a loss was not reported"
    );
    await_status(&env, "The cluster is healthy");
    succeeds(from_runbook(&env, "liana check --repair", &[]));
}

#[test]
fn old_disks_that_nothing_exposes_get_a_new_history_when_the_operator_says_so() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive node --shards 2 --followers 1");
    let id = ids_on(&mut dev.client("a"), 0)[0];
    writes.write_objects(&mut dev.client("a"), 10);
    replace_disks(&dev, &VOTERS, take_disk_snapshot);
    dev.client("a").write_with_retries(&format!("OBJ.PUT {id} post lost"));
    dev.fault("kill a");
    VOTERS.iter().for_each(|node| restore_disk_snapshot(&dev.data_folder(node)));
    dev.fault("start a");
    assert_recovered(&env, &dev, &mut writes);
    let version = dev.client("a").write_with_retries(&format!("OBJ.PUT {id} post kept")).1;
    let read_feed = format!("XREAD STREAMS changes:0 {version}-0");

    fails(env.spawn(&format!("recover --restored --shard 9 --accept-loss --connect {}", env.address())));
    assert!(
        fails(from_runbook(&env, "liana recover --restored --all", &[])).contains("Recover shard 1 from")
    );
    dev.fault("kill a-leader-3");
    let confirmed = "liana recover --restored --all --accept-loss";
    assert!(fails(from_runbook(&env, confirmed, &[])).contains("a-leader-3 did not answer"));
    dev.fault("start a-leader-3");
    await_status(&env, "The cluster is healthy");
    dev.client("a").call::<redis::Value>(&read_feed);

    let (mut writer, mut recovery) = (dev.client("a"), from_runbook(&env, confirmed, &[]));
    std::thread::scope(|scope| {
        let recovered = scope.spawn(|| assert!(recovery.wait().success()));
        while !recovered.is_finished() {
            writes.try_write(&mut writer);
        }
    });
    assert_recovered(&env, &dev, &mut writes);
    assert_eq!(dev.client("a").error_code(&read_feed), "TRIMMED");
}

#[test]
fn a_shard_that_has_lost_its_side_of_some_links_does_not_judge_them_until_the_repair() {
    // One of the two leaders has the catalog too.
    for (victim, format) in [("a-leader-1", 13), ("a-leader-2", 13), ("a-leader-1", 14), ("a-leader-2", 14)] {
        let env = TestEnv::new();
        let flags = format!("--survive nothing --leaders 2 --shards 4 --followers 1 --format {format}");
        let dev = DevCluster::start(&env, &["a"], 0, &flags);
        let mut client = dev.client("a");
        client.call::<()>("LINK.DEFINE likes INVERSE liked_by");
        let links = Vec::from_iter((1..100).map(|user| format!("{user} likes {}", 1000 + user * 7 / 3)));
        links.iter().for_each(|link| _ = client.write(&format!("LINK.ADD {link}")));
        replace_disks(&dev, &[victim], wipe);
        await_status(&env, "liana recover");
        let recover =
            format!("recover --all --empty --accept-loss --allow-duplicates --connect {}", env.address());
        eventually("every shard is recovered", || {
            env.spawn(&recover).wait().success() && from_runbook(&env, "liana status", &[]).wait().success()
        });

        _ = client.try_call::<()>("LINK.DEFINE likes INVERSE liked_by NUMBER 1");
        eventually("a type is defined", || {
            client.try_call::<()>("LINK.DEFINE loves INVERSE loved_by").is_ok()
        });
        let mut exists =
            |link: &&String| !client.call::<List>(&format!("LINK.GET {link} FRESH")).2.is_empty();
        let served = Vec::from_iter(links.iter().filter(&mut exists));
        let add =
            |client: &mut Client, link| client.try_call::<(u64, u64, String)>(&format!("LINK.ADD {link} NX"));
        let mut refused = Vec::new();
        for &link in &served {
            match add(&mut client, link) {
                Ok((added, ..)) => assert_eq!(added, 0, "{link}"),
                Err(_) => refused.push(link),
            }
        }
        let link = refused.first().expect("no link has lost the side that orders it");
        client.call::<()>("MULTI");
        client.call::<()>(&format!("LINK.CHECK {link} ABSENT"));
        for command in ["EXEC".into(), format!("LINK.RETYPE {link} loves"), format!("LINK.ADD {link} NX")] {
            let error = client.try_call::<()>(&command).unwrap_err().to_string();
            assert!(error.contains("UNAVAILABLE") && error.contains("liana check --repair"), "{error}");
        }

        succeeds(from_runbook(&env, "liana check --repair", &[]));
        served.iter().for_each(|&link| assert_eq!(add(&mut client, link).unwrap().0, 0, "{link}"));
    }
}
