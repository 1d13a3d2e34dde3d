//! Both ends of a shared-memory channel, in two threads that sleep on the real bells.

use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Instant;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};

use super::ring::RING_BYTES;
use super::*;

const SEAT: usize = 70;
const MINUTE: Duration = Duration::from_secs(60);

fn channel() -> (Hub, NodeEnd, WorkerEnd) {
    let (hub, (ours, theirs)) = (Hub::new().unwrap(), UnixStream::pair().unwrap());
    let node = hub.open(&ours, b"hello").unwrap();
    let mut descriptors = Vec::new();
    assert_eq!(receive(&theirs, &mut [0; 16], &mut descriptors).unwrap(), 5);
    (hub, node, WorkerEnd::join(descriptors, SEAT).unwrap())
}

/// Waits for edges, as a node and a worker do.
struct Ear(OwnedFd);

impl Ear {
    /// It hears only what comes from now on.
    fn on(alarm: impl AsFd) -> Self {
        let ear = Self(epoll::create(CreateFlags::CLOEXEC).unwrap());
        epoll::add(&ear.0, alarm, EventData::new_u64(0), EventFlags::IN | EventFlags::ET).unwrap();
        ear.hears(Duration::ZERO);
        ear
    }

    fn hears(&self, within: Duration) -> bool {
        let (events, time) = (&mut [MaybeUninit::uninit()], Timespec::try_from(within).unwrap());
        !epoll::wait(&self.0, events, Some(&time)).unwrap().0.is_empty()
    }
}

fn byte(at: usize) -> u8 {
    (at % 251) as u8
}

/// Each side sleeps whenever it can do nothing, so one lost wakeup would stop both.
#[test]
fn an_echo_of_pieces_of_every_size_comes_back_whole() {
    const TOTAL: usize = 200 * RING_BYTES;
    let (hub, mut node, mut worker) = channel();
    let (node_bell, worker_bell) = (Ear::on(hub.bell()), Ear::on(&worker.bell));
    let echo = thread::spawn(move || {
        let (mut held, mut echoed, mut buffer) = (Vec::new(), 0, [0; 5_003]);
        while echoed < TOTAL {
            let room = if held.is_empty() { buffer.len() } else { 0 };
            let read = node.requests.read(&mut buffer[..room]);
            held.extend(&buffer[..read.bytes]);
            let wrote = node.responses.write(&held);
            echoed += held.drain(..wrote.bytes).len();
            if read.alert || wrote.alert {
                node.bell.ring();
            }
            if read.bytes + wrote.bytes == 0 {
                assert!(!hub.may_sleep(SEAT + 1) || node_bell.hears(MINUTE));
                hub.awake();
                assert!(hub.take_calls(SEAT + 1).all(|seat| seat == SEAT));
            }
        }
    });
    let (mut sent, mut back, mut buffer) = (0, 0, [0; 3_001]);
    for round in 0_usize.. {
        let size = (round * round) % [13, 300, 2 * RING_BYTES][round / 500 % 3] + 1;
        let piece: Vec<_> = (sent..TOTAL.min(sent + size)).map(byte).collect();
        let (wrote, read) = (worker.requests.write(&piece), worker.responses.read(&mut buffer));
        assert!(buffer[..read.bytes].iter().zip(back..).all(|(&got, at)| got == byte(at)));
        (sent, back) = (sent + wrote.bytes, back + read.bytes);
        if wrote.alert || read.alert {
            worker.caller.call();
        }
        if back == TOTAL {
            break;
        }
        assert!(wrote.bytes + read.bytes > 0 || worker_bell.hears(MINUTE));
    }
    echo.join().unwrap();
}

/// The ring is full, and one byte is read at the moment when another is written.
#[test]
fn a_writer_that_finds_no_room_is_alerted_though_it_races_with_the_reader() {
    let (_hub, mut node, mut worker) = channel();
    let (started, finished, alerted) = <(AtomicU64, AtomicU64, AtomicBool)>::default();
    let wait_for = |counter: &AtomicU64, round| {
        for spins in 0_u32.. {
            match counter.load(SeqCst) {
                reached if reached >= round => return,
                _ if spins > 1000 => thread::yield_now(),
                _ => {}
            }
        }
    };
    let (began, mut was_left_waiting) = (Instant::now(), false);
    thread::scope(|scope| {
        scope.spawn(|| {
            for round in 1.. {
                wait_for(&started, round);
                if started.load(SeqCst) == u64::MAX {
                    return;
                }
                alerted.store(node.requests.read(&mut [0]).alert, SeqCst);
                finished.store(round, SeqCst);
            }
        });
        let (mut room, filler) = (RING_BYTES, [0; RING_BYTES]);
        for round in (1..200_000).take_while(|_| began.elapsed() < Duration::from_secs(2)) {
            _ = worker.requests.write(&filler[..room]);
            started.store(round, SeqCst);
            (0..round % 500).for_each(|step| _ = std::hint::black_box(step));
            room = 1 - worker.requests.write(&[0]).bytes;
            wait_for(&finished, round);
            was_left_waiting |= room == 1 && !alerted.load(SeqCst);
        }
        started.store(u64::MAX, SeqCst);
    });
    assert!(!was_left_waiting);
}

