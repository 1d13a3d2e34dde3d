//! The calls that have ended since the session last [reported](tessel_wire::calls) to its gateway.
//!
//! A call only appends a sample. The samples are summed up about twice a second, when something else
//! is being sent anyway. Those that do not fit, or that were on a connection when it broke, are lost.

use tessel_base::Time;
use tessel_wire::Key;
use tessel_wire::calls::{
    Ended, KeyUse, NAME_BYTES, Phase, REPORT_CALLS, REPORT_KEYS, Report, Spent,
};

use crate::timing;

/// The writes of one commit in this many are reported. So are those of each name's first commit
/// in this many reports, so that a rare writer is known too.
const COMMITS_PER_SAMPLE: u8 = 64;
const REPORTS_PER_SAMPLE: u8 = 4;

/// One call that has ended.
pub struct Sample {
    pub name: &'static str,
    pub spent: Spent,
    pub attempts: u32,
    pub conflicts: u16,
    pub has_failed: bool,
    /// Whether its commit could wait for an item. No host says for how long it did, so all of that
    /// commit's time is among the time parked.
    pub may_have_stood: bool,
}

#[derive(Default)]
pub struct Tally {
    samples: Vec<Sample>,
    /// When the oldest of all that is unreported was noted.
    since: Option<Time>,
    /// Whether the driver has a node to report to.
    is_wanted: bool,
    commits: u8,
    reports: u8,
    /// How long the last commit took that could not wait for an item. One that could is taken to need as long.
    commit_us: u64,
    /// A bit for each name whose writes have been sampled lately. Names may share a bit.
    sampled: u64,
    uses: Vec<(&'static str, Key, KeyUse)>,
}

impl Tally {
    pub fn start(&mut self) {
        self.is_wanted = true;
    }

    pub fn note_end(&mut self, sample: Sample, now: Time) {
        if self.is_wanted && self.samples.len() < REPORT_CALLS {
            self.samples.push(sample);
            self.since.get_or_insert(now);
        }
    }

