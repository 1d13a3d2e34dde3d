//! The ready jobs of one group, as a sorted list in chunks that clones share.
//!
//! Jobs nearly always leave from the front, and join behind the others of their priority. A chunk is split
//! where jobs are joining it, so both happen at the ends of chunks. That touches a few lines of the
//! processor's cache, where a B-tree of ten thousand jobs touches over a dozen.

use std::collections::VecDeque;

use tessel_wire::jobs::Rank;
use triomphe::Arc;

/// A write to a shared chunk copies all of it, and the list of chunks too.
const CHUNK_JOBS: usize = if cfg!(test) { 8 } else { 512 };

/// A job, and its limit.
type Entry = (Rank, u32);

#[derive(Clone, Debug)]
struct Chunk {
    /// A copy of the first of `jobs`, of which there is at least one.
    first: Entry,
    /// The lowest limit among `jobs`.
    least: u32,
    jobs: Arc<VecDeque<Entry>>,
}

fn least_limit(jobs: &VecDeque<Entry>) -> u32 {
    jobs.iter().fold(u32::MAX, |least, job| least.min(job.1))
}

impl Chunk {
    fn new(jobs: VecDeque<Entry>) -> Self {
        Self { first: jobs[0], least: least_limit(&jobs), jobs: jobs.into() }
    }

    /// How many of its jobs are before `rank`.
    fn place_of(&self, rank: Rank) -> usize {
        if rank <= self.first.0 {
            0
        } else if self.jobs.back().is_some_and(|last| last.0 < rank) {
            self.jobs.len()
        } else {
            self.jobs.partition_point(|it| it.0 < rank)
        }
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct Ready {
    chunks: Arc<VecDeque<Chunk>>,
    len: usize,
}

impl Ready {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn first(&self) -> Option<Entry> {
        self.chunks.front().map(|chunk| chunk.first)
    }

    /// How many could be claimed in a row while `out` others are out. Each goes by its own limit.
    pub fn claimable(&self, out: u64) -> u64 {
        let mut all_out = out;
        for chunk in self.chunks.iter() {
            let is_held_back = |(job, out): (&Entry, u64)| u64::from(job.1) <= out;
            if all_out + chunk.jobs.len() as u64 > chunk.least.into()
                && let Some(place) = chunk.jobs.iter().zip(all_out..).position(is_held_back)
            {
                return all_out + place as u64 - out;
            }
            all_out += chunk.jobs.len() as u64;
        }
        all_out - out
    }

    /// The jobs from `rank` on, in order.
    pub fn iter_from(&self, rank: Rank) -> impl Iterator<Item = Entry> {
        let chunks = self.chunks.range(self.chunk_for(rank)..);
        chunks.flat_map(move |chunk| chunk.jobs.range(chunk.place_of(rank)..)).copied()
    }

    /// How many jobs are ahead of the one with this rank, if that is here.
    pub fn position(&self, rank: Rank) -> Option<usize> {
        let at = self.chunk_for(rank);
        let chunk = self.chunks.get(at)?;
        let place = chunk.place_of(rank);
        let before = self.chunks.range(..at).map(|chunk| chunk.jobs.len());
        (chunk.jobs.get(place)?.0 == rank).then(|| place + before.sum::<usize>())
    }

    /// The last chunk that starts at or before `rank`, or else the first.
    fn chunk_for(&self, rank: Rank) -> usize {
        match self.chunks.get(1) {
            Some(second) if second.first.0 <= rank => {
                self.chunks.partition_point(|chunk| chunk.first.0 <= rank) - 1
            }
            _ => 0,
        }
    }

    /// Adds a job that is not there.
    pub fn insert(&mut self, new: Entry) {
        self.len += 1;
        let (at, chunks) = (self.chunk_for(new.0), Arc::make_mut(&mut self.chunks));
        let Some(chunk) = chunks.get_mut(at) else {
            return chunks.push_back(Chunk::new([new].into()));
        };
        let (place, jobs) = (chunk.place_of(new.0), Arc::make_mut(&mut chunk.jobs));
        if jobs.len() < CHUNK_JOBS {
            jobs.insert(place, new);
            (chunk.first, chunk.least) = (chunk.first.min(new), chunk.least.min(new.1));
            return;
        }
        let mut rest = jobs.split_off(place.max(CHUNK_JOBS / 2));
        if rest.is_empty() {
            rest.push_back(new)
        } else {
            jobs.insert(place, new)
        }
        (chunk.first, chunk.least) = (jobs[0], least_limit(jobs));
        // Otherwise jobs that come in descending order would each get a chunk of their own.
        if chunks.get(at + 1).is_some_and(|next| next.jobs.len() < CHUNK_JOBS / 2) {
            rest.extend(chunks.remove(at + 1).iter().flat_map(|next| next.jobs.iter()));
        }
        chunks.insert(at + 1, Chunk::new(rest));
    }

    /// Removes a job that is there.
    pub fn remove(&mut self, rank: Rank) {
        self.len -= 1;
        let (at, chunks) = (self.chunk_for(rank), Arc::make_mut(&mut self.chunks));
        let chunk = &mut chunks[at];
        let (place, jobs) = (chunk.place_of(rank), Arc::make_mut(&mut chunk.jobs));
        let (_, limit) =
            jobs.remove(place).filter(|it| it.0 == rank).expect("the order follows the records");
        if limit == chunk.least && jobs.iter().all(|job| job.1 != limit) {
            chunk.least = least_limit(jobs);
        }
        if jobs.len() < jobs.capacity() / 8 {
            jobs.shrink_to(2 * jobs.len());
        }
        match jobs.front() {
            Some(&first) => chunk.first = first,
            None => _ = chunks.remove(at),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn job(priority: i32, index: u64) -> Entry {
        (Rank { priority: Reverse(priority), index, ..Rank::default() }, index as u32)
    }

    proptest! {
        #[test]
        fn it_agrees_with_a_sorted_set_and_its_clones_keep_what_they_had(
            steps in prop::collection::vec((0..3_i32, 0..40_u64), 0..600),
        ) {
            let (mut ready, mut model, mut clones) = (Ready::default(), BTreeSet::new(), Vec::new());
            for job in steps.into_iter().map(|(priority, index)| job(priority, index)) {
                if model.remove(&job) {
                    ready.remove(job.0);
                } else {
                    model.insert(job);
                    ready.insert(job);
                }
                clones.push((ready.clone(), model.clone(), job));
            }
            for (ready, model, job) in clones {
                prop_assert_eq!((ready.len(), ready.first()), (model.len(), model.first().copied()));
                let out = job.0.index / 8;
                let fit = model.iter().zip(out..).take_while(|(job, out)| *out < job.1.into());
                prop_assert_eq!(ready.claimable(out), fit.count() as u64);
                prop_assert_eq!(ready.position(job.0), model.iter().position(|it| *it == job));
                prop_assert!(ready.iter_from(job.0).eq(model.range(job..).copied()));
            }
        }
    }

    #[test]
    fn jobs_that_descend_behind_a_full_chunk_share_chunks() {
        let mut ready = Ready::default();
        let indexes = (0..CHUNK_JOBS as u64).chain((100..1000).rev());
        indexes.for_each(|index| ready.insert(job(0, index)));
        assert!(ready.chunks.len() <= 3 * ready.len() / CHUNK_JOBS);
    }
}
