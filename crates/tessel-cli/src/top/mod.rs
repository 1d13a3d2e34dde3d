//! `tessel top`: how each kind of call has fared in the last few seconds, and what has held it up.

mod summaries;
mod view;

use std::io::{self, IsTerminal, Write};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use tessel_wire::calls::Phase;

pub use self::summaries::Summaries;
pub use self::view::View;
use self::view::{Call, Contended, Disk, Waiting};
use crate::client::{self, Client};
use crate::output::{counted, note, one_line, say, sentence, table};
use crate::status::{Activity, NameCache, span};

const REFRESH: Duration = Duration::from_secs(2);
/// How many lines of each table fit a screen.
const SCREEN_CALLS: usize = 15;
const SCREEN_LINES: usize = 5;

#[derive(clap::Args)]
pub struct Top {
    /// Print again this often. Without it, a terminal is redrawn every 2 seconds, and JSON or a
    /// pipe is printed to once
    #[arg(long, value_name = "SECONDS", value_parser = client::seconds)]
    every: Option<Duration>,
    /// Print once, with every line, even at a terminal
    #[arg(long, conflicts_with = "every")]
    once: bool,
    #[command(flatten)]
    client: Client,
}

impl Top {
    pub fn run(self) -> Result<()> {
        let is_live = io::stdout().is_terminal() && !self.client.json && !self.once;
        let (mut client, mut names) = (self.client.clone(), NameCache::default());
        let mut survey = Ok(client.survey()?);
        loop {
            match survey {
                Ok(survey) => {
                    let timeout = client.probe_timeout();
                    let (summaries, activity) =
                        (Summaries::take(&survey, timeout), Activity::of(&survey));
                    let keys = View::keys(&summaries, &activity);
                    let names = names.covering(&survey, &keys, &summaries, timeout);
                    self.show(&View::of(&survey, &summaries, &activity, names, timeout), is_live)?;
                    let others = survey.nodes.values().flatten().take(3);
                    let address = |node| survey.map.members[node].address.clone();
                    client = self.client.with_addresses(others.map(|it| address(&it.node)));
                }
                Err(error) => note(sentence(&error)),
            }
            let Some(pause) = self.every.or(is_live.then_some(REFRESH)) else { return Ok(()) };
            sleep(pause);
            survey = client.survey();
        }
    }

    fn show(&self, view: &View, is_live: bool) -> Result<()> {
        if self.client.json {
            return Ok(say(serde_json::to_string(view)?)?);
        }
        if is_live {
            // Go to the top of the screen, and clear it.
            io::stdout().write_all(b"\x1b[H\x1b[2J")?;
        }
        let (calls, lines) =
            if is_live { (SCREEN_CALLS, SCREEN_LINES) } else { (usize::MAX, usize::MAX) };
        say(match view.calls.len() {
            0 => "No call has ended in the last few seconds.".to_owned(),
            _ => format!(
                "Calls that ended in the last {:.0} s at {}, costliest first. Time parked is not \
                 part of p50, p99 or the shares.",
                view.seconds,
                counted(view.nodes as u64, "node"),
            ),
        })?;
        let phases = Phase::ACTIVE.map(Phase::word).join("\t");
        let heading = format!("call\tcalls/s\tattempts\tfailed\tp50\tp99\t{phases}\tparked");
        section(&heading, view.calls.iter().map(call_row), calls)?;
        let heading = "conflicts on\tkind\tlost by\tconflicts/s\twait each\twritten by";
        section(heading, view.contended.iter().map(contended_row), lines)?;
        let heading = "waiting now for\tkind\trequests\tlongest\twritten by";
        section(heading, view.waiting.iter().map(waiting_row), lines)?;
        let heading = "slowest disk\taddress\tflushes/s\tp50\tp99";
        section(heading, view.disks.iter().map(disk_row), lines.min(view::DISKS))?;
        let slow_disk = view.slow_disk();
        let mut remarks = view.warnings.iter().chain(&slow_disk).chain(&view.gaps);
        Ok(remarks.try_for_each(|line| say(format_args!("\n{line}")))?)
    }
}

fn section(
    heading: &str,
    rows: impl ExactSizeIterator<Item = String>,
    most: usize,
) -> io::Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    let more = rows.len().checked_sub(most).filter(|&it| it > 0).map(|it| format!("and {it} more"));
    say("")?;
    table([heading.to_owned()].into_iter().chain(rows.take(most)).chain(more))
}

fn call_row(call: &Call) -> String {
    let Call { name, calls_per_s, attempts, calls, failures, .. } = call;
    let whole_ms: f64 = call.mean_ms.values().sum();
    let share =
        |phase: Phase| percent(call.mean_ms[phase.word()] / whole_ms.max(f64::MIN_POSITIVE));
    format!(
        "{}\t{}\t{attempts:.2}\t{}\t{}\t{}\t{}\t{}",
        one_line(name),
        rate(*calls_per_s),
        percent(*failures as f64 / *calls as f64),
        time(call.p50_ms),
        time(call.p99_ms),
        Phase::ACTIVE.map(share).join("\t"),
        if call.parked_ms > 0.0 { time(call.parked_ms) } else { "-".to_owned() },
    )
}

fn contended_row(it: &Contended) -> String {
    let (call, rate, wait) = (one_line(&it.call), rate(it.conflicts_per_s), time(it.wait_ms));
    format!(
        "{}\t{}\t{call}\t{rate}\t{wait}\t{}",
        it.key.variable,
        it.key.kind,
        names(&it.key.written_by)
    )
}

fn waiting_row(Waiting { key, requests, longest_ms }: &Waiting) -> String {
    let (longest, writers) = (time(*longest_ms), names(&key.written_by));
    format!("{}\t{}\t{requests}\t{longest}\t{writers}", key.variable, key.kind)
}

fn disk_row(Disk { node, address, flushes_per_s, p50_ms, p99_ms }: &Disk) -> String {
    format!(
        "node {node}\t{address}\t{}\t{}\t{}",
        rate(*flushes_per_s),
        time(*p50_ms),
        time(*p99_ms)
    )
}

fn names(names: &[String]) -> String {
    if names.is_empty() { "-".to_owned() } else { one_line(&names.join(", ")) }
}

fn rate(per_s: f64) -> String {
    format!("{per_s:.*}", usize::from(per_s < 10.0))
}

fn percent(share: f64) -> String {
    if share < 0.005 { "-".to_owned() } else { format!("{:.0}%", 100.0 * share) }
}

fn time(ms: f64) -> String {
    span((ms * 1e3) as u64)
}
