//! What the controller tells dispatch's workers, and how each sets itself up from that.

use std::rc::Rc;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tessel::{Id, binding};

use super::bodies::Warehouse;
use super::classic::Classic;
use super::deferred::Deferred;
use super::dispatcher::{Dispatcher, Workload};
use super::options::Options;
use super::queue::Queue;
use super::request::queue_of;
use super::setting::Setting;
use crate::body_set::BodySet;
use crate::warehouse::{Bins, Picker};
use crate::worker::Worker;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Work {
    workload: Workload,
    bodies: BodySet,
    bins: Vec<String>,
    ask_first: bool,
    queues: Vec<Vec<(String, Option<String>)>>,
    setting: Option<String>,
    has_orders: bool,
    borrows: bool,
}

impl Work {
    pub(super) fn new(
        picker: Picker,
        bins: &Bins,
        queues: &[Vec<Queue>],
        setting: Option<&Setting>,
        options: &Options,
    ) -> Self {
        let death_rate =
            if options.kills_workers() { f64::from(options.deaths) / 1000.0 } else { 0.0 };
        let (rush, flood) = (options.has_rush(), options.flood);
        Self {
            workload: Workload { picker, rush, death_rate, flood },
            bodies: BodySet::chosen(options.classic || options.plain),
            bins: bins.ids(),
            ask_first: options.ask_first,
            queues: queues.iter().map(|queues| queues.iter().map(Queue::ids).collect()).collect(),
            setting: setting.map(Setting::id),
            has_orders: options.real,
            borrows: options.borrow,
        }
    }

    pub async fn run(&self, worker: &Rc<Worker>) -> Result<()> {
        let tessel = &worker.tessel;
        let own = queue_of(worker.configuration(), worker.number);
        let host = self.queues[usize::from(own.host)][0].0.parse::<Id>()?.variable().host;
        let cluster = tessel.cluster();
        let handle = |id: &String| {
            let id: Id = id.parse()?;
            let is_held = id.host() == host || !self.borrows;
            Ok(if is_held { binding::adopt(tessel, id) } else { binding::handle(cluster, id) })
        };
        let open = |all: &Vec<_>| all.iter().map(|ids| Queue::open(ids, handle)).collect();
        let bins = self.bins.iter().map(handle).collect::<Result<Vec<_>>>()?;
        let warehouse = Warehouse {
            bins: Bins::of(&bins)?.asking_first(self.ask_first),
            queues: self.queues.iter().map(open).collect::<Result<_>>()?,
            own,
            hand: tessel.on(host).var(None).await?,
            has_rush: self.workload.rush,
            has_orders: self.has_orders,
        };
        let setting = self.setting.as_ref().map(|id| Setting::open(tessel, id)).transpose()?;
        match self.bodies {
            BodySet::Deferred => {
                Dispatcher::run(worker, self.workload, Deferred(Classic(warehouse)), setting).await
            }
            BodySet::Classic => {
                Dispatcher::run(worker, self.workload, Classic(warehouse), setting).await
            }
        }
    }
}