#[test]
fn only_a_sleeping_node_is_rung_for_and_only_a_reader_that_has_looked() {
    let (hub, mut node, mut worker) = channel();
    let bell = Ear::on(hub.bell());
    assert!(worker.requests.write(b"a").alert);
    assert!(!worker.requests.write(b"b").alert);
    worker.caller.call();
    assert!(!bell.hears(Duration::ZERO) && !hub.may_sleep(SEAT + 1));
    assert_eq!(hub.take_calls(SEAT + 1).collect::<Vec<_>>(), [SEAT]);
    assert_eq!(node.requests.read(&mut [0; 9]), Moved { bytes: 2, alert: false });
    assert!(hub.may_sleep(SEAT + 1) && worker.requests.write(b"c").alert);
    worker.caller.call();
    assert!(bell.hears(Duration::ZERO));
}

#[test]
fn the_watchdog_goes_off_unless_it_is_held_off() {
    let (hub, _node, worker) = channel();
    let watchdog = Ear::on(&worker.watchdog);
    hub.hold_off_watchdog(Duration::from_nanos(1));
    hub.hold_off_watchdog(60 * MINUTE);
    assert!(!watchdog.hears(Duration::from_millis(20)));
    hub.hold_off_watchdog(Duration::from_millis(1));
    assert!(watchdog.hears(MINUTE));
}

#[test]
fn a_channel_that_keeps_up_uses_one_page() {
    let (hub, (ours, theirs)) = (Hub::new().unwrap(), UnixStream::pair().unwrap());
    let (mut node, mut descriptors) = (hub.open(&ours, b"x").unwrap(), Vec::new());
    receive(&theirs, &mut [0], &mut descriptors).unwrap();
    let rings = descriptors[0].try_clone().unwrap();
    let mut worker = WorkerEnd::join(descriptors, SEAT).unwrap();
    let used = || rustix::fs::fstat(&rings).unwrap().st_blocks;
    let mut first = None;
    for round in 0..1000 {
        let (sent, mut got) = ([byte(round); 301], [0; 301]);
        _ = (worker.requests.write(&sent), node.requests.read(&mut got));
        _ = (node.responses.write(&got), worker.responses.read(&mut got));
        assert_eq!((got, used()), (sent, *first.get_or_insert_with(used)));
    }
}

#[test]
fn a_worker_that_scribbles_on_its_channel_only_garbles_it() {
    let (hub, (ours, theirs)) = (Hub::new().unwrap(), UnixStream::pair().unwrap());
    let (mut node, mut descriptors) = (hub.open(&ours, b"x").unwrap(), Vec::new());
    receive(&theirs, &mut [0], &mut descriptors).unwrap();
    assert!(rustix::fs::ftruncate(&descriptors[0], 0).is_err());
    for filler in [0xff, 0x80, 0x7f, 0x01, 0x00] {
        rustix::io::pwrite(&descriptors[0], &[filler; 4096], 0).unwrap();
        assert!(node.responses.write(&[0; 3 * RING_BYTES]).bytes <= RING_BYTES);
        _ = node.requests.read(&mut [0; 3 * RING_BYTES]);
    }
}

/// Whether a descriptor blocks is shared with all who are given it.
#[test]
fn no_worker_can_make_a_bell_block() {
    let (_hub, node, worker) = channel();
    for bell in [&worker.bell, &worker.caller.bell.0] {
        _ = rustix::io::read(bell, &mut [0; 8]);
        rustix::io::write(bell, &(u64::MAX - 1).to_ne_bytes()).unwrap();
        rustix::io::ioctl_fionbio(bell, false).unwrap();
    }
    let (rung, heard) = std::sync::mpsc::channel();
    thread::spawn(move || rung.send([node.bell, worker.caller.bell].map(|bell| bell.ring())));
    heard.recv_timeout(MINUTE / 6).expect("a ring never ended");
}

/// On a starved machine each side may wait a long time for a core, at every one of its turns. A Unix
/// socket's buffer carries this much in about 40 turns.
#[test]
fn the_largest_transaction_crosses_in_as_few_turns_as_on_a_socket() {
    let (_hub, mut node, mut worker) = channel();
    let (transaction, mut buffer) = (vec![0; 8 << 20], vec![0; 8 << 20]);
    let (mut sent, mut turns) = (0, 0);
    while sent < transaction.len() {
        sent += worker.requests.write(&transaction[sent..]).bytes;
        _ = node.requests.read(&mut buffer);
        turns += 1;
    }
    assert!(turns <= 64, "the transaction crawled through in {turns} turns");
}
