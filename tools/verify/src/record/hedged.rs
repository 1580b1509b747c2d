//! Readers that share one Rust client, which hedges. Only its answers are recorded, since it retries through failures.

use liana_client::{Config, Session, item};
use rand::Rng;
use tokio::task::JoinSet;

use super::client::Client;
use super::connection::Token;
use super::reader::interesting;
use super::replies;
use super::resp::Value::{self, Array, Nil, Number, Text};
use crate::history::{Ask, Call, Exchange, Freshness, Item, Part, Purpose, Read};

/// Enough that some go on reading while others wait for a follower that is paused.
const READERS: usize = 16;
const LINKS: u64 = 10;

pub async fn read(readers: [Client; READERS]) {
    let (recorder, home) = (readers[0].recorder.clone(), readers[0].home);
    let region = &recorder.followers[home].region;
    let client = match connect(recorder.followers[home].client_address.as_deref().unwrap_or_default()).await {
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
    let mut config = Config::new(address).without_spreading();
    if let Some(authority) = variable("LIANA_CA") {
        config = config.authority(std::fs::read(authority)?);
    }
    if let Some(password) = variable("LIANA_PASSWORD") {
        config = config.password(password);
    }
    Ok(liana_client::Client::connect(config).await?)
}

async fn keep_reading(mut reader: Client, client: liana_client::Client, connection: u64) {
    let recorder = reader.recorder.clone();
    while reader.rests().await {
        let note = reader.board.tokens.pick(&mut reader.rng).filter(|_| reader.rng.random_ratio(1, 50));
        let (item, token) =
            note.map_or_else(|| (interesting(&mut reader), None), |(item, token)| (item, Some(token)));
        let (id, sent) = (recorder.unique(), recorder.clock.now());
        let Ok((ask, reply)) = ask(&client, item, token.as_ref()).await else { continue };
        let read = Read { asks: vec![ask], freshness: Freshness::Any };
        let answers = replies::answers(&read, Ok(reply));
        recorder.calls().push_back(Call {
            id,
            connection,
            follower: format!("a Rust client in {}", recorder.followers[reader.home].region),
            purpose: Purpose::Hedged,
            sent,
            answered: recorder.clock.now(),
            session: token.map(|token| token.writes),
            tickets: 0,
            exchange: Exchange::Read(read, answers),
        });
    }
}

/// Gives what it asked, and the answer in the form that it had on the wire.
async fn ask(
    client: &liana_client::Client,
    item: Item,
    token: Option<&Token>,
) -> liana_client::Result<(Ask, Value)> {
    let session: Session = token.map_or("", |token| &token.text).parse()?;
    let text = |bytes: &[u8]| Text(String::from_utf8_lossy(bytes).into());
    match item {
        Item::Object(id) => {
            let object = client.read(item::object(id)).session(&session).await?;
            let reply =
                object.map_or(Nil, |it| Array(vec![Number(it.version), Text(it.kind), text(&it.data)]));
            Ok((Ask::whole(item), reply))
        }
        Item::List(id1, kind) => {
            let page = client.read(item::range(id1, kind.name(), 0, LINKS)).session(&session).await?;
            let links = page
                .links
                .iter()
                .map(|link| Array(vec![Number(link.id2), Number(link.time), text(&link.data)]));
            let reply = Array(vec![Number(page.version), Number(page.count), Array(links.collect())]);
            Ok((Ask { item, part: Part::Range { offset: 0, limit: LINKS } }, reply))
        }
    }
}
