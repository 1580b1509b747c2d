//! An object or a link, on its way between a file and a cluster.

use liana_client::{Id, Link};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Row {
    Object { id: Id, data: Vec<u8> },
    Link { id1: Id, id2: Id, time: Option<u64>, data: Vec<u8> },
}

/// Which rows a file holds.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Subject {
    /// The rows are links of this type
    #[arg(long, value_name = "TYPE")]
    links: Option<String>,
    /// The rows are objects of this type
    #[arg(long, value_name = "TYPE")]
    objects: Option<String>,
}

impl Row {
    pub fn link(id1: Id, Link { id2, time, data }: Link) -> Row {
        Row::Link { id1, id2, time: Some(time), data }
    }

    pub fn data(&self) -> &[u8] {
        let (Row::Object { data, .. } | Row::Link { data, .. }) = self;
        data
    }
}

impl Subject {
    pub fn is_links(&self) -> bool {
        self.links.is_some()
    }

    pub fn kind(&self) -> &str {
        self.links.as_deref().or(self.objects.as_deref()).unwrap_or_default()
    }
}

impl std::fmt::Display for Subject {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "'{}' {}", self.kind(), if self.is_links() { "links" } else { "objects" })
    }
}
