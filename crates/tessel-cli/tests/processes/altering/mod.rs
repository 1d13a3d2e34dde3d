//! `tessel alter` against a [model], in generated mixes of writes, edits by hand, snapshots, the feed, backups and faults.
//! `TESSEL_SEED` repeats a run's choices, though not their timing.

mod by_hand;
mod model;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use fastrand::Rng;
use futures_util::future::join_all;
use tessel::{Alteration, Error, Progress, Range, Schema, Step, Tessel};
use tokio::sync::Notify;

use self::by_hand::{Clerk, WRITER};
use self::model::{
    INDEXES, Key, Lot, Lots, Model, WRITERS, Writer, audit, first_model, follow, insist,
};
use crate::rig::{Rig, Up, in_time, text};

const ROUNDS: usize = 20;
/// No writer has this key. It is inserted when all else is over.
const LAST: Key = (u32::MAX, WRITERS);

/// Alters the map, and harms the command and the nodes.
struct Operator {
    rig: Rig,
    dice: Rng,
    indexes: BTreeSet<&'static str>,
    /// A backup and a dump from the middle of an alteration.
    files: Vec<PathBuf>,
}

impl Operator {
    fn round(&mut self) {
        let (mut flags, mut after) = (Vec::new(), self.indexes.clone());
        for index in self.dice.clone().choose_multiple(INDEXES, self.dice.usize(1..3)) {
            flags.push(if after.insert(index) {
                format!("--add-index={index}={index}")
            } else if index != INDEXES[0] && self.dice.bool() && after.remove(index) {
                format!("--drop-index={index}")
            } else {
                format!("--rebuild-index={index}")
            });
        }
        if self.dice.bool() {
            let hosts = self.dice.clone().choose_multiple(["1", "2", "3"], self.dice.usize(1..4));
            let more = [
                format!("--hosts={}", hosts.join(",")),
                "--spread".into(),
                "--counter=held".into(),
                format!("--partition-by={}", self.dice.u8(1..3)),
            ];
            flags.truncate(self.dice.usize(..2) * flags.len());
            after = if flags.is_empty() { self.indexes.clone() } else { after };
            flags.push(self.dice.choice(more).unwrap());
        }
        let args =
            Vec::from_iter(["alter", "lots"].into_iter().chain(flags.iter().map(|it| &it[..])));
        let (command, harm) = (self.rig.tessel(&args), self.dice.u32(..8));
        eprintln!("{flags:?}, with harm {harm}");
        thread::sleep(Duration::from_millis(self.dice.u64(..400)));
        let (before, node) = (self.indexes.clone(), self.dice.usize(..3));
        match harm {
            0 => {
                self.rig.node_mut(node).kill();
                command.ok();
                self.rig.start_stopped().unwrap();
                self.rig.settle();
            }
            1 => {
                self.rig.node(node).pause();
                thread::sleep(Duration::from_millis(1500));
                self.rig.node(node).resume();
                command.ok();
            }
            2 => _ = (self.rig.tessel(&["alter", "lots", "--resume"]).ok(), command.ok()),
            3 => _ = (self.rig.tessel(&["alter", "lots", "--cancel"]).ok(), command.output()),
            4..7 => {
                drop(command);
                self.rig
                    .tessel(&["alter", "lots", if harm == 4 { "--cancel" } else { "--resume" }])
                    .ok();
            }
            _ => _ = command.ok(),
        }
        let shown = self.rig.tessel(&["get", "lots"]).json();
        self.indexes =
            INDEXES.into_iter().filter(|&it| shown["indexes"].get(it).is_some()).collect();
        assert!(
            self.indexes == after || ((3..7).contains(&harm) && self.indexes == before),
            "{shown}"
        );
    }

    /// Takes a backup and a dump of an alteration that has been published, and then finishes that.
    async fn take_copies(&mut self, t: &Tessel, lots: &Lots) {
        let (alteration, is_published) =
            (Alteration::new().rebuild_index(INDEXES[0]), Notify::new());
        let alteration =
            if self.dice.bool() { alteration.counter("held").partition_by(2) } else { alteration };
        let watch = |it: Progress| {
            if it.step == Step::Checking {
                is_published.notify_one()
            }
        };
        tokio::select! {
            biased;
            () = is_published.notified() => {}
            done = t.alter(lots, &alteration, watch) => panic!("{done:?}"),
        }
        self.files = ["backup", "dump"].map(|name| self.rig.dir.path().join(name)).into();
        self.rig.tessel(&["backup", text(&self.files[0])]).ok();
        fs::write(&self.files[1], self.rig.tessel(&["dump"]).ok()).unwrap();
        self.rig.tessel(&["alter", "lots", "--resume"]).ok();
    }
}

