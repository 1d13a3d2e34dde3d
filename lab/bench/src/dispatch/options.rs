//! The flags of `tessel bench dispatch`.

use super::setting::SettingKind;
use crate::burst::Burst;
use crate::growth::Resize;
use crate::options;
use crate::options::Common;
use crate::warehouse::Skew;

/// The flags of `tessel bench dispatch`.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "dispatch")]
pub struct Options {
    /// Bins, on all hosts together
    #[arg(long, default_value_t = 1_000_000)]
    pub bins: u64,
    /// How unevenly bins are chosen
    #[arg(long, value_enum, default_value_t = Skew::Host)]
    pub skew: Skew,
    /// Run the bodies that look at what they take or update
    #[arg(long)]
    pub classic: bool,
    /// Use only variables that are read and then written, not counters and bags
    #[arg(long)]
    pub plain: bool,
    /// Take from counters with `take`, which asks first whether there is enough, not with `deduct`
    #[arg(long, conflicts_with = "plain")]
    pub ask_first: bool,
    /// Use queues that keep their jobs in order and hold 256 at most. A submit waits for room
    #[arg(long)]
    pub ordered: bool,
    /// Send one job in 200 to a single rush queue, which every worker tries first
    #[arg(long)]
    pub rush: bool,
    /// Have every transaction first read one setting, which changes every 2 s
    #[arg(long, value_enum, value_name = "KIND")]
    pub setting: Option<SettingKind>,
    /// Make each bin a record of about 200 bytes, in its host's map
    #[arg(long, conflicts_with = "ask_first")]
    pub records: bool,
    /// --records, --setting copied, --ordered, --rush and --leases together, and each job holds a
    /// handle on its order
    #[arg(long, conflicts_with_all = ["plain", "ask_first"])]
    pub real: bool,
    /// Claim each job under a lease, and kill and replace workers while they hold one. None is
    /// killed with --burst, --flood, --grow or --workers-per-process
    #[arg(long)]
    pub leases: bool,
    /// With --real, keep each claimed job in a variable and not under a lease, and kill no workers
    #[arg(long, requires = "real", conflicts_with = "leases")]
    pub no_leases: bool,
    /// With --leases, how many workers in 1,000 are killed each second
    #[arg(long, default_value_t = 1, value_name = "N")]
    pub deaths: u32,
    /// Have each worker hold only its own host's variables, and rely on the controller to keep the
    /// rest. Workers of a large cluster then start much sooner
    #[arg(long)]
    pub borrow: bool,
    /// Add a client that sums all the bins from one snapshot, again and again
    #[arg(long)]
    pub stock_take: bool,
    /// Add a client that follows the feed of every change, and saves its position
    #[arg(long)]
    pub feed: bool,
    /// Kill the busiest node this far into the measured time. With --zones, kill its whole zone
    #[arg(long, value_name = "SECONDS", conflicts_with = "address")]
    pub kill_at: Option<f64>,
    /// Start the killed nodes again this far into the measured time
    #[arg(long, value_name = "SECONDS", requires = "kill_at")]
    pub restart_at: Option<f64>,
    /// Kill every node at once this far into the measured time, and start them all again
    #[arg(long, value_name = "SECONDS", conflicts_with_all = ["address", "grow"])]
    pub restart_all_at: Option<f64>,
    /// Multiply the rate by FACTOR between these two whole seconds of the measured time
    #[arg(long, value_name = "FACTOR,FROM,UNTIL", requires = "rate")]
    pub burst: Option<Burst>,
    /// Change to this many nodes at this whole second of the measured time. Give it again to shrink
    /// back. The data is on as many hosts as there are ever nodes
    #[arg(long, value_name = "AT,NODES", conflicts_with_all = ["address", "kill_at", "pinned"])]
    pub grow: Vec<Resize>,
    /// Have the first worker also keep this many moves, transfers and looks open at all times
    #[arg(long, default_value_t = 0, value_name = "CALLS")]
    pub flood: usize,
    /// Add processes that each make ten calls a second on their own variables, to measure fairness
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub bystanders: u32,
    /// The flags that every scenario takes.
    #[command(flatten)]
    pub common: Common,
}

/// What the flags come to, with those that `--real` implies.
impl Options {
    pub(super) fn is_ordered(&self) -> bool {
        self.ordered || self.real
    }

    pub(super) fn has_leases(&self) -> bool {
        self.leases || (self.real && !self.no_leases)
    }

    /// Some runs could not replace a worker, so they have leases but no deaths.
    pub(super) fn kills_workers(&self) -> bool {
        self.has_leases()
            && self.burst.is_none()
            && self.flood == 0
            && self.grow.is_empty()
            && self.common.workers_per_process == 1
    }

    pub(super) fn has_rush(&self) -> bool {
        self.rush || self.real
    }

    pub(super) fn has_records(&self) -> bool {
        self.records || self.real
    }

    pub(super) fn setting_kind(&self) -> Option<SettingKind> {
        self.setting.or(self.real.then_some(SettingKind::Copied))
    }
}

impl Default for Options {
    fn default() -> Self {
        options::defaults()
    }
}
