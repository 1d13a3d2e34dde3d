//! The id of a commit in doubt, which has all that any process needs to learn the commit's outcome and results.
//!
//! A host logs the results of the deferred operations that it runs. Of those that the worker ran itself it logs only
//! the references, so the id carries them. As text they follow a `+`, in hexadecimal, with a checksum.

use std::fmt;
use std::str::FromStr;

use tessel_wire::deferred::Returned;
use tessel_wire::frame;
use tessel_worker::InDoubt;
use twox_hash::XxHash64;

use crate::{Error, Result};

/// Names a commit whose outcome its caller did not wait for.
///
/// It can be printed, kept, parsed again, and resolved by any process in the cluster. It may hold the items of
/// [deferred takes](crate::Later), and is then twice as long as those. Errors and `Debug` leave them out.
#[derive(Clone, PartialEq, Eq)]
pub struct DoubtId {
    pub(crate) commit: InDoubt,
    /// The text after the `+`. Only a request for the results needs it to be whole.
    carried: Option<Box<str>>,
}

impl DoubtId {
    /// `results` are those that no host can give.
    pub(crate) fn new(commit: InDoubt, results: &[Returned]) -> Self {
        let carried = (!results.is_empty()).then(|| {
            let mut bytes = frame::encode(results);
            bytes.extend(checksum(&commit, &bytes));
            hex::encode(bytes).into()
        });
        Self { commit, carried }
    }

    /// The results that it carries.
    pub(crate) fn results(&self) -> Result<Vec<Returned>> {
        let Some(text) = &self.carried else { return Ok(Vec::new()) };
        let bytes = hex::decode(&**text).unwrap_or_default();
        let whole = bytes.split_last_chunk().filter(|it| *it.1 == checksum(&self.commit, it.0));
        whole.and_then(|it| frame::decode(it.0).ok()).ok_or_else(|| {
            let why =
                "has lost the results that followed its `+`; `resolve` still gives its outcome";
            Error::Invalid(format!("the id {self:?} {why}"))
        })
    }
}

fn checksum(commit: &InDoubt, results: &[u8]) -> [u8; 8] {
    XxHash64::oneshot(commit.id.seal, results).to_be_bytes()
}

impl fmt::Debug for DoubtId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", self.commit, if self.carried.is_some() { "+" } else { "" })
    }
}

impl fmt::Display for DoubtId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self:?}{}", self.carried.as_deref().unwrap_or_default())
    }
}

impl FromStr for DoubtId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (commit, carried) = text.split_once('+').unzip();
        let commit = commit.unwrap_or(text).parse().map_err(Error::from_core)?;
        Ok(Self { commit, carried: carried.map(Box::from) })
    }
}
