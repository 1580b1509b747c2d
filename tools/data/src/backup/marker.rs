//! An object that says "a restore is under way here", and of which backup. It is the first thing that a
//! restore writes and the last that it removes, so a second run can tell its own rows from a stranger's.

use liana_client::{Client, Id, Result, item};

pub const ID: Id = i64::MAX as Id;
pub const KIND: &str = "liana-restore";

/// The checksum of the backup that is half restored, if one is.
pub async fn find(client: &Client) -> Result<Option<Vec<u8>>> {
    let object = client.read(item::object(ID)).fresh().await?;
    Ok(object.filter(|object| object.kind == KIND).map(|object| object.data))
}
