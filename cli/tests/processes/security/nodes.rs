//! How nodes authenticate each other, and on which addresses they agree to listen.

use std::fs;

use liana_security::{Credentials, Identity, KeyFolder};

use super::{Cluster, init, serve};
use crate::harness::{Client, DevCluster, TestEnv, eventually, wait_for};

/// What a node logs when a connection to a peer is established.
const CONNECTED: &str = "link up";

#[test]
fn only_a_nodes_own_certificate_lets_it_connect_as_a_peer() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    init(&env, "other.toml");
    let keys = |folder, node| Identity::load(&KeyFolder(env.path(folder)), node).unwrap().for_outgoing;
    // This client trusts the leader's certificate, so any refusal comes from the leader.
    let mut foreign = (*keys("cluster.keys", "a-follower-1")).clone();
    foreign.client_auth_cert_resolver = keys("other.keys", "a-follower-1").client_auth_cert_resolver.clone();
    let no_certificate = Credentials::new(Some(&env.path("cluster.keys/ca.pem")), None).unwrap().tls.unwrap();

    assert!(!cluster.is_accepted_as_the_follower(no_certificate));
    assert!(!cluster.is_accepted_as_the_follower(foreign.into()));
    assert!(!cluster.is_accepted_as_the_follower(keys("cluster.keys", "a-leader-1")));
    assert!(cluster.is_accepted_as_the_follower(keys("cluster.keys", "a-follower-1")));
}

#[test]
fn peers_do_not_connect_if_only_one_has_keys_or_the_leader_has_a_foreign_certificate() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    init(&env, "other.toml");
    for (leader, follower, errors) in [
        ("--keys cluster.keys", "", ["does not use TLS", ""]),
        ("", "--keys cluster.keys", ["it uses TLS", ""]),
        ("--keys other.keys", "--keys cluster.keys", ["", "invalid peer certificate"]),
    ] {
        let nodes = [serve(&env, "a-leader-1", leader), serve(&env, "a-follower-1", follower)];
        for (node, error) in nodes.iter().zip(errors) {
            eventually(error, || node.output().contains(error));
        }
        assert!(nodes.iter().all(|node| !node.output().contains(CONNECTED)));
    }

    // The same nodes connect with matching keys, which shows that the check above looks for the right line.
    let nodes = ["a-leader-1", "a-follower-1"].map(|node| serve(&env, node, "--keys cluster.keys"));
    eventually("the nodes connect", || nodes.iter().all(|node| node.output().contains(CONNECTED)));
}

#[test]
fn a_node_listens_beyond_loopback_only_with_its_keys_or_when_told_to() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    fs::copy(env.path("cluster.keys/a-follower-1.node"), env.path("cluster.keys/a-leader-1.node")).unwrap();
    for (node, flags, expected) in [
        ("a-follower-1", "--bind 0.0.0.0", "--insecure"),
        ("a-leader-1", "--bind 0.0.0.0", "--insecure"),
        ("a-leader-1", "--keys cluster.keys", "is not the certificate of a-leader-1"),
    ] {
        let mut refused = serve(&env, node, flags);
        assert!(!refused.wait().success() && refused.output().contains(expected) && !env.path(node).exists());
    }
    let _open = serve(&env, "a-follower-1", "--bind 0.0.0.0 --insecure");
    Client::connect(&env.address()).call::<()>("PING");
}

#[test]
fn a_standalone_server_listens_beyond_loopback_only_when_told_that_it_is_insecure() {
    let env = TestEnv::new();
    let refusal = env.run_failing(&format!("serve --data data --port {} --bind 0.0.0.0", env.port));
    assert!(refusal.contains("give --keys, or else --insecure") && !env.path("data").exists());

    let server = env.serve("--bind 0.0.0.0 --insecure");
    assert!(server.output().contains(&format!("clients on {}", env.address())));
    Client::connect(&env.address()).write("OBJ.PUT 1 post hello");
    env.run(&format!("status --connect {}", env.address()));
    // Linux has other addresses on its loopback interface, which a listener on 127.0.0.1 would refuse.
    if cfg!(target_os = "linux") {
        assert_eq!(Client::connect(&format!("127.0.0.2:{}", env.port)).data(1).unwrap(), "hello");
    }
}

#[test]
fn a_standalone_server_with_keys_needs_tls_and_a_password() {
    let env = TestEnv::new();
    env.run("init --survive nothing --leader local=127.0.0.1 --follower local=127.0.0.1");
    let password = env.run("keys user app --role write");
    let server = env.serve("--bind 0.0.0.0 --keys cluster.keys");
    assert!(server.output().contains("console at https://"));

    let mut client = Client::connect_securely(&env.address(), &env.path("cluster.keys/ca.pem"));
    assert_eq!(client.error_code("OBJ.GET 1"), "NOAUTH");
    client.call::<()>(&format!("AUTH app {}", password.trim()));
    client.write("OBJ.PUT 1 post hello");

    let environment = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", password.trim())];
    assert!(env.spawn_with(&format!("status --connect {}", env.address()), &environment).wait().success());
}

#[test]
fn a_user_and_a_certificate_that_are_made_later_work() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    fs::remove_file(env.path("cluster.keys/a-follower-1.node")).unwrap();
    env.run("keys node a-follower-1");
    let [old, new] = [(); 2].map(|()| env.run("keys user app --role write"));
    let _nodes = ["a-leader-1", "a-follower-1"].map(|node| serve(&env, node, "--keys cluster.keys"));
    env.run("bootstrap");
    let mut db = Client::connect_securely(&env.address(), &env.path("cluster.keys/ca.pem"));
    assert_eq!(db.error_code(&format!("AUTH app {old}")), "WRONGPASS");
    db.call::<()>(&format!("AUTH app {new}"));
    db.write_with_retries("OBJ.PUT 1 post hello");
}

#[test]
fn a_secure_dev_cluster_recovers_from_a_network_partition() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--followers 1 --secure");
    let folder = env.path(DevCluster::DIR);
    let password =
        fs::read_to_string(folder.join("client.env")).unwrap().split('\'').nth(3).unwrap().to_owned();
    let [mut a, mut b] = ["a-follower-1", "b-follower-1"].map(|node| {
        let mut db = Client::connect_securely(
            dev.node(node).client.as_ref().unwrap(),
            &folder.join("cluster.keys/ca.pem"),
        );
        db.call::<()>(&format!("AUTH {password}"));
        db
    });
    let (post, _, _) = a.write("OBJ.ADD post first");
    dev.fault("isolate a");
    b.write_with_retries(&format!("OBJ.UPDATE {post} second"));
    wait_for("the connections break", || dev.log("a-leader-1").find("link down"));
    dev.fault("heal");
    a.await_data(post, "second");
}
