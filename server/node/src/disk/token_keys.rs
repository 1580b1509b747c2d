//! The two files in which a leader keeps the [keys that sign tokens](liana_model::token_keys).
//!
//! The keys are outside the store, so tokens stay good when the store is lost and recovered. A standalone server has no
//! peer to learn them from again, so there are two copies, each with a checksum.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use liana_model::Now;
use liana_model::token_keys::{TokenKey, TokenKeys};
use xxhash_rust::xxh3::xxh3_64;

use super::{bad_sectors, spare_copies};

pub(super) const FILES: [&str; 2] = ["token-keys-1", "token-keys-2"];

/// Keeps the files of one data folder up to date.
pub struct TokenKeyFiles {
    folder: PathBuf,
    /// How many keys each of the files has.
    saved: [usize; 2],
}

impl TokenKeyFiles {
    /// Adds the keys of each intact file to `keys`. Fails if a read error hides keys that no other leader may have, since
    /// a new key would then overwrite them.
    pub fn load(folder: &Path, keys: &TokenKeys) -> io::Result<TokenKeyFiles> {
        let mut unreadable = None;
        let saved = FILES.map(|name| {
            let path = folder.join(name);
            let found = match bad_sectors::read(&path) {
                Ok(Some(bytes)) => decode(&bytes).unwrap_or_default(),
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                Ok(None) | Err(_) => {
                    unreadable = Some(path);
                    Vec::new()
                }
            };
            found.iter().for_each(|&key| keys.insert(key));
            found.len()
        });
        if let Some(path) = unreadable.filter(|_| keys.is_empty()) {
            spare_copies::check(&path)?;
        }
        Ok(TokenKeyFiles { folder: folder.into(), saved })
    }

    /// Rewrites the files that lack some key.
    pub fn save(&mut self, keys: &TokenKeys) -> io::Result<()> {
        let keys: Vec<_> = keys.iter().copied().collect();
        // The better file comes last, so that a crash or a full disk cannot destroy the only intact one.
        for file in if self.saved[0] <= self.saved[1] { [0, 1] } else { [1, 0] } {
            if self.saved[file] < keys.len() {
                write(&self.folder.join(FILES[file]), &keys)?;
                File::open(&self.folder)?.sync_all()?;
                self.saved[file] = keys.len();
            }
        }
        Ok(())
    }

    /// Creates the first key. It is saved before it is added to `keys`, so no token is signed with a key that a crash
    /// could lose.
    pub fn create_key(&mut self, keys: &TokenKeys, now: Now) -> io::Result<()> {
        let key = TokenKey { created_us: now.wall_us, secret: rand::random() };
        let saved = self.save(&TokenKeys::from_iter([key]));
        if saved.is_ok() {
            keys.insert(key);
        } else {
            self.saved = [0; 2];
        }
        saved
    }
}

fn decode(bytes: &[u8]) -> Option<Vec<TokenKey>> {
    let (checksum, body) = bytes.split_first_chunk()?;
    if *checksum == xxh3_64(body).to_le_bytes() { postcard::from_bytes(body).ok() } else { None }
}

fn write(file: &Path, keys: &[TokenKey]) -> io::Result<()> {
    let body = postcard::to_stdvec(keys).expect("keys always encode");
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(file)?;
    file.write_all(&[&xxh3_64(&body).to_le_bytes()[..], &body].concat())?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_damaged_file_is_rewritten_from_the_other() {
        let folder = tempfile::tempdir().unwrap();
        let created = TokenKeys::default();
        TokenKeyFiles::load(folder.path(), &created).unwrap().create_key(&created, Now::default()).unwrap();
        for name in FILES {
            fs::write(folder.path().join(name), b"not the keys").unwrap();
            let loaded = TokenKeys::default();
            TokenKeyFiles::load(folder.path(), &loaded).unwrap().save(&loaded).unwrap();
            assert!(!loaded.is_empty() && loaded.newest() == created.newest());
        }
    }
}
