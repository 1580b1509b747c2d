//! Names the link types of one stream's entries.
//!
//! A type that was defined in another region may be used on a shard a moment before the catalog's own stream brings it
//! here, so its entries wait. One that [was never defined](crate::reads::catalog_check) is shown as `#` and its number.

use std::borrow::Cow;
use std::sync::Arc;

use liana_model::catalog::Catalog;
use liana_model::feed::{FeedChange, FeedEntry};
use liana_model::{TypeId, Version};

use crate::job::CheckedCatalog;

#[derive(Default)]
pub(super) struct TypeNames {
    /// The request of the check that is running, and the last version of the shard that was seen before it began.
    pub check: Option<(u64, Version)>,
    /// A catalog that has every real type of the entries up to this version.
    complete: Option<(Arc<Catalog>, Version)>,
}

impl TypeNames {
    pub fn end_check(&mut self, catalog: CheckedCatalog) {
        let version = self.check.take().map(|(_, version)| version);
        self.complete = catalog.zip(version).or(self.complete.take());
    }

    /// The name of a type in the entry of this version, unless the type may only be too new for `catalog`.
    pub fn name<'a>(&'a self, kind: TypeId, version: Version, catalog: &'a Catalog) -> Option<Cow<'a, str>> {
        catalog.name(kind).map(Cow::from).or_else(|| {
            let (complete, _) = self.complete.as_ref().filter(|&&(_, through)| version <= through)?;
            Some(complete.name(kind).map_or_else(|| format!("#{kind}").into(), Cow::from))
        })
    }

    /// How many of the entries come before the first link whose type cannot be named yet.
    pub fn nameable_entries(&self, entries: &[FeedEntry], catalog: &Catalog) -> usize {
        let is_nameable = |entry: &&FeedEntry| match entry.change {
            FeedChange::Link { list, .. } | FeedChange::Unlink { list, .. } => {
                self.name(list.kind, entry.id.version, catalog).is_some()
            }
            FeedChange::Put { .. } | FeedChange::Delete { .. } => true,
        };
        entries.iter().take_while(is_nameable).count()
    }
}
