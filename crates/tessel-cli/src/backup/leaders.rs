//! A backup's connections: one for each host, to the node that leads it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, iter};

use anyhow::{Context, Result, anyhow, bail};
use tessel_hosted::cut::{self, Leaders, Spoilt};
use tessel_launch::{Line, Probe, Survey, in_plain_words, newest_map};
use tessel_store::archive::Part;
use tessel_wire::backup::{Order, Report};
use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, ClusterId, Format, HostId, Priority, Query, Term, Timestamp};

/// A consistent snapshot of a cluster. The nodes keep it for as long as this value lives.
pub struct Cut {
    pub cluster: ClusterId,
    /// The format that the cluster was using once the images had been taken.
    pub format: Format,
    /// How long commits were paused, from the first order until the last host resumed.
    pub held: Duration,
    /// Its place in the feed.
    pub stamp: Timestamp,
    lines: BTreeMap<HostId, Line>,
}

impl Cut {
    pub fn take(survey: &Survey, timeout: Duration) -> Result<Self> {
        let (map, mut lines) = (&survey.map, BTreeMap::new());
        for &host in map.hosts.keys().filter(|&&host| host != HostId::DIRECTORY) {
            let node = survey.leader(host).with_context(|| format!("host {host} is not served"))?;
            let address = &map.members[&node].address;
            let line = Probe { address, cluster: map.cluster, node, timeout }.open();
            lines.insert(host, line.map_err(lost(host))?);
        }
        let mut cut = Self {
            cluster: map.cluster,
            format: map.formats.in_use,
            held: Duration::ZERO,
            stamp: Timestamp::NEVER,
            lines,
        };
        cut.stamp = cut::stamped_cut(&cut.hosts(), &mut cut)?;

        // The images may refer to variables of a host that joined after the survey.
        let directory = survey.replicas(HostId::DIRECTORY);
        let addresses: Vec<_> = directory.map(|(it, _)| map.members[&it].address.clone()).collect();
        let newest = newest_map(&addresses, timeout).context("the directory does not answer")?;
        match newest.hosts.keys().find(|host| !map.hosts.contains_key(host)) {
            Some(&host) => Err(Spoilt::Joined(host).into()),
            None => Ok(Self { format: newest.formats.in_use, ..cut }),
        }
    }

    pub fn hosts(&self) -> Vec<HostId> {
        self.lines.keys().copied().collect()
    }

    /// Reads the images out, a part from each host at a time.
    pub fn parts(&mut self) -> impl Iterator<Item = Result<Part>> {
        let mut ready = Vec::new();
        iter::from_fn(move || {
            while ready.is_empty() && !self.lines.is_empty() {
                match self.next_parts() {
                    Ok(parts) => ready = parts,
                    Err(error) => return Some(Err(error)),
                }
            }
            ready.pop().map(Ok)
        })
    }

    fn next_parts(&mut self) -> Result<Vec<Part>> {
        let (hosts, mut parts) = (self.hosts(), Vec::new());
        let reports = self.order(hosts.iter().map(|&host| (host, Order::Next)).collect())?;
        for (host, report) in hosts.into_iter().zip(reports) {
            match report {
                Report::Mutations(mutations) if mutations.is_empty() => {
                    drop(self.lines.remove(&host))
                }
                Report::Mutations(mutations) => parts.push((host, mutations)),
                _ => bail!(
                    "the replica of host {host} that was being read has moved, or its node ran short of memory"
                ),
            }
        }
        Ok(parts)
    }

    fn line(&mut self, host: HostId) -> &mut Line {
        self.lines.get_mut(&host).expect("every host has a line")
    }
}

impl Leaders for Cut {
    type Error = anyhow::Error;

    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>> {
        let holds = matches!(
            orders.first(),
            Some((_, Order::Hold | Order::HoldAndTell | Order::Release | Order::ReleaseAbove(_)))
        );
        let (started, mut hosts) = (Instant::now(), Vec::new());
        for (host, order) in orders {
            self.line(host).send(Request::Backup(host, order)).map_err(lost(host))?;
            hosts.push(host);
        }
        let report = |host| match self.line(host).response().map_err(lost(host))? {
            Response::Backup(report) => Ok(report),
            other => Err(anyhow!("the leader of host {host} answered {other:?}")),
        };
        let reports = hosts.into_iter().map(report).collect();
        self.held += if holds { started.elapsed() } else { Duration::ZERO };
        reports
    }

    fn confirm(&mut self, host: HostId) -> Result<Term> {
        let queries = vec![(host, Query::Confirm { conditions: Vec::new(), at: Timestamp::NEVER })];
        let request = Request::Query { priority: Priority::default(), attempt: 1, queries };
        match self.line(host).ask(request).map_err(lost(host))? {
            Response::Answers(answers) if let [Answer::Holds { term, .. }] = answers[..] => {
                Ok(term)
            }
            _ => Err(Spoilt::Lapsed(host).into()),
        }
    }
}

fn lost(host: HostId) -> impl Fn(io::Error) -> anyhow::Error {
    move |why| match why.kind() {
        io::ErrorKind::PermissionDenied => why.into(),
        _ => anyhow!("the leader of host {host} gave no answer: {}", in_plain_words(why)),
    }
}

/// Whether this process is not allowed to take a backup, so that trying again is useless.
pub fn is_forbidden(why: &anyhow::Error) -> bool {
    why.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::PermissionDenied)
}
