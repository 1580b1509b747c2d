//! `liana bench` against real nodes.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;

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
fn writes_are_found_after_a_kill_and_missed_on_a_store_that_lacks_them() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let graph = format!("--address {} --users 200", env.address());
    env.run(&format!("bench load {graph}"));
    for loses_data in [false, true] {
        let mut writer = Command::new(env!("CARGO_BIN_EXE_liana"))
            .args(format!("bench write {graph} --rate 300").split(' '))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let mut lines = BufReader::new(writer.stdout.take().unwrap()).lines().map(Result::unwrap);
        lines.find(|line| !line.contains(r#""saved":0,"#)).unwrap();
        writeln!(writer.stdin.as_ref().unwrap()).unwrap();
        lines.find(|line| line == "stopped").unwrap();

        server.stop(Signal::KILL);
        if loses_data {
            std::fs::remove_dir_all(env.path("data")).unwrap();
        }
        server = env.serve("");
        if loses_data {
            env.run(&format!("bench load {graph}"));
        }
        let output = writer.wait_with_output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert_eq!(
            (output.status.success(), errors.contains("items are wrong")),
            (!loses_data, loses_data),
            "{errors}"
        );
    }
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

#[test]
fn renders_as_plans_read_as_much_as_others_and_get_right_answers() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let graph = format!("--address {} --users 2000", env.address());
    env.run(&format!("bench load {graph}"));
    let proxy = crate::proxy::Proxy::start(&env, "", &[]);
    let load = "--clients 40 --rate 300 --warm-up 0 --seconds 5 --plans --json fleet.json";
    for shape in [&format!("--proxy {}", proxy.address), "", "--stock-cluster"] {
        let text = env.run(&format!("bench fleet {graph} {shape} {load}"));
        assert!(text.contains(" in 5 s, 0 failed") && text.contains("answers:   0 wrong"), "{text}");
        let each: f64 = text.split_once("reads:     ").unwrap().1.split(' ').next().unwrap().parse().unwrap();
        assert!(each > 9.5, "{text}");
    }
}

#[test]
fn a_fleet_renders_in_one_region_and_writes_in_all() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a", "b"], 0, "--survive nothing --followers 2");
    let graph = format!("--address {} --users 200", env.address());
    env.run(&format!("bench load {graph}"));
    // A follower answers a plain client as a proxy does.
    for shape in ["", "--stock-cluster", &format!("--proxy {}", env.address())] {
        let load = "--clients 40 --threads 2 --rate 300 --reads-per-write 100 --warm-up 0 --seconds 3";
        let text = env.run(&format!("bench fleet {graph} {shape} {load} --json fleet.json"));
        assert!(text.contains(" in 3 s, 0 failed") && text.contains("answers:   0 wrong"), "{text}");
        let report: serde_json::Value =
            serde_json::from_slice(&std::fs::read(env.path("fleet.json")).unwrap()).unwrap();
        let [here, elsewhere] = ["a", "b"].map(|region| &report["regions"][region]);
        assert_eq!([here, elsewhere].map(|it| it["seconds"].as_array().unwrap().len()), [3, 0]);
        // Each region is due 90 writes.
        assert!(
            [here, elsewhere].iter().all(|it| (40..160).contains(&it["writes"].as_u64().unwrap())),
            "{text}"
        );
    }
}
