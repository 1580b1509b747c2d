use liana_model::Key;
use liana_model::change::Effect;
use liana_model::list::List;
use liana_model::subscriptions::Subscription;
use liana_protocol::peer::{Message, StreamEvent};

use super::cluster::*;

#[test]
fn a_fill_subscribes_the_follower_and_other_writes_reach_it_only_as_a_watermark() {
    let mut cluster = Cluster::one_region();
    let ids: Vec<_> = cluster.ids_on(0).take(2).collect();
    cluster.open_stream(FOLLOWER);
    cluster.fetch(FOLLOWER, Key::object(ids[0]));

    let cached = cluster.write(put(ids[0], "cached"));
    assert_eq!(cluster.take_changes(FOLLOWER)[0].version, cached.version);

    let uncached = cluster.write(put(ids[1], "not cached"));
    assert_eq!(cluster.take_events(FOLLOWER), []);
    cluster.wait(300);
    let [StreamEvent::Advance { watermark, changes, .. }] = &cluster.take_events(FOLLOWER)[..] else {
        panic!("a heartbeat tick sends one update")
    };
    assert!(watermark.version >= uncached.version && changes.is_empty());
}

#[test]
fn a_follower_that_awaits_a_version_gets_the_watermark_without_waiting_for_a_tick() {
    let mut cluster = Cluster::one_region();
    cluster.open_stream(FOLLOWER);
    let version = cluster.write(put(cluster.an_id(), "hello")).version;

    cluster.send(FOLLOWER, LEADER, Message::AwaitWatermark { shard: 0, version });

    let events = cluster.take_events(FOLLOWER);
    assert!(matches!(events[..], [StreamEvent::Advance { watermark, .. }] if watermark.version >= version));
}

#[test]
fn dropping_one_item_keeps_the_subscriptions_to_the_rest_of_its_slot() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    let likes = Key::list(post, LIKES.id);
    cluster.open_stream(FOLLOWER);
    cluster.fetch(FOLLOWER, Key::object(post));
    cluster.fetch(FOLLOWER, likes);

    let subscription = Subscription::Item(Key::object(post));
    cluster.send(FOLLOWER, LEADER, Message::DropSubscription { shard: 0, subscription });
    assert_eq!(cluster.take_events(FOLLOWER).last(), Some(&StreamEvent::SubscriptionDropped(subscription)));

    cluster.write(put(post, "edited"));
    cluster.write(add_link(post, LIKES, 7));
    assert_eq!(cluster.take_changes(FOLLOWER).iter().map(|change| change.key).collect::<Vec<_>>(), [likes]);
}

#[test]
fn a_burst_of_likes_reaches_the_follower_as_one_merged_change() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    cluster.open_stream(FOLLOWER);
    cluster.fetch(FOLLOWER, Key::list(post, LIKES.id));

    for user in 0..50 {
        cluster.write(add_link(post, LIKES, user));
    }
    assert_eq!(cluster.take_changes(FOLLOWER).len() as u64, HOT_THRESHOLD, "then the stream is throttled");

    cluster.wait(100);
    let [merged] = &cluster.take_changes(FOLLOWER)[..] else { panic!("the rest were not merged") };
    assert!(matches!(&merged.effect, Effect::State(state) if List::decode(state).count == 50));
}
