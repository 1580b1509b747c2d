//! The rows that have gained fields over the formats.
//!
//! Up to format 12, such a row just ends after the last field that its writer knew or needed, so its layout can only grow.
//! From format 13 on it begins with its version, which says what follows. The log's header and the inventory have none, since they
//! are one node's rows, and no log entry says when their format changes.

use liana_model::format::Format;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{DiskError, Result};

/// The older rows begin with a number. This is a padded zero, which no writer of those has made.
const MARKER: [u8; 2] = [0x80, 0];

/// The bytes of a row that begins with its version. That is the format which has introduced its layout.
pub fn versioned<T: Serialize>(version: Format, fields: T) -> impl Serialize {
    (MARKER, version, fields)
}

/// The unread end of a row.
pub struct Fields<'a>(pub &'a [u8]);

impl Fields<'_> {
    /// Takes the row's version, if it has one.
    pub fn version(&mut self) -> Result<Option<Format>> {
        let Some(rest) = self.0.strip_prefix(&MARKER) else { return Ok(None) };
        self.0 = rest;
        self.take().map(Some)
    }

    /// Takes the next field.
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        let invalid =
            |error| DiskError::Invalid(format!("a record of {}: {error}", std::any::type_name::<T>()));
        let field;
        (field, self.0) = postcard::take_from_bytes(self.0).map_err(invalid)?;
        Ok(field)
    }

    /// Takes a field that an older row may end without.
    pub fn take_if_any<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        (!self.0.is_empty()).then(|| self.take()).transpose()
    }
}
