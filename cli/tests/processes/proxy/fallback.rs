//! A region is cut off while its follower is ahead of its replica, on which the follower then falls back.

use liana_model::slot::slot_of;

use super::Proxy;
use crate::harness::{Client, DevCluster, TestEnv, eventually};

/// Returns a connection that has seen the deletion of object 1, which the region's replica lacks.
fn fall_back(env: &TestEnv) -> (DevCluster<'_>, Proxy, Client) {
    let cluster = DevCluster::start(env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let proxy = Proxy::start(env, "", &[]);
    let mut witness = proxy.client();
    witness.write_with_retries("OBJ.PUT 1 post before");
    cluster.fault("cut b a-leader-1");
    cluster.fault("cut c a-leader-1");
    cluster.client("b").write_with_retries("OBJ.DEL 1");
    eventually("the delete is seen", || witness.try_call("OBJ.GET 1") == Ok(redis::Value::Nil));
    cluster.fault("isolate a");
    eventually("the follower falls back", || {
        cluster.client("a").try_call::<(u64, String, String)>("OBJ.GET 1").is_ok()
    });
    (cluster, proxy, witness)
}

#[test]
fn a_connection_does_not_go_back_with_its_follower() {
    let env = TestEnv::new();
    let (_cluster, _proxy, mut witness) = fall_back(&env);
    assert_eq!(witness.try_call("OBJ.GET 1"), Ok(redis::Value::Nil));
}

#[test]
fn a_connection_is_not_refused_for_what_another_has_seen() {
    let env = TestEnv::new();
    let (_cluster, proxy, _witness) = fall_back(&env);
    let answer = proxy.client().try_call::<redis::Value>("OBJ.GET 1");
    assert!(answer.is_ok(), "the defect: a new connection got {answer:?}");
}

/// The proxy demands the write's version of the whole slot, which the replica has not reached.
#[test]
fn a_writer_is_answered_its_own_write_and_the_other_items_of_that_slot() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let proxy = Proxy::start(&env, "", &[]);
    let mut writer = proxy.client();
    let neighbour = (2..).find(|&id| slot_of(id) == slot_of(1)).unwrap();
    for id in [1, neighbour] {
        writer.write_with_retries(&format!("OBJ.PUT {id} post before"));
    }
    cluster.fault("cut b a-leader-1");
    cluster.fault("cut c a-leader-1");
    writer.write_with_retries("OBJ.PUT 1 post during");
    cluster.fault("isolate a");
    eventually("the follower falls back", || {
        let answer = cluster.client("a").try_call("OBJ.GET 1");
        answer.is_ok_and(|(_, _, data): (u64, String, String)| data == "before")
    });
    assert_eq!([1, neighbour].map(|id| writer.data(id).unwrap()), ["during", "before"]);
}

#[test]
fn a_feed_that_lacks_a_connections_own_write_is_refused_to_that_connection_alone() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let proxy = Proxy::start(&env, "", &[]);
    let mut writers = [proxy.client(), cluster.client("a")];
    let mut shared = cluster.client("a");
    shared.write_with_retries("OBJ.PUT 1 post before");
    let (shard, _, _): (u64, String, redis::Value) = shared.call("LOCATE 1");
    let (_, _, token) = shared.write("OBJ.PUT 1 post before");
    cluster.fault("cut b a-leader-1");
    cluster.fault("cut c a-leader-1");
    writers.iter_mut().for_each(|writer| _ = writer.write_with_retries("OBJ.PUT 1 post during"));
    shared.write_with_retries(&format!("OBJ.PUT 1 post during SESSION {token}"));
    cluster.fault("isolate a");
    eventually("the follower falls back", || {
        let answer = cluster.client("a").try_call("OBJ.GET 1");
        answer.is_ok_and(|(_, _, data): (u64, String, String)| data == "before")
    });
    let feed = |client: &mut Client| {
        format!("{:?}", client.try_call::<redis::Value>(&format!("XRANGE changes:{shard} - +")))
    };
    let answers = writers.each_mut().map(feed);
    assert!(answers.iter().all(|answer| answer.contains("UNAVAILABLE")), "{answers:?}");
    assert!([&mut shared, &mut proxy.client()].map(feed).iter().all(|answer| answer.contains("before")));
}

/// Region `a` follows another region, and its own replica lacks a write of object 2. Returns the command for the page of a
/// scan that has this object.
fn scan_on_a_detour(env: &TestEnv) -> (DevCluster<'_>, Proxy, String) {
    let cluster = DevCluster::start(env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let proxy = Proxy::start(env, "", &[]);
    let mut writer = cluster.client("a");
    for id in [1, 2] {
        writer.write_with_retries(&format!("OBJ.PUT {id} post before"));
    }
    let mut cursor = "0".to_owned();
    eventually("the scan has passed object 1", || {
        let page = writer.try_call(&format!("OBJ.SCAN post {cursor} COUNT 1"));
        page.is_ok_and(|(next, items): (String, Vec<redis::Value>)| {
            cursor = next;
            !items.is_empty()
        })
    });
    cluster.fault("cut b a-leader-1");
    cluster.fault("cut c a-leader-1");
    cluster.client("b").write_with_retries("OBJ.PUT 2 post during");
    (cluster, proxy, format!("OBJ.SCAN post {cursor} COUNT 1"))
}

/// Returns the answer to `second` after a fallback, on a connection to which `first` has shown the newer object.
fn answer_after(cluster: &DevCluster, proxy: &Proxy, [first, second]: [&str; 2], page: &str) -> String {
    let ask = |client: &mut Client, command: &str| format!("{:?}", client.try_call::<redis::Value>(command));
    let mut reader = proxy.client();
    eventually("the write is seen", || ask(&mut reader, first).contains("during"));
    cluster.fault("isolate a");
    eventually("a new connection's scan goes on", || ask(&mut proxy.client(), page).contains("before"));
    ask(&mut reader, second)
}

#[test]
fn a_scan_shows_no_older_object_than_its_connection_has_read() {
    let env = TestEnv::new();
    let (cluster, proxy, page) = scan_on_a_detour(&env);
    let answer = answer_after(&cluster, &proxy, ["OBJ.GET 2", &page], &page);
    assert!(answer.contains("UNAVAILABLE"), "{answer}");
}

#[test]
#[ignore = "a known issue"]
fn a_read_shows_no_older_object_than_its_connection_has_scanned() {
    let env = TestEnv::new();
    let (cluster, proxy, page) = scan_on_a_detour(&env);
    let answer = answer_after(&cluster, &proxy, [&page, "OBJ.GET 2"], &page);
    assert!(!answer.contains("before"), "the defect: the connection's view goes back: {answer}");
}
