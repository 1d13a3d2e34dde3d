//! One node's process.
//!
//! A node never outlives its launcher. Dropping a [`Node`] kills the process. If the launcher
//! itself is killed, the node sees its standard input close, and exits.

use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use tessel_wire::NodeId;

use crate::folder::Folder;
use crate::{Error, Plan, Usage};

/// The variable that tells `tessel node` to exit when its standard input closes.
pub const LIFELINE_VARIABLE: &str = "TESSEL_EXIT_WITH_STDIN";

/// What all of a cluster's nodes are started with.
#[derive(Debug)]
pub(crate) struct Launcher {
    pub plan: Plan,
    /// The pipe that is every node's standard input. Nothing is ever written to it.
    lifeline: (PipeReader, PipeWriter),
}

impl Launcher {
    pub fn new(plan: Plan) -> Result<Arc<Self>, Error> {
        let lifeline = io::pipe().map_err(Error::at(&plan.binary))?;
        Ok(Arc::new(Self { plan, lifeline }))
    }

    fn spawn(&self, id: NodeId, argv: &[String], log: File) -> io::Result<Child> {
        let mut cpus: Vec<_> = self.plan.cpus.iter().map(usize::to_string).collect();
        if self.plan.one_cpu_each {
            cpus = Vec::from_iter(cpus.into_iter().cycle().nth(id.0 as usize - 1));
        }
        let pinning = ["taskset".to_owned(), "-c".to_owned(), cpus.join(",")];
        let argv = if cpus.is_empty() { argv } else { &[&pinning, argv].concat() };
        Command::new(&argv[0])
            .args(&argv[1..])
            .envs(self.plan.env.iter().cloned())
            .env(LIFELINE_VARIABLE, "1")
            .stdin(self.lifeline.0.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
    }
}

/// A node of a local cluster, running or not.
#[derive(Debug)]
pub struct Node {
    id: NodeId,
    address: String,
    dir: PathBuf,
    log: PathBuf,
    command: Vec<String>,
    launcher: Arc<Launcher>,
    child: Option<Child>,
    ended: Option<ExitStatus>,
    earlier_cpu_time: Duration,
}

impl Node {
    pub(crate) fn new(
        id: NodeId,
        address: String,
        flags: Vec<String>,
        folder: &Folder,
        launcher: Arc<Launcher>,
    ) -> Self {
        let (dir, log) = (folder.data_of(id), folder.log_of(id));
        let (binary, dir_text) = (launcher.plan.binary.to_string_lossy(), dir.to_string_lossy());
        let start = [&binary, "node", "--dir", &dir_text, "--listen", &address].map(String::from);
        let command = [&start[..], &flags, &launcher.plan.args].concat();
        let earlier_cpu_time = Duration::ZERO;
        Self {
            id,
            address,
            dir,
            log,
            command,
            launcher,
            child: None,
            ended: None,
            earlier_cpu_time,
        }
    }

    /// The node's number in the cluster.
    pub fn id(&self) -> NodeId {
        self.id
    }

    /// Where it listens, whatever address it advertises.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The URL of its live page, if it serves one.
    pub fn page(&self) -> Option<String> {
        let address = self.command.iter().skip_while(|word| *word != "--http").nth(1)?;
        Some(format!("http://{address}/"))
    }

    /// Its data folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The file that its output is appended to.
    pub fn log(&self) -> &Path {
        &self.log
    }

    /// The command line that starts the node. It works on an emptied folder too.
    pub fn command(&self) -> &[String] {
        &self.command
    }

    /// Adds flags to the node's command line, from its next start on.
    pub fn add_flags(&mut self, flags: &[&str]) {
        self.command.extend(flags.iter().map(ToString::to_string));
    }

    /// Gives `flag` this value from its next start. A new `--listen` is its address from now on.
    pub fn set_flag(&mut self, flag: &str, value: &str) {
        match self.command.iter().position(|word| word == flag) {
            Some(at) => self.command[at + 1] = value.to_owned(),
            None => self.add_flags(&[flag, value]),
        }
        if flag == "--listen" {
            self.address = value.to_owned();
        }
    }

