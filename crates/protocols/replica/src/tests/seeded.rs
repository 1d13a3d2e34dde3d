//! Random faults under load. `TESSEL_REPLICA_SEEDS` asks for more seeds than the usual number.

use std::panic::catch_unwind;

use fastrand::Rng;
use tessel_base::Time;
use tessel_io::Effect;
use tessel_io::disk::{DiskEvent, DiskJob};
use tessel_wire::log::{Entry, Point};
use tessel_wire::replica::{Body, Chunk, ElectionKind, Message};
use tessel_wire::status::Role;
use tessel_wire::{NodeId, Term};

use super::disk::Image;
use super::group::{Group, HOST};
use super::{A, B, C};
use crate::rules;

const FAULTS: usize = 30;

struct Storm {
    group: Group,
    backups: Vec<(usize, Image)>,
    /// The replica whose disk was last lost, until it has caught up. Only one may be in that state
    /// at a time.
    damaged: Option<usize>,
}

impl Storm {
    fn run(seed: u64) -> Group {
        let follower = if seed.is_multiple_of(4) { Image::default() } else { Image::founded() };
        let group = Group::new(seed, [Image::founded(), follower.clone(), follower]);
        let mut storm = Self { group, backups: Vec::new(), damaged: None };
        storm.group.converge();
        for _ in 0..FAULTS {
            storm.strike();
            let longest = storm.pick([3, 30, 300, 700]);
            let millis = storm.group.rng.u64(..longest);
            storm.group.run(millis);
            storm.damaged = storm.damaged.filter(|&member| !storm.has_recovered(member));
        }
        (0..3).for_each(|member| storm.revive(member));
        storm.group.converge();
        storm.group
    }

    fn pick<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.group.rng.usize(..N)]
    }

    fn has_recovered(&self, member: usize) -> bool {
        matches!(self.group.role(member), Some(Role::Follower | Role::Leader))
            && self.group.machines[member].disk.is_idle()
    }

    fn revive(&mut self, member: usize) {
        let machine = &mut self.group.machines[member];
        (machine.paused, machine.disk.stalled) = (false, false);
        if machine.replica.is_none() {
            self.group.restart(member);
        }
    }

    fn strike(&mut self) {
        let (member, other, lucky) =
            (self.pick([A, A, B, C]), self.pick([A, B, C]), self.pick([0, 1, 3]));
        self.group.load = self.pick([0.0, 0.02, 0.3, 1.0]);
        match self.group.rng.u8(..27) {
            0 => self.group.crash(member, lucky),
            1 => self.group.report_lost(member),
            2 | 3 => {
                self.group.crash(member, lucky);
                self.group.report_lost(member);
                self.group.restart(member);
            }
            4 => (0..3).for_each(|member| self.group.restart(member)),
            5 => self.group.machines[member].paused = true,
            6 => self.group.machines[member].disk.stalled = true,
            7 => self.group.block(move |packet| packet.touches(member)),
            8 => self.group.block(move |packet| packet.touches(member) && packet.is_linked()),
            9 => self.group.block(move |packet| packet.touches(member) && packet.touches(other)),
            10 => self.group.block(move |packet| packet.to == member),
            11 => self.group.block(move |packet| packet.from == member),
            12 => self.change_weather(),
            13 => self.backups.push((member, self.group.image(member))),
            14 | 15 => self.damage(member),
            16 => self.want_snapshots(),
            17 => self.deliver_late(),
            18..=22 => self.stop(member),
            _ => {
                self.group.block(|_| false);
                (0..3).for_each(|member| self.revive(member));
            }
        }
    }

    /// A stop a little later. The replica then lingers, stays down, or comes back with any disk. Its
    /// disk may be copied just after the stop.
    fn stop(&mut self, member: usize) {
        if self.group.machines[member].replica.is_none() {
            return;
        }
        let millis = self.pick([2, 10, 150, 150]);
        self.group.run(millis);
        let next = self.group.rng.u8(..6);
        if next > 0 {
            self.group.crash(member, 0);
        }
        if self.group.rng.bool() {
            self.backups.push((member, self.group.image(member)));
        }
        match next {
            0 | 1 => {}
            2 | 3 => self.group.restart(member),
            _ => self.damage(member),
        }
    }

    fn change_weather(&mut self) {
        self.group.loss = self.pick([0.0, 0.02, 0.2]);
        self.group.delay = self.pick([1, 5, 40]);
        self.group.flush = self.pick([1, 5, 60]);
    }

    fn damage(&mut self, member: usize) {
        if *self.damaged.get_or_insert(member) == member {
            let backups = self.backups.iter().filter(|backup| backup.0 == member);
            let image = self.group.rng.choice(backups.collect::<Vec<_>>()).map(|it| it.1.clone());
            self.group.restart_from(member, image.unwrap_or_default());
        }
    }

    fn want_snapshots(&mut self) {
        for replica in self.group.machines.iter_mut().filter_map(|it| it.replica.as_mut()) {
            replica.handle_disk(DiskEvent::WantSnapshot(HOST), Time::default());
        }
    }

    fn deliver_late(&mut self) {
        let mut packets = std::mem::take(&mut self.group.blocked);
        self.group.rng.shuffle(&mut packets);
        packets.into_iter().for_each(|packet| self.group.deliver(packet));
    }
}

