//! `liana check` reports every real inconsistency, and no false one.

use liana_model::cluster::Topology;
use liana_model::list::{Link, Links, List};
use liana_model::object::Object;
use rustix::process::Signal;

use crate::harness::{DevCluster, TestEnv, editing_proxy, eventually, with_link_writes};
use crate::tools_beside_writers::overtaking_each_add;

const REGIONS: [&str; 3] = ["a", "b", "c"];

/// Rewrites one value in a stopped leader's store, bypassing the Raft log. `edit` must match exactly one row.
fn tamper(env: &TestEnv, region: &str, edit: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let path = env.path(DevCluster::DIR).join(format!("{region}-leader-1/data/store"));
    let options = Default::default();
    let store =
        rocksdb::DB::open_cf(&options, &path, rocksdb::DB::list_cf(&options, &path).unwrap()).unwrap();
    let rows = store.iterator(rocksdb::IteratorMode::Start).map(Result::unwrap);
    let edits: Vec<_> = rows.filter_map(|(key, value)| Some((key, edit(&value)?))).collect();
    assert_eq!(edits.len(), 1);
    for (key, value) in &edits {
        store.put(key, value).unwrap();
    }
}

/// Rewrites the head of a list whose only link is to `id2`. `edit` gives the list's new state.
fn edit_head(row: &[u8], id2: u64, edit: impl Fn(List, Link) -> Vec<u8>) -> Option<Vec<u8>> {
    // The row ends with the version of each link, and the list's inverse type.
    let (row, inverse) = row.split_last_chunk::<2>()?;
    let (state, link_version) = row.split_last_chunk::<8>()?;
    let list = List::decode(state);
    let link = list.links.last().filter(|link| list.count == 1 && link.position.id2 == id2)?;
    let state = edit(list, link);
    let versions = link_version.repeat(List::decode(&state).held as usize);
    Some([&state[..], &versions, inverse].concat())
}

fn with_other_data(list: List, link: Link) -> Vec<u8> {
    let mut bytes = Vec::new();
    Link { data: b"planted", ..link }.encode(&mut bytes);
    List { links: Links(&bytes), ..list }.encode()
}

#[test]
fn check_finds_a_planted_difference_of_each_kind_among_live_writes() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &REGIONS, 40, "--followers 1");
    let check = format!("check --connect {}", env.address());
    for region in REGIONS {
        dev.client(region).call::<()>("LINK.DEFINE likes INVERSE fans");
    }
    let mut db = dev.client("a");
    db.write("OBJ.PUT 900 user original");
    db.write_all([901, 903, 905].map(|id| format!("LINK.ADD {id} likes {} TIME 5", id + 1)));
    db.write_all((1000..11_000).map(|fan| format!("LINK.ADD {fan} likes 999")));
    assert!(env.run(&check).contains("No differences"));
    dev.process.stop(Signal::TERM);

    tamper(&env, "b", |state| {
        let object =
            Object::decode(state).filter(|object| object.kind == b"user" && object.data == b"original")?;
        Some(Object { data: b"tampered", ..object }.encode())
    });
    for region in REGIONS {
        tamper(&env, region, |row| edit_head(row, 902, |list, _| List { count: 2, ..list }.encode()));
        tamper(&env, region, |row| {
            edit_head(row, 903, |list, _| List { version: list.version, ..List::default() }.encode())
        });
        tamper(&env, region, |row| edit_head(row, 906, with_other_data));
    }
    let dev = DevCluster::start(&env, &REGIONS, 40, "--followers 1");
    let output = with_link_writes(vec![dev.client("b"), dev.client("c")], || env.run_failing(&check));
    for finding in [
        "replicas differ: a-leader-1 and b-leader-1",
        "first at the object 900",
        "the list (901, likes) says 2, and has 1 links",
        "(903, likes, 904) has time 5 and data '', and (904, fans, 903) is missing",
        "(905, likes, 906) has time 5 and data 'planted', and (906, fans, 905) has time 5 and data ''",
        "differences were found: 4,",
    ] {
        assert!(output.contains(finding), "no \"{finding}\" in:\n{output}");
    }
}

