//! A tour of the client.

use std::time::Duration;

use liana_client::{Client, Error, Session, Start, each, item};

#[tokio::main]
async fn main() -> liana_client::Result<()> {
    // One for the process, from any follower's address. Its clones share the connections.
    let client = Client::connect(&std::env::args().nth(1).unwrap_or("127.0.0.1:7379".into())).await?;
    client.define("likes", Some("liked_by")).await?;
    let mut feed = client.changes(Start::Now).await?;

    let mut session = Session::new(); // one for each request
    let post = client.new_id().await?.result;
    let mut block = client.transaction(); // all of these take effect, or none does
    block.push(client.put_object(post, "post", "Hello"));
    block.push(client.add_link(7, "likes", post));
    block.commit(&mut session).await?;
    let cookie = session.to_string();

    // Later, on any server in any region, the user still sees their own writes.
    let mut session: Session = cookie.parse()?;
    let page = client.with_timeout(Duration::from_secs(2)); // all of its calls end by then
    let batch = (item::object(post), item::count(post, "liked_by"), item::link(7, "likes", post));
    let (body, likes, mine) = page.read(batch).session(&session).await?; // one round trip
    println!("{} {} {}", String::from_utf8_lossy(&body.unwrap().data), likes.count, mine.is_some());

    // A plan makes reads that depend on each other in one round trip.
    let liked = each(&item::range(7, "likes", 0, 10));
    let (posts, counts) = page.plan((liked.object(), liked.count("liked_by"))).session(&session).await?;
    assert!(posts[&post].is_some() && counts[&post].count == 1);

    // A write that is cut short gives its key, with which it is safe to repeat.
    let liked = match page.add_link(8, "likes", post).session(&mut session).await {
        Err(Error::Unknown { once, .. }) => {
            client.add_link(8, "likes", post).once(once).session(&mut session).await
        }
        outcome => outcome,
    };
    assert!(liked?.result);

    // The change feed tells of every write. Save feed.cursor() after dealing with a change.
    while feed.next().await?.id != post {}
    Ok(())
}
