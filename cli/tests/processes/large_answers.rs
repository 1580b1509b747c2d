//! Answers that arrive in pages take bounded memory, however many of them are asked for at once.

use std::io::Write;
use std::net::TcpStream;

use crate::harness::{DevCluster, List, TestEnv, eventually, peak_mebibytes};

#[test]
fn a_follower_keeps_few_of_the_first_pages_of_thousands_of_large_answers() {
    let env = TestEnv::new();
    let flags = "--survive nothing --followers 1 --threads 2 --leader-memory 256MiB --follower-memory 64MiB";
    let dev = DevCluster::start(&env, &["a"], 0, flags);
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE large");
    db.write_all((0..200).map(|id2| format!("LINK.ADD 5 large {id2} DATA {}", "x".repeat(10_000))));

    let address = dev.node("a-follower-1").client.clone().unwrap();
    let crawl = |first: u64| {
        let mut socket = TcpStream::connect(&address).unwrap();
        // A connection whose misses have been small may have many at once. A repeated lookup would be a hit.
        let lookups: String = (first..first + 40).map(|id2| format!("LINK.GET 5 large {id2}\r\n")).collect();
        socket.write_all(lookups.as_bytes()).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        socket.write_all(("LINK.RANGE 5 large 0 200\r\n".repeat(1000) + "QUIT\r\n").as_bytes()).unwrap();
        _ = std::io::copy(&mut socket, &mut std::io::sink());
    };
    std::thread::scope(|scope| (1..=8).for_each(|n| _ = scope.spawn(move || crawl(1000 * n))));

    eventually("a large answer is complete", || {
        db.try_call::<List>("LINK.RANGE 5 large 0 200").is_ok_and(|list| list.2.len() == 200)
    });
    let peak = peak_mebibytes(dev.pid("a-follower-1"));
    assert!(peak < 450, "{peak} MiB");
}
