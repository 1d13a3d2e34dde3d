//! Small transactions on the storm's host that do not touch the storm's variable.

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tessel::Tessel;

use crate::arrivals::open_loop;
use crate::clock::{Micros, SECOND, now};
use crate::harness::Latency;
use crate::testbed::Host;

const RATE: f64 = 500.0;
/// There are enough variables that two calls seldom use the same one.
const VARIABLES: u64 = 4096;

/// Times them for `seconds`, on a thread and a connection that the storm's workers do not share.
pub async fn time(host: Host, seconds: u32) -> Result<Latency> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        done.send(runtime().map(|runtime| runtime.block_on(offer(&host, seconds))))
    });
    result.await??
}

async fn offer(host: &Host, seconds: u32) -> Result<Latency> {
    let tessel = Tessel::connect(host.home.address.as_str()).await?;
    let variables = tessel.on(host.id).array(VARIABLES, 0_u64).await?;
    let latency = std::cell::RefCell::new(Latency::default());
    let call = async |due: Micros| {
        let variable = variables.at(due as u64 % VARIABLES)?;
        tessel.atomically(async |tx| variable.modify(tx, |n| n + 1).await).await?;
        latency.borrow_mut().record(now() - due);
        Ok(())
    };
    let span = now()..now() + Micros::from(seconds) * SECOND;
    open_loop(span, RATE, 1, SmallRng::seed_from_u64(0), call).await?;
    Ok(latency.take())
}
