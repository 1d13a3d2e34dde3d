//! Formats: what lets one release read another's folders, and talk to its nodes and clients.
//!
//! One [`Format`] covers everything that is sent or stored. A later format only adds to an earlier
//! one, so each build has one set of decoders, and nothing is translated on the way in or out:
//!
//! - A released type never changes, except that an enum may gain variants at its end.
//! - A node sends a new variant to another node, or logs it, only once [`Formats::in_use`] is at
//!   least the format that added the variant.
//! - Each side of a connection begins with a *preamble*, which names the newest format that it
//!   knows. A node and a worker send each other a new variant only if the receiver's preamble names
//!   a format that has it.
//! - A file is laid out as its own header says, and a node writes files in [`Formats::required`].
//!
//! The design follows CockroachDB's "cluster version". `CONTRIBUTING.md` says how to change a
//! format.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of all that Tessel sends and stores. It is named after the release that introduced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u16);

impl Format {
    pub const V0_2: Self = Self::of_release(0, 2);
    pub const V0_3: Self = Self::of_release(0, 3);
    pub const V0_4: Self = Self::of_release(0, 4);
    pub const V0_5: Self = Self::of_release(0, 5);
    pub const V0_6: Self = Self::of_release(0, 6);

    /// The oldest format of the clusters that this build runs in, and of the clients that it
    /// serves.
    pub const OLDEST: Self = Self::V0_5;
    /// The newest format that this build knows.
    #[cfg(not(next_format))]
    pub const NEWEST: Self = Self::V0_6;
    #[cfg(next_format)]
    pub const NEWEST: Self = crate::next::FORMAT;

    /// The format of release `major.minor`. One is added to `major` because the builds before
    /// release 0.2 used the numbers under 256.
    pub const fn of_release(major: u8, minor: u8) -> Self {
        Self(u16::from_be_bytes([major + 1, minor]))
    }

    /// Whether this build can run in a cluster that has this format.
    pub fn check(self) -> Result<(), Unsupported> {
        self.check_within(Self::OLDEST, Self::NEWEST)
    }

    fn check_within(self, oldest: Self, newest: Self) -> Result<(), Unsupported> {
        if self > newest {
            Err(Unsupported::TooNew(self))
        } else if self < Self::V0_2 {
            Err(Unsupported::Unreleased(self))
        } else if self < oldest {
            Err(Unsupported::TooOld(self))
        } else {
            Ok(())
        }
    }
}

impl Default for Format {
    fn default() -> Self {
        Self::NEWEST
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0.to_be_bytes() {
            [0, version] => write!(f, "0.1 (version {version})"),
            [major, minor] => write!(f, "{}.{minor}", major - 1),
        }
    }
}

/// How far a cluster has been upgraded. The two fields differ only while an upgrade is being
/// finalised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats {
    /// The format that nodes may send each other and log. It rises only once every node has saved a
    /// map whose `required` is as high. An older build therefore refuses such a folder, and never
    /// mistakes a newer record in it for damage.
    pub in_use: Format,
    /// A build that does not know this format may not be a node.
    pub required: Format,
}

impl Formats {
    /// Whether this build may be a node of the cluster, or change its map.
    pub fn check(self) -> Result<(), Unsupported> {
        self.required.check().and(self.in_use.check())
    }
}

impl From<Format> for Formats {
    fn from(format: Format) -> Self {
        Self { in_use: format, required: format }
    }
}

/// Why this build cannot use a cluster or a file. Each message completes a sentence that the caller
/// begins, such as "the folder is in".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    #[error(
        "format {0}, and this build knows none after {newest}; run release {0} or later",
        newest = Format::NEWEST
    )]
    TooNew(Format),
    #[error(
        "format {0}, and this build needs {oldest} or later; upgrade one release at a time: run \
         release {next} on every node, and then its `tessel upgrade finalise`",
        oldest = Format::OLDEST,
        next = Format(.0.0 + 1)
    )]
    TooOld(Format),
    #[error(
        "format {0}, from before the first release; run `tessel backup` with the build that wrote \
         it, and `tessel restore` with this one"
    )]
    Unreleased(Format),
}

#[test]
fn a_build_runs_only_in_its_own_format_and_the_one_before() {
    let [two, three, four, one_zero] =
        [(0, 2), (0, 3), (0, 4), (1, 0)].map(|(major, minor)| Format::of_release(major, minor));
    let check = |format: Format| format.check_within(three, four);
    assert_eq!((check(three), check(four)), (Ok(()), Ok(())));
    assert_eq!(check(two), Err(Unsupported::TooOld(two)));
    assert_eq!(check(one_zero), Err(Unsupported::TooNew(one_zero)));
    assert_eq!(check(Format(8)), Err(Unsupported::Unreleased(Format(8))));
}
