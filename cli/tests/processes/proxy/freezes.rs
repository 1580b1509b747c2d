//! Writes that wait in a proxy, or in front of it, for longer than their `ONCE` keys can spare.

use std::io::{BufRead, Write};

use rustix::process::{Signal, kill_process};

use super::{lines_until_closed, start};
use crate::harness::{TestEnv, eventually, pretend_suspend};

#[test]
fn a_proxy_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend() {
    let env = TestEnv::with_fault_injection();
    let (cluster, proxy) = start(&env);
    let (mut open, mut reader) = (proxy.send("PING\r\n"), proxy.client());
    open.read_line(&mut String::new()).unwrap();
    reader.write_with_retries("OBJ.PUT 1 post new");

    kill_process(proxy.process.pid(), Signal::STOP).unwrap();
    let status = format!("/proc/{}/status", proxy.process.pid().as_raw_pid());
    eventually("the proxy stops", || std::fs::read_to_string(&status).unwrap().contains("T (stopped)"));
    let write = "OBJ.PUT 1 post late ONCE key\r\nQUIT\r\n";
    open.get_mut().write_all(write.as_bytes()).unwrap();
    let in_backlog = proxy.send(write);
    let behind_lease = proxy.send(&format!("CLIENT LEASE\r\n{write}"));
    pretend_suspend(&env.path("proxy"), 600);
    kill_process(proxy.process.pid(), Signal::CONT).unwrap();

    assert_eq!([open, in_backlog].map(lines_until_closed).concat(), [""; 0]);
    assert_eq!(lines_until_closed(behind_lease), ["+OK"]);
    assert_eq!(cluster.client("a").data("1 FRESH").as_deref(), Some("new"));
    eventually("a connection that only reads is still served", || {
        reader.try_call::<redis::Value>("OBJ.GET 1").is_ok()
    });
    eventually("a new connection may write", || {
        proxy.client().try_call::<redis::Value>("OBJ.PUT 2 post prompt").is_ok()
    });
    reader.call::<()>("CLIENT LEASE");
    reader.write_with_retries("OBJ.PUT 3 post leased");
}

/// The steps of the clock are too short to count as a freeze of the proxy.
#[test]
fn a_proxy_makes_no_keyed_write_that_has_waited_for_its_client_to_send_the_rest() {
    let env = TestEnv::with_fault_injection();
    let (cluster, proxy) = start(&env);
    let (mut slow, mut idle) = (proxy.send("PING\r\nOBJ.PUT 1 post la"), proxy.send("PING\r\n"));
    for connection in [&mut slow, &mut idle] {
        connection.read_line(&mut String::new()).unwrap();
    }

    for seconds in (10..=60).step_by(10) {
        pretend_suspend(&env.path("proxy"), seconds);
        proxy.client().write_with_retries("OBJ.PUT 1 post new");
    }
    slow.get_mut().write_all(b"te ONCE key\r\nQUIT\r\n").unwrap();
    idle.get_mut().write_all(b"OBJ.PUT 3 post prompt ONCE key\r\nQUIT\r\n").unwrap();

    assert_eq!(lines_until_closed(slow), [""; 0]);
    assert_eq!(lines_until_closed(idle).last().unwrap(), "+OK");
    assert_eq!(cluster.client("a").data("1 FRESH").as_deref(), Some("new"));
}