/// A restored map is exact, takes writes, and can have its alteration finished.
async fn check_restored(file: &Path, dice: Rng) {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::with_flags(dir.path(), 1, &["--restore", text(file)]);
    let t = Tessel::connect(up.addresses()).await.unwrap();
    let lots: Lots = t.lookup("lots").await.unwrap();
    let (model, _) = audit(&t, &lots).await.unwrap();
    let mut own = model.clone();
    own.retain(|key, _| key.1 == 1);
    let mut writer = Writer { t: t.clone(), lots: lots.clone(), number: 1, model: own, dice };
    for _ in 0..50 {
        writer.step().await;
    }
    t.alter(&lots, &Alteration::new().resume(), drop).await.unwrap();
    writer.model.extend(model.into_iter().filter(|(key, _)| key.1 != 1));
    assert!(audit(&t, &lots).await.unwrap().0 == writer.model);
}

#[tokio::test]
async fn a_map_agrees_with_its_model_while_it_is_altered_and_things_fail() {
    let seed = std::env::var("TESSEL_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
    eprintln!("TESSEL_SEED={seed}");
    let (mut dice, rig) = (Rng::with_seed(seed), Rig::new(3));
    let (t, first) = (Tessel::connect(rig.addresses()).await.unwrap(), first_model(&mut dice));
    let schema = Schema::new().index(INDEXES[0], &[INDEXES[0]]).counter("count");
    let lots: Lots = match dice.u32(..3) {
        0 => t.ordered_map(&schema).await,
        prefix_len => t.spread_ordered_map(&schema.partition_by(prefix_len as usize - 1)).await,
    }
    .unwrap();
    t.register("lots", &lots).await.unwrap();
    t.load(&lots, first.clone(), drop).await.unwrap();
    let feed = t.feed("audit", [lots.erase()]).await.unwrap();

    let (is_over, mut writers) = (Arc::new(AtomicBool::new(false)), Vec::new());
    let (addresses, told) = (rig.addresses().join(","), is_over.clone());
    let clerk = Clerk { addresses, dice: dice.fork(), began: Instant::now() };
    let editing = tokio::task::spawn_blocking(move || clerk.run(&told));
    for number in 0..WRITERS {
        let t = Tessel::connect(rig.addresses()).await.unwrap();
        let model = first.clone().into_iter().filter(|(key, _)| key.1 == number).collect();
        let (lots, t) = (t.lookup("lots").await.unwrap(), t.named(WRITER));
        writers.push(Writer { t, lots, number, model, dice: dice.fork() }.run(is_over.clone()));
    }
    let mut operator =
        Operator { rig, dice: dice.fork(), indexes: [INDEXES[0]].into(), files: Vec::new() };
    let stop = scopeguard::guard(is_over.clone(), |it| it.store(true, Relaxed));
    let own = (t.clone(), lots.clone());
    let operating = tokio::task::spawn_blocking(move || {
        let _stop = stop;
        (0..ROUNDS / 2).for_each(|_| operator.round());
        tokio::runtime::Handle::current().block_on(operator.take_copies(&own.0, &own.1));
        (0..ROUNDS / 2).for_each(|_| operator.round());
        operator
    });
    let auditing = async {
        while !is_over.load(Relaxed) {
            match audit(&t, &lots).await {
                Ok(_) | Err(Error::Snapshot(_) | Error::Unreachable(_) | Error::Disconnected) => {}
                Err(other) => panic!("{other}"),
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let last = Lot::draw(&mut dice);
    let working = async {
        let (mut models, (), operator) = tokio::join!(join_all(writers), auditing, operating);
        models.push(editing.await.unwrap());
        insist(&t, async |tx| lots.insert(tx, LAST, &last).await).await;
        (
            Model::from_iter(models.into_iter().flatten().chain([(LAST, last.clone())])),
            operator.unwrap(),
        )
    };
    let parked =
        insist(&t, async |tx| tx.check(lots.first(tx, Range::all().start(LAST)).await?.is_some()));
    let ((model, operator), followed, ()) =
        tokio::join!(working, follow(feed, first, LAST), parked);

    let (found, indexes) = in_time(audit(&t, &lots)).await.unwrap();
    assert!(found == model && followed == model);
    assert_eq!(BTreeSet::from_iter(indexes), operator.indexes);
    for file in &operator.files {
        check_restored(file, dice.fork()).await;
    }
}
