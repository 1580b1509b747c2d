//! `liana check --repair`, with no `--guess`, after real losses. It must undo no later write: one that a second recovery has lost,
//! or one that a client or a purge makes while it runs.

use std::thread::sleep;

use crate::harness::{DevCluster, List, TestEnv, editing_proxy, eventually};
use crate::recover::{
    BETWEEN_RECOVERIES, await_status, fails, from_runbook, lose_write_and_recover,
    lose_writes_since_snapshot, partner, replace_disks, start_two_lone_shards, succeeds, take_disk_snapshot,
};
use crate::tools_beside_writers::overtaking_each_add;

/// Two links between two lone shards, each of which orders one. The first side of each is on the shard of the first leader.
struct Links<'e> {
    env: &'e TestEnv,
    dev: DevCluster<'e>,
    leaders: [String; 2],
    ids: [[u64; 2]; 2],
}

impl<'e> Links<'e> {
    fn start(env: &'e TestEnv, environment: &[(&str, &str)]) -> Self {
        let (dev, [second, first], leader) = start_two_lone_shards(env, environment);
        let other_leader = dev.client("a").call::<(u64, String, String)>(&format!("LOCATE {}", second[0])).2;
        dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
        let ids = [0, 1].map(|n| [first[n], partner(first[n], &second, n == 0)]);
        Links { env, dev, leaders: [leader, other_leader], ids }
    }

    /// The link's two lists, each with its other id.
    fn sides(&self, n: usize) -> [(String, u64); 2] {
        let [from, to] = self.ids[n];
        [(format!("{from} likes"), to), (format!("{to} liked_by"), from)]
    }

    fn command(&self, verb: &str, n: usize, options: &str) -> String {
        let [from, to] = self.ids[n];
        format!("LINK.{verb} {from} likes {to} {options}").trim_end().to_owned()
    }

    fn write_both(&self, verb: &str, options: &str) {
        (0..2).for_each(|n| _ = self.dev.client("a").write_with_retries(&self.command(verb, n, options)));
    }

    /// The data of each side, or "-" if it is missing.
    fn data(&self, n: usize) -> [String; 2] {
        self.sides(n).map(|(list, id2)| {
            let (_, _, mut links): List = self.dev.client("a").call(&format!("LINK.GET {list} {id2} FRESH"));
            links.pop().map_or("-".into(), |link| link.2)
        })
    }

    #[track_caller]
    fn assert_both(&self, data: [&str; 2]) {
        assert_eq!([self.data(0), self.data(1)], [data; 2]);
    }

    fn snapshot(&self, side: usize) {
        replace_disks(&self.dev, &[&self.leaders[side]], take_disk_snapshot);
    }

    fn go_back_and_recover(&self, side: usize, command: &str) {
        lose_writes_since_snapshot(self.env, &self.dev, &self.leaders[side]);
        succeeds(from_runbook(self.env, command, &[]));
        await_status(self.env, "The cluster is healthy");
    }

    /// The first side's shard loses a write of one link, and is recovered.
    fn lose(&self, verb: &str, n: usize, options: &str) {
        lose_write_and_recover(self.env, &self.dev, &self.leaders[0], &self.command(verb, n, options));
    }
}

const RECOVER_LOST: &str = "liana recover --all --accept-loss";
const RECOVER_BOTH: &str = "liana recover --restored --all --accept-loss";

#[test]
fn a_repair_does_not_revive_a_one_sided_link_that_was_deleted_between_two_recoveries() {
    for first_recovery in [RECOVER_LOST, RECOVER_BOTH] {
        let env = TestEnv::new();
        let links = Links::start(&env, &[]);
        links.snapshot(0);
        links.write_both("ADD", "DATA x");
        links.go_back_and_recover(0, first_recovery);
        sleep(BETWEEN_RECOVERIES);
        links.snapshot(1);
        links.write_both("DEL", "");
        links.go_back_and_recover(1, RECOVER_LOST);

        let output = fails(from_runbook(&env, "liana check --repair", &[]));
        assert_eq!(output.matches("undecided: ").count(), 2, "{output}");
        links.assert_both(["-", "x"]);
    }
}

/// Without a feed, the first repair cannot decide another link, and so records nothing.
#[test]
fn a_repair_does_not_delete_the_last_side_of_a_link_that_an_earlier_one_has_written() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[("LIANA_FEED_AGE", "0")]);
    let mut db = links.dev.client("a");
    let other = format!("{} liked_by", links.ids[0][0]);
    links.write_both("ADD", "DATA x");
    links.snapshot(0);
    links.write_both("DEL", "");
    links.snapshot(1);
    links.write_both("ADD", "DATA y");
    db.write_with_retries(&format!("LINK.ADD {other} {}", links.ids[0][1]));
    links.go_back_and_recover(0, RECOVER_BOTH);
    db.write_with_retries(&format!("LINK.ADD {other} {}", links.ids[0][0]));
    assert_eq!(fails(from_runbook(&env, "liana check --repair", &[])).matches("undecided: ").count(), 1);
    links.assert_both(["y", "y"]);
    sleep(BETWEEN_RECOVERIES);
    links.go_back_and_recover(1, RECOVER_LOST);

    let mut repair = from_runbook(&env, "liana check --repair", &[]);
    let has_passed = repair.wait().success();
    links.assert_both(["y", "-"]);
    assert!(!has_passed);
}

