//! `liana roll` restarts every node while clients read and write.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Client, Process, TestEnv, eventually};

const NODES: [&str; 5] = ["eu-follower-1", "eu-follower-2", "eu-leader-1", "eu-leader-2", "eu-leader-3"];
/// It asks the test for a restart, as `ssh` would ask systemd.
const SCRIPT: &str = "#!/bin/sh\necho \"$HOST $REGION $ROLE\" >asking && mv asking \"restart-$NODE\"\n";

struct Cluster<'a> {
    env: &'a TestEnv,
    nodes: BTreeMap<&'static str, Process>,
}

impl<'a> Cluster<'a> {
    fn new(env: &'a TestEnv) -> Cluster<'a> {
        let followers = (0..2).map(|at| format!(" --follower eu=127.0.0.1:{}", env.port + 5 * at));
        let leaders = (2..5).map(|at| format!(" --leader eu=127.0.0.{at}:{}", env.port + 5 * at));
        env.run(&format!(
            "init --insecure --survive node --shards 6{}",
            String::from_iter(followers.chain(leaders))
        ));
        let nodes = NODES.map(|name| (name, serve(env, name))).into();
        env.run("bootstrap --cluster cluster.toml");
        fs::write(env.path("restart"), SCRIPT).unwrap();
        fs::set_permissions(env.path("restart"), std::os::unix::fs::PermissionsExt::from_mode(0o755))
            .unwrap();
        Cluster { env, nodes }
    }

    fn roll(&self, flags: &str) -> Process {
        self.env.spawn(&format!("roll --connect {} {flags}", self.env.address()))
    }

    /// Waits for the next request, and returns its node, once that has stopped.
    fn stop_next(&mut self) -> &'static str {
        let request = |name: &str| self.env.path(&format!("restart-{name}"));
        let asked = || Vec::from_iter(NODES.into_iter().filter(|name| request(name).exists()));
        crate::harness::wait_with_timeout(Duration::from_secs(120), "a restart", || asked().pop());
        let [name] = asked()[..] else { panic!("two of these nodes may not stop together") };
        assert!(fs::read_to_string(request(name)).unwrap().starts_with("127.0.0."));
        fs::remove_file(request(name)).unwrap();
        assert!(self.nodes.remove(name).unwrap().stop(Signal::TERM).success());
        name
    }

    fn restart_next(&mut self) -> &'static str {
        let name = self.stop_next();
        self.nodes.insert(name, serve(self.env, name));
        name
    }
}

fn serve(env: &TestEnv, name: &str) -> Process {
    env.spawn(&format!(
        "serve --cluster cluster.toml --node {name} --data {name} --threads 1 --saved-cache saved"
    ))
}

/// Each write is read back. Returns how many there were.
fn write_and_read(address: &str, is_done: &AtomicBool) -> u64 {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let config = liana_client::Config::new(address).retry_for(Duration::from_secs(20));
        let client = liana_client::Client::connect(config).await.unwrap();
        let mut count = 0;
        while !is_done.load(Relaxed) {
            count += 1;
            let (id, data) = (1 + count % 50, count.to_string());
            let put = redis::cmd("OBJ.PUT").arg(id).arg("note").arg(&data).arg("ONCE").arg(&data).take();
            let (_, _, token): (u64, u64, String) = client.call(&put).await.unwrap();
            let get = redis::cmd("OBJ.GET").arg(id).arg("SESSION").arg(token).take();
            assert_eq!(client.call::<(u64, String, String)>(&get).await.unwrap().2, data);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        count
    })
}

