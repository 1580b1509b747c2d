//! Followers that stop running for a while, with commands waiting in their sockets.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use liana_client::{Client, Config};

use crate::harness::{
    DevCluster, TestEnv, editing_proxy, eventually, pretend_suspend, read_until_closed, stall_before_reading,
};

const FROZEN: &str = "a-follower-1";

#[test]
fn maxage_counts_from_a_reads_arrival_although_its_thread_was_stopped_in_mid_iteration() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 2 --threads 1");
    let mut writer = dev.client_of("a-follower-2");
    dev.client_of(FROZEN).write_with_retries("OBJ.PUT 1 post old");
    dev.client_of(FROZEN).await_data(1, "old");
    let mut reader = TcpStream::connect(dev.node(FROZEN).client.as_ref().unwrap()).unwrap();

    stall_before_reading(&dev.data_folder(FROZEN), &reader.try_clone().unwrap(), || {
        writer.write_with_retries("OBJ.PUT 1 post new");
        std::thread::sleep(Duration::from_millis(1100));
        reader.write_all(b"OBJ.GET 1 MAXAGE 1000\r\nQUIT\r\n").unwrap();
    });

    let replies = read_until_closed(reader);
    assert!(replies.contains("\r\nnew\r\n") || replies.contains("\r\n-"), "{replies}");
}

#[test]
fn a_follower_makes_no_write_that_has_waited_in_a_socket_or_a_backlog_through_a_long_suspend() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 2");
    let address = dev.node(FROZEN).client.as_ref().unwrap();
    let send =
        |mut socket: TcpStream, text: &str| socket.write_all(text.as_bytes()).map(|()| socket).unwrap();
    let connect = |address: &str, text: &str| send(TcpStream::connect(address).unwrap(), text);
    let open = connect(address, "PING\r\n");
    BufReader::new(&open).read_line(&mut String::new()).unwrap();
    let mut reader = dev.client_of(FROZEN);
    reader.call::<()>("PING");

    dev.fault(&format!("pause {FROZEN}"));
    let write = "OBJ.PUT 1 post late ONCE key\r\nQUIT\r\n";
    let (open, in_backlog) = (send(open, write), connect(address, write));
    let request = "DELETE /v1/objects/1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
    let over_http = connect(&dev.node(FROZEN).http, request);
    pretend_suspend(&dev.data_folder(FROZEN), 600);
    dev.fault(&format!("resume {FROZEN}"));

    assert_eq!([open, in_backlog].map(read_until_closed), ["", ""]);
    let response = read_until_closed(over_http);
    assert!(response.is_empty() || response.starts_with("HTTP/1.1 504"), "{response}");
    eventually("the follower serves again", || {
        dev.client_of(FROZEN)
            .try_call("OBJ.GET 1 FRESH")
            .is_ok_and(|found: redis::Value| found == redis::Value::Nil)
    });
    eventually("a connection that only reads is still served", || {
        reader.try_call::<redis::Value>("OBJ.GET 1").is_ok()
    });
}

#[test]
fn a_follower_answers_the_reads_of_connections_that_it_accepts_on_waking_from_a_long_suspend() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 2");
    dev.fault(&format!("pause {FROZEN}"));
    let mut reader = TcpStream::connect(dev.node(FROZEN).client.as_ref().unwrap()).unwrap();
    reader.write_all(b"OBJ.GET 1\r\nQUIT\r\n").unwrap();
    pretend_suspend(&dev.data_folder(FROZEN), 600);
    dev.fault(&format!("resume {FROZEN}"));

    // The read may be refused, since the follower has lost its streams.
    let replies = read_until_closed(reader);
    assert!(replies.ends_with("\r\n+OK\r\n"), "{replies:?}");
}

#[test]
fn a_follower_answers_the_write_of_a_connection_that_is_opened_just_after_a_long_suspend() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 1");
    let ask = |command: &str| {
        let mut socket = TcpStream::connect(dev.node(FROZEN).client.as_ref().unwrap()).unwrap();
        socket.write_all(format!("{command}\r\nQUIT\r\n").as_bytes()).unwrap();
        read_until_closed(socket)
    };
    dev.fault(&format!("pause {FROZEN}"));
    pretend_suspend(&dev.data_folder(FROZEN), 600);
    dev.fault(&format!("resume {FROZEN}"));

    // By the second answer, the follower has noticed the suspend, and has emptied its backlog since.
    (0..2).for_each(|_| assert_eq!(ask("PING"), "+PONG\r\n+OK\r\n"));
    let replies = ask("OBJ.PUT 1 post new");
    assert!(replies.ends_with("\r\n+OK\r\n"), "{replies:?}");
}

