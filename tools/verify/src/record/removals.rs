//! Detects followers that were removed from the cluster during the recording, and records each removal as a
//! fault.

use super::discover;
use super::recorder::Recorder;
use super::socket::Socket;
use crate::history::{Fault, FaultKind, Micros, SECOND};

/// A node shuts down within this time, during which it closes its connections one by one.
const SHUTDOWN_TIME: Micros = 5 * SECOND;

/// Whether the follower is missing from the `TOPOLOGY` of the first follower that answers. A follower that is
/// only down is still listed there.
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

/// The time of a removal is not known, so it is estimated from the follower's last answer.
fn removal(recorder: &Recorder, follower: &str) -> Fault {
    let operations = recorder.operations();
    let answered = operations
        .iter()
        .filter(|operation| operation.follower == follower && operation.unanswered().is_none());
    let last = answered.map(|operation| operation.answered).max().unwrap_or(0);
    Fault {
        kind: FaultKind::Removal,
        targets: vec![follower.into()],
        inject_started: last.saturating_sub(SHUTDOWN_TIME),
        injected: last,
        heal_started: last,
        healed: last + SECOND,
    }
}
