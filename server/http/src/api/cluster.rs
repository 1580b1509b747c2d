//! The routes for link types, the list of nodes, and an id's shard.

use axum::{Extension, Json};
use liana_protocol::resp::Password;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Follower;
use super::input::{Body, Path};
use super::values::{Decimal, Name};
use crate::error::Result;
use crate::gateway::Command;
use crate::survey;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Definition {
    inverse: Option<Name>,
}

pub async fn link_types(follower: Follower) -> Result<Json<Value>> {
    let types = follower.send(Command::new("LINK.TYPES")).await?.each(|reply| {
        let [name, inverse] = reply.fields()?;
        Ok(json!({ "type": name.text()?, "inverse": inverse.text_or_nil()? }))
    })?;
    Ok(Json(json!({ "types": types })))
}

pub async fn define(
    follower: Follower,
    password: Option<Extension<Password>>,
    Path(name): Path<Name>,
    Body(Definition { inverse }): Body<Definition>,
) -> Result<Json<Value>> {
    let command = Command::new("LINK.DEFINE").word(&name).option("INVERSE", inverse.as_ref());
    follower.send(command.sent_by_admin(password.as_deref())).await?;
    Ok(Json(json!({ "type": name, "inverse": inverse })))
}

pub async fn topology(follower: Follower) -> Result<Json<Value>> {
    let nodes = survey::members(follower.send(Command::new("TOPOLOGY")).await?)?;
    Ok(Json(json!({ "nodes": nodes })))
}

pub async fn locate(follower: Follower, Path(id): Path<Decimal>) -> Result<Json<Value>> {
    let [shard, home, primary] = follower.send(Command::new("LOCATE").word(id)).await?.fields()?;
    Ok(Json(json!({ "shard": shard.number()?, "home": home.text()?, "leader": primary.text_or_nil()? })))
}