#[test]
fn a_follower_answers_the_write_of_an_old_connection_that_has_renewed_its_lease_since_a_long_suspend() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 1");
    let mut pooled = dev.client_of(FROZEN);
    pooled.call::<()>("PING");
    dev.fault(&format!("pause {FROZEN}"));
    pretend_suspend(&dev.data_folder(FROZEN), 600);
    dev.fault(&format!("resume {FROZEN}"));
    eventually("a new connection may write", || {
        dev.client_of(FROZEN).try_call::<redis::Value>("OBJ.PUT 1 post first").is_ok()
    });

    pooled.call::<()>("CLIENT LEASE");
    pooled.write_with_retries("OBJ.PUT 1 post second");
}

/// The steps of the clock are too short to count as a freeze of the follower.
#[test]
fn a_follower_makes_no_keyed_write_that_has_waited_for_its_client_to_read_or_to_send_the_rest() {
    const READS: usize = 100;
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 1");
    let mut other = dev.client_of(FROZEN);
    other.write_with_retries(&format!("OBJ.PUT 2 post {}", "x".repeat(500_000)));
    other.data("2");
    let node = dev.node(FROZEN);
    let connect = |address: &str, text: &str| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(text.as_bytes()).unwrap();
        socket.peek(&mut [0]).map(|_| socket).unwrap()
    };
    let address = node.client.as_ref().unwrap();
    let deaf =
        connect(address, &("OBJ.GET 2\r\n".repeat(READS) + "OBJ.PUT 1 post late ONCE key\r\nQUIT\r\n"));
    let mut slow = connect(address, "PING\r\nOBJ.PUT 1 post la");
    let mut idle = connect(address, "PING\r\n");
    let request = |line: &str| format!("{line} HTTP/1.1\r\nHost: localhost\r\n\r\n");
    let requests = request("GET /v1/objects/2").repeat(READS) + &request("DELETE /v1/objects/1?once=key");
    let over_http = connect(&node.http, &requests);

    for seconds in (10..=60).step_by(10) {
        pretend_suspend(&dev.data_folder(FROZEN), seconds);
        other.write_with_retries("OBJ.PUT 1 post new");
    }
    slow.write_all(b"te ONCE key\r\nQUIT\r\n").unwrap();
    idle.write_all(b"OBJ.PUT 3 post prompt ONCE key\r\nQUIT\r\n").unwrap();

    assert_eq!(read_until_closed(slow), "+PONG\r\n");
    assert!(read_until_closed(deaf).ends_with("xxx\r\n"));
    assert!(!read_until_closed(over_http).contains("\"token\""));
    assert!(read_until_closed(idle).ends_with("+OK\r\n"));
    assert_eq!(other.data("1 FRESH").as_deref(), Some("new"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_makes_no_write_of_the_rust_client_that_a_proxy_has_held() -> liana_client::Result<()> {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --threads 1");
    let (report_hold, mut holds) = tokio::sync::mpsc::unbounded_channel();
    let mut held = String::new();
    let delay_put = move |commands: String| {
        if commands.contains("OBJ.PUT") {
            report_hold.send(()).unwrap();
            return std::mem::replace(&mut held, commands);
        }
        // The connection for reads has neither of these commands.
        let follows_put = commands.contains("OBJ.UPDATE") || commands.contains("LEASE");
        if follows_put { std::mem::take(&mut held) + &commands } else { commands }
    };
    let proxy = editing_proxy(dev.node(FROZEN).client.clone().unwrap(), delay_put, |replies| replies);
    let client = Client::connect(Config::new(&proxy).retry_for(Duration::from_secs(60))).await?;
    tokio::select! {
        written = client.put_object(1, "post", "late").into_future() => panic!("{written:?}"),
        _ = holds.recv() => {}
    }

    let mut other = dev.client_of(FROZEN);
    for seconds in (10..=60).step_by(10) {
        pretend_suspend(&dev.data_folder(FROZEN), seconds);
        other.write_with_retries("OBJ.PUT 2 post new");
    }
    assert!(!client.update_object(1, "found").await?.result);
    Ok(())
}
