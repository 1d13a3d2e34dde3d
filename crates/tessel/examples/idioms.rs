//! Times the idioms of ordinary programs one by one, so that any which is far slower than the rest shows.
//!
//! Usage: `idioms all|IDIOM,... CONNECTIONS TASKS_EACH SECONDS ADDRESS...`, with an address for each node.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel::{
    Attempt, Result, TBag, TChan, TCounter, TMVar, TQueue, TSem, TSpreadMap, TVar, TWorkQueue,
    Tessel, Tx,
};

const IDIOMS: &str = "own,setting,name,map,skewed,handles,timers,leases,stages,sequence,audit,\
                      gauge,backpressure,sem,mvar,chan";
const MINUTE: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Shared {
    number: TVar<u64>,
    counts: TSpreadMap<String, u64>,
    orders: TSpreadMap<String, TVar<u64>>,
    reminders: TBag<u64>,
    jobs: TWorkQueue<TVar<u64>>,
    queues: [TQueue<u64>; 2],
    counter: TCounter,
    sem: TSem,
    mvar: TMVar<u64>,
    chan: TChan<u64>,
}

impl Shared {
    async fn create(tessel: &Tessel) -> Result<Self> {
        let elsewhere = tessel.on(tessel.hosts().await?[1]);
        Ok(Self {
            number: tessel.var(0).await?,
            counts: tessel.spread_map().await?,
            orders: tessel.spread_map().await?,
            reminders: tessel.bag().await?,
            jobs: tessel.work_queue(3).await?,
            queues: [tessel.queue().await?, elsewhere.queue().await?],
            counter: tessel.counter(0).await?,
            sem: tessel.sem(20).await?,
            mvar: tessel.mvar(Some(0)).await?,
            chan: tessel.broadcast_chan().await?,
        })
    }
}

struct Task<'a> {
    tessel: &'a Tessel,
    shared: &'a Shared,
    own: TVar<u64>,
    calls: Cell<u64>,
    attempts: Cell<u64>,
    slowest: Cell<Duration>,
}

impl Task<'_> {
    async fn call<T>(&self, body: impl AsyncFn(&Tx) -> Attempt<T>) -> Result<T> {
        let began = Instant::now();
        let result = self.tessel.atomically(async |tx| {
            self.attempts.update(|it| it + 1);
            body(tx).await
        });
        let result = result.await;
        self.calls.update(|it| it + 1);
        self.slowest.update(|it| it.max(began.elapsed()));
        result
    }

    /// Makes a call that runs `first`, and then counts itself in the task's own variable.
    async fn counted<T>(&self, first: impl AsyncFn(&Tx) -> Attempt<T>) -> Result<()> {
        let earlier = self.call(async |tx| {
            first(tx).await?;
            let earlier = self.own.read(tx).await?;
            self.own.write(tx, earlier + 1).map(|()| earlier)
        });
        assert_eq!(earlier.await? + 1, self.calls.get());
        Ok(())
    }

    async fn step(&self, idiom: &str) -> Result<()> {
        let Shared { number, counts, orders, reminders, jobs, queues, counter, sem, mvar, chan } =
            self.shared;
        let drawn = getrandom::u64().expect("the system has random numbers");
        let key = &format!("order/{drawn}");
        match idiom {
            "own" => self.counted(async |_| Ok(())).await,
            "setting" => self.counted(async |tx| number.read(tx).await).await,
            "name" => self.counted(async |tx| tx.lookup::<TVar<Shared>>("idioms").await).await,
            "audit" => self.counted(async |tx| queues[0].push(tx, drawn).await).await,
            "chan" => self.counted(async |tx| chan.write(tx, drawn).await).await,
            "gauge" if drawn.is_multiple_of(20) => {
                self.counted(async |tx| counter.get(tx).await).await
            }
            "gauge" => self.counted(async |tx| counter.add(tx, 1)).await,
            "map" | "skewed" => {
                let bits = if idiom == "map" { 20 } else { (drawn >> 32) % 21 };
                let key = &format!("sku/{}", drawn % (1 << bits));
                let bump = async |tx: &Tx| {
                    let count = counts.get(tx, key).await?.unwrap_or(0);
                    counts.insert(tx, key, count + 1).await.map(drop)
                };
                self.call(bump).await
            }
            "handles" => {
                self.call(async |tx| orders.insert(tx, key, tx.var(drawn)?).await).await?;
                let close = async |tx: &Tx| {
                    let order = orders.wait_for(tx, key).await?;
                    orders.remove(tx, key).await?;
                    order.read(tx).await
                };
                self.call(close).await.map(|found| assert_eq!(found, drawn))
            }
            "timers" => {
                let timer = self.call(async |tx| reminders.put_later(tx, drawn, MINUTE)).await?;
                self.call(async |tx| timer.cancel(tx).await)
                    .await
                    .map(|was_armed| assert!(was_armed))
            }
            "leases" => {
                self.call(async |tx| jobs.put(tx, tx.var(0)?)).await?;
                let claim = self.call(async |tx| jobs.claim(tx, MINUTE).await).await?;
                let order = claim.job.map_err(|it| it.0)?;
                let finish = async |tx: &Tx| {
                    claim.lease.finish(tx).await?;
                    let picks = order.read(tx).await?;
                    order.write(tx, picks + 1).map(|()| picks)
                };
                self.call(finish).await.map(|picks| assert_eq!(picks, 0))
            }
            "stages" => {
                self.call(async |tx| queues[0].push(tx, drawn).await).await?;
                self.call(async |tx| queues[1].push(tx, queues[0].pop(tx).await?).await).await?;
                self.call(async |tx| queues[1].pop(tx).await).await.map(drop)
            }
            "sequence" => {
                let file = async |tx: &Tx| {
                    let next = number.read(tx).await?;
                    number.write(tx, next + 1)?;
                    counts.insert(tx, format!("order/{next}"), drawn).await
                };
                self.call(file).await.map(|old| assert_eq!(old, None))
            }
            "backpressure" => {
                let push = async |tx: &Tx| {
                    tx.check(queues[0].len(tx).await? < 1000)?;
                    queues[0].push(tx, drawn).await
                };
                self.call(push).await?;
                self.call(async |tx| queues[0].pop(tx).await).await.map(drop)
            }
            "sem" => {
                self.call(async |tx| sem.wait(tx, 1).await).await?;
                self.call(async |tx| sem.signal(tx, 1)).await
            }
            "mvar" => {
                let turns = self.call(async |tx| mvar.take(tx).await).await?;
                self.call(async |tx| mvar.put(tx, turns + 1).await).await
            }
            _ => Err(tessel::Error::Invalid(format!("the idioms are {IDIOMS}"))),
        }
    }
}

