//! Chooses the follower to ask about an id, by the rule in `docs/reference/protocol.md`. Every follower would answer
//! correctly, so routing only improves their hit rates.
//!
//! An id normally goes to the owner of its slot. If the owner is down, rendezvous hashing picks the substitute. A
//! small table of decaying counters detects hot ids, whose reads are spread over several followers.
//!
//! A large region is divided into *cells*, whose followers are connected to the same leaders. The substitute and the first
//! followers of a hot id are of the owner's cell, so they need no new connection.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicUsize};
use std::time::Duration;

use crate::graph::Id;

pub(crate) const SLOTS: u64 = 16_384;
/// Neighbouring slots have the same owner, so a hot id is spread over slots that are this far apart.
const STRIDE: usize = 6257;
/// A follower lends its slots in this many parts, which take turns in runs of this many slots.
const LENT_PARTS: u64 = 4;
const LENT_RUN: u64 = 16;
/// The counters are halved after this many reads for each follower.
const DECAY_INTERVAL: usize = 64;
/// The counters for each follower. With this many, few ids share a counter with a hot id.
const COUNTERS_PER_FOLLOWER: usize = 256;
/// An id gets one more follower for each multiple of this count. The counter of an id that makes up half of one
/// follower's share of the reads stays between 32 and 64.
const HOT_COUNT: u16 = 48;
/// A client with this many batches in flight *gathers* its reads: it delays them briefly, so that they share packets.
const BUSY_BATCHES: usize = 64;
const GATHER_PER_FOLLOWER: Duration = Duration::from_micros(100);
/// Tokio's timers fire only on whole milliseconds.
const SHORTEST_GATHER: Duration = Duration::from_millis(1);
const LONGEST_GATHER: Duration = Duration::from_millis(8);

/// The assignment of ids to a region's followers. A follower is identified by its index among the names given.
pub struct Routes {
    /// The hash of each follower's name.
    names: Vec<u64>,
    /// The owner of each slot.
    owners: Vec<u16>,
    /// The followers in each follower's cell, beginning with itself. It is empty if the region has no cells.
    cells: Vec<Vec<u16>>,
    /// How often ids were read recently, indexed by their hash. A lost update does no harm.
    counts: Vec<AtomicU16>,
    reads_since_decay: AtomicUsize,
}

/// What speaks for sending a command to a follower, in order of importance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fitness {
    /// It is not suspected of having failed.
    pub is_trusted: bool,
    /// It has not been sent this command before.
    pub is_untried: bool,
    /// It is not being avoided for being slow.
    pub is_prompt: bool,
}

impl Routes {
    /// `slots` holds the ranges of `CLUSTER SLOTS`, with their owners' names. The slots of an owner that is not among
    /// `followers` are assigned by rendezvous hashing.
    pub fn new(followers: &[&str], slots: &[(String, RangeInclusive<u16>)]) -> Routes {
        let names: Vec<_> = followers.iter().copied().map(fnv).collect();
        let mut given = vec![None; SLOTS as usize];
        for (name, slots) in slots {
            let owner = followers.iter().position(|follower| follower == name);
            slots.clone().for_each(|slot| given[usize::from(slot) % SLOTS as usize] = owner);
        }
        let heaviest = |slot| (0..names.len()).max_by_key(|&at| mix(names[at] ^ slot));
        let owner =
            |(slot, given): (u64, Option<usize>)| given.or_else(|| heaviest(slot)).unwrap_or(0) as u16;
        let counts = (0..(COUNTERS_PER_FOLLOWER * names.len()).next_power_of_two())
            .map(|_| AtomicU16::new(0))
            .collect();
        Routes {
            owners: (0..).zip(given).map(owner).collect(),
            cells: vec![Vec::new(); names.len()],
            names,
            counts,
            reads_since_decay: AtomicUsize::new(0),
        }
    }

    /// Keeps substitutes and warm ids inside the `cells`, which are the reply to `CLUSTER CELLS`.
    pub fn in_cells(mut self, cells: &[Vec<String>]) -> Routes {
        let index = |name: &String| Some(self.names.iter().position(|&hash| hash == fnv(name))? as u16);
        for cell in cells {
            let known = Vec::from_iter(cell.iter().filter_map(index));
            for (at, &follower) in known.iter().enumerate() {
                self.cells[usize::from(follower)] = [&known[at..], &known[..at]].concat();
            }
        }
        self
    }

