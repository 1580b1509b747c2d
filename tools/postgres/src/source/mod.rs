//! Everything that talks to PostgreSQL, through the `pg_walstream` crate. Queries block their thread, and only
//! the stream is asynchronous.

mod catalog;
mod origin;
mod refused_writes;
mod rows;
mod slot;
mod stream;

use anyhow::{Context, Result};
use pg_walstream::{PgReplicationConnection, PgResult};

pub use slot::Slot;
pub use stream::{ChangeStream, Event};

/// These fix the text of values, so that it does not depend on the server's or the user's defaults. With row security
/// off, a policy that would hide rows from the copy is an error instead. The timeouts would end a long copy.
const SESSION_SETTINGS: &str = "SET TimeZone = 'UTC'; SET DateStyle = 'ISO'; SET IntervalStyle = 'iso_8601'; \
    SET extra_float_digits = 3; SET bytea_output = 'hex'; SET row_security = off; SET statement_timeout = 0; \
    SET idle_in_transaction_session_timeout = 0; SET synchronous_commit = local";

/// A connection to PostgreSQL.
pub struct Postgres {
    connection: PgReplicationConnection,
}

impl Postgres {
    /// Opens a connection for SQL.
    pub fn connect(connection_string: &str) -> Result<Postgres> {
        let connection = PgReplicationConnection::connect(connection_string);
        let mut postgres = Postgres { connection: connection.context("cannot connect to PostgreSQL")? };
        postgres.execute(SESSION_SETTINGS)?;
        Ok(postgres)
    }

    /// Opens a connection that can also create a slot and stream from it.
    pub fn connect_for_replication(connection_string: &str) -> Result<Postgres> {
        let is_url =
            ["postgres://", "postgresql://"].iter().any(|scheme| connection_string.starts_with(scheme));
        let separator = match (is_url, connection_string.contains('?')) {
            (false, _) => ' ',
            (true, false) => '?',
            (true, true) => '&',
        };
        Postgres::connect(&format!("{connection_string}{separator}replication=database"))
    }

    fn execute(&mut self, sql: &str) -> Result<PgResult> {
        self.connection.exec(sql).context("PostgreSQL")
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
