//! P5 on real processes, with a collection every half second. `tessel watch` is the holder that fails.

use std::io::Write;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tessel::blocking::{Tessel, Wait};
use tessel::{Error, HostId, Id, TArray, TVar};
use tessel_wire::reclaim::Residence::{self, Dormant, Gone, Live};

use crate::rig::{BINARY, PATIENCE, Process, Rig, eventually, freeze, signal};

fn start(nodes: usize) -> (Rig, Tessel) {
    let rig = Rig::with_flags(nodes, &["--reclaim-every", "0.5"]);
    let tessel = Tessel::connect(rig.addresses()).unwrap();
    (rig, tessel)
}

fn why(rig: &Rig, id: Id) -> Value {
    rig.tessel(&["why", "--json", &id.to_string()]).json()
}

/// Waits for a variable to reach `state`. Unlike the command, this keeps polling through a
/// failover.
#[track_caller]
fn becomes(rig: &Rig, id: Id, state: Residence) {
    eventually(&format!("{id} is {state:?}"), || {
        let answers = rig.survey().ok()?.why(id.variable(), PATIENCE);
        answers.into_iter().find_map(|(_, why)| why.ok()?.state.filter(|found| *found == state))
    });
}

/// Waits until a variable that is dropped now has gone, which takes whole collections.
fn outlast_garbage(rig: &Rig, tessel: &Tessel) {
    let id = tessel.var(0).unwrap().id();
    becomes(rig, id, Gone);
}

/// A process that is parked on a variable, and is all that holds it.
fn sole_holder(rig: &Rig, tessel: &Tessel, node: usize, text: &str) -> (Process, Id) {
    let var = tessel.var(text).unwrap();
    let (id, address) = (var.id(), rig.node(node).address());
    let mut holder = rig.tessel(&["watch", &id.to_string(), "--address", address]);
    assert_eq!(holder.line(), json!(text).to_string());
    (holder, id)
}

#[test]
fn what_names_and_handles_reach_stays_across_a_restart_and_the_rest_goes() {
    let (mut rig, tessel) = start(3);
    let (held, inner) = (tessel.var(1).unwrap(), tessel.on(HostId(2)).var(2).unwrap());
    let array = tessel.on(HostId(3)).array(1_000_000, None::<TVar<u32>>).unwrap();
    let bag = tessel.bag::<TArray<TVar<Option<TVar<u32>>>>>().unwrap();
    tessel
        .atomically(|tx| {
            array.at(999_999)?.write(tx, Some(inner.clone()))?;
            bag.put(tx, &array)
        })
        .unwrap();
    tessel.register("bag", &bag).unwrap();
    let cycle = [1, 2].map(|host| tessel.on(HostId(host)).bag::<tessel::AnyHandle>().unwrap());
    tessel
        .atomically(|tx| cycle[0].put(tx, cycle[1].erase()).and(cycle[1].put(tx, cycle[0].erase())))
        .unwrap();
    let (ids, cycle_ids) = ([bag.id(), array.id(), inner.id()], cycle.map(|bag| bag.id()));
    drop((bag, array, inner));

    rig.kill_all();
    rig.start().unwrap();
    cycle_ids.into_iter().for_each(|id| becomes(&rig, id, Gone));
    outlast_garbage(&rig, &tessel);
    ids.into_iter().for_each(|id| becomes(&rig, id, Live));
    rig.settle();
    assert_eq!(why(&rig, ids[0])["names"], json!(["bag"]));
    assert_eq!(why(&rig, ids[2])["referrers"], json!([ids[1].variable().to_string()]));
    assert_eq!(why(&rig, held.id())["holders"][0]["pid"], std::process::id());
    assert_eq!(tessel.atomically(|tx| held.read(tx).wait()).unwrap(), 1);

    tessel.unregister("bag").unwrap();
    ids.into_iter().for_each(|id| becomes(&rig, id, Gone));
    eventually("one is left", || {
        (rig.tessel(&["status", "--json"]).json()["live_variables"] == 1).then_some(())
    });
}

#[test]
fn a_handle_outlasts_its_connection_and_then_lets_go() {
    let (mut rig, other) = start(3);
    let (closed, dropped) = [(); 2].map(|()| Tessel::connect(rig.addresses()).unwrap()).into();
    let vars = [closed.var(1).unwrap(), dropped.var(2).unwrap()];
    closed.close();
    drop(dropped);
    (0..2).for_each(|_| outlast_garbage(&rig, &other));
    rig.kill_all();
    rig.start().unwrap();
    outlast_garbage(&rig, &other);
    let read = other.atomically(|tx| Ok([vars[0].read(tx).wait()?, vars[1].read(tx).wait()?]));
    assert_eq!(read.unwrap(), [1, 2]);
    vars.map(|var| var.id()).into_iter().for_each(|id| becomes(&rig, id, Gone));
}

