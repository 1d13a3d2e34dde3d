//! Clocks that jump, for one process at a time and without privileges.
//!
//! A small library is preloaded into every node and worker. It reads offsets from a file named
//! after the process, which the run overwrites, and adds them to the monotonic and wall clocks. The
//! monotonic clock only jumps forward, as the operating system promises, which ends every timeout
//! and lease in the process at once. The wall clock jumps both ways.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const YEAR_S: i64 = 365 * 24 * 3600;

/// The library, and the folder of the files that set each process's clocks.
pub struct Shim {
    folder: PathBuf,
}

impl Shim {
    /// Writes the library into a new folder under `run`.
    pub fn install(run: &Path) -> io::Result<Self> {
        let folder = run.join("clocks");
        fs::create_dir(&folder)?;
        fs::write(folder.join("shim.so"), LIBRARY)?;
        Ok(Self { folder })
    }

    /// What a process needs in its environment.
    pub fn env(&self) -> Vec<(String, String)> {
        let folder = self.folder.display();
        vec![
            ("LD_PRELOAD".into(), format!("{folder}/shim.so")),
            ("TESSEL_SKEW_FOLDER".into(), folder.to_string()),
        ]
    }

    /// Sets the wall clock of a process this far ahead of the true time.
    pub fn set_wall_clock(&self, pid: u32, ahead_s: i64) -> io::Result<()> {
        let file = File::options().write(true).open(self.folder.join(pid.to_string()))?;
        file.write_all_at(&ahead_s.to_ne_bytes(), size_of::<i64>() as u64)
    }

    /// Makes both clocks of a process jump. Fails if the library is not in it.
    pub fn jump(&self, pid: u32, rng: &mut impl Rng) -> io::Result<()> {
        let file =
            File::options().read(true).write(true).open(self.folder.join(pid.to_string()))?;
        let mut monotonic = [0; 8];
        file.read_exact_at(&mut monotonic, 0)?;
        let jump_s = [1, 7, 90, 86_400].choose(rng).expect("not empty");
        let skew = [i64::from_ne_bytes(monotonic) + jump_s, rng.random_range(-YEAR_S..YEAR_S)];
        file.write_all_at(skew.map(i64::to_ne_bytes).as_flattened(), 0)
    }
}

#[test]
fn a_running_process_sees_its_clock_jump() {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Command, Stdio};

    let folder = tempfile::tempdir().unwrap();
    let shim = Shim::install(folder.path()).unwrap();
    // A process keeps its id, and so its skew, across `exec`.
    let script = "echo ready; read go; exec date +%s";
    let mut command = Command::new("sh");
    command.args(["-c", script]).envs(shim.env()).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    lines.next();
    shim.jump(child.id(), &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(1))
        .unwrap();
    writeln!(child.stdin.take().unwrap()).unwrap();
    let seen: u64 = lines.next().unwrap().unwrap().parse().unwrap();
    child.wait().unwrap();
    assert!(seen.abs_diff(std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()) > 3600);
}
