//! Finds the data block of a key, in about seven bytes of memory for each block.
//!
//! It is a B-tree that never changes. A node takes about two cache lines, and a search goes down one node at a time, so
//! that the searches of a batch can wait for memory together.
//!
//! ```text
//! node    the offset of its first child | entry ...
//! entry   bytes shared with the previous key: u8 | other bytes: u8 | the other bytes | the child's length
//! ```
//!
//! An entry's key is at least every key of its child. Children lie one after another: those of a leaf in the table, and
//! those of any other node in the tree's own bytes.

use std::ops::Range;

use super::block::{Extent, take_varint};

const FANOUT: usize = 16;
const WELL_FORMED: &str = "the builder wrote the node";

pub struct BlockIndex {
    nodes: Box<[u8]>,
    root: Cursor,
}

/// How far a search has come.
#[derive(Clone, Copy)]
pub struct Cursor {
    /// A node, or at height 0 a data block.
    pub extent: Extent,
    pub height: u8,
}

impl BlockIndex {
    pub fn root(&self) -> Cursor {
        self.root
    }

    pub fn node(&self, cursor: Cursor) -> &[u8] {
        &self.nodes[cursor.extent.offset as usize..cursor.extent.end() as usize]
    }

    /// Goes to the first child whose key is at least `key`, or else to the last child.
    pub fn descend(&self, cursor: Cursor, key: &[u8]) -> Cursor {
        let mut rest = self.node(cursor);
        let mut child = Extent { offset: take_varint(&mut rest).expect(WELL_FORMED), length: 0 };
        // What `key` shares with the previous entry, which is less than it. An entry that shares more with that
        // one is less too, and one that shares less is greater.
        let mut matched = 0;
        while let [shared, unshared, tail @ ..] = rest {
            let suffix;
            (suffix, rest) = tail.split_at(usize::from(*unshared));
            child = Extent { offset: child.end(), length: take_varint(&mut rest).expect(WELL_FORMED) };
            if usize::from(*shared) < matched {
                break;
            }
            if usize::from(*shared) == matched {
                let common = common_prefix(suffix, &key[matched..]);
                matched += common;
                if suffix.get(common) >= key.get(matched) {
                    break;
                }
            }
        }
        Cursor { extent: child, height: cursor.height - 1 }
    }

    /// Returns the data blocks that may have keys of the range, which must not be empty. There is at least one.
    pub fn blocks(&self, keys: &Range<&[u8]>) -> Blocks<'_> {
        let [(leaf, first), (_, last)] = [keys.start, keys.end].map(|key| {
            let mut leaf = self.root;
            while leaf.height > 1 {
                leaf = self.descend(leaf, key);
            }
            (leaf.extent, self.descend(leaf, key).extent)
        });
        let mut blocks =
            Blocks { rest: &self.nodes[leaf.offset as usize..], taken: 0, offset: 0, end: last.end() };
        blocks.offset = take_varint(&mut { blocks.rest }).expect(WELL_FORMED);
        while blocks.offset < first.offset {
            blocks.next();
        }
        blocks
    }

    pub fn bytes(&self) -> usize {
        self.nodes.len()
    }
}

/// Neighbouring data blocks. The leaves lie one after another, and all but the last are full.
pub struct Blocks<'a> {
    rest: &'a [u8],
    taken: usize,
    offset: u64,
    end: u64,
}

impl Iterator for Blocks<'_> {
    type Item = Extent;

    fn next(&mut self) -> Option<Extent> {
        if self.offset >= self.end {
            return None;
        }
        if self.taken.is_multiple_of(FANOUT) {
            take_varint(&mut self.rest).expect(WELL_FORMED);
        }
        self.rest = &self.rest[2 + usize::from(self.rest[1])..];
        let block = Extent { offset: self.offset, length: take_varint(&mut self.rest).expect(WELL_FORMED) };
        (self.offset, self.taken) = (block.end(), self.taken + 1);
        Some(block)
    }
}

/// Writes the nodes of one height.
#[derive(Default)]
pub struct BlockIndexBuilder {
    nodes: Vec<u8>,
    /// The last key and the extent of each node. The last node is still growing.
    written: Vec<(Vec<u8>, Extent)>,
    children: usize,
    end_of_children: u64,
}

impl BlockIndexBuilder {
    /// Adds a block whose keys are at most `key`. Returns `None` unless both follow those of the previous block.
    pub fn push(&mut self, key: &[u8], child: Extent) -> Option<()> {
        if self.written.last().is_some_and(|(last, _)| *key < **last || child.offset != self.end_of_children)
        {
            return None;
        }
        if self.children.is_multiple_of(FANOUT) {
            self.written.push((Vec::new(), Extent { offset: self.nodes.len() as u64, length: 0 }));
            push_varint(&mut self.nodes, child.offset);
        }
        let (last, node) = self.written.last_mut().expect("a node has been started");
        let (length, shared) = (u8::try_from(key.len()).ok()?, common_prefix(last, key));
        self.nodes.extend([shared as u8, length - shared as u8]);
        self.nodes.extend_from_slice(&key[shared..]);
        push_varint(&mut self.nodes, child.length);
        key.clone_into(last);
        node.length = self.nodes.len() as u64 - node.offset;
        self.children += 1;
        self.end_of_children = child.end();
        Some(())
    }

    /// Returns `None` if there are no blocks.
    pub fn finish(mut self) -> Option<BlockIndex> {
        let mut height = 1;
        while self.written.len() > 1 {
            let mut parents = BlockIndexBuilder { nodes: self.nodes, ..Default::default() };
            for (key, node) in self.written {
                parents.push(&key, node).expect("nodes are written in order");
            }
            (self, height) = (parents, height + 1);
        }
        Some(BlockIndex {
            root: Cursor { extent: self.written.first()?.1, height },
            nodes: self.nodes.into(),
        })
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

fn push_varint(bytes: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}