    /// A second process for this node, not yet started, with its own folder and port. It shares
    /// this one's log and its other flags, so it advertises what this one does.
    pub fn twin(&self, dir: &Path, listen: &str) -> Self {
        let mut twin = Self {
            id: self.id,
            address: String::new(),
            dir: dir.to_owned(),
            log: self.log.clone(),
            command: self.command.clone(),
            launcher: self.launcher(),
            child: None,
            ended: None,
            earlier_cpu_time: Duration::ZERO,
        };
        twin.set_flag("--dir", &dir.to_string_lossy());
        twin.set_flag("--listen", listen);
        twin
    }

    /// The process id. It is `None` before the node is started, and once it is known to have ended.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Starts it, first killing it if it is running. Does not wait for it to serve.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log);
        let child = self.launcher.spawn(self.id, &self.command, log.map_err(Error::at(&self.log))?);
        self.child = Some(child.map_err(Error::at(&self.command[0]))?);
        self.ended = None;
        Ok(())
    }

    /// Sends it SIGKILL, and waits until it is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        self.reap(|child| child.wait().map(Some));
    }

    /// Sends it SIGTERM, and waits until it has handed over and gone. It must not be paused.
    pub fn stop(&mut self) {
        self.signal(Signal::TERM);
        self.reap(|child| child.wait().map(Some));
    }

    /// Freezes it with SIGSTOP. Its connections stay open.
    pub fn pause(&self) {
        self.signal(Signal::STOP);
    }

    /// Ends a pause.
    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.reap(Child::try_wait);
        self.ended
    }

    /// The processor time that it has used, over all its restarts.
    pub fn cpu_time(&self) -> Duration {
        self.earlier_cpu_time + self.usage().cpu_time
    }

    /// The memory that it has resident now.
    pub fn rss_bytes(&self) -> u64 {
        self.usage().rss_bytes
    }

    /// Fails if it was running, and has ended without being asked to.
    pub(crate) fn check_alive(&mut self) -> Result<(), Error> {
        let Some(status) = self.pid().and_then(|_| self.exit_status()) else { return Ok(()) };
        if status.success() {
            // The node was removed from the cluster, or was stopped cleanly.
            return Ok(());
        }
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last = log.lines().last().unwrap_or_default();
        let complaint = ["error: ", "taskset: "].iter().find_map(|who| last.strip_prefix(who));
        if complaint == Some(&tessel_server::NodeError::Dismissed(self.id).to_string()) {
            // The node was removed in an earlier run, and the others continue without it.
            return Ok(());
        }
        let last_words = complaint.map_or_else(|| status.to_string(), String::from);
        Err(Error::NodeStopped { node: self.id, last_words, log: self.log.clone() })
    }

    pub(crate) fn launcher(&self) -> Arc<Launcher> {
        self.launcher.clone()
    }

    pub(crate) fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            // Until we reap the child its pid cannot be reused, and signalling it cannot fail.
            _ = kill_process(Pid::from_child(child), signal);
        }
    }

    fn usage(&self) -> Usage {
        self.pid().map(Usage::of).unwrap_or_default()
    }

    fn reap(&mut self, wait: impl FnOnce(&mut Child) -> io::Result<Option<ExitStatus>>) {
        // Reaping erases the process's figures, so they are read first.
        let cpu_time = self.cpu_time();
        if let Some(Ok(Some(status))) = self.child.as_mut().map(wait) {
            (self.child, self.ended, self.earlier_cpu_time) = (None, Some(status), cpu_time);
        }
    }
}

impl Node {
    /// Stops the node, and kills it a second later.
    pub fn freeze_then_kill(&self) {
        self.signal(Signal::STOP);
        let pid = Pid::from_raw(self.pid().unwrap() as i32).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(std::time::Duration::from_secs(1));
            _ = kill_process(pid, Signal::KILL);
        });
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
