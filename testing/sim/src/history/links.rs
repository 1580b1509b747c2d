//! How the model executes writes to links.
//!
//! A link with an inverse is in two lists, which may be on different shards. The *near* shard (the glossary's
//! source shard) orders the write and edits its own lists. The *far* shard (the destination shard) is sent an
//! inverse write. The model works out that inverse write for itself, and takes from the far shard's log only the
//! moment at which it is applied.

use liana_model::catalog::LinkType;
use liana_model::command::{
    InverseWrite, Lineage, LinkAssignment, LinkEdit, OutboxPayload, OutboxWrite, Replacement,
};
use liana_model::{Id, Key, ShardId, Version};

use super::items::Link;
use super::items::WriteId;
use super::model::Model;
use super::outbox::{ListEdit, Pending};
use super::registry::Effect;
use crate::violation::{Checked, Promise, check};

impl Model {
    /// Whether every inverse write has been applied, so that every link agrees with its inverse.
    pub fn outboxes_are_empty(&self) -> bool {
        self.outboxes.values().all(|outbox| outbox.done.max(outbox.excused) >= outbox.last)
    }

    /// Whether every inverse write and block part that a client's write issued has been applied. Only the rows of purges
    /// may remain, and those of a recovered copy, whose contents the model does not know.
    pub fn client_writes_are_delivered(&self) -> bool {
        self.outboxes.values().all(|outbox| {
            let mut waiting = outbox.issued.range(outbox.done.max(outbox.excused).saturating_add(1)..);
            waiting.all(|(_, row)| matches!(row, Pending::PurgeDelete(_) | Pending::PurgeInverse(..)))
        })
    }

    /// The shards whose cursors have seen an entry that the forked shard `from` has lost.
    pub fn cursors_showing_loss(&self, from: ShardId) -> impl Iterator<Item = ShardId> {
        let destinations = self.outboxes.range((from, 0)..=(from, ShardId::MAX)).map(|(&(_, to), _)| to);
        destinations
            .filter(move |&to| self.has_cursor_seen_loss(from, to) && !self.data_loss.may_show_fork(to))
    }

    /// Whether the cursor that `to` keeps for `from` has seen an entry that `from` has lost in a fork. Each history
    /// numbers its entries anew, so an index from before a recovery says nothing of the entries after it.
    fn has_cursor_seen_loss(&self, from: ShardId, to: ShardId) -> bool {
        let Some(&lost_index) = self.data_loss.forked.get(&from) else { return false };
        let outbox = self.outboxes.get(&(from, to)).filter(|outbox| !outbox.source_may_be_fork);
        outbox.and_then(|outbox| outbox.source).is_some_and(|seen| {
            !self.former.contains_key(&(from, seen.history)) && seen.entry.index >= lost_index
        })
    }

    /// Executes a write on the near shard, and puts its inverse in the outbox for the `far` shard, if it has
    /// one.
    pub(super) fn edit_link(
        &mut self,
        write: WriteId,
        shard: ShardId,
        far: Option<ShardId>,
        (id1, kind, id2): (Id, LinkType, Id),
        edit: LinkEdit,
    ) -> Effect {
        let is_check = matches!(edit, LinkEdit::Check { .. });
        let named = Key::list(id1, kind.id);
        let (links_of, is_reset) =
            (|list| self.items.latest(list).links(), |id2| self.is_reset(shard, (named, id2)));
        let (result, near_edits, far_edits) =
            self.plan_link_write(write, shard, (id1, kind, id2), &edit, links_of, is_reset);
        let version = self.next_version(shard);
        let mut effect = Effect { result, is_check, pending: far.is_some(), ..Effect::default() };
        self.apply_edits(&near_edits, named, version, &mut effect);
        if let Some(far) = far {
            self.enqueue(shard, far, Pending::Inverse(write, named, far_edits, version));
        }
        effect
    }

    /// Returns `None` if the list is too long.
    pub(super) fn replace_list(
        &mut self,
        write: WriteId,
        shard: ShardId,
        replacement: &Replacement,
    ) -> Option<Effect> {
        let list = replacement.target().key();
        let old = self.items.latest(list).links().to_vec();
        if old.len() > 10_000 {
            return None;
        }
        let edit = |id2, link| ListEdit { list, id2, link, applies: true };
        let new = replacement.links.iter().map(|(at, _)| Link { time: at.time, id2: at.id2, data: write });
        let gone = old.iter().rev().filter(|link| new.clone().all(|it| it.id2 != link.id2));
        let edits = Vec::from_iter(
            gone.map(|link| edit(link.id2, None)).chain(new.clone().map(|it| edit(it.id2, Some(it)))),
        );
        let version = self.items.latest(list).version;
        let mut effect =
            Effect { result: old.len() as u64, version, items: vec![(list, version)], ..Effect::default() };
        if !edits.is_empty() {
            let version = self.next_version(shard);
            self.apply_edits(&edits, list, version, &mut effect);
        }
        Some(effect)
    }

    pub(super) fn enqueue(&mut self, from: ShardId, to: ShardId, pending: Pending) {
        let last_sequence = &mut self.shards[usize::from(from)].last_sequence;
        self.outboxes.entry((from, to)).or_default().issue(pending, last_sequence);
    }

