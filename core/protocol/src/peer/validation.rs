//! Checks the values in a follower's message, as a follower checks those in a client's command.
//!
//! A shard applies whatever its log holds, for ever and on every replica. So a value that no client could have given must
//! be refused before it is proposed.

use liana_model::block::{self, Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, LinkEdit, ObjectEdit, Operation, Write};
use liana_model::list::Link;
use liana_model::once::Placement;
use liana_model::query::{MAX_IDS_ASKED, Query};
use liana_model::slot::{SLOTS, Slot, slot_of};
use liana_model::{Id, Key, MAX_NUMBER, ShardId, name, object};

use super::message::{Message, Proposal};
use crate::resp::MAX_PATCH;

/// Whether a working follower could have sent the message, which must be of a kind that followers may send.
#[inline]
pub(super) fn is_valid(message: &Message, topology: &Topology) -> bool {
    match message {
        Message::Propose(proposal) => is_valid_proposal(proposal, topology),
        Message::ProposeIfHomed(proposal, assumed) => {
            assumed.homes.len() <= liana_model::block::MAX_WRITES && is_valid_proposal(proposal, topology)
        }
        Message::ProposeAsAdmin(request) => is_valid_proposal(&request.proposal, topology),
        Message::Query { queries, .. } => are_valid_queries(queries),
        Message::ClosedQuery { hedge, .. } => are_valid_queries(&hedge.queries),
        Message::Hedge(hedge) => are_valid_queries(&hedge.queries),
        Message::ScanType { scan, .. } => {
            scan.shard < topology.catalog_shard() && scan.from.id <= MAX_NUMBER + 1
        }
        Message::Subscribe { shard, subscriptions, .. } => {
            subscriptions.is_valid(|slot| is_slot_of(slot, *shard, topology))
        }
        Message::FurthestSeen { position, .. }
        | Message::SeenInEarlierEra { position, .. }
        | Message::LastReported { reported: position, .. } => position.is_possible(),
        Message::FollowerAnswer(answer) => answer.positions.iter().all(|position| position.is_possible()),
        Message::SealedReminder { reported, .. } => reported.position.is_possible(),
        _ => true,
    }
}

/// Whether the proposal needs a format that this leader has not seen finalised. A replica of the previous release could
/// not decode it. A working follower may have heard of the format first, so it must be allowed to try again.
pub fn is_ahead_of_format(proposal: &Proposal, topology: &Topology) -> bool {
    proposal.command.format() > topology.format()
}

fn is_slot_of(slot: Slot, shard: ShardId, topology: &Topology) -> bool {
    if shard == topology.catalog_shard() {
        return slot == slot_of(Key::CATALOG.id);
    }
    usize::from(slot) < SLOTS && topology.shard_of_slot(slot) == shard
}

fn are_valid_queries(queries: &[Query]) -> bool {
    Query::ids_asked(queries) <= MAX_IDS_ASKED
}

fn is_valid_proposal(proposal: &Proposal, topology: &Topology) -> bool {
    let Some(Write { operation, .. }) = proposal.command.as_write() else { return true };
    is_valid_operation(operation, topology)
        && proposal
            .command
            .pipelining()
            .is_none_or(|it| it.handling.fits(operation, proposal.shard, topology))
}

#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
fn is_valid_operation(operation: &Operation, topology: &Topology) -> bool {
    match operation {
        Operation::Add { kind, data } => is_valid_object(kind, data),
        Operation::AddWithTtl { kind, data, ttl } => is_valid_object(kind, data) && is_ttl(*ttl),
        Operation::Object { edit: ObjectEdit::Check(_), .. } => false,
        Operation::Object { id, edit, .. } => is_valid_object_edit(*id, edit),
        Operation::Place(Placement { shards, delegate, .. }) => {
            shards.len() <= block::MAX_WRITES
                && shards.iter().chain(delegate).all(|&shard| shard < topology.catalog_shard())
        }
        Operation::Link { edit: LinkEdit::Check { .. } | LinkEdit::AddLimited { .. }, .. } => false,
        Operation::Link { id1, kind, id2, edit } => is_valid_link_edit(*id1, *kind, *id2, edit),
        Operation::Block(block) => is_valid_block(block, topology) && !block.needs_isolation(topology),
        Operation::Isolated(block) => is_valid_block(block, topology),
        Operation::Fenced { fence, write } => {
            let write = write.to_operation();
            fence.number <= MAX_NUMBER && write.takes_fence() && is_valid_operation(&write, topology)
        }
        Operation::Watched { watch: _, write } => {
            let write = write.to_operation();
            write.takes_watch() && is_valid_operation(&write, topology)
        }
        Operation::Replace(replacement) => replacement.check().is_ok(),
        Operation::Purge(target) => target.id <= MAX_NUMBER && target.kind != Some(0),
        Operation::Define { name, inverse } | Operation::DefineLost { name, inverse, .. } => {
            is_name(name) && inverse.as_deref().is_none_or(is_name)
        }
        Operation::AdminCommand { admin_command: AdminCommand::DrainOutbox(shard), .. } => {
            *shard <= topology.catalog_shard()
        }
        Operation::Load(load) => load.number <= MAX_NUMBER && load.command.is_valid(),
        // The shard checks these as it applies them.
        Operation::NewId | Operation::AdminCommand { .. } | Operation::Reconfigure { .. } => true,
    }
}

