//! A temporary file behind a cache of a fixed size. A plan reads and writes each of its small values many times, and a system call for
//! each made planning three times as slow.

use std::fs::File;
use std::io::Result;
use std::os::unix::fs::FileExt;

const PAGE: usize = 4096;

/// The file has no name, and so ends with the process.
pub struct CachedFile {
    file: File,
    /// The file has whole pages up to here.
    length: u64,
    /// A page can be in only one of them.
    slots: Vec<Option<Page>>,
}

struct Page {
    offset: u64,
    is_changed: bool,
    bytes: Box<[u8; PAGE]>,
}

impl CachedFile {
    pub fn new(cache_bytes: usize) -> Result<CachedFile> {
        let slots = (0..cache_bytes.div_ceil(PAGE)).map(|_| None).collect();
        Ok(CachedFile { file: tempfile::tempfile()?, length: 0, slots })
    }

    pub fn read(&mut self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut data = Vec::with_capacity(length);
        while data.len() < length {
            let (page, start) = self.page_with(offset + data.len() as u64)?;
            data.extend(&page.bytes[start..PAGE.min(start + length - data.len())]);
        }
        Ok(data)
    }

    pub fn write(&mut self, mut offset: u64, mut data: &[u8]) -> Result<()> {
        while !data.is_empty() {
            let (page, start) = self.page_with(offset)?;
            let (part, rest) = data.split_at(data.len().min(PAGE - start));
            page.bytes[start..][..part.len()].copy_from_slice(part);
            page.is_changed = true;
            (offset, data) = (offset + part.len() as u64, rest);
        }
        Ok(())
    }

    /// Also returns where the byte lies in the page.
    fn page_with(&mut self, byte: u64) -> Result<(&mut Page, usize)> {
        let (number, start) = (byte / PAGE as u64, byte as usize % PAGE);
        let (offset, slot) = (byte - start as u64, number as usize % self.slots.len());
        let slot = &mut self.slots[slot];
        if let Some(other) = slot.as_ref().filter(|page| page.offset != offset && page.is_changed) {
            self.file.write_all_at(&*other.bytes, other.offset)?;
            self.length = self.length.max(other.offset + PAGE as u64);
        }
        let page = match slot.take().filter(|page| page.offset == offset) {
            Some(page) => page,
            None => {
                let mut bytes = Box::new([0; PAGE]);
                if offset < self.length {
                    self.file.read_exact_at(&mut *bytes, offset)?;
                }
                Page { offset, is_changed: false, bytes }
            }
        };
        Ok((slot.insert(page), start))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_file_that_is_far_larger_than_its_cache_returns_what_was_last_written() {
        let (mut file, mut expected) = (CachedFile::new(2 * PAGE).unwrap(), vec![0; 20 * PAGE]);
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..2000 {
            let (offset, length) = (random.random_range(0..17 * PAGE), random.random_range(0..3 * PAGE));
            if random.random() {
                let data = Vec::from_iter((0..length).map(|n| (n + round) as u8));
                file.write(offset as u64, &data).unwrap();
                expected[offset..][..length].copy_from_slice(&data);
            } else {
                assert_eq!(file.read(offset as u64, length).unwrap(), expected[offset..][..length]);
            }
        }
    }
}
