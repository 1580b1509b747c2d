//! A continuous backup in two parts, around a recovery that takes one of the first part's shards back: shard 0, or the catalog.

use redis::Value;
use rustix::process::Signal;

use crate::backup::count;
use crate::backup_continuous::{await_covered, covered, now, restored_at};
use crate::harness::{Client, DevCluster, Process, TestEnv, eventually};

const CATALOG: u16 = 2;

struct Scene<'e> {
    env: &'e TestEnv,
    dev: DevCluster<'e>,
    db: Client,
    /// An id of each shard.
    ids: [u64; 2],
    /// The leader that has region b's copy of the shard that is to go back.
    behind: String,
}

impl<'e> Scene<'e> {
    /// Returns with the backup running, and with some blocks that the shard's copy in region b has not seen.
    fn start(env: &'e TestEnv, shard: u16) -> (Scene<'e>, [Process; 2]) {
        let dev =
            DevCluster::start(env, &["a", "b"], 2, "--followers 1 --threads 1 --survive node --shards 2");
        let mut db = dev.client("a");
        let ids = [0, 1].map(|shard| {
            (1..).find(|id| db.call::<(u16, Value, Value)>(&format!("LOCATE {id}")).0 == shard).unwrap()
        });
        let replicas: Vec<String> = db.call(&format!("SHARD.REPLICAS {shard}"));
        let behind = replicas.into_iter().find(|name| name.starts_with('b')).unwrap();
        let mut scene = Scene { env, dev, db, ids, behind };
        let parts = [1, 2].map(|part| scene.spawn_part(part)).map(Process::await_ready);
        scene.dev.fault(&format!("kill {}", scene.behind));
        ids.iter().for_each(|id| _ = scene.db.write_with_retries(&format!("OBJ.PUT {id} user 0")));
        (0..500).for_each(|_| scene.put_both("before"));
        await_covered(env, "place", now());
        (scene, parts)
    }

    fn add_link_of_new_type(&mut self) {
        eventually("the type is defined", || self.db.try_call::<()>("LINK.DEFINE likes").is_ok());
        self.db.write(&format!("LINK.ADD {} likes 7", self.ids[1]));
        await_covered(self.env, "place", now());
    }

    fn spawn_part(&self, part: u8) -> Process {
        self.admin(&format!("backup place --continuous --part {part}/2"))
    }

    fn admin(&self, command: &str) -> Process {
        self.env.spawn(&format!("{command} --connect {}", self.env.address()))
    }

    /// The merge makes shard 0 decide the block.
    fn put_both(&mut self, data: &str) {
        let [first, second] = self.ids;
        let writes = [
            format!("OBJ.PUT {first} user 0"),
            format!("OBJ.MERGE {first} 1"),
            format!("OBJ.PUT {second} user {data}"),
        ];
        self.db.block::<Vec<Value>>(writes).unwrap();
    }

    fn lose_region_a_and_recover(&mut self) {
        let lost = [1, 2, 3].map(|number| format!("a-leader-{number}"));
        for leader in &lost {
            self.dev.fault(&format!("kill {leader}"));
            std::fs::remove_dir_all(self.dev.data_folder(leader)).unwrap();
        }
        lost.iter().chain([&self.behind]).for_each(|leader| self.dev.fault(&format!("start {leader}")));
        eventually("the shards are recovered", || {
            self.admin("recover --all --accept-loss").wait();
            self.admin("check --repair").wait().success()
        });
        self.db = self.dev.client("a");
    }
}

fn await_round(env: &TestEnv, part: u8) {
    let files = || std::fs::read_dir(env.path(&format!("place/changes/{part}-of-2"))).unwrap().count();
    let before = files();
    eventually("the part has had a whole round", || files() > before + 2);
}

fn restore_last_moment_before_recovery(
    scene: &mut Scene,
    [_first, mut second]: [Process; 2],
) -> (Process, Client) {
    let env = scene.env;
    // The first part then covers more than the second, whose next segment comes after the recovery.
    second.stop(Signal::KILL);
    await_round(env, 1);
    scene.lose_region_a_and_recover();
    scene.put_both("after");
    let _second = scene.spawn_part(2).await_ready();

    let verified = env.run("backup place --verify");
    restored_at(env, &format!("place --until {}", covered(&verified)[0].1), None)
}

#[test]
fn the_last_moment_before_a_recovery_has_no_part_of_a_block_from_after_it() {
    let env = TestEnv::new();
    let (mut scene, parts) = Scene::start(&env, 0);
    let (_server, mut restored) = restore_last_moment_before_recovery(&mut scene, parts);
    assert_eq!(restored.data(scene.ids[1]).as_deref(), Some("before"));
}

#[test]
fn the_last_moment_before_a_recovery_has_the_links_of_a_type_that_it_has_lost() {
    let env = TestEnv::new();
    let (mut scene, parts) = Scene::start(&env, CATALOG);
    scene.add_link_of_new_type();
    let (_server, mut restored) = restore_last_moment_before_recovery(&mut scene, parts);
    assert_eq!(count(&mut restored, scene.ids[1], "likes"), 1);
}

#[test]
fn a_moment_after_a_recovery_has_no_later_write() {
    let env = TestEnv::new();
    let (mut scene, _parts) = Scene::start(&env, 0);
    scene.lose_region_a_and_recover();
    await_covered(&env, "place", now());
    let recovered = scene.ids[0];
    scene.db.write(&format!("OBJ.PUT {recovered} user kept"));
    let moment = now();
    scene.db.write(&format!("OBJ.DEL {recovered}"));
    await_covered(&env, "place", now());
    assert_eq!(restored_at(&env, "place", Some(moment)).1.data(recovered).as_deref(), Some("kept"));
}

#[test]
fn a_backup_has_the_lists_that_a_lost_type_has_got_back() {
    let env = TestEnv::new();
    let (mut scene, parts) = Scene::start(&env, CATALOG);
    scene.add_link_of_new_type();
    scene.lose_region_a_and_recover();
    await_covered(&env, "place", now());
    drop(parts);
    scene.db.call::<()>("LINK.DEFINE likes NUMBER 1");
    let _parts = [1, 2].map(|part| scene.spawn_part(part));
    await_covered(&env, "place", now());
    assert_eq!(count(&mut restored_at(&env, "place", None).1, scene.ids[1], "likes"), 1);
}

#[test]
fn a_recovery_that_no_part_has_noticed_tears_no_block() {
    let env = TestEnv::new();
    let (mut scene, [mut first, mut second]) = Scene::start(&env, 0);
    second.stop(Signal::KILL);
    await_round(&env, 1);
    first.stop(Signal::KILL);
    scene.lose_region_a_and_recover();
    scene.put_both("after");
    let _second = scene.spawn_part(2);
    await_round(&env, 2);
    assert_eq!(restored_at(&env, "place", None).1.data(scene.ids[1]).as_deref(), Some("before"));
}
