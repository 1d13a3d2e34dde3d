//! The workload, and its checker.
//!
//! Each write is a link in one chain: it has the next number, and a mark that no other write has.
//! The head variable holds the latest link, so any state says which history it belongs to.

use std::collections::BTreeMap;

use tessel_state::State;
use tessel_wire::log::Mutation;
use tessel_wire::{Content, Shape, Term, Timestamp, VarId};

use super::group::HOST;

const VARIABLES: u64 = 300;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub number: u64,
    pub mark: i64,
}

fn var(serial: u64) -> VarId {
    VarId { host: HOST, maker: 1, serial: serial as u32 }
}

impl Link {
    pub fn head_of(state: &State) -> Self {
        state.cell(var(VARIABLES).head()).map_or(Self::default(), |cell| match cell.content {
            Content::Count(mark) => Self { number: cell.version.0, mark },
            Content::Value(_) => unreachable!("every write is a count"),
        })
    }

    pub fn mutations(self) -> [Mutation; 2] {
        [var(self.number % VARIABLES), var(VARIABLES)].map(|var| {
            Mutation::Create(var, Shape::One(Content::Count(self.mark)), Timestamp(self.number))
        })
    }
}

#[derive(Default)]
pub struct History {
    /// The marks of the links that some replica took to be durable.
    marks: BTreeMap<u64, i64>,
    leaders: BTreeMap<Term, usize>,
}

impl History {
    pub fn len(&self) -> u64 {
        self.marks.last_key_value().map_or(0, |(&number, _)| number)
    }

    pub fn newest_term(&self) -> Term {
        self.leaders.last_key_value().map_or(Term(0), |(&term, _)| term)
    }

    pub fn is_durable(&mut self, link: Link) {
        assert_eq!(
            *self.marks.entry(link.number).or_insert(link.mark),
            link.mark,
            "a fork at {link:?}"
        );
    }

    pub fn serves(&mut self, member: usize, term: Term, head: Link) {
        assert_eq!(
            *self.leaders.entry(term).or_insert(member),
            member,
            "two leaders in term {term}"
        );
        assert!(term < self.newest_term() || head.number >= self.len(), "a settled write is lost");
    }

    /// `state` must be exactly what the links of the chain build, in order.
    pub fn ends_in(&self, state: &State, marks_written: &BTreeMap<i64, Link>) {
        let mut chain = vec![Link::head_of(state)];
        while let Some(&previous) = chain.last().and_then(|link| marks_written.get(&link.mark)) {
            chain.push(previous);
        }
        chain.reverse();
        for (&number, &mark) in &self.marks {
            assert_eq!(chain.get(number as usize), Some(&Link { number, mark }), "a write is lost");
        }
        let mut expected = State::founding(HOST);
        chain[1..]
            .iter()
            .flat_map(|link| link.mutations())
            .for_each(|mutation| expected.apply(mutation));
        assert!(*state == expected, "the state is not what its history builds");
    }
}