#[test]
fn no_settled_write_is_lost_and_the_replicas_converge() {
    let seeds = std::env::var("TESSEL_REPLICA_SEEDS").map_or(3000, |n| n.parse().expect("a count"));
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            scope.spawn(move || {
                for seed in (first..seeds).step_by(threads) {
                    assert!(catch_unwind(|| Storm::run(seed)).is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| Storm::run(seed).sent.into_iter().map(|it| it.message).collect::<Vec<_>>();
    assert!((0..20).all(|seed| trace(seed) == trace(seed)));
}

#[test]
fn the_faults_are_harsh_enough_to_expose_a_broken_rule() {
    let rules = [rules::AskBeforeVoting, rules::BackNoOneBehind, rules::AckWaitsForDisk];
    for rule in rules {
        let fails = |seed| catch_unwind(|| rule.broken_in(|| Storm::run(seed))).is_err();
        assert!((0..3000).any(fails), "{rule:?}");
    }
}

/// Numbers near those in use, and at the edges.
fn nonsense(rng: &mut Rng, near: u64) -> Body {
    let (flag, other_flag, kind) = (rng.bool(), rng.bool(), rng.u8(..14));
    let data = bytes::Bytes::from(vec![rng.u8(..2); rng.usize(..3)]);
    let mut number = || [0, 1, 2, 3, near, near + 1, near + 2, 1 << 61, u64::MAX][rng.usize(..9)];
    let (index, round) = (number(), number());
    let point = Point { term: Term(number()), index: number() };
    let next = Point { term: Term(number()), index: point.index.wrapping_add(1) };
    match kind {
        0 => {
            Body::Append { after: point, entries: vec![Entry { point: next, data }], commit: index }
        }
        1 => Body::Append { after: point, entries: Vec::new(), commit: index },
        2 => Body::Appended { index },
        3 => Body::Mismatch { index, hint: point },
        4 => Body::Heartbeat { commit: index, leaders_commit: index },
        5 => Body::RequestVote {
            kind: if flag { ElectionKind::PreVote } else { ElectionKind::LeaderTransfer },
            end: point,
        },
        6 => Body::Vote { binding: flag, granted: other_flag },
        7 => Body::TakeOver,
        8 => Body::Resign,
        9 => Body::Checked { round },
        10 => Body::Chunk(Chunk { stream: round, point, number: index % 2, last: flag, data }),
        11 => Body::Received { stream: round, chunks: index },
        _ => Body::Alive,
    }
}

#[test]
fn nonsense_from_a_peer_never_panics() {
    for seed in 0..1000 {
        let mut group = Group::running(seed);
        let mut rng = Rng::with_seed(seed);
        let victim = rng.usize(..3);
        let genuine: Vec<_> = group.sent.iter().filter(|it| it.to == victim).cloned().collect();
        let (replica, mut effects) = (group.replica(victim), Vec::new());
        for step in 0..300 {
            let (packet, now) = (&genuine[rng.usize(..genuine.len())], Time(step * 20_000));
            let Message::Linked { link, .. } = packet.message else { continue };
            let from = NodeId([packet.from as u32 + 1, rng.u32(..5)][rng.usize(..2)]);
            let current = replica.term().0;
            let term = Term(
                [0, current - 1, current, current, current, current + 1, u64::MAX][rng.usize(..7)],
            );
            let body = nonsense(&mut rng, replica.status().last_index - 1);
            replica.handle_message(from, Message::Linked { link, term, body }, now);
            if rng.bool() {
                continue;
            }
            replica.poll(now, &mut effects);
            for effect in effects.drain(..) {
                match effect {
                    Effect::Disk(DiskJob::Append { number, .. }) => {
                        replica.handle_disk(DiskEvent::Flushed(HOST, number), now)
                    }
                    Effect::Disk(DiskJob::Snapshot(_, it)) => {
                        replica.handle_disk(DiskEvent::Saved(HOST, it.point), now)
                    }
                    _ => {}
                }
            }
        }
    }
}
