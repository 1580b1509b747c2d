//! Describes a logged command, or a row of an outbox, in the client's terms.
//!
//! As in the HTTP API, ids and versions are strings, and data that is not UTF-8 is `data_base64`. A link type is given by its
//! number, because its name is in the catalog, which may be lost too.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use liana_model::block::BlockWrite;
use liana_model::command::{
    Command, Expected, LinkAssignment, LinkEdit, ObjectEdit, Operation, OutboxPayload, OutboxWrite,
    Replacement,
};
use liana_model::isolation::{Share, Step};
use liana_model::list::LinkPosition;
use liana_model::purge::PurgeTarget;
use liana_model::recovery::UnappliedWrite;
use liana_model::{Id, TypeId};
use serde_json::{Value, json};

/// Returns `None` if there is nothing in the write that a client could make again.
pub fn line(write: UnappliedWrite) -> Option<Value> {
    let (line, writes) = match write {
        UnappliedWrite::Logged { shard, index, wall_us, was_applied, command } => {
            let line = json!({ "shard": shard, "index": index, "unix_ms": wall_us / 1000, "was_applied": was_applied });
            (line, of_command(command))
        }
        UnappliedWrite::Skipped { from, to, sequence, write } => {
            (json!({ "shard": to, "from_shard": from, "sequence": sequence.to_string() }), of_row(write))
        }
    };
    (!writes.is_empty()).then(|| with(line, "writes", Some(writes)))
}

fn of_command(command: Command) -> Vec<Value> {
    match command {
        Command::Write(write) | Command::Pipelined(write, _) | Command::Hurried(write, ..) => {
            of_operation(write.operation)
        }
        Command::OutboxWrites { writes, .. } | Command::Delivery { writes, .. } => {
            writes.into_iter().flat_map(of_row).collect()
        }
        // Purges and expiries are proposed again until they are done.
        Command::PurgeSteps(_)
        | Command::Expire(_)
        | Command::Barrier
        | Command::TrimOutbox { .. }
        | Command::TrimOutboxAt { .. }
        | Command::HighestType
        | Command::ExpiredUpTo(_)
        | Command::ReserveTypes(_) => Vec::new(),
    }
}

fn of_row(row: OutboxWrite) -> Vec<Value> {
    match row.payload {
        OutboxPayload::Inverse(inverse) | OutboxPayload::Repair(inverse) => {
            inverse.assignments.into_iter().map(of_assignment).collect()
        }
        OutboxPayload::Unjudged(inverse) if inverse.assignments.len() == 1 => inverse
            .assignments
            .into_iter()
            .map(|it| with(of_assignment(it), "if_absent", Some(true)))
            .collect(),
        OutboxPayload::Move { inverse, .. } | OutboxPayload::Unjudged(inverse) => {
            let retype = |pair: &[LinkAssignment]| {
                let retype = link("LINK.RETYPE", pair[0].list.id, pair[0].list.kind, pair[0].id2);
                with(with(retype, "new_type_number", Some(pair[1].list.kind)), "is_inverse", Some(true))
            };
            inverse.assignments.windows(2).map(retype).collect()
        }
        OutboxPayload::BlockPart(part) if !part.is_retry => {
            part.writes.iter().flat_map(|(_, write)| of_operation(write.to_operation())).collect()
        }
        OutboxPayload::Relayed(write) => of_operation(write.operation),
        // Only the block's decider knew whether these were to be made.
        OutboxPayload::Step(step) => match *step {
            Step::Prepare { share: Share::Writes(writes), .. }
            | Step::HurriedPrepare { share: Share::Writes(writes), .. } => {
                let writes = writes.iter().flat_map(|(_, write)| of_operation(write.to_operation()));
                writes.map(|write| with(write, "is_prepared", Some(true))).collect()
            }
            Step::Prepare { share: Share::Inverses(_), .. }
            | Step::HurriedPrepare { share: Share::Inverses(_), .. }
            | Step::Vote { .. }
            | Step::InverseVote { .. }
            | Step::Judge(_)
            | Step::Judgment(..)
            | Step::Cancel { .. }
            | Step::Commit { .. }
            | Step::Abort(..)
            | Step::Applied(..)
            | Step::StopWaiting(_)
            | Step::Pair { .. } => Vec::new(),
        },
        OutboxPayload::BlockPart(_) | OutboxPayload::PurgeDelete(_) => Vec::new(),
    }
}

fn of_assignment(LinkAssignment { list, id2, value, .. }: LinkAssignment) -> Value {
    let edit = value.map_or(LinkEdit::Delete, |(time, data)| LinkEdit::Add { time: Some(time), data });
    with(of_link_edit(list.id, list.kind, id2, edit), "is_inverse", Some(true))
}

