//! How often the hosts' leaders changed, from the terms that the nodes report.

use std::collections::BTreeMap;

use tessel::HostId;

use crate::clock::{Micros, SECOND};
use crate::record::Lead;
use crate::report::Report;

/// For each host, when each of its terms was first seen to have a leader.
#[derive(Default)]
pub struct Leads(BTreeMap<HostId, BTreeMap<u64, Micros>>);

impl Leads {
    pub fn enter(&mut self, Lead { host, term, at }: Lead) {
        let seen = self.0.entry(host).or_default().entry(term).or_insert(at);
        *seen = at.min(*seen);
    }

    /// Reports the changes since the load `began`. Seconds count from 1, as for late wakes.
    ///
    /// A leader that comes and goes between two readings is missed by `lead_changes`, but not by
    /// `elections`, which counts terms.
    pub fn report(&self, began: Micros, report: &mut Report) {
        let (mut by_second, mut elections) = (BTreeMap::<_, u64>::new(), 0);
        for terms in self.0.values() {
            for (before, (term, &at)) in terms.keys().zip(terms.iter().skip(1)) {
                if at >= began {
                    *by_second.entry((at - began) / SECOND + 1).or_default() += 1;
                    elections += term - before;
                }
            }
        }
        report.set("lead_changes", by_second.values().sum::<u64>());
        report.set("elections", elections);
        if !by_second.is_empty() {
            report.set("lead_changes_by_second", by_second);
        }
    }
}

#[test]
fn each_new_term_under_load_counts_once_however_many_replicas_report_it() {
    let mut leads = Leads::default();
    for (host, term, at) in [(1, 1, 0), (1, 2, 5), (1, 3, 12), (1, 3, 11), (1, 6, 20), (2, 4, 30)] {
        leads.enter(Lead { host: HostId(host), term, at });
    }
    let mut report = Report::default();
    leads.report(10, &mut report);
    assert_eq!(["lead_changes", "elections"].map(|name| report.figure(name)), [2.0, 4.0].map(Some));
}
