//! A table's *summary*: all that a get needs of it except its data blocks. It is built from the table's *tail*:
//!
//! ```text
//! data block ... | filter | index | range tombstones | properties | metaindex | footer
//! ```
//!
//! The metaindex names the other parts. A partitioned filter or index is several blocks and an index of those.

use std::collections::BTreeMap;

use super::block::{Block, Extent, Unpacker, split_internal_key, take_varint};
use super::block_index::{BlockIndex, BlockIndexBuilder};
use super::filter::{Filter, FilterBuilder};
use super::sort_key::SortKey;
use super::super_version::Listing;
use super::tombstones::Tombstones;
use crate::linux::table::Table;

const FOOTER_BYTES: usize = 53;
/// A footer begins with the kind of checksum, which is XXH3, and a marker.
const FOOTER_START: [u8; 5] = [4, 0x3e, 0, 0x7a, 0];
/// It ends with the version of the format, which is 7, and the magic number of block-based tables.
const FOOTER_END: [u8; 12] = [7, 0, 0, 0, 0xf7, 0xcf, 0xf4, 0x85, 0xb7, 0x41, 0xe2, 0x88];
/// The properties, the metaindex and the footer take far less than this.
const LAST_BYTES: u64 = 16 << 10;
const MAX_BLOCK_BYTES: usize = 64 << 20;
const WHOLE_INDEX: [u8; 4] = [0; 4];
const PARTITIONED_INDEX: [u8; 4] = [2, 0, 0, 0];

pub struct Summary {
    /// A random number of this table's, which is part of each checksum.
    pub salt: u32,
    pub filter: Filter,
    /// `None` if the table holds only range tombstones.
    pub blocks: Option<BlockIndex>,
    pub tombstones: Tombstones,
}

impl Summary {
    /// Reads the table twice. Returns `None` if its tail is damaged, patched, or in an unexpected format.
    pub fn load(file: &Table, listing: &Listing) -> Option<Summary> {
        let end = Tail::read(file, file.size.saturating_sub(LAST_BYTES))?;
        let parts = end.names(end.metaindex)?;
        let part = |name: &str| Extent::take_handle(&mut &parts.get(name)?[..]);
        let properties = end.names(part("rocksdb.properties")?)?;
        let number = |name: &str| take_varint(&mut &properties.get(name)?[..]);
        if number("rocksdb.index.value.is.delta.encoded")? != 1 || part("rocksdb.compression_dict").is_some()
        {
            return None;
        }
        let suffix = if number("rocksdb.index.key.is.user.key")? == 1 { 0 } else { 8 };
        let data_bytes = number("rocksdb.data.size")?;
        let tail = if data_bytes < end.offset { Tail::read(file, data_bytes)? } else { end };

        let (mut filter, mut blocks) = (FilterBuilder::default(), BlockIndexBuilder::default());
        if data_bytes > 0 {
            match part("partitionedfilter.rocksdb.BuiltinBloomFilter") {
                Some(top) => {
                    tail.index(top, suffix, |key, it| filter.push(SortKey::new(key), &tail.block(it)?))
                }
                None => {
                    filter.push(listing.largest, &tail.block(part("fullfilter.rocksdb.BuiltinBloomFilter")?)?)
                }
            }?;
            let top = part("rocksdb.index")?;
            let mut indexed_bytes = 0;
            let mut add = |index| {
                tail.index(index, suffix, |key, block| {
                    indexed_bytes = block.length.saturating_add(indexed_bytes);
                    blocks.push(key, block)
                })
            };
            match *properties.get("rocksdb.block.based.table.index.type")?.first_chunk()? {
                WHOLE_INDEX => add(top),
                PARTITIONED_INDEX => tail.index(top, suffix, |_, partition| add(partition)),
                _ => None,
            }?;
            if filter.is_empty() || indexed_bytes != data_bytes {
                return None;
            }
        }

        let mut ranges = Vec::new();
        if let Some(extent) = part("rocksdb.range_del") {
            Block::parse(&tail.block(extent)?)?.for_each(|start, end| {
                let (start, sequence, _) = split_internal_key(start)?;
                ranges
                    .push((SortKey::new(start)..SortKey::new(end), sequence.max(listing.smallest_sequence)));
                Some(())
            })?;
        }
        Some(Summary {
            salt: tail.salt,
            filter: filter.finish(),
            blocks: blocks.finish(),
            tombstones: Tombstones::new(ranges),
        })
    }

    pub fn bytes(&self) -> usize {
        self.filter.bytes() + self.blocks.as_ref().map_or(0, BlockIndex::bytes) + self.tombstones.bytes()
    }
}

/// The bytes of a table from `offset` to its end.
struct Tail {
    offset: u64,
    bytes: Vec<u8>,
    salt: u32,
    metaindex: Extent,
}

impl Tail {
    /// The footer's own checksum is not verified, because no block's would match with a wrong salt or a wrong size.
    fn read(file: &Table, offset: u64) -> Option<Tail> {
        let mut bytes = vec![0; file.size.checked_sub(offset)? as usize];
        file.read_waiting(offset, &mut bytes).ok().filter(|&read| read == bytes.len())?;
        let footer =
            bytes.last_chunk::<FOOTER_BYTES>()?.strip_prefix(&FOOTER_START)?.strip_suffix(&FOOTER_END)?;
        let [_checksum, salt, metaindex] = footer.as_chunks().0.first_chunk()?.map(u32::from_le_bytes);
        let metaindex = Extent::of_block_before(file.size - FOOTER_BYTES as u64, metaindex)?;
        Some(Tail { offset, bytes, salt, metaindex })
    }

    fn block(&self, extent: Extent) -> Option<Vec<u8>> {
        let start = extent.offset.checked_sub(self.offset)? as usize;
        let stored = self.bytes.get(start..)?.get(..extent.length as usize)?;
        Unpacker::new(MAX_BLOCK_BYTES).unpack(stored, extent.offset, self.salt).map(Vec::from)
    }

    /// Parses a block whose keys are names.
    fn names(&self, extent: Extent) -> Option<BTreeMap<String, Vec<u8>>> {
        let mut values = BTreeMap::new();
        Block::parse(&self.block(extent)?)?.for_each(|name, value| {
            values.insert(String::from_utf8_lossy(name).into(), value.into());
            Some(())
        })?;
        Some(values)
    }

    /// Visits the entries of an index, without the last `suffix` bytes of each key.
    fn index(
        &self,
        extent: Extent,
        suffix: usize,
        mut visit: impl FnMut(&[u8], Extent) -> Option<()>,
    ) -> Option<()> {
        Block::parse(&self.block(extent)?)?
            .for_each_handle(|key, child| visit(&key[..key.len().checked_sub(suffix)?], child))
    }
}
