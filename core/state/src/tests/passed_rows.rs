//! A copy uses the rows that another has read only if they are what it would have read itself.

use liana_engine::Space;
use liana_model::passed_rows::PassedRows;

use super::*;
use crate::PrefetchQueue;

/// A replica whose entry number `n` adds a link with the time `n` to one list.
struct Copy {
    shard: Shard,
    queue: PrefetchQueue,
}

impl Copy {
    /// It has applied the entries up to `index`.
    fn at(index: u64, copy: u8) -> Copy {
        let mut shard = Shard::new(0);
        shard.state.prefix.copy = copy;
        shard.restart();
        let mut copy = Copy { shard, queue: PrefetchQueue::new(1 << 20, 1 << 20, 1) };
        (1..=index).for_each(|_| copy.apply());
        copy
    }

    fn list(&self) -> Key {
        Key { id: self.shard.some_id(), kind: LIKES.id }
    }

    fn entry(&self, index: u64) -> EntryPayload {
        let edit = LinkEdit::Add { time: Some(index), data: Bytes::new() };
        let operation = Operation::Link { id1: self.list().id, kind: LIKES, id2: index, edit };
        let write = Write { operation, once: None, expires: Millis::MAX };
        EntryPayload { format: Format::BOUNDED, commands: vec![Command::Write(write)], ..Default::default() }
    }

    fn prepare(&mut self, index: u64) {
        let data = postcard::to_allocvec(&self.entry(index)).unwrap();
        self.shard.state.prepare(
            LogPosition { term: 1, index },
            &data,
            &self.shard.topology,
            &mut self.queue,
        );
    }

    /// Makes the reads that are due, and returns how many lookups they had.
    fn read(&mut self) -> usize {
        let mut lookups = 0;
        for read in self.queue.start(&*self.shard.engine) {
            lookups += read.lookups();
            for fetched in self.queue.finish(read.run().unwrap()) {
                self.shard.state.lookahead.finish_read(fetched);
            }
        }
        lookups
    }

    /// Prepares the entries up to `index`, and returns their rows.
    fn give(&mut self, index: u64) -> Vec<PassedRows> {
        let applied = self.shard.state.applied().index;
        (applied + 1..=index).for_each(|index| self.prepare(index));
        self.read();
        self.shard.state.rows_to_pass(applied)
    }

    fn receive(&mut self, rows: &PassedRows) {
        self.shard.state.receive_rows(rows.clone(), self.shard.state.applied().index);
    }

    /// Returns whether a row has differed.
    fn take(&mut self, committed: u64) -> bool {
        self.shard.state.take_passed_rows(committed, &mut self.queue)
    }

    fn apply(&mut self) {
        self.shard.apply_entry(self.entry(self.shard.state.applied().index + 1));
    }

    /// Commits and applies the next entry, which is prepared. Returns how many lookups this copy has made for it.
    fn commit(&mut self) -> usize {
        let index = self.shard.state.applied().index + 1;
        assert!(!self.take(index));
        let (lookups, blocking_reads) = (self.read(), self.shard.batch.engine_reads());
        assert!(self.shard.state.lookahead.is_ready(LogPosition { term: 1, index }));
        self.apply();
        assert_eq!(self.shard.batch.engine_reads(), blocking_reads);
        assert_eq!(self.shard.link_times(self.list()), Vec::from_iter((1..=index).rev()));
        lookups
    }
}

#[test]
fn rows_save_the_reads_whether_they_come_before_or_after_the_entry() {
    let mut taker = Copy::at(2, 1);
    taker.receive(&Copy::at(2, 0).give(3)[0]);
    taker.prepare(3);
    assert_eq!(taker.commit(), 0);

    taker.prepare(4);
    assert_eq!((taker.take(3), taker.read()), (false, 0));
    taker.receive(&Copy::at(3, 0).give(4)[0]);
    assert_eq!(taker.commit(), 0);
}

#[test]
fn a_commit_ends_the_wait_for_rows_and_the_next_entry_does_not_wait() {
    let mut taker = Copy::at(2, 1);
    taker.receive(&Copy::at(2, 0).give(3)[0]);
    taker.prepare(3);
    taker.commit();
    taker.prepare(4);
    assert_eq!(taker.commit(), 1);
    taker.prepare(5);
    assert_eq!(taker.read(), 1);
}

#[test]
fn rows_from_before_the_takers_reservation_are_not_used() {
    let mut taker = Copy::at(3, 1);
    taker.receive(&Copy::at(2, 0).give(4)[1]);
    taker.prepare(4);
    assert_eq!(taker.commit(), 1);
}

#[test]
fn rows_from_a_state_that_the_taker_has_not_reached_do_not_serve_an_earlier_entry() {
    let mut taker = Copy::at(2, 1);
    taker.receive(&Copy::at(4, 0).give(5)[0]);
    (3..=5).for_each(|index| taker.prepare(index));
    assert_eq!([(); 3].map(|()| taker.commit()), [1, 1, 0]);
}

#[test]
fn rows_of_a_diverged_log_are_not_used() {
    let changes: [fn(&mut PassedRows); 2] = [|it| it.state.nonce += 1, |it| it.state.entry.term += 1];
    for change in changes {
        let (mut taker, mut rows) = (Copy::at(2, 1), Copy::at(2, 0).give(3).remove(0));
        change(&mut rows);
        taker.receive(&rows);
        taker.prepare(3);
        assert_eq!(taker.commit(), 1);
    }
}

#[test]
fn a_checked_entry_gets_the_takers_own_row_and_after_a_difference_no_rows_are_taken() {
    for own_read_is_first in [false, true] {
        let (mut giver, mut taker) = (Copy::at(31, 0), Copy::at(31, 1));
        giver.shard.batch.delete(Space::Graph, giver.shard.state.prefix.item(giver.list()));
        giver.shard.batch.write().unwrap();
        taker.prepare(32);
        if own_read_is_first {
            taker.read();
        }
        taker.receive(&giver.give(32)[0]);
        let differences = [taker.take(31), { (taker.read(), taker.take(31)).1 }];
        assert_eq!(differences, [own_read_is_first, !own_read_is_first]);
        taker.commit();

        taker.receive(&Copy::at(32, 0).give(33)[0]);
        taker.prepare(33);
        assert_eq!(taker.commit(), 1);
    }
}