#[test]
fn check_reports_nothing_false_under_load_and_fails_if_a_replica_is_unreachable() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 80, "--followers 1");
    let check = format!("check --connect {}", env.address());
    let followers = REGIONS.map(|region| dev.client(region)).into();
    let output: String = with_link_writes(followers, || (0..5).map(|_| env.run(&check)).collect());
    assert!(
        output.contains("looked at again"),
        "the check never saw a link whose inverse was still on its way"
    );

    dev.fault("kill c-leader-1");
    let output = env.run_failing(&check);
    assert!(
        output.contains("not compared: the replicas on c-leader-1")
            && output.contains("no difference was found")
    );
}

#[test]
fn a_repair_keeps_what_a_client_writes_after_the_check_has_looked() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE fans");
    dev.client("a").write("LINK.ADD 905 likes 906 TIME 5");
    dev.process.stop(Signal::TERM);
    tamper(&env, "a", |row| edit_head(row, 906, with_other_data));
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");

    let address = overtaking_each_add(env.address(), "LINK.DEL 905 likes 906");
    env.run(&format!("check --repair --guess --connect {address}"));
    for list in ["905 likes", "906 fans"] {
        assert_eq!(dev.client("a").call::<(u64, u64)>(&format!("LINK.COUNT {list} FRESH")).1, 0);
    }
}

#[test]
fn a_repair_mends_a_link_between_two_lists_that_keep_changing() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE fans");
    dev.client("a").write("LINK.ADD 905 likes 906 TIME 5");
    dev.process.stop(Signal::TERM);
    tamper(&env, "a", |row| edit_head(row, 906, with_other_data));
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");

    let mut writer = dev.client("a");
    let change_both_lists = move |commands: String| {
        if commands.contains("\r\nREAD\r\n") {
            writer.write("LINK.ADD 905 likes 777");
            writer.write("LINK.ADD 906 fans 777");
        }
        commands
    };
    let address = editing_proxy(env.address(), change_both_lists, |replies| replies);
    assert!(env.run(&format!("check --repair --guess --connect {address}")).contains("inverse repaired"));
    env.run(&format!("check --connect {}", env.address()));
}

#[test]
fn a_repair_does_not_bring_back_a_deleted_link_whichever_side_it_lacked() {
    let env = TestEnv::new();
    let start = || DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let mut dev = start();
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    let mut shard_of = |id: u64| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
    let other = (906..).find(|&id| shard_of(id) != shard_of(905)).unwrap();
    for lost_id2 in [905, other] {
        dev.client("a").write(&format!("LINK.ADD 905 likes {other} TIME 5"));
        dev.process.stop(Signal::TERM);
        tamper(&env, "a", |row| {
            edit_head(row, lost_id2, |list, _| List { version: list.version, ..List::default() }.encode())
        });
        dev = start();

        let address = overtaking_each_add(env.address(), format!("LINK.DEL 905 likes {other}").leak());
        env.run(&format!("check --repair --guess --connect {address}"));
        for list in ["905 likes".to_owned(), format!("{other} fans")] {
            assert_eq!(dev.client("a").call::<(u64, u64)>(&format!("LINK.COUNT {list} FRESH")).1, 0);
        }
    }
}

/// This is what a leader leaves if an operator wrongly vouches for its old disk. No shard then counts as recovered.
fn cluster_with_a_link_that_lacks_its_saved_side(env: &TestEnv) -> DevCluster<'_> {
    let start = || DevCluster::start(env, &["a"], 0, "--followers 1 --survive nothing");
    let mut dev = start();
    dev.client("a").call::<()>("LINK.DEFINE likes INVERSE fans");
    dev.client("a").write("LINK.ADD 905 likes 906 TIME 5");
    dev.process.stop(Signal::TERM);
    let (_, id2_of_saved_side) = Topology::ordering_id_first(905, 906);
    tamper(env, "a", |row| {
        edit_head(row, id2_of_saved_side, |list, _| {
            List { version: list.version, ..List::default() }.encode()
        })
    });
    start()
}

