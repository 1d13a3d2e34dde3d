//! Checks other replicas' messages, and reads the configurations in entries.
//!
//! Raft panics on input that no honest peer sends, so all of it is checked here first.

use std::sync::LazyLock;

use tessel_wire::frame;
use tessel_wire::log::{Configuration, Entry, Mutation, Point};
use tessel_wire::replica::Body;
use tessel_wire::{NodeId, Term};

/// No honest term or index gets this far, so refusing larger ones rules out overflow.
pub fn is_sane(number: u64) -> bool {
    number < 1 << 62
}

pub fn is_well_formed(term: Term, body: &Body) -> bool {
    // Raft takes term 0 to mean "no such entry" in a log, and "from myself" in a message.
    let is_real = |point: Point| {
        (Term(1)..=term).contains(&point.term) && point.index > 0 && is_sane(point.index)
    };
    let fits = match body {
        Body::Append { after, entries, .. } => {
            let follow = |last: Point, &Entry { point, .. }: &Entry| {
                (point.index == last.index + 1 && point.term >= last.term).then_some(point)
            };
            is_real(*after)
                && entries.iter().try_fold(*after, follow).is_some_and(is_real)
                && entries.iter().all(|entry| {
                    configuration(entry).is_none_or(|it| it.at == entry.point && is_sound(&it))
                })
        }
        Body::Mismatch { index, hint } => is_sane(*index) && is_sane(hint.index),
        Body::RequestVote { end, .. } => is_real(*end),
        Body::Chunk(chunk) => is_real(chunk.point),
        _ => true,
    };
    term > Term(0) && is_sane(term.0) && fits
}

/// The configuration that `entry` holds, if any. Only the first bytes of other entries are looked at.
pub fn configuration(entry: &Entry) -> Option<Configuration> {
    // How the encoding of such an entry begins: the number of mutations, and the kind of the first.
    static OPENING: LazyLock<Vec<u8>> = LazyLock::new(|| {
        frame::encode(&vec![Mutation::Configuration(Box::default())])[..2].to_vec()
    });
    frame::decode(entry.data.strip_prefix(&OPENING[..])?).ok()
}

pub fn is_sound(configuration: &Configuration) -> bool {
    !configuration.voters.is_empty()
        && !configuration.names(NodeId(0))
        && !configuration.learners.iter().any(|learner| configuration.voters.contains(learner))
}
