//! A request to drop a copy, about variables that are no copies.

use tessel::HostId;
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Content, Part, Priority, Query, Shape, Timestamp, TxId, Value, VarId, Write};

use crate::raw::{Raw, SECRET};
use crate::rig::Rig;

#[test]
fn only_a_spare_copy_is_dropped() {
    let (rig, host) = (Rig::new(1), HostId(1));
    let mut raw = Raw::worker(rig.node(0).address(), None);
    let (count, value) =
        (Shape::One(Content::Count(1)), Shape::One(Content::Value(b"on"[..].into())));
    // The last is like the copy beside a root, since its own host refers to it.
    let pairs = [
        [count.clone(), value.clone()],
        [value.clone(), value.clone()],
        [count.clone(), count.clone()],
        [Shape::Bag, value.clone()],
        [count.clone(), Shape::Table],
        [count, value],
    ];
    let stamps = [0, 2, 4, 6, 8, 10].map(|serial| VarId { host, maker: 7, serial });
    let vars = Vec::from_iter(stamps.into_iter().flat_map(VarId::copy));
    let priority = Priority { drawn: raw.clock, session: SECRET.session() };
    let id = TxId::new(Timestamp(raw.clock.0), priority.session, [host]);
    let part = Part {
        creates: vars.iter().copied().zip(pairs.concat()).collect(),
        writes: vec![Write::Set(VarId::root(host).at(1), Value::new(b"", stamps[5].copy().into()))],
        ..Part::default()
    };
    let response = raw.ask(Request::Commit { id, priority, parts: vec![(host, part)] });
    assert!(matches!(response, Response::Committed(_)), "{response:?}");

    for stamp in stamps {
        let queries = vec![(host, Query::DropCopy(stamp))];
        let response = raw.ask(Request::Query { priority, attempt: 1, queries });
        assert!(matches!(response, Response::Answers(_)), "{response:?}");
    }
    let Response::Residences(places) = raw.ask(Request::Residences(vars)) else { panic!() };
    let is_gone = Vec::from_iter(places.iter().map(|it| format!("{it:?}").contains("Gone")));
    assert_eq!(is_gone, [&[true; 2][..], &[false; 10]].concat());
}
