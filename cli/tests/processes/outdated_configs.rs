//! Nodes that have missed a change of the cluster, or have forgotten it with their disks. The clusters have keys.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use liana_model::cluster::{Edit, Topology};
use liana_security::{Identity, KeyFolder};
use rustix::process::{Signal, kill_process};

use crate::harness::{Client, Process, TestEnv, eventually, read_until_closed, wait_for};

/// A cluster of the one region `a`, whose nodes are started by hand. It begins with two followers.
struct Cluster<'a> {
    env: &'a TestEnv,
    password: String,
    ports: BTreeMap<String, u16>,
    running: BTreeMap<String, Process>,
    /// The `LIANA_PROOF` of each further start, if the test depends on it. With "none", a start is like one after a reboot.
    proof: Option<&'static str>,
}

impl<'a> Cluster<'a> {
    fn start(env: &'a TestEnv, leaders: usize, survive: &str) -> Cluster<'a> {
        let mut cluster =
            Cluster { env, password: String::new(), ports: [].into(), running: [].into(), proof: None };
        let mut init = format!("init --shards 2 --survive {survive}");
        for (role, count) in [("follower", 2), ("leader", leaders)] {
            for number in 1..=count {
                init += &format!(" --{role} a=127.0.0.1:{}", cluster.port(&format!("a-{role}-{number}")));
            }
        }
        env.run(&init);
        cluster.password = env.run("keys user operator --role admin").trim().into();
        cluster.ports.clone().keys().for_each(|name| cluster.serve(name, "cluster.toml"));
        env.run("bootstrap --cluster cluster.toml");
        cluster
    }

    fn port(&mut self, name: &str) -> u16 {
        let next = self.env.port + 6 * self.ports.len() as u16;
        *self.ports.entry(name.into()).or_insert(next)
    }

    fn serve(&mut self, name: &str, file: &str) {
        let flags = "--keys cluster.keys --threads 1 --memory 32MiB";
        let record = if self.env.path("records").exists() { " --record records" } else { "" };
        let command = format!("serve --cluster {file} --node {name} --data {name} {flags}{record}");
        let process = self.env.spawn_with(&command, self.proof.map(|it| ("LIANA_PROOF", it)).as_slice());
        self.running.insert(name.into(), process);
    }

    fn kill(&mut self, name: &str) {
        self.running.remove(name).unwrap().stop(Signal::KILL);
    }

    fn signal(&self, name: &str, signal: Signal) {
        kill_process(self.running[name].pid(), signal).unwrap();
    }

    /// Runs an operator's command, and returns what it printed.
    fn attempt(&self, command: &str) -> Result<String, String> {
        let environment = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", &self.password)];
        let command = format!("{command} --connect {}", self.env.address());
        let mut process = self.env.spawn_with(&command, &environment);
        if process.wait().success() { Ok(process.output()) } else { Err(process.output()) }
    }

    /// The command's output includes a warning if the catalog does not answer.
    fn save_config_as(&self, file: &str) {
        let output = self.attempt("reconfigure file").unwrap();
        let lines = output.split_inclusive('\n').filter(|line| !line.starts_with("warning:"));
        fs::write(self.env.path(file), String::from_iter(lines)).unwrap();
    }

    /// Adds and starts a node, and waits until the shards have moved.
    fn add(&mut self, name: &str, flags: &str) {
        let (role, port) = (name.split('-').nth(1).unwrap(), self.port(name));
        let addresses = format!("--address 127.0.0.1:{port} --http 127.0.0.1:{}", port + 1);
        self.attempt(&format!(
            "reconfigure add {name} --role {role} --region a {addresses} {flags} --no-wait"
        ))
        .unwrap();
        self.env.run(&format!("keys --keys cluster.keys node {name} --cluster {name}.toml"));
        self.serve(name, &format!("{name}.toml"));
        self.attempt("reconfigure resume").unwrap();
    }

    /// Restarts a leader on an empty disk, with nothing but the cluster's first file.
    fn replace_machine(&mut self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(self.env.path(name)).unwrap();
        fs::copy(self.env.path("cluster.toml"), self.env.path(&format!("{name}.first"))).unwrap();
        self.serve(name, &format!("{name}.first"));
    }

    /// Copies the node's disk while it is stopped.
    fn copy_disk(&mut self, name: &str) {
        self.kill(name);
        let folders = [self.env.path(name), self.env.path(&format!("{name}.old"))];
        assert!(std::process::Command::new("cp").arg("-a").args(folders).status().unwrap().success());
        self.serve(name, "cluster.toml");
        self.await_health();
    }

    /// Starts a stopped node on that copy, with nothing but the cluster's first file.
    fn restore_machine(&mut self, name: &str) {
        fs::remove_dir_all(self.env.path(name)).unwrap();
        fs::rename(self.env.path(&format!("{name}.old")), self.env.path(name)).unwrap();
        fs::copy(self.env.path("cluster.toml"), self.env.path(&format!("{name}.first"))).unwrap();
        self.serve(name, &format!("{name}.first"));
    }

    fn client(&self, follower: &str) -> Client {
        let address = format!("127.0.0.1:{}", self.ports[follower]);
        wait_for("the follower listens", || TcpStream::connect(&address).ok());
        let mut client = Client::connect_securely(&address, &self.env.path("cluster.keys/ca.pem"));
        client.call::<()>(&format!("AUTH operator {}", self.password));
        client
    }

    /// Posts a config with the certificate of the node `from`, and returns the response.
    fn post_config(&self, from: &str, to: &str, config: &Topology) -> String {
        let keys = Identity::load(&KeyFolder(self.env.path("cluster.keys")), from).unwrap();
        let socket = TcpStream::connect(("127.0.0.1", self.ports[to] + 1)).unwrap();
        let mut stream = keys.credentials().wrap(socket).unwrap();
        let body = serde_json::to_string(config.spec()).unwrap();
        let headers = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        stream
            .write_all(format!("POST /v1/admin/config HTTP/1.0\r\n{headers}\r\n\r\n{body}").as_bytes())
            .unwrap();
        read_until_closed(stream)
    }

    fn await_health(&self) {
        eventually("the cluster is healthy", || self.attempt("status").is_ok());
    }
}

/// A paused process still gets what was sent to it, so this waits until its leader has closed the connection.
fn cut_off(cluster: &Cluster, follower: &str) {
    let leader = &cluster.running["a-leader-1"];
    let closed =
        || leader.output().lines().filter(|it| it.contains("link down") && it.contains(follower)).count();
    let before = closed();
    cluster.signal(follower, Signal::STOP);
    eventually("the leader has given the follower up", || closed() > before);
}

/// Resumes the follower. Five seconds later it must be current, or refuse, or have stopped.
fn heal_and_demand_no_old_data(cluster: &Cluster, follower: &str, client: &mut Client) {
    cluster.signal(follower, Signal::CONT);
    std::thread::sleep(Duration::from_secs(5));
    let answer = client.try_call::<(u64, String, String)>("OBJ.GET 1");
    assert!(answer.as_ref().ok().is_none_or(|(_, _, data)| data == "new"), "{answer:?}");
}

#[test]
fn a_follower_that_was_cut_off_while_its_only_leader_was_replaced_is_sent_the_config() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    let (mut first, mut second) = (cluster.client("a-follower-1"), cluster.client("a-follower-2"));
    first.write_with_retries("OBJ.PUT 1 note old");
    second.await_data(1, "old");

