//! How the model follows a retype whose inverse has been sent without its data.

use liana_model::command::{OutboxPayload, link_digest};

use super::model::Model;
use super::outbox::{ListEdit, Pending};

impl Model {
    /// Gives a move its data. Returns false if the destination must ask for that, which only a loss can cause.
    pub(super) fn complete_move(&self, payload: &mut OutboxPayload) -> bool {
        let OutboxPayload::Move { inverse, digest } = payload else { return true };
        let old = &inverse.assignments[0];
        let link = self.find_link(&ListEdit { list: old.list, id2: old.id2, link: None, applies: true });
        let value = link.map(|link| (link.time, self.registry.link_data(link.data).clone()));
        let is_same = link_digest(value.as_ref().map(|(time, data)| (*time, &data[..]))) == *digest;
        let new = &mut inverse.assignments[1];
        if is_same {
            new.value = value;
        } else if new.value.is_none() {
            inverse.assignments.pop();
        } else {
            return false;
        }
        true
    }

    /// If the destination has lost a move's data, and the source has since replaced it, only the old link is removed.
    pub(super) fn follow_superseded_move(&self, pending: &mut Pending, logged: &OutboxPayload) {
        if let (Pending::Inverse(_, _, edits, _), OutboxPayload::Move { inverse, .. }) = (pending, logged)
            && let ([old, new], [_]) = (&mut edits[..], &inverse.assignments[..])
            && self.find_link(old).map(|it| (it.time, it.data)) != new.link.map(|it| (it.time, it.data))
        {
            new.applies = false;
        }
    }
}
