//! How everything that is sent or stored is encoded, and what has changed between two builds.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessel_store::archive;
use tessel_wire::handshake::{Founding, Greeting, Hello, Rejection};
use tessel_wire::{ClusterMap, log, peer, worker};

use super::tracer::Tracer;

/// A field or a variant. The fields of a tuple have empty names.
pub type Field = (String, Layout);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Layout {
    Primitive(String),
    Option(Box<Layout>),
    List(Box<Layout>),
    Fields(Vec<Field>),
    Variants(Vec<Field>),
    /// One of the schema's types.
    #[serde(untagged)]
    Named(String),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Schema {
    /// What is encoded by itself, and not as a part of something else.
    pub roots: BTreeMap<String, Layout>,
    pub types: BTreeMap<String, Layout>,
}

/// How a schema differs from an earlier one. A type, field or variant may be renamed freely.
#[derive(Debug, Default)]
pub struct Changes {
    /// Variants at the ends of enums, which only a later format may use.
    pub added: BTreeSet<String>,
    /// Whatever one of the two builds would misread.
    pub broken: BTreeSet<String>,
}

impl Schema {
    /// The store's private types are not here. Opening the stored folders checks those.
    pub fn of_this_build() -> Self {
        let mut tracer = Tracer::default();
        tracer.add::<Hello>("hello");
        tracer.add::<Greeting>("greeting");
        tracer.add::<Founding>("from a founder");
        tracer.add::<Result<(), Rejection>>("to a founder");
        tracer.add::<worker::FromWorker>("from a worker");
        tracer.add::<worker::ToWorker>("to a worker");
        tracer.add::<peer::PeerMessage>("between nodes");
        tracer.add::<ClusterMap>("map");
        tracer.add::<log::Record>("log record");
        tracer.add::<Vec<log::Mutation>>("entry or snapshot");
        tracer.add::<archive::Contents>("start of a backup");
        tracer.add::<Option<archive::Part>>("part of a backup");
        tracer.schema
    }

    pub fn changes_since(&self, earlier: &Self) -> Changes {
        let mut comparison = Comparison { old: earlier, new: self, changes: Changes::default() };
        for (root, old) in &earlier.roots {
            comparison.layouts(root, old, &self.roots[root]);
        }
        comparison.changes
    }

    fn resolve<'a>(&'a self, layout: &'a Layout) -> &'a Layout {
        if let Layout::Named(name) = layout { self.resolve(&self.types[name]) } else { layout }
    }
}

struct Comparison<'a> {
    old: &'a Schema,
    new: &'a Schema,
    changes: Changes,
}

impl Comparison<'_> {
    fn layouts(&mut self, place: &str, old: &Layout, new: &Layout) {
        use Layout::*;
        let inside = if let Named(name) = new { name } else { place };
        match (self.old.resolve(old), self.new.resolve(new)) {
            (Primitive(old), Primitive(new)) if old == new => {}
            (Option(old), Option(new)) | (List(old), List(new)) => self.layouts(place, old, new),
            (Fields(old), Fields(new)) if old.len() == new.len() => self.fields(inside, old, new),
            (Variants(old), Variants(new)) if old.len() <= new.len() => {
                self.fields(inside, old, new);
                let added = new[old.len()..].iter().map(|(name, _)| format!("{inside}.{name}"));
                self.changes.added.extend(added);
            }
            _ => _ = self.changes.broken.insert(format!("{inside} is encoded differently")),
        }
    }

    fn fields(&mut self, place: &str, old: &[Field], new: &[Field]) {
        for ((old_name, old_layout), (name, layout)) in old.iter().zip(new) {
            if old_name != name && !old_name.is_empty() && new.iter().any(|it| it.0 == *old_name) {
                self.changes.broken.insert(format!("{place}.{old_name} has moved"));
            } else {
                self.layouts(&format!("{place}.{name}"), old_layout, layout);
            }
        }
    }
}

#[test]
fn renaming_is_no_change_appending_a_variant_is_an_addition_and_all_else_breaks() {
    /// Compares two enums that are deep inside a message. Returns the numbers added and broken.
    macro_rules! changes {
        ($($variants:tt),*) => {{
            let [old, new] = [$({
                #[derive(Deserialize)]
                #[allow(dead_code)]
                enum Inner $variants
                let mut tracer = Tracer::default();
                tracer.add::<Result<u8, BTreeMap<u8, Option<Inner>>>>("message");
                tracer.schema
            }),*];
            let Changes { added, broken } = new.changes_since(&old);
            (added.len(), broken.len())
        }};
    }
    assert_eq!(changes!({ A, B { x: u32 } }, { C, D { y: u32 } }), (0, 0));
    assert_eq!(changes!({ A, B }, { A, B, C(u8) }), (1, 0));
    assert_eq!(changes!({ A, B }, { A, C, B }), (1, 1));
    assert_eq!(changes!({ A, B }, { B, A }), (0, 2));
    assert_eq!(changes!({ A, B }, { A }), (0, 1));
    assert_eq!(changes!({ A, B(u8) }, { A, B(u64) }), (0, 1));
    assert_eq!(changes!({ A, B { x: u8 } }, { A, B { x: u8, y: u8 } }), (0, 1));
    assert_eq!(changes!({ A, B { x: u8, y: u8 } }, { A, B { y: u8, x: u8 } }), (0, 2));
}