    cut_off(&cluster, "a-follower-2");
    cluster.add("a-leader-2", "--replace a-leader-1");
    assert!(cluster.running.get_mut("a-leader-1").unwrap().wait().success());
    first.write_with_retries("OBJ.PUT 1 note new");
    heal_and_demand_no_old_data(&cluster, "a-follower-2", &mut second);
    second.await_data(1, "new");
}

/// A seat that is cut off counts as vacant. The former leader's address never answers, like a machine that is switched off.
#[test]
fn a_vacant_seat_is_asked_for_its_config_every_few_seconds_beside_a_dead_address() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.add("a-follower-3", "--seat");
    cluster.kill("a-follower-3");
    let mut first = cluster.client("a-follower-1");
    eventually("the seat is vacant", || first.http_addresses("follower").len() == 2);
    cluster.add("a-leader-2", "--replace a-leader-1");
    assert!(cluster.running.get_mut("a-leader-1").unwrap().wait().success());

    let [_dead, seat] = ["a-leader-1", "a-follower-3"]
        .map(|node| std::net::TcpListener::bind(("127.0.0.1", cluster.ports[node] + 1)).unwrap());
    seat.set_nonblocking(true).unwrap();
    let mut requests = 0;
    eventually("the seat has been asked eight times", || {
        requests += usize::from(seat.accept().is_ok());
        requests == 8
    });
}

#[test]
fn a_follower_that_loses_its_folder_after_its_first_leader_was_replaced_is_sent_the_config_again() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.client("a-follower-1").write_with_retries("OBJ.PUT 1 note kept");
    cluster.add("a-leader-2", "--replace a-leader-1");
    assert!(cluster.running.get_mut("a-leader-1").unwrap().wait().success());
    for _ in 0..2 {
        cluster.replace_machine("a-follower-2");
        cluster.client("a-follower-2").await_data(1, "kept");
    }
}

#[test]
fn a_follower_that_knows_no_present_leader_does_not_hold_up_a_cold_start() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.add("a-leader-2", "--replace a-leader-1");
    assert!(cluster.running.get_mut("a-leader-1").unwrap().wait().success());
    cluster.proof = Some("none");
    cluster.kill("a-leader-2");
    cluster.replace_machine("a-follower-2");
    cluster.serve("a-leader-2", "a-leader-2.toml");
    cluster.client("a-follower-1").write_with_retries("OBJ.PUT 1 note new");
    cluster.client("a-follower-2").await_data(1, "new");
}

#[test]
fn no_shard_is_recovered_while_the_followers_have_a_later_config_than_the_leaders() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.proof = Some("none");
    cluster.copy_disk("a-leader-1");
    for minutes in 10..13 {
        cluster.attempt(&format!("reconfigure repair-after {minutes}m")).unwrap();
    }
    cluster.kill("a-leader-1");
    cluster.restore_machine("a-leader-1");
    eventually("the status asks for the config", || {
        cluster.attempt("status").is_err_and(|status| status.contains("outdated cluster config"))
    });
    let recover = "recover --restored --all --accept-loss --allow-duplicates";
    assert!(cluster.attempt(recover).unwrap_err().contains("the leaders have lost the later cluster config"));

    ["a-follower-1", "a-follower-2"].into_iter().for_each(|name| cluster.replace_machine(name));
    eventually("the shards are recovered", || cluster.attempt(recover).is_ok_and(|it| it.contains("shard")));
    cluster.await_health();
    cluster.kill("a-leader-1");
    cluster.serve("a-leader-1", "a-leader-1.first");
    cluster.await_health();
    cluster.client("a-follower-1").write_with_retries("OBJ.PUT 1 note new");
    cluster.attempt("reconfigure repair-after 20m").unwrap();
}

