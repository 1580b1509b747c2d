//! A block whose writes lie on both shards.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{Digest, ObjectEdit};
use liana_model::object::Object;

use super::*;
use crate::timeouts::ONCE_KEY_PERIOD;

fn edit(id: Id, edit: ObjectEdit) -> BlockWrite {
    BlockWrite::Object { id, if_version: None, edit }
}

fn put(id: Id, data: impl Into<Bytes>) -> BlockWrite {
    edit(id, ObjectEdit::Put { kind: "post".into(), data: data.into(), keep_type: false })
}

fn merge(id: Id, patch: &'static str) -> BlockWrite {
    edit(id, ObjectEdit::Merge(patch.into()))
}

impl Shard {
    fn decide(&mut self, writes: Vec<BlockWrite>, once: Option<Digest>) -> CommandResult {
        self.apply(Command::Write(Write {
            operation: Operation::Block(Block(writes)),
            once,
            expires: Millis::MAX,
        }))
    }

    fn data(&self, id: Id) -> Option<String> {
        Object::decode(&self.head(Key::object(id))).map(|object| String::from_utf8_lossy(object.data).into())
    }
}

#[test]
fn a_part_survives_a_restart_and_is_applied_once_however_often_it_is_delivered() {
    let (mut coordinator, mut participant) = (Shard::new(0), Shard::new(1));
    let (here, there) = (coordinator.some_id(), participant.some_id());
    coordinator.decide(vec![put(here, "block"), put(there, "block")], None);
    coordinator.restart();
    coordinator.deliver_all(&mut participant);
    assert_eq!(
        [coordinator.data(here), participant.data(there)],
        [Some("block".into()), Some("block".into())]
    );

    participant.decide(vec![put(there, "later")], None);
    coordinator.deliver_all(&mut participant);
    assert_eq!(participant.data(there).unwrap(), "later");
}

#[test]
fn a_merge_sees_the_earlier_writes_of_its_block_and_its_failure_stops_them() {
    let mut shard = Shard::new(0);
    let (here, there) = (shard.some_id(), Shard::new(1).some_id());
    let result = shard.decide(vec![put(there, "{}"), put(here, "not JSON"), merge(here, "{}")], None);
    assert!(matches!(result, CommandResult::Final(Outcome::Invalid(_))));
    assert!(shard.data(here).is_none() && shard.state.outbox_backlogs().is_empty());

    shard.decide(vec![merge(here, r#"{"a":1}"#), put(here, r#"{"b":2}"#), merge(here, r#"{"c":3}"#)], None);
    assert_eq!(shard.data(here).unwrap(), r#"{"b":2,"c":3}"#);
}

#[test]
fn a_small_block_may_not_rewrite_a_large_object_a_thousand_times() {
    let mut shard = Shard::new(0);
    let id = shard.some_id();
    shard.decide(vec![put(id, format!(r#"{{"text":"{}"}}"#, "x".repeat(1_000_000)))], None);
    let result = shard.decide(vec![merge(id, r#"{"a":1}"#); 1000], None);
    assert!(matches!(result, CommandResult::Final(Outcome::Invalid(_))));
}

#[test]
fn a_retried_part_changes_nothing_even_if_the_participant_has_forgotten_its_keys() {
    let (mut coordinator, mut participant) = (Shard::new(0), Shard::new(1));
    let there = participant.some_id();
    let writes = vec![put(coordinator.some_id(), "block"), put(there, "block")];
    coordinator.decide(writes.clone(), Some([7; 16]));
    coordinator.deliver_all(&mut participant);
    participant.decide(vec![put(there, "later")], None);

    coordinator.decide(writes, Some([7; 16]));
    participant.apply_entry(EntryPayload { elapsed: 3 * ONCE_KEY_PERIOD, ..EntryPayload::default() });
    coordinator.deliver_all(&mut participant);
    assert_eq!(participant.data(there).unwrap(), "later");
}
