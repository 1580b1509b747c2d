//! A small block that reads or moves much stored data takes bounded memory, because every replica must apply it.

use redis::Value;

use crate::harness::{Client, DevCluster, TestEnv, eventually, peak_mebibytes};

const WORKERS: u64 = 4;

fn start(env: &TestEnv) -> DevCluster<'_> {
    let flags = format!("--survive nothing --followers 1 --leader-memory 64MiB --threads {WORKERS}");
    DevCluster::start(env, &["a"], 0, &flags)
}

fn ids_on(db: &mut Client, shard: u64, count: usize) -> Vec<u64> {
    let mut shard_of = |id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
    (1..).filter(|&id| shard_of(id) == shard).take(count).collect()
}

#[track_caller]
fn assert_peak_below(dev: &DevCluster, mebibytes: u64) {
    let peak = peak_mebibytes(dev.pid("a-leader-1"));
    assert!(peak < mebibytes, "{peak} MiB");
}

#[test]
fn a_block_with_conditions_on_many_large_objects_holds_few_of_them_at_a_time() {
    let env = TestEnv::new();
    let dev = start(&env);
    let mut db = dev.client("a");
    let data = "x".repeat(1 << 20);
    let mut block = Vec::new();
    for id in ids_on(&mut db, 0, 600) {
        let (_, version, _) = db.write_with_retries(&format!("OBJ.PUT {id} large {data} ONCE {id}"));
        block.push(format!("OBJ.DEL {id} IFVERSION {version} ONCE {id}"));
    }
    eventually("the block succeeds", || db.block::<Value>(&block).is_ok());
    assert_peak_below(&dev, 550);
}

#[test]
fn the_workers_take_turns_at_blocks_that_retype_many_large_links() {
    let env = TestEnv::new();
    let dev = start(&env);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE inbox");
    db.call::<()>("LINK.DEFINE archive");
    let data = "x".repeat(64 << 10);
    let owners: Vec<u64> = (0..WORKERS).map(|shard| ids_on(&mut db, shard, 1)[0]).collect();
    for (owner, batch) in owners.iter().flat_map(|owner| (0..50).map(move |batch| (owner, batch))) {
        let adds = (0..20).map(|n| format!("LINK.ADD {owner} inbox {} DATA {data}", 20 * batch + n));
        eventually("the links are added", || db.block::<Value>(adds.clone()).is_ok());
    }
    std::thread::scope(|scope| {
        for owner in &owners {
            let mut db = dev.client("a");
            let retypes = (0..1000).map(move |n| format!("LINK.RETYPE {owner} inbox {n} archive ONCE key"));
            scope.spawn(move || {
                eventually("the block succeeds", || db.block::<Value>(retypes.clone()).is_ok())
            });
        }
    });
    for owner in owners {
        assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {owner} archive FRESH")).1, 1000);
    }
    assert_peak_below(&dev, 700);
}

/// `docs/operate/memory.md` gives a leader with so little `--memory` 190 MiB, and a margin of 300.
#[test]
fn the_largest_blocks_of_retypes_keep_a_leader_within_its_margin() {
    let env = TestEnv::new();
    let dev = start(&env);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE inbox INVERSE in_inbox");
    db.call::<()>("LINK.DEFINE archive INVERSE in_archive");
    let data = "x".repeat(64 << 10);
    let lists = [0, 1].map(|shard| ids_on(&mut db, shard, 1001));
    for ids in &lists {
        for batch in ids[1..].chunks(20) {
            let adds = batch.iter().map(|id2| format!("LINK.ADD {} inbox {id2} DATA {data}", ids[0]));
            eventually("the links are added", || db.block::<Value>(adds.clone()).is_ok());
        }
    }
    for (old, new) in [("inbox", "archive"), ("archive", "inbox")] {
        for ids in &lists {
            let retypes =
                ids[1..].iter().map(|id2| format!("LINK.RETYPE {} {old} {id2} {new} ONCE key", ids[0]));
            eventually("the block succeeds", || db.block::<Value>(retypes.clone()).is_ok());
            assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {} {new} FRESH", ids[0])).1, 1000);
        }
    }
    assert_peak_below(&dev, 490);
}
