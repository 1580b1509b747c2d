//! Conditional writes of links, which keep a tool from overwriting what a client has written since the tool looked.

use anyhow::{Result, bail};
use liana_client::{Client, Error};

/// The flag that lets a tool do without conditions.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct ConditionArgs {
    /// Nothing else is writing these links. A cluster that is not yet in format 10 cannot check that for the command
    #[arg(long)]
    no_other_writers: bool,
}

impl ConditionArgs {
    /// Whether the writes must have conditions.
    pub fn are_needed(self) -> bool {
        !self.no_other_writers
    }

    /// Fails if conditions are needed, and the cluster takes none. `kind` is any link type that is defined.
    pub async fn check_cluster(self, client: &Client, kind: &str) -> Result<()> {
        if !self.are_needed() {
            return Ok(());
        }
        // No digest or watch has the number 1, so this writes nothing.
        match client.add_link(0, kind, 0).if_link([1, 1]).await {
            Err(Error::Invalid(_)) => bail!(
                "this could overwrite a client's write, since the cluster is not yet in format 10; run liana upgrade \
                 finalize, or stop the other writers and add --no-other-writers"
            ),
            _ => Ok(()),
        }
    }
}
