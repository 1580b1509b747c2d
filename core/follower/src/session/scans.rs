//! Admits a connection's scans.

use liana_protocol::resp::{ScanRequest, TypeScanRequest};

use super::reads::too_busy;
use super::state::Session;
use super::thread_state::ThreadState;
use crate::gate::NEW_COMMAND;
use crate::job::{JobKind, PartitionJob, ScanJob};
use crate::reads::TypeScanJob;
use crate::shared::Shared;
use crate::timeouts::READ_TIMEOUT;

impl Session {
    pub(super) fn scan(&mut self, request: ScanRequest, thread: &mut ThreadState) {
        let reply_id = self.output.reserve();
        let deadline = self.sent_at + READ_TIMEOUT;
        let job = ScanJob { client: self.client, protocol: self.protocol, reply_id, request, deadline };
        thread.jobs.push(PartitionJob(JobKind::Scan(Box::new(job))));
    }

    /// Returns false if the session must pause for the connection's own writes, which the scan must show.
    pub(super) fn scan_type(
        &mut self,
        request: TypeScanRequest,
        shared: &Shared,
        thread: &mut ThreadState,
    ) -> bool {
        let first_shard = request.cursor.map(|cursor| cursor.shard);
        let leaders = shared.sources(first_shard);
        if request.cursor.is_none() {
            request.reply(&[], self.reply());
        } else if thread.overload.refuses_background_read(leaders, thread.now) {
            self.reply().error(&too_busy());
        } else if self.past.has_write_before(NEW_COMMAND) {
            return false;
        } else {
            let (client, protocol, reply_id) = (self.client, self.protocol, self.output.reserve());
            let (arrived_at, load) = (self.sent_at, self.bulk_loads.shown);
            let (own_writes, sees_all_writes) =
                (self.past.shard_floors().clone(), self.config.sees_all_writes);
            let job = TypeScanJob {
                client,
                protocol,
                reply_id,
                request,
                arrived_at,
                own_writes,
                seen: first_shard.map(|shard| self.past.seen_of_shard(shard)).unwrap_or_default(),
                shown: Vec::new(),
                asked_at: 0,
                sees_all_writes,
                load,
                items: None,
            };
            thread.jobs.push(PartitionJob(JobKind::TypeScan(Box::new(job))));
        }
        true
    }
}