    /// Gives the slots that these followers have lent to their substitutes. Each name comes with the number of parts that it has
    /// lent. Call this last.
    pub fn with_lent(mut self, lenders: &[(String, u8)]) -> Routes {
        let lent_by =
            |name: &u64| lenders.iter().find(|it| fnv(&it.0) == *name).map_or(0, |it| u64::from(it.1));
        let parts = Vec::from_iter(self.names.iter().map(lent_by));
        let takers = Vec::from_iter((0..parts.len()).filter(|&at| parts[at] == 0));
        for slot in 0..SLOTS {
            if slot / LENT_RUN % LENT_PARTS < parts[usize::from(self.owners[slot as usize])]
                && let Some(&taker) = takers.iter().max_by_key(|&&at| self.weight_for_slot(at, slot))
            {
                self.owners[slot as usize] = taker as u16;
            }
        }
        self
    }

    /// The follower that owns the id's slot.
    pub fn owner(&self, id: Id) -> usize {
        self.owners[slot(id) as usize].into()
    }

    /// The follower's rendezvous weight for the id. The owner has the highest weight, and when the owner is down, the
    /// follower with the next highest replaces it. That is one of its cell, if any is working.
    pub fn weight(&self, follower: usize, id: Id) -> u64 {
        self.weight_for_slot(follower, slot(id))
    }

    fn weight_for_slot(&self, follower: usize, slot: u64) -> u64 {
        let owner = usize::from(self.owners[slot as usize]);
        let is_in_cell = self.cells[owner].contains(&(follower as u16));
        if follower == owner {
            u64::MAX
        } else {
            u64::from(is_in_cell) << 63 | mix(self.names[follower] ^ slot) >> 1
        }
    }

    /// Picks `first` if nothing speaks against it, and otherwise the heaviest of the fittest followers.
    #[inline]
    pub fn choose(&self, id: Id, first: Option<usize>, fitness: impl Fn(usize) -> Fitness) -> usize {
        let best = Fitness { is_trusted: true, is_untried: true, is_prompt: true };
        let all = 0..self.names.len();
        (first.filter(|first| all.contains(first) && fitness(*first) == best))
            .or_else(|| all.max_by_key(|&at| (fitness(at), self.weight(at, id))))
            .expect("there is always a follower")
    }

    /// Counts a read of the id, and returns the follower to ask. That is the owner, unless the id is hot. For a hot
    /// id, `random` picks among just enough followers to carry the reads. Each of them must be sent the id's changes, so
    /// they are few, and the same for every client.
    pub fn for_read(&self, id: Id, random: usize) -> usize {
        let reads_since_decay = self.reads_since_decay.load(Relaxed) + 1;
        self.reads_since_decay.store(reads_since_decay, Relaxed);
        if reads_since_decay >= DECAY_INTERVAL * self.names.len() {
            self.reads_since_decay.store(0, Relaxed);
            self.counts.iter().for_each(|count| count.store(count.load(Relaxed) / 2, Relaxed));
        }
        let count = &self.counts[mix(id) as usize & (self.counts.len() - 1)];
        let reads = count.load(Relaxed).saturating_add(1);
        count.store(reads, Relaxed);
        match 1 + usize::from(reads / HOT_COUNT) {
            1 => self.owner(id),
            needed if needed >= self.names.len() => random % self.names.len(),
            needed => {
                let step = random % needed;
                let elsewhere = || &self.owners[(slot(id) as usize + step * STRIDE) % self.owners.len()];
                (*self.cells[self.owner(id)].get(step).unwrap_or_else(elsewhere)).into()
            }
        }
    }

    /// Whether reads of the id are being spread over several followers, or were until lately.
    pub fn is_hot(&self, id: Id) -> bool {
        self.counts[mix(id) as usize & (self.counts.len() - 1)].load(Relaxed) >= HOT_COUNT / 2
    }

    /// How long a busy client should collect reads before it sends them together. A packet costs a follower more than
    /// the reads in it, and the more followers there are, the fewer reads each packet holds. A client with few
    /// batches in flight would gain nothing from a delay.
    pub fn gather_for(&self, batches_in_flight: usize) -> Duration {
        if batches_in_flight < BUSY_BATCHES {
            return Duration::ZERO;
        }
        (GATHER_PER_FOLLOWER * self.names.len() as u32).clamp(SHORTEST_GATHER, LONGEST_GATHER)
    }
}

/// Computes Redis Cluster's slot, which is the CRC16 of the id's decimal digits. That CRC is the XOR of the
/// contributions of a string's parts, so a table gives it three digits at a time. Computed byte by byte, it took 5%
/// of a busy client's CPU.
pub(crate) fn slot(mut id: Id) -> u64 {
    let mut crc = 0;
    for groups in CRC_OF_GROUP.iter() {
        let [padded, unpadded] = groups[(id % 1000) as usize];
        id /= 1000;
        if id == 0 {
            return u64::from(crc ^ unpadded) % SLOTS;
        }
        crc ^= padded;
    }
    unreachable!("no id has more than seven groups of digits")
}

