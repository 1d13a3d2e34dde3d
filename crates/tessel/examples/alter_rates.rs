//! Times an alteration of a large ordered map, and what it does to the writers.
//!
//! Run it as `alter_rates ADDRESS RECORDS WRITES_A_SECOND`. Each write replaces a record, and changes its new index.
//! With `copy` at the end, the alteration also makes a field a counter, and so copies the records. With `seconds`, each
//! second of it has a line.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessel::{Alteration, Range, Result, Schema, TOrderedMap, Tessel};
use tokio::time::{Instant, sleep, sleep_until};

const CONNECTIONS: u64 = 4;
const TASKS: u64 = 64;
/// For how long the writers are timed before the alteration, and after it.
const CALM: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Order {
    customer: u64,
    state: String,
    total: u64,
}

type Orders = TOrderedMap<u64, Order>;
/// When each write was due, and how long after that it returned.
type Times = Mutex<Vec<(Instant, Duration)>>;

fn order(records: u64) -> Order {
    Order {
        customer: fastrand::u64(..records / 10),
        state: "open".into(),
        total: fastrand::u64(..100_000),
    }
}

/// Writes at a steady rate, and times each write from when it was due. A tenth of them go to a thousandth of the keys.
async fn write(t: Tessel, records: u64, gap: Duration, times: Arc<Times>) -> Result<()> {
    let orders: Orders = t.lookup("alter_rates").await?;
    let mut due = Instant::now() + gap.mul_f64(fastrand::f64());
    loop {
        sleep_until(due).await;
        let key = fastrand::u64(..if fastrand::u8(..10) == 0 { records / 1000 } else { records });
        let orders = orders.clone();
        t.atomically(async move |tx| orders.insert(tx, key, order(records)).await).await?;
        times.lock().push((due, due.elapsed()));
        due += gap;
    }
}

fn report(when: &str, span: std::ops::Range<Instant>, times: &Times) {
    let mut times =
        Vec::from_iter(times.lock().iter().filter(|it| span.contains(&it.0)).map(|it| it.1));
    times.sort();
    let [p50, p99, most] = [500, 990, 1000].map(|nth| times[(times.len() - 1) * nth / 1000]);
    println!("{when}: {} writes, p50 {p50:.1?}, p99 {p99:.1?}, slowest {most:.1?}", times.len());
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [address, records, rate, more @ ..] = &args[..] else {
        return Err("give an address, records and a rate".into());
    };
    let (t, records, rate) =
        (Tessel::connect(address).await?, records.parse()?, rate.parse::<f64>()?);
    if t.lookup::<Orders>("alter_rates").await.is_err() {
        let orders: Orders = t.spread_ordered_map(&Schema::new()).await?;
        t.load(&orders, (0..records).map(|key| (key, order(records))), drop).await?;
        t.register("alter_rates", &orders).await?;
    }
    let (orders, times): (Orders, Arc<Mutex<_>>) = (t.lookup("alter_rates").await?, Arc::default());
    let gap = Duration::from_secs_f64((CONNECTIONS * TASKS) as f64 / rate);
    let mut writers = Vec::new();
    for _ in 0..CONNECTIONS {
        let t = Tessel::connect(address).await?;
        writers.extend(
            (0..TASKS).map(|_| tokio::spawn(write(t.clone(), records, gap, times.clone()))),
        );
    }
    sleep(Duration::from_secs(2) + CALM).await;
    let (began, mut steps) = (Instant::now(), Vec::new());
    let has = |word| more.iter().any(|it| it == word);
    let alteration = Alteration::new().add_index("customer", &["customer"]);
    let alteration = if has("copy") { alteration.counter("total") } else { alteration };
    t.alter(&orders, &alteration, |it| steps.push((Instant::now(), it))).await?;
    let ended = Instant::now();
    sleep(CALM).await;
    assert!(writers.iter().all(|it| !it.is_finished()), "a writer has failed");
    writers.iter().for_each(|it| it.abort());
    report("before", began - CALM..began, &times);
    report(&format!("during {:.1?}", ended - began), began..ended, &times);
    report("after", ended..ended + CALM, &times);
    for nth in (0..=(ended - began).as_secs()).filter(|_| has("seconds")) {
        let [from, to] = [nth, nth + 1].map(|it| began + Duration::from_secs(it));
        let now = steps.iter().rfind(|it| it.0 < to).map(|it| it.1).unwrap_or_default();
        report(&format!("second {nth}, {:?} at {}", now.step, now.records), from..to, &times);
    }
    let count = t.snapshot(async |tx| {
        let (mut next, mut count, mut last) = (Some(Range::by("customer")), 0, None);
        while let Some(range) = next {
            let (page, end) = orders.range_page(tx, range.clone()).await?;
            for (key, order) in page {
                assert!(last.replace((order.customer, key)) < last, "the index is out of order");
                count += 1;
            }
            next = end.map(|it| range.resume(it));
        }
        Ok(count)
    });
    assert_eq!(count.await?, records);
    t.alter(&orders, &Alteration::new().drop_index("customer"), drop).await?;
    Ok(())
}
