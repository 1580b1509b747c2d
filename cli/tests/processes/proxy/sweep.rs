//! While the proxy gathers, it serves its clients in batches.

use std::io::{BufRead, Write};
use std::net::Shutdown;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::{Proxy, lines_until_closed, start};
use crate::harness::{Client, TestEnv, eventually};

type Object = Option<(u64, String, String)>;

/// Enough for a connection to have been swept for many ticks.
const READS: usize = 70;

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Loads the proxy, and calls `act` once it gathers. Returns when the gathering has ended.
fn while_gathering<T>(proxy: &Proxy, connect: impl Fn() -> Client + Sync, act: impl FnOnce() -> T) -> T {
    let is_over = AtomicBool::new(false);
    let is_gathering = || proxy.metric("gathering{thread=\"0\"}") == 1;
    let result = std::thread::scope(|scope| {
        let _stop = SetOnDrop(&is_over);
        for _ in 0..20 {
            scope.spawn(|| {
                let mut client = connect();
                // These reads take long anyway, so gathering does not lower their rate.
                while !is_over.load(Relaxed) {
                    client.pipeline::<Object>((0..200).map(|_| "OBJ.GET 1 FRESH".to_string()));
                }
            });
        }
        eventually("the proxy gathers", is_gathering);
        act()
    });
    eventually("gathering ends with the load", || !is_gathering());
    result
}

/// Each of three connections that have only read does something that needs its task again.
pub fn readers_may_write_or_take_large_replies_or_outlast_the_gathering(
    proxy: &Proxy,
    connect: impl Fn() -> Client + Sync,
) {
    let large = "x".repeat(1_000_000);
    let mut writer = connect();
    writer.write(&format!("OBJ.PUT 2 post {large}"));
    writer.call::<Object>("OBJ.GET 2");
    let mut idle = while_gathering(proxy, &connect, || {
        let [mut writer, mut greedy, idle] = [(); 3].map(|()| {
            let mut client = connect();
            (0..READS).for_each(|_| assert_eq!(client.data(4), None));
            client
        });
        writer.write("OBJ.PUT 3 post new");
        assert_eq!(writer.data(3), Some("new".into()));
        let replies = greedy.pipeline::<Object>((0..12).map(|_| "OBJ.GET 2".to_string()));
        assert_eq!(replies.into_iter().flatten().filter(|it| it.2 == large).count(), 12);
        idle
    });
    assert_eq!(idle.data("3 FRESH"), Some("new".into()));
}

#[test]
fn swept_readers_may_write_or_take_large_replies_or_outlast_the_gathering() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    readers_may_write_or_take_large_replies_or_outlast_the_gathering(&proxy, || proxy.client());
}

#[test]
fn a_swept_client_whose_input_ends_with_its_last_command_is_answered_and_closed() {
    let env = TestEnv::new();
    let (_cluster, proxy) = start(&env);
    while_gathering(
        &proxy,
        || proxy.client(),
        || {
            for reads in [1, READS] {
                let mut client = proxy.send("");
                for _ in 0..reads {
                    client.get_mut().write_all(b"OBJ.GET 4\n").unwrap();
                    assert_eq!((&mut client).lines().next().unwrap().unwrap(), "$-1");
                }
                client.get_mut().write_all(b"OBJ.GET 4\nPING\n").unwrap();
                client.get_mut().shutdown(Shutdown::Write).unwrap();
                assert_eq!(lines_until_closed(client), ["$-1", "+PONG"]);
            }
        },
    );
}