    /// Executes a batch of inverse writes that the shard `to` has committed. They are numbered from `first`,
    /// and their source believes that all of those up to `confirmed` have been applied.
    pub(super) fn apply_inverse_writes(
        &mut self,
        (from, to): (ShardId, ShardId),
        (confirmed, first): (u64, u64),
        sent: Vec<OutboxWrite>,
        lineage: Option<Lineage>,
    ) -> Checked {
        if lineage.is_some() && self.has_cursor_seen_loss(from, to) {
            self.data_loss.shown_by_cursor.entry(from).or_insert(self.now);
        }
        let outbox = self.outboxes.entry((from, to)).or_default();
        let mut goes_back = false;
        if let (Some(lineage), Some(earlier)) = (&lineage, outbox.source) {
            if !lineage.follows(&earlier) {
                return Ok(());
            }
            goes_back = lineage.position.history != earlier.history && confirmed < outbox.done;
        }
        let base = outbox.base;
        check!(
            (first..=u64::MAX)
                .take(sent.len())
                .all(|number| number <= base || outbox.issued.contains_key(&number)),
            Promise::Inverses,
            "shard {to} was sent an inverse write that shard {from} never committed"
        );
        // A delivery of no writes may come from an empty outbox, whose numbers have moved on with those of the others.
        let is_all_applied = sent.is_empty() && outbox.done.max(outbox.excused) >= outbox.last;
        let skippable = if is_all_applied { confirmed } else { outbox.skippable() };
        let done = if goes_back { confirmed } else { outbox.done.max(confirmed.min(skippable)) };
        // An earlier batch is missing, so the destination must ignore this one.
        if first > done + 1 {
            return Ok(());
        }
        if done != outbox.done {
            let is_kept = outbox.follows_first_numbers;
            outbox.done_before_jump =
                if is_kept { outbox.done_before_jump.min(outbox.done) } else { outbox.done };
            outbox.follows_first_numbers = true;
        }
        if goes_back {
            self.purges.forget_deliveries(from, to);
        }
        outbox.source = lineage.map(|lineage| lineage.furthest(outbox.source));
        outbox.follows_first_numbers &= outbox.source.is_some();
        outbox.source_may_be_fork = self.data_loss.may_show_fork(from);
        outbox.done = done.max(first - 1 + sent.len() as u64);
        let before_jump = outbox.done_before_jump;
        let is_new = |(number, logged): &(u64, OutboxWrite)| {
            *number > done && logged.first_number.is_none_or(|first| first > before_jump)
        };
        for (number, mut logged) in (first..).zip(sent).filter(is_new) {
            if !self.complete_move(&mut logged.payload) {
                self.outboxes.entry((from, to)).or_default().done = number - 1;
                break;
            }
            let outbox = self.outboxes.entry((from, to)).or_default();
            let first_number = logged.first_number.filter(|_| outbox.source.is_some());
            outbox.follows_first_numbers = first_number.is_some();
            outbox.done_before_jump = first_number.unwrap_or(outbox.done_before_jump);
            if number > base {
                let mut pending = self.outboxes[&(from, to)].issued[&number].clone();
                if let (Pending::BlockPart { writes, .. }, OutboxPayload::BlockPart(part)) =
                    (&mut pending, &logged.payload)
                {
                    self.track_once_keys(to, part, writes);
                }
                follow_early_expiry(&mut pending, &logged.payload)?;
                self.follow_superseded_move(&mut pending, &logged.payload);
                self.follow_unjudged(&mut pending, &logged.payload)?;
                self.apply_pending((from, to), pending)?;
            } else {
                self.apply_logged_row((from, to), logged.payload)?;
            }
        }
        Ok(())
    }

    fn apply_logged_row(&mut self, (from, to): (ShardId, ShardId), payload: OutboxPayload) -> Checked {
        match payload {
            OutboxPayload::Step(_) => unreachable!("the model has no isolated blocks"),
            OutboxPayload::PurgeDelete(delete) => self.apply_purge_delete(to, delete),
            OutboxPayload::Inverse(inverse) | OutboxPayload::Move { inverse, .. } => {
                self.purges.note_delivery(from, to, inverse.source_version);
                let added = inverse.assignments.iter().filter(|it| it.value.is_some());
                self.purge_overdue(to, added.map(|it| it.list.id));
                let version = self.next_version(to);
                self.apply_logged(inverse, version)?;
            }
            OutboxPayload::Unjudged(inverse) => {
                let edits = self.judge_on_far_side(&inverse)?;
                let added = edits.iter().filter(|edit| edit.applies && edit.link.is_some());
                self.purge_overdue(to, added.map(|edit| edit.list.id));
                self.apply_pending((from, to), Pending::PurgeInverse(edits, inverse.source_version))?;
            }
            OutboxPayload::Repair(_) => unreachable!("only the tools repair links"),
            OutboxPayload::BlockPart(part) => self.apply_logged_part(to, part),
            OutboxPayload::Relayed(write) => self.apply_relayed(to, *write, true)?,
        }
        Ok(())
    }

