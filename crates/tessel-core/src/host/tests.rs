//! What a leader holds on to while another participant is down.

use std::time::Duration;

use tessel_wire::host::Proposal;
use tessel_wire::*;

use super::*;

const HOST: HostId = HostId(1);
const KEY: Key = VarId::root(HOST).head();

#[test]
fn reads_that_were_given_up_do_not_pile_up_behind_a_mark() {
    let mut overlay = Overlay::new(State::founding(HOST));
    let mut step = Step { overlay: &mut overlay, now: Time(0) };
    let mut leader = Leader::new(HOST, Term(1), 0, &mut step);

    let (id, ticket) = (TxId::new(Stamp(2), SessionId(1), [HOST]), Ticket::default());
    let share = Share { writes: vec![Write::Set(KEY, Value::default())], ..Share::default() };
    let prepare = Proposal {
        id,
        ticket,
        hosts: vec![HOST, HostId(2)],
        share,
        riders: Vec::new(),
        trace: Default::default(),
    };
    let asks = vec![Ask { key: KEY, want: Want::Exact, turn: Turn::None }];
    let read = Query::Read { asks, at: Stamp::NEVER };
    for (id, request) in
        (1..).zip([Request::Commit(prepare.into()), Request::Query(ticket, read.into())])
    {
        let message = ToHost { host: HOST, id: RequestId(id), clock: Stamp::NEVER, request };
        leader.handle(NodeId(1), message, &mut step);
    }
    assert_eq!(leader.status().waiting, 1);

    let mut out = Vec::new();
    while step.now < Time(0) + Duration::from_secs(3) {
        leader.poll(0, &mut step, &mut out);
        leader.release(0, &step, &mut out);
        step.now = leader.next_timer();
    }
    assert_eq!(leader.status().waiting, 0);
    // A gateway that does still want it is asked to send it again.
    assert!(out.iter().any(|output| matches!(
        output,
        Output::Send(_, FromHost { id: RequestId(2), reply: Reply::Busy, .. })
    )));
}
