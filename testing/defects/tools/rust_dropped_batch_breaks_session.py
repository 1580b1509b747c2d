"""In Rust, a batch whose future is dropped, as by `tokio::time::timeout`, can leave its session unusable:
every later call is `Invalid`.

Trigger: no fault. Batches of 1,000 writes under timeouts near their own duration. CONTROL=1 gives the
same limits to `with_timeout`.
"""

from client_programs import CONTROL, output, rust, start
from harness import PORT, verdict

program = rust(
    "dropbatch",
    """
use liana_client::{Client, Session, item};
use std::time::Instant;
#[tokio::main(worker_threads = 2)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let client = Client::connect(&args[1]).await.unwrap();
    let mut limit = std::time::Duration::from_millis(20);
    for round in 1..=300 {
        let mut session = Session::new();
        client.put_object(1, "t", "mine").session(&mut session).await.unwrap();
        let handle = if args[2] == "drop" { client.clone() } else { client.with_timeout(limit) };
        let mut batch = handle.batch();
        (2..1002).for_each(|id| batch.push(handle.put_object(id, "t", "x")));
        let began = Instant::now();
        if args[2] == "drop" { _ = tokio::time::timeout(limit, batch.send(&mut session)).await }
        else { _ = batch.send(&mut session).await }
        limit = limit.mul_f64(if began.elapsed() >= limit { 1.05 } else { 0.95 });
        if let Err(error) = client.read(item::object(1)).session(&session).await {
            let write = client.put_object(1, "t", "again").session(&mut session).await;
            return println!("after batch {round} the token has {} characters; \\
                a read gets '{error}', and a write {write:?}", session.as_str().len());
        }
        tokio::time::sleep(limit).await;
    }
    println!("fine after 300 batches");
}
""",
)
start("--followers", 1, "--survive", "nothing", regions="a")
got = output(program, f"127.0.0.1:{PORT}", "deadline" if CONTROL else "drop")
verdict(not got.startswith("fine"), got)
