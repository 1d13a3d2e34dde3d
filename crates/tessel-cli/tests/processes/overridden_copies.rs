//! A worker outlives an override, and remembers things of a copied variable that the cluster has lost.

use std::time::Duration;

use tessel::{TCopied, TVar, Tessel};

use crate::rig::{Rig, Up, eventually, in_time, text};

/// A worker of the second node, and its variables.
struct Shop {
    worker: Tessel,
    price: TCopied<i64>,
    bill: TVar<i64>,
}

impl Shop {
    /// Stops the first node once it has the variables, so that it misses all that follows.
    async fn open(rig: &mut Rig) -> Self {
        let worker = rig.worker(1).await;
        let price: TCopied<i64> = worker.lookup("price").await.unwrap();
        let bill = worker.var(0).await.unwrap();
        worker.register("bill", &bill).await.unwrap();
        // The worker holds the variable from now on, so the override gives it no reason to rerun a call.
        worker.atomically(async |tx| price.read(tx).await).await.unwrap();
        // A commit needs only two replicas, so the first node may not have these yet.
        eventually("every replica has the whole log", || {
            let survey = rig.settle();
            let is_level = |&host| {
                let ends = || survey.replicas(host).map(|(_, it)| it.replica.last_index);
                ends().count() == 3 && ends().min() == ends().max()
            };
            survey.map.hosts.keys().all(is_level).then_some(())
        });
        rig.node_mut(0).stop();
        Self { worker, price, bill }
    }

    /// Adds the price to the bill, and returns the price.
    async fn charge(&self, reads_price_first: bool) -> i64 {
        let call = self.worker.atomically(async |tx| {
            if reads_price_first {
                self.price.read(tx).await?;
            }
            let (bill, price) = (self.bill.read(tx).await?, self.price.read(tx).await?);
            self.bill.write(tx, bill + price).map(|()| price)
        });
        in_time(call).await.unwrap()
    }
}

/// The other two nodes lose their disks, and the cluster goes on from what the stopped first node has.
fn fall_back_on_the_first_node(rig: &mut Rig) {
    for index in [1, 2] {
        rig.node_mut(index).kill();
        std::fs::remove_dir_all(rig.node(index).dir()).unwrap();
    }
    for index in [0, 1] {
        rig.node_mut(index).restart().unwrap();
    }
    let order = ["override", "--gone", "3", "--accept-data-loss"];
    // An override frees only the replicas that have begun to wait, so it may have to be repeated.
    eventually("the override has every host served", || {
        let output = rig.tessel(&order).output();
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        if let Some((_, ids)) = said.trim().split_once("with --stopped ") {
            rig.tessel(&[&order[..], &["--stopped", ids]].concat()).output();
        }
        rig.wait_until_served(Duration::from_secs(1)).ok()
    });
}

async fn set_price(rig: &Rig, value: i64) {
    let admin = rig.worker(1).await;
    let price: TCopied<i64> = in_time(admin.lookup("price")).await.unwrap();
    in_time(admin.atomically(async |tx| price.write(tx, value).await)).await.unwrap();
    admin.close().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_after_an_override_replaces_the_lost_value_that_a_worker_has_cached() {
    let mut rig = Rig::new(3);
    let admin = rig.worker(0).await;
    admin.register("price", &admin.copied(1_i64).await.unwrap()).await.unwrap();
    let shop = Shop::open(&mut rig).await;
    let read = || in_time(shop.worker.atomically(async |tx| shop.price.read(tx).await));
    set_price(&rig, 2).await;
    assert_eq!(read().await.unwrap(), 2);

    fall_back_on_the_first_node(&mut rig);
    set_price(&rig, 3).await;
    // A worker distrusts a stamp that is not yet known to be durable, whatever its count.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(read().await.unwrap(), 3);
    assert_eq!(shop.charge(true).await, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_worker_stops_using_a_copy_that_an_override_has_lost() {
    for reads_price_first in [false, true] {
        let mut rig = Rig::new(3);
        let admin = rig.worker(0).await;
        let price = admin.atomically(async |tx| tx.copied(&[], 5_i64)).await.unwrap();
        admin.register("price", &price).await.unwrap();
        let shop = Shop::open(&mut rig).await;
        // The first call gives the bill's host a copy, and the second lists it.
        for _ in 0..2 {
            assert_eq!(shop.charge(reads_price_first).await, 5);
        }

        fall_back_on_the_first_node(&mut rig);
        for _ in 0..3 {
            assert_eq!(shop.charge(reads_price_first).await, 5);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_variable_whose_copies_an_override_has_dropped_is_shown_and_restored() {
    let mut rig = Rig::new(3);
    let admin = rig.worker(0).await;
    admin.register("price", &admin.copied(1_i64).await.unwrap()).await.unwrap();
    Shop::open(&mut rig).await.worker.close().await;
    fall_back_on_the_first_node(&mut rig);

    let [backup, dump] = ["backup", "dump"].map(|name| rig.dir.path().join(name));
    rig.tessel(&["backup", text(&backup)]).ok();
    let lines = rig.tessel(&["dump"]).ok();
    let is_copy = |line: &&str| line.contains("\"create\"") && line.contains("\"count\"");
    assert_eq!(lines.lines().filter(is_copy).count(), 1, "{lines}");
    std::fs::write(&dump, lines).unwrap();
    assert_eq!(rig.tessel(&["get", "price"]).json(), 1);
    for (file, nodes) in [(backup, 4), (dump, 2)] {
        let dir = tempfile::tempdir().unwrap();
        let up = Up::with_flags(dir.path(), nodes, &["--restore", text(&file)]);
        let worker = Tessel::connect(up.addresses()).await.unwrap();
        let (price, bill) = (worker.lookup("price").await, worker.lookup("bill").await);
        let shop = Shop { price: price.unwrap(), bill: bill.unwrap(), worker };
        assert_eq!([shop.charge(true).await, shop.charge(false).await], [1; 2]);
        in_time(shop.worker.atomically(async |tx| shop.price.write(tx, 2).await)).await.unwrap();
        assert_eq!([shop.charge(true).await, shop.charge(false).await], [2; 2]);
    }
}
