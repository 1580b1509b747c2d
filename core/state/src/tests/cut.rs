//! The cut that a backup takes while writes go on.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{AdminCommand, ObjectEdit, Receipt};
use liana_model::cut::LateWrite;
use liana_model::purge::PurgeTarget;

use super::*;

fn command(operation: Operation) -> Command {
    Command::Write(Write { operation, once: None, expires: Millis::MAX })
}

fn entry(command: Command) -> EntryPayload {
    EntryPayload {
        format: Format::SAFEGUARDS,
        wall_us: 7000,
        commands: vec![command],
        ..EntryPayload::default()
    }
}

fn put(id: Id, data: &[u8]) -> BlockWrite {
    let edit = ObjectEdit::Put { kind: "post".into(), data: data.to_vec().into(), keep_type: false };
    BlockWrite::Object { id, if_version: None, edit }
}

fn upgraded_shards() -> (Shard, Shard) {
    let (mut a, mut b) = source_and_destination();
    a.upgrade();
    b.upgrade();
    (a, b)
}

impl Shard {
    fn run(&mut self, operation: Operation) -> CommandResult {
        self.apply_entry(entry(command(operation))).remove(0)
    }

    fn open_cut(&mut self, number: u64) -> Receipt {
        match self.run(Operation::AdminCommand {
            shard: self.number(),
            admin_command: AdminCommand::OpenCut(number),
        }) {
            CommandResult::Final(Outcome::Done(receipt)) => receipt,
            CommandResult::AwaitsBlock(crate::PendingBlock {
                reply: Some(Outcome::Done(receipt)), ..
            }) => receipt,
            other => panic!("{other:?}"),
        }
    }

    fn read_cut(&mut self, view: u64) -> Option<Vec<LateWrite>> {
        let mut writes = Vec::new();
        for page in 0.. {
            let admin_command = AdminCommand::ReadCut { view, page };
            match self.run(Operation::AdminCommand { shard: self.number(), admin_command }) {
                CommandResult::Final(Outcome::LateWrites(more)) if more.is_empty() => break,
                CommandResult::Final(Outcome::LateWrites(more)) => writes.extend(more),
                _ => return None,
            }
        }
        Some(writes)
    }

    /// Decides a block whose other writes are another shard's.
    fn send_part(&mut self, writes: impl IntoIterator<Item = BlockWrite>) {
        self.run(Operation::Block(Block([put(self.some_id(), b"")].into_iter().chain(writes).collect())));
    }

    /// An entry that delivers the whole outbox.
    fn delivery_to(&self, destination: &Shard) -> EntryPayload {
        let to = destination.number();
        let OutboxBacklog { issued, settled } = self.state.outbox_backlog(to);
        let row = |sequence| self.batch.load(self.state.prefix.outbox_write(to, sequence)).unwrap().unwrap();
        entry(Command::Delivery {
            from: self.number(),
            confirmed: settled,
            first: settled + 1,
            writes: (settled + 1..=issued).map(row).collect(),
            lineage: self.state.lineage(to, None).into(),
        })
    }
}

#[test]
fn a_delivery_from_after_a_cut_begins_that_cut_and_only_its_earlier_rows_are_late() {
    let (mut a, mut b) = upgraded_shards();
    a.send_part([put(b.some_id(), b"before")]);
    a.open_cut(1);
    a.restart();
    a.send_part([put(b.some_id(), b"after")]);

    let (view, delivery) = (b.state.applied().index, a.delivery_to(&b));
    assert_eq!(b.state.cut_begun_by(&delivery), Some(1));
    b.apply_entry(delivery);
    b.restart();
    b.apply_entry(a.delivery_to(&b));
    assert_eq!(b.open_cut(1).result, view);
    assert_eq!(b.read_cut(view), Some(vec![LateWrite::OfBlock(put(b.some_id(), b"before"))]));
}

