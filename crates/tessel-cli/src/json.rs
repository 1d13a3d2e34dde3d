//! Values as JSON, with nothing lost. The commands and the dump share this form.
//!
//! Whatever JSON has no form for is an object whose first key begins with `$`, such as
//! `{"$ref": "ID"}` for a handle. `docs/backups.md` lists them.

use std::collections::HashSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Map, Number, Value, json};
use tessel::{AnyHandle, Attempt, Dynamic, Id, Tessel, binding};

pub fn to_json(value: &Dynamic) -> Value {
    match value {
        Dynamic::Nil => Value::Null,
        Dynamic::Boolean(truth) => json!(truth),
        Dynamic::Integer(number) => number.as_i64().map_or(json!(number.as_u64()), Value::from),
        Dynamic::F32(number) => json!({ "$f32": number.to_string() }),
        Dynamic::F64(number) => Number::from_f64(*number)
            .map_or_else(|| json!({ "$f64": number.to_string() }), Value::Number),
        Dynamic::String(text) => json!(String::from_utf8_lossy(text.as_bytes())),
        Dynamic::Binary(bytes) => json!({ "$bytes": hex::encode(bytes) }),
        Dynamic::Array(items) => items.iter().map(to_json).collect(),
        Dynamic::Map(entries) => match field_names(entries) {
            Some(names) => names.into_iter().zip(entries.iter().map(|it| to_json(&it.1))).collect(),
            None => {
                let pair = |(key, it): &(_, _)| Value::from(vec![to_json(key), to_json(it)]);
                Value::from_iter([("$map", entries.iter().map(pair).collect::<Value>())])
            }
        },
        Dynamic::Ext(kind, bytes) => match binding::unheld(value) {
            Some(handle) => json!({ "$ref": handle.id().to_string() }),
            None => json!({ "$extension": kind, "$bytes": hex::encode(bytes) }),
        },
    }
}

/// A map's keys, if they can be those of an object: all are text, differ, and have no `$` in front.
fn field_names(entries: &[(Dynamic, Dynamic)]) -> Option<Vec<&str>> {
    let mut seen = HashSet::new();
    let names = entries.iter().map(|(key, _)| key.as_str());
    names.map(|name| name.filter(|name| !name.starts_with('$') && seen.insert(*name))).collect()
}

pub fn from_json(tessel: &Tessel, json: &Value) -> Attempt<Dynamic> {
    Ok(to_dynamic(json, &mut |id| Ok(binding::adopt(tessel, id)))?)
}

/// Makes the handle that has an id.
type Handles<'a> = dyn FnMut(Id) -> Result<AnyHandle> + 'a;

pub fn to_dynamic(json: &Value, handles: &mut Handles) -> Result<Dynamic> {
    let mut convert = |json| to_dynamic(json, handles);
    Ok(match json {
        Value::Null => Dynamic::Nil,
        Value::Bool(truth) => (*truth).into(),
        Value::Number(number) => (number.as_u64().map(Dynamic::from))
            .or(number.as_i64().map(Dynamic::from))
            .unwrap_or(number.as_f64().unwrap_or(f64::NAN).into()),
        Value::String(text) => text.as_str().into(),
        Value::Array(items) => Dynamic::Array(items.iter().map(convert).collect::<Result<_>>()?),
        Value::Object(fields) if fields.keys().any(|key| key.starts_with('$')) => {
            special(fields, handles)?
        }
        Value::Object(fields) => {
            let entries = fields.iter().map(|(key, it)| Ok((key.as_str().into(), convert(it)?)));
            Dynamic::Map(entries.collect::<Result<_>>()?)
        }
    })
}

fn special(fields: &Map<String, Value>, handles: &mut Handles) -> Result<Dynamic> {
    let mut fields: Vec<_> = fields.iter().map(|(key, it)| (key.as_str(), it)).collect();
    fields.sort_by_key(|&(key, _)| key);
    Ok(match fields[..] {
        [("$ref", id)] => handles(text(id)?.parse()?)?.to_dynamic(),
        [("$bytes", digits)] => Dynamic::Binary(bytes(digits)?),
        [("$bytes", digits), ("$extension", kind)] => {
            Dynamic::Ext(serde_json::from_value(kind.clone())?, bytes(digits)?)
        }
        [("$f32", number)] => Dynamic::F32(text(number)?.parse()?),
        [("$f64", number)] => Dynamic::F64(text(number)?.parse()?),
        [("$map", Value::Array(pairs))] => {
            let entry = |pair: &Value| match pair.as_array().map(Vec::as_slice) {
                Some([key, it]) => Ok((to_dynamic(key, handles)?, to_dynamic(it, handles)?)),
                _ => bail!("{pair} is not a key and a value"),
            };
            Dynamic::Map(pairs.iter().map(entry).collect::<Result<_>>()?)
        }
        _ => bail!("`{}` has no meaning here; write such a key inside a `$map`", fields[0].0),
    })
}

/// Parses JSON that a person may have typed. It refuses what the parser would silently change.
pub fn parse(text: &str) -> Result<Value> {
    let json = serde_json::from_str(text).map_err(|error| {
        let (message, column) = (error.to_string(), error.column());
        let (cause, _) = message.rsplit_once(" at line ").unwrap_or((&message, ""));
        anyhow!("it is not JSON ({cause}, at column {column})")
    })?;
    check(text, &json).map(|()| json)
}

/// Fails if `json`, which was parsed from `text`, has lost a part of it: an integer that is too wide
/// to store, which the parser rounds to a float, or the first of two values for one key.
pub fn check(text: &str, json: &Value) -> Result<()> {
    let (mut is_in_text, mut is_escaped, mut keys) = (false, false, 0);
    let words = text.split(|it: char| {
        is_in_text ^= it == '"' && !is_escaped;
        is_escaped = it == '\\' && !is_escaped;
        keys += usize::from(it == ':' && !is_in_text);
        is_in_text || !(it.is_ascii_alphanumeric() || "+-.".contains(it))
    });
    for word in words {
        let digits = word.strip_prefix('-').unwrap_or(word);
        let is_integer = !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
        ensure!(
            !is_integer || word.parse::<i64>().is_ok() || word.parse::<u64>().is_ok(),
            "the integer {word} does not fit in 64 bits; write it as text, or as the float {word}.0"
        );
    }
    ensure!(keys == keys_in(json), "an object has the same key twice");
    Ok(())
}

fn keys_in(json: &Value) -> usize {
    match json {
        Value::Array(items) => items.iter().map(keys_in).sum(),
        Value::Object(fields) => fields.len() + fields.values().map(keys_in).sum::<usize>(),
        _ => 0,
    }
}

pub fn text(json: &Value) -> Result<&str> {
    json.as_str().with_context(|| format!("{json} is not text"))
}

pub fn bytes(json: &Value) -> Result<Vec<u8>> {
    hex::decode(text(json)?).with_context(|| format!("{json} is not hexadecimal"))
}
