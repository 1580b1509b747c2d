//! The link types. The catalog only grows, so any copy of it is right about the types that it has.

use serde::{Deserialize, Serialize};

use crate::object::Object;
use crate::{Map, TypeId, Version};

const MAX_TYPES: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkType {
    pub id: TypeId,
    pub inverse: Option<TypeId>,
}

#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub version: Version,
    /// The type with id `n` is at `n - 1`.
    types: Vec<(String, Option<TypeId>)>,
    by_name: Map<Box<[u8]>, LinkType>,
}

impl Catalog {
    /// Reads the state of the catalog's object.
    pub fn decode(state: &[u8]) -> Catalog {
        let mut catalog = Catalog::default();
        if let Some(object) = Object::decode(state) {
            catalog.version = object.version;
            let types: Vec<(String, Option<TypeId>)> = postcard::from_bytes(object.data).unwrap_or_default();
            for (name, inverse) in types.into_iter().take(MAX_TYPES) {
                catalog.push(name, inverse);
            }
        }
        catalog
    }

    /// The data of the catalog's object.
    pub fn data(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.types).expect("names and numbers always encode")
    }

    #[inline]
    pub fn find(&self, name: &[u8]) -> Option<LinkType> {
        self.by_name.get(name).copied()
    }

    /// Each type's name, with its inverse's.
    pub fn names(&self) -> impl ExactSizeIterator<Item = (&str, Option<&str>)> {
        self.types.iter().map(|(name, inverse)| (name.as_str(), inverse.and_then(|id| self.name(id))))
    }

    /// Returns whether the type is new, or why it cannot be defined so.
    pub fn define(&mut self, name: &str, inverse: Option<&str>) -> Result<bool, String> {
        for (this, other) in [(Some(name), inverse), (inverse, Some(name))] {
            let Some((this, known)) = this.and_then(|this| Some((this, self.find(this.as_bytes())?))) else {
                continue;
            };
            return match known.inverse.and_then(|id| self.name(id)) {
                known if known == other => Ok(false),
                Some(known) => {
                    Err(format!("link type '{this}' is already defined, with the inverse '{known}'"))
                }
                None => Err(format!("link type '{this}' is already defined, with no inverse")),
            };
        }
        if self.types.len() + 2 > MAX_TYPES {
            return Err(format!("a cluster holds at most {MAX_TYPES} link types"));
        }
        let id = self.types.len() as TypeId + 1;
        match inverse {
            Some(other) if other != name => {
                self.push(name.into(), Some(id + 1));
                self.push(other.into(), Some(id));
            }
            _ => self.push(name.into(), inverse.map(|_| id)),
        }
        Ok(true)
    }

    pub fn name(&self, id: TypeId) -> Option<&str> {
        Some(&self.types.get(usize::from(id).checked_sub(1)?)?.0)
    }

    fn push(&mut self, name: String, inverse: Option<TypeId>) {
        let id = self.types.len() as TypeId + 1;
        self.by_name.insert(name.as_bytes().into(), LinkType { id, inverse });
        self.types.push((name, inverse));
    }
}