#[test]
fn a_follower_that_returns_with_a_lost_config_takes_the_recovered_one() {
    FORMATS.into_iter().for_each(|format| remove_follower_that_has_lost_config(format, false));
}

#[test]
fn a_follower_takes_the_recovered_config_although_a_leader_was_silent_in_the_recovery() {
    FORMATS.into_iter().for_each(|format| remove_follower_that_has_lost_config(format, true));
}

const FORMATS: [u32; 2] = [13, 14];

/// Every machine goes back to before `change`, except `a-follower-2`, which stays down.
fn lose_config(env: &TestEnv, format: u32, change: impl FnOnce(&mut Cluster)) -> Cluster<'_> {
    let mut cluster = Cluster::start(env, 3, &format!("node --format {format}"));
    let restored = ["a-leader-1", "a-leader-2", "a-leader-3", "a-follower-1"];
    restored.into_iter().for_each(|name| cluster.copy_disk(name));
    change(&mut cluster);
    restored.into_iter().chain(["a-follower-2"]).for_each(|name| cluster.kill(name));
    cluster.proof = Some("none");
    restored.into_iter().for_each(|name| cluster.restore_machine(name));
    eventually("the leaders answer", || {
        cluster.attempt("recover --restored --all").is_err_and(|it| it.contains("add --accept-loss"))
    });
    cluster
}

fn change_config(cluster: &Cluster, times: std::ops::Range<u32>) {
    for minutes in times {
        cluster.attempt(&format!("reconfigure repair-after {minutes}m")).unwrap();
    }
}

const RECOVER_RESTORED: &str = "recover --restored --all --accept-loss --allow-duplicates";

fn recover_without_third_leader(cluster: &mut Cluster, its_file: &str) {
    cluster.kill("a-leader-3");
    cluster.attempt(&format!("{RECOVER_RESTORED} --ignore-unreachable --no-wait")).unwrap();
    cluster.serve("a-leader-3", its_file);
}

#[test]
fn the_config_can_be_changed_after_a_leader_that_was_silent_in_the_recovery_has_spread_a_lost_one() {
    for format in FORMATS {
        let env = TestEnv::new();
        let mut cluster = lose_config(&env, format, |cluster| {
            change_config(cluster, 10..20);
            cluster.save_config_as("lost.toml");
            change_config(cluster, 20..30);
        });
        recover_without_third_leader(&mut cluster, "lost.toml");
        eventually("the config changes", || cluster.attempt("reconfigure repair-after 40m").is_ok());
        remove_returning_follower(&mut cluster);
    }
}

#[test]
fn a_lost_config_that_a_silent_leader_spreads_keeps_the_changes_that_followed_the_recovery() {
    let env = TestEnv::new();
    let mut cluster = lose_config(&env, 14, |cluster| {
        cluster.attempt("reconfigure weight 70 a-leader-2").unwrap();
        change_config(cluster, 10..30);
        cluster.save_config_as("lost.toml");
    });
    cluster.kill("a-leader-3");
    cluster.attempt(&format!("{RECOVER_RESTORED} --ignore-unreachable --no-wait")).unwrap();
    eventually("the weight changes", || {
        cluster.attempt("reconfigure weight 130 a-leader-1 --no-wait").is_ok()
    });
    cluster.serve("a-leader-3", "lost.toml");
    let file = wait_for("the lost config spreads", || {
        cluster.attempt("reconfigure file").ok().filter(|file| file.contains("weight = 70"))
    });
    assert!(file.contains("weight = 130"), "{file}");

    cluster.save_config_as("present.toml");
    cluster.serve("a-follower-2", "present.toml");
    eventually("the change ends", || cluster.attempt("reconfigure resume").is_ok());
    cluster.await_health();
}

/// The machines go back to format 13, and the lost config, which is also in `lost.toml`, is in format 14.
fn lose_finalising(env: &TestEnv) -> Cluster<'_> {
    lose_config(env, 13, |cluster| {
        eventually("the upgrade is finalised", || cluster.attempt("upgrade finalize").is_ok());
        change_config(cluster, 10..20);
        cluster.save_config_as("lost.toml");
    })
}

#[test]
fn a_follower_stops_if_the_finalising_in_its_config_has_been_lost() {
    let env = TestEnv::new();
    let mut cluster = lose_finalising(&env);
    cluster.attempt(RECOVER_RESTORED).unwrap();
    cluster.serve("a-follower-2", "cluster.toml");
    let follower = cluster.running.get_mut("a-follower-2").unwrap();
    eventually("the follower stops", || follower.output().contains("a recovery has lost that"));
    assert!(!follower.wait().success());

    fs::remove_dir_all(env.path("a-follower-2")).unwrap();
    cluster.save_config_as("present.toml");
    cluster.serve("a-follower-2", "present.toml");
    cluster.await_health();
    eventually("the upgrade is finalised again", || cluster.attempt("upgrade finalize").is_ok());
}

#[test]
fn the_config_can_be_changed_after_a_silent_leader_has_brought_back_a_lost_finalising() {
    let env = TestEnv::new();
    let mut cluster = lose_finalising(&env);
    recover_without_third_leader(&mut cluster, "lost.toml");
    eventually("the leader has spread its config", || {
        cluster.attempt("reconfigure file").is_ok_and(|it| it.contains("format = 14"))
    });
    let is_changed = (0..10).any(|_| {
        std::thread::sleep(Duration::from_secs(1));
        cluster.attempt("reconfigure repair-after 40m").is_ok()
    });
    assert!(is_changed, "the catalog takes no change of the config");
    remove_returning_follower(&mut cluster);
}

