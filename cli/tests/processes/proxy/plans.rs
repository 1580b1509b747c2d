//! The proxy runs a plan as one `READ` for each round.

use redis::Value;

use super::{ids_of, lines_until_closed, start};
use crate::harness::{Client, TestEnv, eventually};

fn array(values: impl IntoIterator<Item = Value>) -> Value {
    Value::Array(values.into_iter().collect())
}

/// What a step with a ref in its id must answer, found by asking the command for each id.
fn for_each(client: &mut Client, ids: &[u64], command: impl Fn(u64) -> String) -> Value {
    array(ids.iter().map(|&id| array([Value::Int(id as i64), client.call(&command(id))])))
}

#[test]
fn a_plan_answers_as_its_reads_do() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let client = &mut proxy.client();
    // The proxy does not know this type yet, so the first plans go another way than the last.
    client.call::<()>("LINK.DEFINE feed");
    client.write_all((10..15).map(|post| format!("LINK.ADD 7 feed {post} TIME {post} DATA d{post}")));
    client.write_all((11..15).map(|post| format!("OBJ.PUT {post} post text-{post}")));
    let likes = [(42, 11, 5), (42, 13, 2), (43, 13, 9), (44, 14, 7), (42, 99, 1)];
    client.write_all(likes.map(|(user, post, time)| format!("LINK.ADD {user} likes {post} TIME {time}")));
    let posts = [14, 13, 12, 11, 10];
    let expected = array([
        client.call("LINK.RANGE 7 feed 0 10"),
        for_each(client, &posts, |id| format!("OBJ.GET {id}")),
        client.call("LINK.GET 42 likes 10 11 12 13 14"),
        for_each(client, &posts[1..3], |id| format!("LINK.TIMERANGE {id} liked_by 8 1 5")),
        for_each(client, &[42], |id| format!("LINK.COUNT {id} likes")),
        client.call("LINK.RANGE 42 likes 0 0"),
        Value::Nil,
        for_each(client, &[43, 44], |id| format!("LINK.PAGE {id} likes 9 14 1")),
    ]);
    let plan = "PLAN RANGE 7 feed 0 10 OBJ @1 LINK 42 likes @1 TIMERANGE @1:1:2 liked_by 8 1 5 COUNT @4 likes \
                LINK 42 likes @1:9:1 QUIET MERGE @1 liked_by 99 0 2 PAGE @7 likes 9 14 1";
    for options in ["", "FRESH", "UPTO 1 MAXAGE 10 PRIORITY 3"] {
        assert_eq!(client.call::<Value>(&format!("{plan} {options}")), expected);
    }
    let plan = "PLAN QUIET RANGE 42 likes 0 9 MERGE @1 liked_by 99 0 3";
    type Merged = (u64, u64, u64, u64, String);
    let (_, merged): ((), Vec<Merged>) = client.call(plan);
    assert_eq!(
        Vec::from_iter(merged.iter().map(|it| (it.0, it.2, it.3))),
        [(13, 43, 9), (11, 42, 5), (13, 42, 2)]
    );
}

#[test]
fn a_bad_plan_fails_whole_and_replies_keep_their_order() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    // The step with the undefined type would read nothing.
    let commands = "PLAN RANGE 1 likes 0 1 COUNT @1 nosuch\nPLAN OBJ @1\nPLAN OBJ 1 SESSION junk\nPLAN OBJ 1\nECHO end\nQUIT\n";
    let lines = lines_until_closed(proxy.send(commands));
    assert!(
        lines[..3].iter().all(|line| line.starts_with("-ERR")) && lines[0].contains("nosuch"),
        "{lines:?}"
    );
    assert_eq!(lines[3..], ["*1", "$-1", "$3", "end", "+OK"]);
    assert_eq!(
        lines_until_closed(proxy.send("HELLO 3\nPLAN OBJ 1 QUIET OBJ 1\nQUIT\n")).rchunks(4).next().unwrap(),
        ["*2", "_", "_", "+OK"]
    );
}

#[test]
fn a_plan_sees_the_writes_that_are_pipelined_before_it_in_every_round() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let page = |id| {
        format!(
            "OBJ.PUT {id} post new-{id}\nLINK.ADD 1 likes {id} TIME {id}\nPLAN RANGE 1 likes 0 500 OBJ @1\n"
        )
    };
    let lines = lines_until_closed(proxy.send(&(String::from_iter((100..150).map(page)) + "QUIT\n")));
    for id in 100..150 {
        let shown = lines.iter().filter(|line| **line == format!("new-{id}")).count();
        assert!(shown >= 150 - id, "{id} was shown {shown} times");
    }
}

#[test]
fn a_plan_may_read_more_of_one_id_and_more_in_all_than_a_read_may() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    let client = &mut proxy.client();
    client.write_all((1..=1000).map(|id| format!("LINK.ADD 5000 likes {id} TIME {}", id % 7)));
    let plan = "PLAN RANGE 5000 likes 0 1000 LINK 5000 likes @1 LINK 5000 likes @1 COUNT @1 liked_by OBJ @1";
    let (all, first, second, counts, objects): (Value, Value, Value, Vec<Value>, Vec<Value>) =
        client.call(plan);
    assert_eq!((&first, &second, counts.len(), objects.len()), (&all, &all, 1000, 1000));
}

#[test]
fn a_plan_outlives_a_follower() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let client = &mut proxy.client();
    let ids = ["a-follower-1", "a-follower-2"].map(|name| ids_of(&cluster, name).next().unwrap());
    client.write_all([(0, 1), (1, 0)].map(|(from, to)| format!("LINK.ADD {} likes {}", ids[from], ids[to])));
    let plan =
        format!("PLAN RANGE {} likes 0 1 RANGE @1 likes 0 1 RANGE @2 likes 0 1 COUNT @3 likes", ids[0]);
    let before: Value = client.call(&plan);
    cluster.fault("pause a-follower-2");
    assert_eq!(client.call::<Value>(&plan), before);
    eventually("a round went to another follower", || {
        proxy.metric("hedges_total") + proxy.metric("retries_total") > 0
    });
    cluster.fault("kill a-follower-2");
    assert_eq!(client.call::<Value>(&plan), before);
}
