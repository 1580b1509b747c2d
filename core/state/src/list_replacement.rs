//! Executes `LINK.REPLACE`, which gives a list without an inverse all new links at one version.

use std::collections::BTreeSet;

use bytes::Bytes;
use liana_engine::Result;
use liana_model::command::{Outcome, Refusal, Replacement};
use liana_model::feed_row::Mark;
use liana_model::list::LinkPosition;

use super::applier::Applier;
use super::list_rows::Head;
use super::lists::{COST_PER_DELETED_LINK, feed_change};

impl Applier<'_> {
    pub fn replace_list(&mut self, replacement: Replacement) -> Result<Outcome> {
        let (key, row) = (replacement.target().key(), self.head(replacement.target().key())?);
        let old = Head::decode(&row);
        let count = old.list.count;
        if count > Replacement::MAX_OLD_LINKS {
            let reason =
                format!("the list has over {} links; use LINK.CLEAR first", Replacement::MAX_OLD_LINKS);
            return Ok(Outcome::Invalid(reason));
        }
        let cost =
            (count as usize + replacement.links.len()) * COST_PER_DELETED_LINK + replacement.data_len();
        if !self.may_spend(cost) {
            return Ok(Outcome::Refused(Refusal::Costly));
        }
        *self.cost += cost;
        // The write also names the links that the list lacks, so no undo may bring one back.
        self.mark(Mark::Emptied(replacement.target()));
        if count == 0 && replacement.links.is_empty() {
            return Ok(Outcome::Done(self.receipt(0, old.list.version)));
        }
        let positions = self.all_positions(key, &old)?;
        let version = self.next_version();
        let staying: BTreeSet<_> = replacement.links.iter().map(|(position, _)| position.id2).collect();
        self.note_type_used(key.kind)?;

        // A link that stays goes too, so that the new links can fill the head in their order.
        let mut head = row.to_vec();
        for position in positions.into_iter().rev() {
            if !staying.contains(&position.id2) {
                self.end_watch(key, position.id2);
                self.record_in_feed(version, feed_change(key, position.id2, &None));
            }
            head = self.change_list(key, &Head::decode(&head), Some(position), None, (version, version));
        }
        for (position, data) in replacement.links {
            let added: Option<(LinkPosition, Bytes)> = Some((position, data));
            self.end_watch(key, position.id2);
            self.mark_if_spared(key.id);
            self.record_in_feed(version, feed_change(key, position.id2, &added));
            head = self.change_list(key, &Head::decode(&head), None, added, (version, version));
        }
        self.rows.put(self.prefix.item(key), head);
        Ok(Outcome::Done(self.receipt(count, version)))
    }

    fn all_positions(&self, key: liana_model::Key, head: &Head) -> Result<Vec<LinkPosition>> {
        fail::fail_point!("replacement-sees-only-head", |_| Ok(head
            .list
            .links
            .map(|link| link.position)
            .collect()));
        Ok(self.tail_of(key, head, head.list.count as usize)?.positions.into())
    }
}
