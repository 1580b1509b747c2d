//! Rows: the objects and links that move between a file and a cluster.

use anyhow::{Result, ensure};
use liana_client::{Id, Link};

/// An object or a link, without its type. A link with no time gets the time at which it is written.
/// A TTL is in milliseconds.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Row {
    Object { id: Id, data: Vec<u8>, ttl: Option<u64> },
    Link { id1: Id, id2: Id, time: Option<u64>, data: Vec<u8> },
}

/// The flags that say whether a file holds objects or links, and of which type.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct RowType {
    /// The rows are links of this type
    #[arg(long, value_name = "TYPE")]
    links: Option<String>,
    /// The rows are objects of this type
    #[arg(long, value_name = "TYPE")]
    objects: Option<String>,
}

impl Row {
    /// A scan and a backup give this TTL to an object whose time has passed.
    pub const EXPIRED: u64 = 1;

    pub fn link(id1: Id, Link { id2, time, data }: Link) -> Row {
        Row::Link { id1, id2, time: Some(time), data }
    }

    pub fn data(&self) -> &[u8] {
        let (Row::Object { data, .. } | Row::Link { data, .. }) = self;
        data
    }

    pub fn ttl(&self) -> Option<u64> {
        if let Row::Object { ttl, .. } = *self { ttl } else { None }
    }
}

impl RowType {
    pub fn is_links(&self) -> bool {
        self.links.is_some()
    }

    /// The name of the object type or the link type.
    pub fn kind(&self) -> &str {
        self.links.as_deref().or(self.objects.as_deref()).unwrap_or_default()
    }
}

impl std::fmt::Display for RowType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "'{}' {}", self.kind(), if self.is_links() { "links" } else { "objects" })
    }
}

pub fn check_name(kind: &str) -> Result<()> {
    let allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-');
    ensure!(
        (1..=64).contains(&kind.len()) && kind.bytes().all(allowed),
        "a type's name must have 1 to 64 characters from a-z, 0-9, _ and -"
    );
    Ok(())
}
