//! A handle that arrives outside any transaction keeps its variable, or is refused.

use tessel::{AnyHandle, Attempt, Dynamic, Error, TVar, Tessel, Tx};
use tessel_server::Probe;
use tessel_wire::reclaim::Residence;
use tokio::runtime::{self, Runtime};

use crate::support::*;

/// A cluster of one node, and a program that reaches it through a cable. The program's runtime is
/// never run again, as if it were busy.
struct Scene {
    address: String,
    receiver: Tessel,
    cable: Cable,
    _busy: Runtime,
    network: Runtime,
    _node: Box<dyn std::any::Any>,
}

impl Scene {
    fn new() -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), tessel_launch::Claim::any(1).unwrap());
        let address = ports[0].address();
        let config = tessel_server::Config {
            listener: Some(tessel_server::Listener::bind(&address).unwrap()),
            pace: tessel_server::Pace::QUICKEST,
            ..Default::default()
        };
        let store = tessel_store::Folder::open(folder.path()).unwrap();
        let node = tessel_server::Node::start(store, config).unwrap();
        tessel_server::found_cluster(std::slice::from_ref(&address), PATIENCE).unwrap();

        let network = Runtime::new().unwrap();
        let cable = network.block_on(Cable::to(address.clone()));
        let busy = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let receiver = busy.block_on(Tessel::connect(cable.address.clone())).unwrap();
        Self {
            address,
            receiver,
            cable,
            _busy: busy,
            network,
            _node: Box::new((node, ports, folder)),
        }
    }

    /// A handle's bytes and id. Only the name `sent` keeps its variable, since a connection of this
    /// process that held it would hold the received handle too.
    fn message(&self) -> (Vec<u8>, tessel::Id) {
        self.network.block_on(async {
            let maker = Tessel::connect(&self.address).await.unwrap();
            let var = maker.var(7u8).await.unwrap();
            maker.register("sent", &var).await.unwrap();
            let message = (rmp_serde::to_vec(&var).unwrap(), var.id());
            drop(var);
            maker.close().await;
            message
        })
    }

    /// Cuts the program off, and has the sender let go.
    fn expect_kept(&self, received: &AnyHandle) {
        self.cable.allow(Flow::Nothing);
        let read = self.network.block_on(async {
            let sender = Tessel::connect(&self.address).await.unwrap();
            sender.unregister("sent").await.unwrap();
            outlast_garbage(&sender, &self.address).await;
            let again: TVar<u8> = sender.handle(received.id()).unwrap().cast().unwrap();
            sender.atomically(async |tx| again.read(tx).await).await
        });
        assert!(!matches!(read, Err(Error::Missing(_))), "the variable was lost");
        assert_eq!(read.unwrap(), 7);
    }
}

async fn live(tessel: &Tessel) -> u64 {
    tessel.status().await.unwrap().copies.iter().map(|it| it.variables).sum()
}

/// Waits until several variables in turn have been made, dropped and collected. It asks about each by
/// its id, because the count of live variables also changes when another goes dormant or wakes.
pub async fn outlast_garbage(tessel: &Tessel, address: &str) {
    let (cluster, node) = (tessel.cluster(), tessel.node());
    let residence = |var| Probe { address, cluster, node, timeout: PATIENCE }.residences(&[var]);
    for _ in 0..5 {
        let garbage = tessel.var(0).await.unwrap().id().variable();
        eventually(async || residence(garbage).unwrap() == [Some(Residence::Gone)]).await;
    }
}

#[test]
fn a_deserialized_handle_keeps_its_variable_at_once() {
    let scene = Scene::new();
    scene.expect_kept(&rmp_serde::from_slice(&scene.message().0).unwrap());
}

#[test]
fn a_handle_is_refused_while_its_host_cannot_be_told() {
    let scene = Scene::new();
    let (message, _) = scene.message();
    scene.cable.allow(Flow::Nothing);
    let refusal = rmp_serde::from_slice::<AnyHandle>(&message).unwrap_err();
    assert!(refusal.to_string().contains("cannot be held"), "{refusal}");
}

