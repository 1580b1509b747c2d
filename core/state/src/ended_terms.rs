//! A row for every term that a history has had, from format 10 on.
//!
//! The [failover log](liana_model::history::FailoverLog) is in memory, so it must forget. A witness of a loss may be away
//! for any number of terms, and these rows judge its position then. They also say at which index each term ended, which
//! tells whether an entry in a damaged copy's log was committed. They are read only for such rare questions.

use liana_engine::{CopyPrefix, Read, Result, Space, WriteBatch, decode, keys};
use liana_model::Version;
use liana_model::cluster::LogPosition;
use liana_model::history::{Relation, ShardPosition};
use serde::{Deserialize, Serialize};

use super::StateMachine;

/// It is filed under the shard's version at the end of the term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct EndedTerm {
    last_entry: LogPosition,
    /// The nonce after that entry. A term with nothing but its opening entry has the nonce of the one before.
    nonce: u32,
    /// The last version before that nonce.
    began_after: Version,
}

impl StateMachine {
    /// Must be called before the first entry of a later term is applied.
    pub(super) fn record_end_of_term(&self, batch: &mut WriteBatch) {
        fail::fail_point!("old-terms-forgotten", |_| ());
        if !self.applied.has_old_rules() {
            let ShardPosition { nonce, entry, version, .. } = self.position();
            let began_after = self.failover_log.last_end_before(Version::MAX).unwrap_or(0);
            let ended = EndedTerm { last_entry: entry, nonce, began_after };
            batch.save(Space::Graph, self.prefix.ended_term(version, entry.term), &ended);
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
        nonce: u32,
        version: Version,
    ) -> Result<bool> {
        let own = self.position();
        Ok(match self.relation(engine, &own, &ShardPosition { nonce, version, ..own }) {
            Relation::Reached | Relation::Forgotten => true,
            _ => find_ended_term(engine, self.prefix, version, |ended| ended.nonce == nonce)?.is_some(),
        })
    }

    /// See [`FailoverLog::has_ended_before`](liana_model::history::FailoverLog::has_ended_before).
    pub fn has_ended_term_before(&self, position: &ShardPosition) -> bool {
        self.failover_log.has_ended_before(position)
    }

    /// Whether this copy is known to have applied the entry that the primary with this nonce proposed at `wall_us`.
    pub fn has_applied(
        &self,
        engine: &dyn Read,
        entry: LogPosition,
        nonce: u32,
        wall_us: u64,
    ) -> Result<bool> {
        let covers =
            |last: LogPosition, its_nonce| (last.term, its_nonce) == (entry.term, nonce) && last >= entry;
        if self.applied.term <= entry.term {
            return Ok(covers(self.applied(), self.applied.nonce));
        }
        // No entry's version is below its time.
        let ended =
            find_ended_term(engine, self.prefix, wall_us, |ended| ended.last_entry.term >= entry.term)?;
        Ok(ended.is_some_and(|ended| covers(ended.last_entry, ended.nonce)))
    }
}

/// The nonce of the primary that handed out the version, if its term has a row.
pub(crate) fn ended_nonce_at(engine: &dyn Read, prefix: CopyPrefix, version: Version) -> Result<Option<u32>> {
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
