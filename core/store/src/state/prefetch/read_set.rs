//! Predicts which rows an entry's commands will read. A wrong prediction costs time, and nothing else.

use liana_model::catalog::LinkType;
use liana_model::cluster::Topology;
use liana_model::command::{Command, Digest, InverseWrite, LinkEdit, Operation, VersionRequest, Write};
use liana_model::{Id, Key, Millis};

use crate::engine::{CopyPrefix, RawKey};
use crate::state::{Machine, links, once};

pub enum Lookup {
    Row(RawKey),
    /// A list's head, and the time of one of its links. The time exists only if the list is too long for its head.
    Link {
        head: RawKey,
        time: RawKey,
    },
}

struct ReadSet<'a> {
    area: CopyPrefix,
    topology: &'a Topology,
    age: Millis,
    lookups: Vec<Lookup>,
    new_objects: usize,
}

impl Machine {
    /// Also returns how many ids the commands will hand out.
    pub(super) fn read_set(&mut self, commands: &[Command], topology: &Topology) -> (Vec<Lookup>, usize) {
        let (area, age) = (self.area, self.progress.watermark.age);
        let lookups = Vec::with_capacity(commands.len());
        let mut set = ReadSet { area, topology, age, lookups, new_objects: 0 };
        for command in commands {
            match command {
                Command::Write(write) => set.add_write(write),
                Command::InverseWrites { from, writes, .. } => {
                    set.lookups.push(Lookup::Row(area.cursor(*from)));
                    writes.iter().for_each(|write| set.add_inverse_write(write));
                }
                Command::Barrier | Command::TrimOutbox { .. } => {}
            }
        }
        if set.new_objects > 0 {
            let ids = self.ids.upcoming(self.progress.last_id, topology).skip(self.lookahead.new_objects);
            ids.take(set.new_objects).for_each(|id| set.add_item(Key::object(id)));
        }
        (set.lookups, set.new_objects)
    }
}

impl ReadSet<'_> {
    fn add_write(&mut self, write: &Write) {
        if let Some(digest) = &write.once {
            self.add_once(digest);
        }
        match write.operation {
            // No id lies on the catalog's shard.
            Operation::Add { .. } if self.area.shard == self.topology.catalog_shard() => {}
            Operation::Add { .. } => self.new_objects += 1,
            Operation::Object { id, .. } => self.add_item(Key::object(id)),
            Operation::Define { .. } => self.add_item(Key::CATALOG),
            Operation::Link { id1, kind, id2, ref edit } => {
                self.add_local_sides((id1, kind, id2));
                if let LinkEdit::Retype(new) = *edit {
                    self.add_local_sides((id1, new, id2));
                }
            }
            Operation::AdminCommand { .. } | Operation::Reconfigure { .. } => {}
        }
    }

    fn add_inverse_write(&mut self, write: &InverseWrite) {
        for assignment in &write.assignments {
            self.add_link(assignment.list, assignment.id2);
        }
        match &write.version_request {
            Some(VersionRequest::Version { list, .. }) => self.add_item(*list),
            Some(VersionRequest::Replay(digest)) => self.add_once(digest),
            None => {}
        }
    }

    fn add_local_sides(&mut self, edge: (Id, LinkType, Id)) {
        for side in links::both_ways(edge, None) {
            if self.topology.shard_of(side.list.id) == self.area.shard {
                self.add_link(side.list, side.id2);
            }
        }
    }

    fn add_link(&mut self, list: Key, id2: Id) {
        self.lookups.push(Lookup::Link { head: self.area.item(list), time: self.area.time(list, id2) });
    }

    fn add_item(&mut self, key: Key) {
        self.lookups.push(Lookup::Row(self.area.item(key)));
    }

    fn add_once(&mut self, digest: &Digest) {
        let rows = once::eras_remembered(self.age).map(|era| Lookup::Row(self.area.once(era, digest)));
        self.lookups.extend(rows);
    }
}
