//! Commands that the view's catalog cannot answer. A type may have been defined in another region a moment ago,
//! or before this follower started, so it is missing only after a fresh read of the catalog.
//!
//! Each returns false if the command must wait for that read.

use liana_model::Key;
use liana_protocol::resp::{Code, Error};

use super::state::{CatalogCheck, Desk, Session};
use crate::job::{Job, Need, Read, Work};
use crate::partitions::NodeView;

impl Session {
    pub(super) fn undefined_type(&mut self, name: &str, view: &NodeView, desk: &mut Desk) -> bool {
        let error = match self.check_catalog(view, desk) {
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

    pub(super) fn no_link_types(&mut self, view: &NodeView, desk: &mut Desk) -> bool {
        match self.check_catalog(view, desk) {
            None => return false,
            Some(Ok(())) => _ = self.reply().array(0),
            Some(Err(error)) => _ = self.reply().error(&error),
        }
        true
    }

    fn check_catalog(&mut self, view: &NodeView, desk: &mut Desk) -> Option<Result<(), Error>> {
        match &self.catalog_check {
            CatalogCheck::Done(result) => return Some(result.clone()),
            CatalogCheck::Running | CatalogCheck::Outdated => return None,
            CatalogCheck::None => self.catalog_check = CatalogCheck::Running,
        }
        self.ahead.mark_checked();
        let shard = view.topology().catalog_shard();
        desk.jobs.push(Job(Work::Read(Read {
            need: Need { floor: Need::FRESH, ..Need::default() },
            ..Read::new(self.client, self.protocol, shard, Key::CATALOG, self.arrived_at)
        })));
        None
    }
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::{Layout, Settings, Shared};

    /// What stays in the socket has no deadline yet, so it would be answered late.
    #[test]
    fn a_pipeline_is_taken_from_its_socket_while_it_waits_for_the_catalog() {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let layout = Layout::balanced(&topology, 1, 0);
        let shared = Shared::new(topology.into(), 1, layout, Settings::for_one_thread(0));
        let mut view = NodeView::open(&shared, 0);
        let (mut session, mut desk) = (Session::new(0), Desk::default());
        let (command, mut taken) = (b"LINK.COUNT 1 likes\r\n".repeat(1000), 0);
        while session.wants_input() && taken < 16 << 20 {
            session.receive(&command, &mut view, &mut desk);
            taken += command.len();
        }
        assert_eq!(taken >> 20, 8);
    }
}
