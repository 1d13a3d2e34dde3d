//! What a start changes in a member's entry in the map. `tessel node` and a program's own node both go by this.
//!
//! A commit waits for disks on two machines, and only the map's names say which disks that is. A node
//! that kept its old name beside another member would let one machine acknowledge commits alone. So the
//! machine counts at every start. Anything else stays as the map has it, unless the start sets it.

use tessel_wire::{ClusterMap, NodeId};

/// What a node was started with.
#[derive(Clone, Debug)]
pub struct Whereabouts {
    /// The machine's own identity.
    pub identity: String,
    /// The name that the operator has given the machine instead.
    pub machine: Option<String>,
    /// The zone, if it was given.
    pub zone: Option<String>,
    /// Whether the node means to stay, if that was said.
    pub permanent: Option<bool>,
}

impl Whereabouts {
    /// Puts this into the entry of the member `me`, and returns whether that changed the map.
    ///
    /// A new identity may only be the new name of the same machine, or of a container on it. So the members
    /// that had the same name, and are still reached at the same host, take it too. The addresses are those
    /// of the node's `own` map, since the directory may not have recorded that it has moved.
    pub fn record(&self, map: &mut ClusterMap, own: &ClusterMap, me: NodeId) -> bool {
        let Some(entry) = map.members.get_mut(&me) else { return false };
        let old = entry.clone();
        entry.machine = self.machine.as_ref().unwrap_or(&self.identity).clone();
        entry.zone = self.zone.as_ref().unwrap_or(&old.zone).clone();
        entry.permanent = self.permanent.unwrap_or(old.permanent);
        let has_changed = *entry != old;
        for (&node, member) in map.members.iter_mut().filter(|_| self.machine.is_none()) {
            if member.machine == old.machine && host_of(own, node) == host_of(own, me) {
                member.machine.clone_from(&self.identity);
            }
        }
        has_changed
    }
}

/// The member's address, without its port.
fn host_of(map: &ClusterMap, node: NodeId) -> Option<&str> {
    map.members.get(&node)?.address.rsplit_once(':').map(|(host, _)| host)
}

#[cfg(test)]
mod tests {
    use tessel_wire::{ClusterId, Member, Standing};

    use super::*;

    /// The machines' names in a cluster with a node for each letter, after some `starts`. Each has a node's
    /// number, the host in its address, and its machine's identity. The directory hears of no new address.
    fn names(letters: &str, given: Option<&str>, starts: &[(u32, &str, &str)]) -> String {
        let member = |it: char| Member {
            machine: it.into(),
            address: format!("{it}:1"),
            ..Member::default()
        };
        let mut map = crate::found(ClusterId(1), letters.chars().map(member).collect());
        let mut own = map.clone();
        for &(node, host, identity) in starts {
            own.members.get_mut(&NodeId(node)).unwrap().address = format!("{host}:2");
            let (identity, machine) = (identity.into(), given.map(Into::into));
            Whereabouts { identity, machine, zone: None, permanent: None }.record(
                &mut map,
                &own,
                NodeId(node),
            );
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
    fn a_wrong_name_leaves_the_kind_alone_while_members_come_and_go() {
        let member = |it: char| Member { machine: it.into(), permanent: true, ..Member::default() };
        for (letters, joiner) in [("aaa", 'a'), ("abc", 'd')] {
            let first =
                crate::found_as(ClusterMap::default(), letters.chars().map(member).collect());
            let check = |map: &ClusterMap| {
                assert_eq!(map.is_on_one_machine(), first.is_on_one_machine());
            };
            let (mut map, identity) = (first.clone(), "b".into());
            let wrong =
                Whereabouts { identity, machine: Some("b".into()), zone: None, permanent: None };
            wrong.record(&mut map, &first, NodeId(1));
            check(&map);
            let program = Member { permanent: false, ..member(joiner) };
            let program = crate::enrolment::admit(&mut map, program, &[]).unwrap();
            check(&map);
            map.hosts.retain(|host, _| first.hosts.contains_key(host));
            map.standings.insert(program, Standing::Leaving);
            crate::plan(&mut map);
            assert!(!map.members.contains_key(&program));
            check(&map);
        }
    }

    #[test]
    fn nodes_that_move_to_a_machine_with_no_member_all_take_its_name() {
        let starts = [(1, "d", "d"), (2, "d", "d"), (4, "d", "d")];
        assert_eq!(names("aabc", None, &starts), "ddbd");
        assert_eq!(names("aabc", None, &starts[1..]), "adbd");
    }
}
