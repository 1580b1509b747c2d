//! The marker object, which records that a restore is in progress, and of which backup.
//!
//! A restore writes the marker first and removes it last. If the restore is interrupted, a second run can therefore
//! tell that the data in the cluster is its own.

use liana_client::{Client, Id, Result, item};

pub const ID: Id = i64::MAX as Id;
pub const KIND: &str = "liana-restore";

/// Returns the checksum of the backup that is partly restored, if there is one.
pub async fn find(client: &Client) -> Result<Option<Vec<u8>>> {
    let object = client.read(item::object(ID)).fresh().await?;
    Ok(object.filter(|object| object.kind == KIND).map(|object| object.data))
}
