//! A follower that is stopped and started again keeps its cache.

use std::fs;
use std::path::PathBuf;

use rustix::process::Signal;

use crate::harness::{Client, Process, TestEnv, eventually, reads, scrape};

const OBJECTS: u64 = 2000;
const SHARDS: u64 = 4;

/// One leader, the follower that is restarted, and another that writes meanwhile.
struct Cluster {
    env: TestEnv,
    writer: Client,
    http: String,
    _others: [Process; 2],
}

impl Cluster {
    fn new() -> Cluster {
        let env = TestEnv::new();
        let [first, second, leader] = [0, 5, 10].map(|at| format!("127.0.0.1:{}", env.port + at));
        env.run(&format!(
            "init --insecure --survive nothing --shards {SHARDS} --follower eu={first} --follower eu={second} --leader eu={leader}"
        ));
        let _others = ["eu-leader-1", "eu-follower-2"].map(|name| serve(&env, name, 1));
        let _first = serve(&env, "eu-follower-1", 1);
        env.run("bootstrap --cluster cluster.toml");
        let mut writer = Client::connect(&second);
        writer.write_with_retries("OBJ.PUT 1 note first");
        writer.write_all((1..=OBJECTS).map(|id| format!("OBJ.PUT {id} note saved-{id}")));
        let http = writer.http_addresses("follower")[0].clone();
        Cluster { env, writer, http, _others }
    }

    /// Starts the follower, and reads every object. Returns their data, and the number of misses.
    fn start_and_read(&mut self, threads: usize) -> (Process, Vec<Option<String>>, u64) {
        let follower = serve(&self.env, "eu-follower-1", threads);
        let mut db = Client::connect(&self.env.address());
        eventually("the follower is ready", || follower.output().contains(" ready"));
        let objects: Vec<Option<(u64, String, String)>> =
            db.pipeline((1..=OBJECTS).map(|id| format!("OBJ.GET {id}")));
        (follower, objects.into_iter().map(|it| Some(it?.2)).collect(), reads(&self.http, "miss"))
    }

    fn saved_files(&self) -> Vec<PathBuf> {
        self.env.contents("saved").into_keys().filter(|path| path.is_file()).collect()
    }
}

fn serve(env: &TestEnv, name: &str, threads: usize) -> Process {
    env.spawn(&format!(
        "serve --cluster cluster.toml --node {name} --data {name} --threads {threads} --memory 128MiB --saved-cache saved"
    ))
}

#[test]
fn a_stopped_follower_starts_warm_with_other_threads_and_a_killed_one_starts_cold() {
    let mut cluster = Cluster::new();
    let (mut follower, mut expected, misses) = cluster.start_and_read(3);
    assert_eq!((expected[6].as_deref(), misses), (Some("saved-7"), OBJECTS));
    assert!(follower.stop(Signal::TERM).success());
    assert_eq!(cluster.saved_files().len(), 3);
    cluster.writer.write("OBJ.PUT 7 note changed");
    cluster.writer.write("OBJ.DEL 8");
    (expected[6], expected[7]) = (Some("changed".into()), None);

    let (mut follower, found, misses) = cluster.start_and_read(2);
    assert_eq!((&found, misses), (&expected, 0));
    assert_eq!(scrape(&cluster.http, "liana_saved_shards_total{outcome=\"kept\"}"), SHARDS);
    assert_eq!(cluster.saved_files(), [] as [PathBuf; 0], "a saved cache is used once");
    cluster.writer.write("OBJ.PUT 9 note later");
    Client::connect(&cluster.env.address()).await_data(9, "later");

    follower.stop(Signal::KILL);
    assert_eq!(cluster.start_and_read(2).2, OBJECTS);
}

#[test]
fn a_damaged_cache_is_dropped_and_the_follower_serves() {
    let mut cluster = Cluster::new();
    let (mut follower, expected, _) = cluster.start_and_read(1);
    follower.stop(Signal::TERM);
    let [path] = &cluster.saved_files()[..] else { panic!("one partition saves one file") };
    let mut bytes = fs::read(path).unwrap();
    let at = bytes.windows(6).rposition(|bytes| bytes == b"saved-").unwrap();
    bytes[at] = b'S';
    fs::write(path, bytes).unwrap();

    let (follower, found, misses) = cluster.start_and_read(1);
    assert_eq!((found, misses), (expected, OBJECTS));
    assert!(follower.output().contains("dropped a saved cache, because it is damaged"));
}

#[test]
fn no_cache_is_left_by_a_removed_follower_and_another_node_deletes_an_abandoned_one() {
    let mut cluster = Cluster::new();
    let (mut follower, ..) = cluster.start_and_read(1);
    follower.stop(Signal::TERM);
    let long_ago = std::time::SystemTime::now() - std::time::Duration::from_secs(601);
    fs::File::open(&cluster.saved_files()[0]).unwrap().set_modified(long_ago).unwrap();
    let _standalone = cluster.env.spawn("serve --data alone --port 0 --threads 1 --saved-cache saved");
    eventually("the file is deleted", || cluster.saved_files().is_empty());

    let (mut follower, ..) = cluster.start_and_read(1);
    cluster
        .env
        .run(&format!("reconfigure remove eu-follower-1 --connect 127.0.0.1:{}", cluster.env.port + 5));
    assert!(follower.wait().success());
    assert_eq!(cluster.saved_files(), [] as [PathBuf; 0]);
}

#[test]
fn an_abandoned_cache_is_deleted_although_no_node_runs_with_its_folder() {
    let cluster = Cluster::new();
    fs::create_dir(cluster.env.path("apart")).unwrap();
    let serve = "serve --cluster cluster.toml --node eu-follower-1 --data eu-follower-1 --threads 1 --saved-cache apart";
    let mut follower = cluster.env.spawn(serve);
    eventually("the follower is ready", || follower.output().contains(" ready"));
    follower.stop(Signal::TERM);
    let folder = fs::read_dir(cluster.env.path("apart")).unwrap().next().unwrap().unwrap().path();
    let files = || Vec::from_iter(fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path()));
    let recent = folder.join("of-another-follower");
    let saved = files();
    assert!(!saved.is_empty());
    fs::write(&recent, "").unwrap();
    let long_ago = std::time::SystemTime::now() - std::time::Duration::from_secs(721);
    saved.iter().for_each(|file| fs::File::open(file).unwrap().set_modified(long_ago).unwrap());
    eventually("only the old files are deleted", || files() == std::slice::from_ref(&recent));
}
