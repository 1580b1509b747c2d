//! The catalog of link types.
//!
//! It is stored as one object, [`Key::CATALOG`](crate::Key::CATALOG), which every follower caches. Types are only ever
//! added, so even a stale copy is right about the types that it has.

use serde::{Deserialize, Serialize};

use crate::object::Object;
use crate::{Map, TypeId, Version};

const MAX_TYPES: usize = 10_000;

/// A link type, as a write carries it. A shard can then apply the write without the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkType {
    /// The type's number, which is the `kind` of its lists' keys.
    pub id: TypeId,
    /// The type of the link in the other direction, which may be this same type.
    pub inverse: Option<TypeId>,
}

/// The link types, decoded for lookups by name and by number.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// The version of the object that this was decoded from.
    pub version: Version,
    /// Each type's name and inverse. The type with id `n` is at index `n - 1`.
    types: Vec<(String, Option<TypeId>)>,
    by_name: Map<Box<[u8]>, LinkType>,
}

impl Catalog {
    /// Decodes the state of the catalog's object. An absent object gives an empty catalog.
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

    /// Encodes the types as the data of the catalog's object.
    pub fn data(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.types).expect("names and numbers always encode")
    }

    /// Looks a type up by its name.
    #[inline]
    pub fn find(&self, name: &[u8]) -> Option<LinkType> {
        self.by_name.get(name).copied()
    }

    /// Each type's name, with the name of its inverse.
    pub fn names(&self) -> impl ExactSizeIterator<Item = (&str, Option<&str>)> {
        self.types.iter().map(|(name, inverse)| (name.as_str(), inverse.and_then(|id| self.name(id))))
    }

    /// Adds a type, and its inverse. Returns false if they are already defined in the same way, and an error message if
    /// either name is defined in another way.
    pub fn define(&mut self, name: &str, inverse: Option<&str>) -> Result<bool, String> {
        if let Some(existing) = self.find(name.as_bytes()) {
            return self.check_redefinition(name, existing, inverse);
        }
        if let Some(inverse) = inverse
            && let Some(existing) = self.find(inverse.as_bytes())
        {
            return self.check_redefinition(inverse, existing, Some(name));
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

    /// The name of the type with this number.
    pub fn name(&self, id: TypeId) -> Option<&str> {
        Some(&self.types.get(usize::from(id).checked_sub(1)?)?.0)
    }

    /// Defining a type again is allowed only if it names the same inverse.
    fn check_redefinition(
        &self,
        name: &str,
        existing: LinkType,
        inverse: Option<&str>,
    ) -> Result<bool, String> {
        match existing.inverse.and_then(|id| self.name(id)) {
            known if known == inverse => Ok(false),
            Some(known) => Err(format!("link type '{name}' is already defined, with the inverse '{known}'")),
            None => Err(format!("link type '{name}' is already defined, with no inverse")),
        }
    }

    fn push(&mut self, name: String, inverse: Option<TypeId>) {
        let id = self.types.len() as TypeId + 1;
        self.by_name.insert(name.as_bytes().into(), LinkType { id, inverse });
        self.types.push((name, inverse));
    }
}
