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

fn answer_weight(answer: &Answer) -> usize {
    if let Answer::Feed(reply) = answer {
        return reply.weight();
    }
    let Answer::Read { seen, .. } = answer else { return 0 };
    seen.iter().map(Seen::weight).sum()
}

/// About how many bytes of values a message has that could be read again.
pub fn weight(message: &ToWorker) -> usize {
    match &message.response {
        Response::Answers(all) | Response::Rerun(_, all) => all.iter().map(answer_weight).sum(),
        Response::Snapshot(reply) => reply.weight(),
        _ => 0,
    }
}

/// What to tell a worker in place of a heavy message, so that it asks for the values later.
pub fn spare(message: &ToWorker) -> Option<ToWorker> {
    let response = match message.response {
        Response::Rerun(reason, _) => Response::Rerun(reason, Vec::new()),
        _ => Response::Later,
    };
    (weight(message) >= HEAVY_BYTES).then_some(ToWorker { response, ..*message })
}
