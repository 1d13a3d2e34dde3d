//! Values as JSON.
//!
//! JSON has no references and no bytes, so they are written `{"$ref": "ID"}` and
//! `{"$bytes": "HEX"}`, both ways. A map's keys are shown as text whatever they are.

use serde_json::{Map, Number, Value, json};
use tessel::{AnyHandle, Attempt, Dynamic, Tessel};

const REFERENCE: &str = "$ref";
const BYTES: &str = "$bytes";

pub fn to_json(value: &Dynamic) -> Value {
    match value {
        Dynamic::Nil => Value::Null,
        Dynamic::Boolean(truth) => json!(truth),
        Dynamic::Integer(number) => number.as_i64().map_or(json!(number.as_u64()), Value::from),
        Dynamic::F32(number) => float((*number).into()),
        Dynamic::F64(number) => float(*number),
        Dynamic::String(text) => json!(String::from_utf8_lossy(text.as_bytes())),
        Dynamic::Binary(bytes) => json!({ BYTES: hex::encode(bytes) }),
        Dynamic::Array(items) => items.iter().map(to_json).collect(),
        Dynamic::Map(entries) => {
            entries.iter().map(|(key, value)| (key_text(key), to_json(value))).collect()
        }
        Dynamic::Ext(kind, bytes) => match AnyHandle::from_dynamic(value) {
            Some(handle) => json!({ REFERENCE: handle.id().to_string() }),
            None => json!({ "$extension": kind, BYTES: hex::encode(bytes) }),
        },
    }
}

/// Infinities and NaN become text.
fn float(number: f64) -> Value {
    Number::from_f64(number).map_or_else(|| json!(number.to_string()), Value::Number)
}

fn key_text(key: &Dynamic) -> String {
    match to_json(key) {
        Value::String(text) => text,
        other => other.to_string(),
    }
}

pub fn from_json(tessel: &Tessel, value: &Value) -> Attempt<Dynamic> {
    Ok(match value {
        Value::Null => Dynamic::Nil,
        Value::Bool(truth) => (*truth).into(),
        Value::Number(number) => (number.as_u64().map(Dynamic::from))
            .or(number.as_i64().map(Dynamic::from))
            .unwrap_or(number.as_f64().unwrap_or(f64::NAN).into()),
        Value::String(text) => text.as_str().into(),
        Value::Array(items) => Dynamic::Array(
            items.iter().map(|item| from_json(tessel, item)).collect::<Attempt<_>>()?,
        ),
        Value::Object(fields) => from_object(tessel, fields)?,
    })
}

fn from_object(tessel: &Tessel, fields: &Map<String, Value>) -> Attempt<Dynamic> {
    let only = |key| fields.get(key).filter(|_| fields.len() == 1).and_then(Value::as_str);
    if let Some(id) = only(REFERENCE) {
        return Ok(tessel.handle(id.parse()?)?.to_dynamic());
    }
    if let Some(digits) = only(BYTES) {
        return Ok(Dynamic::Binary(hex::decode(digits)?));
    }
    let entries =
        (fields.iter()).map(|(key, value)| Ok((key.as_str().into(), from_json(tessel, value)?)));
    Ok(Dynamic::Map(entries.collect::<Attempt<_>>()?))
}
