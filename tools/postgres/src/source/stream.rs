//! The stream of a replication slot.

use anyhow::{Context, Result, bail};
use pg_walstream::{
    CancellationToken, LogicalReplicationMessage, LogicalReplicationParser, parse_keepalive_message,
};

use super::Postgres;
use crate::changes::Lsn;

/// In this version, PostgreSQL sends a transaction only after its commit, and in the order of the commits.
const PROTOCOL_VERSION: u32 = 1;
/// A message of the output plugin follows a tag, two log positions and a time.
const DATA_HEADER_BYTES: usize = 25;

pub struct ChangeStream {
    postgres: Postgres,
    parser: LogicalReplicationParser,
    never_cancelled: CancellationToken,
}

pub enum Event {
    Message(Box<LogicalReplicationMessage>),
    /// PostgreSQL has sent every transaction before this position.
    Keepalive(Lsn),
}

impl Postgres {
    pub fn start_stream(mut self, name: &str, start: Lsn) -> Result<ChangeStream> {
        let options = [("proto_version", &*PROTOCOL_VERSION.to_string()), ("publication_names", name)];
        self.connection.start_replication(name, start, &options).context("PostgreSQL")?;
        Ok(ChangeStream {
            postgres: self,
            parser: LogicalReplicationParser::with_protocol_version(PROTOCOL_VERSION),
            never_cancelled: CancellationToken::new(),
        })
    }
}

impl ChangeStream {
    /// Waits for the next event. On a multi-threaded runtime, dropping this future loses nothing, since the library
    /// reads straight into the connection's buffer.
    pub async fn next(&mut self) -> Result<Event> {
        let data = self.postgres.connection.get_copy_data_async(&self.never_cancelled).await;
        let data = data.context("PostgreSQL")?;
        match data.first() {
            Some(b'k') => Ok(Event::Keepalive(parse_keepalive_message(&data)?.wal_end)),
            Some(b'w') if data.len() > DATA_HEADER_BYTES => {
                let parsed = self.parser.parse_wal_message_bytes(data.slice(DATA_HEADER_BYTES..))?;
                Ok(Event::Message(Box::new(parsed.message)))
            }
            _ => bail!("PostgreSQL sent a message that is not part of logical replication"),
        }
    }

    /// Lets PostgreSQL forget the transactions before `lsn`. With `wants_keepalive`, PostgreSQL answers with its position.
    pub async fn confirm(&mut self, lsn: Lsn, wants_keepalive: bool) -> Result<()> {
        let connection = &mut self.postgres.connection;
        connection.send_standby_status_update(lsn, lsn, lsn, wants_keepalive).await.context("PostgreSQL")
    }
}