fn of_operation(operation: Operation) -> Vec<Value> {
    vec![match operation {
        Operation::Add { kind, data } => with_data(json!({ "command": "OBJ.ADD", "type": kind }), &data),
        Operation::AddWithTtl { kind, data, ttl } => {
            with_data(json!({ "command": "OBJ.ADD", "type": kind, "ttl_ms": ttl }), &data)
        }
        Operation::Object { id, if_version, edit } => {
            with(of_object_edit(id, edit), "if_version", if_version.map(|version| version.to_string()))
        }
        Operation::Link { id1, kind, id2, edit } => of_link_edit(id1, kind.id, id2, edit),
        Operation::Purge(PurgeTarget { id, kind: None }) => object("OBJ.PURGE", id),
        Operation::Purge(PurgeTarget { id, kind: Some(kind) }) => {
            json!({ "command": "LINK.CLEAR", "id1": id.to_string(), "type_number": kind })
        }
        Operation::Replace(Replacement { id1, kind, links }) => {
            let link = |(position, data): &(LinkPosition, Bytes)| {
                with_data(json!({ "id2": position.id2.to_string(), "time": position.time.to_string() }), data)
            };
            let links = Vec::from_iter(links.iter().map(link));
            json!({ "command": "LINK.REPLACE", "id1": id1.to_string(), "type_number": kind, "links": links })
        }
        Operation::Define { name, inverse } => {
            json!({ "command": "LINK.DEFINE", "type": name, "inverse": inverse })
        }
        Operation::DefineLost { name, inverse, number } => {
            json!({ "command": "LINK.DEFINE", "type": name, "inverse": inverse, "type_number": number })
        }
        Operation::Block(block) | Operation::Isolated(block) => {
            return block.0.iter().map(BlockWrite::to_operation).flat_map(of_operation).collect();
        }
        Operation::Fenced { write, .. } | Operation::Watched { write, .. } => {
            return of_operation(write.to_operation());
        }
        Operation::AdminCommand { .. }
        | Operation::Reconfigure { .. }
        | Operation::Load(_)
        | Operation::NewId
        | Operation::Place(_) => {
            return Vec::new();
        }
    }]
}

fn of_object_edit(id: Id, edit: ObjectEdit) -> Value {
    match edit {
        ObjectEdit::Put { kind, data, keep_type } => {
            let put = with(object("OBJ.PUT", id), "type", Some(kind));
            with_data(with(put, "keep_type", keep_type.then_some(true)), &data)
        }
        ObjectEdit::PutWithTtl { kind, data, keep_type, ttl } => {
            with(of_object_edit(id, ObjectEdit::Put { kind, data, keep_type }), "ttl_ms", Some(ttl))
        }
        ObjectEdit::Update(data) => with_data(object("OBJ.UPDATE", id), &data),
        ObjectEdit::Merge(patch) => with_data(object("OBJ.MERGE", id), &patch),
        ObjectEdit::Delete => object("OBJ.DEL", id),
        ObjectEdit::Check(Expected::Exists) => with(object("OBJ.CHECK", id), "exists", Some(true)),
        ObjectEdit::Check(Expected::Version(version)) => {
            with(object("OBJ.CHECK", id), "version", Some(version.to_string()))
        }
    }
}

fn of_link_edit(id1: Id, kind: TypeId, id2: Id, edit: LinkEdit) -> Value {
    let is_conditional = matches!(edit, LinkEdit::AddIf { .. });
    match edit {
        LinkEdit::Add { time, data } | LinkEdit::AddIf { time, data, .. } => {
            let add = with(link("LINK.ADD", id1, kind, id2), "time", time.map(|time| time.to_string()));
            with_data(with(add, "if_link", is_conditional.then_some(true)), &data)
        }
        LinkEdit::AddWith { time, data, if_absent, keep } => {
            let add = of_link_edit(id1, kind, id2, LinkEdit::Add { time, data });
            with(with(add, "if_absent", if_absent.then_some(true)), "keep", keep)
        }
        LinkEdit::AddLimited { time, data, if_absent, limit } => {
            let add = of_link_edit(id1, kind, id2, LinkEdit::AddWith { time, data, if_absent, keep: None });
            with(add, "limit", Some(limit.to_string()))
        }
        LinkEdit::Increment(delta) => {
            with(link("LINK.INCR", id1, kind, id2), "delta", Some(delta.to_string()))
        }
        LinkEdit::Check { exists } => with(link("LINK.CHECK", id1, kind, id2), "exists", Some(exists)),
        LinkEdit::Delete => link("LINK.DEL", id1, kind, id2),
        LinkEdit::Retype(new) => with(link("LINK.RETYPE", id1, kind, id2), "new_type_number", Some(new.id)),
    }
}

fn object(command: &str, id: Id) -> Value {
    json!({ "command": command, "id": id.to_string() })
}

fn link(command: &str, id1: Id, kind: TypeId, id2: Id) -> Value {
    json!({ "command": command, "id1": id1.to_string(), "type_number": kind, "id2": id2.to_string() })
}

fn with_data(write: Value, data: &[u8]) -> Value {
    match str::from_utf8(data) {
        Ok(text) => with(write, "data", Some(text)),
        Err(_) => with(write, "data_base64", Some(BASE64_STANDARD.encode(data))),
    }
}

fn with(mut object: Value, field: &str, value: Option<impl Into<Value>>) -> Value {
    if let Some(value) = value {
        object[field] = value.into();
    }
    object
}
