//! Records what clients send and get back while leaders and the backup are killed, restores to many moments, and compares each
//! with the record.
//!
//! Each writer sends one write or block at a time, to items of its own. So at any moment its items must be exactly as they were
//! after the last write that had been acknowledged, or after the one in flight. Several writers also add to the same counters, each
//! in digits of its own, which shows a block's part that is made on top of a later write.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::backup_continuous::{await_covered, now, restored_at, rfc3339};
use crate::harness::{Client, DevCluster, List, TIMEOUT, TestEnv, wait_for};

const WRITERS: u64 = 24;
/// So many writers share a counter.
const GROUP: u64 = 6;
const BITS_PER_WRITER: u64 = 10;
const COUNTERS: [u64; 3] = [1, 2, 3];
const IDS: u64 = 6;
const FANS: u64 = 60;
const KEEP: usize = 3;
const INVERSES: [(&str, &str); 5] =
    [("likes", "liked"), ("liked", "likes"), ("pal", "pal"), ("fans", "idols"), ("idols", "fans")];

/// One writer's items. A link has its time and data.
#[derive(Clone, Debug, Default, PartialEq)]
struct Items {
    objects: BTreeMap<u64, String>,
    links: BTreeMap<(u64, &'static str, u64), (u64, String)>,
    counts: [u64; COUNTERS.len()],
}

struct Step {
    sent: u64,
    acknowledged: u64,
    commands: Vec<String>,
    after: Items,
}

struct Writer {
    number: u64,
    random: fastrand::Rng,
    items: Items,
    /// Each write gets a time and data of its own.
    serial: u64,
    isolates: bool,
}

impl Items {
    fn set(
        &mut self,
        id1: u64,
        kind: &'static str,
        id2: u64,
        value: Option<(u64, String)>,
    ) -> Option<(u64, String)> {
        let inverse = INVERSES.iter().find(|pair| pair.0 == kind).map(|pair| (id2, pair.1, id1));
        let found = self.links.get(&(id1, kind, id2)).cloned();
        for side in [(id1, kind, id2)].into_iter().chain(inverse) {
            match &value {
                Some(value) => self.links.insert(side, value.clone()),
                None => self.links.remove(&side),
            };
        }
        found
    }

    fn list(&self, id: u64, kind: &'static str) -> Vec<(u64, u64)> {
        self.links.range((id, kind, 0)..=(id, kind, u64::MAX)).map(|(key, value)| (value.0, key.2)).collect()
    }

    fn read(db: &mut Client, writer: u64) -> Items {
        let (mut items, first) = (Items::default(), first_id(writer));
        items.objects = (first..=first + IDS).filter_map(|id| Some((id, db.data(id)?))).collect();
        let kinds = || INVERSES.iter().map(|pair| pair.0).chain(["score", "inbox"]);
        let lists: Vec<_> =
            (first..=first + IDS + FANS).flat_map(|id| kinds().map(move |kind| (id, kind))).collect();
        let replies: Vec<List> =
            db.pipeline(lists.iter().map(|(id, kind)| format!("LINK.RANGE {id} {kind} 0 1000")));
        for (&(id, kind), (_, _, links)) in lists.iter().zip(replies) {
            items.links.extend(links.into_iter().map(|(id2, time, data)| ((id, kind, id2), (time, data))));
        }
        items.counts = COUNTERS.map(|id| {
            let total = db
                .call::<List>(&format!("LINK.GET {id} score {}", writer / GROUP))
                .2
                .first()
                .map_or(0, |link| link.1);
            (total >> (BITS_PER_WRITER * (writer % GROUP))) % (1 << BITS_PER_WRITER)
        });
        items
    }
}

fn first_id(writer: u64) -> u64 {
    1000 * (writer + 1)
}

impl Writer {
    /// Chooses the next write or block, and makes it on the writer's own copy.
    fn next(&mut self) -> Vec<String> {
        // Only plain adds name the id that is purged, since other writes depend on how far a purge has come.
        let idol = first_id(self.number) + IDS;
        match self.random.u32(..10) {
            0 => {
                self.items.objects.remove(&idol);
                self.items
                    .list(idol, "fans")
                    .into_iter()
                    .for_each(|(_, fan)| _ = self.items.set(idol, "fans", fan, None));
                vec![format!("OBJ.PURGE {idol}")]
            }
            1 | 2 => {
                let fans: Vec<_> = (idol + 1..=idol + FANS).filter(|_| self.random.bool()).collect();
                self.items.objects.insert(idol, "idol".into());
                let links = fans.into_iter().map(|fan| self.add(fan, "idols", idol));
                links.chain([format!("OBJ.PUT {idol} user idol")]).collect()
            }
            3..6 => vec![self.any_write()],
            _ => (0..self.random.u32(2..9)).map(|_| self.any_write()).collect(),
        }
    }