#[test]
fn a_handle_outlasts_its_connections_runtime_though_calls_then_fail() {
    let (rig, other) = start(1);
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (tessel, var) = runtime().block_on(async {
        let tessel = tessel::Tessel::connect(rig.addresses()).await.unwrap();
        let var = tessel.var(7).await.unwrap();
        (tessel, var)
    });
    assert!(matches!(runtime().block_on(tessel.var(0)), Err(tessel::Error::Closed)));
    (0..2).for_each(|_| outlast_garbage(&rig, &other));
    assert_eq!(other.atomically(|tx| var.read(tx).wait()).unwrap(), 7);
    let id = var.id();
    drop((tessel, var));
    becomes(&rig, id, Gone);
}

#[test]
fn a_handle_is_refused_with_no_connection_and_held_with_the_next() {
    let (rig, tessel) = start(1);
    let var = tessel.var(1).unwrap();
    tessel.register("kept", &var).unwrap();
    let sent = var.erase().to_dynamic();
    drop((var, tessel));
    assert!(matches!(tessel::AnyHandle::from_dynamic(&sent), Err(tessel::Error::Misuse(_))));
    let tessel = Tessel::connect(rig.addresses()).unwrap();
    let received = tessel::AnyHandle::from_dynamic(&sent).unwrap();
    eventually("it is held", || why(&rig, received.id())["holders"][0]["pid"].as_u64());
    tessel.unregister("kept").unwrap();
    (0..2).for_each(|_| outlast_garbage(&rig, &tessel));
    becomes(&rig, received.id(), Live);
}

#[test]
fn a_variable_that_only_an_arrays_fill_refers_to_stays() {
    let (rig, tessel) = start(1);
    let array = tessel.array(1_000, tessel.var(7).unwrap()).unwrap();
    (0..2).for_each(|_| outlast_garbage(&rig, &tessel));
    let read = tessel.atomically(|tx| array.at(999)?.read(tx).wait()?.read(tx).wait());
    assert_eq!(read.unwrap(), 7);
}

#[test]
fn a_paused_holder_keeps_its_variable_on_disk_and_a_killed_one_does_not() {
    let (mut rig, tessel) = start(3);
    let (paused, kept) = sole_holder(&rig, &tessel, 1, "kept");
    let (killed, lost) = sole_holder(&rig, &tessel, 1, "lost");
    eventually("it is parked", || {
        (why(&rig, kept)["parked"][0]["pid"] == paused.pid()).then_some(())
    });
    freeze(paused.pid());
    drop(killed);
    becomes(&rig, lost, Gone);
    becomes(&rig, kept, Dormant);
    eventually("status counts it", || {
        let status = rig.tessel(&["status", "--json"]).json();
        (status["live_variables"] == 0 && status["dormant_variables"] == 1).then_some(())
    });

    // Now no gateway knows what it holds, and the variable has to come back from the log.
    rig.kill_all();
    rig.start().unwrap();
    eventually("a collection has missed it", || {
        rig.survey().ok()?.reclaiming()?.unheard.first().map(drop)
    });
    outlast_garbage(&rig, &tessel);
    becomes(&rig, kept, Dormant);
    signal(paused.pid(), Signal::CONT);
    becomes(&rig, kept, Live);
    assert_eq!(rig.tessel(&["get", &kept.to_string()]).ok(), "\"kept\"");
}

#[test]
fn an_idle_node_gives_back_the_disk_space_of_what_is_deleted() {
    let rig = Rig::with_flags(1, &["--reclaim-every", "0.5", "--log-limit", "1MiB"]);
    let tessel = Tessel::connect(rig.addresses()).unwrap();
    let vars: Vec<_> = (0..100).map(|_| tessel.var("x".repeat(1 << 19)).unwrap()).collect();
    let saved_mib = || rig.node(0).dir().join("store/snapshot-1").metadata().unwrap().len() >> 20;
    eventually("they are in a snapshot", || (saved_mib() >= 45).then_some(()));
    drop(vars);
    eventually("the snapshot has shrunk", || (saved_mib() == 0).then_some(()));
}

#[test]
fn an_idle_node_gives_back_the_memory_of_what_is_deleted() {
    let (rig, tessel) = start(1);
    let vars: Vec<_> = (0..400).map(|_| tessel.var("x".repeat(1 << 19)).unwrap()).collect();
    let rss_mib =
        || Some(rig.survey().ok()?.nodes.into_values().flatten().next()?.process.rss_bytes >> 20);
    assert!(rss_mib() >= Some(200));
    drop(vars);
    eventually("it has shrunk", || rss_mib().filter(|&mib| mib < 150));
}

#[test]
fn a_holder_that_dies_while_its_node_is_down_is_proven_gone() {
    let (mut rig, tessel) = start(3);
    let (holder, id) = sole_holder(&rig, &tessel, 2, "held");
    freeze(holder.pid());
    rig.node_mut(2).kill();
    becomes(&rig, id, Dormant);
    drop(holder);
    becomes(&rig, id, Gone);
}

