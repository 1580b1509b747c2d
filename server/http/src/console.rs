//! The web console's static files, and the routes that only the console uses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::join_all;
use liana_health::Member;
use liana_model::cluster::Role;
use serde_json::{Value, json};
use tokio::sync::Mutex;

use crate::api::{Decimal, Path};
use crate::error::Result;
use crate::gateway::{Command, Gateway};
use crate::survey::{self, NodeClient};

/// The nodes' health reports are collected (a *survey*) at most this often, however many consoles are open.
const SURVEY_INTERVAL: Duration = Duration::from_millis(800);
/// How many of a region's followers to try for its version of an object.
const FOLLOWERS_TO_TRY: usize = 2;

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (
            concat!("/console/", $name),
            concat!($kind, "; charset=utf-8"),
            include_str!(concat!("../console/", $name)),
        )
    };
}

const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../console/index.html")),
    asset!("style.css", "text/css"),
    asset!("icon.svg", "image/svg+xml"),
    asset!("main.js", "text/javascript"),
    asset!("page.js", "text/javascript"),
    asset!("format.js", "text/javascript"),
    asset!("overview.js", "text/javascript"),
    asset!("placement.js", "text/javascript"),
    asset!("controller.js", "text/javascript"),
    asset!("explorer.js", "text/javascript"),
];

struct Console {
    follower: Arc<Gateway>,
    node_client: NodeClient,
    /// The last survey's time and JSON.
    latest: Mutex<Option<(Instant, Bytes)>>,
}

pub fn routes(follower: Arc<Gateway>, node_client: NodeClient) -> Router {
    let files = FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        router.route(path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    });
    let console = Console { follower, node_client, latest: Mutex::default() };
    files
        .route("/v1/status", get(status))
        .route("/v1/versions/{id}", get(versions))
        .route("/v1/versions/{id}/here", get(version_here))
        .with_state(console.into())
}

async fn status(State(console): State<Arc<Console>>) -> Result<impl IntoResponse> {
    let mut latest = console.latest.lock().await;
    let json = match &*latest {
        Some((at, json)) if at.elapsed() < SURVEY_INTERVAL => json.clone(),
        _ => {
            let status = survey::status(console.members().await?, &console.node_client).await;
            let json = serde_json::to_vec(&status).expect("a status always encodes");
            latest.insert((Instant::now(), json.into())).1.clone()
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
}

/// The object's version, as a plain read in each region sees it.
async fn versions(State(console): State<Arc<Console>>, Path(id): Path<Decimal>) -> Result<Json<Value>> {
    let members = console.members().await?;
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for member in members.iter().filter(|member| member.role == Role::Follower) {
        regions.entry(&member.region).or_default().push(member);
    }
    let versions = join_all(regions.values().map(|followers| console.version(&id, followers))).await;
    Ok(Json(json!({ "regions": versions })))
}

/// Returns only the object's version in this region, so that its data need not cross regions. An absent object's
/// version is 0.
async fn version_here(State(console): State<Arc<Console>>, Path(id): Path<Decimal>) -> Result<Json<Decimal>> {
    let object = console.follower.send(Command::new("OBJ.GET").word(id)).await?.or_nil();
    let version = object.map_or(Ok(0), |object| object.fields().and_then(|[version, _, _]| version.number()));
    Ok(Json(version?.into()))
}

impl Console {
    async fn members(&self) -> Result<Vec<Member>> {
        survey::members(self.follower.send(Command::new("TOPOLOGY")).await?)
    }

    async fn version(&self, id: &Decimal, followers: &[&Member]) -> Value {
        let mut answer = Value::Null;
        for &follower @ Member { name, region, .. } in followers.iter().take(FOLLOWERS_TO_TRY) {
            match self.node_client.get::<Decimal>(follower, &format!("/v1/versions/{id}/here")).await {
                Ok(version) => return json!({ "region": region, "node": name, "version": version }),
                Err(problem) => answer = json!({ "region": region, "node": name, "problem": problem }),
            }
        }
        answer
    }
}
