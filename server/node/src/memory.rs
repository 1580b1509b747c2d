//! Finds how much memory the process may use, and divides a leader's `--memory` among its uses.
//!
//! A follower spends all of `--memory` on its cache. On a leader the setting covers everything that grows with the
//! data or the load: the item cache, the replay buffer, the writes in progress, and RocksDB's indexes, Bloom filters
//! and write buffers. The indexes and filters grow with the store, and once they no longer fit, a get reads the disk
//! two or three times. They therefore borrow what they need from the item cache, which answers few misses anyway
//! because followers have caches of their own. The write buffers of a large store borrow what those leave.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use liana_model::cluster::Role;
use rustix::process::{Resource, getrlimit};

use crate::metrics::resident_bytes;

const MIB: usize = 1 << 20;

static ALLOCATOR_PURGE: OnceLock<fn()> = OnceLock::new();

/// Tells the node how to make the program's allocator return its freed memory to the system.
pub fn set_allocator_purge(purge: fn()) {
    _ = ALLOCATOR_PURGE.set(purge);
}

/// The allocator keeps freed memory for a second, in which a very large write frees hundreds of megabytes.
pub fn return_freed() {
    ALLOCATOR_PURGE.get().inspect(|purge| purge());
}

/// Keeps freed memory from taking up the second half of a leader's margin. `setting` is that of the whole process.
pub async fn return_freed_near_margin(setting: usize) {
    let limit = (setting.max(190 * MIB) + 150 * MIB) as u64;
    loop {
        tokio::time::sleep(Duration::from_millis(50)).await;
        if resident_bytes() > limit {
            return_freed();
        }
    }
}

/// Returns the bytes that the process may use: the lowest of the machine's memory, the limits of its control groups, and
/// its own limits on address space and data.
pub fn available() -> usize {
    let own_limits = [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).current);
    // These count all that is mapped, of which the threads' stacks and the allocator's spare room take up to half.
    let limits = own_limits.map(|bytes| bytes as usize / 2);
    limits.chain(own_control_group_limit()).fold(machine_memory(), Ord::min)
}

/// The bytes that the process may use beyond those that it does. What it writes to a tmpfs counts against its control group too.
pub fn spare_in_process() -> u64 {
    (available() as u64).saturating_sub(resident_bytes())
}