    fn add(&mut self, id1: u64, kind: &'static str, id2: u64) -> String {
        self.serial += 1;
        self.items.set(id1, kind, id2, Some((self.serial, format!("d{}", self.serial))));
        format!("LINK.ADD {id1} {kind} {id2} TIME {0} DATA d{0}", self.serial)
    }

    fn any_write(&mut self) -> String {
        self.serial += 1;
        let [id, id2] = [(); 2].map(|()| first_id(self.number) + self.random.u64(..IDS));
        let (kind, other) = [("likes", "pal"), ("liked", "pal"), ("pal", "likes")][self.random.usize(..3)];
        let data = format!("d{}", self.serial);
        match self.random.u32(..13) {
            0 => {
                self.items.objects.insert(id, data.clone());
                format!("OBJ.PUT {id} post {data}")
            }
            1 => {
                self.items.objects.entry(id).and_modify(|it| it.clone_from(&data));
                format!("OBJ.UPDATE {id} {data}")
            }
            2 => {
                self.items.objects.remove(&id);
                format!("OBJ.DEL {id}")
            }
            3 | 4 => self.add(id, kind, id2),
            5 if self.items.links.contains_key(&(id, kind, id2)) => format!("LINK.ADD {id} {kind} {id2} NX"),
            5 => self.add(id, kind, id2) + " NX",
            6 => {
                self.items.set(id, kind, id2, None);
                format!("LINK.DEL {id} {kind} {id2}")
            }
            7 => {
                if let Some(found) = self.items.set(id, kind, id2, None) {
                    self.items.set(id, other, id2, Some(found));
                }
                format!("LINK.RETYPE {id} {kind} {id2} {other}")
            }
            8 => {
                let add = self.add(id, "inbox", id2);
                let mut links = self.items.list(id, "inbox");
                links.sort_unstable();
                links
                    .into_iter()
                    .rev()
                    .skip(KEEP)
                    .for_each(|(_, old)| _ = self.items.set(id, "inbox", old, None));
                format!("{add} KEEP {KEEP}")
            }
            9 => {
                let (delta, time) =
                    (self.random.i64(-5..9), &mut self.items.links.entry((id, "score", id2)).or_default().0);
                *time = time.saturating_add_signed(delta);
                format!("LINK.INCR {id} score {id2} {delta}")
            }
            _ => {
                let counter = self.random.usize(..COUNTERS.len());
                let delta = u64::from(self.items.counts[counter] + 1 < 1 << BITS_PER_WRITER);
                self.items.counts[counter] += delta;
                let delta = delta << (BITS_PER_WRITER * (self.number % GROUP));
                format!("LINK.INCR {} score {} {delta}", COUNTERS[counter], self.number / GROUP)
            }
        }
    }

