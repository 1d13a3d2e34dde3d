//! How the machines of a run find place 0.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel::Tessel;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use super::link::{receive, send};
use crate::options::Common;
use crate::testbed::Endpoint;

const DEFAULT_PORT: u16 = 7399;
/// How long machines wait for one another to start.
pub const GATHERING: Duration = Duration::from_secs(300);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const GREETING: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
pub struct Hello {
    pub place: usize,
    pub endpoints: Vec<Endpoint>,
}

/// Runs at place 0. Waits for every other place, and passes each to `admit` as it connects.
pub async fn gather(
    common: &Common,
    tessel: &Tessel,
    mut admit: impl FnMut(Hello, TcpStream),
) -> Result<()> {
    let meet = meeting_point(common, tessel).await?;
    let listener = listen(&meet).await.with_context(|| format!("listening for {meet}"))?;
    let places = 1..common.machines;
    let mut absent: BTreeSet<_> = places.clone().collect();
    let all = async {
        while !absent.is_empty() {
            let (mut stream, _) = listener.accept().await?;
            stream.set_nodelay(true)?;
            let Ok(Ok(hello @ Hello { place, .. })) = timeout(GREETING, receive(&mut stream)).await
            else {
                continue;
            };
            ensure!(places.contains(&place), "place {place} has a different --machines");
            ensure!(absent.remove(&place), "two machines have --place {place}");
            admit(hello, stream);
        }
        Ok(())
    };
    let Ok(gathered) = timeout(GATHERING, all).await else {
        bail!("places {:?} did not connect to {meet}", Vec::from_iter(absent));
    };
    gathered
}

/// Runs at every other place. Returns that place's endpoints, and its connection to place 0.
pub async fn join(common: &Common) -> Result<(Vec<Endpoint>, TcpStream)> {
    let endpoints = endpoints_at(&common.address).await?;
    let meet = meeting_point(common, &Tessel::connect(common.address.clone()).await?).await?;
    let dialled = timeout(GATHERING, dial(&meet)).await;
    let mut stream = dialled.with_context(|| format!("place 0 is not listening at {meet}"))?;
    stream.set_nodelay(true)?;
    send(&mut stream, &Hello { place: common.place, endpoints: endpoints.clone() }).await?;
    Ok((endpoints, stream))
}

/// The nodes at `addresses`, once their cluster has been founded.
pub async fn endpoints_at(addresses: &[String]) -> Result<Vec<Endpoint>> {
    let mut endpoints = Vec::new();
    let began = tokio::time::Instant::now();
    for address in addresses {
        let node = loop {
            match Tessel::connect(address.as_str()).await {
                Ok(tessel) => break tessel.node(),
                Err(_) if began.elapsed() < GATHERING => sleep(RETRY_AFTER).await,
                Err(error) => return Err(error.into()),
            }
        };
        endpoints.push(Endpoint { node, address: address.clone() });
    }
    Ok(endpoints)
}

async fn meeting_point(common: &Common, tessel: &Tessel) -> Result<String> {
    if let Some(meet) = &common.meet {
        return Ok(meet.clone());
    }
    let map = tessel.map().await?;
    let first = map.members.values().next().and_then(|member| member.address.rsplit_once(':'));
    let (host, _) = first.context("node 1 has no address, so give --meet")?;
    Ok(format!("{host}:{DEFAULT_PORT}"))
}

/// A name may resolve to a different interface here than on other machines. So for a name, this
/// listens on all interfaces.
async fn listen(meet: &str) -> Result<TcpListener> {
    let (host, port) = meet.rsplit_once(':').context("--meet must be HOST:PORT")?;
    let is_exact = host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    let host = if is_exact { host } else { "0.0.0.0" };
    Ok(TcpListener::bind(format!("{host}:{port}")).await?)
}

async fn dial(address: &str) -> TcpStream {
    loop {
        match TcpStream::connect(address).await {
            Ok(stream) => return stream,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}