#[test]
fn followers_stop_if_their_lost_config_has_added_a_node() {
    for format in FORMATS {
        let env = TestEnv::new();
        let mut cluster = lose_config(&env, format, |cluster| {
            cluster.add("a-follower-3", "");
            cluster.await_health();
            cluster.kill("a-follower-3");
        });
        cluster.attempt(RECOVER_RESTORED).unwrap();
        for name in ["a-follower-2", "a-follower-3"] {
            cluster.serve(name, "a-follower-3.toml");
            let follower = cluster.running.get_mut(name).unwrap();
            eventually("the follower stops", || follower.output().contains("a recovery has lost that"));
            assert!(!follower.wait().success());
        }
        fs::remove_dir_all(env.path("a-follower-2")).unwrap();
        cluster.save_config_as("present.toml");
        cluster.serve("a-follower-2", "present.toml");
        cluster.await_health();
    }
}

#[test]
fn a_follower_of_which_the_recovery_knew_nothing_serves_no_lost_data() {
    for format in FORMATS {
        let env = TestEnv::new();
        let mut client = None;
        let mut cluster = lose_config(&env, format, |cluster| {
            cluster.add("a-follower-3", "");
            let client = client.insert(cluster.client("a-follower-3"));
            client.write_with_retries("OBJ.PUT 1 note lost");
            assert_eq!(client.data(1).unwrap(), "lost");
            cluster.signal("a-follower-3", Signal::STOP);
        });
        restore_second_follower(&mut cluster);
        cluster.attempt(RECOVER_RESTORED).unwrap();
        cluster.signal("a-follower-3", Signal::CONT);
        let mut client = client.unwrap();
        eventually("the follower refuses", || client.try_call::<()>("OBJ.GET 1").is_err());
        for _ in 0..25 {
            std::thread::sleep(Duration::from_millis(200));
            assert!(client.try_call::<()>("OBJ.GET 1").is_err());
        }
    }
}

#[test]
fn a_follower_takes_the_recovered_config_although_the_same_disks_were_recovered_before() {
    let env = TestEnv::new();
    let mut cluster = lose_recovered_config(&env, 13);
    cluster.attempt(RECOVER_RESTORED).unwrap();
    remove_returning_follower(&mut cluster);
}

/// The lost config, which is also in `lost.toml`, follows a recovery.
fn lose_recovered_config(env: &TestEnv, format: u32) -> Cluster<'_> {
    lose_config(env, format, |cluster| {
        cluster.kill("a-follower-2");
        cluster.attempt(RECOVER_RESTORED).unwrap();
        cluster.serve("a-follower-2", "cluster.toml");
        cluster.await_health();
        change_config(cluster, 10..30);
        cluster.save_config_as("lost.toml");
    })
}

fn restore_second_follower(cluster: &mut Cluster) {
    cluster.serve("a-follower-2", "cluster.toml");
    cluster.replace_machine("a-follower-2");
    cluster.client("a-follower-2");
}

#[test]
fn a_command_does_not_commit_a_followers_lost_config_that_has_a_higher_epoch() {
    let env = TestEnv::new();
    let mut cluster = lose_recovered_config(&env, 13);
    restore_second_follower(&mut cluster);
    cluster.attempt(RECOVER_RESTORED).unwrap();
    ["a-follower-1", "a-follower-2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.serve("a-follower-1", "lost.toml");
    // The follower may have taken the recovered config by now, whose epoch is 1.
    eventually("the change is refused, or is based on the recovered config", || {
        match cluster.attempt("reconfigure repair-after 40m") {
            Ok(output) => {
                assert!(output.contains("at epoch 2."), "the lost config is committed: {output}");
                true
            }
            Err(refusal) => refusal.contains("a cluster config that a recovery has lost"),
        }
    });
}

/// A leader that holds the catalog would take the config from its replica.
#[test]
fn a_silent_leader_whose_lost_config_has_added_a_node_stops_or_takes_the_recovered_one() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 4, "node");
    cluster.await_health();
    let nodes = Vec::from_iter(cluster.ports.keys().cloned());
    let holders: Vec<String> = cluster.client("a-follower-1").call("SHARD.REPLICAS 2");
    let silent = nodes.iter().find(|it| it.contains("leader") && !holders.contains(it)).unwrap();
    let others = || nodes.iter().filter(|&it| it != silent);
    others().for_each(|name| cluster.copy_disk(name));
    cluster.add("a-follower-3", "");
    cluster.ports.clone().keys().for_each(|name| cluster.kill(name));

    cluster.proof = Some("none");
    others().for_each(|name| cluster.restore_machine(name));
    eventually("the shards are recovered", || {
        let recovery = cluster.attempt(&format!("{RECOVER_RESTORED} --ignore-unreachable --no-wait"));
        recovery.is_ok_and(|it| it.contains("shard"))
    });
    eventually("the config changes", || cluster.attempt("reconfigure repair-after 40m").is_ok());
    change_config(&cluster, 10..20);
    cluster.serve(silent, "a-follower-3.toml");
    let settles = (0..25).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        let log = cluster.running[silent].output();
        log.contains("the cluster config has changed") || log.contains("a recovery has lost that")
    });
    assert!(settles, "the leader runs on with its lost config");
}

