//! Keeps a read-only leader's [evidence of a loss](UnsavedEvidence) through a restart.
//!
//! The file is allocated while the disk has room, and is then overwritten in place, which most file systems allow even when
//! they are full. It has two slots that are written in turn, so that a torn write leaves the earlier evidence.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use liana_store::UnsavedEvidence;
use xxhash_rust::xxh3::xxh3_64;

use super::bad_sectors;

pub const FILE: &str = "evidence";
const SLOT_BYTES: usize = 64 << 10;
const CHECKSUM_BYTES: usize = 8;
/// No piece takes more than 64 bytes, so this many fit into a slot.
const MAX_PIECES: usize = 1000;

pub struct EvidenceFile {
    path: PathBuf,
    /// Counts the writes, and so says which slot is the newer one.
    generation: u64,
    evidence: Vec<UnsavedEvidence>,
}

impl EvidenceFile {
    /// Reads the file, and allocates it if that has not been done and the disk allows it.
    pub fn open(data: &Path) -> EvidenceFile {
        let path = data.join(FILE);
        let bytes = bad_sectors::read(&path).ok().flatten().unwrap_or_default();
        let newest = bytes.chunks(SLOT_BYTES).filter_map(decode).max_by_key(|(generation, _)| *generation);
        let (generation, evidence) = newest.unwrap_or_default();
        let file = EvidenceFile { path, generation, evidence };
        _ = file.allocate();
        file
    }

    pub fn evidence(&self) -> &[UnsavedEvidence] {
        &self.evidence
    }

    /// Durably replaces the evidence, unless it is the same.
    pub fn save(&mut self, mut evidence: Vec<UnsavedEvidence>) -> io::Result<()> {
        evidence.truncate(MAX_PIECES);
        if evidence == self.evidence {
            return Ok(());
        }
        let generation = self.generation + 1;
        let body = postcard::to_stdvec(&(generation, &evidence)).expect("evidence always encodes");
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(
            &[&xxh3_64(&body).to_le_bytes()[..], &body].concat(),
            generation % 2 * SLOT_BYTES as u64,
        )?;
        file.sync_data()?;
        (self.generation, self.evidence) = (generation, evidence);
        Ok(())
    }

    fn allocate(&self) -> io::Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        let length = file.metadata()?.len();
        let missing = (2 * SLOT_BYTES).saturating_sub(length as usize);
        if missing > 0 {
            file.write_all_at(&vec![0; missing], length)?;
            file.sync_all()?;
            File::open(self.path.with_file_name("."))?.sync_all()?;
        }
        Ok(())
    }
}

fn decode(slot: &[u8]) -> Option<(u64, Vec<UnsavedEvidence>)> {
    let (checksum, body) = slot.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (record, unused) = postcard::take_from_bytes(body).ok()?;
    (*checksum == xxh3_64(&body[..body.len() - unused.len()]).to_le_bytes()).then_some(record)
}
