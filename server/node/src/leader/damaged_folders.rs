//! Deletes the originals of damaged files once they are the last copy of nothing, since they hold all that has been purged since.
//!
//! That is so once every replica has been rebuilt from its shard's other voters, or has been confirmed by them. After a recovery, the
//! files may have writes that the chosen copy lacked. No clock can be trusted to tell which came first, so a leader with a replica
//! that has ever been recovered leaves its folders to the operator.

use std::thread::JoinHandle;

use liana_model::{Millis, Now};
use liana_protocol::peer::Health;
use liana_store::Replica;

use super::shared::LeaderNode;
use crate::disk::DataFolder;

/// An operator who is looking into the damage has this long to copy the files.
const GRACE: Millis = 3_600_000;

#[derive(Default)]
pub struct DamagedFolders {
    /// The folders that were there when every replica was whole, and when that was.
    spare: Option<(Vec<String>, Millis)>,
    /// A folder can hold a whole store, which takes long to delete.
    deletion: Option<JoinHandle<()>>,
}

impl DamagedFolders {
    pub fn delete_if_spare(&mut self, node: &LeaderNode, data: &DataFolder, now: Now) {
        if self.deletion.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return;
        }
        // The list comes first, so that the replicas are judged after the damage of each folder in it.
        let folders = data.damaged_folders();
        if folders.is_empty() || !is_every_replica_whole(node, now) {
            return;
        }
        let grace = node.context.options.compaction_interval.as_millis().min(GRACE.into()) as Millis;
        self.spare.get_or_insert((folders, now.steady));
        if let Some((folders, _)) = self.spare.take_if(|(_, since)| now.since(*since) >= grace) {
            self.deletion = std::thread::Builder::new().spawn(move || delete(&folders)).ok();
        }
    }
}

fn is_every_replica_whole(node: &LeaderNode, now: Now) -> bool {
    let topology = node.topology();
    let is_whole = |replica: &Replica| {
        replica.health(now) == Health::Current
            && !replica.is_rebuilding()
            && !replica.is_recovered()
            && replica.quarantined_copies() == 0
            && topology.group(replica.shard()).voters.iter().any(|&voter| voter != node.context.me)
    };
    !node.rocks.may_be_repairing()
        && node.leaders.iter().all(|leader| {
            let leader = leader.lock();
            leader.store().has_quarantined_all_damage() && leader.store().replicas().all(is_whole)
        })
        && node.leaders.iter().any(|leader| leader.lock().store().replicas().next().is_some())
}

/// What is left after an error is tried again.
fn delete(folders: &[String]) {
    for folder in folders {
        match std::fs::remove_dir_all(folder) {
            Ok(()) => {
                tracing::info!(folder, "deleted the originals of damaged files, since every replica is whole")
            }
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            Err(error) => tracing::warn!(folder, "cannot delete the originals of damaged files: {error}"),
        }
    }
}
