//! How much more memory this process may use.
//!
//! Each of these bounds it: the machine, every control group that the process is in, and the
//! operator's own limit. Cached files count as free, since the kernel drops them on demand.

use std::fs;
use std::path::{Path, PathBuf};

/// The files in which one version of control groups gives a limit and the use of it.
struct Layout {
    /// How `/proc/self/cgroup` names the hierarchy, and where under `/sys/fs/cgroup` that is.
    controller: &'static str,
    limits: &'static [&'static str],
    usage: &'static str,
    /// The lines of `memory.stat` that count cached files.
    cached: [&'static str; 2],
}

static LAYOUTS: [Layout; 2] = [
    Layout {
        controller: "",
        limits: &["memory.max", "memory.high"],
        usage: "memory.current",
        cached: ["active_file", "inactive_file"],
    },
    Layout {
        controller: "memory",
        limits: &["memory.limit_in_bytes"],
        usage: "memory.usage_in_bytes",
        cached: ["total_active_file", "total_inactive_file"],
    },
];

/// See the [module](self).
pub struct MemoryGauge {
    meminfo: PathBuf,
    groups: Vec<(PathBuf, &'static Layout)>,
    limit_bytes: Option<u64>,
}

impl MemoryGauge {
    /// `root` is where `proc` and `sys` are.
    pub fn new(root: &Path, limit_bytes: Option<u64>) -> Self {
        let own = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
        let mut groups = Vec::new();
        for (name, path) in own.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"))
        {
            let Some(layout) = LAYOUTS.iter().find(|it| it.controller == name) else { continue };
            // A container may see its own group at the top, though the path is the machine's.
            let top = root.join("sys/fs/cgroup").join(name);
            groups.extend(Path::new(path).ancestors().map(|group| (top.join(group), layout)));
        }
        groups.retain(|(group, layout)| group.join(layout.usage).exists());
        Self { meminfo: root.join("proc/meminfo"), groups, limit_bytes }
    }

    /// What is left under the tightest bound, for a process that has `rss_bytes` now.
    pub fn free_bytes(&self, rss_bytes: u64) -> Option<u64> {
        let meminfo = fs::read_to_string(&self.meminfo).unwrap_or_default();
        let machine = field(&meminfo, "MemAvailable:").map(|kib| kib << 10);
        let own = self.limit_bytes.map(|limit| limit.saturating_sub(rss_bytes));
        let groups = self.groups.iter().filter_map(|(group, layout)| free_in(group, layout));
        groups.chain(machine).chain(own).min()
    }
}

fn free_in(group: &Path, layout: &Layout) -> Option<u64> {
    let read = |name: &str| fs::read_to_string(group.join(name)).ok();
    let number = |name: &str| read(name)?.trim().parse::<u64>().ok();
    let limit = layout.limits.iter().copied().filter_map(number).min()?;
    let stat = read("memory.stat")?;
    let cached = layout.cached.iter().filter_map(|name| field(&stat, name)).sum();
    Some(limit.saturating_sub(number(layout.usage)?.saturating_sub(cached)))
}

/// The number on the line of `text` whose first word is `name`.
fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

#[test]
fn the_tightest_of_the_machine_its_groups_and_the_given_limit_counts() {
    let free = |own: &str, files: &[(&str, &str)], limit| {
        let root = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write("proc/self/cgroup", own);
        write("proc/meminfo", "MemTotal:  9 kB\nMemAvailable:   4 kB\n");
        files.iter().for_each(|(name, text)| write(&format!("sys/fs/cgroup/{name}"), text));
        MemoryGauge::new(root.path(), limit).free_bytes(100)
    };
    assert_eq!(free("0::/\n", &[], None), Some(4096));
    assert_eq!(free("0::/\n", &[], Some(150)), Some(50));
    let limited_parent = [
        ("pod/node/memory.max", "max\n"),
        ("pod/node/memory.current", "500\n"),
        ("pod/memory.max", "1000\n"),
        ("pod/memory.current", "900\n"),
        ("pod/memory.stat", "anon 600\ninactive_file 200\nactive_file 100\n"),
    ];
    assert_eq!(free("0::/pod/node\n", &limited_parent, None), Some(400));
    let first_version = [
        ("memory/memory.limit_in_bytes", "1000\n"),
        ("memory/memory.usage_in_bytes", "900\n"),
        ("memory/memory.stat", "inactive_file 1\ntotal_inactive_file 200\n"),
    ];
    assert_eq!(free("4:memory:/docker/ab\n1:cpu:/\n", &first_version, None), Some(300));
}
