//! Readers that share one Rust client, to test its hedged reads. The client retries failed reads by itself,
//! so only successful reads are recorded.

use liana_client::{Config, Session, item};
use rand::Rng;
use tokio::task::JoinSet;

use super::client::Client;
use super::connection::Token;
use super::reader::choose_item;
use super::replies;
use super::resp::Value::{self, Array, Nil, Number, Text};
use crate::history::{Exchange, Freshness, Item, Operation, Purpose, Query, Read, Selection};

/// There are enough readers that some keep reading while others wait for a paused follower.
const READERS: usize = 16;
const LINKS: u64 = 10;

/// Runs the readers of one region until the load ends, and prints how many reads the client hedged.
pub async fn read(readers: [Client; READERS]) {
    let recorder = readers[0].recorder.clone();
    let follower = &recorder.followers[readers[0].home_follower];
    let region = &follower.region;
    let client = match connect(follower.client_address.as_deref().unwrap_or_default()).await {
        Ok(client) => client,
        Err(error) => return println!("the Rust client cannot start in {region}: {error:#}"),
    };
    let connection = recorder.unique();
    let tasks = readers.into_iter().map(|reader| keep_reading(reader, client.clone(), connection));
    JoinSet::from_iter(tasks).join_all().await;
    let counts = client.hedges();
    println!(
        "the Rust client in {region} read {} items, hedged {} and discarded {} as too old",
        counts.read, counts.hedged, counts.discarded
    );
}

async fn connect(address: &str) -> anyhow::Result<liana_client::Client> {
    let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let mut config = Config::new(address);
    if let Some(authority) = variable("LIANA_CA") {
        config = config.authority(std::fs::read(authority)?);
    }
    if let Some(password) = &liana_security::Credentials::from_environment()?.password {
        config = config.password(password);
    }
    Ok(liana_client::Client::connect(config).await?)
}

async fn keep_reading(mut reader: Client, client: liana_client::Client, connection: u64) {
    let recorder = reader.recorder.clone();
    while reader.pause_and_continue().await {
        let recent = reader.recent_writes.tokens.pick(&mut reader.rng);
        let (item, token) = match recent {
            Some((item, token)) if reader.rng.random_ratio(1, 50) => (item, Some(token)),
            _ => (choose_item(&mut reader), None),
        };
        let id = recorder.unique();
        let sent = recorder.clock.now();
        let Ok((query, reply)) = read_item(&client, item, token.as_ref()).await else { continue };
        let read = Read { queries: vec![query], freshness: Freshness::Any };
        let answers = replies::answers(&read, Ok(reply));
        recorder.operations().push_back(Operation {
            id,
            connection,
            follower: format!("a Rust client in {}", recorder.followers[reader.home_follower].region),
            purpose: Purpose::Hedged,
            sent,
            answered: recorder.clock.now(),
            session: token.map(|token| token.writes),
            tickets: 0,
            exchange: Exchange::Read(read, answers),
        });
    }
}

/// Returns the query that was sent, and the answer converted back to RESP so that the usual parser can check
/// it.
async fn read_item(
    client: &liana_client::Client,
    item: Item,
    token: Option<&Token>,
) -> liana_client::Result<(Query, Value)> {
    let session: Session = token.map_or("", |token| &token.text).parse()?;
    let text = |bytes: &[u8]| Text(String::from_utf8_lossy(bytes).into());
    match item {
        Item::Object(id) => {
            let object = client.read(item::object(id)).session(&session).await?;
            let reply =
                object.map_or(Nil, |it| Array(vec![Number(it.version), Text(it.kind), text(&it.data)]));
            Ok((Query::whole(item), reply))
        }
        Item::List(id1, kind) => {
            let page = client.read(item::range(id1, kind.name(), 0, LINKS)).session(&session).await?;
            let links = page
                .links
                .iter()
                .map(|link| Array(vec![Number(link.id2), Number(link.time), text(&link.data)]));
            let reply = Array(vec![Number(page.version), Number(page.count), Array(links.collect())]);
            Ok((Query { item, selection: Selection::Range { offset: 0, limit: LINKS } }, reply))
        }
    }
}
