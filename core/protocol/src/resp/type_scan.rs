//! The grammar and the cursors of `OBJ.SCAN` and `LINK.SCAN`.

use bytes::Bytes;
use liana_model::cluster::Topology;
use liana_model::type_scan::{ScanPosition, ScannedItem, ScannedType};
use liana_model::{MAX_NUMBER, ShardId, Version};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::arguments::{Arguments, Keyword, Parsed, set_once, unexpected};
use super::error::invalid;
use super::reply::Reply;

const DEFAULT_COUNT: u64 = 1000;
const MAX_COUNT: u64 = 10_000;

/// A parsed `OBJ.SCAN` or `LINK.SCAN`.
#[derive(Clone, Debug)]
pub struct TypeScanRequest {
    /// What to look for.
    pub kind: ScannedType,
    /// Where to go on, or `None` if the scan has ended.
    pub cursor: Option<ScanCursor>,
    /// The most items that the reply may hold.
    pub count: usize,
    /// A part has every so many of the shards.
    parts: u64,
    shards: ShardId,
    /// A hash of the cluster, the type and the part. With any other, a cursor would skip items without a sign.
    scope: u64,
}

/// Where a scan has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanCursor {
    /// The scan has finished its earlier shards.
    pub shard: ShardId,
    /// A version of the shard that covers every write from before the scan, or 0 if none is known yet.
    pub floor: Version,
    /// The shard's first item that is still to come.
    pub position: ScanPosition,
}

/// Returns `None` for any other command.
pub(super) fn parse(name: &[u8], arguments: &mut Arguments) -> Parsed<Option<TypeScanRequest>> {
    let type_name = arguments.peek().unwrap_or_default();
    let kind = match name {
        b"OBJ.SCAN" => ScannedType::Object(Bytes::copy_from_slice(arguments.name("the type")?.as_bytes())),
        b"LINK.SCAN" => ScannedType::Link(arguments.link_type()?.id),
        _ => return Ok(None),
    };
    let cursor = arguments.word("the cursor")?;
    let (mut count, mut part) = (None, None);
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"COUNT" => set_once(&mut count, arguments.number("the count")?, word)?,
            b"PART" => {
                set_once(&mut part, (arguments.number("the part")?, arguments.number("the parts")?), word)?
            }
            _ => return Err(unexpected(word)),
        }
    }
    let (count, (part, parts)) = (count.unwrap_or(DEFAULT_COUNT), part.unwrap_or((0, 1)));
    if !(1..=MAX_COUNT).contains(&count) {
        return Err(invalid(format!("the count is 1 to {MAX_COUNT}")));
    }
    if part >= parts {
        return Err(invalid("parts count from 0, so PART i parts needs an i below parts"));
    }
    let (scope, shards) =
        (scope_of(arguments.topology, name, type_name, [part, parts]), arguments.topology.catalog_shard());
    let mut request = TypeScanRequest { kind, cursor: None, count: count as usize, parts, shards, scope };
    request.cursor = match cursor {
        b"0" => request.start_of(part),
        text => Some(request.read_cursor(text).ok_or_else(|| {
            invalid("the cursor is garbled, or is of another type, part or cluster; a scan starts with the cursor 0")
        })?),
    };
    Ok(Some(request))
}

/// The shard of a cursor that has a floor.
pub(super) fn entered_shard(cursor: &[u8]) -> Option<ShardId> {
    let mut numbers = str::from_utf8(cursor).ok()?.split('-');
    numbers.next()?.parse().ok().filter(|_| numbers.next().is_some_and(|floor| floor != "0"))
}

fn scope_of(topology: &Topology, command: &[u8], type_name: &[u8], part: [u64; 2]) -> u64 {
    let scope = (&topology.spec().id, command, type_name, part);
    xxh3_64(&postcard::to_stdvec(&scope).expect("it always encodes"))
}

impl TypeScanRequest {
    /// The start of the part's next shard after this one, if it has another.
    pub fn after(&self, shard: ShardId) -> Option<ScanCursor> {
        self.start_of(u64::from(shard) + self.parts)
    }

    fn start_of(&self, shard: u64) -> Option<ScanCursor> {
        let shard = ShardId::try_from(shard).ok().filter(|&shard| shard < self.shards)?;
        Some(ScanCursor { shard, floor: 0, position: ScanPosition::default() })
    }

    /// Writes the reply, with the present cursor.
    pub fn reply(&self, items: &[ScannedItem], mut reply: Reply) {
        reply.array(2).bulk_or_nil(self.cursor.map(|cursor| self.write_cursor(cursor)).as_deref());
        reply.array(items.len());
        for item in items {
            match *item {
                ScannedItem::Object { id, version, .. } => reply.array(3).integer(id).integer(version),
                ScannedItem::Link { id1, id2, time, .. } => {
                    reply.array(4).integer(id1).integer(id2).integer(time)
                }
            }
            .bulk(item.data());
        }
    }

    fn write_cursor(&self, ScanCursor { shard, floor, position }: ScanCursor) -> String {
        let text = format!("{shard}-{floor}-{}-{}", position.id, position.id2);
        let checksum = xxh3_64_with_seed(text.as_bytes(), self.scope) as u32;
        format!("{text}-{checksum:08x}")
    }

    fn read_cursor(&self, text: &[u8]) -> Option<ScanCursor> {
        let mut numbers = str::from_utf8(text).ok()?.split('-').map(|number| number.parse::<u64>().ok());
        let mut next = |max: u64| numbers.next()?.filter(|&number| number <= max);
        let shard = self.start_of(next(MAX_NUMBER)?)?.shard;
        // A scan that has passed the highest id stands just after it.
        let (floor, id, id2) = (next(MAX_NUMBER)?, next(MAX_NUMBER + 1)?, next(MAX_NUMBER)?);
        let cursor = ScanCursor { shard, floor, position: ScanPosition { id, id2 } };
        (self.write_cursor(cursor).as_bytes() == text).then_some(cursor)
    }
}
