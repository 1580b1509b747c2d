//! Gives each table a range of ids of its own.

use std::str::FromStr;

use liana_client::Id;
use serde::{Deserialize, Serialize};

/// A power of ten, so that a person can read the space and the key off an id.
const IDS_PER_SPACE: Id = 1_000_000_000_000;
/// Every space ends below 2^50, where the ids of `OBJ.ADD` begin. Such ids are also exact in JavaScript.
const LAST_SPACE: u16 = 1000;

/// A range of ids for the rows of one table.
///
/// Each SQL table numbers its rows from 1, but Liana's objects share one set of ids. So the row with the key 42 in
/// space 3 gets the id 3,000,000,000,042. Space 0, the default, leaves keys of any size as they are. It suits keys that
/// are already unique across tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(try_from = "u16")]
pub struct IdSpace(u16);

impl IdSpace {
    /// The space after the tables' spaces, in which Liana's tools keep their own objects.
    pub const TOOLS: IdSpace = IdSpace(LAST_SPACE + 1);

    /// The id of the row with this key. It fails if the key would reach into the next space.
    pub fn id(self, key: u64) -> Result<Id, String> {
        if self.0 != 0 && key >= IDS_PER_SPACE {
            return Err(format!(
                "{key} is too large for id space {}, whose keys must be below 10^12",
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

impl TryFrom<u16> for IdSpace {
    type Error = String;

    fn try_from(number: u16) -> Result<IdSpace, String> {
        if number > LAST_SPACE {
            return Err(out_of_range());
        }
        Ok(IdSpace(number))
    }
}

impl FromStr for IdSpace {
    type Err = String;

    fn from_str(text: &str) -> Result<IdSpace, String> {
        text.parse::<u16>().map_err(|_| out_of_range())?.try_into()
    }
}

fn out_of_range() -> String {
    format!("an id space is a number from 0 to {LAST_SPACE}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_same_key_gets_a_different_id_in_each_space() {
        assert_eq!(IdSpace(0).id(42), Ok(42));
        assert_eq!(IdSpace(3).id(42), Ok(3_000_000_000_042));
        assert_eq!(IdSpace(3).key(3_000_000_000_042), Some(42));
        assert_eq!(IdSpace(2).key(3_000_000_000_042), None);
        assert_eq!(IdSpace(4).key(3_000_000_000_042), None);
    }

    #[test]
    fn no_space_reaches_into_the_next_or_into_the_ids_that_liana_allocates() {
        assert!(IdSpace(1).id(IDS_PER_SPACE).is_err());
        assert!(IdSpace::TOOLS.id(IDS_PER_SPACE - 1).unwrap() < 1 << 50);
        assert!("1001".parse::<IdSpace>().is_err());
    }
}
