//! A cluster from `liana init`, started as an operator would start it.

use crate::harness::{Client, TestEnv, wait_for};

#[test]
fn the_commands_that_init_prints_start_a_cluster_that_works() {
    let env = TestEnv::new();
    let address = |node: u16| format!("127.0.0.1:{}", env.port + 2 * node);
    let leaders = ["us", "eu", "asia"].iter().zip(2..);
    let leaders: String =
        leaders.map(|(region, node)| format!(" --leader {region}={}", address(node))).collect();
    let instructions = env.run(&format!(
        "init --insecure --follower us={} --follower eu={} {leaders}",
        address(0),
        address(1)
    ));

    let commands = instructions.lines().filter_map(|line| line.strip_prefix("liana ")?.split('#').next());
    let mut nodes: Vec<_> = commands.map(|command| env.spawn(command)).collect();
    let mut bootstrap = nodes.pop().unwrap();
    assert!(bootstrap.wait().success() && bootstrap.output().contains("Bootstrapped"));
    assert_eq!(nodes.len(), 5);

    let mut us = Client::connect(&address(0));
    let mut eu = Client::connect(&address(1));
    let (id, _, token) = us.write_with_retries("OBJ.ADD post hello HOME asia ONCE first");
    let read = format!("OBJ.GET {id} SESSION {token}");
    let post: Option<(u64, String, String)> = wait_for("eu answers", || eu.try_call(&read).ok());
    assert_eq!(post.unwrap().2, "hello");
    let (_, home, _): (u64, String, Option<String>) = eu.call(&format!("LOCATE {id}"));
    assert_eq!(home, "asia");
}

#[test]
fn systemd_never_gives_up_on_a_node_whose_address_is_not_up_yet() {
    let (unit, service) = include_str!("../../../deploy/liana@.service").split_once("[Service]").unwrap();
    assert!(unit.contains("\nStartLimitIntervalSec=0\n") && service.contains("\nRestart=on-failure\n"));
}

#[test]
fn a_host_that_no_certificate_can_name_leaves_no_file_behind() {
    let env = TestEnv::new();
    let init = |host| format!("init --survive nothing --leader a=db1.example --follower a={host}");
    env.run_failing(&init("zürich.example"));
    assert!(!env.path("cluster.toml").exists() && !env.path("cluster.keys").exists());
    env.run(&init("zurich.example"));
}
