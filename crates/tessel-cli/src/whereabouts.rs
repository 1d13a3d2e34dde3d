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
use tessel_wire::{ClusterMap, NodeId};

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
    if new_name(&*fetch_map(address, TIMEOUT)?, me, given, &identity).is_none() {
        return Ok(());
    }
    let rename = |map: &mut ClusterMap| {
        if let Some(name) = new_name(map, me, given, &identity) {
            map.members.entry(me).and_modify(|member| member.machine = name.into());
        }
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

/// The name that `map` should have for the machine of `me`, if it has another.
///
/// A new `identity` does not part a node from its neighbours, unless another member is known to be
/// there. It may only be the new name of their machine, or of a container on it.
fn new_name<'a>(
    map: &ClusterMap,
    me: NodeId,
    given: Option<&'a str>,
    identity: &'a str,
) -> Option<&'a str> {
    let (old, new) = (&map.members.get(&me)?.machine, given.unwrap_or(identity));
    let has_another =
        |name: &str| map.others_from(0, me).any(|it| map.members[&it].machine == name);
    (new != old && (given.is_some() || has_another(new) || !has_another(old))).then_some(new)
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member};

    use super::*;

    /// The new name of the first node that is on machine `a`, in a cluster with a node for each letter.
    fn renamed(letters: &str, given: Option<&'static str>, identity: &'static str) -> String {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        let map = tessel_placement::found(ClusterId(1), letters.chars().map(member).collect());
        let me = *map.members.iter().find(|(_, it)| it.machine == "a").unwrap().0;
        new_name(&map, me, given, identity).unwrap_or("unchanged").into()
    }

    #[test]
    fn a_node_takes_the_name_of_its_new_machine_unless_that_may_be_its_neighbours_too() {
        assert_eq!(renamed("abc", None, "a"), "unchanged");
        assert_eq!(renamed("abc", Some("a"), "b"), "unchanged");
        assert_eq!(renamed("abc", None, "d"), "d");
        assert_eq!(renamed("aab", None, "b"), "b");
        assert_eq!(renamed("aab", None, "d"), "unchanged");
        assert_eq!(renamed("aab", Some("d"), "a"), "d");
    }

    /// Both nodes of `a` move to `d`. If the node of `c` follows them, it seems to be alone there.
    #[test]
    #[should_panic(expected = "one machine has two names")]
    fn known_issue_nodes_that_move_together_take_the_name_of_a_machine_with_no_member_yet() {
        assert_eq!(renamed("aabc", None, "d"), "d", "one machine has two names");
    }
}
