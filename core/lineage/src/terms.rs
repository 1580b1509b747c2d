//! The table of a history's terms: which primary handed out which versions, and where each term ended.
//!
//! From format 10 on, every ended term has a row, so a witness of a loss can be judged however long it was away. The rows are
//! read only for such rare questions. Two bounded summaries answer all others from memory:
//!
//! - The [`FailoverLog`] has the end of every recent term. It also goes to an operator who compares copies.
//! - The [`VersionGaps`] have the versions that terms have skipped, and keep those that follow a restart for longest. They also
//!   go to the followers, which check tokens against them.
//!
//! Each summary is saved whole, so opening a shard takes two reads and no scan. Only [`TermTable`] writes any of the three.

use std::sync::Arc;

use liana_engine::{CopyPrefix, RawKey, Read, Result, Space, WriteBatch, decode, keys};
use liana_model::Version;
use liana_model::cluster::{LogPosition, TERMS_PER_ERA};
use liana_model::format::Format;
use liana_model::gaps::VersionGaps;
use liana_model::history::{FailoverLog, Relation, ShardPosition};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// It is filed under the shard's version at the end of the term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EndedTerm {
    last_entry: LogPosition,
    /// The nonce after that entry. A term with nothing but its opening entry has the nonce of the one before.
    nonce: u32,
    /// The last version before that nonce.
    began_after: Version,
}

/// What the table needs to know of an entry that a primary has proposed.
pub struct ProposedEntry {
    pub format: Format,
    pub term: u64,
    pub nonce: u32,
    /// The lowest version that the entry may hand out.
    pub first_version: Version,
    pub voters: usize,
    /// How many of its peers the primary knew to be recovering.
    pub recovering_peers: usize,
}

/// The terms of one copy of a shard.
pub struct TermTable {
    prefix: CopyPrefix,
    failover_log: FailoverLog,
    gaps: Arc<VersionGaps>,
}

impl TermTable {
    pub fn open(engine: &dyn Read, prefix: CopyPrefix) -> Result<TermTable> {
        let failover_log = TermTable::read_failover_log(engine, prefix)?;
        Ok(TermTable { prefix, failover_log, gaps: Arc::new(load(engine, &prefix.version_gaps())?) })
    }

    /// Reads less of a damaged copy than [`TermTable::open`] would.
    pub fn read_failover_log(engine: &dyn Read, prefix: CopyPrefix) -> Result<FailoverLog> {
        load(engine, &prefix.failover_log())
    }

    pub fn failover_log(&self) -> &FailoverLog {
        &self.failover_log
    }

    pub fn version_gaps(&self) -> &Arc<VersionGaps> {
        &self.gaps
    }

    /// Forgets every term, since a new history begins.
    pub fn clear(&mut self, batch: &mut WriteBatch) {
        self.failover_log = FailoverLog::default();
        self.gaps = Arc::default();
        batch.clear(Space::Graph, self.prefix.ended_terms_from(0));
        batch.delete(Space::Graph, self.prefix.version_gaps());
        batch.save(Space::Graph, self.prefix.failover_log(), &self.failover_log);
    }

    /// Must be called before a copy that is at `own` applies the first entry of a later term.
    pub fn end_term(&self, own: ShardPosition, format: Format, batch: &mut WriteBatch) {
        fail::fail_point!("old-terms-forgotten", |_| ());
        if !format.has_old_rules() {
            let began_after = self.failover_log.last_end_before(Version::MAX).unwrap_or(0);
            let ended = EndedTerm { last_entry: own.entry, nonce: own.nonce, began_after };
            batch.save(Space::Graph, self.prefix.ended_term(own.version, own.entry.term), &ended);
        }
    }

    /// Must be called before a copy that is at `own` applies the entry.
    pub fn note_entry(&mut self, own: ShardPosition, entry: &ProposedEntry, batch: &mut WriteBatch) {
        assert!(entry.first_version >= own.version, "versions never fall");
        if !entry.format.has_old_rules() {
            self.note_versions(own.version, entry, batch);
        }
        if entry.nonce != own.nonce {
            self.failover_log.end_term(own.nonce, own.version, entry.format);
            batch.save(Space::Graph, self.prefix.failover_log(), &self.failover_log);
        }
    }

