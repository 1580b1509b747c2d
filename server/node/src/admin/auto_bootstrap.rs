//! A standalone server bootstraps itself, but only in a data folder that it found missing or empty.
//!
//! The server writes a marker file in such a folder before anything else, and removes the marker after the history
//! has been synced and before the first client is served. A crash in between therefore leads to a second attempt,
//! while a folder that has ever held a write is never mistaken for a new folder.

use std::time::Duration;

use anyhow::Result;
use liana_health::admin::{Action, Order, Outcome};
use liana_model::history::HistoryId;
use liana_model::recovery::Declined;
use tokio::time::sleep;

use super::channel::{AdminChannel, Unanswered};
use crate::clock;
use crate::context::NodeContext;
use crate::disk::DataFolder;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// If this server has grown and then lost its disk, its peers dial it within this time, which stops it.
const LISTEN_FOR: Duration = Duration::from_millis(1500);

/// Returns when the folder has a history, or the node is stopping.
pub async fn bootstrap_if_new(
    context: &NodeContext,
    folder: &DataFolder,
    may_be_dialled: bool,
) -> Result<()> {
    if !folder.awaits_bootstrap() {
        return Ok(());
    }
    if may_be_dialled {
        sleep(LISTEN_FOR).await;
    }
    if context.is_stopping() {
        return Ok(());
    }
    tracing::info!("the data folder was missing or empty, so this server bootstraps a new, empty graph");
    let history = HistoryId::NONE.successor(clock::now().wall_us);
    loop {
        let outcome = tokio::select! {
            outcome = order_bootstrap(&context.admin, history) => outcome,
            () = until_stopping(context) => return Ok(()),
        };
        // The node already has a history if its last run crashed just before removing the marker.
        if matches!(outcome, Ok(Outcome::Done | Outcome::Declined(Declined::HasHistory))) {
            return folder.finish_bootstrap();
        }
        sleep(RETRY_INTERVAL).await;
    }
}

async fn until_stopping(context: &NodeContext) {
    while !context.is_stopping() {
        sleep(RETRY_INTERVAL).await;
    }
}

async fn order_bootstrap(channel: &AdminChannel, history: HistoryId) -> Result<Outcome, Unanswered> {
    let boot_nonce = channel.leader_inventory().await?.boot_nonce;
    channel.order(Order { boot_nonce, action: Action::Bootstrap(history) }).await
}