#[test]
fn a_leader_that_has_missed_a_new_follower_does_not_call_its_recovered_shards_lost() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 3, "node");
    cluster.await_health();
    cluster.attempt(RECOVER_RESTORED).unwrap();
    cluster.await_health();
    cluster.kill("a-leader-3");
    cluster.add("a-follower-3", "");
    let mut client = cluster.client("a-follower-3");
    client.write_with_retries("OBJ.PUT 1 note kept");
    client.await_data(1, "kept");
    ["a-leader-1", "a-leader-2"].into_iter().for_each(|name| cluster.kill(name));
    cluster.serve("a-leader-3", "cluster.toml");
    let is_called_lost = (0..150).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        client.try_call::<()>("OBJ.GET 1").is_err_and(|error| error.to_string().contains("is lost"))
    });
    assert!(!is_called_lost, "the follower refuses a shard that is not lost");
}

#[test]
fn a_leader_is_healthy_after_a_shard_has_moved_away_from_its_superseded_copy() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 3, "node");
    cluster.await_health();
    cluster.attempt(RECOVER_RESTORED).unwrap();
    cluster.await_health();
    ["a-leader-4", "a-leader-5"].into_iter().for_each(|name| cluster.add(name, ""));
    // A replica that has left counts as current for a moment.
    std::thread::sleep(Duration::from_secs(5));
    cluster.await_health();
}

#[test]
fn a_restore_into_an_emptied_cluster_leaves_no_link_to_repair() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.await_health();
    cluster.client("a-follower-1").call::<()>("LINK.DEFINE likes INVERSE liked_by");
    cluster.client("a-follower-1").write_with_retries("LINK.ADD 1 likes 2");
    cluster.attempt("backup copy").unwrap();
    cluster.replace_machine("a-leader-1");
    eventually("every shard is recovered", || {
        cluster.attempt("recover --all --empty --accept-loss --allow-duplicates").is_ok()
            && cluster.attempt("status").is_ok()
    });
    cluster.attempt("restore copy").unwrap();
    let mut client = cluster.client("a-follower-1");
    for user in 10..50 {
        let add = format!("LINK.ADD {user} likes {} NX", 1000 + user * 7 / 3);
        eventually("the link is added", || client.try_call::<()>(&add).is_ok());
    }
}

#[test]
fn a_bulk_import_into_an_emptied_cluster_leaves_no_link_to_repair() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.await_health();
    cluster.replace_machine("a-leader-1");
    eventually("every shard is recovered", || {
        cluster.attempt("recover --all --empty --accept-loss --allow-duplicates").is_ok()
            && cluster.attempt("status").is_ok()
    });
    let mut client = cluster.client("a-follower-1");
    eventually("the type is defined", || client.try_call::<()>("LINK.DEFINE likes INVERSE liked_by").is_ok());
    fs::write(env.path("likes.csv"), "id1,id2\n1,2\n").unwrap();
    cluster.attempt("import --bulk --links likes --inverse liked_by likes.csv").unwrap();
    for user in 10..50 {
        let add = format!("LINK.ADD {user} likes {} NX", 1000 + user * 7 / 3);
        eventually("the link is added", || client.try_call::<()>(&add).is_ok());
    }
}

/// The second branch is recovered twice, and so counts more recoveries than the first, of which none of its operators knew.
#[test]
fn a_branch_that_is_recovered_twice_does_not_supersede_a_sibling_that_no_operator_has_seen() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 3, "node");
    let recover_and_write = |cluster: &Cluster, data: &str| {
        eventually("the shards are recovered", || {
            cluster.attempt(&format!("{RECOVER_RESTORED} --ignore-unreachable")).is_ok()
        });
        cluster.client("a-follower-1").write_with_retries(&format!("OBJ.PUT 1 note {data}"));
    };
    cluster.await_health();
    ["a-leader-3", "a-follower-2"].into_iter().for_each(|name| cluster.kill(name));
    recover_and_write(&cluster, "unseen");

    ["a-leader-1", "a-follower-1"].into_iter().for_each(|name| cluster.kill(name));
    cluster.replace_machine("a-leader-2");
    fs::remove_dir_all(env.path("a-follower-1")).unwrap();
    ["a-leader-3", "a-follower-1", "a-follower-2"]
        .into_iter()
        .for_each(|name| cluster.serve(name, "a-leader-2.first"));
    ["first", "second"].into_iter().for_each(|data| recover_and_write(&cluster, data));

    cluster.serve("a-leader-1", "cluster.toml");
    let mut client = cluster.client("a-follower-1");
    eventually("the shard refuses", || {
        client.try_call::<()>("OBJ.GET 1").is_err_and(|it| it.to_string().contains("is lost"))
    });
    let (shard, ..): (u64, String, Option<String>) = client.call("LOCATE 1");
    let accept = "--accept-loss --allow-duplicates";
    let listing = cluster.attempt("recover --json").unwrap();
    let listing: serde_json::Value = serde_json::from_str(&listing).unwrap();
    let lost = listing["lost"].as_array().unwrap().iter().find(|it| it["shard"] == shard).unwrap();
    let copies = lost["copies"].as_array().unwrap();
    assert!(
        copies.iter().all(|copy| !copy["missing_writes"].is_null()),
        "each branch lacks the other's write: {lost}"
    );
    let unseen = copies.iter().find(|it| it["node"] == "a-leader-1" && it["state"] == "live").unwrap();
    cluster
        .attempt(&format!("recover --shard {shard} --from a-leader-1 --copy {} {accept}", unseen["number"]))
        .unwrap();
    eventually("the other shards are recovered", || {
        cluster.attempt(&format!("recover --all {accept}")).is_ok() && cluster.attempt("status").is_ok()
    });
    client.await_data(1, "unseen");
    change_config(&cluster, 10..12);
}