    /// Whether the commit that has just been made is in the sample.
    pub fn wants_writes(&mut self, name: &'static str) -> bool {
        let bit = 1 << ((name.as_ptr().addr() as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58);
        self.commits = (self.commits + 1) % COMMITS_PER_SAMPLE;
        let is_first = self.sampled & bit == 0;
        self.sampled |= bit;
        self.is_wanted && (is_first || self.commits == 0)
    }

    /// Writes may fill only half of a report, so that they leave room for conflicts.
    pub fn note_use(&mut self, name: &'static str, key: Key, new: KeyUse, now: Time) {
        let has_room = self.uses.len() < REPORT_KEYS / if new.conflicts > 0 { 1 } else { 2 };
        match self.uses.iter_mut().find(|it| it.1 == key && std::ptr::eq(it.0, name)) {
            Some((.., sum)) => sum.add(new),
            None if has_room && self.is_wanted => {
                self.uses.push((name, key, new));
                self.since.get_or_insert(now);
            }
            None => {}
        }
    }

    /// When a report is to be sent even if nothing else is.
    pub fn due(&self) -> Time {
        match self.since {
            Some(since) if self.samples.len() >= REPORT_CALLS / 2 => since,
            Some(since) => since + timing::LONGEST_REPORT_DELAY,
            None => Time::NEVER,
        }
    }

    /// Whether a report should go with what is being sent now.
    pub fn is_ripe(&self, now: Time) -> bool {
        self.samples.len() >= REPORT_CALLS / 4
            || self.since.is_some_and(|since| now - since >= timing::REPORT_DELAY)
    }

    #[cold]
    pub fn take_report(&mut self) -> Report {
        let mut names = Names::default();
        for sample in self.samples.drain(..) {
            let Sample { name, mut spent, attempts, conflicts, has_failed, .. } = sample;
            match spent.of(Phase::Disks) {
                _ if has_failed => {}
                0 if sample.may_have_stood => {
                    spent.shift(self.commit_us, Phase::Parked, Phase::Disks)
                }
                0 => {}
                commit_us => self.commit_us = commit_us,
            }
            let ended = names.entry(name);
            ended.latencies_us.push(spent.active().try_into().unwrap_or(u32::MAX));
            ended.attempts = ended.attempts.saturating_add(attempts);
            ended.conflicts += u32::from(conflicts);
            ended.failures += u32::from(has_failed);
            ended.spent.add_all(&spent);
        }
        self.uses.drain(..).for_each(|(name, key, it)| names.entry(name).keys.push((key, it)));
        (self.since, self.reports) = (None, (self.reports + 1) % REPORTS_PER_SAMPLE);
        if self.reports == 0 {
            self.sampled = 0;
        }
        Report(names.ended)
    }
}

/// The lines of a report, and the name that each is for.
#[derive(Default)]
struct Names {
    given: Vec<&'static str>,
    ended: Vec<Ended>,
}

impl Names {
    fn entry(&mut self, name: &'static str) -> &mut Ended {
        let at = self.given.iter().position(|it| std::ptr::eq(*it, name)).unwrap_or_else(|| {
            self.given.push(name);
            self.ended.push(Ended { name: shown_name(name), ..Ended::default() });
            self.ended.len() - 1
        });
        &mut self.ended[at]
    }
}

/// A name as an operator sees it. The type of a Rust closure is shown as the path of its function.
fn shown_name(name: &str) -> String {
    let Some((path, _)) = name.rsplit_once("::{{closure}}") else {
        return name[..name.floor_char_boundary(NAME_BYTES)].to_owned();
    };
    let (mut shown, mut depth, mut last) = (String::new(), 0_u32, ' ');
    for character in path.chars() {
        match (std::mem::replace(&mut last, character), character) {
            // The path of a trait's method begins with `<Type as Trait>`.
            (' ', '<') if shown.is_empty() => {}
            (_, '<') => depth += 1,
            ('-', '>') => {}
            (_, '>') => depth = depth.saturating_sub(1),
            _ if depth == 0 => shown.push(character),
            _ => {}
        }
    }
    let shown = shown.replace("::{{closure}}", "").replace("::::", "::");
    shown[shown.ceil_char_boundary(shown.len().saturating_sub(NAME_BYTES))..].to_owned()
}

#[test]
fn a_closure_is_named_after_its_function_and_no_name_is_too_long() {
    for (given, shown) in [
        ("shop::place::{{closure}}::{{closure}}", "shop::place"),
        ("shop::Till<u8>::ring<fn() -> shop::x::{{closure}}>::{{closure}}", "shop::Till::ring"),
        ("shop::<impl shop::Till>::ring::{{closure}}", "shop::ring"),
        ("<shop::Till as shop::Ring>::ring::{{closure}}", "shop::Till as shop::Ring::ring"),
        ("<b>place</b>", "<b>place</b>"),
    ] {
        assert_eq!(shown_name(given), shown);
    }
    let long = format!("a{}", "é".repeat(80));
    assert_eq!(shown_name(&long).len(), NAME_BYTES - 1);
    assert_eq!(shown_name(&format!("{long}::{{{{closure}}}}")), "é".repeat(50));
}

#[test]
fn a_commit_that_could_wait_for_an_item_is_taken_to_need_as_long_as_the_last_one() {
    let mut tally = Tally::default();
    tally.start();
    for (phase, us, may_have_stood) in
        [(Phase::Disks, 30, false), (Phase::Parked, 500, true), (Phase::Parked, 20, true)]
    {
        let mut spent = Spent::default();
        spent.add(phase, us);
        let (name, attempts, conflicts, has_failed) = ("pick", 1, 0, false);
        tally.note_end(
            Sample { name, spent, attempts, conflicts, has_failed, may_have_stood },
            Time(0),
        );
    }
    let [ended] = &tally.take_report().0[..] else { panic!("not one line") };
    assert_eq!((&ended.latencies_us[..], ended.spent.of(Phase::Parked)), (&[30, 30, 20][..], 470));
}
