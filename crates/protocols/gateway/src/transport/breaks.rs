//! Pacing what a gateway does about a link that keeps breaking.
//!
//! Each break has the gateway repeat all its open requests to that node. If each loss among those
//! repeats were another break, they would multiply without end. So a node's breaks are acted on only a
//! few times in each interval, and once more when it ends.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::NodeId;

use crate::timing;

const MAX_PER_INTERVAL: u32 = 4;

/// For each node whose link has just broken, when its interval ends and how many breaks that has had.
#[derive(Clone, Debug, Default)]
pub struct Breaks(BTreeMap<NodeId, (Time, u32)>);

impl Breaks {
    /// Counts a break, and returns whether to act on it now.
    pub fn note(&mut self, node: NodeId, now: Time) -> bool {
        let (_, count) = self.0.entry(node).or_insert((now + timing::SWEEP_INTERVAL, 0));
        *count = count.saturating_add(1);
        *count <= MAX_PER_INTERVAL
    }

    /// Ends the intervals that are over. Returns the nodes whose breaks have yet to be acted on.
    pub fn take_due(&mut self, now: Time) -> Vec<NodeId> {
        let ended = self.0.extract_if(.., |_, (end, _)| *end <= now);
        ended.filter(|(_, (_, count))| *count > MAX_PER_INTERVAL).map(|(node, _)| node).collect()
    }

    pub fn next_timer(&self) -> Time {
        let put_off = self.0.values().filter(|(_, count)| *count > MAX_PER_INTERVAL);
        put_off.map(|&(end, _)| end).fold(Time::NEVER, Time::min)
    }
}

#[test]
fn a_flood_of_breaks_is_acted_on_a_few_times_and_once_after_the_last() {
    let (mut breaks, end) = (Breaks::default(), Time(0) + timing::SWEEP_INTERVAL);
    assert_eq!((0..1000).filter(|&at| breaks.note(NodeId(1), Time(at))).count(), 4);
    assert!(breaks.note(NodeId(2), Time(0)));
    assert_eq!((breaks.take_due(Time(1000)), breaks.next_timer()), (vec![], end));
    assert_eq!((breaks.take_due(end), breaks.next_timer()), (vec![NodeId(1)], Time::NEVER));
    assert!(breaks.note(NodeId(1), end));
}