#[test]
fn a_repair_of_a_lost_add_or_change_keeps_a_delete_that_overtakes_it() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[]);
    for (n, has_older_side) in [(0, false), (1, false), (0, true), (1, true)] {
        if has_older_side {
            links.dev.client("a").write_with_retries(&links.command("ADD", n, "DATA old"));
        }
        links.lose("ADD", n, "DATA new");
        assert_eq!(links.data(n), [if has_older_side { "old" } else { "-" }, "new"]);
        let address = overtaking_each_add(env.address(), links.command("DEL", n, "").leak());
        env.run(&format!("check --repair --connect {address}"));
        assert_eq!(links.data(n), ["-", "-"]);
    }
}

#[test]
fn a_repair_of_a_lost_delete_keeps_an_add_that_overtakes_it() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[]);
    links.write_both("ADD", "DATA old");
    for n in 0..2 {
        links.lose("DEL", n, "");
        let (mut writer, add) = (links.dev.client("a"), links.command("ADD", n, "DATA new"));
        let overtake = move |commands: String| {
            if commands.contains("LINK.DEL") {
                writer.write_with_retries(&add);
            }
            commands
        };
        let address = editing_proxy(env.address(), overtake, |replies| replies);
        env.run(&format!("check --repair --connect {address}"));
        assert_eq!(links.data(n), ["new", "new"]);
    }
}

#[test]
fn a_repair_restores_a_lost_add_between_two_lists_that_keep_changing() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[]);
    for n in 0..2 {
        links.lose("ADD", n, "DATA x");
        let (mut writer, sides) = (links.dev.client("a"), links.sides(n));
        let change_both_lists = move |commands: String| {
            if commands.contains("\r\nREAD\r\n") {
                sides
                    .iter()
                    .for_each(|(list, _)| _ = writer.write_with_retries(&format!("LINK.ADD {list} 777")));
            }
            commands
        };
        let address = editing_proxy(env.address(), change_both_lists, |replies| replies);
        assert!(env.run(&format!("check --repair --connect {address}")).contains("inverse repaired"));
        assert_eq!(links.data(n), ["x", "x"]);
    }
}

#[test]
fn a_repair_of_a_lost_add_does_not_save_the_link_from_a_purge() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[]);
    for n in 0..2 {
        links.lose("ADD", n, "DATA x");
        let (mut db, [_, (list, _)]) = (links.dev.client("a"), links.sides(n));
        // The links that come first keep the purge busy until it is paused.
        db.write_all((0..900).map(|id2| format!("LINK.ADD {list} {id2}")));
        db.write_all([format!("LINK.CLEAR {list}"), "SHARD.PAUSE 0 30000".into()]);
        succeeds(from_runbook(&env, "liana check --repair", &[]));
        db.write("SHARD.PAUSE 0 0");
        eventually("the link is purged", || links.data(n) == ["-", "-"]);
    }
}

/// The first side's list is empty, so nothing that erases it can find the other side.
fn erase_after_a_lost_add(links: &Links, n: usize, erase: &str) {
    links.lose("ADD", n, "DATA x");
    assert_eq!(links.data(n), ["-", "x"]);
    links.dev.client("a").write_with_retries(&erase.replace("ID", &links.ids[n][0].to_string()));
}

#[test]
fn a_repair_gives_no_lost_link_back_to_a_list_that_was_erased_after_the_recovery() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[]);
    let cases = [
        (0, "OBJ.PURGE ID", "-"),
        (1, "LINK.CLEAR ID likes", "-"),
        (1, "OBJ.PUT ID note x TTL 1", "-"),
        (0, "LINK.CLEAR ID liked_by", "x"),
    ];
    for (n, erase, data) in cases {
        erase_after_a_lost_add(&links, n, erase);
        let get = format!("OBJ.GET {} FRESH", links.ids[n][0]);
        eventually("the object is gone", || {
            !format!("{:?}", links.dev.client("a").call::<redis::Value>(&get)).contains("note")
        });
        if data == "-" {
            let mut repair = from_runbook(&env, "liana check --repair", &[]);
            assert!(!repair.wait().success() && repair.output().contains("undecided: "), "after {erase}");
            assert_eq!(links.data(n), ["-", "x"], "after {erase}");
            let [first, second] = links.ids[n];
            links.dev.client("a").write_with_retries(&format!("LINK.DEL {first} likes {second}"));
        }
        succeeds(from_runbook(&env, "liana check --repair", &[]));
        assert_eq!(links.data(n), [data; 2], "after {erase}");
    }
}

#[test]
#[ignore = "a known issue"]
fn nor_does_it_if_the_cluster_keeps_no_feed() {
    let env = TestEnv::new();
    let links = Links::start(&env, &[("LIANA_FEED_AGE", "0")]);
    erase_after_a_lost_add(&links, 1, "OBJ.PURGE ID");
    from_runbook(&env, "liana check --repair", &[]).wait();
    assert_eq!(links.data(1)[0], "-", "the defect: the purged id has its link again");
}
