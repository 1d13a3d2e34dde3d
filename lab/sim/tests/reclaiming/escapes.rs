//! Handles that a body stores outside itself, in an attempt that is never confirmed.
//!
//! Only `B` refers to the variable. Worker 2 is enrolled nowhere, so only its adoption can keep that.

use std::cell::RefCell;
use std::future::pending;

use futures_util::FutureExt;
use tessel_wire::Value;
use tessel_worker::{Hold, Stop, Tx};

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    TimeoutInBody,
    TimeoutInPark,
    DroppedInPark,
    /// The rerun returns, and does not read the handle.
    Rerun,
    /// The body is still running when the variable loses its name.
    Never,
}

/// Whether the variable outlasts its name, if the call that gets a handle on it has this `end`. The name goes after `wait`.
fn is_kept_after(wait: Duration, end: End) -> bool {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let var = plant(world, 0, 2, B).unwrap();
    let escaped = Rc::new(RefCell::new(None::<Hold>));
    let outside = escaped.clone();
    world.spawn(2, async move |context| {
        let body = async |tx: &Tx| -> Result<(), Stop> {
            if outside.borrow().is_some() {
                return Ok(());
            }
            let (_, gate) = (tx.read(B).await?, tx.read(A).await?);
            assert_eq!(gate, Value::default());
            outside.replace(Some(tx.worker().hold(var)));
            match end {
                End::TimeoutInBody | End::Never => pending().await,
                _ => Err(tx.retry()),
            }
        };
        let limit = context.sleep(ms(if end == End::Never { 1_000_000 } else { 500 }));
        if end == End::DroppedInPark {
            let call = context.worker.atomically(body, pending()).boxed_local();
            futures_util::future::select(call, limit.boxed_local()).await;
        } else {
            let outcome = context.worker.atomically(body, limit).await;
            assert_eq!(outcome.result.is_ok(), end == End::Rerun);
        }
    });
    world.run_for(ms(100));
    assert!(escaped.borrow().is_some());
    if end == End::Rerun {
        transact(world, 0, [Set(A)]).unwrap();
    }
    world.run_for(wait);
    // A paused worker sends no heartbeat, which might adopt the handle in time.
    world.inflict(Fault::PauseWorker(2));
    transact(world, 0, [Set(B)]).unwrap();
    world.run_for(PROMISED);
    world.residence(var) != Residence::Gone
}

fn is_kept(end: End) -> bool {
    is_kept_after(ms(500), end)
}

#[test]
fn a_handle_that_escapes_from_a_body_is_adopted_however_the_call_ends() {
    for end in [End::TimeoutInBody, End::TimeoutInPark, End::DroppedInPark, End::Rerun] {
        assert!(is_kept(end), "{end:?}");
        assert!(!rules::EscapedHandlesAreAdopted.broken_in(|| is_kept(end)), "{end:?}");
    }
}

#[test]
fn heartbeats_adopt_it_if_the_call_goes_on() {
    let story = || is_kept_after(ms(25_000), End::Never);
    assert!(story());
    assert!(!rules::OverdueHoldsAreAdopted.broken_in(story));
}

/// A host keeps nothing for a read that has yet to be confirmed.
#[test]
#[should_panic(expected = "an escaped handle's variable was deleted")]
fn known_issue_it_keeps_its_variable_before_either_has_adopted_it() {
    assert!(is_kept(End::Never), "an escaped handle's variable was deleted");
}
