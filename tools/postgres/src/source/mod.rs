//! Everything that talks to PostgreSQL, through the `pg_walstream` crate. Queries block their thread, and only
//! the stream is asynchronous.

mod catalog;
mod deadline;
mod origin;
mod publication;
mod refused_writes;
mod rows;
mod server;
mod slot;
mod stand_in;
mod stream;
mod uniqueness;

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pg_walstream::{PgReplicationConnection, PgResult, quote_literal};

use crate::retry::{Temporary, is_temporary};
pub use server::Server;
pub use slot::Slot;
pub use stand_in::StandIn;
pub use stream::{ChangeStream, Event};

/// What a session needs, whatever the defaults of the server, the database and the user are.
const SESSION_SETTINGS: [(&str, &str); 14] = [
    // These fix the text of values.
    ("TimeZone", "UTC"),
    ("DateStyle", "ISO"),
    ("IntervalStyle", "iso_8601"),
    ("extra_float_digits", "3"),
    ("bytea_output", "hex"),
    // A policy that would hide rows from the copy is an error instead.
    ("row_security", "off"),
    // These would end a long copy, or the connection that is idle beside it.
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("transaction_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    // A serializable query may wait for other transactions, or fail because of them.
    ("default_transaction_isolation", "read committed"),
    ("synchronous_commit", "local"),
    // By default, each look-up of a page of keys would scan a table of up to some 200,000 rows.
    ("random_page_cost", "1"),
];

/// A connection to PostgreSQL's primary.
pub struct Postgres {
    /// `None` once a query has gone unanswered.
    connection: Option<PgReplicationConnection>,
    timeout: Duration,
    /// How to open another session on this host, and the id of this session's process there.
    backend: Option<(String, String)>,
}

impl Postgres {
    /// Opens a connection for SQL.
    pub fn connect(server: &Server) -> Result<Postgres> {
        Postgres::find_primary(server, "")
    }

    /// Opens a connection that can also create a slot and stream from it.
    pub fn connect_for_replication(server: &Server) -> Result<Postgres> {
        Postgres::find_primary(server, " replication=database")
    }

    fn find_primary(server: &Server, mode: &str) -> Result<Postgres> {
        let mut failures = Vec::new();
        for (host, port) in &server.addresses {
            match Postgres::open(server, server.connection_string(host, port), mode) {
                Err(error) if is_temporary(&error) => failures.push(format!("{host}:{port}: {error:#}")),
                outcome => return outcome.context("cannot connect to PostgreSQL"),
            }
        }
        bail!(Temporary(format!("cannot connect to PostgreSQL: {}", failures.join("; "))))
    }

    fn open(server: &Server, connection_string: String, mode: &str) -> Result<Postgres> {
        let connection = Some(PgReplicationConnection::connect(&format!("{connection_string}{mode}"))?);
        let mut postgres = Postgres { connection, timeout: server.timeout, backend: None };
        postgres.set(&SESSION_SETTINGS)?;
        // By default, PostgreSQL keeps the locks and the snapshot of a dead machine for over two hours.
        let (interval, probes) = server.keepalives();
        postgres.set(&[
            ("tcp_keepalives_idle", &interval.to_string()),
            ("tcp_keepalives_interval", &interval.to_string()),
            ("tcp_keepalives_count", &probes.to_string()),
            ("tcp_user_timeout", &server.timeout.as_millis().to_string()),
            ("application_name", &server.application_name),
        ])?;
        // During a switchover, it may be about to become the primary.
        let [is_standby, pid] = postgres.query_one("SELECT pg_is_in_recovery(), pg_backend_pid()")?;
        postgres.backend = Some((connection_string, pid));
        ensure!(
            is_standby == "f",
            Temporary("it is a standby, and only a primary can be followed".to_owned())
        );
        Ok(postgres)
    }

    /// Changes those of the session's settings that this version of PostgreSQL has.
    fn set(&mut self, settings: &[(&str, &str)]) -> Result<()> {
        let rows = settings.iter().map(|(name, value)| Ok(format!("('{name}', {})", quote_literal(value)?)));
        let sql = format!(
            "SELECT set_config(name, value, false) FROM (VALUES {}) settings(name, value)
             WHERE current_setting(name, true) IS NOT NULL",
            rows.collect::<Result<Vec<_>>>()?.join(", ")
        );
        self.execute(&sql).map(drop)
    }

    fn execute(&mut self, sql: &str) -> Result<PgResult> {
        let sql = sql.to_owned();
        self.run(move |connection| connection.exec(&sql))
    }

    /// Returns rows of `N` columns as text, with nulls as empty strings.
    fn query<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        let result = self.execute(sql)?;
        let row =
            |row| std::array::from_fn(|column| result.get_value(row, column as i32).unwrap_or_default());
        Ok((0..result.ntuples()).map(row).collect())
    }

    fn query_one<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        self.query(sql)?.pop().context("PostgreSQL returned no row")
    }
}