#[tokio::test]
async fn a_handle_is_refused_once_there_is_no_connection() {
    let (tessel, _folder) = alone().await;
    let message = rmp_serde::to_vec(&tessel.var(7).await.unwrap()).unwrap();
    tessel.close().await;
    let refusal = rmp_serde::from_slice::<AnyHandle>(&message).unwrap_err();
    assert!(refusal.to_string().contains("connect to its cluster"), "{refusal}");
}

#[tokio::test]
async fn a_handle_can_be_deserialized_on_its_connections_only_thread_and_is_let_go() {
    let (tessel, _folder) = alone().await;
    let before = live(&tessel).await;
    let copy = |var: &TVar<u8>| rmp_serde::from_slice(&rmp_serde::to_vec(var).unwrap()).unwrap();
    let var: TVar<u8> = tessel.atomically(async |tx| Ok(copy(&tx.var(7)?))).await.unwrap();
    assert_eq!(get(&tessel, &var).await, 7);
    drop(var);
    eventually(async || live(&tessel).await == before).await;
}

#[test]
fn a_handle_that_is_made_from_an_id_keeps_its_variable_at_once() {
    let scene = Scene::new();
    scene.expect_kept(&scene.receiver.handle(scene.message().1).unwrap());
}

#[test]
fn a_handle_that_is_made_from_a_dynamic_keeps_its_variable_at_once() {
    let scene = Scene::new();
    let sent: Dynamic = rmp_serde::from_slice(&scene.message().0).unwrap();
    scene.expect_kept(&AnyHandle::from_dynamic(&sent).unwrap());
}

#[test]
fn a_body_takes_a_handle_out_of_what_it_has_read_without_asking_the_host() {
    let scene = Scene::new();
    let (_, id) = scene.message();
    scene.network.block_on(async {
        let tessel = Tessel::connect(scene.cable.address.clone()).await.unwrap();
        let sent = tessel::binding::handle(tessel.cluster(), id).to_dynamic();
        let maker = Tessel::connect(&scene.address).await.unwrap();
        maker.register("outer", &maker.var(sent).await.unwrap()).await.unwrap();
        maker.close().await;
        let outer: TVar<Dynamic> = tessel.lookup("outer").await.unwrap();
        let body = tessel.atomically(async |tx| {
            let value = outer.read(tx).await?;
            scene.cable.allow(Flow::Nothing);
            let inner = AnyHandle::from_dynamic(&value);
            scene.cable.allow(Flow::Both);
            Ok(inner?)
        });
        assert_eq!(body.await.unwrap().id(), id);
    });
}

#[test]
fn a_handle_is_received_through_a_new_connection_while_an_old_one_is_cut_off() {
    let scene = Scene::new();
    let (message, id) = scene.message();
    scene.cable.allow(Flow::Nothing);
    let newer = scene.network.block_on(Tessel::connect(&scene.address)).unwrap();
    drop(rmp_serde::from_slice::<AnyHandle>(&message).unwrap());
    drop(newer.handle(id).unwrap());
}

#[tokio::test]
async fn a_node_that_has_received_a_handle_can_be_closed_and_opened_again() {
    let folder = tempfile::tempdir().unwrap();
    let tessel = Tessel::open(folder.path()).await.unwrap();
    let var = tessel.var(7u8).await.unwrap();
    tessel.register("kept", &var).await.unwrap();
    let id = var.id();
    drop(var);
    tessel.close().await;
    let mut received = Vec::new();
    for _ in 0..3 {
        let tessel = Tessel::open(folder.path()).await.unwrap();
        let var: TVar<u8> = tessel.handle(id).unwrap().cast().unwrap();
        assert_eq!(get(&tessel, &var).await, 7);
        tessel.close().await;
        received.push(var);
    }
}

#[test]
fn a_deserialized_handle_outlasts_its_connection_and_then_lets_go() {
    let scene = Scene::new();
    let received: AnyHandle = rmp_serde::from_slice(&scene.message().0).unwrap();
    let Scene { receiver, network, address, .. } = scene;
    drop(receiver);
    network.block_on(async {
        let sender = Tessel::connect(&address).await.unwrap();
        // A variable that only a silent session holds is dormant, and so is not among the live.
        let kept = async || -> u64 {
            let copies = sender.status().await.unwrap().copies;
            copies.iter().map(|it| it.variables + it.dormant).sum()
        };
        let with_it = kept().await;
        sender.unregister("sent").await.unwrap();
        outlast_garbage(&sender, &address).await;
        let var: TVar<u8> = received.cast().unwrap();
        assert_eq!(get(&sender, &var).await, 7);
        drop((received, var));
        eventually(async || kept().await < with_it).await;
    });
}

