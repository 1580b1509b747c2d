//! The *note* in which an unfinished full backup says how far it has come, so that a later process can finish it.
//!
//! The successor reads the same views, so the result is what the first process would have written. That needs the replicas to have
//! kept the views, as they do for a minute after their last use. A note that cannot be used only costs a new beginning.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use anyhow::Result;
use flate2::Compression;
use flate2::bufread::{GzDecoder, GzEncoder};
use serde::{Deserialize, Serialize};

use super::cut::Cut;
use super::folder::{Base, SavedRows};
use super::histories::Histories;
use super::time::Time;
use super::unsaved_links::UnsavedLinks;
use crate::cluster::{ReadView, Shard};

/// Raise it with any change to what a note holds, or to what a shard's file holds.
const VERSION: u32 = 2;

/// All that a full backup has chosen before it copies any row.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    pub cluster: String,
    /// This, the next and `base` are the [manifest](super::folder::Manifest)'s.
    pub began: Time,
    pub after: BTreeMap<String, u64>,
    pub base: Option<Base>,
    pub histories: Histories,
    pub was_recovered: bool,
    /// By shard, views from before the cut. There are none if the links [have been checked](super::one_sided) instead.
    pub earlier_views: Vec<ReadView>,
    pub cut: Cut,
}

/// What has been done of a plan.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Copied {
    /// The files that are complete, each with its SHA-256.
    pub files: BTreeMap<Shard, (SavedRows, String)>,
    /// The shards whose links `unsaved` has. A file that has been lost is copied again, but its links must not count twice.
    counted: BTreeSet<Shard>,
    pub unsaved: UnsavedLinks,
    /// In an archive, the folder in which the note was found, and which has the files.
    #[serde(skip)]
    pub folder: Option<String>,
}

impl Copied {
    /// `links` are those of the whole shard, unless it has been counted before.
    pub fn add(&mut self, shard: Shard, file: (SavedRows, String), links: UnsavedLinks) {
        self.files.insert(shard, file);
        if self.counted.insert(shard) {
            self.unsaved.merge(links);
        }
    }
}

/// The note is compressed with gzip, whose checksum guards it.
pub fn encode(plan: &Plan, copied: &Copied) -> Result<Vec<u8>> {
    let (note, mut file) = (postcard::to_stdvec(&(VERSION, plan, copied))?, Vec::new());
    GzEncoder::new(&note[..], Compression::fast()).read_to_end(&mut file)?;
    Ok(file)
}

/// Returns `None` if the file is damaged, is from another release, or is not of a backup of this cluster with this many parts.
pub fn decode(file: &[u8], cluster: &str, parts: Option<usize>) -> Option<(Plan, Copied)> {
    let mut note = Vec::new();
    GzDecoder::new(file).read_to_end(&mut note).ok()?;
    let (version, rest): (u32, _) = postcard::take_from_bytes(&note).ok()?;
    let (plan, copied): (Plan, Copied) = (version == VERSION).then(|| postcard::from_bytes(rest))?.ok()?;
    (plan.cluster == cluster && plan.base.as_ref().map(|base| base.segments.len()) == parts)
        .then_some((plan, copied))
}