/// The contribution of a group of three digits, with and without its leading zeros. It is indexed by the group's
/// distance from the end, and then by its value.
static CRC_OF_GROUP: LazyLock<Vec<[[u16; 2]; 1000]>> = LazyLock::new(|| {
    let table = |distance| {
        let crc = |digits: String| crc16_of(&(digits + &"\0\0\0".repeat(distance)));
        std::array::from_fn(|value| [crc(format!("{value:03}")), crc(value.to_string())])
    };
    (0..7).map(table).collect()
});

fn crc16_of(text: &str) -> u16 {
    crc16::State::<crc16::XMODEM>::calculate(text.as_bytes())
}

fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn fnv(name: &str) -> u64 {
    name.bytes()
        .fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn routes(followers: usize) -> Routes {
        let names: Vec<_> = (1..=followers).map(|number| format!("oregon-follower-{number}")).collect();
        Routes::new(&names.iter().map(String::as_str).collect::<Vec<_>>(), &[])
    }

    #[test]
    fn an_id_goes_to_its_slots_owner_and_else_as_in_the_protocols_examples() {
        let names = ["oregon-follower-1", "oregon-follower-2", "oregon-follower-3"];
        let routes = Routes::new(&names, &[(names[2].into(), 9000..=9842), ("gone".into(), 13_000..=14_000)]);
        assert_eq!([1, 5, 1000, i64::MAX as Id].map(|id| routes.owner(id) + 1), [3, 3, 1, 2]);
        assert!(routes.weight(2, 1) > routes.weight(1, 1) && routes.weight(1, 1) > routes.weight(0, 1));
    }

    #[test]
    fn a_lent_slot_goes_to_the_follower_that_would_have_it_if_the_lenders_were_down() {
        let (all, down) = (routes(6), [0, 1]);
        let lent = routes(6).with_lent(&[("oregon-follower-1".into(), 4), ("oregon-follower-2".into(), 1)]);
        for id in 0..2000 {
            let fitness = |at| Fitness { is_trusted: !down.contains(&at), is_untried: true, is_prompt: true };
            let is_kept = all.owner(id) == 1 && slot(id) % 64 >= 16;
            assert_eq!(lent.owner(id), if is_kept { 1 } else { all.choose(id, None, fitness) });
        }
    }

    #[test]
    fn the_table_gives_the_crc_of_the_digits_for_ids_of_every_length() {
        for id in (0..64).flat_map(|shift| (0..1100).map(move |number| mix(number) >> shift)).chain(0..1100) {
            assert_eq!(slot(id), u64::from(crc16_of(&id.to_string())) % SLOTS, "{id}");
        }
    }

    #[test]
    fn a_hot_id_is_spread_while_the_others_stay_with_their_owners() {
        let (routes, mut asked) = (routes(8), BTreeSet::new());
        for step in 1..5000 {
            asked.insert(routes.for_read(0, step));
            assert!(
                routes.for_read(step as Id, step) == routes.owner(step as Id) || shares_count(step as Id)
            );
        }
        assert_eq!(asked.len(), 8);
    }

    #[test]
    fn a_warm_id_goes_to_only_as_many_followers_as_it_needs() {
        let routes = routes(80);
        let id = |step: usize| if step.is_multiple_of(41) { 0 } else { step as Id };
        let asked = (1..100_000).map(|step| (id(step), routes.for_read(id(step), step)));
        let asked: BTreeSet<_> = asked.filter(|&(id, _)| id == 0).collect();
        assert!((3..=6).contains(&asked.len()), "two followers' shares went to {}", asked.len());
    }

    #[test]
    fn substitutes_and_warm_ids_stay_in_the_owners_cell_and_a_celebrity_does_not() {
        let names = Vec::from_iter((1..=120).map(|number| format!("oregon-follower-{number}")));
        let routes = routes(120).in_cells(&Vec::from_iter(names.chunks(12).map(Vec::from)));
        for id in 0..500 {
            let owner = routes.owner(id);
            let fitness = |at| Fitness { is_trusted: at != owner, is_untried: true, is_prompt: true };
            assert_eq!(routes.choose(id, None, fitness) / 12, owner / 12);
        }
        let followers_of_one_id = |one_in: usize| {
            let id = |step: usize| if step.is_multiple_of(one_in) { 0 } else { step as Id };
            let asked =
                (1..100_000).map(|step| (id(step), routes.for_read(id(step), mix(step as u64) as usize)));
            BTreeSet::from_iter(asked.filter(|&(id, _)| id == 0).map(|(_, follower)| follower))
        };
        let warm = followers_of_one_id(41);
        assert!(warm.len() > 3 && warm.iter().all(|at| at / 12 == routes.owner(0) / 12), "{warm:?}");
        assert_eq!(followers_of_one_id(2).len(), 120);
    }

    fn shares_count(id: Id) -> bool {
        (mix(id) ^ mix(0)).is_multiple_of(8 * COUNTERS_PER_FOLLOWER as u64)
    }
}
