//! Positions in the feed, and how they are written as text.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessel_wire::{ClusterId, Timestamp, feed as wire};

use super::Loss;
use crate::{Error, Result};

/// A place in one cluster's feed. It can be printed and parsed again, and the texts sort as the
/// positions do.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position {
    cluster: ClusterId,
    at: wire::Position,
}

impl Position {
    #[doc(hidden)]
    pub fn new(cluster: ClusterId, at: wire::Position) -> Self {
        Self { cluster, at }
    }

    /// The position as the hosts of `cluster` know it.
    #[doc(hidden)]
    pub fn within(self, cluster: ClusterId) -> Result<wire::Position> {
        if self.cluster != cluster {
            return Err(Error::FeedLost(Loss::OtherCluster(self.cluster)));
        }
        Ok(self.at)
    }

    fn parse(text: &str) -> Option<Self> {
        let numbers = text.split('-').map(|part| u64::from_str_radix(part, 16).ok());
        let [cluster, stamp, tie, place] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let at = wire::Position { stamp: Timestamp(stamp), tie, place: place.try_into().ok()? };
        // A text that has been cut short must not pass for an earlier position.
        Some(Self::new(ClusterId(cluster), at))
            .filter(|it| it.to_string() == text && at.stamp < Timestamp::LIMIT)
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let wire::Position { stamp, tie, place } = self.at;
        write!(f, "{}-{:016x}-{tie:016x}-{place:08x}", self.cluster, stamp.0)
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Position {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::parse(text)
            .ok_or_else(|| Error::Invalid(format!("{text:?} is not a position in a feed")))
    }
}

impl TryFrom<String> for Position {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.to_string()
    }
}
