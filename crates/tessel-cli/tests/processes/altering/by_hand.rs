//! An operator who edits records with `tessel set` and `tessel unset`, and watches `tessel top`, amid all the rest.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use fastrand::Rng;
use serde_json::{Value, json};

use super::model::{CALLS, Lot, Model, WRITERS};
use crate::rig::{Process, command, eventually};

/// The name of the writers' calls.
pub const WRITER: &str = "<write>\n\"lots\"";

pub struct Clerk {
    pub addresses: String,
    pub dice: Rng,
    /// When the first writer had yet to begin.
    pub began: Instant,
}

impl Clerk {
    /// Returns the records that it has left. No one else has its keys.
    pub fn run(mut self, is_over: &AtomicBool) -> Model {
        let (mut model, mut has_seen_writers) = (Model::new(), false);
        while !is_over.load(Relaxed) {
            (0..4).for_each(|_| self.edit(&mut model));
            has_seen_writers |= self.watch();
        }
        assert!(has_seen_writers);
        model
    }

    fn edit(&mut self, model: &mut Model) {
        let key = (self.dice.u32(..4), WRITERS + 1);
        let (old, mut new) = (json!(model.get(&key)), json!(Lot::draw(&mut self.dice)));
        let mut path = format!("lots[{}]", json!(key));
        let (mut from, mut to) = (old.clone(), new.clone());
        let choice = if old.is_null() { 0 } else { self.dice.usize(..6) };
        // `count` is a counter, and `held` becomes one.
        if let Some(&field) = choice.checked_sub(2).map(|it| &["bin", "day", "count", "held"][it]) {
            (from, to, new) = (old[field].clone(), json!(self.dice.u8(..3)), old.clone());
            (path, new[field]) = (format!("{path}[{field}]"), to.clone());
        }
        let (from, to) = (from.to_string(), to.to_string());
        let args = if choice == 1 { vec!["unset", &path] } else { vec!["set", &path, &to] };
        if !old.is_null() {
            assert_eq!(self.ask(&["get", &path]).unwrap()["value"].to_string(), from);
            let why = self.ask(&[&args[..], &["--if", "77"]].concat()).unwrap_err();
            assert!(why.contains("nothing was changed"), "{why}");
        }
        let condition =
            if !old.is_null() && self.dice.bool() { vec!["--if", &from] } else { vec![] };
        self.ask(&[args, condition].concat()).unwrap();
        match choice {
            1 => model.remove(&key),
            _ => model.insert(key, serde_json::from_value(new).unwrap()),
        };
    }

    /// Checks that the figures could be true. Returns whether the writers are among them.
    fn watch(&self) -> bool {
        let top = self.ask(&["top"]).unwrap();
        let calls = top["calls"].as_array().unwrap();
        for call in calls {
            let of = |field: &str| call[field].as_f64().unwrap();
            let phases = call["mean_ms"].as_object().unwrap().values();
            let (mean_ms, longest_ms) = (phases.flat_map(Value::as_f64).sum(), of("longest_ms"));
            assert!([of("p50_ms"), of("p99_ms"), longest_ms].is_sorted(), "{call}");
            assert!((0.0..=longest_ms + 0.001).contains(&mean_ms), "{call}");
            assert!(of("failures") <= of("calls"), "{call}");
            if call["name"] == WRITER {
                assert!(of("calls") <= CALLS.load(Relaxed) as f64, "{call}");
                assert!(longest_ms <= self.began.elapsed().as_secs_f64() * 1e3, "{call}");
            }
        }
        calls.iter().any(|it| it["name"] == WRITER)
    }

    /// Runs a command until no outage stops it.
    fn ask(&self, args: &[&str]) -> Result<Value, String> {
        let args = [args, &["--json", "--timeout", "50", "--address", &self.addresses]].concat();
        eventually("the command gets through", || {
            let output = Process::start(&mut command(&args)).output();
            let errors = String::from_utf8(output.stderr).unwrap();
            match output.status.success() {
                true => Some(Ok(serde_json::from_slice(&output.stdout).unwrap())),
                false => (!errors.contains(" be reached")).then_some(Err(errors)),
            }
        })
    }
}