#[test]
fn a_late_write_has_the_id_and_the_time_that_its_shard_chose() {
    let (mut b, mut a) = upgraded_shards();
    let view = b.open_cut(1).result;
    let link = |time| BlockWrite::Link {
        id1: b.some_id(),
        kind: LIKES,
        id2: 9,
        edit: LinkEdit::Add { time, data: Bytes::new() },
    };
    let add = BlockWrite::Add { shard: b.number(), kind: "post".into(), data: Bytes::new() };
    let timed = link(Some(7));
    a.send_part([add, link(None)]);
    b.apply_entry(a.delivery_to(&b));
    let expected = [put(b.state.last_id(), b""), timed].map(LateWrite::OfBlock);
    assert_eq!(b.read_cut(view).unwrap(), expected);
}

#[test]
fn a_late_inverse_is_kept_only_if_the_view_has_a_purge_of_its_id() {
    for is_purged in [false, true] {
        let (mut a, mut b) = upgraded_shards();
        let (alice, bob) = (a.some_id(), b.some_id());
        if is_purged {
            b.run(Operation::Purge(PurgeTarget { id: bob, kind: None }));
        }
        a.add_link(alice, FOLLOWS, bob, 1);
        let view = b.open_cut(1).result;
        b.apply_entry(a.delivery_to(&b));
        let expected = is_purged.then_some(LateWrite::Inverse(Key::list(bob, FOLLOWED_BY), alice));
        assert_eq!(b.read_cut(view), Some(Vec::from_iter(expected)));
    }
}

#[test]
fn a_cut_is_given_up_when_it_is_replaced_or_too_old() {
    let (_, mut b) = upgraded_shards();
    let view = b.open_cut(1).result;
    let next_view = b.open_cut(2).result;
    assert_eq!((b.open_cut(1).result, b.read_cut(view), b.read_cut(next_view)), (0, None, Some(Vec::new())));

    b.apply_entry(EntryPayload { elapsed: 60_001, ..EntryPayload::default() });
    b.restart();
    assert_eq!((b.open_cut(2).result, b.read_cut(next_view)), (0, None));
}

#[test]
fn a_cut_keeps_any_amount_of_late_writes_out_of_memory_and_deletes_them_when_it_ends() {
    let endings: [fn(&mut Shard); 2] = [
        |shard| _ = shard.open_cut(2),
        |shard| _ = shard.apply_entry(EntryPayload { elapsed: 60_001, ..EntryPayload::default() }),
    ];
    for end in endings {
        let (mut a, mut b) = upgraded_shards();
        let view = b.open_cut(1).result;
        let writes = Vec::from_iter((0..11).map(|byte| put(b.some_id(), &vec![byte; 600 << 10])));
        for write in &writes {
            a.send_part([write.clone()]);
            b.apply_entry(a.delivery_to(&b));
            b.restart();
        }
        assert!(b.read_cut(view) == Some(writes.into_iter().map(LateWrite::OfBlock).collect()));
        assert!(b.batch.get(b.state.prefix.cut()).unwrap().unwrap().len() < 1 << 20);
        end(&mut b);
        assert!((0..11).all(|page| b.batch.get(b.state.prefix.late_writes(page)).unwrap().is_none()));
    }
}

#[test]
fn no_command_can_use_up_the_numbers_of_cuts() {
    let (mut a, _) = upgraded_shards();
    assert_eq!(a.open_cut(u64::MAX).version, 0);
}

/// The tool stops at the first empty page, so none may lie before a write, wherever a page fills up.
#[test]
fn the_pages_of_a_cut_hold_each_late_write_once_however_the_deliveries_fall() {
    for seed in 0..24_usize {
        let (mut a, mut b) = upgraded_shards();
        let view = b.open_cut(1).result;
        let mut expected = Vec::new();
        for step in 0..10 {
            let header = LateWrite::OfBlock(put(b.some_id(), b"")).size();
            let size = [0, (512 << 10) - header, (512 << 10) - header - 1][(seed * step + seed / 3) % 3];
            let write = put(b.some_id(), &vec![step as u8; size]);
            a.send_part([write.clone()]);
            expected.push(LateWrite::OfBlock(write));
            if step % (seed % 4 + 1) == 0 {
                b.apply_entry(a.delivery_to(&b));
                assert!(b.read_cut(view).as_ref() == Some(&expected), "seed {seed}, step {step}");
                b.restart();
            }
        }
        let next_view = b.open_cut(2).result;
        assert_eq!((b.read_cut(view), b.read_cut(next_view)), (None, Some(Vec::new())));
    }
}
