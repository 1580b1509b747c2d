//! Scans of all the objects or links of a type.

use redis::Value;

use crate::client::Client;
use crate::error::Result;
use crate::graph::{Id, Version};
use crate::reply::parse;

/// The cursor of a scan that has ended. One that is resumed from it has no pages.
pub const SCAN_END: &str = "end";

/// An object that a scan has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScannedObject {
    /// The object's id.
    pub id: Id,
    /// Its version, which [`if_version`](crate::Write::if_version) takes.
    pub version: Version,
    /// The application's bytes.
    pub data: Vec<u8>,
}

/// A link that a scan has found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScannedLink {
    /// The id whose list has the link.
    pub id1: Id,
    /// The id that the link points to.
    pub id2: Id,
    /// The link's sort key.
    pub time: u64,
    /// The application's bytes.
    pub data: Vec<u8>,
}

/// Visits every item of a type that lasts from its first page to its last, exactly once.
pub struct Scan<'c, T> {
    client: &'c Client,
    command: [String; 2],
    item: fn(Value) -> Result<T>,
    cursor: String,
    page_size: u64,
    part: (u64, u64),
}

impl Client {
    /// Starts a scan of the objects of a type. A deadline applies to all of its pages together.
    pub fn scan_objects(&self, kind: &str) -> Scan<'_, ScannedObject> {
        let item = |fields| parse(fields).map(|(id, version, data)| ScannedObject { id, version, data });
        Scan::new(self, ["OBJ.SCAN", kind], item)
    }

    /// The same for the links of a type.
    pub fn scan_links(&self, kind: &str) -> Scan<'_, ScannedLink> {
        let item = |fields| parse(fields).map(|(id1, id2, time, data)| ScannedLink { id1, id2, time, data });
        Scan::new(self, ["LINK.SCAN", kind], item)
    }
}

impl<'c, T> Scan<'c, T> {
    fn new(client: &'c Client, command: [&str; 2], item: fn(Value) -> Result<T>) -> Self {
        Scan {
            client,
            command: command.map(String::from),
            item,
            cursor: "0".into(),
            page_size: 1000,
            part: (0, 1),
        }
    }

    /// Goes on from a saved [cursor](Scan::cursor), which must be of the same type and part.
    pub fn resume(self, cursor: &str) -> Self {
        Scan { cursor: cursor.into(), ..self }
    }

    /// The most items in a page, from 1 to 10,000. The default is 1,000.
    pub fn page_size(self, page_size: u64) -> Self {
        Scan { page_size, ..self }
    }

    /// The scans with `part` from 0 to `parts` - 1 divide the items among them.
    pub fn part(self, part: u64, parts: u64) -> Self {
        Scan { part: (part, parts), ..self }
    }

    /// The position after the last page that was returned, which is [`SCAN_END`] once the scan has ended.
    pub fn cursor(&self) -> &str {
        &self.cursor
    }

    /// Returns the next page, which may be empty, or `None` once the scan has ended. After an error, call it again.
    pub async fn next_page(&mut self) -> Result<Option<Vec<T>>> {
        if self.cursor == SCAN_END {
            return Ok(None);
        }
        let mut command = redis::Cmd::new();
        command.arg(&self.command).arg(&self.cursor).arg(("COUNT", self.page_size)).arg(("PART", self.part));
        let (next, items): (Option<String>, Vec<Value>) = self.client.call(&command).await?;
        let items = items.into_iter().map(self.item).collect::<Result<_>>()?;
        self.cursor = next.unwrap_or_else(|| SCAN_END.into());
        Ok(Some(items))
    }
}
