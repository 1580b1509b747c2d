//! Finds how much memory the process may use, and divides a leader's `--memory` among its uses.
//!
//! A follower's setting is all for its cache. A leader's covers everything that grows with its data or its load: the
//! cache of items, the buffer of recent changes, the writes in progress, and RocksDB's indexes, filters and write buffers. The indexes and
//! filters grow with the store, and a get reads the disk two or three times once they do not fit. So they borrow what
//! they need from the cache of items, which answers few misses when followers have caches of their own.

use std::fs::read_to_string;
use std::path::Path;

const MIB: usize = 1 << 20;

/// The least of the machine's memory and the limits of the control groups that the process is in.
pub fn available() -> usize {
    let mut system = sysinfo::System::new();
    system.refresh_memory();
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = control_group_limit(&groups, Path::new("/sys/fs/cgroup"));
    limit.unwrap_or(usize::MAX).min(system.total_memory() as usize)
}

/// The default for what a follower's clients may hold. The least is room for one connection at its limits.
pub fn client_memory(setting: usize) -> usize {
    (setting / 4).clamp(128 * MIB, 512 * MIB).min(available() / 8)
}

/// A hit is mostly waiting for page tables and memory, so a follower's cache gains from huge pages. But they keep freed
/// memory resident: a tenth more for a follower, and a third more for a small leader, which gains little. So a node has
/// them only if it has a sizeable cache of a follower and plenty of room.
pub fn choose_page_size(is_follower: bool, setting: usize) {
    let is_wanted = is_follower && setting >= 64 * MIB && available() >= setting / 4 * 5 + 1024 * MIB;
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!is_wanted);
    tracing::debug!(huge_pages = is_wanted, "chose the size of pages");
}

/// `sysinfo` looks only at the root group, and so misses a limit that systemd or an operator has set on a service.
fn control_group_limit(groups: &str, root: &Path) -> Option<usize> {
    let limit_of = |line: &str| {
        let (controller, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controller {
            "" => "memory.max",
            "memory" => "memory.limit_in_bytes",
            _ => return None,
        };
        let read = |group: &Path| read_to_string(root.join(controller).join(group).join(file)).ok();
        Path::new(group).ancestors().filter_map(|group| read(group)?.trim().parse().ok()).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[derive(Clone, Copy, Debug)]
pub struct LeaderBudget {
    /// The store may borrow most of this.
    pub items: usize,
    /// For recent changes, from which a follower resumes after a short gap.
    pub replay: usize,
    /// For the writes that are undecided, and for those that are about to be applied with the rows that they need.
    pub proposals: usize,
    pub prefetch: usize,
    pub store: StoreBudget,
}

#[derive(Clone, Copy, Debug)]
pub struct StoreBudget {
    /// For indexes and filters, which take about 1% of the data's size, and for the most popular data blocks.
    pub blocks: usize,
    /// How much more the indexes and filters may take, at the expense of the cache of items.
    pub borrowable: usize,
    /// The size of one of the graph's write buffers. There are up to three.
    pub write_buffer: usize,
    /// What the process's limit leaves over. A store that is larger than this is read with direct I/O.
    pub page_cache: usize,
}

impl LeaderBudget {
    /// Every part has a least size, so a setting below 256 MiB is exceeded.
    pub fn new(setting: usize, available: usize) -> LeaderBudget {
        // A miss needs a second read of the disk if the indexes do not fit, so a small node serves them first.
        let blocks = (setting / 2).clamp(16 * MIB, 64 * MIB).max(setting / 8);
        let write_buffer = (setting / 12).clamp(16 * MIB, 128 * MIB);
        let replay = (setting / 16).max(8 * MIB);
        let (proposals, prefetch) = ((setting / 32).max(16 * MIB), (setting / 32).clamp(8 * MIB, 32 * MIB));
        let items = setting
            .saturating_sub(blocks + 3 * write_buffer + replay + proposals + prefetch)
            .max(setting / 4);
        let page_cache = available.saturating_sub(setting);
        let store = StoreBudget { blocks, borrowable: items / 4 * 3, write_buffer, page_cache };
        LeaderBudget { items, replay, proposals, prefetch, store }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_leaders_parts_add_up_to_its_setting() {
        for setting in [256 * MIB, 1024 * MIB, 64 * 1024 * MIB] {
            let LeaderBudget { items, replay, proposals, prefetch, store } =
                LeaderBudget::new(setting, usize::MAX);
            assert_eq!(
                items + replay + proposals + prefetch + store.blocks + 3 * store.write_buffer,
                setting
            );
        }
    }

    #[test]
    fn the_tightest_limit_of_the_processs_group_and_its_ancestors_counts() {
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
        assert_eq!(control_group_limit("0::/\n", root.path()), None);
    }
}
