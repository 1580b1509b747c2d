//! Keeps a read-only leader's [evidence of a loss](UnsavedEvidence) through a restart.
//!
//! The file is allocated while the disk has room, and is then overwritten in place, which most file systems allow even when
//! they are full. It has two slots that are written one after the other, so that neither a torn write nor a bad sector loses
//! the evidence.

use std::fs::File;
use std::io::{self, ErrorKind};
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
    /// Reads the file, and allocates it if that has not been done and the disk allows it. Fails if neither slot can be
    /// read. The other voters cannot stand in for the file, since the evidence may be against them.
    pub fn open(data: &Path) -> io::Result<EvidenceFile> {
        let path = data.join(FILE);
        let slots = [0, 1].map(|slot| read_slot(&path, slot));
        if let [Err(error), Err(_)] = &slots {
            return Err(io::Error::other(format!(
                "{} cannot be read, and may show that writes were lost: {error}. If it is lost for good, move it away",
                path.display()
            )));
        }
        let records = slots.map(|slot| slot.ok().map(|bytes| decode(&bytes).unwrap_or_default()));
        let newest = records.iter().flatten().max_by_key(|(generation, _)| *generation);
        let (generation, evidence) = newest.cloned().expect("one slot was read");
        let is_in_both = records.iter().all(|record| record.as_ref().is_some_and(|it| it.1 == evidence));
        let mut file = EvidenceFile { path, generation, evidence };
        _ = file.allocate();
        if !is_in_both {
            _ = file.write_older_slot(&file.evidence.clone());
        }
        Ok(file)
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
        self.write_older_slot(&evidence)?;
        self.write_older_slot(&evidence)?;
        self.evidence = evidence;
        Ok(())
    }

    fn write_older_slot(&mut self, evidence: &[UnsavedEvidence]) -> io::Result<()> {
        let generation = self.generation + 1;
        let body = postcard::to_stdvec(&(generation, evidence)).expect("evidence always encodes");
        let file = File::options().write(true).open(&self.path)?;
        file.write_all_at(
            &[&xxh3_64(&body).to_le_bytes()[..], &body].concat(),
            generation % 2 * SLOT_BYTES as u64,
        )?;
        file.sync_data()?;
        self.generation = generation;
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

/// A slot that has not been allocated is empty.
fn read_slot(path: &Path, slot: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; SLOT_BYTES];
    match bad_sectors::retry(path, || File::open(path)?.read_exact_at(&mut bytes, (slot * SLOT_BYTES) as u64))
    {
        Ok(None) => Err(io::Error::other("it has a bad sector")),
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Err(error),
        _ => Ok(bytes),
    }
}

fn decode(slot: &[u8]) -> Option<(u64, Vec<UnsavedEvidence>)> {
    let (checksum, body) = slot.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (record, unused) = postcard::take_from_bytes(body).ok()?;
    (*checksum == xxh3_64(&body[..body.len() - unused.len()]).to_le_bytes()).then_some(record)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use liana_model::history::ShardPosition;

    use super::*;

    #[test]
    fn damage_to_either_slot_loses_no_evidence_even_twice_in_a_row() {
        let encoded = postcard::to_stdvec(&(7u16, ShardPosition::default(), true)).unwrap();
        let evidence = vec![postcard::from_bytes(&encoded).unwrap()];
        let folder = tempfile::tempdir().unwrap();
        EvidenceFile::open(folder.path()).unwrap().save(evidence.clone()).unwrap();
        let file = File::options().write(true).open(folder.path().join(FILE)).unwrap();
        for slot in [1, 0, 0, 1] {
            file.write_all_at(b"damage", slot * SLOT_BYTES as u64).unwrap();
            assert_eq!(EvidenceFile::open(folder.path()).unwrap().evidence(), evidence);
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_an_empty_one() {
        let folder = tempfile::tempdir().unwrap();
        fs::create_dir(folder.path().join(FILE)).unwrap();
        assert!(EvidenceFile::open(folder.path()).is_err());
    }
}
