//! Two `open` programs, as real processes, across `kill -9` and a restart of each.

#[path = "../examples/rally.rs"]
#[allow(dead_code, reason = "its `main` is not called from here")]
mod rally;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{env, thread};

use rally::Player;
use tessel::blocking::{Tessel, Wait};

/// When this is set, the test's binary plays with these arguments instead.
const ROLE: &str = "RALLY_ARGUMENTS";
const PATIENCE: Duration = Duration::from_secs(60);

struct Program {
    child: Child,
    lines: Receiver<String>,
    address: String,
}

impl Program {
    fn start(name: &str, folders: &Path, seed: &str) -> Self {
        let mut child = Command::new(env::current_exe().unwrap())
            .args(["--nocapture", "--quiet"])
            .env(ROLE, format!("{name}\n{}\n{seed}", folders.join(name).display()))
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        let mut program = Self { child, lines, address: String::new() };
        program.address = program.next("listening on ");
        program
    }

    fn next(&self, prefix: &str) -> String {
        loop {
            let line = self.lines.recv_timeout(PATIENCE).expect("the program has stopped");
            if let Some(rest) = line.strip_prefix(prefix) {
                return rest.into();
            }
        }
    }

    fn strokes(&self, count: usize) -> Vec<u64> {
        (0..count).map(|_| self.next("stroke ").parse().unwrap()).collect()
    }

    /// Returns the strokes that it had printed and no one had read.
    fn kill(mut self) -> Vec<u64> {
        self.child.kill().unwrap();
        self.lines.iter().filter_map(|line| line.strip_prefix("stroke ")?.parse().ok()).collect()
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// Kills and restarts `victim` in mid-rally, and checks both sides' strokes across the gap.
fn interrupt(victim: Program, survivor: &Program, restart: impl FnOnce() -> Program) -> Program {
    let (mut seen, mut before) = (survivor.strokes(20), victim.strokes(20));
    before.extend(victim.kill());
    let victim = restart();
    let (last, after) = (before[before.len() - 1], victim.strokes(20));
    // A stroke that committed just before the kill was never printed.
    assert!([last + 2, last + 4].contains(&after[0]), "{last} was followed by {after:?}");
    while seen[seen.len() - 1] < after[19] {
        seen.extend(survivor.strokes(1));
    }
    for run in [before, after, seen] {
        assert!(run.is_sorted_by(|a, b| a + 2 == *b), "a stroke was lost or repeated: {run:?}");
    }
    victim
}

#[test]
fn two_programs_park_on_each_other_across_a_kill_of_each() {
    if let Ok(arguments) = env::var(ROLE) {
        return rally::play(&arguments.lines().collect::<Vec<_>>(), Duration::ZERO).unwrap();
    }
    let folders = tempfile::tempdir().unwrap();
    let mut north = Program::start("north", folders.path(), "");
    let mut south = Program::start("south", folders.path(), &north.address);
    for _ in 0..2 {
        let seed = north.address.clone();
        south = interrupt(south, &north, || Program::start("south", folders.path(), &seed));
        north = interrupt(north, &south, || Program::start("north", folders.path(), ""));
    }

    let umpire = Tessel::connect(&south.address).unwrap();
    let score = umpire.atomically(|tx| {
        let (a, b) = (Player::called(tx, "north").wait()?, Player::called(tx, "south").wait()?);
        assert_ne!(a.sent.host(), b.sent.host());
        let balls = a.sent.len(tx).wait()? + b.sent.len(tx).wait()?;
        let ball = tx.or_else(|tx| a.sent.peek(tx).wait(), |tx| b.sent.peek(tx).wait())?;
        Ok((balls, ball, a.strokes.get(tx).wait()? + b.strokes.get(tx).wait()?))
    });
    let (balls, ball, strokes) = score.unwrap();
    assert_eq!((balls, ball), (1, strokes as u64));
}
