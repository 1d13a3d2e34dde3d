//! Loading the jobs that some requests will use into the processor's cache, all at once.

use std::hint::black_box;

use smallvec::SmallVec;
use tessel_wire::jobs::JobKey;

use super::Jobs;
use crate::table::prefetch_tries;

/// Each key is an index in a work queue. A head stands for a claim, which takes the next group's first job.
pub fn prefetch(keys: &[(&Jobs, u64)]) {
    for keys in keys.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
        let (jobs, indexes) = (keys[0].0, keys.iter().map(|it| it.1));
        let within = |range| indexes.clone().filter(move |&it| JobKey::of(it) == range);
        prefetch_tries(within(JobKey::Lease).map(|it| jobs.leases.place_of(it)));
        let claims = indexes.clone().filter(|&it| it == 0).zip(&jobs.order.turns);
        let records: SmallVec<[u64; 64]> = (claims.map(|(_, turn)| turn.first.index))
            .chain(within(JobKey::Generated))
            .chain(within(JobKey::Lease).filter_map(|it| jobs.leased(it)))
            .collect();
        prefetch_tries(records.iter().map(|&it| jobs.generated.place_of(it)));
        let cells: SmallVec<[_; 64]> =
            records.iter().filter_map(|&it| jobs.generated.get(it)).collect();
        // A record's length is stored with its bytes, and these loads do not wait for each other.
        black_box(cells.iter().map(|cell| cell.content.weight()).sum::<usize>());
    }
}
