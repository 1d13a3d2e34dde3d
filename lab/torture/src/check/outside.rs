//! Strict serializability (P2), as judged by checkers that were written elsewhere.

use std::io;
use std::path::Path;
use std::process::Command;

use adya::history::{self, Interner, Mop, OpType, ReadValue, Scalar};
use adya::{History, Opts, Valid, Workload};

use super::history::{Entry, Op};
use crate::findings::{Findings, Promise};
use crate::record::Fate;

/// Looks for cycles among the calls' dependencies, real time included.
pub fn adya(entries: &[Entry], findings: &mut Findings) {
    let (mut names, mut ops) = (Interner::default(), Vec::new());
    for entry in entries {
        let ending = match entry.outcome {
            Fate::Ok => OpType::Ok,
            Fate::Fail => OpType::Fail,
            Fate::Unknown => OpType::Info,
        };
        for (kind, time) in [(OpType::Invoke, entry.start_ns), (ending, entry.end_ns)] {
            let value = entry.ops.iter().map(|op| translate(op, kind, &mut names)).collect();
            let (process, time) = (Some(entry.process as i64), Some(time.cast_signed()));
            ops.push(history::Op { index: 0, kind, process, value, time });
        }
    }
    ops.sort_by_key(|op| op.time);
    ops.iter_mut().zip(0..).for_each(|(op, index)| op.index = index);
    let report =
        adya::check(&History::from_ops(ops, names), Workload::ListAppend, &Opts::default());
    if report.valid == Valid::True {
        return;
    }
    let promise = if report.valid == Valid::False { Promise::P2 } else { Promise::Run };
    for (kind, found) in report.anomalies {
        let example = found.first().map_or("", |anomaly| &anomaly.explanation);
        findings.broke(promise, format!("adya found {kind} {} times: {example}", found.len()));
    }
}

fn translate(op: &Op, kind: OpType, names: &mut Interner) -> Mop {
    let mut name = |number: i64| names.intern(Scalar::Int(number));
    match op {
        Op::Append(key, element) => {
            Mop::Append { key: name(key.cast_signed()), value: name(*element) }
        }
        Op::Read(key, Some(list)) if kind == OpType::Ok => Mop::Read {
            key: name(key.cast_signed()),
            value: ReadValue::List(list.iter().map(|&element| name(element)).collect()),
        },
        Op::Read(key, _) => Mop::Read { key: name(key.cast_signed()), value: ReadValue::Nil },
    }
}

/// Has the program in `lab/checkers/porcupine` search for an order that explains a history file.
pub fn porcupine(program: &Path, history: &Path, findings: &mut Findings) -> io::Result<()> {
    let output = Command::new(program).arg(history).output()?;
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    match output.status.code() {
        Some(0) => {}
        Some(1) => findings.broke(Promise::P2, format!("Porcupine: {}", said.trim())),
        _ => findings.broke(Promise::Run, format!("Porcupine gave no verdict: {}", said.trim())),
    }
    Ok(())
}