#[test]
fn a_catalog_on_old_disks_does_not_use_the_epoch_of_a_followers_config_again() {
    let env = TestEnv::new();
    let mut cluster = lose_config(&env, 13, |cluster| {
        change_config(cluster, 10..15);
        cluster.save_config_as("lost.toml");
    });
    cluster.serve("a-follower-2", "lost.toml");
    let mut client = cluster.client("a-follower-1");
    let goes_on = (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        client.try_call::<()>("LINK.DEFINE likes").is_ok()
    });
    // The command would otherwise read its config from either follower.
    cluster.kill("a-follower-2");
    let is_changed = goes_on && (0..3).any(|_| cluster.attempt("reconfigure repair-after 40m").is_ok());
    assert!(!is_changed, "the catalog has gone on without the follower's config");
    assert!(cluster.attempt("status").unwrap_err().contains("lost"));

    cluster.attempt(RECOVER_RESTORED).unwrap();
    remove_returning_follower(&mut cluster);
}

fn remove_follower_that_has_lost_config(format: u32, is_a_leader_silent: bool) {
    let env = TestEnv::new();
    let mut cluster = lose_config(&env, format, |cluster| change_config(cluster, 10..30));
    if is_a_leader_silent {
        recover_without_third_leader(&mut cluster, "a-leader-3.first");
    } else {
        cluster.attempt(RECOVER_RESTORED).unwrap();
    }
    remove_returning_follower(&mut cluster);
}

fn remove_returning_follower(cluster: &mut Cluster) {
    cluster.serve("a-follower-2", "cluster.toml");
    cluster.await_health();
    _ = cluster.attempt("reconfigure remove a-follower-2");
    let stops = (0..150).any(|_| {
        std::thread::sleep(Duration::from_millis(200));
        TcpStream::connect(("127.0.0.1", cluster.ports["a-follower-2"])).is_err()
    });
    assert!(stops, "the removed follower runs on");
}

#[test]
fn a_restored_leader_whose_config_has_overtaken_the_clusters_stops_when_a_newer_leader_reaches_it() {
    let env = TestEnv::new();
    assert_fork_stops(overtake_grown_cluster(&env));
}

#[test]
fn a_fork_that_has_added_nodes_stops_as_a_whole() {
    let env = TestEnv::new();
    let mut cluster = restore_first_nodes(Cluster::start(&env, 1, "nothing"));
    cluster.add("a-leader-3", "");
    assert_fork_stops(cluster);
}

#[test]
fn a_fork_stops_although_its_shards_were_recovered_before_the_cluster_grew() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env, 1, "nothing");
    cluster.await_health();
    cluster.attempt("recover --restored --all --accept-loss --allow-duplicates").unwrap();
    cluster.await_health();
    let cluster = restore_first_nodes(cluster);
    change_config(&cluster, 10..30);
    assert_fork_stops(cluster);
}

/// Starts the leader that the running nodes have forgotten. They must all stop, and the first must not start again.
fn assert_fork_stops(mut cluster: Cluster) {
    let forked = std::mem::take(&mut cluster.running);
    cluster.serve("a-leader-2", "a-leader-2.toml");
    let assert_stops = |mut process: Process| {
        eventually("the fork is found", || {
            process.output().contains("gone back to before a-leader-2 joined")
        });
        assert!(!process.wait().success());
    };
    forked.into_values().for_each(assert_stops);
    cluster.kill("a-leader-2");
    cluster.serve("a-leader-1", "a-leader-1.first");
    assert_stops(cluster.running.remove("a-leader-1").unwrap());
}

#[test]
fn a_forgotten_leader_does_not_stop_a_cluster_that_was_recovered_without_it() {
    let env = TestEnv::new();
    let mut cluster = overtake_grown_cluster(&env);
    cluster.attempt("recover --restored --all --accept-loss --allow-duplicates").unwrap();
    cluster.await_health();
    cluster.serve("a-leader-2", "a-leader-2.toml");
    wait_for("it runs", || TcpStream::connect(("127.0.0.1", cluster.ports["a-leader-2"] + 1)).ok());
    std::thread::sleep(Duration::from_secs(5));
    assert!(!cluster.running["a-leader-1"].output().contains("gone back"));
    cluster.client("a-follower-1").write_with_retries("OBJ.PUT 1 note new");
    let is_named = |status: String| status.contains("another branch of the cluster, which has a-leader-2");
    eventually("the status names it", || cluster.attempt("status").is_err_and(is_named));
    cluster.kill("a-leader-2");
    cluster.await_health();
}