/// The container has its own process namespace and host name, and shares only `/dev/zero`.
#[test]
fn a_holder_in_a_container_is_kept_while_paused_and_proven_gone_once_killed() {
    let container = || {
        let mut unshare = Command::new("unshare");
        unshare.args("--map-root-user --pid --uts --mount-proc --fork --kill-child".split(' '));
        unshare
    };
    if !container().arg("true").status().is_ok_and(|status| status.success()) {
        // The test runner hides what `eprintln!` says in a test that passes.
        let notice = "SKIPPED: this system lets no one make a process namespace.";
        return writeln!(std::io::stderr(), "{notice}").unwrap();
    }
    let (rig, tessel) = start(3);
    let var = tessel.var("held").unwrap();
    let (id, address) = (var.id(), rig.node(1).address());
    let watch = format!("hostname elsewhere && exec {BINARY} watch {id} --address {address}");
    let mut command = container();
    command.args(["sh", "-c", &watch]).env("TESSEL_MACHINE_ID", tessel_server::machine_identity());
    let mut holder = Process::start(&mut command);
    assert_eq!(holder.line(), json!("held").to_string());
    drop(var);
    let children = format!("/proc/{0}/task/{0}/children", holder.pid());
    let pid = std::fs::read_to_string(children).unwrap().trim().parse().unwrap();
    let memory = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
    assert!(memory.contains("/memfd:"), "it shares memory, though it cannot see the node's id");
    signal(pid, Signal::STOP);
    becomes(&rig, id, Dormant);
    (0..3).for_each(|_| outlast_garbage(&rig, &tessel));
    becomes(&rig, id, Dormant);
    drop(holder);
    becomes(&rig, id, Gone);
}

#[test]
fn status_leaves_a_dormant_variable_on_disk_and_get_takes_what_it_prints() {
    let (rig, tessel) = start(1);
    let (holder, id) = sole_holder(&rig, &tessel, 0, "held");
    let parked = || rig.tessel(&["status", "--json"]).json()["parked"][0].clone();
    eventually("it parks", || (parked()["kind"] == "var").then_some(()));
    freeze(holder.pid());
    becomes(&rig, id, Dormant);
    let row = parked();
    assert_eq!((&row["kind"], &why(&rig, id)["state"]), (&json!("unknown"), &json!("dormant")));
    assert_eq!(rig.tessel(&["get", row["variable"].as_str().unwrap()]).json(), "held");
}

#[test]
fn an_operator_can_give_up_a_silent_machine() {
    let (rig, tessel) = start(1);
    let (holder, id) = sole_holder(&rig, &tessel, 0, "held");
    freeze(holder.pid());
    becomes(&rig, id, Dormant);
    let machine = tessel_server::machine_identity();
    eventually("status advises it", || rig.tessel(&["status"]).ok().find("tessel gone"));
    rig.tessel(&["gone", &machine]).fails_with("--for-good");
    rig.tessel(&["gone", "elsewhere", "--for-good"]).fails_with("no worker of elsewhere");
    rig.tessel(&["gone", "elsewhere*", "--for-good"]).fails_with("no worker of elsewhere*");
    rig.tessel(&["gone", &format!("{}*", &machine[..1])]).fails_with("1 unheard worker of");
    assert_eq!(why(&rig, id)["state"], "dormant");
    rig.tessel(&["gone", "elsewhere", &machine, "--for-good"]).ok();
    becomes(&rig, id, Gone);
    assert_eq!(why(&rig, id)["state"], "gone");
}

#[test]
fn an_export_keeps_its_variable_for_its_time_and_no_other_text_leads_anywhere() {
    let (rig, tessel) = start(3);
    let exporter = Tessel::connect(rig.addresses()).unwrap();
    let (lasting, brief) = (exporter.var(7).unwrap(), exporter.var(8).unwrap());
    let text = exporter.export(&lasting, Duration::from_secs(3600)).unwrap();
    let expired = exporter.export(&brief, Duration::from_secs(1)).unwrap();
    let [lasting, brief] = [lasting, brief].map(|var| var.id());
    exporter.close();
    becomes(&rig, brief, Gone);
    outlast_garbage(&rig, &tessel);
    let imported: TVar<u32> = tessel.import(&text).unwrap();
    assert_eq!(tessel.atomically(|tx| imported.read(tx).wait()).unwrap(), 7);

    assert!(tessel.import::<TVar<u32>>(&expired).unwrap_err().to_string().contains("has expired"));
    let (voucher, secret) = text.rsplit_once(':').unwrap();
    let not_a_voucher = format!("export:{}:{secret}", lasting.variable());
    for wrong in
        [expired, format!("{voucher}:1"), not_a_voucher, "export:1.1.1:1".into(), "x".into()]
    {
        assert!(matches!(tessel.import::<TVar<u32>>(&wrong), Err(Error::NotFound(_))), "{wrong}");
    }
}
