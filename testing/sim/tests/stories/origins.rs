//! What the feed's rows tell a continuous backup: when each change was decided, and the marks.

use liana_model::Key;
use liana_model::cluster::Topology;
use liana_model::command::{ObjectEdit, Operation};
use liana_model::feed::FeedChange;
use liana_model::feed_row::{self, Mark, Trailer};
use liana_model::origin::Origin;
use liana_model::purge::PurgeTarget;
use liana_sim::clients::TAG;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::block;
use crate::fixtures::*;
use crate::purges::{add, cluster_with_a_person};

/// The changes of all shards, each with its origin, and all the marks. Checks that no time goes back.
fn read_feeds(cluster: &Cluster) -> (Vec<(Origin, FeedChange)>, Vec<Mark>) {
    let (mut changes, mut all_marks) = (Vec::new(), Vec::new());
    for store in cluster.world.store(FAR.leader).unwrap().iter() {
        for replica in store.replicas() {
            let mut earlier = 0;
            for (last, row) in replica.feed_rows(&store.reader()).unwrap() {
                let (entries, Trailer { index, time_us, marks }) =
                    feed_row::decode_with_trailer(last, &row).unwrap();
                assert!(std::mem::replace(&mut earlier, time_us) <= time_us, "a shard's time went back");
                for (place, entry) in (0..).zip(entries) {
                    let cause = marks.iter().rev().find_map(|(before, mark)| match mark {
                        Mark::Cause(cause) if *before <= place => Some(cause.origin),
                        _ => None,
                    });
                    let origin = cause.flatten().unwrap_or(Origin {
                        shard: replica.shard(),
                        index,
                        time_us,
                        block: 0,
                    });
                    assert!(origin.time_us <= time_us, "a change was made before it was decided");
                    changes.push((origin, entry.change));
                }
                all_marks.extend(marks.into_iter().map(|(_, mark)| mark));
            }
        }
    }
    (changes, all_marks)
}

#[test]
fn a_block_has_one_origin_and_is_never_dated_after_an_entry_that_makes_it() -> Checked {
    let (mut cluster, home) = start_cluster(three_regions())?;
    let [near, far] = [1, 2].map(|shard| cluster.ids_on(shard).next().unwrap());
    cluster.world.set_clock(HOME.leader, 400 * MS as i64);
    let finds_nothing = Operation::Object { id: far, if_version: None, edit: ObjectEdit::Delete };
    save(&mut cluster, HOME.follower, block([put(home, "a"), put(near, "b"), finds_nothing]))?;
    save(&mut cluster, NEAR.follower, put(near, "later"))?;
    cluster.run_for(SECOND)?;

    let (changes, marks) = read_feeds(&cluster);
    let origin_of = |text: &str| {
        let found = changes.iter().find(|it| matches!(&it.1, FeedChange::Put { data, .. } if data == text));
        found.unwrap().0
    };
    assert_eq!(origin_of("b"), Origin { shard: SHARD, block: 1, ..origin_of("a") });
    assert_eq!(origin_of("a"), origin_of("b"));
    assert!(origin_of("later").shard == 1 && origin_of("later").time_us >= origin_of("a").time_us);
    assert_eq!(marks.iter().filter(|mark| matches!(mark, Mark::Redo(_))).count(), 1);
    cluster.audit()
}

#[test]
fn the_feed_dates_every_delete_of_a_purge_by_the_purge_through_a_failover() -> Checked {
    let (mut cluster, person) = cluster_with_a_person()?;
    save(&mut cluster, HOME.follower, put(person, "name"))?;
    save(&mut cluster, HOME.follower, Operation::Purge(PurgeTarget { id: person, kind: None }))?;
    save(&mut cluster, HOME.follower, add(person, TAG, 5000, "new"))?;
    cluster.run_for(SECOND)?;
    assert!((1..300).contains(&cluster.model.doomed_links()));
    cluster.world.pause(HOME.leader);
    cluster.await_purges()?;
    cluster.world.resume(HOME.leader);
    cluster.run_for(3 * SECOND)?;

    let (changes, marks) = read_feeds(&cluster);
    let purge = changes.iter().find(|(_, change)| matches!(change, FeedChange::Delete { .. })).unwrap().0;
    let is_ordering_side = |change: &FeedChange| {
        matches!(change, FeedChange::Unlink { list, id2 }
            if list.kind == TAG.id || Topology::ordering_id_first(list.id, *id2).0 == list.id)
    };
    let deletes: Vec<_> =
        changes.iter().filter(|(_, change)| is_ordering_side(change)).map(|it| it.0).collect();
    assert_eq!(deletes, [purge; 300]);
    let of_purge: Vec<_> = marks
        .iter()
        .filter(|it| {
            !matches!(
                it,
                Mark::Cause(_) | Mark::Defined(..) | Mark::Age(_) | Mark::Inverse(..) | Mark::Parts(_)
            )
        })
        .collect();
    assert!(matches!(of_purge[..], [Mark::PurgeBegun(a, _), Mark::Spared, Mark::PurgeEnded(b)] if a == b));
    cluster.audit()
}

#[test]
fn a_write_that_finds_nothing_leaves_a_mark_and_no_change() -> Checked {
    let (mut cluster, home) = start_cluster(three_regions())?;
    let id = cluster.ids_on(SHARD).find(|&id| id != home).unwrap();
    cluster.run_for(SECOND)?;
    let before = read_feeds(&cluster).0;
    save(&mut cluster, HOME.follower, Operation::Object { id, if_version: None, edit: ObjectEdit::Delete })?;
    cluster.run_for(SECOND)?;

    let (changes, marks) = read_feeds(&cluster);
    assert_eq!(changes, before);
    assert!(marks.contains(&Mark::Unchanged(Key::object(id), 0)));
    cluster.audit()
}