/// The bytes that the machine could still give, unless a hardened service may not see that.
pub fn spare_in_machine() -> Option<u64> {
    let text = read_to_string("/proc/meminfo").ok()?;
    let kib = text.lines().find_map(|line| line.strip_prefix("MemAvailable:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? << 10)
}

fn own_control_group_limit() -> Option<usize> {
    control_group_limit(&read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// The cache of a follower whose control group has a limit, or else 0. Without a limit, the rest of the machine may be a leader's.
pub fn for_contained_follower(client_memory: usize) -> usize {
    let is_contained = own_control_group_limit().is_some_and(|limit| limit < machine_memory());
    if is_contained { largest_cache(available(), client_memory) } else { 0 }
}

/// Leaves the margin for the worst clients, and `client_memory` once more for the kernel's socket buffers.
fn largest_cache(limit: usize, client_memory: usize) -> usize {
    (limit / 4 * 3).min(limit.saturating_sub(128 * MIB + 4 * client_memory))
}

/// Divides the memory of a process that runs both tiers. A leader's cache answers few misses, so the follower gets three
/// quarters, once the leader has enough for its buffers.
pub fn share_of(role: Role, setting: usize) -> usize {
    let leader = (setting / 4).max((setting / 2).min(512 * MIB));
    if role == Role::Leader { leader } else { setting - leader }
}

/// Asks the kernel, because a hardened service may not see `/proc/meminfo`.
#[allow(unsafe_code)]
fn machine_memory() -> usize {
    // SAFETY: the call has no preconditions.
    let pages = unsafe { libc::sysconf(libc::_SC_PHYS_PAGES) };
    usize::try_from(pages).expect("the kernel knows its memory") * rustix::param::page_size()
}

/// Returns the default for `--client-memory`, given `--memory`. The lower bound leaves room for one connection at its
/// limits.
pub fn client_memory(setting: usize) -> usize {
    (setting / 4).clamp(128 * MIB, 512 * MIB).min(available() / 8)
}

/// Allows transparent huge pages only for a follower, whose cache asks for them. A system that gives them unasked would
/// spend one on the stack of each of a leader's many threads.
pub fn choose_page_size(has_follower: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!has_follower);
    tracing::debug!(huge_pages = has_follower, "chose the size of pages");
}

/// Returns the lowest memory limit among the process's control groups and their ancestors. `memory.high` counts too,
/// because the kernel stalls a process that is above it.
fn control_group_limit(groups: &str, root: &Path) -> Option<usize> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let files: &[&str] = match controllers {
            "" => &["memory.max", "memory.high"],
            _ if controllers.split(',').any(|it| it == "memory") => &["memory.limit_in_bytes"],
            _ => return None,
        };
        let folders = Path::new(group).ancestors().map(|group| root.join(controllers).join(group));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

/// The bytes that a leader gives to each use.
#[derive(Clone, Copy, Debug)]
pub struct LeaderBudget {
    /// The item cache. The store may borrow most of this.
    pub items: usize,
    /// The replay buffer, from which a follower resumes a broken stream.
    pub replay: usize,
    /// Writes that have been proposed to Raft and not yet committed.
    pub proposals: usize,
    /// Committed writes that are about to be applied, with the rows that they need.
    pub prefetch: usize,
    /// The filters of `ONCE` keys.
    pub once_filters: usize,
    pub store: StoreBudget,
}

/// The bytes that RocksDB may use.
#[derive(Clone, Copy, Debug)]
pub struct StoreBudget {
    /// The block cache. It holds the indexes and filters, which take about 1% of the data's size, and the most
    /// popular data blocks.
    pub blocks: usize,
    /// How much the block cache may grow, at the expense of the item cache.
    pub borrowable: usize,
    /// The size of one of the graph's write buffers. There are up to three.
    pub write_buffer: usize,
    /// The memory that is left for the kernel's page cache. A store that is larger than this is read with direct I/O.
    pub page_cache: usize,
    /// Whether the size of the disk, and not the memory, has decided `write_buffer`.
    pub is_disk_small: bool,
    /// What RocksDB's sizes are divided by. See [`LeaderBudget::of_model`].
    pub scale: usize,
}

impl LeaderBudget {
    /// Divides `setting`. Every part has a minimum size, so the parts add up to more than a setting below 256 MiB.
    pub fn new(setting: usize, available: usize) -> LeaderBudget {
        // A miss needs a second read of the disk if the indexes do not fit, so a small node gives them memory first.
        let blocks = (setting / 2).clamp(16 * MIB, 64 * MIB).max(setting / 8);
        let write_buffer = (setting / 12).clamp(16 * MIB, 128 * MIB);
        let replay = (setting / 16).max(8 * MIB);
        let proposals = (setting / 32).max(16 * MIB);
        let prefetch = (setting / 32).clamp(8 * MIB, 32 * MIB);
        let once_filters = setting / 32;
        let items = setting
            .saturating_sub(blocks + 3 * write_buffer + replay + proposals + prefetch + once_filters)
            .max(setting / 4);
        let page_cache = available.saturating_sub(setting);
        let store = StoreBudget {
            blocks,
            borrowable: items / 4 * 3,
            write_buffer,
            page_cache,
            is_disk_small: false,
            scale: 1,
        };
        LeaderBudget { items, replay, proposals, prefetch, once_filters, store }
    }

    /// The memory for unapplied entries, which is part of the margin. It is seldom used, so no cache gives way to it.
    pub fn unapplied(&self, workers: usize) -> usize {
        (2 * self.proposals).max(workers * 8 * MIB)
    }

    /// The budget for a *scale model* of a leader with `scale` times the memory and the data. Its buffers and tables shrink
    /// alike, so that it has the same levels, and rewrites each row as often. See `journal/deep-stores.md`.
    pub fn of_model(setting: usize, available: usize, scale: usize) -> LeaderBudget {
        let (own, large) = (LeaderBudget::new(setting, available), LeaderBudget::new(setting * scale, 0));
        let store = StoreBudget {
            blocks: large.store.blocks / scale,
            borrowable: large.store.borrowable / scale,
            write_buffer: large.store.write_buffer / scale,
            scale,
            ..own.store
        };
        LeaderBudget { items: large.items / scale, store, ..own }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_leaders_parts_add_up_to_its_setting() {
        for setting in [256 * MIB, 1024 * MIB, 64 * 1024 * MIB] {
            let LeaderBudget { items, replay, proposals, prefetch, once_filters, store } =
                LeaderBudget::new(setting, usize::MAX);
            assert_eq!(
                items + replay + proposals + prefetch + once_filters + store.blocks + 3 * store.write_buffer,
                setting
            );
        }
    }

    #[test]
    fn a_follower_gets_the_memory_that_its_leader_and_its_clients_can_spare() {
        let shares = |mib| [Role::Leader, Role::Follower].map(|role| share_of(role, mib * MIB) / MIB);
        assert_eq!([512, 1536, 16_384].map(shares), [[256, 256], [512, 1024], [4096, 12_288]]);
        let cache = |mib| largest_cache(mib * MIB, 512 * MIB) / MIB;
        assert_eq!([2048, 5120, 65_536].map(cache), [0, 2944, 49_152]);
    }

    #[test]
    fn the_lowest_limit_of_a_control_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        let set = |file: &str, limit: &str| {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, limit)).unwrap();
        };
        set("services/memory.max", "5000\n");
        set("services/liana/memory.max", "max\n");
        set("memory/old/memory.limit_in_bytes", "7000\n");
        assert_eq!(control_group_limit("0::/services/liana\n", root.path()), Some(5000));
        assert_eq!(control_group_limit("4:memory:/old\n3:cpu:/old\n0::/\n", root.path()), Some(7000));
        set("services/slowed/memory.high", "3000\n");
        set("cpu,memory/memory.limit_in_bytes", "2000\n");
        assert_eq!(control_group_limit("0::/services/slowed\n", root.path()), Some(3000));
        assert_eq!(control_group_limit("2:cpu,memory:/outside/the/container\n", root.path()), Some(2000));
        assert_eq!(control_group_limit("0::/\n", root.path()), None);
    }
}
