//! A trace of sampled commits, hop by hop.
#![allow(unsafe_code)]
use std::collections::HashSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tessel_base::{ConnId, knobs};
use tessel_io::disk::{DiskEvent, DiskJob};
use tessel_io::{Effect, Input};
use tessel_wire::host::Request;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{NodeId, RequestId, worker};

pub struct Hops {
    file: Option<BufWriter<File>>,
    on: bool,
    variants: Vec<String>,
    slot: u64,
    started: Instant,
    asked: HashSet<RequestId>,
    owed: HashSet<(NodeId, RequestId)>,
    callers: HashSet<(ConnId, RequestId)>,
    schedstat: File,
    sched: (i64, i64, i64, i64),
}

#[repr(C)]
#[derive(Default)]
struct Attr { size: u32, policy: u32, flags: u64, nice: i32, priority: u32, runtime: u64, deadline: u64, period: u64 }

macro_rules! say { ($s:expr, $($a:tt)*) => { if let Some(f) = &mut $s.file { _ = writeln!(f, $($a)*); } } }

fn sampled(request: &Request) -> Option<(&'static str, u64, usize)> {
    match request {
        Request::Query(p, _) => {
            let h = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, p) >> 8;
            (h % 8 == 0).then_some(("q", h & 0xffffffff, 1))
        }
        r => r.proposal().filter(|p| p.id.seal % 8 == 0).map(|p| ("c", p.id.seal >> 32, p.hosts.len())),
    }
}

impl Hops {
    pub fn new(id: NodeId) -> Self {
        let file = std::env::var("TESSEL_TRACE").ok().map(|it| BufWriter::with_capacity(1 << 16, File::create(format!("{it}-{}", id.0)).unwrap()));
        let variants = std::env::var("TESSEL_KNOBS").unwrap_or_default().split(';').map(String::from).collect();
        Self { file, on: false, variants, slot: 0, started: Instant::now(), asked: Default::default(), owed: Default::default(), callers: Default::default(), schedstat: File::open("/proc/thread-self/schedstat").unwrap(), sched: (0, 0, 0, 0) }
    }

    fn now(&self) -> u128 { self.started.elapsed().as_micros() }

    pub fn mark(&mut self, what: &str) { if self.on { let t = self.now(); say!(self, "{what} {t}"); } }
    pub fn flush_took(&mut self, took: Duration) { if self.on { say!(self, "F {}", took.as_micros()); } }

    pub fn woke(&mut self) {
        let slot = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
        if slot != self.slot {
            self.slot = slot;
            knobs::set(&self.variants[slot as usize % self.variants.len()]);
            self.on = knobs::get("trace", 0) > 0;
            self.file.iter_mut().for_each(|it| _ = it.flush());
            if self.on { let t = self.now(); say!(self, "S {slot} {t}"); }
            let sched = (knobs::get("nice", 0), knobs::get("slice", 0), knobs::get("lognice", 0), knobs::get("pin", 0));
            if std::mem::replace(&mut self.sched, sched) != sched {
                for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
                    let nice = match std::fs::read_to_string(task.path().join("comm")).unwrap_or_default().trim() {
                        "tessel-node" => sched.0,
                        "tessel-log" => sched.2,
                        _ => continue,
                    };
                    let tid: i32 = task.file_name().to_str().unwrap().parse().unwrap();
                    let attr = match nice {
                        99 => Attr { size: 48, policy: 1, priority: 1, ..Default::default() },
                        _ => Attr { size: 48, nice: -nice as i32, runtime: sched.1 as u64 * 1000, ..Default::default() },
                    };
                    if unsafe { libc::syscall(libc::SYS_sched_setattr, tid, &attr, 0) } != 0 { eprintln!("sched_setattr failed"); }
                }
            }
        }
        if self.on {
            let mut text = [0; 80];
            let n = self.schedstat.read_at(&mut text, 0).unwrap();
            let mut words = std::str::from_utf8(&text[..n]).unwrap().split(' ').map(|it| it.parse::<u64>().unwrap_or(0) / 1000);
            let (t, _, waited) = (self.now(), words.next(), words.next().unwrap());
            let ran = crate::system::thread_cpu().as_micros();
            say!(self, "W {t} {ran} {waited}");
        }
    }

    pub fn inputs(&mut self, inputs: &[Input]) {
        if !self.on { return; }
        for input in inputs {
            match input {
                Input::Worker(conn, m) => {
                    let key = match &m.request {
                        worker::Request::Commit { id, parts, .. } if id.seal % 8 == 0 && !parts.iter().any(|it| it.1.has_operations()) => Some(("c", id.seal >> 32, parts.len())),
                        worker::Request::Query { priority, queries, .. } => {
                            let h = std::hash::BuildHasher::hash_one(&rustc_hash::FxBuildHasher, priority) >> 8;
                            (h % 8 == 0).then_some(("q", h & 0xffffffff, queries.len()))
                        }
                        _ => None,
                    };
                    if let Some((k, h, n)) = key {
                        self.callers.insert((*conn, m.id));
                        say!(self, "w< {} {} {k} {h} {n}", conn.0, m.id.0);
                    }
                }
                Input::Peer(from, m) => self.peer('<', *from, m),
                Input::Disk(DiskEvent::Flushed(host, number)) => say!(self, "d< {} {number}", host.0),
                _ => {}
            }
        }
    }

    fn peer(&mut self, way: char, peer: NodeId, message: &PeerMessage) {
        let p = peer.0;
        match message {
            PeerMessage::ToHost(m) => if let Some((k, h, n)) = sampled(&m.request) {
                if way == '>' { self.asked.insert(m.id); } else { self.owed.insert((peer, m.id)); }
                say!(self, "r{way} {p} {} {} {k} {h} {n}", m.id.0, m.host.0);
            },
            PeerMessage::FromHost(m) => if if way == '<' { self.asked.remove(&m.id) } else { self.owed.remove(&(peer, m.id)) } {
                say!(self, "v{way} {p} {}", m.id.0);
            },
            PeerMessage::Replica(host, Message::Linked { body, .. }) => match body {
                Body::Append { after, entries, .. } if !entries.is_empty() => say!(self, "a{way} {p} {} {} {}", host.0, after.index + 1, after.index + entries.len() as u64),
                Body::Appended { index } => say!(self, "k{way} {p} {} {index}", host.0),
                _ => {}
            },
            _ => {}
        }
    }

    pub fn effects(&mut self, effects: &[Effect]) {
        if !self.on { return; }
        let mut peers = Vec::new();
        for effect in effects {
            match effect {
                Effect::Peer(to, m) => { peers.push(*to); self.peer('>', *to, m) }
                Effect::Worker(conn, m) => if self.callers.remove(&(*conn, m.id)) { say!(self, "w> {} {}", conn.0, m.id.0); },
                Effect::Disk(DiskJob::Append { host, number, .. }) => say!(self, "d> {} {number}", host.0),
                _ => {}
            }
        }
        peers.sort();
        peers.dedup();
        let (t, w) = (self.now(), effects.iter().filter(|it| matches!(it, Effect::Worker(..))).count());
        say!(self, "P {t} {} {w}", peers.len());
    }
}