#[test]
fn a_recovered_cluster_goes_on_although_the_controller_of_its_leftovers_changes_their_config() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    let (first, leftovers) = (["a-leader-1", "a-follower-1", "a-follower-2"], ["a-leader-2", "a-leader-3"]);
    first.into_iter().for_each(|name| cluster.copy_disk(name));
    cluster.proof = Some("/dev/shm");
    leftovers.into_iter().for_each(|name| cluster.add(name, ""));
    cluster.attempt("reconfigure survive node").unwrap();
    cluster.attempt("reconfigure repair-after 5s").unwrap();
    cluster.await_health();
    leftovers.into_iter().chain(first).for_each(|name| cluster.kill(name));

    cluster.proof = Some("none");
    first.into_iter().for_each(|name| cluster.restore_machine(name));
    cluster.await_health();
    cluster.attempt(RECOVER_RESTORED).unwrap();
    cluster.await_health();
    cluster.add("a-follower-3", "");

    // With their proofs, the leftovers elect a controller without the first leader.
    cluster.proof = Some("/dev/shm");
    leftovers.into_iter().for_each(|name| cluster.serve(name, &format!("{name}.toml")));
    eventually("their controller has missed the first leader", || {
        leftovers.iter().any(|&name| cluster.running[name].output().contains("the controller has decided"))
    });
    // A new connection offers the changed config.
    leftovers.into_iter().for_each(|name| cluster.kill(name));
    cluster.await_health();
    leftovers.into_iter().for_each(|name| cluster.serve(name, &format!("{name}.toml")));
    let is_named = |status: String| status.contains("another branch of the cluster, which has a-leader-2");
    eventually("the status names them", || cluster.attempt("status").is_err_and(is_named));
    leftovers.into_iter().for_each(|name| cluster.kill(name));
    cluster.await_health();
    cluster.client("a-follower-1").write_with_retries("OBJ.PUT 1 note new");
}

/// Restores the nodes from before a second leader joined, and changes their config more often than the growth has.
fn overtake_grown_cluster(env: &TestEnv) -> Cluster<'_> {
    let cluster = restore_first_nodes(Cluster::start(env, 1, "nothing"));
    change_config(&cluster, 10..30);
    cluster
}

/// Adds a second leader, and then stops it and takes the other nodes back to before it joined.
fn restore_first_nodes(mut cluster: Cluster) -> Cluster {
    let first = ["a-leader-1", "a-follower-1", "a-follower-2"];
    first.into_iter().for_each(|name| cluster.copy_disk(name));
    cluster.add("a-leader-2", "");
    first.into_iter().chain(["a-leader-2"]).for_each(|name| cluster.kill(name));

    cluster.proof = Some("none");
    first.into_iter().for_each(|name| cluster.restore_machine(name));
    cluster.await_health();
    cluster
}

#[test]
fn neither_a_followers_key_nor_a_removed_leaders_can_post_a_config() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.add("a-leader-2", "--replace a-leader-1");
    cluster.save_config_as("present.toml");
    let spec = toml::from_str(&fs::read_to_string(env.path("present.toml")).unwrap()).unwrap();
    let present = Topology::new(spec).unwrap();
    let forged =
        present.edited(&[Edit::Remove(present.find_node("a-follower-2").unwrap())]).unwrap().unwrap();

    for thief in ["a-follower-1", "a-leader-1"] {
        let response = cluster.post_config(thief, "a-leader-2", &forged);
        assert!(response.starts_with("HTTP/1.0 403"), "{thief}: {response}");
    }
    let response = cluster.post_config("a-leader-2", "a-follower-1", &present);
    assert!(response.starts_with("HTTP/1.0 200"), "{response}");
}

#[test]
fn a_follower_that_was_removed_while_it_was_cut_off_stops() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.await_health();
    let (mut first, mut second) = (cluster.client("a-follower-1"), cluster.client("a-follower-2"));
    first.write_with_retries("OBJ.PUT 1 note old");
    second.await_data(1, "old");
    cut_off(&cluster, "a-follower-2");
    cluster.attempt("reconfigure remove a-follower-2").unwrap();
    first.write_with_retries("OBJ.PUT 1 note new");
    heal_and_demand_no_old_data(&cluster, "a-follower-2", &mut second);
    assert!(cluster.running.get_mut("a-follower-2").unwrap().wait().success());
}

#[test]
fn an_empty_leader_takes_the_config_from_a_leader_that_its_file_does_not_name() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 3, "node");
    cluster.add("a-leader-4", "--replace a-leader-2");
    cluster.add("a-leader-5", "--replace a-leader-3");
    for replaced in ["a-leader-2", "a-leader-3"] {
        assert!(cluster.running.get_mut(replaced).unwrap().wait().success());
    }
    cluster.await_health();
    // Only the new leaders are left to tell it.
    cluster.kill("a-follower-1");
    cluster.kill("a-follower-2");
    cluster.replace_machine("a-leader-1");
    eventually("a stranger has sent the config", || {
        cluster.running["a-leader-1"].output().contains("the cluster config has changed")
    });
    ["a-follower-1", "a-follower-2"].into_iter().for_each(|name| cluster.serve(name, "cluster.toml"));
    cluster.await_health();
}

#[test]
fn leaders_that_have_lost_the_config_take_it_from_an_operator_and_a_new_follower_refuses_meanwhile() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 1, "nothing");
    cluster.add("a-follower-3", "");
    let mut new = cluster.client("a-follower-3");
    new.write_with_retries("OBJ.PUT 1 note lost");
    new.await_data(1, "lost");
    cluster.await_health();

    cluster.replace_machine("a-leader-1");
    let is_refused = |client: &mut Client| client.try_call::<redis::Value>("OBJ.GET 1").is_err();
    eventually("the new follower refuses", || is_refused(&mut new));
    eventually("the status asks for the config", || {
        cluster.attempt("status").is_err_and(|status| status.contains("outdated cluster config"))
    });
    assert!(!cluster.running["a-leader-1"].output().contains("the cluster config has changed"));

    cluster.save_config_as("checked.toml");
    cluster.kill("a-leader-1");
    cluster.serve("a-leader-1", "checked.toml");
    eventually("the new follower is admitted", || {
        let log = cluster.running["a-leader-1"].output();
        log.lines().any(|line| line.contains("link up") && line.contains("a-follower-3"))
    });
    assert!(is_refused(&mut new));
}

