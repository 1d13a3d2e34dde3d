//! References between hosts, and what it costs to follow them.

use crate::*;

#[test]
fn referrers_are_listed() {
    needs(rules::ReferrersAreListed, 2, |world| plant(world, 0, 1, B).map(drop));
}

/// A backup has no lists, so in the restored cluster only host 2 knows that it refers to the variable.
#[test]
fn unlisted_asks_every_host() {
    needs(rules::UnlistedAsksEveryHost, 2, |world| {
        plant(world, 0, 1, B)?;
        let backup = world.back_up(|_| {}).expect("nothing spoils it");
        *world = World::restored(Hardware::plain(2, 3), 100, &backup);
        world.settle()?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// Counts the requests that collectors send from now on.
fn count_requests(world: &mut World, is_kind: fn(&reclaim::Request) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    world.hold(move |packet| {
        counter.set(counter.get() + usize::from(packet.collecting().is_some_and(is_kind)));
        false
    });
    count
}

#[test]
fn a_long_list_costs_no_round_trip_for_each_link_and_nothing_while_it_is_left_alone() -> Verdict {
    const LINKS: usize = 3000;
    let mut world = World::ready(2, 1, 0)?;
    make(&mut world, 0, 1)?;
    for link in 1..LINKS as u32 {
        world.complete(0, [Make(HostId(1 + link % 2))])?;
        world.complete(0, [Tie(0, 1), Discard(0)])?;
    }
    let examined = count_requests(&mut world, |it| matches!(it, reclaim::Request::Examine(..)));
    transact(&mut world, 0, [Pass(0, A), Discard(0)])?;
    world.run_for(2 * MINUTE);
    assert!(examined.replace(0) < LINKS / 10);
    world.run_for(PROMISED);
    assert_eq!(examined.get(), 0);
    transact(&mut world, 0, [Set(A)])?;
    world.run_for(MINUTE);
    assert!(examined.get() < LINKS / 10);
    let first = world.history().handles[0].var;
    assert_eq!(world.residence(first), Residence::Gone);
    Ok(())
}
