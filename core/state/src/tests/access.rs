//! Checks that the state machine does no more than the description of each write allows.

use liana_model::access::{Action, Target};
use liana_model::block::{Block, BlockWrite};
use liana_model::change::Change;
use liana_model::command::{Expected, ObjectEdit};
use liana_model::purge::PurgeTarget;

use super::*;

const ONE_WAY: LinkType = LinkType { id: 5, inverse: None };

/// Writes that all meet at one object and one link.
fn writes_to(id: Id, id2: Id) -> Vec<Operation> {
    let data = || Bytes::from(format!("{{\"text\":\"{}\"}}", "x".repeat(500)));
    let put = |kind: &str, keep_type| ObjectEdit::Put { kind: kind.into(), data: data(), keep_type };
    let object = |if_version, edit| Operation::Object { id, if_version, edit };
    let link = |edit| Operation::Link { id1: id, kind: FOLLOWS, id2, edit };
    let one_way = |edit| Operation::Link { id1: id, kind: ONE_WAY, id2, edit };
    vec![
        Operation::Add { kind: "post".into(), data: data() },
        Operation::NewId,
        Operation::AddWithTtl { kind: "story".into(), data: data(), ttl: 1 },
        object(None, ObjectEdit::PutWithTtl { kind: "story".into(), data: data(), keep_type: true, ttl: 1 }),
        object(None, put("post", false)),
        object(None, put("photo", true)),
        object(Some(0), put("post", false)),
        object(None, ObjectEdit::Update("not JSON".repeat(50).into())),
        object(None, ObjectEdit::Merge(data())),
        object(None, ObjectEdit::Delete),
        object(None, ObjectEdit::Check(Expected::Exists)),
        link(LinkEdit::Add { time: None, data: data() }),
        link(LinkEdit::AddIf { time: None, data: data(), expected: [0; 2] }),
        link(LinkEdit::Retype(LinkType { id: 3, inverse: Some(4) })),
        link(LinkEdit::Delete),
        link(LinkEdit::AddWith { time: None, data: data(), if_absent: true, keep: None }),
        link(LinkEdit::Check { exists: true }),
        one_way(LinkEdit::AddWith { time: None, data: data(), if_absent: false, keep: Some(1) }),
        one_way(LinkEdit::Increment(-1)),
        Operation::Link {
            id1: id,
            kind: ONE_WAY,
            id2: id,
            edit: LinkEdit::AddLimited { time: None, data: data(), if_absent: false, limit: 1 },
        },
        Operation::Replace(liana_model::command::Replacement {
            id1: id,
            kind: ONE_WAY.id,
            links: vec![(liana_model::list::LinkPosition { time: 1, id2: id }, data())],
        }),
        Operation::Purge(PurgeTarget { id, kind: None }),
        Operation::Purge(PurgeTarget { id, kind: Some(FOLLOWS.id) }),
    ]
}

/// Returns whether the write was made, and its changes.
fn make(shard: &mut Shard, operation: &Operation) -> (bool, Vec<Change>) {
    let block = Block(Vec::from_iter(BlockWrite::new(operation.clone())));
    let (operation, format) = match block.needs_isolation(&shard.topology) {
        true => (Operation::Isolated(block), Format::EXACT),
        false => (operation.clone(), Format::default()),
    };
    let write = Write { operation, once: None, expires: Millis::MAX };
    let payload = EntryPayload { format, commands: vec![Command::Write(write)], ..EntryPayload::default() };
    let position = LogPosition { term: 1, index: shard.state.applied().index + 1 };
    let mut changes = Vec::new();
    let results = shard.state.apply(position, Some(payload), &shard.topology, &mut shard.batch, &mut changes);
    shard.batch.write().unwrap();
    (
        matches!(
            results.unwrap()[..],
            [CommandResult::Final(Outcome::Done(_)) | CommandResult::AwaitsBlock(_)]
        ),
        changes,
    )
}

#[test]
fn every_edit_has_an_example() {
    use serde_reflection::{ContainerFormat, Tracer, TracerConfig};
    let mut tracer = Tracer::new(TracerConfig::default());
    tracer.trace_simple_type::<Expected>().unwrap();
    tracer.trace_simple_type::<LinkEdit>().unwrap();
    tracer.trace_simple_type::<ObjectEdit>().unwrap();
    let examples = format!("{:?}", writes_to(1, 2));
    for (_, container) in tracer.registry().unwrap().into_iter().filter(|(name, _)| name.ends_with("Edit")) {
        let ContainerFormat::Enum(variants) = container else { continue };
        for name in variants.into_values().map(|variant| variant.name) {
            let has_example = [' ', '('].iter().any(|end| examples.contains(&format!("edit: {name}{end}")));
            assert!(
                has_example,
                "{name} needs an example, and the last steps of the tour's \"Adding a write command\""
            );
        }
    }
}

#[test]
fn every_write_does_what_its_description_says_whichever_two_came_before() {
    let topology = Shard::new(0).topology;
    let ids = Vec::from_iter((0..).filter(|&id| topology.shard_of(id) == 0).take(2));
    let writes = writes_to(ids[0], ids[1]);
    for (index, write) in writes.iter().enumerate() {
        let access = write.access().single().unwrap();
        let (mut was_refused, mut changes) = (false, Vec::new());
        for earlier in writes.iter().flat_map(|first| writes.iter().map(move |second| [first, second])) {
            let shard = &mut Shard::new(0);
            shard.upgrade();
            for write in earlier {
                make(shard, write);
            }
            let (is_made, more) = make(shard, write);
            was_refused |= !is_made;
            changes.extend(more);
        }
        let is_described = |key: Key| match access.target {
            Target::NewObject(_) => key.is_object() && !ids.contains(&key.id),
            target => target.items().contains(&key),
        };
        let action = match &changes[..] {
            // A purge of a list deletes its links in later entries.
            [] if !matches!(access.target, Target::Purge(_)) => Action::Nothing,
            _ if changes.iter().any(|change| change.data_len() > 0) => Action::Store,
            _ => Action::Delete,
        };
        assert!(changes.iter().all(|change| is_described(change.key)), "the items of write {index}");
        assert_eq!((access.action, access.is_conditional), (action, was_refused), "write {index}");
        assert!(access.cost.bytes >= postcard::to_stdvec(write).unwrap().len(), "the size of write {index}");
    }
}
