//! Wall clocks that are wrong, and that jump.

use crate::harness::{DevCluster, TestEnv, shift_clock};

const YEAR: i64 = 365 * 24 * 3600;

#[test]
fn versions_rise_and_sessions_retries_and_failover_work_whatever_the_clocks_say() {
    let env = TestEnv::with_fault_injection();
    let regions = ["a", "b", "c"];
    let dev = DevCluster::start(&env, &regions, 10, "--followers 1");
    let mut dbs = regions.map(|region| dev.client(region));
    let (post, mut newest, _) = dbs[0].write("OBJ.ADD post 0");
    let first_try = dbs[1].write("OBJ.ADD post once ONCE key");

    let offsets = [600, -600, YEAR, 0, -20 * YEAR, 3, -3600];
    for round in 0..2 * offsets.len() {
        for (number, node) in dev.cluster.nodes.iter().enumerate() {
            shift_clock(&dev.data_folder(&node.name), offsets[(round + number) % offsets.len()]);
        }
        if round == offsets.len() {
            dev.fault("kill a-leader-1");
        }
        let (_, version, token) =
            dbs[round % 3].write_with_retries(&format!("OBJ.UPDATE {post} {round} ONCE {round}"));
        assert!(version > newest);
        newest = version;
        let written = round.to_string();
        assert_eq!(dbs[(round + 1) % 3].data(format!("{post} SESSION {token}")).unwrap(), written);
        assert_eq!(dbs[(round + 2) % 3].data(format!("{post} FRESH")).unwrap(), written);
        for db in &mut dbs {
            db.await_data(post, &written);
        }

        let retry = dbs[1].write_with_retries("OBJ.ADD post once ONCE key");
        assert_eq!(
            (retry.0, retry.1),
            (first_try.0, first_try.1),
            "a clock jump made the shard forget a ONCE key"
        );
    }

    // This shows that the clocks really were shifted, since a link's default time is its primary's clock.
    shift_clock(&dev.data_folder("b-leader-1"), YEAR);
    shift_clock(&dev.data_folder("c-leader-1"), YEAR);
    dbs[1].call::<()>("LINK.DEFINE likes");
    dbs[1].write_with_retries(&format!("LINK.ADD {post} likes 1"));
    let (_, _, links): crate::harness::List = dbs[1].call(&format!("LINK.RANGE {post} likes 0 1"));
    assert!(links[0].1 as i64 / 1000 > std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + YEAR / 2);
}
