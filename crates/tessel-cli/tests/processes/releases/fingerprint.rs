//! What two releases must agree on if they are to run in one cluster.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessel_base::Time;
use tessel_base::pieces::Pieces;
use tessel_store::Folder;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{Format, HostId, Secret, Timestamp, TxId, frame, limits};

use super::schema::Schema;
use super::{Release, folder_of};

const C_HEADER: &str = include_str!("../../../../tessel-ffi/include/tessel.h");

#[derive(Serialize, Deserialize)]
pub struct Fingerprint {
    pub format: Format,
    /// Results that no type describes, and that every node must compute alike.
    computed: BTreeMap<String, String>,
    /// The lines of the C header, less its comments.
    abi: Vec<String>,
    #[serde(flatten)]
    schema: Schema,
}

impl Fingerprint {
    /// This build's. The digests in it are of the snapshots that `release` has stored.
    pub fn take(release: &Release) -> Self {
        let is_code = |line: &&str| !["//", "/*", " *"].iter().any(|mark| line.starts_with(mark));
        let abi = C_HEADER.lines().filter(is_code).filter(|line| !line.is_empty());
        let mut computed = ids_and_frames();
        computed.extend(digests(release));
        let (abi, schema) = (abi.map(String::from).collect(), Schema::of_this_build());
        Self { format: Format::NEWEST, computed, abi, schema }
    }

    /// How this build breaks with `release`, whose fingerprint this is.
    pub fn violations(&self, release: &Release) -> Vec<String> {
        let now = Self::take(release);
        let changes = now.schema.changes_since(&self.schema);
        let mut violations = Vec::from_iter(changes.broken);
        if now.format <= self.format {
            violations.extend(changes.added.iter().map(|variant| format!("{variant} is new")));
        }
        if self.format >= Format::OLDEST {
            let changed =
                self.computed.iter().filter(|(name, it)| now.computed.get(*name) != Some(it));
            violations.extend(changed.map(|(name, _)| format!("{name} has changed")));
        }
        if now.abi_version() == self.abi_version() {
            let gone = self.abi.iter().filter(|line| !now.abi.contains(line));
            violations.extend(gone.map(|line| format!("the C ABI has lost `{line}`")));
        }
        violations
    }

    fn abi_version(&self) -> &str {
        self.abi.iter().find_map(|line| line.strip_prefix("#define TESSEL_ABI_VERSION")).unwrap()
    }
}

fn ids_and_frames() -> BTreeMap<String, String> {
    let id = TxId::new(Timestamp(1), Secret(2).session(), [HostId(3), HostId(4)]);
    let (mut pieces, mut frames) = (Pieces::default(), Vec::new());
    for message in [PeerMessage::Epoch(5), PeerMessage::Recover(id, vec![HostId(6); 5000])] {
        pieces.send(&message, &mut frames).unwrap();
    }
    pieces.poll(usize::MAX, Time(0), &mut frames);
    let sizes = [limits::VALUE_BYTES, limits::TRANSACTION_BYTES, limits::FRAME_BYTES];
    BTreeMap::from([
        ("a commit's id".into(), hex::encode(frame::encode(&id))),
        ("the framing between nodes".into(), hex::encode(&frames[..48])),
        ("a limit on sizes".into(), format!("{sizes:?}")),
    ])
}

/// Replicas compare digests, so one whose build hashed a state differently would be found
/// divergent.
fn digests(release: &Release) -> Vec<(String, String)> {
    let dir = release.unpack_folders();
    let opened = Folder::open(&folder_of(dir.path(), 0)).and_then(|folder| folder.start(drop));
    let stored = opened.into_iter().flat_map(|(_, stored)| stored);
    let states = stored.filter_map(|(host, replica)| Some((host, replica.snapshot?.state)));
    let digests = states.map(|(host, state)| {
        (format!("the digest of host {host}'s snapshot"), format!("{:x}", state.into_digest().0))
    });
    digests.collect()
}
