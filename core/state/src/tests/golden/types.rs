//! The shape of every type that is stored or sent with postcard, which encodes fields and variants by their positions.

use std::fmt::Write as _;

use liana_model::command::{self, AdminCommand, Command, LinkEdit, ObjectEdit, Operation, Outcome, Refusal};
use liana_model::{block, change, feed, feed_row, isolation, purge, query, recovery, scan, subscriptions};
use liana_protocol::peer::{self, raft};
use serde_reflection::{ContainerFormat, Format, Named, Registry, Tracer, TracerConfig, VariantFormat};

use super::assert_frozen;
use crate::isolation::{lock_table, locks, overflow, records};
use crate::{self as state, EntryPayload};

/// The tracer finds every struct by itself, but must be given each enum. It names any enum that is missing here.
macro_rules! trace {
    ($($name:ty),* $(,)?) => {{
        let mut tracer = Tracer::new(TracerConfig::default());
        $(tracer.trace_simple_type::<$name>().expect(stringify!($name));)*
        tracer.registry().expect("every enum has been listed")
    }};
}

#[test]
fn the_types_of_all_records_and_messages_are_frozen() {
    let registry = trace![
        // Commands, which are both stored and sent.
        Command, Operation, AdminCommand, ObjectEdit, LinkEdit, block::BlockWrite,
        liana_model::once::EncodedOnce, command::OutboxPayload, command::OutboxNote, command::VersionRequest, liana_model::pipeline::Handling,
        command::Expected, isolation::Verdict, isolation::Share, isolation::Step, liana_model::ledger::Note, liana_model::ledger::Peer,
        // Records.
        EntryPayload, liana_log::Header, liana_store::Inventory, recovery::CopyState, state::AppliedState,
        liana_model::history::FailoverLog, liana_model::survivor::Survivor, state::OutboxCursor, state::once::FirstAttempt, state::list_rows::LinkTime,
        purge::Purge, state::cut::Cut, liana_model::cut::LateWrite, state::link_watches::Watch, feed::FeedEntry, feed::FeedChange,
        feed_row::Mark, feed_row::Trailer,
        liana_model::incarnation::Incarnations, liana_model::seal::SealKey,
        liana_lineage::EndedTerm, liana_model::incarnation::PeerRecord,
        liana_model::load::LoadCommand, liana_model::load::Phase, state::LoadState,
        records::Piece, records::Vote, records::Parked, records::Work, records::Decision, records::Opened, records::Way,
        lock_table::PieceId, overflow::Overflow, overflow::LastClaims, overflow::QueuedWrite, locks::Resource, locks::Mode,
        // Messages.
        peer::Objection, peer::Relayed, command::ReportedOutcome, liana_model::pipeline::Rejection,
        peer::Message, peer::StreamEvent, peer::Health, Outcome, Refusal, change::Effect, query::Query,
        feed::FeedQuery, scan::ScanError, Result<scan::Page, scan::ScanError>, subscriptions::Subscription, subscriptions::SlotEntry,
        liana_model::type_scan::ScannedType, liana_model::type_scan::ScannedItem,
        raft::GroupMessage, raft::RaftMessageKind, raft::HeartbeatStep, raft::SnapshotProgress, raft::Comparison,
    ];
    assert_frozen("types.txt", &describe(&registry));
}

fn describe(registry: &Registry) -> String {
    let mut text = String::new();
    for (name, container) in registry {
        match container {
            ContainerFormat::UnitStruct => writeln!(text, "{name}"),
            ContainerFormat::NewTypeStruct(inner) => writeln!(text, "{name}({})", type_name(inner)),
            ContainerFormat::TupleStruct(parts) => writeln!(text, "{name}{}", tuple(parts)),
            ContainerFormat::Struct(named) => writeln!(text, "{name} {}", fields(named)),
            ContainerFormat::Enum(variants) => variants.iter().try_for_each(|(number, variant)| {
                writeln!(text, "{name} {number} = {}{}", variant.name, contents(&variant.value))
            }),
        }
        .unwrap();
    }
    text
}

fn contents(variant: &VariantFormat) -> String {
    match variant {
        VariantFormat::Unit | VariantFormat::Variable(_) => String::new(),
        VariantFormat::NewType(inner) => format!("({})", type_name(inner)),
        VariantFormat::Tuple(parts) => tuple(parts),
        VariantFormat::Struct(named) => format!(" {}", fields(named)),
    }
}

fn fields(named: &[Named<Format>]) -> String {
    let fields: Vec<_> =
        named.iter().map(|field| format!("{}: {}", field.name, type_name(&field.value))).collect();
    format!("{{ {} }}", fields.join(", "))
}

fn tuple(parts: &[Format]) -> String {
    format!("({})", parts.iter().map(type_name).collect::<Vec<_>>().join(", "))
}

fn type_name(format: &Format) -> String {
    match format {
        Format::TypeName(name) => name.clone(),
        Format::Option(inner) => format!("Option<{}>", type_name(inner)),
        Format::Seq(inner) => format!("[{}]", type_name(inner)),
        Format::TupleArray { content, size } => format!("[{}; {size}]", type_name(content)),
        Format::Map { key, value } => format!("Map<{}, {}>", type_name(key), type_name(value)),
        Format::Tuple(parts) => tuple(parts),
        primitive => format!("{primitive:?}").to_lowercase(),
    }
}
