//! Between a recovery and `liana check --repair`, a shard may lack its side of a link that it orders.

use std::fs;

use crate::harness::{Client, DevCluster, List, TestEnv, eventually};

const CATALOG: u64 = 4;
const RECOVER: &str = "recover --all --empty --accept-loss --allow-duplicates";

/// Three leaders that each have the only copies of their shards.
struct Cluster<'a> {
    env: &'a TestEnv,
    dev: DevCluster<'a>,
    client: Client,
    /// The leader that has the catalog.
    of_catalog: String,
    /// Another one.
    other: String,
}

fn links() -> impl Iterator<Item = String> {
    (1..200).map(|user| format!("{user} likes {}", 1000 + user * 7 / 3))
}

impl<'a> Cluster<'a> {
    fn start(env: &'a TestEnv, format: u32) -> Cluster<'a> {
        let flags =
            format!("--survive nothing --leaders 3 --shards {CATALOG} --followers 1 --format {format}");
        let dev = DevCluster::start(env, &["a"], 0, &flags);
        let mut client = dev.client("a");
        client.call::<()>("LINK.DEFINE likes INVERSE liked_by");
        links().for_each(|link| _ = client.write(&format!("LINK.ADD {link}")));
        let mut holder = |shard| client.call::<Vec<String>>(&format!("SHARD.REPLICAS {shard}")).remove(0);
        let of_catalog = holder(CATALOG);
        let other = (0..CATALOG).map(holder).find(|it| *it != of_catalog).unwrap();
        Cluster { env, dev, client, of_catalog, other }
    }

    fn succeeds(&self, command: &str) -> bool {
        self.env.spawn(&format!("{command} --connect {}", self.env.address())).wait().success()
    }

    fn wipe(&self, leader: &str) {
        self.dev.fault(&format!("kill {leader}"));
        fs::remove_dir_all(self.dev.data_folder(leader)).unwrap();
        self.dev.fault(&format!("start {leader}"));
    }

    fn lose_disk(&self, leader: &str) {
        self.wipe(leader);
        eventually("every shard is recovered", || self.succeeds(RECOVER) && self.succeeds("status"));
    }

    /// Adds each link that its list shows, with `NX`, which must not call it new. Returns how many were refused.
    #[track_caller]
    fn refusals(&mut self) -> usize {
        let is_refused = |link: &String| {
            if self.client.call::<List>(&format!("LINK.GET {link} FRESH")).2.is_empty() {
                return false;
            }
            let reply = self.client.try_call::<(u64, u64, String)>(&format!("LINK.ADD {link} NX"));
            match &reply {
                Ok((added, ..)) => assert_eq!(*added, 0, "{link}"),
                Err(error) => assert!(error.to_string().contains("liana check --repair"), "{error}"),
            }
            reply.is_err()
        };
        links().filter(is_refused).count()
    }

    #[track_caller]
    fn assert_refuses_until_repair(&mut self) {
        assert_ne!(self.refusals(), 0);
        assert!(self.succeeds("check --repair"));
        assert_eq!(self.refusals(), 0);
    }
}

#[test]
fn a_shard_that_is_recovered_while_the_catalog_is_down_judges_no_link_until_the_repair() {
    for format in [13, 14] {
        let env = TestEnv::new();
        let mut cluster = Cluster::start(&env, format);
        cluster.dev.fault(&format!("kill {}", cluster.of_catalog));
        cluster.wipe(&cluster.other);
        eventually("the loss is seen", || !cluster.succeeds("recover --all --empty --ignore-unreachable"));
        eventually("the shards are recovered", || {
            cluster.succeeds(&format!("{RECOVER} --ignore-unreachable --no-wait"))
        });
        cluster.dev.fault(&format!("start {}", cluster.of_catalog));
        eventually("the cluster is healthy", || cluster.succeeds("status"));
        cluster.assert_refuses_until_repair();

        cluster.lose_disk(&cluster.other);
        cluster.assert_refuses_until_repair();
    }
}

#[test]
fn a_repair_does_not_cover_a_lost_type_that_is_defined_after_it() {
    for format in [13, 14] {
        let env = TestEnv::new();
        let mut cluster = Cluster::start(&env, format);
        cluster.lose_disk(&cluster.of_catalog);
        assert!(cluster.succeeds("check --repair"));
        let client = &mut cluster.client;
        eventually("a new type is defined", || {
            client.try_call::<()>("LINK.DEFINE loves INVERSE loved_by").is_ok()
        });
        links().for_each(|link| _ = client.write(&format!("LINK.ADD {} NX", link.replace("likes", "loves"))));

        client.call::<()>("LINK.DEFINE likes INVERSE liked_by NUMBER 1");
        cluster.assert_refuses_until_repair();
    }
}

#[test]
fn an_upgrade_neither_settles_a_recovery_nor_calls_for_a_second_repair() {
    for is_repaired in [false, true] {
        let env = TestEnv::new();
        let mut cluster = Cluster::start(&env, 13);
        cluster.lose_disk(&cluster.other);
        if is_repaired {
            cluster.assert_refuses_until_repair();
        }
        assert!(cluster.succeeds("upgrade finalize"));
        if is_repaired {
            assert_eq!(cluster.refusals(), 0);
            cluster.lose_disk(&cluster.other);
        }
        cluster.assert_refuses_until_repair();
    }
}

#[test]
fn a_limit_admits_no_link_to_a_list_that_the_repair_will_fill() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env, 13);
    let mut leader_of = |id| cluster.client.call::<(u64, String, String)>(&format!("LOCATE {id}")).2;
    let (lost, kept): (Vec<u64>, Vec<u64>) = (5000..5100).partition(|&id| leader_of(id) == cluster.other);
    let join = |client: &mut Client, user: u64| {
        client
            .try_call::<redis::Value>(&format!("LINK.ADD {} liked_by {user} LIMIT 1", lost[0]))
            .map_err(|it| it.to_string())
    };
    join(&mut cluster.client, kept[0]).unwrap();
    cluster.lose_disk(&cluster.other);
    for user in [kept[1], lost[1]] {
        assert!(join(&mut cluster.client, user).unwrap_err().contains("liana check --repair"));
    }
    assert!(cluster.succeeds("check --repair"));
    assert!(join(&mut cluster.client, kept[1]).unwrap_err().contains("CONFLICT"));
    assert_eq!(cluster.client.call::<(u64, u64)>(&format!("LINK.COUNT {} liked_by FRESH", lost[0])).1, 1);
}
