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

/// The process lists at least this many of the latest records, and at most twice as many.
const RECORDS: usize = 100_000;
/// The size of the filter that has all earlier records: 32 MiB.
const FILTER_BITS: u64 = 1 << 28;
/// The objection to a record that only the filter has.
const LONG_AGO: &str = "this would drop stored fields that its type does not have; give the type a place for \
                        unknown fields, or drop them on purpose";

static PROCESS: LazyLock<Mutex<OfProcess>> = LazyLock::new(Mutex::default);

/// The objection to storing each record, by its [fingerprint](Tx::fingerprint).
#[derive(Default)]
struct OfProcess {
    /// `None` stands for a record that has since been read whole.
    newer: HashMap<u64, Option<Arc<str>>>,
    older: HashMap<u64, Option<Arc<str>>>,
    earliest: Filter,
    /// Most records have the same objection as the one before, and share its text.
    latest: Arc<str>,
}

/// A Bloom filter of fingerprints. It never misses one. With ten million in it, it has one other in 50,000 too.
#[derive(Default)]
struct Filter(Vec<u8>);

impl Filter {
    fn insert(&mut self, fingerprint: u64) {
        self.0.resize(FILTER_BITS as usize / 8, 0);
        Self::bits(fingerprint).for_each(|(byte, bit)| self.0[byte] |= bit);
    }

    fn contains(&self, fingerprint: u64) -> bool {
        !self.0.is_empty() && Self::bits(fingerprint).all(|(byte, bit)| self.0[byte] & bit != 0)
    }

    fn bits(fingerprint: u64) -> impl Iterator<Item = (usize, u8)> {
        let places = (0..8)
            .map(move |seed| XxHash64::oneshot(seed, &fingerprint.to_le_bytes()) % FILTER_BITS);
        places.map(|place| (place as usize / 8, 1 << (place % 8)))
    }
}

#[derive(Default)]
pub(crate) struct OfAttempt {
    /// Set once the program has said that unknown fields may be dropped.
    pub(crate) may_drop: bool,
    /// The objection to storing any record of each kind.
    kinds: BTreeMap<String, Arc<str>>,
}

impl OfAttempt {
    pub(super) fn note_kind(&mut self, kind: &str, objection: &str) {
        self.kinds.insert(kind.into(), objection.into());
    }
}

pub(crate) fn digest(record: &[u8]) -> u64 {
    XxHash64::oneshot(0, record)
}

pub(crate) fn fingerprint(cluster: ClusterId, name: &str, digest: u64) -> u64 {
    XxHash64::oneshot(digest ^ cluster.0, name.as_bytes())
}

/// Tells later attempts whether there is an objection to storing a record.
pub(crate) fn note(fingerprint: u64, objection: Option<&str>) {
    PROCESS.lock().note(fingerprint, objection);
}

impl OfProcess {
    fn note(&mut self, fingerprint: u64, objection: Option<&str>) {
        match objection {
            None if self.get(fingerprint).is_none() => return,
            Some(objection) if *self.latest != *objection => self.latest = objection.into(),
            _ => {}
        }
        if self.newer.len() == RECORDS {
            let oldest = mem::replace(&mut self.older, mem::take(&mut self.newer));
            let lossy = oldest.into_iter().filter(|(_, objection)| objection.is_some());
            lossy.for_each(|(fingerprint, _)| self.earliest.insert(fingerprint));
        }
        self.newer.insert(fingerprint, objection.map(|_| self.latest.clone()));
    }

    fn get(&self, fingerprint: u64) -> Option<Arc<str>> {
        let listed = self.newer.get(&fingerprint).or_else(|| self.older.get(&fingerprint));
        listed
            .cloned()
            .unwrap_or_else(|| self.earliest.contains(fingerprint).then(|| LONG_AGO.into()))
    }
}

impl Tx {
    /// Notes that a record was read without some field. `objection` names the field and the remedy.
    pub(crate) fn remember_loss(&self, kind: &str, fingerprint: u64, objection: &str) {
        note(fingerprint, Some(objection));
        self.notes.lock().unknown.memory.note_kind(kind, objection);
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
fn every_record_is_remembered_in_bounded_room() {
    let (mut memory, count) = (OfProcess::default(), 5 * RECORDS as u64 + 1);
    (0..count).for_each(|record| memory.note(record, Some("why")));
    assert!((0..count).all(|record| memory.get(record).is_some()));
    assert!((count..2 * count).all(|record| memory.get(record).is_none()));
    assert!(memory.newer.len() + memory.older.len() <= 2 * RECORDS);
    memory.note(0, None);
    assert!(memory.get(0).is_none());
}
