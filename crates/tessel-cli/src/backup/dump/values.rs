//! Stored values as JSON, with nothing lost.
//!
//! This is [the JSON](crate::json) that `tessel get` prints. A value that would not come back from
//! it byte for byte is given in hexadecimal.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value as Json, json};
use tessel::{Dynamic, Id, binding};
use tessel_wire::{
    ClusterId, Content, Delivery, Schedule, Shape, Span, Value, VarId, WallTime, limits,
};

use super::{Line, field};
use crate::json::{bytes, text, to_dynamic, to_json};

/// The field that has the time left in a span of this kind.
fn span_field(span: Span) -> &'static str {
    match span {
        Span::Delay => "delay_us",
        Span::Lease => "lease_us",
    }
}

/// Adds the field that says when a timer or a job is due.
pub fn put_schedule(schedule: Schedule, line: &mut Json) {
    match schedule {
        Schedule::Unstarted(span, left) => line[span_field(span)] = json!((WallTime(0) + left).0),
        other => line["due_us"] = json!(other.expected(WallTime(0)).0),
    }
}

/// Removes from a timer's line the field that says when it is due, if it is armed.
pub fn take_schedule(line: &mut Line) -> Result<Option<Schedule>> {
    let mut schedule = None;
    for span in [None, Some(Span::Delay), Some(Span::Lease)] {
        let name = span.map_or("due_us", span_field);
        let Some(json) = line.remove(name) else { continue };
        let us =
            json.as_u64().with_context(|| format!("`{name}` is not a number of microseconds"))?;
        let unstarted = |span| Schedule::Unstarted(span, Duration::from_micros(us));
        let earlier = schedule.replace(span.map_or(Schedule::At(WallTime(us)), unstarted));
        ensure!(earlier.is_none(), "a line has only one of `due_us`, `delay_us` and `lease_us`");
    }
    Ok(schedule)
}

/// Converts the values of one cluster.
#[derive(Clone, Copy)]
pub struct Values(pub ClusterId);

impl Values {
    /// Adds `count` to a line; or `value` and perhaps `suffix`; or `raw` and perhaps `refs`.
    pub fn put(self, content: &Content, line: &mut Line) {
        // On a job's line, a suffix would be taken for its tries.
        let is_job = line.contains_key("job");
        let is_clear = |it: &Line| !(is_job && it.contains_key("suffix"));
        line.extend(match content {
            Content::Count(count) => Line::from_iter([("count".into(), json!(count))]),
            Content::Value(value) => {
                self.readable(value).filter(is_clear).unwrap_or_else(|| raw(value))
            }
        })
    }

    /// Removes from a line what [`Self::put`] added.
    pub fn take(self, line: &mut Line) -> Result<Content> {
        match line.remove("count") {
            Some(count) => Ok(Content::Count(natural(&count).context("`count` is not a count")?)),
            None => self.take_value(line).map(Content::Value),
        }
    }

    /// Removes from a `create` line all that describes the variable.
    pub fn take_shape(self, var: VarId, line: &mut Line) -> Result<Shape> {
        let capacity = |line: &mut Line| {
            let capacity = line.remove("capacity").as_ref().map(natural).transpose()?;
            ensure!(capacity != Some(0), "a `capacity` is at least 1");
            Ok(capacity)
        };
        Ok(match text(&field(line, "kind")?)? {
            "cell" => Shape::One(self.take(line)?),
            "array" => {
                let len = natural(&field(line, "len")?)? as u64;
                ensure!(len <= limits::ARRAY_LEN, "the array is too long");
                Shape::Array { len, fill: self.take(line)? }
            }
            "bag" => capacity(line)?.map_or(Shape::Bag, |capacity| Shape::BoundedBag { capacity }),
            "queue" => Shape::Queue { capacity: capacity(line)? },
            "map" => Shape::Table,
            "records" => Shape::RecordTable,
            "timer" => {
                let Some(schedule) = take_schedule(line)? else {
                    return Ok(Shape::Timer(Value::default()));
                };
                let (target, item) = (variable(&field(line, "target")?)?, self.take_value(line)?);
                ensure!(target.host == var.host, "a timer must be on its target's host");
                Shape::Timer(Delivery { schedule, target, item }.to_cell())
            }
            other => {
                bail!(
                    "there is no kind `{other}`, only cell, array, bag, queue, map, records and timer"
                )
            }
        })
    }

    pub fn take_value(self, line: &mut Line) -> Result<Value> {
        let value = match (line.remove("value"), line.remove("raw")) {
            (Some(json), None) => {
                let suffix = line.remove("suffix").as_ref().map(bytes).transpose()?;
                self.encode(&json, &suffix.unwrap_or_default())?
            }
            (None, Some(digits)) => {
                let refs = line.remove("refs").unwrap_or(json!([]));
                let refs = refs.as_array().context("`refs` is not a list")?.iter().map(variable);
                Value::new(&bytes(&digits)?, refs.collect::<Result<_>>()?)
            }
            _ => bail!("it needs either `value` or `raw`"),
        };
        within_limit(value)
    }

