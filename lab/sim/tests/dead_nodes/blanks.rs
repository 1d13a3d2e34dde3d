//! Replicas that have no log, because they have lost it or have never had one.

use tessel_sim::Order;

use super::*;

/// The joiner's host has followers on A and B. Neither has been sent its first state when A loses its disk.
#[test]
fn one_lost_disk_mends_itself_beside_a_follower_that_has_never_had_a_log() {
    const NEW: HostId = HostId(4);
    holds(&Hardware::plain(3, 1), |world| {
        let is_for_new_host = |it: &tessel_sim::Packet| {
            matches!(it.message, PeerMessage::Replica(NEW, _)) && it.body().is_some()
        };
        world.hold(is_for_new_host);
        happen(world, [Fault::Order(Order::Join)], 500);
        let [_, lost, blank] = world.map().hosts[&NEW][..] else { panic!("it has three replicas") };
        happen(world, restart(lost, Comeback::Empty), 0);
        world.held().clear();
        world.release();
        world.hold(move |packet| is_for_new_host(packet) && packet.to == blank);
        world.run_for(ms(2000));
        assert!(!world.needs_consent(lost) && world.leader(NEW).is_some());
        Ok(())
    });
}
