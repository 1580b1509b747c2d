//! `liana bench` against real nodes.

use std::time::Duration;

use crate::harness::{Dev, Site};

#[test]
fn two_generators_load_a_graph_outlive_a_follower_and_merge_their_reports() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b", "c"], 20, "");
    let graph = format!("--address {} --users 200", site.address());
    let both = |command: &str| {
        ["1", "2"]
            .map(|part| site.spawn(&format!("bench {} {graph} --part {part}/2", command.replace('#', part))))
    };
    both("load").iter_mut().for_each(|loader| assert!(loader.wait().success()));

    let mut generators = both("run --rate 600 --warm-up 0 --seconds 5 --json #.json");
    std::thread::sleep(Duration::from_secs(2));
    dev.fault("kill b-follower-2");
    generators.iter_mut().for_each(|generator| assert!(generator.wait().success()));

    let merged = site.run("bench merge 1.json 2.json");
    assert!(merged.contains(" in 5 s, 0 failed") && merged.contains("answers:   0 wrong"), "{merged}");
}

#[test]
fn a_run_against_another_graph_fails() {
    let site = Site::new();
    let _server = site.serve("");
    let graph = format!("--address {} --users 200", site.address());
    site.run(&format!("bench load {graph}"));
    let mut run = site.spawn(&format!("bench run {graph} --seed 2 --warm-up 0 --seconds 1"));
    assert!(!run.wait().success() && run.output().contains("answers were wrong"));
}

#[test]
fn a_stock_cluster_client_is_never_redirected_and_gets_right_answers() {
    let site = Site::new();
    let _dev = Dev::start(&site, &["a"], 0, "--survive nothing --followers 2");
    let graph = format!("--address {} --users 200", site.address());
    site.run(&format!("bench load {graph}"));
    for requests in ["commands", "pipelines"] {
        let report = site
            .run(&format!("bench run {graph} --stock-cluster {requests} --rate 300 --warm-up 0 --seconds 3"));
        assert!(report.contains(" in 3 s, 0 failed") && report.contains("answers:   0 wrong"), "{report}");
    }
}
