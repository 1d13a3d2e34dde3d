//! Paths, which say how to reach a variable: `hall[shelves][3]`.
//!
//! `tessel status` prints them, and `get`, `set` and `watch` take them. A path is a name or an id,
//! followed by any number of [steps](Step). A name that could be misread is written as a JSON string.
//! Space around a name or a key means nothing, unless it is inside quotes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use serde_json::Value;
use tessel::Id;

use crate::json;

/// The key that leads from a work queue to its dead letters.
pub const DEAD_LETTERS: &str = "dead_letters";

#[derive(Clone, Debug, PartialEq)]
pub struct Path {
    pub root: Root,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Root {
    Name(String),
    Id(Id),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// `[JSON]`, or `[TEXT]` that is not JSON: an array's element, a map's entry, or a part of a value. If a
    /// handle is stored there, the step leads on to its variable.
    Key(Value),
    /// `[]`: the variable that this one refers to, when its whole value is a handle.
    Follow,
    /// `[#HEX]`: a map's entry, by the hash of its key. That is all that a host knows of a missing
    /// key.
    Hash(u64),
}

impl Path {
    pub fn of(root: Root) -> Self {
        Self { root, steps: Vec::new() }
    }

    pub fn then(&self, step: Step) -> Self {
        let mut path = self.clone();
        path.steps.push(step);
        path
    }

    /// Roughly how many bytes it takes in memory.
    pub fn weight(&self) -> usize {
        fn of_key(key: &Value) -> usize {
            size_of::<Value>()
                + match key {
                    Value::String(text) => text.len(),
                    Value::Array(items) => items.iter().map(of_key).sum(),
                    Value::Object(fields) => {
                        fields.iter().map(|(name, it)| 128 + name.len() + of_key(it)).sum()
                    }
                    _ => 0,
                }
        }
        let of_step = |step: &Step| match step {
            Step::Key(key) => of_key(key),
            Step::Follow | Step::Hash(_) => size_of::<Step>(),
        };
        let name = if let Root::Name(name) = &self.root { name.len() } else { 0 };
        name + self.steps.iter().map(of_step).sum::<usize>()
    }
}

/// Whether a key that is text is printed without quotes.
fn is_word(text: &str) -> bool {
    text.starts_with(char::is_alphabetic)
        && text.chars().all(|it| it.is_alphanumeric() || "_-./:@".contains(it))
        && !matches!(text, "true" | "false" | "null")
}

fn is_plain_name(name: &str) -> bool {
    let is_plain = |it: char| !it.is_control() && !it.is_whitespace() && !"[\"".contains(it);
    name.chars().all(is_plain) && name.parse::<Id>().is_err()
}

impl fmt::Display for Path {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.root {
            Root::Id(id) => write!(f, "{id}"),
            Root::Name(name) if is_plain_name(name) => f.write_str(name),
            Root::Name(name) => write!(f, "{}", Value::from(name.as_str())),
        }?;
        self.steps.iter().try_for_each(|step| write!(f, "{step}"))
    }
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Key(Value::String(word)) if is_word(word) => write!(f, "[{word}]"),
            Self::Key(key) => write!(f, "[{key}]"),
            Self::Follow => f.write_str("[]"),
            Self::Hash(hash) => write!(f, "[#{hash:x}]"),
        }
    }
}

impl FromStr for Path {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse(text.trim()).map_err(|why| {
            format!("{text:?} is not a path, such as stock[7] or users[ann]: {why:#}")
        })
    }
}

fn parse(text: &str) -> Result<Path> {
    let (root, mut rest) = if text.starts_with('"') {
        let (name, rest) = split_json(text)?;
        (Root::Name(json::text(&name)?.into()), rest)
    } else {
        let (root, rest) = text.split_at(text.find('[').unwrap_or(text.len()));
        let root = root.trim_end();
        (root.parse().map_or_else(|_| Root::Name(root.into()), Root::Id), rest)
    };
    let mut path = Path::of(root);
    while !rest.is_empty() {
        let inside = rest.trim_start().strip_prefix('[');
        let inside = inside.with_context(|| format!("`{rest}` is not in brackets"))?;
        let (step, after) = split_step(inside.trim_start())?;
        rest = after.trim_start().strip_prefix(']').context("a `]` is missing")?;
        path.steps.push(step);
    }
    Ok(path)
}

/// Takes a step off the front of `text`, up to its closing bracket.
fn split_step(text: &str) -> Result<(Step, &str)> {
    if text.starts_with(['"', '[', '{']) {
        return split_json(text).map(|(key, rest)| (Step::Key(key), rest));
    }
    let (word, rest) = text.split_at(text.find(']').unwrap_or(text.len()));
    let word = word.trim_end();
    let step = match (word.strip_prefix('#'), serde_json::from_str(word)) {
        _ if word.is_empty() => Step::Follow,
        _ if word.starts_with(['\'', '‘', '“']) => bail!("text takes plain double quotes"),
        (Some(digits), _) => Step::Hash(
            u64::from_str_radix(digits, 16)
                .ok()
                .with_context(|| format!("`{word}` is not a hash; put text in double quotes"))?,
        ),
        (None, Ok(key)) => json::check(word, &key).map(|()| Step::Key(key))?,
        (None, Err(_)) => Step::Key(word.into()),
    };
    Ok((step, rest))
}

fn split_json(text: &str) -> Result<(Value, &str)> {
    let mut values = serde_json::Deserializer::from_str(text).into_iter();
    let value = values.next().context("it ends early")?.context("a part of it is not JSON")?;
    let (written, rest) = text.split_at(values.byte_offset());
    json::check(written, &value).map(|()| (value, rest))
}

#[test]
fn a_path_is_read_back_as_it_was_printed() {
    use serde_json::json;
    let keys = json!([7, -1, "7", "ann", "null", null, "a]b", "#f", "", [1, [2]], { "x": "]" }]);
    let keys = keys.as_array().unwrap().iter().cloned().map(Step::Key);
    let steps: Vec<_> = keys.chain([Step::Follow, Step::Hash(0xfe)]).collect();
    let names = ["dock/7", "a[1]", "\"quoted\"", "two words", "line\nbreak", "var:1.2.3"];
    let roots = names.map(|name| Root::Name(name.into()));
    for root in roots.into_iter().chain([Root::Id("map:1.2.3".parse().unwrap())]) {
        let path = Path { root, steps: steps.clone() };
        assert_eq!(path.to_string().parse(), Ok(path));
    }
    assert_eq!("hall[shelves][3]".parse::<Path>().unwrap().to_string(), "hall[shelves][3]");
}

#[test]
fn a_path_may_be_typed_in_any_ordinary_way_or_is_refused_with_the_cause() {
    for (typed, printed) in [
        ("stock[007]", r#"stock["007"]"#),
        ("stock[SKU 1]", r#"stock["SKU 1"]"#),
        ("days[2031-02-03]", r#"days["2031-02-03"]"#),
        (" stock [ 7 ] [ \"a b\" ]\r", r#"stock[7]["a b"]"#),
        ("var:1.2.3 ", "var:1.2.3"),
    ] {
        assert_eq!(typed.parse::<Path>().unwrap().to_string(), printed);
    }
    for (typed, cause) in [
        ("a[1", "`]` is missing"),
        ("a[1].b", "`.b` is not in brackets"),
        ("\"a", "not JSON"),
        ("a[#g]", "not a hash"),
        ("a['b']", "double quotes"),
        ("a[18446744073709551616]", "64 bits"),
    ] {
        let error = typed.parse::<Path>().unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}
