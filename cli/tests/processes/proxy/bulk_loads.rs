//! One follower has a bulk load, and the other is cut off with a cache from before it.

use super::{ids_of, start};
use crate::harness::TestEnv;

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
    cluster.fault("isolate a-follower-2");
    std::fs::write(env.path("likes.csv"), format!("id1,id2\n{cut_off},{reached}\n")).unwrap();
    env.run(&format!("import --bulk --links likes --inverse liked_by likes.csv --connect {}", env.address()));
    assert_eq!(counts(), [1, 1]);
}
