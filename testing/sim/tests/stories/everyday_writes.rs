//! Conditions, counters and caps. The model checks every reply, and every replica's rows and feed.

use liana_model::catalog::LinkType;
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key};
use liana_sim::clients::{FRIEND, LIKES, Read, Reply, TAG};
use liana_sim::world::Latencies;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::blocks::{block, ids_in_each_region};
use crate::fixtures::*;

fn link(id1: Id, kind: LinkType, id2: Id, edit: LinkEdit) -> Operation {
    Operation::Link { id1, kind, id2, edit }
}

fn add(time: u64) -> LinkEdit {
    LinkEdit::Add { time: Some(time), data: time.to_string().into() }
}

fn add_with(time: u64, if_absent: bool, keep: Option<u64>) -> LinkEdit {
    LinkEdit::AddWith { time: Some(time), data: time.to_string().into(), if_absent, keep }
}

fn pipeline(cluster: &mut Cluster, writes: impl IntoIterator<Item = Operation>) {
    let client = cluster.connect(HOME.follower);
    for operation in writes {
        let write = cluster.model.registry.register(operation, false).unwrap();
        cluster.send_write(client, write, None);
    }
}

#[test]
fn a_second_add_with_nx_changes_neither_side_of_the_link() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [a, _, b] = ids_in_each_region(&cluster);
    for (time, (id1, id2), result) in [(1, (a, b), 1), (2, (a, b), 0), (3, (b, a), 0)] {
        let reply = cluster.write(NEAR.follower, link(id1, FRIEND, id2, add_with(time, true, None)))?;
        assert_eq!(reply.parts()[0], Reply::Integer(result));
    }
    Ok(())
}

#[test]
fn a_check_sees_the_inverse_of_an_earlier_write_of_its_block() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [a, post, b] = ids_in_each_region(&cluster);
    for (exists, code) in [(false, Some("CONFLICT")), (true, None)] {
        let check = link(b, FRIEND, a, LinkEdit::Check { exists });
        let writes = [put(post, "post"), link(a, FRIEND, b, add(1)), check, link(a, LIKES, b, add(2))];
        assert_eq!(cluster.write(NEAR.follower, block(writes))?.code(), code);
    }
    Ok(())
}

#[test]
fn an_increment_moves_a_link_with_its_data_between_the_ends_of_a_long_list() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    pipeline(&mut cluster, (100..300).map(|n| link(id, TAG, n, add(n))));
    cluster.run_for(SECOND)?;
    for (delta, time) in [(900, 1000), (i64::MIN, 0)] {
        let reply = cluster.write(FAR.follower, link(id, TAG, 100, LinkEdit::Increment(delta)))?;
        assert_eq!(reply.parts()[0], Reply::Integer(time));
        cluster.read(FAR.follower, Read::whole(Key::list(id, TAG.id)))?;
    }
    Ok(())
}

#[test]
fn a_cap_deletes_the_last_links_of_a_long_list_whatever_other_writes_do_to_its_end() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    pipeline(&mut cluster, (1000..1700).map(|n| link(id, TAG, n, add(n))));
    for round in 0..20 {
        let oldest = link(id, TAG, round, add(round));
        let delete = link(id, TAG, 1040 + 30 * round, LinkEdit::Delete);
        let capped =
            (0..3).map(|n| 2000 + 3 * round + n).map(|n| link(id, TAG, n, add_with(n, false, Some(70))));
        pipeline(&mut cluster, [oldest, delete].into_iter().chain(capped));
        cluster.run_for(round % 3 * 100 * MS)?;
        cluster.read(NEAR.follower, Read::whole(Key::list(id, TAG.id)))?;
    }
    cluster.run_for(2 * SECOND)?;
    assert_eq!(
        cluster.read(FAR.follower, Read::whole(Key::list(id, TAG.id)))?.parts()[1],
        Reply::Integer(70)
    );
    Ok(())
}

#[test]
fn a_fill_that_races_with_a_capped_add_takes_all_of_its_changes() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, NEAR.follower, block((1..5).map(|n| link(id, TAG, n, add(n)))))?;
    let latencies = three_regions().latencies;
    cluster.world.set_latencies(HOME.leader, Latencies { read: SECOND, ..latencies });
    let reader = cluster.connect(HOME.follower);
    let miss = cluster.send_read(reader, Read::whole(Key::list(id, TAG.id)));
    cluster.keep_reply(miss);
    cluster.run_for(10 * MS)?;
    cluster.world.set_latencies(HOME.leader, latencies);
    save(&mut cluster, HOME.follower, link(id, TAG, 5, add_with(5, false, Some(2))))?;
    assert_eq!(cluster.clients.kept_replies[&miss], None, "the fill is still on its way");
    assert_eq!(cluster.reply(miss)?.parts()[1], Reply::Integer(2));
    Ok(())
}
