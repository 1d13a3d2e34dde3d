//! Keeps the map's name for a node's machine true when the node is started somewhere else.
//!
//! A commit waits for disks on two machines, and only those names say which disks that is. A node
//! that kept its old name beside another member would let one machine acknowledge commits alone.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tessel::Tessel;
use tessel_server::{Node, fetch_map, machine_identity};
use tessel_wire::{ClusterMap, Member, NodeId};

const TIMEOUT: Duration = Duration::from_secs(5);
const TRY_EVERY: Duration = Duration::from_secs(1);

/// Records the machine of `node`, which listens at `address`, as soon as the directory can be changed.
/// `given` is the name that the operator has given the machine.
pub fn record_in_background(node: Arc<Node>, address: String, given: Option<String>) {
    thread::spawn(move || {
        let Ok((_, me)) = node.wait_serving() else { return };
        while let Err(error) = record(&node, me, &address, given.as_deref()) {
            tracing::debug!(%error, "could not record this node's machine yet");
            thread::sleep(TRY_EVERY);
        }
    });
}

fn record(node: &Node, me: NodeId, address: &str, given: Option<&str>) -> Result<()> {
    let identity = machine_identity();
    if !rename(&mut ClusterMap::clone(&*fetch_map(address, TIMEOUT)?), me, given, &identity) {
        return Ok(());
    }
    let rename = |map: &mut ClusterMap| {
        rename(map, me, given, &identity);
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let map = runtime.block_on(async {
        let tessel = Tessel::connect(address).await?;
        let map = tessel.amend_map(rename).await;
        tessel.close().await;
        map
    })?;
    tracing::info!(machine = given.unwrap_or(&identity), "this node is on another machine now");
    node.offer_map(map.into());
    Ok(())
}

/// Gives `me` the name of the machine that it is on, and returns whether it had another.
///
/// A new `identity` may only be the new name of the same machine, or of a container on it. So the members
/// that had the same name, and are still reached at the same host, take it too.
fn rename(map: &mut ClusterMap, me: NodeId, given: Option<&str>, identity: &str) -> bool {
    let new = given.unwrap_or(identity);
    let Some(old) = map.members.get(&me).filter(|it| it.machine != new).cloned() else {
        return false;
    };
    for (&node, member) in &mut map.members {
        let is_beside = member.machine == old.machine && host_of(member) == host_of(&old);
        if node == me || (given.is_none() && is_beside) {
            member.machine = new.into();
        }
    }
    true
}

/// The member's address, without its port.
fn host_of(member: &Member) -> Option<&str> {
    member.address.rsplit_once(':').map(|(host, _)| host)
}

#[cfg(test)]
mod tests {
    use tessel_wire::ClusterId;

    use super::*;

    /// The machines' names in a cluster with a node for each letter, after some `starts`. Each has a node's
    /// number, the host in its address, and its machine's identity.
    fn names(letters: &str, given: Option<&str>, starts: &[(u32, &str, &str)]) -> String {
        let member = |it: char| Member {
            machine: it.into(),
            address: format!("{it}:1"),
            ..Member::default()
        };
        let mut map = tessel_placement::found(ClusterId(1), letters.chars().map(member).collect());
        for &(node, host, identity) in starts {
            map.members.get_mut(&NodeId(node)).unwrap().address = format!("{host}:2");
            rename(&mut map, NodeId(node), given, identity);
        }
        map.members.into_values().map(|member| member.machine).collect()
    }

    #[test]
    fn a_node_takes_the_name_of_its_new_machine_and_so_do_neighbours_that_are_still_beside_it() {
        assert_eq!(names("abc", None, &[(1, "a", "a")]), "abc");
        assert_eq!(names("abc", Some("a"), &[(1, "a", "b")]), "abc");
        assert_eq!(names("abc", None, &[(1, "d", "d")]), "dbc");
        assert_eq!(names("aab", None, &[(1, "b", "b")]), "bab");
        assert_eq!(names("aab", None, &[(1, "a", "d")]), "ddb");
        assert_eq!(names("aab", Some("d"), &[(1, "a", "a")]), "dab");
    }

    #[test]
    fn nodes_that_move_to_a_machine_with_no_member_all_take_its_name() {
        let starts = [(1, "d", "d"), (2, "d", "d"), (4, "d", "d")];
        assert_eq!(names("aabc", None, &starts), "ddbd");
        assert_eq!(names("aabc", None, &starts[1..]), "adbd");
    }
}
