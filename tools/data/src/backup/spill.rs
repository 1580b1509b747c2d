//! Sorts more data than fits in memory into numbered temporary files.

use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

const BUFFERED_BYTES: usize = 16 << 20;

/// Each file keeps its values in their order. No file is held open, since there may be thousands.
pub struct Spill {
    /// A file's name is this, and its number.
    stem: PathBuf,
    buffers: Vec<Vec<u8>>,
    buffered: usize,
    sizes: Vec<u64>,
}

impl Spill {
    pub fn new(folder: &Path, name: &str, files: usize) -> Spill {
        Spill {
            stem: folder.join(name),
            buffers: vec![Vec::new(); files],
            buffered: 0,
            sizes: vec![0; files],
        }
    }

    pub fn files(&self) -> usize {
        self.sizes.len()
    }

    pub fn size(&self, file: usize) -> u64 {
        self.sizes[file]
    }

    pub fn push(&mut self, file: usize, value: &impl Serialize) -> Result<()> {
        let mut buffer = std::mem::take(&mut self.buffers[file]);
        let start = buffer.len();
        buffer.extend([0; 4]);
        buffer = postcard::to_extend(value, buffer)?;
        let bytes = buffer.len() - start;
        buffer[start..start + 4].copy_from_slice(&u32::try_from(bytes - 4)?.to_le_bytes());
        self.buffers[file] = buffer;
        self.sizes[file] += bytes as u64;
        self.buffered += bytes;
        if self.buffered >= BUFFERED_BYTES { self.flush() } else { Ok(()) }
    }

    /// Frees the memory.
    pub fn flush(&mut self) -> Result<()> {
        for file in 0..self.files() {
            let (buffer, path) = (std::mem::take(&mut self.buffers[file]), self.path(file));
            if !buffer.is_empty() {
                let written = File::options()
                    .create(true)
                    .append(true)
                    .open(&path)
                    .and_then(|mut it| it.write_all(&buffer));
                written.with_context(|| format!("cannot write {}", path.display()))?;
            }
        }
        self.buffered = 0;
        Ok(())
    }

    pub fn read<T: DeserializeOwned>(
        &self,
        file: usize,
        mut visit: impl FnMut(T) -> Result<()>,
    ) -> Result<()> {
        let saved: Box<dyn Read> = match File::open(self.path(file)) {
            Err(error)
                if error.kind() == ErrorKind::NotFound
                    && self.sizes[file] == self.buffers[file].len() as u64 =>
            {
                Box::new(std::io::empty())
            }
            opened => Box::new(opened?),
        };
        let mut input = BufReader::with_capacity(256 << 10, saved.chain(&self.buffers[file][..]));
        let (mut length, mut value) = ([0; 4], Vec::new());
        while !input.fill_buf()?.is_empty() {
            input.read_exact(&mut length)?;
            value.resize(u32::from_le_bytes(length) as usize, 0);
            input.read_exact(&mut value)?;
            visit(postcard::from_bytes(&value)?)?;
        }
        Ok(())
    }

    fn path(&self, file: usize) -> PathBuf {
        self.stem.with_extension(file.to_string())
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        (0..self.files()).for_each(|file| _ = std::fs::remove_file(self.path(file)));
    }
}