    fn write_until(mut self, mut db: Client, is_done: impl Fn() -> bool) -> Vec<Step> {
        let mut steps =
            vec![Step { sent: 0, acknowledged: 0, commands: Vec::new(), after: Items::default() }];
        while !is_done() {
            let mut commands = self.next();
            commands[0] += &format!(" ONCE {}-{}", self.number, steps.len());
            if self.isolates && self.random.bool() {
                commands[0] += " ISOLATED";
            }
            let sent = now();
            wait_for(&commands[0], || match &commands[..] {
                [single] => db.try_call::<redis::Value>(single).ok(),
                block => db.block(block).ok(),
            });
            steps.push(Step { sent, acknowledged: now(), commands, after: self.items.clone() });
        }
        steps
    }
}

/// `LIANA_MOMENTS` and `LIANA_FAULTS` make the test longer.
fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

#[test]
fn every_moment_is_restored_exactly_through_failovers_and_kills_of_the_backup() {
    restore_moments(false);
}

/// The plain blocks' parts then wait for the locks on the counters.
#[test]
fn so_is_every_moment_if_half_of_the_blocks_are_isolated() {
    restore_moments(true);
}

fn restore_moments(isolates: bool) {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--followers 1 --threads 1");
    let mut db = dev.client("a");
    for definition in ["likes INVERSE liked", "pal INVERSE pal", "fans INVERSE idols", "score", "inbox"] {
        db.call::<()>(&format!("LINK.DEFINE {definition}"));
    }
    let start = |part| {
        env.spawn(&format!(
            "backup place --continuous --part {part}/2 --full-every 4s --connect {}",
            env.address()
        ))
    };
    // Two of the processes write the same part.
    let mut backups = [1, 2, 1].map(start).map(|it| it.await_ready());
    let (first, began, done) = (now(), Instant::now(), AtomicBool::new(false));
    let records: Vec<_> = scope(|scope| {
        let writers = (0..WRITERS).map(|number| {
            let writer = Writer {
                number,
                random: fastrand::Rng::with_seed(number),
                items: Items::default(),
                serial: 0,
                isolates,
            };
            let db = dev.client(["a", "b", "c"][number as usize % 3]);
            let longest = TIMEOUT * setting("LIANA_FAULTS", 1) as u32;
            let done = &done;
            scope.spawn(move || writer.write_until(db, || done.load(Relaxed) || began.elapsed() > longest))
        });
        let writers: Vec<_> = writers.collect();
        for round in 0..setting("LIANA_FAULTS", 1) {
            let leader = format!("{}-leader-1", ["a", "b", "c"][round % 3]);
            for (process, fault) in [(1, "kill"), (0, "start")] {
                sleep(Duration::from_millis(1500));
                backups[process].stop(Signal::KILL);
                dev.fault(&format!("{fault} {leader}"));
                sleep(Duration::from_millis(1500));
                backups[process] = start(process + 1);
            }
            dev.await_ready(&leader);
        }
        sleep(Duration::from_secs(1));
        done.store(true, Relaxed);
        writers.into_iter().map(|writer| writer.join().unwrap()).collect()
    });
    let last = now();
    await_covered(&env, "place", last);
    assert!(backups.iter().all(|backup| !backup.output().contains("gap")));
    drop((backups, dev));
    check_moments(&env, &records, first, last);
}

fn check_moments(env: &TestEnv, records: &[Vec<Step>], first: u64, last: u64) {
    let mut random = fastrand::Rng::with_seed(0);
    let in_flight = (2..setting("LIANA_MOMENTS", 8)).map(|_| {
        let steps = &records[random.usize(..records.len())];
        let step = &steps[random.usize(1..steps.len())];
        random.u64(step.sent..step.acknowledged)
    });
    // With little memory, the shards are replayed in slices.
    for (moment, memory) in in_flight.chain([first, last]).zip([512, 1].into_iter().cycle()) {
        let (_server, mut restored) =
            restored_at(env, &format!("place --sort-memory {memory}"), Some(moment));
        for (writer, steps) in (0..).zip(records) {
            let found = Items::read(&mut restored, writer);
            let certain = steps.partition_point(|step| step.acknowledged < moment) - 1;
            let possible = &steps[certain..steps.partition_point(|step| step.sent <= moment)];
            let shown: Vec<_> = possible.iter().map(|step| (&step.commands, &step.after)).collect();
            let is_right = possible.iter().any(|step| step.after == found);
            assert!(
                is_right,
                "at {}, writer {writer} has {found:?}, and not one of {shown:?}",
                rfc3339(moment)
            );
        }
    }
    println!("{} writes and blocks", records.iter().map(Vec::len).sum::<usize>());
}
