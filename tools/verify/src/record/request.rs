//! The commands that prepare a run, which must succeed and are not recorded.

use anyhow::{Context, bail};

use super::commands::args;
use super::resp::Value::{self, Text};
use super::socket::Socket;

/// Sends a command that must succeed.
pub async fn request(socket: &mut Socket, args: Vec<String>) -> anyhow::Result<Value> {
    let signed = liana_security::Credentials::from_environment()?.signed_for(&args);
    if let Some(password) = signed.and_then(|credentials| credentials.password) {
        // If this fails, so does the command, which says why.
        socket.send(&[args!["AUTH", password]]).await;
        _ = socket.receive().await;
    }
    socket.send(std::slice::from_ref(&args)).await;
    match socket.receive().await.map_err(|failure| failure.text) {
        Err(text) | Ok(Value::Error(text)) => bail!("`{}` failed: {text}", args.join(" ")),
        Ok(value) => Ok(value),
    }
}

/// The number of shards, not counting the catalog.
pub async fn shard_count(socket: &mut Socket) -> anyhow::Result<usize> {
    let Text(info) = request(socket, args!["INFO"]).await? else { bail!("INFO is not a text") };
    let shards = info.lines().find_map(|line| line.strip_prefix("shards:")?.parse().ok());
    shards.context("INFO does not count the shards")
}
