//! Bulk loads. The steps here run in their entries' batches, and the simulator covers those that are built ahead.

use liana_engine::{Engine, Read, Space, keys};
use liana_model::history::HistoryId;
use liana_model::list::{LinkPosition, List};
use liana_model::load::chunk::{ChunkWriter, Record, append_object};
use liana_model::load::{Load, LoadCommand, Phase};
use liana_model::mix64;

use super::*;
use crate::NewHistory;
use crate::read::Reader;

impl Shard {
    fn load(&mut self, command: LoadCommand) -> Phase {
        let operation = Operation::Load(Load { shard: self.number(), number: 1, command });
        let commands = vec![Command::Write(Write { operation, once: None, expires: Millis::MAX })];
        self.apply_entry(EntryPayload { format: Format::FLEET, commands, ..EntryPayload::default() });
        self.state.load_status().phase
    }

    /// Stages the records, this many in each chunk, and returns the phase in which their check ends.
    fn stage_and_check(&mut self, records: &[Record], per_chunk: usize) -> Phase {
        self.load(LoadCommand::Begin(0));
        for (index, records) in (0..).zip(records.chunks(per_chunk)) {
            let mut chunk = ChunkWriter::default();
            records.iter().for_each(|record| _ = chunk.push(record));
            self.load(LoadCommand::Stage(index, chunk.take().unwrap().into()));
        }
        self.load(LoadCommand::Close {
            chunks: records.len().div_ceil(per_chunk) as u64,
            types: vec![LIKES],
        });
        self.advance_while(Phase::Checking)
    }

    fn advance_while(&mut self, phase: Phase) -> Phase {
        std::iter::repeat_with(|| self.load(LoadCommand::Advance(1))).find(|&next| next != phase).unwrap()
    }

    /// The list's count, and its links with their data, once its head has been compared with its rows.
    fn whole_list(&self, list: Key) -> (u64, Vec<(LinkPosition, Vec<u8>)>) {
        let row = self.head(list);
        let head: List = Head::decode(&row).list;
        let held: Vec<_> = head.links.map(|link| (link.position, link.data.to_vec())).collect();
        let (mut rows, mut times, prefix) = (Vec::new(), 0, self.state.prefix);
        let note_row =
            |link: liana_model::list::Link| (rows.push((link.position, link.data.to_vec())), true).1;
        Reader::new(self.engine.snapshot()).scan_links(prefix, list, LinkPosition::TOP, note_row).unwrap();
        let range = prefix.link_times_from(list, 0);
        self.engine.scan(Space::Graph, keys::borrow(&range), &mut |_, _| (times += 1, true).1).unwrap();
        assert!(
            times == rows.len() && if head.is_whole() { rows.is_empty() } else { rows.starts_with(&held) }
        );
        (head.count, if head.is_whole() { held } else { rows })
    }

    fn recover(&mut self) {
        let new = NewHistory {
            history: HistoryId(9),
            term: 1,
            version: 0,
            highest_cursor: 0,
            highest_type: 0,
            voter: 0,
        };
        self.state.begin_history(new, &self.topology, &mut self.batch).unwrap();
        self.batch.write().unwrap();
        self.restart();
    }
}

fn links_of(id: Id, count: u64, seed: u64) -> Vec<Record<'static>> {
    let link = |id2| {
        let random = mix64(seed << 32 | id2);
        let length = [0, 9, 300, 5000][(random % [1, 2, 3, 4][seed as usize % 4]) as usize];
        Record { id, kind: 1, id2, time: (random >> 8) % 40, data: &[7; 5000][..length] }
    };
    (0..count).map(link).collect()
}

#[test]
fn a_list_is_as_ordinary_writes_leave_it_after_every_step_however_it_is_cut() {
    for seed in 0..48 {
        let (mut loaded, mut written) = (Shard::new(0), Shard::new(0));
        let list = Key::list(loaded.some_id(), LIKES.id);
        let (records, per_chunk) =
            (links_of(list.id, [3, 64, 65, 150][seed as usize / 12], seed), [1, 20, 70][seed as usize % 3]);
        assert_eq!(loaded.stage_and_check(&records, per_chunk), Phase::Checked);
        loaded.load(LoadCommand::Commit);
        for of_step in records.chunks(per_chunk) {
            loaded.restart();
            loaded.load(LoadCommand::Advance(1));
            for &Record { id2, time, data, .. } in of_step {
                written.edit_link(list.id, LIKES, id2, LinkEdit::Add { time: Some(time), data: data.into() });
            }
            assert!(loaded.whole_list(list) == written.whole_list(list), "seed {seed}");
        }
        assert_eq!(loaded.load(LoadCommand::Open), Phase::Done);
        assert!(loaded.engine.keys(Space::Feed).is_empty());
    }
}

#[test]
fn records_that_no_client_could_have_written_are_rejected() {
    let (id, elsewhere) = (Shard::new(0).some_id(), Shard::new(1).some_id());
    let link = Record { id, kind: 1, ..Record::default() };
    let (mut object, large) = (Vec::new(), vec![0; 65 << 10]);
    append_object("No Name", b"", &mut object);
    for records in [
        &[Record { id: elsewhere, ..link }][..],
        &[Record { kind: 2, ..link }],
        &[Record { time: u64::MAX, ..link }],
        &[Record { data: &large, ..link }],
        &[Record { kind: 0, data: &object, ..link }],
        &[link, link],
    ] {
        let mut shard = Shard::new(0);
        assert_eq!(shard.stage_and_check(records, 1), Phase::Rejected);
        assert_eq!(
            [LoadCommand::Commit, LoadCommand::Abandon].map(|it| shard.load(it)),
            [Phase::Rejected, Phase::Absent]
        );
        assert!(shard.head(Key::list(id, LIKES.id)).is_empty() && shard.engine.keys(Space::Feed).is_empty());
    }
}

#[test]
fn a_committed_load_outlasts_a_recovery_and_says_so_if_that_has_lost_a_chunk() {
    for (is_damaged, expected) in [(false, (Phase::Done, 150)), (true, (Phase::Incomplete, 100))] {
        let mut shard = Shard::new(0);
        let (list, prefix) = (Key::list(shard.some_id(), LIKES.id), shard.state.prefix);
        shard.stage_and_check(&links_of(list.id, 150, 0), 50);
        shard.load(LoadCommand::Commit);
        assert_eq!(
            [LoadCommand::Advance(1), LoadCommand::Abandon].map(|it| shard.load(it)),
            [Phase::Ingesting; 2]
        );
        if is_damaged {
            shard.engine.damage(Space::Feed, prefix.staged_chunk(1)..prefix.staged_chunk(2));
            shard.engine.scrub();
        }
        shard.recover();
        assert_eq!(
            (shard.advance_while(Phase::Ingesting), shard.engine.unreadable()),
            (Phase::Ingested, vec![])
        );
        assert_eq!((shard.load(LoadCommand::Open), shard.whole_list(list).0), expected);
    }
}