#[test]
fn a_repair_leaves_a_link_alone_if_no_recovery_explains_its_missing_side() {
    let env = TestEnv::new();
    let dev = cluster_with_a_link_that_lacks_its_saved_side(&env);
    let counts = || {
        ["905 likes", "906 fans"]
            .map(|list| dev.client("a").call::<(u64, u64)>(&format!("LINK.COUNT {list} FRESH")))
    };
    let (before, repair) = (counts(), format!("check --repair --connect {}", env.address()));
    assert!(env.run_failing(&repair).contains("undecided: (905, likes, 906)"));
    assert_eq!(counts(), before);
    dev.client("a").write_with_retries("LINK.DEL 905 likes 906");
    env.run(&repair);
    assert_eq!(counts().map(|(_, count)| count), [0, 0]);
}

#[test]
fn a_backup_fails_while_a_link_lacks_the_side_that_would_be_saved() {
    let env = TestEnv::new();
    let _dev = cluster_with_a_link_that_lacks_its_saved_side(&env);
    let backup = format!("backup backup --connect {}", env.address());
    assert!(env.run_failing(&backup).contains("liana check --repair"));
    env.run(&format!("check --repair --guess --connect {}", env.address()));
    assert!(env.run(&backup).contains("and 1 links"));
}

#[test]
fn a_resumed_backup_fails_for_a_one_sided_link_that_its_predecessor_has_read() {
    let env = TestEnv::new();
    let dev = cluster_with_a_link_that_lacks_its_saved_side(&env);
    let mut db = dev.client("a");
    crate::backup_resume::fill(&mut db);
    let [large, low, high] =
        [1, 905, 906].map(|id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0);
    assert!(large != low && large != high);
    let backup = format!("backup backup --connect {}", env.address());
    let first = env.spawn(&format!("{backup} --rate 512KiB"));
    crate::backup_resume::kill_before_last_shard(first, &mut db, || Some(env.path("backup")));
    let output = env.run_failing(&format!("{backup} --resume"));
    assert!(output.contains("Resuming") && output.contains("liana check --repair"), "{output}");
}

#[test]
fn a_backup_holds_a_one_sided_link_that_is_repaired_while_it_runs() {
    let env = TestEnv::new();
    let dev = cluster_with_a_link_that_lacks_its_saved_side(&env);
    let mut db = dev.client("a");
    let repair_at_first_page = move |commands: String| {
        if commands.contains("SHARD.SCAN") {
            db.write_with_retries("LINK.ADD 905 likes 906 TIME 5");
        }
        commands
    };
    let address = editing_proxy(env.address(), repair_at_first_page, |replies| replies);
    let output = env.run(&format!("backup backup --connect {address}"));
    assert!(output.contains("and 1 links"), "{output}");
}

#[test]
fn a_repair_does_not_save_a_link_from_a_purge_that_has_yet_to_delete_it() {
    let env = TestEnv::new();
    let start = || DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let mut dev = start();
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    let mut shard_of = |id: u64| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
    let other = (906..).find(|&id| shard_of(id) != shard_of(905)).unwrap();
    // One of the two purged lists is on the shard that orders the link, and the other is not.
    for (id, kind) in [(905, "likes"), (other, "fans")] {
        dev.client("a").write(&format!("LINK.ADD 905 likes {other} TIME 5"));
        dev.process.stop(Signal::TERM);
        tamper(&env, "a", |row| {
            edit_head(row, id, |list, _| List { version: list.version, ..List::default() }.encode())
        });
        dev = start();

        let mut db = dev.client("a");
        let shard = db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).0;
        // The links that come first keep the purge busy until it is paused.
        let list = format!("{id} {kind}");
        db.write_all((0..900).map(|id2| format!("LINK.ADD {list} {id2}")));
        db.write_all([format!("LINK.CLEAR {list}"), format!("SHARD.PAUSE {shard} 30000")]);
        env.run(&format!("check --repair --guess --connect {}", env.address()));
        db.write(&format!("SHARD.PAUSE {shard} 0"));
        for list in ["905 likes".to_owned(), format!("{other} fans")] {
            eventually("the link is purged", || {
                db.call::<(u64, u64)>(&format!("LINK.COUNT {list} FRESH")).1 == 0
            });
        }
    }
}
