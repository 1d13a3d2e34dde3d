//! Which records were read without some of their fields. Rust, Go and Java all keep that here.
//!
//! A record is known by its *kind*, which is any name for its type that the language chooses, and by
//! a *fingerprint* of such a name and the bytes that it would be stored as.

use std::collections::{BTreeMap, HashMap};
use std::mem;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use twox_hash::XxHash64;

use crate::{ClusterId, Result, Tx};

/// The process remembers at least this many of the latest records, and at most twice as many.
const RECORDS: usize = 100_000;

static PROCESS: LazyLock<Mutex<OfProcess>> = LazyLock::new(Mutex::default);

/// The objection to storing each record, by its [fingerprint](Tx::fingerprint).
#[derive(Default)]
struct OfProcess {
    newer: HashMap<u64, Arc<str>>,
    older: HashMap<u64, Arc<str>>,
    /// Most records have the same objection as the one before, and share its text.
    latest: Arc<str>,
}

#[derive(Default)]
pub(crate) struct OfAttempt {
    /// Set once the program has said that unknown fields may be dropped.
    pub(crate) may_drop: bool,
    /// The objection to storing any record of each kind.
    kinds: BTreeMap<String, Arc<str>>,
}

pub(crate) fn digest(record: &[u8]) -> u64 {
    XxHash64::oneshot(0, record)
}

pub(crate) fn fingerprint(cluster: ClusterId, name: &str, digest: u64) -> u64 {
    XxHash64::oneshot(digest ^ cluster.0, name.as_bytes())
}

/// Tells later attempts whether there is an objection to storing a record.
pub(crate) fn note(fingerprint: u64, objection: Option<&str>) {
    let mut process = PROCESS.lock();
    if let Some(objection) = objection {
        process.insert(fingerprint, objection);
    } else {
        process.newer.remove(&fingerprint);
        process.older.remove(&fingerprint);
    }
}

impl OfProcess {
    fn insert(&mut self, fingerprint: u64, objection: &str) -> Arc<str> {
        if *self.latest != *objection {
            self.latest = objection.into();
        }
        if self.newer.len() == RECORDS {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(fingerprint, self.latest.clone());
        self.latest.clone()
    }

    fn get(&self, fingerprint: u64) -> Option<Arc<str>> {
        self.newer.get(&fingerprint).or_else(|| self.older.get(&fingerprint)).cloned()
    }
}

impl Tx {
    /// Notes that a record was read without some field. `objection` names the field and the remedy.
    pub(crate) fn remember_loss(&self, kind: &str, fingerprint: u64, objection: &str) {
        let objection = PROCESS.lock().insert(fingerprint, objection);
        self.notes.lock().unknown.memory.kinds.insert(kind.into(), objection);
    }

    /// Notes that a record was read with all its fields, so that it can be written back.
    pub(crate) fn forget_loss(&self, fingerprint: u64) {
        note(fingerprint, None);
    }

    /// Fails the attempt if this record, which it is to store, may be one that has lost a field.
    pub(crate) fn check_record(&self, kind: &str, fingerprint: u64) -> Result<()> {
        let in_attempt = match &self.notes.lock().unknown.memory {
            OfAttempt { may_drop: true, .. } => return Ok(()),
            OfAttempt { kinds, .. } => kinds.get(kind).cloned(),
        };
        let objection = in_attempt.map(|it| it.to_string()).or_else(|| {
            let objection = PROCESS.lock().get(fingerprint)?;
            Some(format!("an earlier attempt read this record, or an equal one, so {objection}"))
        });
        objection.map_or(Ok(()), |why| Err(self.refuse(why)))
    }

    pub(crate) fn fingerprint(&self, name: &str, digest: u64) -> u64 {
        fingerprint(self.welcome.cluster, name, digest)
    }
}

#[test]
fn the_latest_records_are_remembered_in_bounded_room() {
    let (mut memory, count) = (OfProcess::default(), 5 * RECORDS as u64 + 1);
    (0..count).for_each(|record| drop(memory.insert(record, "why")));
    assert!((count - RECORDS as u64..count).all(|record| memory.get(record).is_some()));
    assert!(memory.newer.len() + memory.older.len() <= 2 * RECORDS);
}
