//! A leader's process: the turn of the real node, with a crew that works in virtual time.

use liana_graph::{NodeId, Now};
use liana_leader::{Leader, ReadResults};
use liana_store::disk::{MemoryEngine, Result};

use super::mesh::Mesh;
use super::outside::{DiskWork, Event, Outside};
use super::plan::Pace;

enum Finished {
    Sync(u64),
    Read(ReadResults),
}

pub struct LeaderProcess {
    pub leader: Leader,
    finished: Vec<Finished>,
    /// The last sync that was begun, and whether it is still running.
    last_sync: u64,
    syncing: bool,
}

impl LeaderProcess {
    pub fn new(leader: Leader) -> LeaderProcess {
        LeaderProcess { leader, finished: Vec::new(), last_sync: 0, syncing: false }
    }

    /// Returns the work that it has for the disk.
    pub fn turn(
        &mut self,
        ticking: bool,
        now: Now,
        mesh: &mut Mesh,
        disk: &MemoryEngine,
        outside: &mut Outside,
    ) -> Result<Vec<DiskWork>> {
        let leader = &mut self.leader;
        mesh.receive(leader.topology(), outside);
        if ticking {
            mesh.tick(leader.links(), outside);
        }
        for (peer, event) in mesh.events.drain(..) {
            leader.handle(peer, event, now)?;
        }
        for finished in self.finished.drain(..) {
            match finished {
                Finished::Sync(number) => leader.synced(number),
                Finished::Read(results) => leader.read_done(results),
            }
        }
        if ticking {
            leader.tick(now);
        }
        let mut work: Vec<_> = leader.flush(now)?.into_iter().map(DiskWork::Read).collect();
        if !self.syncing && leader.store().sync_wanted() > self.last_sync {
            (self.syncing, self.last_sync) = (true, leader.store().sync_wanted());
            work.push(DiskWork::Sync { number: self.last_sync, batches: disk.unsynced() });
        }
        mesh.send(leader.links(), outside);
        Ok(work)
    }

    pub fn finish(&mut self, work: DiskWork, disk: &MemoryEngine) -> Result<()> {
        self.finished.push(match work {
            DiskWork::Read(batch) => Finished::Read(batch.run()?),
            DiskWork::Sync { number, batches } => {
                disk.sync(batches);
                self.syncing = false;
                Finished::Sync(number)
            }
        });
        Ok(())
    }
}

pub fn schedule(work: DiskWork, node: NodeId, life: u32, pace: Pace, outside: &mut Outside) {
    let longest = if matches!(work, DiskWork::Read(_)) { pace.read } else { pace.sync };
    let delay = outside.dice.roll(longest / 4..=longest);
    outside.agenda.after(delay, Event::Disk { node, life, work: Box::new(work) });
}