    pub fn encode(self, json: &Json, suffix: &[u8]) -> Result<Value> {
        let (mut bytes, mut refs) = (Vec::new(), Vec::new());
        let dynamic = to_dynamic(json, &mut |id| {
            refs.push(id.variable());
            Ok(binding::handle(self.0, id))
        })?;
        rmpv::encode::write_value(&mut bytes, &dynamic)?;
        bytes.extend(suffix);
        refs.sort_unstable();
        refs.dedup();
        Ok(Value::new(&bytes, refs))
    }

    /// The readable form, if reading its text gives the same value back.
    fn readable(self, value: &Value) -> Option<Line> {
        let mut suffix = value.bytes();
        let dynamic = rmpv::decode::read_value(&mut suffix).ok()?;
        let mut line = Line::from_iter([("value".into(), to_json(&dynamic))]);
        line.extend((!suffix.is_empty()).then(|| ("suffix".into(), json!(hex::encode(suffix)))));
        let mut reread = serde_json::from_str(&serde_json::to_string(&line).ok()?).ok()?;
        (self.take_value(&mut reread).ok()? == *value).then_some(line)
    }
}

fn raw(value: &Value) -> Line {
    let mut line = Line::from_iter([("raw".into(), json!(hex::encode(value.bytes())))]);
    if !value.refs().is_empty() {
        line.insert("refs".into(), value.refs().iter().map(ToString::to_string).collect());
    }
    line
}

pub fn within_limit(value: Value) -> Result<Value> {
    ensure!(value.weight() <= limits::VALUE_BYTES, "its value is too large");
    Ok(value)
}

/// The value or the item that a variable is created with.
pub fn value_in(shape: &Shape) -> Option<Value> {
    match shape {
        Shape::One(Content::Value(value)) | Shape::Array { fill: Content::Value(value), .. } => {
            Some(value.clone())
        }
        Shape::Timer(cell) => Delivery::of(cell).map(|delivery| delivery.item),
        _ => None,
    }
}

pub fn handles_in(value: &Value) -> Vec<Id> {
    let mut handles = Vec::new();
    let mut parts = Vec::from_iter(rmpv::decode::read_value(&mut value.bytes()));
    while let Some(part) = parts.pop() {
        match part {
            Dynamic::Array(items) => parts.extend(items),
            Dynamic::Map(entries) => parts.extend(entries.into_iter().flat_map(<[_; 2]>::from)),
            other => handles.extend(binding::unheld(&other).map(|handle| handle.id())),
        }
    }
    handles
}

pub fn natural(json: &Json) -> Result<i64> {
    json.as_i64()
        .filter(|&number| number >= 0)
        .with_context(|| format!("{json} is not a whole number from 0 up, in plain digits"))
}

/// A variable is written as the middle part of a handle's id.
pub fn variable(json: &Json) -> Result<VarId> {
    let id = format!("var:{}", text(json)?).parse::<Id>().ok();
    id.map(Id::variable).with_context(|| format!("{json} is not a variable, such as 1.9f3a61c0.7"))
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUES: Values = Values(ClusterId(7));

    /// The line that stands for a value, which must give that value back.
    fn dumped(value: Value) -> Json {
        let (content, mut line) = (Content::Value(value), Line::new());
        VALUES.put(&content, &mut line);
        let mut reread: Line = serde_json::from_str(&json!(line).to_string()).unwrap();
        assert_eq!(VALUES.take(&mut reread).unwrap(), content);
        assert!(reread.is_empty());
        line.into()
    }

    #[test]
    fn what_json_has_no_form_for_is_still_readable() {
        let json = json!([
            { "$ref": "queue:2.a1.7:300" },
            { "$bytes": "00ff" },
            { "$extension": 5, "$bytes": "01" },
            { "$f32": "0.1" },
            { "$f64": "-inf" },
            { "$map": [[1, "one"], ["$ref", "not a handle"]] },
            { "z": u64::MAX, "a": [1.0, 1, -0.0, 0.1 + 0.2, null] },
        ]);
        let value = VALUES.encode(&json, &[0, 9]).unwrap();
        assert_eq!(value.refs().len(), 1);
        assert_eq!(dumped(value), json!({ "value": json, "suffix": "0009" }));
    }

    #[test]
    fn any_bytes_come_back_exactly() {
        let wide_one = Value::from(&[0xcd, 0, 1][..]);
        assert_eq!(dumped(wide_one), json!({ "raw": "cd0001" }));
        dumped(Value::from(&[0x91; 1 << 19][..]));
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let bytes: Vec<_> = (0..random.usize(..24)).map(|_| random.u8(..)).collect();
            let refs =
                (0..random.u32(..8) / 7).map(|serial| VarId { serial, ..VarId::root(1.into()) });
            dumped(Value::new(&bytes, refs.collect()));
        }
    }
}
