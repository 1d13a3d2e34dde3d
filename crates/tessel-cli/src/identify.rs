//! Finds what a typed id stands for. Dumps and errors print ids without their kinds, and a host knows only
//! a variable's shape. It takes the root of a copied variable or a spread map for a plain variable.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use anyhow::{Context, Result, ensure};
use tessel::binding::{OrderedLayout, RecordLayout};
use tessel::{Dynamic, Id, Kind, binding};
use tessel_launch::Survey;
use tessel_wire::forward::{FORWARD, Moved};
use tessel_wire::inspect::Outline;
use tessel_wire::{Found, Value, VarId};
use tessel_worker::Copies;

use crate::client::Client;
use crate::inspector::{Inspector, Reached, VALUE, id, id_from_outline, parts_in};

pub struct Identity {
    pub id: Id,
    /// The named variable of another kind that it is a part of, if there is one.
    pub part_of: Option<Reached>,
    /// Whether a name is known to lead to it.
    pub is_named: bool,
}

impl Identity {
    fn bare(id: Id) -> Self {
        Self { id, part_of: None, is_named: false }
    }
}

/// Returns `None` only if there is known to be no such variable.
pub fn identify(var: VarId, client: &Client) -> Result<Option<Identity>> {
    let survey = client.survey()?;
    if !survey.map.hosts.contains_key(&var.host) {
        return Ok(None);
    }
    let silent = || format!("host {} did not say what {var} is; see `tessel status`", var.host);
    let mut inspector = Inspector::of(&survey, client.timeout).with_context(silent)?;
    let Some(outline) = inspector.outline_waking(var) else {
        ensure!(inspector.is_missing(var), silent());
        if let Found::Value(fill) = inspector.read(var.at(FORWARD)).with_context(silent)?
            && let Some(whole) = binding::decode(&fill).as_ref().and_then(binding::unheld)
            && let Found::Value(root) =
                inspector.read(whole.id().variable().head()).with_context(silent)?
        {
            return Ok(id_of_first_part(var, whole.id(), &root).map(Identity::bare));
        }
        return Ok(None);
    };
    let mut id = id_from_outline(var, outline);
    if !matches!(outline, Outline::Var | Outline::Counter) || var.is_inborn() {
        return Ok(Some(Identity::bare(id)));
    }
    let values =
        inspector.inspect(&[(var.head(), VALUE)]).pop().flatten().with_context(silent)?.values;
    if let Some((_, root)) = values.first() {
        let first_part = root.refs().first().filter(|_| root.bytes().is_empty());
        let first_part = first_part.map(|&it| inspector.outline_waking(it).with_context(silent));
        id = id_of_root(var, root, first_part.transpose()?).unwrap_or(id);
    }
    let found = find_by_name(var, client)?;
    let id = found.as_ref().map_or(id, |it| it.id);
    Ok(Some(Identity {
        id,
        is_named: found.is_some(),
        part_of: found.filter(|it| it.kind != id.kind()),
    }))
}

/// The copied variable that has `var` as the stamp or the value of a copy, whether or not a name leads to it.
/// It fails if the hosts' search gives up. An id does not tell, since the copy beside the root has an ordinary one.
pub fn root_of_copy(var: VarId, client: &Client) -> Result<Option<Id>> {
    let survey = client.survey()?;
    let silent = || format!("a host did not say what refers to {var}; see `tessel status`");
    let mut inspector = Inspector::of(&survey, client.timeout).with_context(silent)?;
    // A copy is a counter and the variable just after it. Nothing else needs the hosts to search.
    let mut is = |offset, outline| {
        let var = VarId { serial: var.serial.wrapping_add_signed(offset), ..var };
        inspector.outline_waking(var).map_or_else(|| !inspector.is_missing(var), |it| it == outline)
    };
    if ![-1, 0].into_iter().any(|at| is(at, Outline::Counter) && is(at + 1, Outline::Var)) {
        return Ok(None);
    }
    let lists_copies = |referrer: VarId| {
        let found = inspector.read(referrer.head()).with_context(silent)?;
        Ok(matches!(found, Found::Value(root) if Copies::listed_in(&root).is_some()))
    };
    let root = find_referrer(var, "one copy of a copied variable", &survey, client, lists_copies)?;
    Ok(root.map(|it| id(Kind::Copied, it, 0)))
}

/// A variable that refers to `var` and passes `test`, which shows that `var` is `what`. It fails if the hosts' search gives up.
fn find_referrer(
    var: VarId,
    what: &str,
    survey: &Survey,
    client: &Client,
    mut test: impl FnMut(VarId) -> Result<bool>,
) -> Result<Option<VarId>> {
    let silent = || format!("a host did not say what refers to {var}; see `tessel status`");
    let answers = BTreeMap::from_iter(survey.why(var, client.timeout));
    for &(referrer, _) in answers.values().flatten().flat_map(|why| &why.referrers) {
        if test(referrer)? {
            return Ok(Some(referrer));
        }
    }
    for &host in survey.map.hosts.keys() {
        let why = survey.leader(host).and_then(|node| answers.get(&node)?.as_ref().ok());
        ensure!(
            !why.with_context(silent)?.partial,
            "{var} may be {what}, and the hosts have too many variables to find out; set it by a \
             name or a path that leads to it, or from a program"
        );
    }
    Ok(None)
}

