"""In Rust, `feed.next()` in a `select!` beside a busy branch holds up the same client's writes for seconds,
while the feed is quiet.

Trigger: no fault, 255 shards, and 500 events a second on the other branch. CONTROL=1 keeps the future
across those events.
"""

import json

from client_programs import CONTROL, output, rust, start
from harness import PORT, verdict

program = rust(
    "feedselect",
    """
use liana_client::{Client, Start};
use std::time::{Duration, Instant};
#[tokio::main(worker_threads = 2)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (period, keeps_future) = (Duration::from_micros(args[2].parse().unwrap()), args[3] == "keep");
    let client = Client::connect(&args[1]).await.unwrap();
    let mut feed = client.changes(Start::Now).await.unwrap();
    let (sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || while sender.send(()).is_ok() { std::thread::sleep(period) });
    tokio::spawn(async move {
        loop {
            let mut next = std::pin::pin!(feed.next());
            loop {
                tokio::select! {
                    _ = &mut next => break,
                    _ = events.recv() => if !keeps_future { break },
                }
            }
        }
    });
    let mut results = Vec::new();
    for id in 1..=8 {
        tokio::time::sleep(Duration::from_millis(2000 + 500 * id)).await;
        let sent = Instant::now();
        let outcome = client.put_object(id, "t", "x").await
            .map_or_else(|error| error.to_string(), |_| "ok".into());
        results.push(format!("[{}, {outcome:?}]", sent.elapsed().as_millis()));
    }
    println!("[{}]", results.join(","));
}
""",
)
start("--shards", 255, "--followers", 1, "--survive", "nothing", regions="a")
writes = json.loads(output(program, f"127.0.0.1:{PORT}", 2000, "keep" if CONTROL else "drop"))
verdict(
    max(writes)[0] > 1000,
    f"the writes took {[ms for ms, _ in writes]} ms, and ended {set(it for _, it in writes)}",
)