    fn apply_pending(&mut self, (from, shard): (ShardId, ShardId), pending: Pending) -> Checked {
        match pending {
            Pending::PurgeDelete(delete) => self.apply_purge_delete(shard, delete),
            Pending::PurgeInverse(edits, source_version) => {
                self.purges.note_delivery(from, shard, source_version);
                let version = self.next_version(shard);
                self.apply_edits(&edits, Key::CATALOG, version, &mut Effect::default());
            }
            Pending::Inverse(write, named, edits, source_version) => {
                let added = edits.iter().filter(|edit| edit.applies && edit.link.is_some());
                self.purge_overdue(shard, added.map(|edit| edit.list.id));
                self.purges.note_delivery(from, shard, source_version);
                let version = self.next_version(shard);
                let effect = self.registry.writes[write].effect.take();
                let mut effect = effect.expect("a write with an inverse has taken effect");
                let removes =
                    |edit: &ListEdit| edit.applies && edit.link.is_none() && self.find_link(edit).is_some();
                effect.result |= u64::from(edits.iter().any(removes));
                self.apply_edits(&edits, named, version, &mut effect);
                self.registry.writes[write].effect = Some(Effect { pending: false, ..effect });
            }
            Pending::Retry => _ = self.next_version(shard),
            Pending::BlockPart { writes, is_retry } => self.apply_part(shard, &writes, is_retry),
            Pending::Relayed(write) => self.apply_relayed(shard, write, false)?,
        }
        Ok(())
    }

    fn follow_unjudged(&self, pending: &mut Pending, logged: &OutboxPayload) -> Checked {
        if let (Pending::Inverse(_, _, edits, _), OutboxPayload::Unjudged(inverse)) = (pending, logged) {
            *edits = self.judge_on_far_side(inverse)?;
        }
        Ok(())
    }

    /// The edits of an `NX` or a retype that a recovered shard has left to the far one.
    fn judge_on_far_side(&self, inverse: &InverseWrite) -> Checked<Vec<ListEdit>> {
        let edit =
            |it: &LinkAssignment, link, applies| ListEdit { list: it.list, id2: it.id2, link, applies };
        let named = &inverse.assignments[0];
        let found = self.find_link(&edit(named, None, false));
        Ok(match &named.value {
            Some((time, data)) => {
                vec![edit(named, Some(self.registry.link(*time, named.id2, data)?), found.is_none())]
            }
            None => vec![
                edit(named, None, found.is_some()),
                edit(&inverse.assignments[1], found, found.is_some()),
            ],
        })
    }

    /// Executes an inverse write as the log gives it, because the model never saw it issued.
    fn apply_logged(&mut self, inverse: InverseWrite, version: Version) -> Checked {
        for LinkAssignment { list, id2, value, .. } in inverse.assignments {
            let link = value.map(|(time, data)| self.registry.link(time, id2, &data)).transpose()?;
            self.apply_edits(
                &[ListEdit { list, id2, link, applies: true }],
                list,
                version,
                &mut Effect::default(),
            );
        }
        Ok(())
    }

    pub(super) fn find_link(&self, edit: &ListEdit) -> Option<Link> {
        self.items.latest(edit.list).links().iter().find(|link| link.id2 == edit.id2).copied()
    }

    /// Edits the lists, and records their versions in `effect`. `named` is the list that the client's command
    /// named.
    pub(super) fn apply_edits(
        &mut self,
        list_edits: &[ListEdit],
        named: Key,
        version: Version,
        effect: &mut Effect,
    ) {
        for edit @ &ListEdit { list, id2, link, applies } in list_edits {
            if applies && link.or(self.find_link(edit)).is_some() {
                self.items.set_link(list, id2, link, version, self.now);
                self.purges.note_write((list, id2), version);
            }
            let version = self.items.latest(list).version;
            effect.items.push((list, version));
            if list == named && !effect.is_check {
                effect.version = version;
            }
        }
    }
}

/// The edits that set the link in its own list, and in its inverse list if that is a different list.
pub(super) fn list_edits(
    (id1, kind, id2): (Id, LinkType, Id),
    link: Option<Link>,
) -> impl Iterator<Item = ListEdit> {
    let forward = (id1, kind.id, id2);
    let inverse = kind.inverse.map(|inverse| (id2, inverse, id1)).filter(|&inverse| inverse != forward);
    [forward].into_iter().chain(inverse).map(move |(id1, kind, id2)| ListEdit {
        list: Key::list(id1, kind),
        id2,
        link: link.map(|link| Link { id2, ..link }),
        applies: true,
    })
}

/// A sender may let a relayed write expire at once. It may not give it any other expiry than its own.
fn follow_early_expiry(pending: &mut Pending, sent: &OutboxPayload) -> Checked {
    if let (Pending::Relayed(write), OutboxPayload::Relayed(sent)) = (pending, sent) {
        check!(
            sent.expires == write.expires || sent.expires == 0,
            Promise::Inverses,
            "a write that expires at {} was relayed with the expiry {}",
            write.expires,
            sent.expires
        );
        write.expires = sent.expires;
    }
    Ok(())
}
