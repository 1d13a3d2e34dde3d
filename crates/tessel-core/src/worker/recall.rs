//! Reading what this session has only just written, without asking.
//!
//! A commit on one host shows what it wrote to have been there at its timestamp. That is as good an answer
//! as a host's, with a span of one timestamp, and whatever ends the attempt checks it like any other.
//!
//! It can be out of date, which costs a rerun. So it is used only for a key that others have been
//! leaving alone, and only for less time than another's commit would take.

use std::time::Duration;

use tessel_wire::{Found, Key, Seen, Timestamp, Value, Want};

use super::view::{Sighting, View};
use crate::Time;

const FRESH: Duration = Duration::from_micros(250);
/// How many times in a row a key must have been read back unchanged.
const TRUSTED: u32 = 3;
/// How many keys are remembered, and how large a value.
pub const NOTES: usize = 4;
const VALUE_BYTES: usize = 1024;

struct Note {
    key: Key,
    value: Value,
    timestamp: Timestamp,
    written: Time,
    unchanged: u32,
}

#[derive(Default)]
pub struct Recall(Vec<Note>);

impl Recall {
    /// A commit on one host has set `key`. A reference would have to be confirmed to be held.
    pub fn wrote(&mut self, key: Key, value: &Value, timestamp: Timestamp, now: Time) {
        if value.weight() > VALUE_BYTES || !value.refs().is_empty() {
            return;
        }
        let new = Note { key, value: value.clone(), timestamp, written: now, unchanged: 0 };
        if let Some(old) = self.0.iter_mut().find(|note| note.key == key) {
            *old = Note { unchanged: old.unchanged, ..new };
        } else if self.0.len() < NOTES {
            self.0.push(new);
        } else if let Some(old) = self.0.iter_mut().min_by_key(|it| (it.unchanged, it.written)) {
            *old = new;
        }
    }

    /// An attempt has ended, having seen this.
    pub fn compare(&mut self, view: &View) {
        for note in &mut self.0 {
            match view.known(note.key).map(|known| known.version == note.timestamp) {
                Some(true) => note.unchanged = TRUSTED.min(note.unchanged + 1),
                Some(false) => note.unchanged = 0,
                None => {}
            }
        }
    }

    pub fn read(&self, key: Key, now: Time) -> Option<Sighting> {
        let is_good = |note: &&Note| note.unchanged == TRUSTED && now - note.written < FRESH;
        let Note { value, timestamp, .. } =
            self.0.iter().find(|it| it.key == key).filter(is_good)?;
        let found = Found::Value(value.clone());
        let seen = Seen { found, version: *timestamp, since: *timestamp, durable: true };
        Some(Sighting { key, want: Want::Exact, seen, until: *timestamp, term: None, round: 0 })
    }
}
