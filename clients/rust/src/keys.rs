//! The ids of keys that are not ids themselves, such as UUIDs.

use sha2::{Digest, Sha256};

use crate::graph::Id;

/// The id that `liana import` and `liana follow` give to a key in the id space with this name.
///
/// The key's exact text counts, so write a UUID in lower case with hyphens, and a number in decimal. The id is at least
/// 2^62, and so is never one that Liana hands out.
///
/// ```
/// let id = liana_client::key_id("user", "0b0e5f6c-3d1a-4c57-9a44-7f2d1c8e6b10");
/// ```
pub fn key_id(space: &str, key: &str) -> Id {
    let digest = Sha256::new().chain_update(space).chain_update(":").chain_update(key).finalize();
    1 << 62 | u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) >> 2
}

#[cfg(test)]
mod tests {
    #[test]
    fn keys_get_the_ids_that_all_clients_agree_on() {
        let file = std::fs::read(concat!(env!("CARGO_MANIFEST_DIR"), "/../key-ids.json")).unwrap();
        for [space, key, id] in serde_json::from_slice::<Vec<[String; 3]>>(&file).unwrap() {
            assert_eq!(super::key_id(&space, &key).to_string(), id);
        }
    }
}
