//! The commits that [freeze](Freeze) some variables, and then delete them.

use tessel_wire::{Freeze, HostId, Value, VarId};

use crate::{Error, Stop, Tx};

/// One freeze, from its beginning to the deletion of its variables.
pub struct Freezer {
    /// What is frozen and deleted.
    pub vars: Vec<VarId>,
    /// The hosts of what takes their place. These learn from the last commit how long their answers have been true.
    pub new_hosts: Vec<HostId>,
    /// No other freeze has the same.
    pub token: u64,
    /// A handle on the whole, if the variables are to leave [forwards](tessel_wire::forward).
    pub forward: Option<Value>,
}

/// One commit of a freeze.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// From now on, calls that would use the variables wait.
    Freeze,
    /// It commits only once every host has the freeze, and has decided the commits from before it.
    Renew,
    /// It waits as a renewal does, and deletes the variables.
    Delete,
}

impl Freezer {
    /// Writes each host's record. If the freeze is not this one's to write, it writes none, and says why.
    pub async fn write(&self, tx: &Tx, stage: Stage) -> Result<Result<(), Error>, Stop> {
        let new = self.new_hosts.iter().copied().filter(|_| stage == Stage::Delete);
        let mut keys =
            Vec::from_iter(self.vars.iter().map(|it| it.host).chain(new).map(Freeze::key));
        keys.sort();
        keys.dedup();
        let mut records = Vec::new();
        for (&key, stored) in keys.iter().zip(tx.read_many(&keys).await?) {
            let mut record = Freeze::stored_in(&stored).unwrap_or_default();
            if let Err(why) = self.advance(&mut record, key.host(), stage) {
                return Ok(Err(Error::Invalid(format!(
                    "{why}, so nothing was changed; try again"
                ))));
            }
            records.push((key, record.to_value()));
        }
        records.into_iter().try_for_each(|(key, record)| tx.write(key, record)).map(Ok)
    }

    fn advance(&self, record: &mut Freeze, host: HostId, stage: Stage) -> Result<(), &'static str> {
        let own = Vec::from_iter(self.vars.iter().copied().filter(|var| var.host == host));
        record.writes += 1;
        match stage {
            _ if own.is_empty() => {}
            Stage::Freeze if !record.frozen.is_empty() => {
                return Err("another collection is being spread or altered");
            }
            Stage::Freeze => {
                (record.frozen, record.token) = (own, self.token);
                record.forward = Some(self.forward.clone().unwrap_or_default());
            }
            _ if record.frozen != own || record.token != self.token => {
                return Err("a host did not hear from this process in time");
            }
            Stage::Renew => {}
            Stage::Delete => {
                record.deleted.drain(..record.deleted.len().saturating_sub(Freeze::DELETIONS_KEPT));
                record.deleted.append(&mut record.frozen);
                record.forward = None;
            }
        }
        Ok(())
    }
}