/// Whether `var` has the form of a channel, its tail or one of its links, and no name shows it to be anything else.
/// Hosts know those only as an array and as plain variables (`tessel/src/kinds/chan.rs`).
pub fn may_be_in_channel(var: VarId, client: &Client) -> Result<bool> {
    let survey = client.survey()?;
    if var.is_inborn() || !survey.map.hosts.contains_key(&var.host) {
        return Ok(false);
    }
    let silent = || format!("a host did not say what {var} is; see `tessel status`");
    let mut inspector = Inspector::of(&survey, client.timeout).with_context(silent)?;
    let Some(outline) = inspector.outline_waking(var) else {
        ensure!(inspector.is_missing(var), silent());
        return Ok(false);
    };
    let mut head_of = |var: VarId| match inspector.read(var.head()).with_context(silent)? {
        Found::Value(value) | Found::SpeculativeValue { value, .. } => {
            anyhow::Ok(binding::decode(&value))
        }
        _ => Ok(None),
    };
    let is_link = |it: &Dynamic| binding::unheld(it).is_some_and(|it| it.kind() == Kind::Var);
    let needs_pointer = match (outline, head_of(var)?) {
        (Outline::VarArray { len: 2 }, Some(tail)) if is_link(&tail) => false,
        (Outline::Var, Some(Dynamic::Array(pair))) if matches!(&pair[..], [_, next] if is_link(next)) => {
            false
        }
        // The last link holds nil, and its tail points at it. A channel's first element points at its tail.
        (Outline::Var, Some(value)) if value.is_nil() || is_link(&value) => true,
        _ => return Ok(false),
    };
    if let Some(named) = find_by_name(var, client)? {
        return Ok(named.kind == Kind::Chan);
    }
    let points_at_it = |referrer| {
        let first = head_of(referrer)?.as_ref().and_then(binding::unheld);
        Ok(first.is_some_and(|it| it.id().variable() == var))
    };
    Ok(!needs_pointer
        || find_referrer(var, "a part of a channel", &survey, client, points_at_it)?.is_some())
}

/// The path by which a name leads to `var`, or to the larger variable that it is a part of.
pub fn find_by_name(var: VarId, client: &Client) -> Result<Option<Reached>> {
    let survey = client.survey()?;
    let silent = "no host said which names there are; see `tessel status`";
    let mut found = None;
    let mut inspector = Inspector::of(&survey, client.timeout).context(silent)?;
    inspector.search(survey.map.name_hosts.iter().copied(), |reached| {
        if reached.id.variable() != var {
            return ControlFlow::Continue(());
        }
        found = Some(reached.clone());
        ControlFlow::Break(())
    });
    Ok(found)
}

/// The id that a [forward](tessel_wire::forward) had as a part of the array `whole`, which holds `root`.
fn id_of_first_part(var: VarId, whole: Id, root: &Value) -> Option<Id> {
    let parts = Moved::stored_in(root)?.first;
    let place = parts.iter().position(|&it| it == var)? as u64;
    let kind =
        if whole.kind() == Kind::SpreadCounterArray { Kind::CounterArray } else { Kind::VarArray };
    Some(id(kind, var, whole.key().index.saturating_sub(place).div_ceil(parts.len() as u64)))
}

/// The id of a variable that holds `root`, if that lists the parts of a larger variable.
fn id_of_root(var: VarId, root: &Value, first_part: Option<Outline>) -> Option<Id> {
    let parts = parts_in(root);
    let are_all = |kind| !parts.is_empty() && parts.iter().all(|it| it.kind() == kind);
    let len = || parts.iter().map(|it| it.key().index).sum();
    let (kind, extent) = match first_part {
        Some(Outline::Queue { .. }) => (Kind::WorkQueue, 1),
        _ if Copies::listed_in(root).is_some() => (Kind::Copied, 0),
        _ if RecordLayout::stored_in(root).is_some() => (Kind::RecordMap, 0),
        _ if OrderedLayout::stored_in(root).is_some() => (Kind::OrderedMap, 0),
        _ if are_all(Kind::Map) => (Kind::SpreadMap, 0),
        _ if are_all(Kind::VarArray) => (Kind::SpreadVarArray, len()),
        _ if are_all(Kind::CounterArray) => (Kind::SpreadCounterArray, len()),
        _ => return None,
    };
    Some(id(kind, var, extent))
}
