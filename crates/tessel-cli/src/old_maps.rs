//! Finding the ordered maps that need `tessel rebuild`.

use std::ops::ControlFlow;
use std::time::Duration;

use anyhow::Result;
use tessel::Kind;
use tessel::binding::{Collation, OrderedLayout};
use tessel_launch::Survey;
use tessel_wire::Found;

use crate::inspector::Inspector;
use crate::output::{one_line, say};

/// The paths of the maps that have the order of release 0.3, as far as a search from the names finds them within
/// `timeout`. It also tells whether that search was complete.
pub fn old_maps(survey: &Survey, timeout: Duration) -> (Vec<String>, bool) {
    let open = || Inspector::of(survey, timeout);
    let (Some(mut searcher), mut maps) = (open(), Vec::new()) else { return (Vec::new(), false) };
    let mut is_complete = searcher.search(survey.map.name_hosts.iter().copied(), |reached| {
        if reached.id.kind() == Kind::OrderedMap {
            maps.push(reached.clone());
        }
        ControlFlow::Continue(())
    });
    let mut reader = open();
    maps.retain(|map| match reader.as_mut().and_then(|it| it.read(map.id.key())) {
        Some(Found::Value(root)) => OrderedLayout::stored_in(&root)
            .is_some_and(|it| it.orders[0].collation == Collation::V0_3),
        // The search gives a map's trees too, which begin with a count.
        found => {
            is_complete &= found.is_some();
            false
        }
    });
    (maps.iter().map(|map| map.path.to_string()).collect(), is_complete)
}

pub fn print_old_maps(paths: &[String], is_complete: bool) -> Result<()> {
    if !paths.is_empty() {
        say(
            "\nThese maps have the order of release 0.3. A range of one is refused where that is not the order of its values.",
        )?;
    }
    for path in paths {
        say(format_args!("  tessel rebuild '{}'", one_line(path).replace('\'', r"'\''")))?;
    }
    if !is_complete {
        say("\nThe search for ordered maps of release 0.3 did not reach every variable.")?;
    }
    Ok(())
}
