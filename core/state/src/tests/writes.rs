//! Writes that stay on one shard.

use liana_engine::Space;
use liana_model::command::{Digest, Receipt, Refusal};

use super::*;
use crate::once_periods::ONCE_KEY_PERIOD;

impl Shard {
    fn add_object(&mut self, once: Option<Digest>, expires: Millis) -> CommandResult {
        let operation = Operation::Add { kind: "post".into(), data: Bytes::from_static(b"{}") };
        self.apply(Command::Write(Write { operation, once: once.map(once_of), expires }))
    }

    fn let_time_pass(&mut self, elapsed: Millis) {
        self.apply_entry(EntryPayload { elapsed, ..EntryPayload::default() });
    }
}

pub(super) fn receipt(result: CommandResult) -> Receipt {
    match result {
        CommandResult::Final(Outcome::Done(receipt)) => receipt,
        other => panic!("the write did not succeed: {other:?}"),
    }
}

#[test]
fn versions_follow_the_clock_and_still_rise_when_it_goes_back() {
    let mut shard = Shard::new(0);
    shard.apply_entry(EntryPayload { wall_us: 5000, ..EntryPayload::default() });
    assert_eq!(shard.state.watermark().version, 5000);

    shard.restart();
    shard.apply_entry(EntryPayload { wall_us: 1000, ..EntryPayload::default() });
    assert_eq!(shard.state.watermark().version, 5001);
}

#[test]
fn a_retry_gets_the_first_reply_for_a_whole_period_and_is_then_forgotten() {
    let mut shard = Shard::new(0);
    let key = Some(Digest::default());
    shard.let_time_pass(ONCE_KEY_PERIOD - 1);
    let first = receipt(shard.add_object(key, Millis::MAX));

    shard.let_time_pass(ONCE_KEY_PERIOD);
    let retry = receipt(shard.add_object(key, Millis::MAX));
    assert_eq!((retry.result, retry.version), (first.result, first.version));

    shard.let_time_pass(1);
    assert_ne!(receipt(shard.add_object(key, Millis::MAX)).result, first.result);
}

#[test]
fn a_write_that_reaches_the_log_after_its_expiry_is_refused() {
    let mut shard = Shard::new(0);
    shard.let_time_pass(1001);
    let result = shard.add_object(None, 1000);
    assert!(matches!(result, CommandResult::Final(Outcome::Refused(Refusal::Expired))), "{result:?}");
    assert_eq!(shard.state.last_id(), 0);
}

#[test]
fn a_list_has_rows_for_its_links_only_while_it_is_too_long_for_its_head() {
    let mut shard = Shard::new(0);
    let alice = shard.some_id();
    for id2 in 0..64 {
        shard.add_link(alice, LIKES, id2, id2);
    }
    let graph_rows = |shard: &Shard| shard.engine.keys(Space::Graph).len();
    let rows_of_short_list = graph_rows(&shard);

    shard.add_link(alice, LIKES, 64, 64);
    assert_eq!(graph_rows(&shard), rows_of_short_list + 2 * 65);

    // The oldest link is the one that has no room in the head.
    assert_eq!(receipt(shard.edit_link(alice, LIKES, 0, LinkEdit::Delete)).result, 1);
    assert_eq!(graph_rows(&shard), rows_of_short_list);
}

#[test]
fn the_ranges_that_expire_once_keys_leave_no_gap_and_do_not_overlap() {
    let mut shard = Shard::new(0);
    let mut expired_through = shard.state.prefix.once_in(0..0).end;
    for periods in [2, 3, 4, 9, 10] {
        let elapsed = periods * ONCE_KEY_PERIOD - shard.state.watermark().age;
        let payload = EntryPayload { elapsed, ..EntryPayload::default() };
        let position = LogPosition { term: 1, index: shard.state.applied().index + 1 };
        shard
            .state
            .apply(position, Some(payload), &shard.topology, &mut shard.batch, &mut Vec::new())
            .unwrap();
        let end = shard.state.prefix.once_in(0..periods - 1).end;
        assert_eq!(shard.batch.cleared(), [(Space::Graph, expired_through..end.clone())]);
        shard.batch.write().unwrap();
        expired_through = end;
    }
}
