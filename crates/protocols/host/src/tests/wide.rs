//! Wide requests share the event loop.

use super::*;

const KEYS: u64 = 50_000;
const ARRAY: VarId = BAG.var;

fn bench_with_array() -> Bench {
    let (mut b, fill) = (Bench::new(), Content::Value(Value::default()));
    b.speculative.mutation(Mutation::Create(ARRAY, Shape::Array { len: KEYS, fill }, Timestamp(1)));
    b
}

fn read_all(b: &mut Bench, n: u64) {
    let ask = |index| Ask { key: ARRAY.at(index), want: Want::Exact, lock: Lock::Shared };
    let read = Query::Read { asks: (0..KEYS).map(ask).collect(), at: Timestamp::NEVER };
    b.send(n, Request::Query(priority(n), read.into()));
}

#[test]
fn wide_reads_that_waited_for_one_key_are_answered_in_turns_of_their_own() {
    let mut b = bench_with_array();
    b.ask(1, ARRAY.at(0), Want::Exact, Lock::Exclusive);
    (2..5).for_each(|n| read_all(&mut b, n));
    b.send(0, Request::Leave(priority(1)));
    let mut turns = Vec::new();
    for turn in 0..100 {
        b.wait_ms(1);
        turns.extend((2..5).filter(|&n| b.reply(n).is_some()).map(|_| turn));
        b.out.clear();
    }
    assert!(turns.len() == 3 && turns.is_sorted_by(|a, b| a < b), "{turns:?}");
    assert!(turns[0] > 10, "the locks were not taken in slices");
}

#[test]
fn many_locks_are_released_over_several_turns_unless_they_are_taken_again() {
    let (mut b, [kept, freed]) = (bench_with_array(), [1, 2].map(|it| ARRAY.at(KEYS - it)));
    read_all(&mut b, 2);
    b.wait_ms(10);
    b.ask(3, freed, Want::Exact, Lock::Exclusive);
    b.ask(4, kept, Want::Exact, Lock::Exclusive);
    b.send(0, Request::Leave(priority(2)));
    b.ask(2, kept, Want::Exact, Lock::Shared);
    assert!(b.reply(3).is_none());
    b.wait_ms(10);
    assert!(b.reply(3).is_some() && b.reply(4).is_none());
    b.send(0, Request::Leave(priority(2)));
    assert!(b.reply(4).is_some());
}
