//! A small block that reads or moves much stored data takes bounded memory, because every replica must apply it.

use std::time::Duration;

use redis::Value;

use crate::harness::{Client, DevCluster, List, TestEnv, eventually, peak_mebibytes};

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

/// Six blocks each retype a thousand large links of their own on shard 0, and are all set off by one delivery from shard 1.
fn assert_margin_holds_when_blocks_are_released_together(format: &str, are_isolated: bool) {
    let env = TestEnv::new();
    let flags = "--survive nothing --leaders 3 --shards 2 --followers 1 --leader-memory 64MiB --threads 1";
    let dev = DevCluster::start(&env, &["a"], 0, &format!("{flags} {format}"));
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE inbox");
    db.call::<()>("LINK.DEFINE archive");
    let mut owners = ids_on(&mut db, 0, 7);
    let (held, far) = (owners.remove(0), ids_on(&mut db, 1, 100)[99]);
    let [leader, decider] = [held, far].map(|id| db.call::<(u64, String, String)>(&format!("LOCATE {id}")).2);
    assert_ne!(leader, decider);
    let data = |owner: u64, n: u64| format!("{owner:04}{n:04}").repeat(8 << 10);
    for (&owner, batch) in owners.iter().flat_map(|owner| (0..37).map(move |batch| (owner, batch))) {
        let adds = (27 * batch..27 * (batch + 1))
            .map(|n| format!("LINK.ADD {owner} inbox {n} DATA {}", data(owner, n)));
        eventually("the links are added", || db.block::<Value>(adds.clone()).is_ok());
    }
    let holder = vec![format!("OBJ.PUT {held} note x"), format!("OBJ.PUT {far} note x ISOLATED ONCE key")];
    let blocks = owners.iter().map(|owner| {
        let last = if are_isolated {
            format!("LINK.ADD {far} inbox {owner} ISOLATED")
        } else {
            format!("OBJ.UPDATE {held} y")
        };
        let retypes = (0..999).map(|n| format!("LINK.RETYPE {owner} inbox {n} archive ONCE key"));
        Vec::from_iter(retypes.chain([last]))
    });
    let blocks = Vec::from_iter([holder].into_iter().chain(blocks).map(|block| (dev.client("a"), block)));
    std::thread::scope(|scope| {
        dev.fault(&format!("pause {decider}"));
        for (mut db, block) in blocks {
            scope.spawn(move || eventually("the block succeeds", || db.block::<Value>(&block).is_ok()));
            std::thread::sleep(Duration::from_millis(30));
        }
        std::thread::sleep(Duration::from_millis(700));
        dev.fault(&format!("resume {decider}"));
    });
    for owner in owners {
        for n in [0, 500, 998] {
            let (_, count, links): List = db.call(&format!("LINK.GET {owner} archive {n} FRESH"));
            assert!(count == 999 && links[0].2 == data(owner, n), "link {n} of {owner} is wrong");
        }
    }
    let peak = peak_mebibytes(dev.pid(&leader));
    assert!(peak < 490, "{peak} MiB");
}

#[test]
fn blocks_of_retypes_that_have_waited_for_one_lock_keep_a_leader_within_its_margin() {
    assert_margin_holds_when_blocks_are_released_together("--format 13", false);
}

#[test]
fn isolated_blocks_of_retypes_that_are_committed_together_keep_a_leader_within_its_margin() {
    assert_margin_holds_when_blocks_are_released_together("--format 13", true);
}

#[test]
fn a_flood_of_large_isolated_blocks_keeps_a_leader_within_its_margin() {
    for shards in [20, 255] {
        let env = TestEnv::new();
        let flags =
            format!("--survive nothing --followers 1 --leader-memory 64MiB --threads 2 --shards {shards}");
        let dev = DevCluster::start(&env, &["a"], 0, &flags);
        dev.client("a").call::<()>("LINK.DEFINE likes INVERSE liked_by");
        let block = |first: u64| {
            (first..first + 1000).map(|id| format!("LINK.ADD {id} likes {} ISOLATED ONCE key", id + 5000))
        };
        let clients = Vec::from_iter((1..=300).map(|client| (dev.client("a"), 10_000 * client)));
        std::thread::scope(|scope| {
            for (mut db, first) in clients {
                scope.spawn(move || _ = db.block::<Value>(block(first)));
            }
        });
        assert_peak_below(&dev, 490);
        eventually("a further block is made", || dev.client("a").block::<Value>(block(1)).is_ok());
    }
}

#[test]
fn blocks_that_take_an_entry_each_once_they_are_released_are_all_made() {
    for are_isolated in [false, true] {
        assert_margin_holds_when_blocks_are_released_together("", are_isolated);
    }
}

/// Each client sends one isolated block of a few kilobytes, which holds megabytes of stored data on its shards until its commit.
#[test]
fn isolated_blocks_that_grow_when_they_get_their_locks_keep_a_leader_within_its_margin() {
    let env = TestEnv::new();
    let flags = "--survive nothing --followers 1 --leader-memory 64MiB --threads 2 --shards 64";
    let dev = DevCluster::start(&env, &["a"], 0, flags);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE inbox INVERSE in_inbox");
    db.call::<()>("LINK.DEFINE archive INVERSE in_archive");
    let mut merges = Vec::new();
    for id in 1..=64 {
        db.write_with_retries(&format!(r#"OBJ.PUT {id} note {{"text":"{}"}}"#, "x".repeat(1_000_000)));
        let own = (0..15).map(|n| format!(r#"OBJ.MERGE {id} {{"n":{n}}}"#));
        merges.push(Vec::from_iter(own.chain([format!("OBJ.PUT {} note x ISOLATED", 1000 + id)])));
    }
    let mut retypes = vec![Vec::new(); 24];
    for (id, block) in (10_000..10_000 + 24 * 16).zip((0..24).cycle()) {
        let link = |kind| format!("{id} {kind} {}", 5 * id);
        db.write_with_retries(&format!("LINK.ADD {} DATA {}", link("inbox"), "x".repeat(64 << 10)));
        let kinds = [("inbox", "archive"), ("archive", "inbox")].into_iter().cycle().take(20);
        retypes[block].extend(kinds.map(|(old, new)| format!("LINK.RETYPE {} {new} ISOLATED", link(old))));
    }
    for blocks in [merges, retypes] {
        let clients = Vec::from_iter(blocks.iter().map(|block| (dev.client("a"), block)));
        std::thread::scope(|scope| {
            for (mut db, block) in clients {
                scope.spawn(move || _ = db.block::<Value>(block));
            }
        });
        assert_peak_below(&dev, 490);
        eventually("a lone block is made", || db.block::<Value>(&blocks[0]).is_ok());
    }
}
