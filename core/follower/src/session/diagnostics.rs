//! Answers `SLOWLOG` and `CLIENT`, and keeps the session's line of `CLIENT LIST` up to date.

use std::sync::Arc;

use liana_model::Now;
use liana_model::cluster::Topology;
use liana_protocol::resp::{
    CONNECTION_LEASE, ClientAttribute, ClientRequest, CommandId, Reply, SlowLogRequest,
};

use super::state::Session;
use crate::monitoring::{ClientRecord, SlowCommand, Trace, printable_name};

impl Session {
    /// Adds the connection to `CLIENT LIST`, until the session is dropped.
    pub fn enter_client_list(&mut self, address: String, local_address: String, now: Now) {
        let identity = Arc::make_mut(&mut self.account.identity);
        identity.address = address;
        identity.local_address = local_address;
        identity.user = "default".into();
        self.account.opened_at = now.steady;
        self.account.listing = Some(self.config.diagnostics.clients.add(self.client, self.record(0)));
    }

    /// Updates the connection's line of `CLIENT LIST`. Call this on each tick, with the size of the input that has not
    /// yet been given to the session.
    pub fn update_client_list(&mut self, queued_input: usize) {
        if std::mem::take(&mut self.account.has_changed) {
            self.publish_record(queued_input);
        }
    }

    pub(super) fn set_user(&mut self, user: &str) {
        Arc::make_mut(&mut self.account.identity).user = printable_name(user.as_bytes());
    }

    pub(super) fn set_attribute(&mut self, attribute: ClientAttribute, value: &[u8]) {
        let identity = Arc::make_mut(&mut self.account.identity);
        match attribute {
            ClientAttribute::Name => identity.name = printable_name(value),
            ClientAttribute::LibraryName => identity.library_name = printable_name(value),
            ClientAttribute::LibraryVersion => identity.library_version = printable_name(value),
            ClientAttribute::Other => {}
        }
        self.publish_record(0);
    }

    pub(super) fn answer_client(&mut self, request: ClientRequest) {
        match request {
            ClientRequest::Set(attribute, value) => {
                self.set_attribute(attribute, value);
                self.reply().status("OK");
            }
            ClientRequest::GetName => {
                let name = self.account.identity.name.clone();
                self.reply().bulk_or_nil(Some(&*name).filter(|name| !name.is_empty()));
            }
            ClientRequest::Id => {
                let id = self.client;
                self.reply().integer(id);
            }
            ClientRequest::Lease => {
                self.lease_ends_at = self.arrived_at + CONNECTION_LEASE;
                // The client sends nothing more until it has this reply, so what follows has not waited through a freeze.
                self.may_have_old_input = false;
                self.reply().status("OK");
            }
            ClientRequest::List(ids) => {
                self.account.last_command = Some(CommandId::of(b"CLIENT"));
                self.publish_record(0);
                let is_wanted = |id| ids.as_ref().is_none_or(|ids| ids.binary_search(&id).is_ok());
                let lines = self.config.diagnostics.clients.describe(is_wanted, self.arrived_at);
                self.reply().bulk(lines);
            }
        }
    }

    pub(super) fn answer_slow_log(&mut self, request: SlowLogRequest, topology: &Topology) {
        let log = self.config.diagnostics.slow_log.clone();
        let reply = &mut self.reply();
        match request {
            SlowLogRequest::Get(count) => {
                let entries = log.newest(count.try_into().unwrap_or(usize::MAX));
                reply.array(entries.len());
                entries.iter().for_each(|(id, command)| write_entry(reply, *id, command, topology));
            }
            SlowLogRequest::Len => _ = reply.integer(log.len() as u64),
            SlowLogRequest::Reset => {
                log.reset();
                reply.status("OK");
            }
        }
    }

    fn publish_record(&self, queued_input: usize) {
        if let Some(listing) = &self.account.listing {
            listing.update(self.record(queued_input));
        }
    }

    fn record(&self, queued_input: usize) -> ClientRecord {
        let account = &self.account;
        ClientRecord {
            identity: account.identity.clone(),
            protocol: self.protocol,
            opened_at: account.opened_at,
            last_input_at: self.arrived_at.max(account.opened_at),
            last_command: account.last_command,
            commands: account.commands,
            slow_commands: account.slow_commands,
            unanswered_commands: account.unanswered.len(),
            is_in_block: self.multi.is_open(),
            input_bytes: queued_input + self.input.len() + self.read_ahead_buffer.bytes(),
            output_bytes: self.output.bytes(),
            memory_bytes: queued_input + self.bytes(),
        }
    }
}

/// Writes Redis's six fields. Some clients cannot skip a seventh, so the explanation follows the command's words.
fn write_entry(reply: &mut Reply, id: u64, command: &SlowCommand, topology: &Topology) {
    reply.array(6).integer(id).integer(command.unix_seconds).integer(command.trace.waits.total() * 1000);
    let words = command.text.words();
    reply.array(words.len() + 1);
    for word in words {
        reply.bulk(word);
    }
    reply.bulk(explain(command, topology)).bulk(&command.client.address).bulk(&command.client.name);
}

/// Says where the time went, as in `(leader=277ms admission=3ms id=42 shard=3 node=oregon-leader-1)`.
fn explain(command: &SlowCommand, topology: &Topology) -> String {
    let Trace { waits, id, shard, node } = command.trace;
    let node = node.and_then(|node| topology.nodes().get(usize::from(node)));
    let words = [
        Some(waits.to_string()),
        id.map(|id| format!("id={id}")),
        shard.map(|shard| format!("shard={shard}")),
        node.map(|node| format!("node={}", node.name)),
        command.has_failed.then(|| "failed".into()),
    ];
    format!("({})", words.into_iter().flatten().collect::<Vec<_>>().join(" "))
}
