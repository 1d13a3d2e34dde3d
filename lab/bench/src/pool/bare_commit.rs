//! The least time that a replicated commit on several hosts can take on these machines, right now.
//!
//! A **bare commit** is just the packets and flushes of a transfer among 2 to 8 hosts, without any
//! of Tessel's code. The caller sends a request to each host's machine at once. Each of those
//! flushes a page, tells the next two machines to do the same, and answers once one of them has.
//!
//! Machines differ from hour to hour, so a run's tail is judged as a multiple of a bare commit's.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::random_range;

use crate::clock::{Micros, SECOND, now, until};

/// How many bare commits each machine makes in a second.
const RATE: Micros = 8;
/// A machine connects to at most this many others, since each link takes a thread at both ends.
const NEIGHBOURS: usize = 80;
/// The time that all machines have to make their links, before any is timed.
const LINKING: Micros = SECOND;
/// An answer that takes longer than this is counted as taking this long.
const PATIENCE: Duration = Duration::from_secs(5);
const FRAME_BYTES: usize = 200;

#[derive(Clone, Copy)]
enum Request {
    Flush,
    FlushWithMirror,
}

/// One machine's part. It answers the other machines until it is dropped.
pub struct Probe {
    listener: TcpListener,
    machine: Arc<Machine>,
}

struct Machine {
    log: File,
    /// Requests to followers have their own links, so that a flush never queues behind a request
    /// that is waiting for it.
    followers: OnceLock<Vec<Link>>,
}

impl Probe {
    /// Listens at `address`, and flushes in `dir`.
    pub fn listen(address: IpAddr, dir: &Path) -> Result<Self> {
        std::fs::create_dir_all(dir)?;
        let machine = Machine { log: tempfile::tempfile_in(dir)?, followers: OnceLock::new() };
        let (listener, machine) = (TcpListener::bind((address, 0))?, Arc::new(machine));
        let (accepting, server) = (listener.try_clone()?, machine.clone());
        thread::spawn(move || {
            while let Ok((link, _)) = accepting.accept() {
                let server = server.clone();
                thread::spawn(move || server.serve(link));
            }
        });
        Ok(Self { listener, machine })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Makes bare commits for `seconds`, as the machine at `place`, and returns how long each took. They begin
    /// after `delay`, or once the links have had time to be made.
    pub fn time(
        &self,
        mut machines: Vec<SocketAddr>,
        place: usize,
        delay: Micros,
        seconds: u32,
    ) -> impl Future<Output = Result<Vec<Micros>>> + use<> {
        let (machine, start) = (self.machine.clone(), now() + delay.max(LINKING));
        machines.rotate_left(place);
        let timing = tokio::task::spawn_blocking(move || {
            if machine.followers.get().is_none() {
                let followers = Link::dial_all(machines.iter().cycle().skip(1).take(2))?;
                machine.followers.get_or_init(|| followers);
            }
            let hosts = Link::dial_all(machines.iter().take(NEIGHBOURS))?;
            Ok(time_commits(&hosts, start, seconds))
        });
        async { timing.await? }
    }
}

impl Drop for Probe {
    /// Ends the threads here, and those that serve this machine elsewhere.
    fn drop(&mut self) {
        _ = rustix::net::shutdown(&self.listener, rustix::net::Shutdown::Both);
        self.machine.followers.get_or_init(Vec::new).iter().for_each(Link::close);
    }
}

/// Each commit has a thread, and is timed from when it was due.
fn time_commits(hosts: &[Link], start: Micros, seconds: u32) -> Vec<Micros> {
    let commit = |due: Micros| {
        let ask = |_| hosts[random_range(0..hosts.len())].ask(Request::FlushWithMirror);
        let answers: Vec<_> = (0..random_range(2..=8)).map(ask).collect();
        answers.iter().for_each(|answer| _ = answer.recv_timeout(PATIENCE));
        now() - due
    };
    thread::scope(|scope| {
        let start_when_due = |turn| {
            let due = start + (turn * SECOND + random_range(0..SECOND)) / RATE;
            thread::sleep(until(due));
            scope.spawn(move || commit(due))
        };
        let commits: Vec<_> = (0..Micros::from(seconds) * RATE).map(start_when_due).collect();
        commits.into_iter().map(|commit| commit.join().expect("a commit does not panic")).collect()
    })
}

impl Machine {
    fn serve(&self, mut link: TcpStream) -> io::Result<()> {
        link.set_nodelay(true)?;
        let mut frame = [0; FRAME_BYTES];
        loop {
            link.read_exact(&mut frame)?;
            let (flushed, first_mirror) = channel();
            if frame[0] == Request::FlushWithMirror as u8 {
                self.followers
                    .wait()
                    .iter()
                    .for_each(|it| it.send(Request::Flush, flushed.clone()));
            }
            drop(flushed);
            self.log.write_all_at(&[1; 4096], 0)?;
            self.log.sync_data()?;
            _ = first_mirror.recv_timeout(PATIENCE);
            link.write_all(&frame)?;
        }
    }
}

/// A connection to one machine, with a thread that hands out its answers.
struct Link {
    stream: Mutex<TcpStream>,
    waiting: Arc<Mutex<HashMap<u64, Sender<()>>>>,
    next_id: AtomicU64,
}

impl Link {
    fn dial_all<'a>(machines: impl Iterator<Item = &'a SocketAddr>) -> Result<Vec<Self>> {
        machines.map(|it| Self::dial(it).with_context(|| format!("dialling {it}"))).collect()
    }

    fn dial(machine: &SocketAddr) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(machine, PATIENCE)?;
        stream.set_nodelay(true)?;
        let (mut answers, stream) = (stream.try_clone()?, Mutex::new(stream));
        let link = Self { stream, waiting: Arc::default(), next_id: AtomicU64::new(0) };
        let waiting = link.waiting.clone();
        thread::spawn(move || {
            let mut frame = [0; FRAME_BYTES];
            while answers.read_exact(&mut frame).is_ok() {
                let id = u64::from_le_bytes(*frame.last_chunk().expect("a frame has an id"));
                _ = waiting.lock().unwrap().remove(&id).map(|waiter| waiter.send(()));
            }
        });
        Ok(link)
    }

    fn ask(&self, request: Request) -> Receiver<()> {
        let (waiter, answer) = channel();
        self.send(request, waiter);
        answer
    }

    fn send(&self, request: Request, waiter: Sender<()>) {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.waiting.lock().unwrap().insert(id, waiter);
        let mut frame = [request as u8; FRAME_BYTES];
        *frame.last_chunk_mut().expect("a frame has an id") = id.to_le_bytes();
        _ = self.stream.lock().unwrap().write_all(&frame);
    }

    fn close(&self) {
        _ = self.stream.lock().unwrap().shutdown(Shutdown::Both);
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.close();
    }
}
