//! Gives each table ids of its own.

use std::str::FromStr;
use std::sync::Arc;

use liana_client::{Id, key_id};
use serde::{Deserialize, Serialize};

/// A power of ten, so that a person can read the space and the key off an id.
const IDS_PER_SPACE: Id = 1_000_000_000_000;
/// Every numbered space ends below 2^50, where the ids of `OBJ.ADD` begin. Such ids are also exact in JavaScript.
const LAST_SPACE: u16 = 1000;
/// No key of a named space has a lower id.
pub const FIRST_HASHED_ID: Id = 1 << 62;
const MAX_KEY_BYTES: usize = 4096;

/// How the keys of one table become ids. Each SQL table has keys of its own, but Liana's objects share one set of ids.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(untagged, try_from = "serde_json::Value")]
pub enum IdSpace {
    /// Integer keys are moved into a range.
    Numbered(IdRange),
    /// Keys of any kind are hashed with this name. Each must be claimed in the [`KeyRegistry`](crate::KeyRegistry)
    /// before its id is written to.
    Named(String),
}

/// The ids of a numbered space.
///
/// The row with the key 42 in space 3 gets the id 3,000,000,000,042. Space 0, the default, leaves keys of any size as they
/// are. It suits keys that are already unique across tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct IdRange(u16);

/// A key of a named space.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HashedKey {
    /// The hash of the text.
    pub id: Id,
    /// The space's name, a colon, and the key.
    pub text: Arc<str>,
}

impl IdSpace {
    /// Whether its keys are hashed.
    pub fn is_named(&self) -> bool {
        matches!(self, IdSpace::Named(_))
    }

    /// Whether several tables may have this space, if their keys are unique across them.
    pub fn may_be_shared(&self) -> bool {
        self.is_named() || *self == IdSpace::default()
    }

    /// The id of the row with this key. A key that it hashes is added to `hashed`.
    pub fn id(&self, key: &str, hashed: &mut Vec<HashedKey>) -> Result<Id, String> {
        match self {
            IdSpace::Numbered(range) => {
                range.id(key.parse().map_err(|_| format!("{key} is negative, so it cannot be an id"))?)
            }
            IdSpace::Named(_) if key.len() > MAX_KEY_BYTES => {
                Err(format!("the key has {} bytes, and may have at most {MAX_KEY_BYTES}", key.len()))
            }
            IdSpace::Named(name) => {
                let id = key_id(name, key);
                hashed.push(HashedKey { id, text: [name, ":", key].concat().into() });
                Ok(id)
            }
        }
    }

    /// Whether a key of this space could have this id.
    pub fn may_have(&self, id: Id) -> bool {
        match self {
            IdSpace::Numbered(range) => range.key(id).is_some(),
            IdSpace::Named(_) => id >= FIRST_HASHED_ID,
        }
    }

    /// The key of the row with this id, if the id is in this space. `recorded` is the key that the id is known to have.
    pub fn key(&self, id: Id, recorded: Option<&HashedKey>) -> Option<String> {
        match self {
            IdSpace::Numbered(range) => Some(range.key(id)?.to_string()),
            IdSpace::Named(name) => Some(recorded?.text.strip_prefix(name)?.strip_prefix(':')?.to_owned()),
        }
    }
}

impl IdRange {
    /// The space after the tables' spaces, in which Liana's tools keep their own objects.
    pub const TOOLS: IdRange = IdRange(LAST_SPACE + 1);

    /// The id of the row with this key. It fails if the key would reach into the next space.
    pub fn id(self, key: u64) -> Result<Id, String> {
        if self.0 != 0 && key >= IDS_PER_SPACE {
            return Err(format!(
                "{key} is too large for id space {}, whose keys must be below 10^12; a space with a name takes any key",
                self.0
            ));
        }
        Ok(self.first_id() + key)
    }

    /// The key of the row with this id, if the id is in this space.
    pub fn key(self, id: Id) -> Option<u64> {
        let key = id.checked_sub(self.first_id())?;
        if self.0 == 0 || key < IDS_PER_SPACE { Some(key) } else { None }
    }

    fn first_id(self) -> Id {
        Id::from(self.0) * IDS_PER_SPACE
    }
}

impl Default for IdSpace {
    fn default() -> IdSpace {
        IdSpace::Numbered(IdRange(0))
    }
}

impl TryFrom<serde_json::Value> for IdSpace {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<IdSpace, String> {
        match value {
            serde_json::Value::String(text) => text.parse(),
            serde_json::Value::Number(number) => number.to_string().parse(),
            _ => Err(not_a_space()),
        }
    }
}

impl FromStr for IdSpace {
    type Err = String;

    fn from_str(text: &str) -> Result<IdSpace, String> {
        if text.starts_with(char::is_alphabetic) && liana_model::name::parse(text.as_bytes()).is_some() {
            return Ok(IdSpace::Named(text.to_owned()));
        }
        let number = text.parse().ok().filter(|&number| number <= LAST_SPACE);
        number.map(|number| IdSpace::Numbered(IdRange(number))).ok_or_else(not_a_space)
    }
}

fn not_a_space() -> String {
    format!(
        "an id space is a number from 0 to {LAST_SPACE}, or a name of up to 64 characters from a-z, 0-9, _ and - that \
         begins with a letter"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_key_gets_a_different_id_in_each_space() {
        assert_eq!(IdRange(0).id(42), Ok(42));
        assert_eq!(IdRange(3).id(42), Ok(3_000_000_000_042));
        assert_eq!(IdRange(3).key(3_000_000_000_042), Some(42));
        assert_eq!(IdRange(2).key(3_000_000_000_042), None);
        assert_eq!(IdRange(4).key(3_000_000_000_042), None);
    }

    #[test]
    fn no_space_reaches_into_the_next_or_into_the_ids_that_liana_allocates() {
        assert!(IdRange(1).id(IDS_PER_SPACE).is_err());
        assert!(IdRange::TOOLS.id(IDS_PER_SPACE - 1).unwrap() < 1 << 50);
        assert!("1001".parse::<IdSpace>().is_err());
    }

    #[test]
    fn a_hashed_id_leads_back_to_its_key_only_in_its_own_space() {
        let [user, users] = ["user", "users"].map(|name| name.parse::<IdSpace>().unwrap());
        let mut hashed = Vec::new();
        let id = users.id("did:plc:a", &mut hashed).unwrap();
        assert_eq!(users.key(id, hashed.first()).as_deref(), Some("did:plc:a"));
        assert_eq!(user.key(id, hashed.first()), None);
        assert!(user.id(&"k".repeat(MAX_KEY_BYTES + 1), &mut hashed).is_err());
        assert!(["1o", "a:b", "User", "", "-1"].iter().all(|text| text.parse::<IdSpace>().is_err()));
    }

    /// The checkpoints of `liana follow` hold a hash of this.
    #[test]
    fn a_numbered_space_is_serialized_as_its_number() {
        assert_eq!(serde_json::to_string(&"3".parse::<IdSpace>().unwrap()).unwrap(), "3");
    }
}
