//! The Rust client, against real clusters.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use liana_client::{Client, Config, Error, Result, Session, each, item};

use crate::harness::{self, DevCluster, TestEnv, eventually};

async fn connect(dev: &DevCluster<'_>, follower: &str) -> Result<Client> {
    Client::connect(dev.node(follower).client.as_ref().unwrap()).await
}

#[tokio::test]
async fn every_command_gives_its_typed_answer_or_error() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = Client::connect(&env.address()).await?;
    db.define("likes", Some("fans")).await?;
    db.define("loves", Some("lovers")).await?;
    assert_eq!(db.link_types().await?.len(), 4);

    let post = db.add_object("post", r#"{"a":1}"#).near(7).await?;
    assert!(db.merge_object(post.result, r#"{"b":2}"#).if_version(post.version).await?.result);
    let stale = db.update_object(post.result, "late").if_version(post.version).await;
    assert!(matches!(stale, Err(Error::Conflict(_))));
    assert!(db.put_object(7, "user", [0xff, 0]).await?.result);
    for (user, time) in [(7, 10), (8, 20), (9, 30)] {
        assert!(db.add_link(user, "likes", post.result).time(time).data("!").await?.result);
    }
    assert!(db.retype_link(9, "likes", post.result, "loves").await?.result);
    assert!(!db.delete_link(9, "likes", post.result).await?.result);

    let objects = vec![item::object(post.result), item::object(7), item::object(8)];
    let lists = (item::count(post.result, "fans"), item::time_range(post.result, "fans", 5..=15, 10));
    let (objects, (fans, early), love) =
        db.read((objects, lists, item::link(9, "loves", post.result))).fresh().await?;
    let data: Vec<_> = objects.into_iter().map(|object| object.map(|object| object.data)).collect();
    assert_eq!(data, [Some(br#"{"a":1,"b":2}"#.into()), Some(vec![0xff, 0]), None]);
    assert_eq!((fans.count, fans.version, early.links[0].id2), (2, early.version, 7));
    assert_eq!(love.map(|link| (link.time, link.data)), Some((30, b"!".into())));

    assert!(db.delete_object(7).await?.result);
    assert_eq!(db.read(item::object(7)).max_age(Duration::ZERO).await?, None);
    assert_eq!(db.add_object("post", "").once("key").await?, db.add_object("post", "").once("key").await?);
    assert!(matches!(db.read(item::count(1, "undefined")).await, Err(Error::Invalid(_))));
    assert!(matches!(db.read(item::object(1)).session(&"forged".parse()?).await, Err(Error::Invalid(_))));
    Ok(())
}

#[tokio::test]
async fn a_long_list_and_a_large_batch_come_whole_and_in_order() -> Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 3 --survive nothing");
    let db = connect(&dev, "a-follower-1").await?;
    db.define("follows", Some("fans")).await?;
    try_join_all((0..4000).map(|fan| db.add_link(fan, "follows", 1).time(fan / 7).into_future())).await?;

    let fans: Vec<_> = db.links(1, "fans").fresh().stream().map_ok(|link| link.id2).try_collect().await?;
    assert_eq!(fans, (0..4000).rev().collect::<Vec<_>>());
    let links =
        db.read((0..4000).map(|fan| item::link(fan, "follows", 1)).collect::<Vec<_>>()).fresh().await?;
    assert!((0..).zip(links).all(|(fan, link)| link.unwrap().time == fan / 7));
    Ok(())
}

#[tokio::test]
async fn a_session_restored_from_a_cookie_reads_its_writes_in_a_distant_region() -> Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 300, "--followers 1 --survive nothing");
    let near = connect(&dev, "a-follower-1").await?;
    let far = connect(&dev, "b-follower-1").await?;
    let mut session = Session::new();
    let post = near.add_object("post", "first").session(&mut session).await?.result;
    for text in ["second", "third"] {
        near.update_object(post, text).session(&mut session).await?;
        let cookie: Session = session.to_string().parse()?;
        assert_eq!(far.read(item::object(post)).session(&cookie).await?.unwrap().data, text.as_bytes());
    }
    Ok(())
}

/// Makes posts, and reads each back. Returns their ids.
async fn post(db: Client, count: usize) -> Result<Vec<u64>> {
    let mut session = Session::new();
    let mut ids = Vec::new();
    for _ in 0..count {
        let written = db.add_object("post", "text").session(&mut session).await?;
        let read = db.read(item::object(written.result)).session(&session).await?;
        assert_eq!(read.unwrap().version, written.version);
        ids.push(written.result);
    }
    Ok(ids)
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_die_and_pause_under_load_and_no_write_is_lost_or_made_twice() -> Result<()> {
    let env = TestEnv::new();
    // The regions are far enough apart that some writes are always in flight when a fault is injected.
    let dev = DevCluster::start(&env, &["a", "b", "c"], 40, "--followers 2");
    let db = connect(&dev, "a-follower-1").await?;
    let mut ids = BTreeSet::new();
    for (fault, repair) in
        [("kill a-follower-1", "start a-follower-1"), ("pause a-follower-2", "resume a-follower-2")]
    {
        let users: Vec<_> = (0..30).map(|_| tokio::spawn(post(db.clone(), 25))).collect();
        tokio::time::sleep(Duration::from_millis(300)).await;
        dev.fault(fault);
        for user in users {
            ids.extend(user.await.unwrap()?);
        }
        dev.fault(repair);
    }
    let posts = env.run(&format!("export --connect {} --objects post", env.address()));
    let stored: Vec<u64> =
        posts.lines().filter_map(|line| line.strip_suffix(",text")?.parse().ok()).collect();
    assert_eq!((stored.len(), stored.into_iter().collect()), (1500, ids));
    Ok(())
}

#[tokio::test]
async fn a_write_is_unknown_only_if_it_may_have_arrived() -> Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let config = Config::new(&env.address()).retry_for(Duration::from_millis(100));
    let db = Client::connect(config.clone()).await?;
    db.put_object(1, "user", "Ada").await?;

    dev.fault("pause a-follower-1");
    let Err(Error::Unknown { once, .. }) = db.add_object("post", "text").await else {
        panic!("the write's outcome should be unknown")
    };
    dev.fault("resume a-follower-1");
    db.add_object("post", "text").once(once).await?;
    let posts = env.run(&format!("export --connect {} --objects post", env.address()));
    assert_eq!(posts.matches(",text").count(), 1);

    let db = Client::connect(config).await?;
    dev.fault("kill a-follower-1");
    assert!(matches!(db.put_object(1, "user", "Bob").await, Err(Error::Unavailable(_))));
    assert!(matches!(db.read(item::object(1)).await, Err(Error::Unavailable(_))));
    Ok(())
}

/// The test asks for too large a reply, because that is the only way to get `OVERLOADED` reliably.
#[tokio::test]
async fn a_shed_read_is_tried_again_unless_it_has_a_priority() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("--max-replies 1MiB");
    let retry_for = Duration::from_secs(4);
    let db = Client::connect(Config::new(&env.address()).retry_for(retry_for)).await?;
    db.put_object(1, "photo", vec![0; 600_000]).await?;
    let too_much = || db.read(vec![item::object(1); 8]);

    let began = Instant::now();
    assert!(matches!(too_much().priority(50).await, Err(Error::Overloaded(_))));
    assert!(matches!(too_much().session(&Session::new()).await, Err(Error::Overloaded(_))));
    assert!(began.elapsed() < retry_for);
    assert!(matches!(too_much().await, Err(Error::Overloaded(_))));
    assert!(began.elapsed() > retry_for);
    assert!(matches!(
        too_much().session(&Session::new()).without_priority().await,
        Err(Error::Overloaded(_))
    ));
    assert!(began.elapsed() > 2 * retry_for);
    Ok(())
}

#[tokio::test]
async fn an_operator_finds_a_named_client_in_the_list_of_clients() -> Result<()> {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = Client::connect(Config::new(&env.address()).name("export-job")).await?;
    db.read(item::object(1)).await?;

    let mut operator = harness::Client::connect(&env.address());
    eventually("the name is listed", || operator.call::<String>("CLIENT LIST").contains(" name=export-job "));
    Ok(())
}

/// The follower that does not own the object 1 is cut off, and still has it as "old".
fn with_a_stale_follower(env: &TestEnv) -> (DevCluster<'_>, &'static str) {
    let dev = DevCluster::start(env, &["a"], 0, "--followers 2");
    let mut followers = ["a-follower-1", "a-follower-2"];
    dev.client("a").write_with_retries("OBJ.PUT 1 post old");
    followers.iter().for_each(|follower| dev.client_of(follower).await_data(1, "old"));
    let slot: u16 = dev.client("a").call("CLUSTER KEYSLOT 1");
    for row in dev.client("a").call::<Vec<redis::Value>>("CLUSTER SLOTS") {
        let (first, last, (_, _, name)): (u16, u16, (String, u16, String)) =
            redis::from_redis_value(row).unwrap();
        if (first..=last).contains(&slot) && name != followers[0] {
            followers.reverse();
        }
    }
    dev.fault(&format!("isolate {}", followers[1]));
    (dev, followers[0])
}

#[tokio::test]
async fn a_hot_id_does_not_go_back() -> Result<()> {
    let env = TestEnv::new();
    let (dev, current) = with_a_stale_follower(&env);
    dev.client_of(current).write_with_retries("OBJ.PUT 1 post new");
    dev.client_of(current).await_data(1, "new");
    // Each client makes its own choice of a follower for a hot id.
    for _ in 0..8 {
        let client = Client::connect(&env.address()).await?;
        let mut newest = 0;
        for _ in 0..300 {
            let version = client.read(item::object(1)).await?.unwrap().version;
            assert!(version >= newest, "it went back");
            newest = version;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_item_that_a_full_table_has_forgotten_does_not_go_back() -> Result<()> {
    let env = TestEnv::new();
    let (dev, current) = with_a_stale_follower(&env);
    dev.client_of(current).write_with_retries("OBJ.DEL 1");
    let client = Client::connect(Config::new(&env.address()).retry_for(Duration::from_secs(60))).await?;
    assert_eq!(client.read(item::object(1)).fresh().await?, None);
    for first in (2..150_000).step_by(8000) {
        client.read(Vec::from_iter((first..first + 8000).map(item::object))).fresh().await?;
    }
    dev.fault(&format!("kill {current}"));
    let both = async move { tokio::try_join!(client.read(item::object(1)), client.plan(item::object(1))) };
    let again = tokio::spawn(both);
    tokio::time::sleep(Duration::from_millis(500)).await;
    dev.fault("heal");
    assert_eq!(again.await.unwrap()?, (None, None));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_a_plan_does_not_return_does_not_go_back() -> Result<()> {
    for changed in [1, 2] {
        let env = TestEnv::new();
        let dev = DevCluster::start(&env, &["a"], 0, "--followers 2");
        let config = || Config::new(&env.address()).retry_for(Duration::from_secs(60));
        let (writer, mut session) = (Client::connect(config()).await?, Session::new());
        writer.define("saved", None).await?;
        writer.add_link(1, "saved", 2).session(&mut session).await?;
        writer.add_link(2, "saved", 3).session(&mut session).await?;
        let (current, stale) = ("a-follower-1", "a-follower-2");
        let reads = format!("READ RANGE 1 saved 0 5 RANGE 2 saved 0 5 SESSION {session}");
        dev.client_of(stale).call::<redis::Value>(&reads);
        dev.fault(&format!("isolate {stale}"));
        dev.client_of(current).write_with_retries(&format!("LINK.DEL {changed} saved {}", changed + 1));

        let client = Client::connect(config()).await?;
        let merge = each(&item::range(1, "saved", 0, 5)).merge("saved", None, 5);
        assert_eq!(client.plan(merge.clone()).fresh().await?, []);
        dev.fault(&format!("kill {current}"));
        let again = tokio::spawn(async move { client.plan(merge).await });
        tokio::time::sleep(Duration::from_millis(500)).await;
        dev.fault("heal");
        assert_eq!(again.await.unwrap()?, [], "the list of {changed}");
    }
    Ok(())
}
