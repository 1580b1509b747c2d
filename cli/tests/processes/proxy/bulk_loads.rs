//! One follower has a bulk load, and the other is cut off with a cache from before it.

use liana_client::{Client, item};
use liana_model::load::chunk::{ChunkWriter, Record};
use liana_model::slot::{shard_of_slot, slot_of};

use super::{ids_of, start};
use crate::harness::{self, DevCluster, TestEnv};

fn load_without_second_follower(env: &TestEnv, cluster: &DevCluster, (id1, id2): (u64, u64)) {
    let second = cluster.node("a-follower-2").client.as_ref().unwrap();
    harness::Client::connect(second).call::<(u64, u64)>(&format!("LINK.COUNT {id1} likes"));
    cluster.fault("isolate a-follower-2");
    // The tools would wait for that follower, so this sends a load's commands itself.
    let mut db = redis::Client::open(format!("redis://{}", env.address())).unwrap().get_connection().unwrap();
    let shards = redis::cmd("INFO").query::<redis::InfoDict>(&mut db).unwrap().get("shards").unwrap();
    let mut sides = [(id1, 1, id2), (id2, 2, id1)];
    sides.sort();
    let steps =
        ["BEGIN 0", "STAGE 0", "CLOSE 1 likes liked_by", "ADVANCE 999", "COMMIT", "ADVANCE 999", "OPEN"];
    for (step, shard) in steps.into_iter().flat_map(|step| (0..shards).map(move |shard| (step, shard))) {
        let mut chunk = ChunkWriter::default();
        for (id, kind, id2) in
            sides.into_iter().filter(|side| shard_of_slot(slot_of(side.0), shards) == shard)
        {
            chunk.push(&Record { id, kind, id2, time: 1, data: &[] });
        }
        let chunk = (step == "STAGE 0").then(|| chunk.take().unwrap_or_default());
        let words = Vec::from_iter(step.split(' '));
        redis::cmd("SHARD.LOAD").arg(shard).arg(1).arg(words).arg(chunk).exec(&mut db).unwrap();
    }
}

#[test]
fn a_read_shows_all_of_a_load_that_one_follower_has_missed() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [reached, cut_off] =
        ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    let mut client = proxy.client();
    let mut counts = || {
        let lists: Vec<(u64, u64)> =
            client.call(&format!("READ COUNT {cut_off} likes COUNT {reached} liked_by"));
        Vec::from_iter(lists.into_iter().map(|(_, count)| count))
    };
    assert_eq!(counts(), [0, 0]);
    load_without_second_follower(&env, &cluster, (cut_off, reached));
    assert_eq!(counts(), [1, 1]);
}

#[test]
fn a_plan_starts_again_if_a_later_round_meets_a_load_that_its_first_has_missed() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [reached, cut_off] =
        ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    let mut client = proxy.client();
    // With a type that is new to the proxy, one follower would answer every round.
    client.write(&format!("LINK.ADD {cut_off} liked_by {reached}"));
    let mut counts = || {
        let plan = format!("PLAN COUNT {cut_off} likes QUIET RANGE {cut_off} liked_by 0 1 COUNT @2 liked_by");
        type Count = (u64, u64);
        let ((_, likes), (), fans): (Count, (), Vec<(u64, Count)>) = client.call(&plan);
        [likes, fans[0].1.1]
    };
    assert_eq!(counts(), [0, 0]);
    load_without_second_follower(&env, &cluster, (cut_off, reached));
    assert_eq!(counts(), [1, 1]);
}

/// The cut-off follower answers the later reads at once, before the first has taught the proxy of the load.
fn expect_load_in_reads_sent_together(
    send: impl FnOnce(&mut harness::Client, [String; 3]) -> Vec<(u64, u64)>,
) {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [reached, cut_off] =
        ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    let (first, later) = (format!("LINK.COUNT {reached} liked_by"), format!("LINK.COUNT {cut_off} likes"));
    let mut client = proxy.client();
    for read in [&first, &later] {
        assert_eq!(client.call::<(u64, u64)>(read).1, 0);
    }
    load_without_second_follower(&env, &cluster, (cut_off, reached));
    let lists = send(&mut client, [first, later.clone(), later]);
    assert_eq!(Vec::from_iter(lists.into_iter().map(|(_, count)| count)), [1; 3]);
}

#[test]
fn the_reads_of_a_pipeline_that_were_answered_from_before_a_load_are_asked_again() {
    expect_load_in_reads_sent_together(|client, reads| client.pipeline(reads));
}

#[test]
fn the_reads_of_a_block_that_were_answered_from_before_a_load_are_asked_again() {
    expect_load_in_reads_sent_together(|client, reads| client.block(reads).unwrap());
}

#[tokio::test]
async fn a_batch_of_the_rust_client_shows_all_of_a_load_whether_or_not_its_seed_is_a_proxy()
-> liana_client::Result<()> {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [reached, cut_off] =
        ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    let clients = [Client::connect(&env.address()).await?, Client::connect(&proxy.address).await?];
    let expect = async |count| {
        for client in &clients {
            let (likes, fans) =
                client.read((item::count(cut_off, "likes"), item::count(reached, "liked_by"))).await?;
            assert_eq!([likes.count, fans.count], [count; 2]);
        }
        Ok(())
    };
    expect(0).await?;
    load_without_second_follower(&env, &cluster, (cut_off, reached));
    expect(1).await
}

#[test]
fn a_connection_that_has_pinned_a_load_gets_the_same_answers_as_at_a_follower() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    for mut client in [cluster.client("a"), proxy.client()] {
        client.call::<()>("CLIENT LOAD 7");
        assert_eq!(client.error_code("OBJ.GET 1"), "UNAVAILABLE");
        assert_eq!(proxy.client().data(1), None);
        client.call::<()>("OBJ.GET 1 LOAD 0");
        client.call::<()>("CLIENT LOAD 0");
        assert_eq!(client.data(1), None);
    }
}

#[test]
fn a_connection_whose_reads_were_asked_again_still_pipelines_its_writes() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let [reached, cut_off] =
        ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    let reads = [format!("LINK.COUNT {reached} liked_by"), format!("LINK.COUNT {cut_off} likes")];
    let mut client = proxy.client();
    let _: Vec<(u64, u64)> = client.pipeline(reads.clone());
    load_without_second_follower(&env, &cluster, (cut_off, reached));
    let _: Vec<(u64, u64)> = client.pipeline([0, 1, 1, 1].map(|at| reads[at].clone()));
    cluster.fault("pause a-leader-1");
    let put = format!("OBJ.PUT {reached} post x");
    std::thread::scope(|scope| {
        scope
            .spawn(|| -> Vec<redis::Value> { client.pipeline([put.clone(), reads[0].clone(), put.clone()]) });
        harness::eventually("the read is taken", || proxy.metric("commands_total{kind=\"read\"}") == 7);
        std::thread::sleep(std::time::Duration::from_millis(300));
        assert_eq!(proxy.metric("commands_total{kind=\"write\"}"), 2);
        cluster.fault("resume a-leader-1");
    });
}
