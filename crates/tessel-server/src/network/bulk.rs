//! Keeping large answers from piling up for a worker.
//!
//! A read is a few bytes, and its answer may be megabytes. A worker that is far behind in reading
//! its responses is sent a [short reply](spare) instead of a large answer, and asks again once it
//! has caught up.

use tessel_wire::worker::{Response, ToWorker};
use tessel_wire::{Answer, Seen};

/// A response over this size is heavy. All the smaller responses that a worker may be owed come to
/// a few tens of megabytes.
const HEAVY_BYTES: usize = 4 << 10;

fn weight(answer: &Answer) -> usize {
    if let Answer::Feed(reply) = answer {
        return reply.weight();
    }
    let Answer::Read { seen, .. } = answer else { return 0 };
    seen.iter().map(Seen::weight).sum()
}

/// What to tell a worker in place of a heavy message, so that it asks for the values later.
pub fn spare(message: &ToWorker) -> Option<ToWorker> {
    let (answers, response) = match &message.response {
        Response::Answers(answers) => (answers, Response::Later),
        Response::Rerun(reason, answers) => (answers, Response::Rerun(*reason, Vec::new())),
        Response::Snapshot(reply) if reply.weight() >= HEAVY_BYTES => {
            return Some(ToWorker { response: Response::Later, ..*message });
        }
        _ => return None,
    };
    let is_heavy = answers.iter().map(weight).sum::<usize>() >= HEAVY_BYTES;
    is_heavy.then_some(ToWorker { response, ..*message })
}
