//! Ends the continuous backups of release 0.3 as an upgrade is finalised.
//!
//! Such a backup marks its files with format 0.3, so that release would restore changes that it cannot
//! read. Every node's map requires a format before any change can need it. So a node checks its map as
//! it sends each answer, and not as the request comes. Other consumers of release 0.3 are still served.

use std::ops::Range;

use tessel_wire::feed::Want;
use tessel_wire::worker::{Request, Response, ToWorker};
use tessel_wire::{Answer, Format, Query};

const COMPLAINT: &str = "the upgrade is being finalised, and this release cannot back up what \
    follows; run `tessel backup --follow` on the same folder with the new `tessel`";
/// A backup names its consumer after the microseconds since 1970, in hexadecimal. These are the years from 2014 to
/// 2041. A program's own name that ends in a decimal date or time is outside them.
const STARTS_US: Range<u64> = 5 << 48..8 << 48;

/// Whether a request from a worker of this format shows it to be such a backup.
pub fn is_sender_of(request: &Request, format: Format) -> bool {
    let Request::Query { queries, .. } = request else { return false };
    format < Format::V0_4 && queries.iter().any(|(_, query)| is_read_by_backup(query))
}

fn is_read_by_backup(query: &Query) -> bool {
    let Query::Feed(request) = query else { return false };
    let Want::Read { name, vars: None, .. } = &request.want else { return false };
    let start_us = name.strip_prefix("backup-").and_then(|it| u64::from_str_radix(it, 16).ok());
    start_us.is_some_and(|it| STARTS_US.contains(&it))
}

/// What to tell such a backup in place of a message, if the cluster has the format `required`.
pub fn refusal(message: &ToWorker, required: Format) -> Option<ToWorker> {
    let Response::Answers(answers) = &message.response else { return None };
    (required >= Format::V0_4 && answers.iter().any(|it| matches!(it, Answer::Feed(_))))
        .then(|| ToWorker { response: Response::Invalid(COMPLAINT.into()), ..*message })
}