    /// Records the versions that a new primary's first entry skips, and whether most voters have restarted.
    fn note_versions(&mut self, last_version: Version, entry: &ProposedEntry, batch: &mut WriteBatch) {
        fail::fail_point!("skipped-versions-forgotten", |_| ());
        let is_new = self.gaps.last_nonce() != Some(entry.nonce);
        if is_new {
            let is_first_of_history = self.failover_log == FailoverLog::default();
            let before = if is_first_of_history { 0 } else { last_version };
            Arc::make_mut(&mut self.gaps).begin_term(entry.nonce, before, entry.first_version);
        }
        // A primary lists only its peers as recovering, but a sole voter needs a new term only when it restarts.
        let have_most_restarted = 2 * entry.recovering_peers >= entry.voters || (is_new && entry.voters == 1);
        // Once the voters have changed, the former ones may restart on their own, and this history would never know.
        let has_former_voters = entry.term >= TERMS_PER_ERA && !self.gaps.has_restart_before(Version::MAX);
        let follows_restart = (have_most_restarted || has_former_voters) && self.gaps.lacks_restart();
        if follows_restart {
            Arc::make_mut(&mut self.gaps).note_restart();
        }
        if is_new || follows_restart {
            batch.save(Space::Graph, self.prefix.version_gaps(), &*self.gaps);
        }
    }

    /// Whether the history of this copy, which is at `own`, passes through `other`. The position stays forgotten if its
    /// term ended in an older format, or if the row cannot be read.
    pub fn relation(&self, engine: &dyn Read, own: &ShardPosition, other: &ShardPosition) -> Relation {
        let remembered = self.failover_log.relation(own, other);
        if remembered != Relation::Forgotten {
            return remembered;
        }
        match find_ended_term(engine, self.prefix, other.version, |_| true) {
            Ok(Some(ended)) if ended.began_after < other.version => {
                if ended.nonce == other.nonce {
                    Relation::Reached
                } else {
                    Relation::Diverged
                }
            }
            _ => Relation::Forgotten,
        }
    }

    /// Whether this history may have had that primary at `version` or later, however long ago.
    pub fn may_have_had_primary_since(
        &self,
        engine: &dyn Read,
        own: ShardPosition,
        nonce: u32,
        version: Version,
    ) -> Result<bool> {
        Ok(match self.relation(engine, &own, &ShardPosition { nonce, version, ..own }) {
            Relation::Reached | Relation::Forgotten => true,
            _ => find_ended_term(engine, self.prefix, version, |ended| ended.nonce == nonce)?.is_some(),
        })
    }

    /// Whether this copy is known to have applied the entry that the primary with this nonce proposed at `wall_us`.
    pub fn has_applied(
        &self,
        engine: &dyn Read,
        own: ShardPosition,
        entry: LogPosition,
        nonce: u32,
        wall_us: u64,
    ) -> Result<bool> {
        let covers =
            |last: LogPosition, its_nonce| (last.term, its_nonce) == (entry.term, nonce) && last >= entry;
        if own.entry.term <= entry.term {
            return Ok(covers(own.entry, own.nonce));
        }
        // No entry's version is below its time.
        let ended =
            find_ended_term(engine, self.prefix, wall_us, |ended| ended.last_entry.term >= entry.term)?;
        Ok(ended.is_some_and(|ended| covers(ended.last_entry, ended.nonce)))
    }
}

/// The nonce of the primary that handed out the version, if its term has a row.
pub fn ended_nonce_at(engine: &dyn Read, prefix: CopyPrefix, version: Version) -> Result<Option<u32>> {
    let ended = find_ended_term(engine, prefix, version, |_| true)?;
    Ok(ended.filter(|ended| ended.began_after < version).map(|ended| ended.nonce))
}

/// The first of the wanted terms that ended at `version` or later.
fn find_ended_term(
    engine: &dyn Read,
    prefix: CopyPrefix,
    version: Version,
    is_wanted: impl Fn(&EndedTerm) -> bool,
) -> Result<Option<EndedTerm>> {
    let mut found = None;
    engine.scan(Space::Graph, keys::borrow(&prefix.ended_terms_from(version)), &mut |_, row| {
        found = Some(decode(row)).filter(|ended| ended.as_ref().map_or(true, &is_wanted));
        found.is_none()
    })?;
    found.transpose()
}

fn load<T: DeserializeOwned + Default>(engine: &dyn Read, key: &RawKey) -> Result<T> {
    engine.get(Space::Graph, key)?.map_or_else(|| Ok(T::default()), |row| decode(&row))
}
