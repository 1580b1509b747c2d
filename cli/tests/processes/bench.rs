//! `liana bench` against real nodes.

use std::time::Duration;

use crate::harness::{DevCluster, TestEnv};

#[test]
fn two_load_generators_load_a_graph_survive_the_death_of_a_follower_and_merge_their_reports() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "");
    let graph = format!("--address {} --users 200", env.address());
    let both = |command: &str| {
        ["1", "2"]
            .map(|part| env.spawn(&format!("bench {} {graph} --part {part}/2", command.replace('#', part))))
    };
    for loader in both("load").iter_mut() {
        assert!(loader.wait().success());
    }

    let mut generators = both("run --rate 600 --warm-up 0 --seconds 5 --json #.json");
    std::thread::sleep(Duration::from_secs(2));
    dev.fault("kill b-follower-2");
    for generator in &mut generators {
        assert!(generator.wait().success());
    }

    let merged = env.run("bench merge 1.json 2.json");
    assert!(merged.contains(" in 5 s, 0 failed") && merged.contains("answers:   0 wrong"), "{merged}");
}

#[test]
fn a_run_against_another_graph_fails() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let graph = format!("--address {} --users 200", env.address());
    env.run(&format!("bench load {graph}"));
    let mut run = env.spawn(&format!("bench run {graph} --seed 2 --warm-up 0 --seconds 1"));
    assert!(!run.wait().success() && run.output().contains("answers were wrong"));
}

#[test]
fn a_stock_cluster_client_is_never_redirected_and_gets_right_answers() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 2");
    let graph = format!("--address {} --users 200", env.address());
    env.run(&format!("bench load {graph}"));
    for requests in ["commands", "pipelines"] {
        let report = env
            .run(&format!("bench run {graph} --stock-cluster {requests} --rate 300 --warm-up 0 --seconds 3"));
        assert!(report.contains(" in 3 s, 0 failed") && report.contains("answers:   0 wrong"), "{report}");
    }
}