/// Runs the tasks of one connection. Gives each one's calls, attempts and slowest call.
#[tokio::main(flavor = "current_thread")]
async fn run(
    address: &str,
    idiom: &str,
    tasks: usize,
    span: Duration,
) -> Result<Vec<(u64, u64, Duration)>> {
    let (tessel, began) = (&Tessel::connect(address).await?, Instant::now());
    let root: TVar<Shared> = tessel.lookup("idioms").await?;
    let shared = &tessel.atomically(async |tx| root.read(tx).await).await?;
    let task = async |_| {
        let (calls, attempts, slowest) = Default::default();
        let task = Task { tessel, shared, own: tessel.var(0).await?, calls, attempts, slowest };
        while began.elapsed() < span {
            task.step(idiom).await?;
        }
        Ok((task.calls.get(), task.attempts.get(), task.slowest.get()))
    };
    try_join_all((0..tasks).map(task)).await
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [idioms, connections, each, seconds, first, ..] = &arguments[..] else {
        return Err("usage: idioms all|IDIOM,... CONNECTIONS TASKS_EACH SECONDS ADDRESS...".into());
    };
    let (each, span) = (each.parse()?, Duration::try_from_secs_f64(seconds.parse()?)?);
    let addresses = arguments[4..].iter().cycle().take(connections.parse()?);
    let tessel = Tessel::connect(first.clone()).await?;
    for idiom in if idioms == "all" { IDIOMS } else { idioms }.split(',') {
        tessel.replace("idioms", &tessel.var(Shared::create(&tessel).await?).await?).await?;
        let began = Instant::now();
        let tasks = std::thread::scope(|scope| {
            let threads =
                addresses.clone().map(|it| scope.spawn(move || run(it, idiom, each, span)));
            let ended =
                Vec::from_iter(threads).into_iter().map(|it| it.join().expect("a check failed"));
            ended.collect::<Result<Vec<_>>>()
        })?
        .concat();
        let (calls, attempts) = tasks.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let slowest = tasks.iter().map(|it| it.2).max().unwrap_or_default().as_millis();
        let (rate, each) =
            (calls as f64 / began.elapsed().as_secs_f64(), attempts as f64 / calls as f64);
        println!(
            "{idiom:>12} {rate:>7.0} calls/s, {each:>5.2} attempts each, slowest {slowest} ms"
        );
    }
    Ok(())
}
