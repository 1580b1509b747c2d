//! A shard's pieces, from their `Prepare` to their vote.

use std::collections::BTreeSet;

use liana_engine::Result;
use liana_model::ShardId;
use liana_model::access::Target;
use liana_model::block::{BlockWrite, WriteIndex};
use liana_model::command::{OutboxWrite, Outcome, Refusal};
use liana_model::format::Format;
use liana_model::isolation::{Attempt, LinkSides, Roles, Share, Step, Verdict};
use liana_model::pipeline::Rejection;

use super::lock_table::{Claimant, PieceId};
use super::records::{Hold, Piece, Vote, Way};
use super::unconfirmed::is_unconfirmed;
use crate::applier::Applier;
use crate::conditions::Checked;

type Writes = Vec<(WriteIndex, BlockWrite)>;

/// What the writes that a shard orders will do, and on which shard each of their links' sides lies.
type Effects = (Writes, Vec<(ShardId, LinkSides)>);

impl Applier<'_> {
    pub(super) fn prepare(&mut self, from: ShardId, attempt: Attempt, roles: Roles, share: Share) {
        let ordered_by = if matches!(share, Share::Writes(_)) { self.prefix.shard } else { from };
        let id = PieceId { attempt, ordered_by };
        if self.isolation.pieces.contains_key(&id) || !self.lies_here(&share) {
            return;
        }
        let locks = self.no_locks().and_share(&share);
        if self.isolation.has_room_for_piece(&locks) {
            self.isolation.add_piece(
                id,
                Piece { roles, share, since: self.start_of_wait(), hold: None },
                locks,
            );
        } else {
            self.send_step(roles.decider, Step::Cancel { attempt, roles, has_voted: false });
        }
    }

    /// Only a faulty peer sends any other share.
    fn lies_here(&self, share: &Share) -> bool {
        let is_own_list = |list: liana_model::Key| self.is_local(list.id) && !list.is_object();
        self.holds_ids(self.prefix.shard)
            && match share {
                Share::Writes(writes) => {
                    writes.iter().all(|(_, write)| write.shards(self.topology).0 == self.prefix.shard)
                }
                Share::Inverses(all) => {
                    all.iter().flat_map(|sides| &sides.assignments).all(|it| is_own_list(it.list))
                }
            }
    }

    pub(super) fn grant_if_free(&mut self, id: PieceId) -> Result<()> {
        let (locks, claimant) = (&self.isolation.locks, Claimant::Waiting(id));
        let first_passed = || locks.first_passed(id.attempt).ticket().expect("it is a parked write's rank");
        if locks.keeps_waiting(claimant)
            || self.is_behind_overflow(first_passed(), locks.locks_of(claimant))?
        {
            return Ok(());
        }
        let way = self.way_of_own(id);
        if let Some(Way::InOneStep { is_isolated, once }) = way {
            return self.make_in_one_step(id, is_isolated, once);
        }
        let (targets, writes): (Vec<_>, _) = match &self.isolation.pieces[&id].share {
            Share::Writes(writes) => {
                (writes.iter().map(|(_, write)| write.access().target).collect(), Some(writes.clone()))
            }
            Share::Inverses(all) => (
                all.iter().flat_map(|sides| &sides.lists).map(|list| Target::Object(list.id)).collect(),
                None,
            ),
        };
        targets.into_iter().try_for_each(|target| self.expire_overdue(target))?;
        let inverse_shards =
            writes.iter().flatten().filter_map(|(_, write)| write.shards(self.topology).1).collect();
        let effects = self.work_out(writes.unwrap_or_default())?;
        let is_first = way == Some(Way::Ordinary);
        let (verdict, accepted, sides) = match effects {
            Err(verdict) if is_first && self.is_known_here_alone(id, &verdict) => {
                self.isolation.remove_piece(id);
                let rejection = if let Verdict::Refuse(it) = verdict {
                    it
                } else {
                    Rejection::Refused(Refusal::Overloaded)
                };
                self.close_block(id.attempt.ticket, rejection.into());
                return Ok(());
            }
            Err(verdict) => (verdict, None, Vec::new()),
            Ok((writes, sides)) => (Verdict::Accept, Some(writes), sides),
        };
        self.hold(id, verdict, accepted);
        if is_first {
            self.prepare_other_shards(id);
        }
        self.prepare_inverses(id, inverse_shards, sides);
        if self.applied.format >= Format::BOUNDED {
            self.isolation.pieces.edit(id).expect("the piece has its locks").since = self.lock_clock();
        }
        self.vote_if_ready(id)
    }

    /// Judges the conditions, apart from the limits on lists with inverses.
    fn work_out(&mut self, writes: Writes) -> Result<std::result::Result<Effects, Verdict>> {
        // A load may add the very items that a condition has found absent.
        if self.load.status.phase.is_closed() {
            return Ok(Err(Verdict::TryAgain));
        }
        let writes = match self.check_conditions(writes)? {
            Checked::Accepted(writes) => {
                Vec::from_iter(writes.into_iter().filter_map(|(index, write)| Some((index, write?))))
            }
            Checked::Refused(Outcome::Refused(_)) => return Ok(Err(Verdict::TryAgain)),
            Checked::Refused(outcome) => {
                return Ok(Err(Rejection::of(outcome).map_or(Verdict::TryAgain, Verdict::Refuse)));
            }
        };
        Ok(self.sides_of(&writes)?.map(|sides| (writes, sides)).map_err(Verdict::Refuse))
    }

    /// Whether the opener may end the block without asking any other shard. A check that has seen a link must first wait for the
    /// link's inverse, since a later block may count that.
    fn is_known_here_alone(&self, id: PieceId, verdict: &Verdict) -> bool {
        let (Verdict::Refuse(Rejection::CheckFailed(failed)), Share::Writes(writes)) =
            (verdict, &self.isolation.pieces[&id].share)
        else {
            return true;
        };
        writes.iter().all(|(index, write)| index != failed || write.shards(self.topology).1.is_none())
    }

    fn hold(&mut self, id: PieceId, verdict: Verdict, accepted: Option<Writes>) {
        let granted_at = self.applied.watermark.version;
        self.isolation.locks.grant(id, granted_at);
        let piece = self.isolation.pieces.edit(id).expect("the piece has been waiting");
        piece.hold = Some(Hold {
            granted_at,
            is_accepted: accepted.is_some(),
            vote: Vote::Delayed(verdict),
            asked: None,
            peaks: Vec::new(),
        });
        self.isolation.footprint -= piece.footprint();
        if let (Share::Writes(writes), Some(accepted)) = (&mut piece.share, accepted) {
            *writes = accepted;
        }
        self.isolation.footprint += piece.footprint();
    }

    /// The pieces go through this shard's outbox, so each votes only after the inverses of its links' earlier writes have arrived.
    fn prepare_inverses(
        &mut self,
        id: PieceId,
        shards: BTreeSet<ShardId>,
        mut sides: Vec<(ShardId, LinkSides)>,
    ) {
        for to in shards {
            let share = Share::Inverses(
                sides.extract_if(.., |(shard, _)| *shard == to).map(|(_, sides)| sides).collect(),
            );
            self.send_piece(to, id, share);
        }
    }

    /// Asks for the locks of a piece that follows from this shard's piece `own`.
    pub(super) fn send_piece(&mut self, to: ShardId, own: PieceId, share: Share) {
        let Piece { roles, since, .. } = &self.isolation.pieces[&own];
        let (attempt, roles) = (own.attempt, roles.clone());
        let step = match self.waited_since(*since) {
            0 => Step::Prepare { attempt, roles, share },
            waited => Step::HurriedPrepare { attempt, roles, share, waited },
        };
        self.send_step(to, step);
    }

    pub(super) fn send_delayed_votes(&mut self) -> Result<()> {
        let is_delayed =
            |_: &PieceId, piece: &Piece| matches!(piece.hold, Some(Hold { vote: Vote::Delayed(_), .. }));
        for id in self.isolation.pieces.keys_where(is_delayed) {
            // A vote to this shard may commit its block, so that work must be counted before the next.
            if self.applied.format >= Format::BOUNDED {
                self.take_own_steps()?;
            }
            if !self.has_worked_enough() && self.isolation.pieces.contains_key(&id) {
                self.vote_if_ready(id)?;
            }
        }
        Ok(())
    }

    fn vote_if_ready(&mut self, id: PieceId) -> Result<()> {
        if self.awaits_inverses(id)? {
            return Ok(());
        }
        let Piece { roles, hold: Some(Hold { vote: Vote::Delayed(verdict), granted_at, .. }), .. } =
            &self.isolation.pieces[&id]
        else {
            return Ok(());
        };
        let (PieceId { attempt, ordered_by }, decider) = (id, roles.decider);
        let (roles, verdict, locked_at) = (roles.clone(), verdict.clone(), *granted_at);
        let vote = if ordered_by != self.prefix.shard && self.applied.format >= Format::BOUNDED {
            Step::InverseVote { attempt, roles, verdict, locked_at, ordered_by }
        } else {
            Step::Vote { attempt, roles, verdict, locked_at }
        };
        let sequence = self.send_step(decider, vote);
        self.isolation.hold_of(id).vote = Vote::Sent(sequence.unwrap_or(0));
        Ok(())
    }

    /// Releases an aborted attempt's locks. A vote that is still in the outbox becomes an empty row. Otherwise a decider that lost the
    /// abort in a recovery could be sent every vote again, and commit a block whose client has been refused.
    pub(super) fn release(&mut self, attempt: Attempt) {
        for id in self.isolation.piece_ids(attempt) {
            if let Some(Piece { roles, hold: Some(Hold { vote: Vote::Sent(sequence), .. }), .. }) =
                self.isolation.remove_piece(id)
                && is_unconfirmed(self.backlogs, roles.decider, sequence)
            {
                self.rows.save(self.prefix.outbox_write(roles.decider, sequence), &OutboxWrite::empty(None));
            }
        }
    }

    pub(super) fn wound_younger_holders(&mut self) {
        fail::fail_point!("isolation-nobody-is-wounded", |_| ());
        for attempt in self.isolation.locks.take_wounded() {
            let pieces = self.isolation.pieces.range(PieceId::all_of(attempt));
            if pieces.filter_map(|(_, piece)| piece.hold.as_ref()).all(|hold| hold.asked.is_none()) {
                self.ask_to_cancel(attempt);
            }
        }
    }

    /// Asks the decider to cancel an attempt that has locks here. They stay until it answers, since it may have committed.
    pub(super) fn ask_to_cancel(&mut self, attempt: Attempt) {
        let mut held = self.isolation.piece_ids(attempt);
        held.retain(|id| self.isolation.pieces[id].hold.is_some());
        let Some(roles) = held.first().map(|id| self.isolation.pieces[id].roles.clone()) else { return };
        let has_voted = held
            .iter()
            .flat_map(|id| &self.isolation.pieces[id].hold)
            .all(|hold| matches!(hold.vote, Vote::Sent(_)));
        let sequence = self.send_step(roles.decider, Step::Cancel { attempt, roles, has_voted });
        let now = self.lock_clock();
        for id in held {
            let hold = self.isolation.hold_of(id);
            hold.asked = Some((now, sequence.unwrap_or(0)));
            if matches!(hold.vote, Vote::Delayed(_)) {
                hold.vote = Vote::Withheld;
            }
        }
    }
}
