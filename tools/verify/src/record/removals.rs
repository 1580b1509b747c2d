//! Followers that were taken out of the cluster during the recording.

use super::discover;
use super::recorder::Recorder;
use super::socket::Socket;
use crate::history::{Fault, FaultKind, Micros, SECOND};

/// A node stops within this time, and closes its connections one by one meanwhile.
const STOPPING: Micros = 5 * SECOND;

/// On the word of the first follower that answers. One that is merely down is still named.
pub async fn is_removed(recorder: &Recorder, follower: &str) -> bool {
    for address in recorder.followers.iter().filter_map(|node| node.client_address.as_ref()) {
        if let Ok(mut socket) = Socket::open(address).await
            && let Ok(nodes) = discover::nodes(&mut socket).await
        {
            return nodes.iter().all(|node| node.name != follower);
        }
    }
    false
}

pub async fn faults(recorder: &Recorder) -> Vec<Fault> {
    let mut faults = Vec::new();
    for node in &recorder.followers {
        if is_removed(recorder, &node.name).await {
            eprintln!("{} was removed from the cluster", node.name);
            faults.push(removal(recorder, &node.name));
        }
    }
    faults
}

/// It is dated by the follower's last answer.
fn removal(recorder: &Recorder, follower: &str) -> Fault {
    let calls = recorder.calls();
    let answered = calls.iter().filter(|call| call.follower == follower && call.unanswered().is_none());
    let last = answered.map(|call| call.answered).max().unwrap_or(0);
    Fault {
        kind: FaultKind::Removal,
        targets: vec![follower.into()],
        begun: last.saturating_sub(STOPPING),
        in_force: last,
        healing: last,
        healed: last + SECOND,
    }
}