/// Ends the load even if the test fails.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn every_node_is_restarted_once_and_the_followers_keep_their_caches() {
    let (env, is_done) = (TestEnv::new(), AtomicBool::new(false));
    let mut cluster = Cluster::new(&env);
    let mut db = Client::connect(&env.address());
    db.write_with_retries("OBJ.PUT 100 note kept");
    db.await_data(100, "kept");
    std::thread::scope(|scope| {
        let (load, done) = (scope.spawn(|| write_and_read(&env.address(), &is_done)), SetOnDrop(&is_done));
        let mut roll = cluster.roll("--run ./restart");
        let mut order = NODES.map(|_| cluster.restart_next());
        assert!(roll.wait_up_to(Duration::from_secs(120)).success());
        assert!(roll.output().contains("Restarted 5 nodes"));
        order.sort_unstable();
        assert_eq!(order, NODES);
        drop(done);
        assert!(load.join().unwrap() > 10);
    });
    assert!(cluster.nodes[NODES[0]].output().contains("restored the cache"));
    eventually("the cluster is healthy", || {
        env.spawn(&format!("status --connect {}", env.address())).wait().success()
    });
}

#[test]
fn a_roll_ends_at_a_node_that_does_not_return_and_goes_on_from_there() {
    let env = TestEnv::new();
    let mut cluster = Cluster::new(&env);
    let connect = format!("--connect {}", env.address());
    assert!(env.run_failing(&format!("roll --run true --only nobody {connect}")).contains("no node nobody"));
    eventually("every node may stop", || cluster.roll("--dry-run").wait().success());
    assert_eq!(Vec::from_iter(env.run(&format!("roll --dry-run {connect}")).lines()), NODES);
    assert!(
        env.run_failing(&format!("roll --run false {connect}"))
            .contains("the command for eu-follower-1 has failed")
    );
    assert!(env.run_failing(&format!("roll --run true --timeout 1 {connect}")).contains("has not restarted"));

    let mut roll = cluster.roll("--run ./restart --role leader --timeout 15");
    let (first, second) = (cluster.restart_next(), cluster.stop_next());
    assert!(!roll.wait_up_to(Duration::from_secs(60)).success());
    let output = roll.output();
    assert!(output.contains(&format!("{second} does not answer")));
    let since = output.split("--since ").nth(1).unwrap().trim();

    let rest = format!("roll --run ./restart --role leader --since {since} {connect}");
    let refusal = env.run_failing(&format!("{rest} --timeout 1"));
    assert!(refusal.contains("no majority of current voters would be left") && !refusal.contains(first));
    cluster.nodes.insert(second, serve(&env, second));
    let mut roll = env.spawn(&rest);
    assert!(![first, second].contains(&cluster.restart_next()));
    assert!(roll.wait_up_to(Duration::from_secs(60)).success());
    assert!(roll.output().contains("Restarted 1 node "));
}

#[test]
fn a_roll_ends_at_a_node_that_dies_after_it_was_back() {
    let env = TestEnv::new();
    let mut cluster = Cluster::new(&env);
    let mut roll = cluster.roll("--run ./restart --role leader --timeout 60");
    let (first, second) = (cluster.restart_next(), cluster.stop_next());
    cluster.nodes.remove(first).unwrap().stop(Signal::KILL);
    cluster.nodes.extend([first, second].map(|name| (name, serve(&env, name))));
    assert!(!roll.wait_up_to(Duration::from_secs(30)).success());
    assert!(roll.output().contains(&format!("{first} has ")), "{}", roll.output());
    assert!(NODES.iter().all(|name| !env.path(&format!("restart-{name}")).exists()));
}

#[test]
fn no_node_is_restarted_while_a_bulk_load_sends_its_rows() {
    let env = TestEnv::new();
    let _server = env.serve("");
    fs::write(env.path("rows.csv"), "id,data\n1,loaded\n").unwrap();
    // A sole voter may never stop, but a load is the first reason that is given.
    let awaits_load =
        || env.run_failing(&format!("roll --dry-run --connect {}", env.address())).contains("a bulk load");
    let import = "import --bulk --objects user rows.csv";
    let (mut import, release) = crate::bulk::spawn_until(&env, &env.address(), import, ("CLOSE", "0"));
    eventually("the roll waits for the load", awaits_load);
    release.send(()).unwrap();
    assert!(import.wait().success());
    eventually("the roll no longer does", || !awaits_load());
}
