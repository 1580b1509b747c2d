//! A leader node. When its disk refuses a write it starts afresh within the process, as it would after a crash, and
//! is read-only until the disk works again. Damage does not come this far: the engine and the store deal with it.

mod assembly;
mod backlog;
mod disk_queues;
mod disk_threads;
mod mailbox;
mod network;
mod node;
mod orders;
mod polling;
mod polling_role;
mod scheduler;
mod supervisor;
mod worker;

use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Result, bail};
use liana_model::cluster::Role;
use liana_store::StartMode;
use liana_store::engine::DiskError;

use self::node::Stop;
use crate::context::NodeContext;
use crate::disk::DataFolder;

pub fn run(context: &NodeContext, folder: &DataFolder, listener: &TcpListener) -> Result<()> {
    let mut start = if context.options.trust_disk { StartMode::Trusted } else { StartMode::Recovering };
    if start == StartMode::Trusted {
        tracing::warn!("this disk is trusted to be up to date; leave out --trust-disk at the next start");
    }
    while !context.is_stopping() {
        context.metrics.disk_failed.set((start == StartMode::ReadOnly).into());
        let stop = assembly::run(context, folder, listener, start);
        context.metrics.tier(Role::Leader).ready.set(0);
        start = match stop {
            Ok(()) => StartMode::Recovering,
            Err(Stop::Disk(error @ DiskError::Invalid(_))) => {
                bail!(
                    "{error}. Nothing was changed; run the release that wrote {}",
                    context.options.data.display()
                )
            }
            Err(Stop::Network(error)) => return Err(error.into()),
            Err(Stop::Disk(error @ DiskError::Failed(_))) if start == StartMode::ReadOnly => {
                return Err(error.into());
            }
            Err(Stop::Disk(error @ DiskError::Failed(_))) => {
                tracing::error!(
                    "{error}. This node takes no writes until {} has room and works",
                    context.options.data.display()
                );
                StartMode::ReadOnly
            }
            // The store is new or needs a repair, and either way must be written to before it can be read.
            Err(Stop::Disk(DiskError::Damaged(_))) if start == StartMode::ReadOnly => {
                std::thread::sleep(Duration::from_secs(1));
                if folder.accepts_writes() { StartMode::Recovering } else { StartMode::ReadOnly }
            }
            Err(Stop::Disk(error @ DiskError::Damaged(_))) => {
                bail!("{error}. Nothing was deleted from {}", context.options.data.display())
            }
        };
    }
    Ok(())
}
