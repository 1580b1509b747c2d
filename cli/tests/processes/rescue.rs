//! The runbook's ways back from a lost majority.

use std::fs;

use crate::harness::{Dev, Ledger, Process, Site, eventually};

const REGIONS: [&str; 3] = ["a", "b", "c"];

/// `c-leader-1` dies and the others restart, so that all of them are recovering.
fn lose_the_majority(dev: &Dev, ledger: &mut Ledger) {
    ledger.add(&mut dev.client("a"), 40);
    dev.fault("kill c-leader-1");
    for leader in ["a-leader-1", "b-leader-1"] {
        dev.fault(&format!("kill {leader}"));
    }
    for leader in ["a-leader-1", "b-leader-1"] {
        dev.fault(&format!("start {leader}"));
    }
    assert_no_writes(dev, ledger);
}

/// Each takes seconds to be refused, which is time enough for an election.
fn assert_no_writes(dev: &Dev, ledger: &mut Ledger) {
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 5 {
        assert!(ledger.write(&mut dev.client("a")).is_some());
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

fn restart_trusted(site: &Site, dev: &Dev, leader: &str) -> Process {
    dev.fault(&format!("kill {leader}"));
    let dir = Dev::DIR;
    site.spawn(&format!(
        "serve --cluster {dir}/cluster.toml --node {leader} --data {dir}/{leader}/data --trust-disk"
    ))
}

fn assert_whole(site: &Site, dev: &Dev, ledger: &Ledger) {
    eventually("all is well", || {
        site.spawn(&format!("status --connect {}", site.address())).wait().success()
    });
    REGIONS.iter().for_each(|region| ledger.audit(&mut dev.client(region)).unwrap());
    site.run(&format!("check --connect {}", site.address()));
}

#[test]
fn voters_whose_disks_are_trusted_take_writes_again_and_the_dead_one_can_be_replaced() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &REGIONS, 20, "--shards 3 --followers 1");
    lose_the_majority(&dev, &mut ledger);
    let first = restart_trusted(&site, &dev, "a-leader-1");
    assert_no_writes(&dev, &mut ledger);
    assert!(first.output().contains("leave out --trust-disk"));

    let _second = restart_trusted(&site, &dev, "b-leader-1");
    ledger.add(&mut dev.client("b"), 40);
    dev.fault("add c leader --replace c-leader-1");
    site.run(&format!("reconfigure resume --connect {}", site.address()));
    assert_whole(&site, &dev, &ledger);
}

#[test]
fn a_cluster_that_restarts_with_a_region_down_answers_nothing_and_says_what_ends_the_wait() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &REGIONS, 20, "--shards 3 --followers 1");
    ledger.add(&mut dev.client("a"), 40);
    REGIONS.iter().for_each(|region| dev.fault(&format!("kill {region}")));
    ["a", "b"].iter().for_each(|region| dev.fault(&format!("start {region}")));

    assert_eq!(dev.client("a").refusal("OBJ.GET 1"), "UNAVAILABLE");
    eventually("the status names the shards and the command", || {
        let mut status = site.spawn(&format!("status --connect {}", site.address()));
        let (is_well, text) = (status.wait().success(), status.output());
        !is_well && text.contains("shards 0-3: no replica may answer") && text.contains("--trust-disk")
    });

    let _trusted = ["a-leader-1", "b-leader-1"].map(|leader| restart_trusted(&site, &dev, leader));
    for region in ["a", "b"] {
        eventually("reads are answered", || ledger.audit(&mut dev.client(region)).is_ok());
    }
    ledger.add(&mut dev.client("b"), 40);
    dev.fault("start c");
    assert_whole(&site, &dev, &ledger);
}

#[test]
fn an_empty_disk_is_never_trusted_but_completes_a_vote_of_all() {
    let (site, mut ledger) = (Site::new(), Ledger::default());
    let dev = Dev::start(&site, &REGIONS, 20, "--shards 3 --followers 1");
    lose_the_majority(&dev, &mut ledger);
    dev.fault("kill b-leader-1");
    fs::remove_dir_all(dev.data("c-leader-1")).unwrap();
    let _trusted = ["a-leader-1", "c-leader-1"].map(|leader| restart_trusted(&site, &dev, leader));
    assert_no_writes(&dev, &mut ledger);

    dev.fault("start b-leader-1");
    ledger.add(&mut dev.client("c"), 40);
    assert_whole(&site, &dev, &ledger);
}
