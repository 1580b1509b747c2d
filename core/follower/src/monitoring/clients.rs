//! The follower's open connections, for `CLIENT LIST`.
//!
//! A session belongs to one thread, and the command may come on any. So each session publishes a record of itself here.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::{Arc, Mutex};

use liana_model::Millis;
use liana_protocol::resp::{CommandId, Protocol};

use crate::mutex::lock;

/// The longest name that is kept.
const MAX_NAME_BYTES: usize = 128;

/// Who a client is. It seldom changes, so the connection's entries in the slow log share it.
#[derive(Clone, Debug, Default)]
pub struct ClientIdentity {
    pub address: String,
    pub local_address: String,
    pub user: String,
    pub name: String,
    pub library_name: String,
    pub library_version: String,
}

/// One connection, as its session last described it.
#[derive(Clone, Debug, Default)]
pub struct ClientRecord {
    pub identity: Arc<ClientIdentity>,
    pub protocol: Protocol,
    pub opened_at: Millis,
    pub last_input_at: Millis,
    pub last_command: Option<CommandId>,
    pub commands: u64,
    pub slow_commands: u64,
    pub unanswered_commands: usize,
    pub is_in_block: bool,
    pub input_bytes: usize,
    pub output_bytes: usize,
    pub memory_bytes: usize,
}

/// The records of all threads' connections, by their ids.
#[derive(Debug, Default)]
pub struct ClientList(Mutex<BTreeMap<u64, Arc<Mutex<ClientRecord>>>>);

/// A connection's place in the list, which it leaves when this is dropped.
pub struct ClientListing {
    list: Arc<ClientList>,
    id: u64,
    record: Arc<Mutex<ClientRecord>>,
}

impl ClientList {
    pub fn add(self: &Arc<Self>, id: u64, record: ClientRecord) -> ClientListing {
        let record = Arc::new(Mutex::new(record));
        lock(&self.0).insert(id, record.clone());
        ClientListing { list: self.clone(), id, record }
    }

    /// Returns a line for each connection that is wanted, oldest first.
    pub fn describe(&self, is_wanted: impl Fn(u64) -> bool, now: Millis) -> String {
        // The lines are written without the list's lock, for which a thread that admits a client would have to wait.
        let records: Vec<_> = lock(&self.0).iter().map(|(&id, record)| (id, record.clone())).collect();
        let mut lines = String::new();
        for (id, record) in records.into_iter().filter(|&(id, _)| is_wanted(id)) {
            lock(&record).write_line(id, now, &mut lines).expect("a string takes any text");
        }
        lines
    }
}

impl ClientListing {
    pub fn update(&self, record: ClientRecord) {
        *lock(&self.record) = record;
    }
}

impl Drop for ClientListing {
    fn drop(&mut self) {
        lock(&self.list.0).remove(&self.id);
    }
}

impl ClientRecord {
    /// Writes Redis's fields, in its order. Those that mean nothing here are constant, because some parsers need them.
    fn write_line(&self, id: u64, now: Millis, line: &mut String) -> std::fmt::Result {
        let ClientIdentity { address, local_address, user, name, library_name, library_version } =
            &*self.identity;
        let age = now.saturating_sub(self.opened_at) / 1000;
        let idle = now.saturating_sub(self.last_input_at) / 1000;
        let (flags, multi) = if self.is_in_block { ("x", 0) } else { ("N", -1) };
        let command = self.last_command.map_or("NULL", CommandId::name);
        let resp = if self.protocol == Protocol::Resp3 { 3 } else { 2 };
        let Self { input_bytes, unanswered_commands, output_bytes, memory_bytes, .. } = self;
        let Self { commands, slow_commands, .. } = self;
        writeln!(
            line,
            "id={id} addr={address} laddr={local_address} fd=-1 name={name} age={age} idle={idle} flags={flags} \
             db=0 sub=0 psub=0 ssub=0 multi={multi} qbuf={input_bytes} qbuf-free=0 argv-mem=0 multi-mem=0 obl=0 \
             oll={unanswered_commands} omem={output_bytes} tot-mem={memory_bytes} events=r cmd={command} \
             user={user} redir=-1 resp={resp} lib-name={library_name} lib-ver={library_version} \
             tot-cmds={commands} slow-cmds={slow_commands}"
        )
    }
}

/// Makes a name fit for a field of `CLIENT LIST`, where a space or a line break would forge other fields.
pub fn printable_name(name: &[u8]) -> String {
    let printable = |&byte: &u8| if byte.is_ascii_graphic() && byte != b'=' { char::from(byte) } else { '_' };
    name.iter().take(MAX_NAME_BYTES).map(printable).collect()
}
