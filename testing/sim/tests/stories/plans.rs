//! Plans. Their replies are checked round by round, as all replies are, so these stories mostly stage the races.

use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key};
use liana_sim::clients::{Options, Plan, ReadQuery, Ref, Step, TAG};
use liana_sim::world::Setup;
use liana_sim::{Checked, Cluster, MS, SECOND};

use crate::fixtures::*;

pub fn plan(steps: impl IntoIterator<Item = Step>) -> Plan {
    Plan { steps: steps.into_iter().collect(), options: Options::default() }
}

pub fn tag(id1: Id, id2: Id) -> Operation {
    Operation::Link { id1, kind: TAG, id2, edit: LinkEdit::Add { time: Some(id2), data: "".into() } }
}

pub fn tags(id: Id) -> Key {
    Key::list(id, TAG.id)
}

pub fn range(offset: u64, limit: u64) -> ReadQuery {
    ReadQuery::Range { offset, limit }
}

fn send_write(cluster: &mut Cluster, client: u64, operation: Operation) {
    let write = cluster.model.registry.register(operation, false).expect("the write is new");
    cluster.send_write(client, write, None);
}

/// A cluster in which the id's list has the ids from 1 to 1,300, which is more than a cache holds of one list.
fn with_long_list(setup: Setup) -> Checked<(Cluster, Id)> {
    let (mut cluster, id) = start_cluster(setup)?;
    let writer = cluster.connect(HOME.follower);
    (1..=1300).for_each(|id2| send_write(&mut cluster, writer, tag(id, id2)));
    assert!(cluster.run_until(10 * SECOND, |cluster| cluster.clients.is_idle())?);
    Ok((cluster, id))
}

#[test]
fn every_round_of_a_plan_sees_the_writes_that_are_pipelined_before_it() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    let page = plan([
        Step::Plain(tags(id), range(0, 9)),
        Step::ForEach(Ref::to(0), Key::object(0), ReadQuery::Object),
    ]);
    let client = cluster.connect(FAR.follower);
    for (post, data) in [(7, "first"), (7, "second"), (8, "third")] {
        send_write(&mut cluster, client, put(post, data));
        if data != "second" {
            send_write(&mut cluster, client, tag(id, post));
        }
        let command_id = cluster.send_plan(client, page.clone());
        let reply = cluster.reply(command_id)?;
        assert_eq!(data_or_error(reply.parts()[1].parts()[0].parts()[1].clone()), data);
    }
    Ok(())
}

#[test]
fn a_round_shows_one_version_of_a_list_whose_count_is_cached_and_whose_end_is_not() -> Checked {
    let (mut cluster, id) = with_long_list(three_regions())?;
    let [writer, reader] = [HOME.follower; 2].map(|follower| cluster.connect(follower));
    let reads =
        [(tags(id), ReadQuery::Count), (Key::object(id), ReadQuery::Object), (tags(id), range(1290, 1))];
    for id2 in 2000..2300 {
        send_write(&mut cluster, writer, tag(id, id2));
        cluster.send_plan(reader, plan(reads.clone().map(|(key, query)| Step::Plain(key, query))));
        cluster.run_for(MS / 2)?;
    }
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.clients.is_idle())?);
    assert_eq!(cluster.clients.counts.failed, 0);
    Ok(())
}

#[test]
fn wide_plans_take_several_turns_while_their_lists_change_with_or_without_tickets() -> Checked {
    let (mut cluster, id) = with_long_list(three_regions())?;
    let [writer, plain, with_tickets] = [HOME.follower; 3].map(|follower| cluster.connect(follower));
    cluster.clients.enable_tickets(with_tickets, &mut cluster.world);
    let each = |query| Step::ForEach(Ref::to(0), tags(0), query);
    let page = ReadQuery::Page { time: 9999, id2: 0, limit: 5 };
    let steps = [Step::Plain(tags(id), range(300, 1000)), each(ReadQuery::Count), each(page), Step::Merge(2)];
    for round in 0..12 {
        (1..20).for_each(|id1| send_write(&mut cluster, writer, tag(50 * id1, 2000 + round)));
        [plain, with_tickets]
            .into_iter()
            .for_each(|client| _ = cluster.send_plan(client, plan(steps.clone())));
        cluster.run_for(30 * MS)?;
    }
    assert!(cluster.run_until(5 * SECOND, |cluster| cluster.clients.is_idle())?);
    assert!(cluster.clients.counts.failed == 0 && cluster.clients.counts.items_read >= 24 * 2001);
    Ok(())
}

#[test]
fn a_round_may_ask_a_leader_for_more_of_one_list_than_a_read_may() -> Checked {
    let (mut cluster, id) = with_long_list(three_regions())?;
    let lookup = Step::LinksTo(tags(id), Ref::to(0));
    let client = cluster.connect(HOME.follower);
    let command_id =
        cluster.send_plan(client, plan([Step::Plain(tags(id), range(300, 1000)), lookup.clone(), lookup]));
    assert!(cluster.reply(command_id)?.parts().iter().all(|step| step.parts()[2].parts().len() == 1000));
    Ok(())
}
