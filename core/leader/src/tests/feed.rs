use liana_model::feed::{FeedId, FeedQuery};
use liana_protocol::peer::Message;

use super::cluster::*;
use crate::Lane;

fn read_after(request: u64, after: FeedId) -> Message {
    let query = FeedQuery::Range { after, through: FeedId::END, count: 1, max_bytes: 1 << 20 };
    Message::ReadFeed { request, shard: 0, query }
}

fn take_pages(cluster: &mut Cluster) -> Vec<u64> {
    let request_of = |message| match message {
        Message::StampedFeedPage { request, page, .. } if page.entries.len() == 1 => Some(request),
        _ => None,
    };
    cluster.take_messages(FOLLOWER).into_iter().filter_map(request_of).collect()
}

#[test]
fn a_consumer_that_has_caught_up_does_not_wait_behind_backlogs() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    let end = FeedId::end_of(cluster.write(put(post, &"x".repeat(800_000))).version);
    cluster.wait(3000);

    (0..20).for_each(|request| cluster.send(FOLLOWER, LEADER, read_after(request, FeedId::START)));
    let sent_at_once = take_pages(&mut cluster).len();
    assert!(sent_at_once < 5, "a backlog is read at a limited rate");

    cluster.write(put(post, "news"));
    cluster.send(FOLLOWER, LEADER, read_after(20, end));
    assert_eq!(take_pages(&mut cluster), [20]);

    cluster.wait(1000);
    assert_eq!(take_pages(&mut cluster).len(), 20 - sent_at_once);
}

#[test]
fn a_backup_does_not_wait_behind_backlogs() {
    let mut cluster = Cluster::one_region();
    cluster.write(put(cluster.an_id(), &"x".repeat(800_000)));
    cluster.wait(3000);
    (0..20).for_each(|request| cluster.send(FOLLOWER, LEADER, read_after(request, FeedId::START)));

    let query = FeedQuery::Rows { after: FeedId::START };
    cluster.send(FOLLOWER, LEADER, Message::ReadFeed { request: 20, shard: 0, query });
    let last = cluster.take_messages(FOLLOWER).pop();
    assert!(matches!(last, Some(Message::FeedRows { request: 20, page: Some(_) })));
}

#[test]
fn a_new_consumer_learns_the_ends_without_waiting_behind_backlogs() {
    let mut cluster = Cluster::one_region();
    cluster.write(put(cluster.an_id(), &"x".repeat(800_000)));
    cluster.wait(3000);
    (0..20).for_each(|request| cluster.send(FOLLOWER, LEADER, read_after(request, FeedId::START)));
    cluster.take_messages(FOLLOWER);

    cluster.send(FOLLOWER, LEADER, Message::ReadFeed { request: 20, shard: 0, query: FeedQuery::Ends });
    let last = cluster.take_messages(FOLLOWER).pop();
    assert!(matches!(last, Some(Message::FeedPage { request: 20, page: Some(_) })), "{last:?}");
}

/// The others keep the queue two seconds long.
#[test]
fn a_consumer_whose_commands_are_shorter_than_the_queue_gets_its_turn() {
    let mut cluster = Cluster::one_region();
    let post = cluster.an_id();
    let position = FeedId::end_of(cluster.write(put(post, &"x".repeat(800_000))).version);
    cluster.write(put(post, "missed"));
    cluster.wait(3000);

    let (mut others, mut to_send) = (100.., 50);
    let is_served = (0..8).any(|request| {
        for other in others.by_ref().take(to_send) {
            cluster.send(FOLLOWER, LEADER, read_after(other, FeedId::START));
        }
        cluster.send(FOLLOWER, LEADER, read_after(request, position));
        cluster.wait(500);
        let pages = take_pages(&mut cluster);
        cluster.send(FOLLOWER, LEADER, Message::ReadFeed { request, shard: 0, query: FeedQuery::NOTHING });
        to_send = pages.len();
        pages.contains(&request)
    });
    assert!(is_served);
}

#[test]
fn each_page_is_a_read_of_its_own_in_a_lane_that_backups_do_not_use() {
    let mut cluster = Cluster::one_region();
    cluster.write(put(cluster.an_id(), "news"));
    cluster.lanes.clear();
    cluster.hold_reads();

    for request in 0..20 {
        let query =
            FeedQuery::Range { after: FeedId::START, through: FeedId::END, count: 1, max_bytes: 1000 };
        cluster.send(FOLLOWER, LEADER, Message::ReadFeed { request, shard: 0, query });
    }
    assert_eq!(cluster.lanes, [Lane::Feed; 16]);

    cluster.finish_held_reads();
    assert_eq!(take_pages(&mut cluster).len(), 20);
}
