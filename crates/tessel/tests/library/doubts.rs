//! What a caller can learn of a commit that it did not wait for.

use std::time::Duration;

use tessel::{Attempt, DoubtId, Error, Failure, NodeOptions, Outcome, TQueue, TVar, Tessel, Tx};

use crate::support::*;

/// Has `body` committed through `cable`, and gives the call up before its answer can come.
async fn applied_in_doubt(
    (cable, behind, direct): (&Cable, &Tessel, &Tessel),
    body: impl AsyncFn(&Tx) -> Attempt<()>,
) -> DoubtId {
    let is_applied = behind.var(false).await.unwrap();
    let unanswered = async |tx: &Tx| {
        is_applied.write(tx, true)?;
        body(tx).await.map(|()| cable.allow(Flow::RequestsOnly))
    };
    let stop = eventually(async || get(direct, &is_applied).await);
    let result = behind.atomically_until(stop, unanswered).await;
    cable.allow(Flow::Both);
    let Err(Failure::InDoubt(id)) = result else { panic!("{result:?}") };
    id
}

#[tokio::test]
async fn a_doubt_gives_every_result_in_order_whichever_variables_the_body_had_read() {
    let (node, _folder) = listening(Duration::from_secs(60)).await;
    let cable = Cable::to(node.address().unwrap()).await;
    let behind = Tessel::connect(&cable.address).await.unwrap();
    let queues: [TQueue<usize>; 2] = [node.queue().await.unwrap(), node.queue().await.unwrap()];
    for read in [&queues[..0], &queues[..1], &queues[1..], &queues] {
        for (item, queue) in queues.iter().enumerate() {
            node.atomically(async |tx| queue.push(tx, item).await).await.unwrap();
        }
        let take_both = async |tx: &Tx| {
            for queue in read {
                queue.len(tx).await?;
            }
            tx.take_later(&[&queues[0]]).await?;
            tx.take_later(&[&queues[1]]).await.map(drop)
        };
        let id = applied_in_doubt((&cable, &behind, &node), take_both).await;
        let items = async |asker: &Tessel| {
            let (_, results) = in_time(asker.resolve_with_results(&id)).await.unwrap();
            Vec::from_iter(results.iter().map(|it| it.get::<usize>().unwrap()))
        };
        assert_eq!(items(&behind).await, [0, 1]);
        assert_eq!(items(&node).await, [0, 1]);
    }
}

#[tokio::test]
async fn a_doubt_is_resolved_while_the_host_of_a_handle_in_its_result_is_down() {
    let Pair { here, there, folders: _folders } = Pair::start().await;
    let cable = Cable::to(here.address().unwrap()).await;
    let behind = Tessel::connect(&cable.address).await.unwrap();
    let (queue, far) = (here.queue::<TVar<u8>>().await.unwrap(), there.var(0).await.unwrap());
    here.atomically(async |tx| queue.push(tx, &far).await).await.unwrap();
    let take = async |tx: &Tx| tx.take_later(&[&queue]).await.map(drop);
    let id = applied_in_doubt((&cable, &behind, &here), take).await;
    there.close().await;

    let stranger = Tessel::connect(here.address().unwrap()).await.unwrap();
    assert_eq!(in_time(stranger.resolve(&id)).await.unwrap(), Outcome::Committed);
    let (_, results) = in_time(behind.resolve_with_results(&id)).await.unwrap();
    assert_eq!(results[0].get::<TVar<u8>>().unwrap().id(), far.id());
}

#[tokio::test]
async fn an_item_that_the_worker_took_outlasts_its_connection() {
    let (node, _folder) = listening(Duration::from_secs(60)).await;
    let cable = Cable::to(node.address().unwrap()).await;
    let behind = Tessel::connect(&cable.address).await.unwrap();
    let queue = node.queue::<u8>().await.unwrap();
    node.atomically(async |tx| queue.push(tx, 7).await).await.unwrap();
    let take = async |tx: &Tx| {
        queue.len(tx).await?;
        tx.take_later(&[&queue]).await.map(drop)
    };
    let id = applied_in_doubt((&cable, &behind, &node), take).await;
    behind.close().await;
    let (_, results) = in_time(node.resolve_with_results(&id)).await.unwrap();
    assert_eq!(Vec::from_iter(results.iter().map(|it| it.get::<u8>().unwrap())), [7]);

    // An id that has been cut short still gives the outcome, but does not pass for one with no results.
    let text = id.to_string();
    assert!(!Failure::InDoubt(id).to_string().contains(&text), "the message has the item");
    for end in text.find('+').unwrap() + 1..text.len() {
        let cut: DoubtId = text[..end].parse().unwrap();
        assert_eq!(in_time(node.resolve(&cut)).await.unwrap(), Outcome::Committed);
        let results = in_time(node.resolve_with_results(&cut)).await;
        assert!(matches!(results, Err(Error::Invalid(_))), "{results:?}");
    }
}

#[tokio::test]
async fn results_that_one_host_has_forgotten_are_not_called_empty() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let node = |nth: usize, periods| {
        let options = NodeOptions::new(folders[nth].path()).keep_outcomes(periods);
        options.reclaim_every(Duration::from_millis(100))
    };
    let here = node(0, 0).listen("127.0.0.1:0").open().await.unwrap();
    let there = node(1, u32::MAX).join(here.address().unwrap()).open().await.unwrap();
    eventually(async || here.hosts().await.unwrap().len() == 2).await;
    let cable = Cable::to(here.address().unwrap()).await;
    let behind = Tessel::connect(&cable.address).await.unwrap();
    let (queue, far) = (here.queue::<u8>().await.unwrap(), there.var(0).await.unwrap());
    here.atomically(async |tx| queue.push(tx, 7).await).await.unwrap();
    let take = async |tx: &Tx| {
        far.write(tx, 1)?;
        tx.take_later(&[&queue]).await.map(drop)
    };
    let id = applied_in_doubt((&cable, &behind, &here), take).await;
    behind.close().await;
    eventually(async || {
        let (outcome, results) = here.resolve_with_results(&id).await.unwrap();
        assert!(outcome == Outcome::Forgotten || results.len() == 1, "{outcome:?} with no item");
        outcome == Outcome::Forgotten
    })
    .await;
    assert_eq!(in_time(here.resolve(&id)).await.unwrap(), Outcome::Committed);
}

#[tokio::test]
async fn a_snapshot_that_cannot_end_cleanly_keeps_a_doubt() {
    let (tessel, _folder) = alone().await;
    let doubt = Failure::InDoubt(tessel::binding::id_of_committed(tessel.cluster(), None, []));
    let ended = tessel.snapshot(async |tx| tx.check(false).map_err(|_| doubt.into())).await;
    assert!(matches!(&ended, Err(Error::Aborted(own)) if own.is::<Failure>()), "{ended:?}");
}
