//! Programs that are nodes: founding, joining, moving, and coming back with the wrong folder.

use std::fs;
use std::path::Path;

use futures_util::future::join_all;
use tessel::{HostId, NodeId, NodeOptions, TVar, Tessel};
use tessel_launch::Claim;

use crate::support::*;

async fn founder(folder: &Path) -> (Tessel, String) {
    let tessel = NodeOptions::new(folder).listen("127.0.0.1:0").open().await.unwrap();
    let address = tessel.address().unwrap();
    (tessel, address)
}

async fn refusal(options: NodeOptions) -> String {
    in_time(options.open()).await.unwrap_err().to_string()
}

#[tokio::test]
async fn a_lone_program_finds_its_data_and_can_later_take_guests() {
    let (tessel, folder) = alone().await;
    assert_eq!(tessel.address(), None);
    tessel.register("kept", &tessel.var(7).await.unwrap()).await.unwrap();
    assert!(refusal(NodeOptions::new(folder.path())).await.contains("in use"));
    drop(tessel);

    let (_tessel, address) = founder(folder.path()).await;
    let guest_folder = tempfile::tempdir().unwrap();
    let guest = NodeOptions::new(guest_folder.path()).join(address).open().await.unwrap();
    let kept: TVar<u32> = guest.lookup("kept").await.unwrap();
    assert_eq!(get(&guest, &kept).await, 7);
}

#[tokio::test]
async fn programs_that_join_at_once_each_get_a_host() {
    let folder = tempfile::tempdir().unwrap();
    let (first, seed) = founder(&folder.path().join("first")).await;
    let join =
        |n: u32| NodeOptions::new(folder.path().join(n.to_string())).join(&seed).permanent(true);
    let programs = in_time(join_all((0..5).map(async |n| join(n).open().await.unwrap()))).await;
    let vars =
        in_time(join_all(programs.iter().map(async |it| it.var(it.home()).await.unwrap()))).await;
    for program in programs.iter().chain([&first]) {
        let homes = in_time(program.atomically(async |tx| tx.read_many(&vars).await)).await;
        let mut homes = homes.unwrap();
        homes.sort();
        assert_eq!(homes, [2, 3, 4, 5, 6].map(HostId));
    }
}

#[tokio::test]
async fn a_program_that_comes_back_at_another_address_is_found_there() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Claim::any(2).unwrap());
    let (first, seed) = founder(&folder.path().join("first")).await;
    let at = |port: &Claim| NodeOptions::new(folder.path().join("mover")).listen(port.address());
    let mover = at(&ports[0]).join(seed).open().await.unwrap();
    let var = mover.var(1).await.unwrap();
    mover.close().await;

    let mover = in_time(at(&ports[1]).open()).await.unwrap();
    assert_eq!((mover.node(), in_time(get(&first, &var)).await), (NodeId(2), 1));
    eventually(async || {
        first.map().await.unwrap().members[&NodeId(2)].address == ports[1].address()
    })
    .await;
}

#[tokio::test]
async fn a_folder_of_another_cluster_cannot_join() {
    let folder = tempfile::tempdir().unwrap();
    let (_first, seed) = founder(&folder.path().join("first")).await;
    let (stranger, strange_folder) = alone().await;
    let cluster = stranger.cluster();
    stranger.close().await;
    let error = refusal(NodeOptions::new(strange_folder.path()).join(seed)).await;
    assert!(error.contains(&format!("belongs to cluster {cluster}")), "{error}");
}

#[tokio::test]
async fn a_host_that_has_run_is_never_founded_again() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Claim::any(1).unwrap());
    let (_first, seed) = founder(&folder.path().join("first")).await;
    let second = folder.path().join("second");
    tessel_store::Folder::open(&second).unwrap().token().unwrap();
    let token = fs::read(second.join("token")).unwrap();
    let options = NodeOptions::new(&second).join(seed);
    options.clone().listen(ports[0].address()).open().await.unwrap().close().await;

    // A backup from the moment of joining is known by its token.
    fs::remove_dir_all(second.join("store")).unwrap();
    fs::write(second.join("token"), token).unwrap();
    let error = refusal(options.clone()).await;
    assert!(error.contains("no other replica"), "{error}");

    // An emptied folder is known by its address.
    fs::remove_dir_all(&second).unwrap();
    let error = refusal(options.listen(ports[0].address())).await;
    assert!(error.contains("no other replica"), "{error}");
}

#[tokio::test]
async fn a_join_that_was_cut_short_is_finished() {
    let folder = tempfile::tempdir().unwrap();
    let (first, seed) = founder(&folder.path().join("first")).await;
    let second = folder.path().join("second");
    let options = NodeOptions::new(&second).join(seed);
    // A file where the store should go lets the directory change, and then fails the enrolment.
    drop(tessel_store::Folder::open(&second).unwrap());
    fs::write(second.join("store.new"), "").unwrap();
    refusal(options.clone()).await;
    fs::remove_file(second.join("store.new")).unwrap();

    let second = in_time(options.open()).await.unwrap();
    assert_eq!(second.hosts().await.unwrap(), [HostId(1), HostId(2)]);
    assert_eq!(in_time(get(&first, &second.var(3).await.unwrap())).await, 3);
}

#[tokio::test]
async fn an_emptied_folder_is_rebuilt_from_its_followers() {
    let (cluster, folder, ports) =
        (Cluster::start(), tempfile::tempdir().unwrap(), Claim::any(1).unwrap());
    cluster.settle().await;
    let options =
        NodeOptions::new(folder.path()).listen(ports[0].address()).join(cluster.address(0));
    let program = in_time(options.clone().open()).await.unwrap();
    let var = in_time(program.var(9)).await.unwrap();
    cluster.settle().await;
    program.close().await;
    fs::remove_dir_all(folder.path()).unwrap();

    let program = in_time(options.open()).await.unwrap();
    assert_eq!((program.home(), in_time(get(&program, &var)).await), (var.host(), 9));
    settle(&program).await;
}

#[tokio::test]
async fn a_node_that_was_away_learns_of_a_move_from_the_directory() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Claim::any(2).unwrap());
    let (_first, seed) = founder(&folder.path().join("first")).await;
    let program = |name| NodeOptions::new(folder.path().join(name)).join(&seed);
    let mover = program("mover").listen(ports[0].address()).open().await.unwrap();
    let var = mover.var(1).await.unwrap();
    program("absent").open().await.unwrap().close().await;
    mover.close().await;

    let _mover = program("mover").listen(ports[1].address()).open().await.unwrap();
    tokio::time::sleep(A_WHILE).await;
    assert_eq!(in_time(get(&program("absent").open().await.unwrap(), &var)).await, 1);
}
