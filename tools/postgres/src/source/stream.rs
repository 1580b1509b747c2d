//! The stream of a replication slot.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use pg_walstream::{
    CancellationToken, LogicalReplicationMessage, LogicalReplicationParser, PgReplicationConnection,
    parse_keepalive_message,
};

use super::Postgres;
use super::deadline::silence;
use crate::changes::Lsn;

/// In this version, PostgreSQL sends a transaction only after its commit, and in the order of the commits.
const PROTOCOL_VERSION: u32 = 1;
/// A message of the output plugin follows a tag, two log positions and a time.
const DATA_HEADER_BYTES: usize = 25;

pub struct ChangeStream {
    connection: PgReplicationConnection,
    timeout: Duration,
    parser: LogicalReplicationParser,
    never_cancelled: CancellationToken,
    /// When a keepalive was first asked for, if nothing has come since. A proxy or a frozen server keeps TCP alive.
    asked_at: Option<Instant>,
}

pub enum Event {
    Message(Box<LogicalReplicationMessage>),
    /// PostgreSQL has sent every transaction before this position.
    Keepalive(Lsn),
}

impl Postgres {
    pub fn start_stream(mut self, slot: &str, publication: &str, start: Lsn) -> Result<ChangeStream> {
        // Such a database may hold any bytes. PostgreSQL would check every column for UTF-8, and the decoder checks only mapped ones.
        if self.query_one("SHOW server_encoding")? == ["SQL_ASCII"] {
            self.set(&[("client_encoding", "SQL_ASCII")])?;
        }
        let (slot, publication) = (slot.to_owned(), publication.to_owned());
        self.into_stream(move |connection| {
            let version = PROTOCOL_VERSION.to_string();
            // The stream must show each heartbeat, and what it says.
            let options =
                [("proto_version", &*version), ("publication_names", &publication), ("messages", "true")];
            connection.start_replication(&slot, start, &options)
        })
    }

    /// A session for logical replication may do this too, so it needs no line of its own in `pg_hba.conf`.
    pub fn start_physical_stream(self, start: Lsn) -> Result<ChangeStream> {
        self.into_stream(move |connection| connection.start_physical_replication(None, start, None))
    }

    fn into_stream(
        mut self,
        start: impl FnOnce(&mut PgReplicationConnection) -> pg_walstream::Result<()> + Send + 'static,
    ) -> Result<ChangeStream> {
        // TCP's timeout would also end a stream that is merely left unread during a long batch. The confirmations go on.
        self.set(&[
            ("tcp_user_timeout", "0"),
            ("wal_sender_timeout", &self.timeout.as_millis().to_string()),
        ])?;
        self.run(start)?;
        Ok(ChangeStream {
            connection: self.connection.expect("the last query was answered"),
            timeout: self.timeout,
            parser: LogicalReplicationParser::with_protocol_version(PROTOCOL_VERSION),
            never_cancelled: CancellationToken::new(),
            asked_at: None,
        })
    }
}

impl ChangeStream {
    /// Waits for the next event. On a multi-threaded runtime, dropping this future loses nothing, since the library
    /// reads straight into the connection's buffer.
    pub async fn next(&mut self) -> Result<Event> {
        let data = self.receive().await?;
        match data.first() {
            Some(b'k') => Ok(Event::Keepalive(parse_keepalive_message(&data)?.wal_end)),
            Some(b'w') if data.len() > DATA_HEADER_BYTES => {
                let parsed = self.parser.parse_wal_message_bytes(data.slice(DATA_HEADER_BYTES..))?;
                Ok(Event::Message(Box::new(parsed.message)))
            }
            _ => bail!("PostgreSQL sent a message that is not part of logical replication"),
        }
    }

    /// The same for a physical stream, of which only the position matters.
    pub async fn next_keepalive(&mut self) -> Result<Lsn> {
        loop {
            let data = self.receive().await?;
            if data.first() == Some(&b'k') {
                return Ok(parse_keepalive_message(&data)?.wal_end);
            }
            tokio::task::coop::consume_budget().await;
        }
    }

    async fn receive(&mut self) -> Result<Bytes> {
        let data = self.connection.get_copy_data_async(&self.never_cancelled).await.context("PostgreSQL")?;
        self.asked_at = None;
        Ok(data)
    }

    /// Lets PostgreSQL forget the transactions before `lsn`. With `wants_keepalive`, PostgreSQL answers with its position,
    /// and this fails if it has not done so for the timeout.
    pub async fn confirm(&mut self, lsn: Lsn, wants_keepalive: bool) -> Result<()> {
        self.asked_at = wants_keepalive.then(|| self.asked_at.unwrap_or_else(Instant::now));
        ensure!(
            self.asked_at.is_none_or(|asked_at| asked_at.elapsed() < self.timeout),
            silence(self.timeout)
        );
        self.connection.send_standby_status_update(lsn, lsn, lsn, wants_keepalive).await.context("PostgreSQL")
    }

    /// Says that the log has arrived up to `received`, and leaves the slot at `confirmed`. A clean shutdown waits until the last
    /// report has reached the end of the log, and goes by what was received only if that report names nothing as flushed.
    /// PostgreSQL takes no such stream for a synchronous standby.
    pub async fn report_received(&mut self, received: Lsn, confirmed: Lsn) -> Result<()> {
        const NO_POSITION: Lsn = 0;
        let report = self.connection.send_standby_status_update(received, NO_POSITION, confirmed, false);
        report.await.context("PostgreSQL")
    }
}
