//! Follows the runbook through each case of a damaged or missing disk.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Client, Dev, Ledger, Process, Site, eventually, obtain, scrape};

const RUNBOOK: &str = include_str!("../../../docs/runbook.md");
const VOTERS: [&str; 3] = ["a-leader-1", "a-leader-2", "a-leader-3"];
/// With `--survive node`, the shards 0 and 2 (the catalog) have their voters in `a` and a learner in `b`.
const TWO_REGIONS: &str = "--survive node --shards 2 --followers 1";

/// Starts a command that the runbook gives word for word. `values` replace its placeholders.
#[track_caller]
fn follow(site: &Site, command: &str, values: &[(&str, &str)]) -> Process {
    assert!(RUNBOOK.contains(command), "the runbook does not say: {command}");
    let command = values.iter().fold(command.to_owned(), |text, (name, value)| text.replace(name, value));
    site.spawn(&format!("{} --connect {}", command.strip_prefix("liana ").unwrap(), site.address()))
}

#[track_caller]
fn succeeds(mut process: Process) -> String {
    assert!(process.wait().success());
    process.output()
}

#[track_caller]
fn fails(mut process: Process) -> String {
    assert_eq!(process.wait().code(), Some(1));
    process.output()
}

#[track_caller]
fn await_status(site: &Site, words: &str) -> String {
    obtain(words, || {
        let mut status = follow(site, "liana status", &[]);
        assert_eq!(status.wait().success(), status.output().contains("The cluster is healthy"));
        Some(status.output()).filter(|output| output.contains(words))
    })
}

fn assessment(site: &Site) -> Value {
    serde_json::from_str(&succeeds(follow(site, "liana recover --json", &[]))).unwrap()
}

/// Stops all the nodes, changes their data folders, and starts them again.
fn replace_disks(dev: &Dev, nodes: &[&str], change: impl Fn(&Path)) {
    nodes.iter().for_each(|node| dev.fault(&format!("kill {node}")));
    nodes.iter().for_each(|node| change(&dev.data(node)));
    nodes.iter().for_each(|node| dev.fault(&format!("start {node}")));
}

fn wipe(data: &Path) {
    fs::remove_dir_all(data).unwrap();
}

fn take_disk_snapshot(data: &Path) {
    assert!(
        Command::new("cp").arg("-a").arg(data).arg(data.with_extension("old")).status().unwrap().success()
    );
}

fn restore_disk_snapshot(data: &Path) {
    wipe(data);
    fs::rename(data.with_extension("old"), data).unwrap();
}

fn ids_on(db: &mut Client, shard: u64) -> Vec<u64> {
    (5000..5040)
        .filter(|id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0 == shard)
        .collect()
}

#[track_caller]
fn assert_whole(site: &Site, dev: &Dev, ledger: &mut Ledger) {
    await_status(site, "The cluster is healthy");
    for region in &dev.cluster.regions {
        ledger.add(&mut dev.client(region), 10);
        ledger.audit(&mut dev.client(region)).unwrap();
    }
    succeeds(follow(site, "liana check", &[]));
}

#[test]
fn one_empty_disk_needs_nothing_and_a_working_shard_cannot_be_recovered() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--shards 2 --followers 1");
    ledger.add(&mut dev.client("a"), 50);
    replace_disks(&dev, &VOTERS[..1], wipe);
    assert_whole(&site, &dev, &mut ledger);

    assert!(succeeds(follow(&site, "liana recover", &[])).contains("No shard is known to be lost"));
    let order = "liana recover --shard SHARD --from NODE --accept-loss";
    assert!(fails(follow(&site, order, &[("SHARD", "0"), ("NODE", VOTERS[1])])).contains("is not lost"));
}

#[test]
fn a_majority_of_empty_voters_refuses_until_an_operator_recovers_from_the_last_voter() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--shards 2 --followers 1");
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE fans");
    ledger.add(&mut dev.client("a"), 50);
    let (_, _, old_token) = dev.client("a").write("OBJ.PUT 5000 post before");
    // The survivor must have every write for the test to demand them all.
    succeeds(follow(&site, "liana check", &[]));
    replace_disks(&dev, &VOTERS[..2], wipe);
    await_status(&site, "shards 0-2: lost, because a majority of the voters are empty");
    eventually("the lost replicas are counted", || {
        scrape(&dev.node(VOTERS[2]).http, "liana_replicas_lost") == 3
    });
    assert_eq!(scrape(&dev.node(VOTERS[2]).http, "liana_ready{tier=\"leader\"}"), 0);

    let listing = succeeds(follow(&site, "liana recover", &[]));
    assert!(listing.contains("shard 2 (the catalog)") && listing.contains("*  a-leader-3  voter"));
    assert!(fails(follow(&site, "liana recover --all", &[])).contains("nothing was changed"));
    assert_eq!(dev.client("a").refusal("OBJ.GET 5000 FRESH"), "UNAVAILABLE");

    assert!(
        succeeds(follow(&site, "liana recover --all --accept-loss", &[]))
            .contains("Serving again: shards 0-2")
    );
    dev.client("a").write("LINK.ADD 1 likes 2");
    assert_eq!(dev.client("a").data(format!("5000 SESSION {old_token}")).unwrap(), "before");
    assert_whole(&site, &dev, &mut ledger);
}

