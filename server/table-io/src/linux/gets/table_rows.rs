//! Steps through the rows of some neighbouring blocks of one table. Every function returns `None` if a read fails, or for
//! bytes that it does not understand.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use super::block::{Block, Extent, Unpacker, split_internal_key, take_entry};
use super::block_index::Blocks;
use crate::linux::batch::{BlockRead, read_each};
use crate::linux::ring::MAX_READ_BYTES;
use crate::linux::table::Table;

/// A further block costs far less than a further wait, so the first read takes enough for a page of small rows. Each later
/// read is larger by the same factor.
const FIRST_BLOCKS: usize = 4;
const MAX_BLOCKS: usize = 32;

pub struct TableRows<'a> {
    file: Arc<Table>,
    salt: u32,
    unread: Peekable<Blocks<'a>>,
    blocks_in_next_read: usize,
    /// The entries of the blocks of the last read. A block's first key is whole, so they can follow one another.
    entries: Vec<u8>,
    key: Vec<u8>,
    /// Where the present row's value lies in `entries`. It is `None` at the end.
    value: Option<Range<usize>>,
}

impl<'a> TableRows<'a> {
    /// It has no row before [`TableRows::seek_all`].
    pub fn new(file: Arc<Table>, salt: u32, blocks: Blocks<'a>) -> TableRows<'a> {
        let (unread, (entries, key, value)) = (blocks.peekable(), Default::default());
        TableRows { file, salt, unread, blocks_in_next_read: FIRST_BLOCKS, entries, key, value }
    }

    /// Moves each table to its first row from `start` on.
    pub fn seek_all(tables: &mut [TableRows], start: &[u8]) -> Option<()> {
        read_next_blocks(tables)?;
        for table in tables {
            table.advance()?;
            while table.value.is_some() && split_internal_key(&table.key)?.0 < start {
                table.advance()?;
            }
        }
        Some(())
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        Some((&self.key, &self.entries[self.value.clone()?]))
    }

    pub fn advance(&mut self) -> Option<()> {
        while self.value.as_ref()?.end == self.entries.len() {
            if self.unread.peek().is_none() {
                self.value = None;
                return Some(());
            }
            read_next_blocks(std::slice::from_mut(self))?;
        }
        let mut rest = &self.entries[self.value.as_ref()?.end..];
        let length = take_entry(&mut rest, &mut self.key)?.len();
        let end = self.entries.len() - rest.len();
        self.value = Some(end - length..end);
        split_internal_key(&self.key).map(drop)
    }

    fn next_read(&mut self) -> Option<(BlockRead, Vec<Extent>)> {
        let offset = self.unread.peek()?.offset;
        let fits = |block: &Extent| block.end() - offset <= MAX_READ_BYTES as u64;
        let blocks = Vec::from_iter((0..self.blocks_in_next_read).map_while(|_| self.unread.next_if(fits)));
        self.blocks_in_next_read = (self.blocks_in_next_read * FIRST_BLOCKS).min(MAX_BLOCKS);
        let length = (blocks.last()?.end() - offset) as usize;
        Some((BlockRead { table: self.file.clone(), offset, length }, blocks))
    }

    fn take_blocks(&mut self, blocks: &[Extent], mut bytes: &[u8], unpacker: &mut Unpacker) -> Option<()> {
        self.entries.clear();
        self.entries.reserve(bytes.len());
        for block in blocks {
            let contents =
                unpacker.unpack(bytes.split_off(..block.length as usize)?, block.offset, self.salt)?;
            self.entries.extend_from_slice(Block::parse(contents)?.entries);
        }
        self.value = Some(0..0);
        Some(())
    }
}

fn read_next_blocks(tables: &mut [TableRows]) -> Option<()> {
    let mut left = tables.len();
    let reads =
        tables.iter_mut().map(|table| table.next_read().map(|(read, blocks)| (read, (table, blocks))));
    let mut unpacker = Unpacker::new(MAX_READ_BYTES);
    read_each(reads.flatten(), |(table, blocks), bytes| {
        table.take_blocks(&blocks, bytes, &mut unpacker).inspect(|()| left -= 1).is_some()
    });
    (left == 0).then_some(())
}
