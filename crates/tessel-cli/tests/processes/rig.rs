//! Running the `tessel` command, and clusters of it. Whatever is started here is killed on drop.

use std::io::{BufRead, BufReader, Read};
use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tempfile::TempDir;
use tessel::{TVar, Tessel};
use tessel_launch::{Cluster, Plan, Survey};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tessel");
/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A cluster in a temporary folder.
pub struct Rig {
    cluster: Cluster,
    pub dir: TempDir,
}

impl Rig {
    pub fn new(nodes: usize) -> Self {
        Self::with_flags(nodes, &[])
    }

    pub fn with_flags(nodes: usize, flags: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let args = flags.iter().map(ToString::to_string).collect();
        let plan = Plan { args, timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), nodes) };
        Self { cluster: plan.start().unwrap(), dir }
    }

    /// A cluster with a node on each of these `machines`, which may repeat.
    pub fn on_machines(machines: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let plan = Plan { timeout: PATIENCE, ..Plan::new(BINARY, dir.path(), machines.len()) };
        let mut cluster = plan.lay_out().unwrap();
        for (index, machine) in machines.iter().enumerate() {
            cluster.node_mut(index).add_flags(&["--machine", machine]);
        }
        cluster.start().unwrap();
        Self { cluster, dir }
    }

    /// A worker of the node at `index`.
    pub async fn worker(&self, index: usize) -> Tessel {
        Tessel::connect(self.node(index).address()).await.unwrap()
    }

    /// Starts a command that is pointed at this cluster.
    pub fn tessel(&self, args: &[&str]) -> Process {
        Process::start(command(args).env("TESSEL_ADDRESS", self.addresses().join(",")))
    }

    pub fn settle(&mut self) -> Survey {
        self.wait_until_settled(PATIENCE).unwrap()
    }
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for node in self.nodes().iter().filter(|_| thread::panicking()) {
            let log = std::fs::read_to_string(node.log()).unwrap_or_default();
            eprintln!("---- node {}\n{log}", node.id());
        }
    }
}

pub fn command(args: &[&str]) -> Command {
    let mut command = Command::new(BINARY);
    command.args(args).env_clear();
    command
}

pub fn tessel(args: &[&str]) -> Process {
    Process::start(&mut command(args))
}

/// A command that is running, or has run.
pub struct Process {
    child: Child,
    lines: Receiver<String>,
    errors: Option<JoinHandle<String>>,
}

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (stdout, mut stderr) = (child.stdout.take().unwrap(), child.stderr.take().unwrap());
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            BufReader::new(stdout).lines().try_for_each(|line| sender.send(line.unwrap()))
        });
        let errors = thread::spawn(move || {
            let mut text = String::new();
            stderr.read_to_string(&mut text).map(|_| text).unwrap()
        });
        Self { child, lines, errors: Some(errors) }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    /// The next line that it prints.
    pub fn line(&mut self) -> String {
        self.lines.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            _ = self.child.kill();
            panic!("it printed nothing, and said: {}", self.end().1)
        })
    }

    /// Waits for it to succeed, and returns the rest of its output.
    pub fn ok(mut self) -> String {
        let (status, errors) = self.end();
        let output = self.lines.iter().collect::<Vec<_>>().join("\n");
        assert!(status.success(), "{status}: {errors}\n{output}");
        output
    }

    /// Waits for it to end, in any way.
    pub fn output(mut self) -> Output {
        let (status, errors) = self.end();
        let stdout = self.lines.iter().collect::<Vec<_>>().join("\n").into();
        Output { status, stdout, stderr: errors.into() }
    }

    pub fn json(self) -> Value {
        serde_json::from_str(&self.ok()).unwrap()
    }

    /// Waits for it to fail, without a panic, and with an error that includes `words`.
    #[track_caller]
    pub fn fails_with(mut self, words: &str) {
        let (status, errors) = self.end();
        assert!(matches!(status.code(), Some(1 | 2)), "{status}: {errors}");
        let error = errors.lines().find(|line| line.starts_with("error: "));
        assert!(error.is_some_and(|line| line.contains(words)), "no {words:?} in: {errors}");
    }

    fn end(&mut self) -> (ExitStatus, String) {
        let status = eventually("the command ends", || self.child.try_wait().unwrap());
        (status, self.errors.take().unwrap().join().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// A running `tessel up`, and what it said of its nodes.
pub struct Up {
    pub process: Process,
    pub nodes: Vec<UpNode>,
}

#[derive(serde::Deserialize)]
pub struct UpNode {
    pub address: String,
    pub pid: u32,
    pub dir: String,
    pub log: String,
    pub command: Vec<String>,
}

impl Up {
    pub fn start(dir: &Path, nodes: usize) -> Self {
        Self::with_flags(dir, nodes, &[])
    }

    pub fn with_flags(dir: &Path, nodes: usize, flags: &[&str]) -> Self {
        let up = ["up", "--json", "--nodes", &nodes.to_string(), "--dir", text(dir)];
        let mut process = tessel(&[&up, flags].concat());
        let mut ready: Value = serde_json::from_str(&process.line()).unwrap();
        Self { process, nodes: serde_json::from_value(ready["nodes"].take()).unwrap() }
    }

    pub fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address.clone()).collect()
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Pauses a process, and waits until all its threads have stopped.
pub fn freeze(pid: u32) {
    signal(pid, Signal::STOP);
    let pid = WaitId::Pid(Pid::from_raw(pid as i32).unwrap());
    waitid(pid, WaitIdOptions::STOPPED).unwrap();
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// Repeats `check` until it gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(done) = check() {
            return done;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Fails the test if `future` hangs.
pub async fn in_time<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.expect("it never finished")
}

/// Reads a variable whose host is served, though this worker's node may not have heard so yet.
pub async fn read(worker: &Tessel, var: &TVar<i64>) -> i64 {
    in_time(async {
        loop {
            match worker.atomically(async |tx| var.read(tx).await).await {
                Err(tessel::Error::Unreachable(_)) => {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                result => return result.unwrap(),
            }
        }
    })
    .await
}