#[test]
fn a_recovery_finishes_with_a_warning_if_the_follower_that_it_was_given_is_cut_off() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--shards 2 --followers 1");
    ledger.add(&mut dev.client("a"), 50);
    succeeds(follow(&site, "liana check", &[]));
    replace_disks(&dev, &VOTERS[..2], wipe);
    await_status(&site, "shards 0-2: lost");

    dev.fault("isolate a-follower-1");
    let said = succeeds(follow(&site, "liana recover --all --accept-loss", &[]));
    assert!(said.contains("takes no writes for shards 0-2") && said.contains("Serving again: shards 0-2"));
    dev.fault("heal");
    assert_whole(&site, &dev, &mut ledger);
}

#[test]
fn a_shard_whose_voters_are_all_empty_is_recovered_from_a_learner_while_the_others_serve() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a", "b"], 20, TWO_REGIONS);
    ledger.add(&mut dev.client("a"), 50);
    succeeds(follow(&site, "liana check", &[]));
    replace_disks(&dev, &VOTERS, wipe);
    await_status(&site, "shards 0, 2: lost");
    let mut db = dev.client("b");
    let (lost, unharmed) = (ids_on(&mut db, 0)[0], ids_on(&mut db, 1)[0]);
    db.insist(&format!("OBJ.PUT {unharmed} post meanwhile"));
    eventually("the lost shard refuses", || db.attempt::<redis::Value>(&format!("OBJ.GET {lost}")).is_err());
    for command in ["check", "backup backup", "export --objects item items.csv"] {
        assert!(site.fail(&format!("{command} --connect {}", site.address())).contains("shards 0, 2: lost"));
    }

    let learner = assessment(&site)["lost"][0]["copies"][0].clone();
    assert_eq!(learner["is_voter"], false);
    let learner = learner["node"].as_str().unwrap();
    dev.fault(&format!("kill {learner}"));
    let start_empty = follow(&site, "liana recover --shard SHARD --empty --accept-loss", &[("SHARD", "0")]);
    assert!(fails(start_empty).contains(&format!("{learner} did not answer")));
    dev.fault(&format!("start {learner}"));
    eventually("every node answers", || assessment(&site)["unreachable"] == serde_json::json!([]));

    let order = "liana recover --shard SHARD --from NODE --accept-loss";
    succeeds(follow(&site, order, &[("SHARD", "0"), ("NODE", learner)]));
    await_status(&site, "shard 2: lost");
    succeeds(follow(&site, "liana recover --all --accept-loss", &[]));
    assert_whole(&site, &dev, &mut ledger);
}

/// The voters in `a` go back to disks from before a link was added between the shards 0 and 1. Returns its ends.
fn roll_back_past_a_link(site: &Site, dev: &Dev, ledger: &mut Ledger) -> (u64, u64) {
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    ledger.add(&mut db, 30);
    replace_disks(dev, &VOTERS, take_disk_snapshot);
    let (fan, post) = (ids_on(&mut db, 0)[0], ids_on(&mut db, 1)[0]);
    db.insist(&format!("LINK.ADD {fan} likes {post} TIME 5 DATA hello"));
    // Enough entries for this branch of the history to be plainly the longer one.
    (0..100).for_each(|count| _ = db.insist(&format!("OBJ.PUT {fan} user {count}")));
    await_status(site, "The cluster is healthy");
    succeeds(follow(site, "liana check", &[]));

    replace_disks(dev, &VOTERS, restore_disk_snapshot);
    await_status(site, "shards 0, 2: lost, because a node has seen committed writes");
    (fan, post)
}

