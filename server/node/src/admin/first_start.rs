//! A lone server bootstraps itself, but only in a folder that it found missing or empty.
//!
//! The server marks such a folder before it writes anything else there, and removes the mark once the history is
//! synced and before it serves a client. A crash in between therefore leads to a second attempt, while a folder
//! that has ever held a write is never taken for a new one.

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

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Returns when the folder has a history, or the node is stopping.
pub async fn bootstrap_if_new(context: &NodeContext, folder: &DataFolder) -> Result<()> {
    if !folder.awaits_bootstrap() {
        return Ok(());
    }
    tracing::info!("the data folder was missing or empty, so this server bootstraps a new, empty graph");
    let history = HistoryId::NONE.successor(clock::now().wall_us);
    loop {
        let outcome = tokio::select! {
            outcome = attempt(&context.admin, history) => outcome,
            () = until_stopping(context) => return Ok(()),
        };
        // The node has another history if the last start crashed just before it removed the mark.
        if matches!(outcome, Ok(Outcome::Done | Outcome::Declined(Declined::HasHistory))) {
            return folder.finish_bootstrap();
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn until_stopping(context: &NodeContext) {
    while !context.is_stopping() {
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(channel: &AdminChannel, history: HistoryId) -> Result<Outcome, Unanswered> {
    let boot_nonce = channel.leader_inventory().await?.boot_nonce;
    channel.order(Order { boot_nonce, action: Action::Bootstrap(history) }).await
}