#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
fn is_valid_block(block: &Block, topology: &Topology) -> bool {
    let is_valid_write = |write: &BlockWrite| match write {
        BlockWrite::Add { shard, kind, data } => {
            *shard < topology.catalog_shard() && is_valid_object(kind, data)
        }
        BlockWrite::AddWithTtl { shard, kind, data, ttl } => {
            *shard < topology.catalog_shard() && is_valid_object(kind, data) && is_ttl(*ttl)
        }
        BlockWrite::NewId { shard } => *shard < topology.catalog_shard(),
        BlockWrite::Object { id, edit, .. } => is_valid_object_edit(*id, edit),
        BlockWrite::Link { edit: LinkEdit::AddIf { .. }, .. } => false,
        BlockWrite::Link { id1, kind, id2, edit } => is_valid_link_edit(*id1, *kind, *id2, edit),
    };
    block.0.len() <= block::MAX_WRITES
        && block.0.iter().map(BlockWrite::data_len).sum::<usize>() <= block::MAX_BYTES
        && block.0.iter().all(is_valid_write)
}

#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
fn is_valid_object_edit(id: Id, edit: &ObjectEdit) -> bool {
    id <= MAX_NUMBER
        && match edit {
            ObjectEdit::Put { kind, data, .. } => is_valid_object(kind, data),
            ObjectEdit::PutWithTtl { kind, data, ttl, .. } => is_valid_object(kind, data) && is_ttl(*ttl),
            ObjectEdit::Update(data) => data.len() <= object::MAX_DATA,
            ObjectEdit::Merge(patch) => patch.len() <= MAX_PATCH,
            ObjectEdit::Delete | ObjectEdit::Check(_) => true,
        }
}

fn is_valid_object(kind: &str, data: &[u8]) -> bool {
    is_name(kind) && data.len() <= object::MAX_DATA
}

/// Whether the types are defined is not checked, because a leader may have no replica of the catalog.
#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
fn is_valid_link_edit(id1: Id, kind: LinkType, id2: Id, edit: &LinkEdit) -> bool {
    // The type 0 would name an object instead of a list.
    let is_type = |kind: LinkType| kind.id != 0 && kind.inverse != Some(0);
    id1.max(id2) <= MAX_NUMBER
        && is_type(kind)
        && match edit {
            LinkEdit::Add { time, data }
            | LinkEdit::AddIf { time, data, .. }
            | LinkEdit::AddLimited { time, data, .. } => {
                time.unwrap_or(0) <= MAX_NUMBER && data.len() <= Link::MAX_DATA
            }
            LinkEdit::AddWith { time, data, if_absent: _, keep } => {
                time.unwrap_or(0) <= MAX_NUMBER
                    && data.len() <= Link::MAX_DATA
                    && keep.is_none_or(|keep| crate::resp::check_keep(kind, keep).is_ok())
            }
            LinkEdit::Increment(_) => kind.inverse.is_none(),
            LinkEdit::Delete | LinkEdit::Check { .. } => true,
            LinkEdit::Retype(new) => is_type(*new) && crate::resp::check_retype(id1, kind, id2, *new).is_ok(),
        }
}

fn is_ttl(ttl: u64) -> bool {
    (1..=MAX_NUMBER).contains(&ttl)
}

fn is_name(name: &str) -> bool {
    name::parse(name.as_bytes()).is_some()
}