#[test]
fn voters_that_all_go_back_to_old_disks_refuse_and_a_learner_has_what_they_lost() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a", "b"], 20, TWO_REGIONS);
    let (fan, _) = roll_back_past_a_link(&site, &dev, &mut ledger);

    assert!(succeeds(follow(&site, "liana recover --all --accept-loss", &[])).contains("on b-leader-"));
    assert_eq!(dev.client("a").data(format!("{fan} FRESH")).unwrap(), "99");
    assert_whole(&site, &dev, &mut ledger);
}

#[test]
fn a_recovery_that_loses_writes_says_so_and_keeps_the_other_copies_and_check_repairs_the_inverses() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a", "b"], 20, TWO_REGIONS);
    let (fan, post) = roll_back_past_a_link(&site, &dev, &mut ledger);

    for shard in ["0", "2"] {
        let order = "liana recover --shard SHARD --from NODE --accept-loss";
        assert!(
            succeeds(follow(&site, order, &[("SHARD", shard), ("NODE", VOTERS[0])]))
                .contains("of writes, from")
        );
    }
    await_status(&site, "The cluster is healthy");
    ["a", "b"].iter().for_each(|region| assert_eq!(dev.client(region).data(fan), None));
    assert!(fails(follow(&site, "liana check", &[])).contains(&format!("({fan}, likes, {post}) is missing")));
    assert!(succeeds(follow(&site, "liana check --repair", &[])).contains("Links that were repaired: 1"));
    let (_, _, likes): crate::harness::List =
        dev.client("a").call(&format!("LINK.RANGE {fan} likes 0 9 FRESH"));
    assert_eq!(likes, [(post, 5, "hello".into())]);

    assert!(await_status(&site, "The cluster is healthy").contains("QUARANTINED COPIES"));
    assert!(succeeds(follow(&site, "liana recover", &[])).contains("superseded"));
    fails(follow(&site, "liana recover --discard", &[]));
    succeeds(follow(&site, "liana recover --discard --accept-loss", &[]));
    assert_eq!(assessment(&site)["quarantined"], serde_json::json!([]));
    assert_whole(&site, &dev, &mut ledger);
}

#[test]
fn when_nothing_survives_a_backup_is_restored_after_an_explicit_empty_start() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &["a"], 0, "--shards 2 --followers 1");
    ledger.add(&mut dev.client("a"), 50);
    succeeds(follow(&site, "liana backup BACKUP", &[("BACKUP", "monday")]));
    replace_disks(&dev, &VOTERS, wipe);
    await_status(&site, "shards 0-2: lost");

    assert!(
        fails(follow(&site, "liana recover --all --accept-loss", &[]))
            .contains("no copy of shards 0-2 survives")
    );
    succeeds(follow(&site, "liana recover --all --empty --accept-loss", &[]));
    assert_eq!(dev.client("a").data(1), None);
    succeeds(follow(&site, "liana restore BACKUP", &[("BACKUP", "monday")]));
    assert_whole(&site, &dev, &mut ledger);
}

/// Zeroes a little of the middle of the store's largest table of the graph.
fn damage_a_table(data: &Path) {
    let files = fs::read_dir(data.join("store")).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
    let holds_graph =
        |path: &Path| fs::read(path).unwrap().windows(7).rev().take(4096).any(|name| name == b"default");
    let table =
        tables.filter(|path| holds_graph(path)).max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let middle = table.metadata().unwrap().len() * 2 / 5;
    fs::File::options().write(true).open(table).unwrap().write_all_at(&[0; 64], middle).unwrap();
}

#[test]
fn a_damaged_lone_server_keeps_running_and_salvages_what_can_be_read() {
    let site = Site::new();
    let mut server = site.serve("");
    let data = |id: u64| {
        (0..64)
            .map(|n| format!("{:016x}", (id * 64 + n).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
            .collect::<String>()
    };
    Client::connect(&site.address()).load((0..2000).map(|id| format!("OBJ.PUT {id} item {}", data(id))));
    server.stop(Signal::KILL);
    // This start turns the write-ahead log into tables.
    site.serve("").stop(Signal::TERM);
    damage_a_table(&site.path("data"));

    let server = site.spawn(&format!("serve --data data --port {}", site.port));
    let mut db = Client::connect(&site.address());
    fails(follow(&site, "liana check", &[]));
    eventually("it tells the operator", || server.output().contains("Run `liana recover --connect"));
    let lost = assessment(&site)["lost"].as_array().unwrap().clone();
    assert!(lost.len() < 4, "one block was damaged, and every shard is lost");

    let said = succeeds(follow(&site, "liana recover --all --accept-loss", &[]));
    assert!(said.contains("unreadable objects and lists with"));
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
    await_status(&site, "The cluster is healthy");
    succeeds(follow(&site, "liana check --repair", &[]));
}
