//! Tests of how long a replica keeps the images of snapshots, and of the size of its answers.

use std::time::Duration;

use tessel_base::{ConnId, Time};
use tessel_host::{Leader, Owner, Step};
use tessel_state::{SpeculativeState, State};
use tessel_wire::backup::{Order, Report};
use tessel_wire::log::Mutation;
use tessel_wire::snapshot::{CutId, Failure, Read, Reply};
use tessel_wire::*;

use super::Images;
use super::reading::ANSWER_BYTES;

const HOST: HostId = HostId(1);
const ARRAY: VarId = VarId { host: HOST, maker: 1, serial: 1 };
/// This many of the largest values come to the limit on pinned memory.
const LIMIT: u64 = (limits::SNAPSHOT_BYTES / limits::VALUE_BYTES) as u64;

struct Host {
    speculative: SpeculativeState,
    leader: Leader,
    images: Images,
    now: Time,
}

impl Host {
    /// Its array's elements all share one value, so the test itself takes little memory.
    fn new(fill: Content) -> Self {
        let mut state = State::founding(HOST);
        state.apply(Mutation::Create(ARRAY, Shape::Array { len: 1 << 20, fill }, Timestamp(1)));
        let (mut speculative, now) = (SpeculativeState::new(state), Time(0));
        let leader =
            Leader::new(HOST, Term(1), 0, &mut Step { speculative: &mut speculative, now });
        Self { speculative, leader, images: Images::default(), now }
    }

    fn obey(&mut self, owner: Owner, order: Order) -> Report {
        let step = &mut Step { speculative: &mut self.speculative, now: self.now };
        self.images.obey(owner, (HOST, order), Some(&mut self.leader), step)
    }

    fn take_image(&mut self, owner: Owner) {
        for order in [Order::Remember, Order::Hold, Order::Release, Order::Settle(Vec::new())] {
            self.obey(owner, order);
        }
    }

    fn cut(&mut self, number: u64, kept_until: Time) -> CutId {
        let cut = CutId(NodeId(1), number);
        self.take_image(Owner::Snapshot(cut));
        self.images.keep(cut, &[Priority::default()], kept_until);
        cut
    }

    fn overwrite(&mut self, indexes: impl IntoIterator<Item = u64>) {
        let cell = Cell { version: Timestamp::LIMIT, content: largest() };
        for index in indexes {
            self.speculative.mutation(Mutation::Cell(ARRAY.at(index), cell.clone()));
            self.speculative.take_batch();
        }
        self.pass_a_second();
    }

    fn pass_a_second(&mut self) {
        self.now = self.now + Duration::from_secs(1);
        self.images.poll(&mut self.speculative, self.now, &mut Vec::new());
    }

    fn failure(&mut self, cut: CutId) -> Option<Failure> {
        let reply = self.images.read(HOST, cut, &Read::Keys(Vec::new()));
        if let Some(Reply::Failed(failure)) = reply { Some(failure) } else { None }
    }
}

fn largest() -> Content {
    Content::Value(Value::from(&vec![7; limits::VALUE_BYTES][..]))
}

#[test]
fn an_image_ends_once_it_pins_too_much_and_a_busy_key_counts_once() {
    let mut host = Host::new(largest());
    let cut = host.cut(1, Time::NEVER);
    host.overwrite((0..LIMIT - 10).chain([0; 50]));
    assert_eq!(host.failure(cut), None);
    host.overwrite(LIMIT..LIMIT + 20);
    assert_eq!(host.failure(cut), Some(Failure::TooMuchMemory(HOST)));
    let next = host.cut(2, Time::NEVER);
    host.overwrite(2 * LIMIT..2 * LIMIT + 20);
    assert_eq!(host.failure(next), None);
}

#[test]
fn a_strain_ends_the_backups_that_pin_memory_and_nothing_else_does() {
    let mut host = Host::new(largest());
    let [old, new] = [1, 2].map(|conn| Owner::Backup(ConnId(conn)));
    host.take_image(old);
    host.overwrite(0..2 * LIMIT);
    host.take_image(new);
    assert_eq!(host.images.stages.len(), 2);
    host.images.save_memory();
    assert!(matches!(host.obey(old, Order::Next), Report::Lapsed));
    assert!(matches!(host.obey(new, Order::Next), Report::Mutations(_)));
    host.images.abandon(new, None, host.now);
    host.pass_a_second();
    assert!(host.speculative.chores().displaced.is_none());
}

#[test]
fn what_several_images_share_counts_once_and_outlasts_the_newest() {
    let mut host = Host::new(largest());
    let cuts = [1, 2, 3].map(|number| host.cut(number, Time::NEVER));
    host.overwrite(0..LIMIT - 10);
    assert_eq!(cuts.map(|cut| host.failure(cut)), [None; 3]);
    host.images.end_lease(cuts[2], Priority::default());
    host.overwrite(LIMIT..LIMIT + 20);
    assert_eq!(host.failure(cuts[0]), Some(Failure::TooMuchMemory(HOST)));
}

#[test]
fn an_image_ends_with_its_last_lease_and_then_costs_nothing() {
    let mut host = Host::new(Content::Count(0));
    let (cut, other) =
        (host.cut(1, Time::NEVER), Priority { drawn: Timestamp(1), ..Priority::default() });
    host.images.keep(cut, &[other], Time(1_500_000));
    host.images.end_lease(cut, Priority::default());
    host.pass_a_second();
    assert_eq!(host.failure(cut), None);
    (0..2).for_each(|_| host.pass_a_second());
    assert_eq!(host.failure(cut), Some(Failure::Lost(HOST)));
    assert!(host.speculative.chores().displaced.is_none());
    assert_eq!(host.images.next_timer(), Time::NEVER);
}

#[test]
fn no_answer_is_much_larger_than_one_value() {
    let small = Content::Value(Value::from(&[1; 1000][..]));
    for fill in [largest(), small, Content::Count(1)] {
        let mut host = Host::new(fill.clone());
        let cut = host.cut(1, Time::NEVER);
        let keys = (0..limits::SNAPSHOT_KEYS as u64).map(|index| (ARRAY.at(index), Want::Exact));
        for read in [Read::Scan(ARRAY.head().into()), Read::Keys(keys.collect())] {
            let bytes = host.images.read(HOST, cut, &read).unwrap().weight();
            assert!((1..ANSWER_BYTES * 9 / 8 + fill.weight()).contains(&bytes), "{bytes}");
        }
    }
}
