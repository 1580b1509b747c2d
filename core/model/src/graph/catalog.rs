//! The catalog of link types.
//!
//! It is stored as one object, [`Key::CATALOG`](crate::Key::CATALOG), which every follower caches. Types are only ever
//! added, so even a stale copy is right about the types that it has.
//!
//! Lists know their types only by number. A recovery of the catalog may lose types whose lists survive, so it *reserves*
//! every number that the lost history can have used. Only an operator can give a reserved number a name.

use serde::{Deserialize, Serialize};

use crate::object::Object;
use crate::{Map, TypeId, Version};

/// The most types in a catalog. No type has a higher number than this until the catalog has been recovered.
pub const MAX_TYPES: TypeId = 10_000;
/// A recovery reserves at least this many numbers above the highest that is known, since others may have been defined, and
/// not used on any shard that it can reach.
const NUMBERS_SKIPPED: TypeId = 1000;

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
    /// Each type's name and inverse. The type with id `n` is at index `n - 1`. A reserved number has an empty name.
    types: Vec<(String, Option<TypeId>)>,
    by_name: Map<Box<[u8]>, LinkType>,
}

impl Catalog {
    /// The type of the catalog's object.
    pub const KIND: &[u8] = b"catalog";

    /// Decodes the state of the catalog's object. An absent object gives an empty catalog.
    pub fn decode(state: &[u8]) -> Catalog {
        let mut catalog = Catalog::default();
        if let Some(object) = Object::decode(state) {
            catalog.version = object.version;
            let types: Vec<(String, Option<TypeId>)> = postcard::from_bytes(object.data).unwrap_or_default();
            for (id, (name, inverse)) in (1..=TypeId::MAX).zip(types) {
                catalog.set(id, name, inverse);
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

    /// How many types have been defined.
    pub fn count(&self) -> usize {
        self.by_name.len()
    }

    /// The highest number that has been used or reserved.
    pub fn highest_number(&self) -> TypeId {
        self.types.len() as TypeId
    }

    /// Each type's number and name, with the name of its inverse.
    pub fn names(&self) -> impl Iterator<Item = (TypeId, &str, Option<&str>)> {
        (1..=self.types.len() as TypeId).filter_map(|id| Some((id, self.name(id)?, self.inverse_name(id))))
    }

    /// Whether every type of the other catalog is in this one too, as it is unless a recovery has come between them.
    pub fn has_types_of(&self, earlier: &Catalog) -> bool {
        earlier.by_name.iter().all(|(name, &kind)| self.find(name) == Some(kind))
    }

    /// Whether a number that the other catalog has reserved has a name in this one.
    pub fn has_named_reserve_of(&self, earlier: &Catalog) -> bool {
        self.by_name.values().any(|kind| earlier.entry(kind.id).is_some_and(|(name, _)| name.is_empty()))
    }

    /// The type's name, if a recovery has reserved a higher number, so that the type may have been lost and defined again.
    pub fn name_if_below_reserve(&self, id: TypeId) -> Option<&str> {
        let mut higher = self.types.iter().skip(id.into());
        self.name(id).filter(|_| higher.any(|(name, _)| name.is_empty()))
    }

    /// Adds a type, and its inverse. Returns false if they are already defined in the same way, and an error message if
    /// either name is defined in another way. `number` is a reserved number for the type, in place of a new one.
    pub fn define(
        &mut self,
        name: &str,
        inverse: Option<&str>,
        number: Option<TypeId>,
    ) -> Result<bool, String> {
        if let Some(existing) = self.find(name.as_bytes()) {
            if number.is_some_and(|number| number != existing.id) {
                return Err(format!("link type '{name}' already has the number {}", existing.id));
            }
            return self.check_redefinition(name, existing, inverse);
        }
        if let Some(inverse) = inverse
            && let Some(existing) = self.find(inverse.as_bytes())
        {
            return self.check_redefinition(inverse, existing, Some(name));
        }
        let other = inverse.filter(|&other| other != name);
        let id = self.choose_number(number, 1 + usize::from(other.is_some()))?;
        match other {
            Some(other) => {
                self.set(id, name.into(), Some(id + 1));
                self.set(id + 1, other.into(), Some(id));
            }
            None => self.set(id, name.into(), inverse.map(|_| id)),
        }
        Ok(true)
    }

    /// Reserves the numbers that a lost history may have used. `highest_stored` is the highest that any shard is known
    /// to have stored, if that is above [`MAX_TYPES`]. The next type's number is one above a multiple of a thousand.
    pub fn reserve_lost_numbers(&mut self, highest_stored: TypeId) {
        self.reserve_through(highest_stored.max(self.types.len() as TypeId));
    }

    /// Reserves the numbers up to `highest` and a margin above it, unless that has been done.
    pub fn reserve_through(&mut self, highest: TypeId) {
        fail::fail_point!("type-numbers-used-again", |_| ());
        let last = match highest {
            ..MAX_TYPES => MAX_TYPES,
            _ => (highest.div_ceil(NUMBERS_SKIPPED) + 1).saturating_mul(NUMBERS_SKIPPED),
        };
        self.types.resize(self.types.len().max(last.into()), Default::default());
    }

    /// The name of the type with this number.
    pub fn name(&self, id: TypeId) -> Option<&str> {
        self.entry(id).map(|(name, _)| name.as_str()).filter(|name| !name.is_empty())
    }

    /// The name of the inverse of the type with this number.
    pub fn inverse_name(&self, id: TypeId) -> Option<&str> {
        self.name(self.entry(id)?.1?)
    }

    fn entry(&self, id: TypeId) -> Option<&(String, Option<TypeId>)> {
        self.types.get(usize::from(id).checked_sub(1)?)
    }

    /// Returns the first of `count` consecutive numbers that have no names.
    fn choose_number(&self, wanted: Option<TypeId>, count: usize) -> Result<TypeId, String> {
        if self.count() + 2 > MAX_TYPES.into() {
            return Err(format!("a cluster holds at most {MAX_TYPES} link types"));
        }
        let is_reserved = |id| self.entry(id).is_some_and(|(name, _)| name.is_empty());
        match wanted {
            Some(id) if (id..=TypeId::MAX).take(count).filter(|&id| is_reserved(id)).count() == count => {
                Ok(id)
            }
            Some(id) => Err(format!("{id} is not the number of a link type that a recovery may have lost")),
            None if self.types.len() + count <= TypeId::MAX.into() => Ok(self.types.len() as TypeId + 1),
            None => Err("recoveries have reserved every number; choose one with NUMBER".into()),
        }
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

    fn set(&mut self, id: TypeId, name: String, inverse: Option<TypeId>) {
        if !name.is_empty() {
            // Only a faulty leader names the type 0, which is the object.
            let inverse = inverse.filter(|&inverse| inverse != 0);
            self.by_name.insert(name.as_bytes().into(), LinkType { id, inverse });
        }
        self.types.resize(self.types.len().max(id.into()), Default::default());
        self.types[usize::from(id) - 1] = (name, inverse);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_type_never_gets_a_reserved_number_unless_it_asks_for_one() {
        let mut catalog = Catalog::default();
        catalog.define("kept", None, None).unwrap();
        assert!(catalog.define("lost", None, Some(2)).is_err());
        catalog.reserve_lost_numbers(0);
        catalog.define("new", None, None).unwrap();
        catalog.define("last", None, Some(4)).unwrap();
        assert!(catalog.define("likes", Some("liked_by"), Some(3)).is_err());
        catalog.define("likes", Some("liked_by"), Some(2)).unwrap();
        assert!(catalog.define("new", None, Some(5)).is_err());
        catalog.reserve_lost_numbers(12_500);
        catalog.define("newer", None, None).unwrap();

        let state = Object { version: 1, kind: Catalog::KIND, data: &catalog.data() }.encode();
        let numbers: Vec<_> = Catalog::decode(&state).names().map(|(id, ..)| id).collect();
        assert_eq!(numbers, [1, 2, 3, 4, 10_001, 14_001]);

        catalog.reserve_lost_numbers(TypeId::MAX);
        assert!(catalog.define("too-many", None, None).is_err());
    }
}