#[test]
fn a_former_sole_voter_on_an_old_disk_knows_of_the_change_from_its_record_while_it_is_cut_off() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 3, "nothing");
    let ids = 0..20;
    cluster.await_health();
    cluster.client("a-follower-1").write_all(ids.clone().map(|id| format!("OBJ.PUT {id} note old")));
    cluster.kill("a-leader-1");
    let copy =
        std::process::Command::new("cp").arg("-a").args([env.path("a-leader-1"), env.path("old")]).status();
    assert!(copy.unwrap().success());
    cluster.serve("a-leader-1", "cluster.toml");
    cluster.await_health();
    cluster.attempt("reconfigure survive node").unwrap();
    cluster.client("a-follower-1").write_all(ids.clone().map(|id| format!("OBJ.PUT {id} note new")));

    cluster.ports.clone().keys().for_each(|name| cluster.kill(name));
    fs::remove_dir_all(env.path("a-leader-1")).unwrap();
    fs::rename(env.path("old"), env.path("a-leader-1")).unwrap();
    ["a-leader-1", "a-follower-1"].into_iter().for_each(|name| cluster.serve(name, "cluster.toml"));
    let mut client = cluster.client("a-follower-1");
    let catalog_write = client.try_call::<redis::Value>("LINK.DEFINE forked");
    assert!(catalog_write.is_err(), "{catalog_write:?}");

    ["a-leader-2", "a-leader-3", "a-follower-2"]
        .into_iter()
        .for_each(|name| cluster.serve(name, "cluster.toml"));
    cluster.await_health();
    assert!(ids.into_iter().all(|id| client.data(format!("{id} FRESH")).as_deref() == Some("new")));
}

#[test]
fn a_move_is_not_done_until_a_leader_that_cannot_write_its_record_has_a_new_cluster_file() {
    let env = TestEnv::new();
    fs::create_dir(env.path("cluster.toml.a-leader-2.latest")).unwrap();
    let cluster = Cluster::start(&env, 3, "nothing");
    let refusal = cluster.attempt("reconfigure survive node").unwrap_err();
    assert!(refusal.contains("not done") && refusal.contains("a-leader-2"), "{refusal}");

    cluster.save_config_as("cluster.toml");
    eventually("the change is done", || cluster.attempt("reconfigure resume").is_ok());
}

#[test]
fn a_leader_that_cannot_write_its_record_is_not_removed_until_it_has_a_new_cluster_file() {
    let env = TestEnv::new();
    fs::create_dir(env.path("cluster.toml.a-leader-2.latest")).unwrap();
    let mut cluster = Cluster::start(&env, 2, "nothing");
    cluster.await_health();
    let refusal = cluster.attempt("reconfigure remove a-leader-2").unwrap_err();
    assert!(refusal.contains("not done") && refusal.contains("a-leader-2"), "{refusal}");

    cluster.save_config_as("cluster.toml");
    eventually("the change is done", || cluster.attempt("reconfigure resume").is_ok());
    assert!(cluster.running.get_mut("a-leader-2").unwrap().wait().success());
}

#[test]
fn leaders_with_a_folder_for_their_records_finish_a_change_with_no_new_file() {
    let env = TestEnv::new();
    fs::create_dir(env.path("cluster.toml.a-leader-2.latest")).unwrap();
    fs::create_dir(env.path("records")).unwrap();
    let mut cluster = Cluster::start(&env, 2, "nothing");
    cluster.await_health();
    cluster.attempt("reconfigure remove a-leader-2").unwrap();
    assert!(cluster.running.get_mut("a-leader-2").unwrap().wait().success());

    let start = |flags| env.run_failing(&format!("serve --cluster cluster.toml --node a-leader-2 {flags}"));
    assert!(start("--data empty --record records").contains("was removed from its cluster"));
    assert!(start("--data empty --record missing").contains("is not a folder"));
    assert!(start("--data a-leader-2 --record a-leader-2").contains("outside the data folder"));
}

#[test]
fn a_node_is_not_added_if_its_cluster_file_cannot_be_written() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env, 1, "nothing");
    let (peer, http) = (env.port + 30, env.port + 31);
    let node =
        format!("a-leader-2 --role leader --region a --address 127.0.0.1:{peer} --http 127.0.0.1:{http}");
    let error = cluster.attempt(&format!("reconfigure add {node} --no-wait --write missing/new.toml"));
    assert!(error.unwrap_err().contains("cannot write missing/new.toml"));
    assert!(!cluster.attempt("reconfigure file").unwrap().contains("a-leader-2"));
}

#[test]
fn shards_move_although_an_earlier_change_still_waits_for_a_record() {
    let env = TestEnv::new();
    fs::create_dir(env.path("cluster.toml.a-leader-3.latest")).unwrap();
    let cluster = Cluster::start(&env, 3, "nothing");
    cluster.await_health();
    for leader in ["a-leader-1", "a-leader-2"] {
        let refusal = cluster.attempt(&format!("reconfigure remove {leader}")).unwrap_err();
        assert!(refusal.contains("the shards have moved"), "{refusal}");
    }
    let mut client = cluster.client("a-follower-1");
    let mut primary = |id| client.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).2;
    eventually("they have moved", || (0..50).all(|id| primary(id).as_deref() == Some("a-leader-3")));
}
