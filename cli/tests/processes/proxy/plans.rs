//! The proxy runs a plan as one `READ` for each round. [`crate::plans`] has what is the same at a follower.

use redis::Value;

use super::{Proxy, ids_of, start};
use crate::harness::{Client, TestEnv, eventually};

#[test]
fn a_round_that_is_longer_than_a_follower_takes_is_divided() {
    let env = TestEnv::new();
    let _server = env.serve("--threads 1 --max-request 4KiB");
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((1..=900).map(|id| format!("LINK.ADD 5000 likes {id} TIME {}", id % 7)));
    let proxy = Proxy::start(&env, "", &[]);
    let (client, plan) =
        (&mut proxy.client(), "PLAN RANGE 5000 likes 0 1000 LINK 5000 likes @1 TIMEOUT 60000");
    // The proxy learns the limit only from the first plan.
    for _ in 0..2 {
        let (all, found): (Value, Value) = client.call(plan);
        assert_eq!(all, found);
    }
    assert_eq!(proxy.metric("retries_total"), 0);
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

#[test]
fn a_plan_waits_only_once_for_a_follower_that_is_cut_off_from_the_leaders() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let client = &mut proxy.client();
    let ids = Vec::from_iter(ids_of(&cluster, "a-follower-2").take(11));
    client.write_all(ids.windows(2).map(|pair| format!("LINK.ADD {} likes {}", pair[0], pair[1])));
    let later_rounds = String::from_iter((1..10).map(|step| format!(" RANGE @{step} likes 0 1")));
    // No `FRESH` read is hedged, or answered from the cache.
    let plan = format!("PLAN RANGE {} likes 0 1{later_rounds} FRESH", ids[0]);
    let before: Value = client.call(&plan);
    cluster.fault("isolate a-follower-2");
    assert_eq!(client.try_call::<Value>(&plan), Ok(before));
}
