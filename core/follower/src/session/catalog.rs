//! Handles the commands that the follower's copy of the catalog cannot answer.
//!
//! A link type may have been defined in another region a moment ago, or before this follower started. So a
//! type is reported as undefined only after a `FRESH` read of the catalog. The session pauses during that
//! check, and then parses the command again.

use liana_model::Key;
use liana_protocol::resp::{Code, Error};

use super::state::{CatalogCheck, Session};
use super::thread_state::ThreadState;
use crate::gate::RequiredFreshness;
use crate::job::{JobKind, PartitionJob, ReadJob};
use crate::shared::NodeView;

impl Session {
    /// Replies that the type is not defined. Returns false if the command must first wait for a check of the
    /// catalog.
    pub(super) fn undefined_type(&mut self, name: &str, view: &NodeView, thread: &mut ThreadState) -> bool {
        let error = match self.check_catalog(view, thread) {
            None => return false,
            Some(Ok(())) => {
                Code::Err.because(format!("the link type '{name}' is not defined; see LINK.DEFINE"))
            }
            Some(Err(error)) => {
                error.code.because(format!("the link type '{name}' is unknown here, and {}", error.message))
            }
        };
        self.reply().error(&error);
        true
    }

    /// Replies with an empty list of types. Returns false if the command must first wait for a check of the
    /// catalog.
    pub(super) fn no_link_types(&mut self, view: &NodeView, thread: &mut ThreadState) -> bool {
        match self.check_catalog(view, thread) {
            None => return false,
            Some(Ok(())) => _ = self.reply().array(0),
            Some(Err(error)) => _ = self.reply().error(&error),
        }
        true
    }

    /// Returns the result of the check, or starts a check if none is running and returns `None`.
    fn check_catalog(&mut self, view: &NodeView, thread: &mut ThreadState) -> Option<Result<(), Error>> {
        match &self.catalog_check {
            CatalogCheck::Done(result) => return Some(result.clone()),
            CatalogCheck::Running | CatalogCheck::Outdated => return None,
            CatalogCheck::None => self.catalog_check = CatalogCheck::Running,
        }
        self.read_ahead_buffer.mark_checked();
        let shard = view.topology().catalog_shard();
        let mut read = ReadJob::new(self.client, self.protocol, shard, Key::CATALOG, self.arrived_at);
        read.demand.required.floor = RequiredFreshness::FRESH;
        thread.jobs.push(PartitionJob(JobKind::Read(read)));
        None
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::{PartitionLayout, Settings, Shared};

    /// A command that stays in the socket has no deadline yet, so it would be answered late.
    #[test]
    fn a_pipeline_is_taken_from_its_socket_while_it_waits_for_the_catalog() {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let layout = PartitionLayout::balanced(&topology, 1, 0);
        let shared = Shared::new(topology.into(), 1, layout, Settings::for_one_thread(0));
        let mut view = NodeView::open(&shared, 0);
        let mut session = Session::new(0);
        let mut thread = ThreadState::default();
        let command = b"LINK.COUNT 1 likes\r\n".repeat(1000);
        let mut taken = 0;
        while session.wants_input() && taken < 16 << 20 {
            session.receive(&command, &mut view, &mut thread);
            taken += command.len();
        }
        assert_eq!(taken >> 20, 8);
    }
}
