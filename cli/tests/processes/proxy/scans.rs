//! A scan through the proxy does not depend on one follower.

use rustix::process::{Signal, kill_process};

use super::start;
use crate::harness::{Client, TestEnv};
use crate::scans::sorted;

#[test]
fn a_scan_goes_on_whichever_follower_dies() {
    let env = TestEnv::new();
    let (cluster, proxy) = start(&env);
    let mut clients = Vec::from_iter((0..8).map(|_| Client::connect(&proxy.address)));
    clients[0].write_all((0..300).map(|id| format!("OBJ.PUT {id} user x")));
    let scan_all = |clients: &mut [Client]| {
        for db in clients {
            let found = sorted::<(u64, u64, String)>(db, "OBJ.SCAN user ? COUNT 70");
            assert!(found.iter().map(|object| object.0).eq(0..300));
        }
    };
    scan_all(&mut clients);
    kill_process(cluster.pid("a-follower-2"), Signal::KILL).unwrap();
    scan_all(&mut clients);
}
