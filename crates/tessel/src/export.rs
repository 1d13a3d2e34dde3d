//! References as text, to pass through something that is not Tessel.
//!
//! An export is a small variable of its own, a *voucher*, that refers to the exported one and that
//! its host keeps for the stated time. Importing reads it like any other. The text names the
//! voucher and repeats a secret that is in it, so no other text can lead to any variable.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::link::random;
use crate::{AnyHandle, Error, Handle, Id, Kind, Result, TVar, Tessel};

pub(crate) const PREFIX: &str = "export:";

#[derive(Serialize, Deserialize)]
struct Voucher {
    secret: u64,
    /// When the export expires, in milliseconds since 1970.
    expires: u64,
    handle: AnyHandle,
}

impl Tessel {
    /// Writes a reference as text, and keeps its variable for `life` even if nothing else holds it.
    ///
    /// Any process can [`import`](Self::import) the text, any number of times, until its own clock
    /// or the variable's host says that the time is up.
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let hour = std::time::Duration::from_secs(3600);
    /// let text = tessel.export(&tessel.var(7).await?, hour).await?;
    ///
    /// let order: tessel::TVar<u32> = tessel.import(&text).await?;
    /// assert_eq!(tessel.atomically(async |tx| order.read(tx).await).await?, 7);
    /// # Ok(()) }
    /// ```
    pub async fn export(&self, handle: &impl Handle, life: Duration) -> Result<String> {
        let (secret, handle) = (random(), handle.any().clone());
        let expires = wall_ms().saturating_add(life.as_millis().try_into().unwrap_or(u64::MAX));
        let voucher = self.on(handle.host()).var(Voucher { secret, expires, handle }).await?;
        let var = voucher.id().var;
        self.link().worker.export(var, life).await.map_err(Error::from_core)?;
        Ok(format!("{PREFIX}{var}:{secret:016x}"))
    }

    /// The handle that was [exported](Self::export) as `text`. Fails with [`Error::NotFound`] if
    /// the text has expired, or was never an export of this cluster.
    pub async fn import<H: Handle>(&self, text: &str) -> Result<H> {
        let not_found = || Error::NotFound(text.into());
        let (id, secret) = parse(text).ok_or_else(not_found)?;
        let voucher: TVar<Voucher> = AnyHandle::unheld(self.cluster(), id).cast()?;
        match self.atomically(async |tx| voucher.read(tx).await).await {
            Ok(it) if it.secret == secret && wall_ms() <= it.expires => {
                let is_kept = self.link().worker.confirm_import(id.var).await;
                if is_kept.map_err(Error::from_core)? { it.handle.cast() } else { Err(not_found()) }
            }
            Ok(_) | Err(Error::Missing(_) | Error::Mislabelled(_) | Error::WrongType { .. }) => {
                Err(not_found())
            }
            Err(Error::Unreachable(host)) if !self.map().await?.hosts.contains_key(&host) => {
                Err(not_found())
            }
            Err(error) => Err(error),
        }
    }
}

fn parse(text: &str) -> Option<(Id, u64)> {
    let (var, secret) = text.strip_prefix(PREFIX)?.split_once(':')?;
    Some((format!("{}:{var}", Kind::Var).parse().ok()?, u64::from_str_radix(secret, 16).ok()?))
}

fn wall_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
