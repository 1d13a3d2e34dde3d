//! The order of calls in a wait queue, and the cost of waiting.

use super::*;

#[test]
fn a_call_that_stands_in_one_line_keeps_no_other_key_of_that_host() {
    let a2 = A.var.at(1);
    tell(|world| {
        occupy(world, 1, a2, ms(400))?;
        let both = world.call(2, [ReadMany(vec![A, a2]), Append(A), Append(a2)]);
        world.run_for(ms(20));
        world.complete(2, [Append(A)])?;
        assert!(the_call(world, both).end.is_none());
        Ok(())
    });
}

#[test]
fn calls_that_stand_in_line_cost_few_messages() {
    tell(|world| {
        occupy(world, 0, A, ms(950))?;
        let calls = [0; 5].map(|_| world.call(2, [Append(A), Append(B)]));
        world.run_for(ms(300));
        let sent = Rc::new(Cell::new(0));
        let count = sent.clone();
        world.hold(move |it| {
            let is_upkeep = match it.message {
                PeerMessage::Timing(timing) => timing.is_ping && it.from == NodeId(3),
                PeerMessage::ToHost(_) => it.from == NodeId(3),
                PeerMessage::FromHost(_) => it.to == NodeId(3),
                _ => false,
            };
            count.set(count.get() + u32::from(is_upkeep));
            false
        });
        world.run_for(ms(600));
        assert!(sent.get() <= 6, "{} pings, requests and reminders", sent.get());
        assert!(calls.iter().all(|&call| the_call(world, call).end.is_none()));
        world.release();
        Ok(())
    });
}

#[test]
fn the_calls_of_a_silent_node_hold_up_a_line_once_and_not_once_each() {
    tell(|world| {
        let holder = occupy(world, 0, A, ms(400))?;
        (0..20).for_each(|_| _ = world.call(2, [Append(A)]));
        world.run_for(ms(50));
        world.inflict(Fault::PauseWorker(2));
        world.inflict(Fault::Pause(NodeId(3)));
        world.complete(1, [Read(A)])?;
        let call = world.complete(1, [Append(A)])?;
        let took = the_call(world, call).ended() - the_call(world, holder).ended();
        assert!(took < ms(120), "{took:?}");
        Ok(())
    });
}

#[test]
fn a_call_that_waits_for_one_host_does_not_hold_up_another() {
    tell(|world| {
        world.call(1, [Read(A), Sleep(ms(200)), Append(A)]);
        world.run_for(ms(150));
        let both = world.call(2, [Append(A), Append(B), Sleep(ms(60))]);
        world.run_for(ms(10));
        world.complete(0, [Set(A)])?;
        world.run_for(ms(90));
        let other = world.complete(0, [Append(B)])?;
        let other = the_call(world, other);
        assert!(other.ended() - other.began < ms(20), "{other:?}");
        world.run_for(ms(400));
        let both = the_call(world, both);
        assert!(both.end.is_some() && both.attempts.len() == 2, "{both:?}");
        Ok(())
    });
}

/// Each older call releases `B` while it waits for `A`, and then takes `B` from the younger call.
#[test]
fn a_call_does_not_lose_an_attempt_to_each_of_a_long_line_of_older_ones() {
    tell(|world| {
        for _ in 0..100 {
            world.call(2, [Read(A), Sleep(ms(8)), Append(A), Set(B)]);
        }
        world.run_for(ms(50));
        let call = world.complete(2, [Read(B), Sleep(ms(12)), Append(B)])?;
        let attempts = the_call(world, call).attempts.len();
        assert!(attempts <= 16, "{attempts} attempts");
        Ok(())
    });
}

#[test]
fn readers_of_a_variable_do_not_hold_up_the_vote_of_its_writer() {
    tell(|world| {
        for _ in 0..4 {
            world.repeat(0, [Read(A)], ms(200));
        }
        for _ in 0..10 {
            let call = world.complete(2, [Set(A), Set(B)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(15), "{call:?}");
        }
        Ok(())
    });
}

#[test]
fn a_prepare_that_is_aborted_before_its_flush_casts_no_doubt_on_its_leader() {
    tell(|world| {
        world.hold(|packet| packet.reply() == Some(&Reply::Unknown));
        let call = world.call(2, [Read(A), Sleep(ms(20)), Set(B)]);
        world.run_for(ms(10));
        world.complete(0, [Set(A)])?;
        world.inflict(Fault::StallDisk(NodeId(2), ms(30)));
        world.run_for(ms(100));
        assert_eq!(the_call(world, call).attempts.len(), 2);
        assert!(world.held().is_empty());
        Ok(())
    });
}

#[test]
fn pushes_slow_down_for_a_long_line_of_consumers() {
    tell(|world| {
        let shape = Shape::Queue { capacity: None };
        let queue = Items::Queue(world.create(0, [Create(HostId(1), shape)])?[0]);
        world.complete(0, vec![Put(queue); 100])?;
        for _ in 0..100 {
            world.call(1, [Pop(queue), Sleep(ms(1))]);
        }
        world.run_for(ms(5));
        let push = world.complete(2, [Put(queue)])?;
        let push = the_call(world, push);
        assert!((ms(6)..ms(20)).contains(&(push.ended() - push.began)), "{push:?}");
        Ok(())
    });
}

#[test]
fn readers_do_not_starve_a_writer() {
    tell(|world| commits_under(world, &[Read(A), Set(B)], ms(200), &[Set(A), Set(C)]).map(drop));
}

#[test]
fn changes_do_not_starve_an_exact_count() {
    tell(|world| {
        let counter = |host| Create(HostId(host), Shape::One(Content::Count(0)));
        let keys: Vec<_> =
            world.create(0, [counter(1), counter(2)])?.into_iter().map(VarId::head).collect();
        let exact = [Count(keys[0]), Count(keys[1]), Set(C)];
        commits_under(world, &[Add(keys[0], 1), Add(keys[1], 1)], ms(200), &exact).map(drop)
    });
}