/// Has `store` put a handle from one connection in a variable, through another, and drops the handle
/// long before the commit. Gives the call's result, and what the stored handle then leads to.
fn store_and_drop(
    store: impl AsyncFn(&Tx, &TVar<Dynamic>, TVar<u8>) -> Attempt<()>,
) -> (tessel::Result<()>, tessel::Result<Option<u8>>) {
    let Scene { address, network, .. } = &Scene::new();
    network.block_on(async {
        let first = Tessel::connect(address).await.unwrap();
        let second = Tessel::connect(address).await.unwrap();
        let holder = first.var(Dynamic::Nil).await.unwrap();
        let handle = std::sync::Mutex::new(Some(first.var(7u8).await.unwrap()));
        let [has_written, may_commit] = [(); 2].map(|()| tokio::sync::Notify::new());
        let store = second.atomically(async |tx| {
            let handle = handle.lock().unwrap().take().expect("nothing conflicts");
            store(tx, &holder, handle).await?;
            has_written.notify_one();
            may_commit.notified().await;
            Ok(())
        });
        let collect = async {
            has_written.notified().await;
            outlast_garbage(&first, address).await;
            may_commit.notify_one();
        };
        let stored = tokio::join!(store, collect).0;
        let read = second.atomically(async |tx| match typed(&holder).read(tx).await? {
            Some(handle) => handle.read(tx).await.map(Some),
            None => Ok(None),
        });
        (stored, read.await)
    })
}

fn typed(holder: &TVar<Dynamic>) -> TVar<Option<TVar<u8>>> {
    holder.erase().cast().unwrap()
}

#[test]
fn a_body_may_store_and_drop_a_handle_that_came_through_another_connection() {
    let (stored, read) =
        store_and_drop(async |tx, holder, handle| typed(holder).write(tx, Some(handle)));
    assert_eq!((stored.unwrap(), read.unwrap()), ((), Some(7)));
}

#[test]
fn so_may_a_task_that_the_body_has_spawned() {
    let (stored, read) = store_and_drop(async |tx, holder, handle| {
        let (tx, holder) = (tx.on(tx.home()), typed(holder));
        tokio::spawn(async move { holder.write(&tx, Some(handle)) }).await?
    });
    assert_eq!((stored.unwrap(), read.unwrap()), ((), Some(7)));
}

#[test]
fn a_dynamic_value_whose_variable_has_been_reclaimed_is_not_stored() {
    let (stored, read) =
        store_and_drop(async |tx, holder, handle| holder.write(tx, handle.erase().to_dynamic()));
    assert!(matches!(stored, Err(Error::Missing(_))), "{stored:?}, and then {read:?}");
    assert_eq!(read.unwrap(), None);
}

#[test]
fn a_dynamic_value_is_refused_each_time_unless_its_variable_exists() {
    let Scene { address, network, .. } = &Scene::new();
    network.block_on(async {
        let first = Tessel::connect(address).await.unwrap();
        let second = Tessel::connect(address).await.unwrap();
        let gone = first.var(7).await.unwrap().erase().to_dynamic();
        outlast_garbage(&first, address).await;
        for _ in 0..2 {
            let (one, other) = tokio::join!(second.var(gone.clone()), second.var(gone.clone()));
            assert!(matches!((one, other), (Err(Error::Missing(_)), Err(Error::Missing(_)))));
        }
        let kinds = first.atomically(async |tx| {
            let jobs = tx.work_queue::<u8>(3)?;
            Ok([
                tx.var(0)?.erase(),
                tx.counter(0)?.erase(),
                tx.array(0, 0)?.erase(),
                tx.bag::<u8>()?.erase(),
                tx.tmap::<u8, u8>()?.erase(),
                jobs.dead_letters::<Dynamic>().erase(),
                jobs.erase(),
            ])
        });
        let kinds = kinds.await.unwrap();
        second.var(Vec::from_iter(kinds.iter().map(AnyHandle::to_dynamic))).await.unwrap();
    });
}
