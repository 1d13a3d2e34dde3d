//! The lines of a dump, as JSON objects.

use std::fs::File;
use std::io::Seek;

use anyhow::{Result, bail, ensure};
use serde_json::Value as Json;

use super::Line;
use crate::{json, typed};

/// Gives each line that is not blank. It ends after one that cannot be read as text.
pub struct Lines {
    texts: Box<dyn Iterator<Item = Result<String>>>,
    /// The number of the line that was given last, or of the one that is missing at the end.
    pub number: u64,
    /// How much text has been given.
    pub bytes: usize,
}

impl Lines {
    pub fn from_start_of(file: &File) -> Result<Self> {
        let mut file = file.try_clone()?;
        file.rewind()?;
        Ok(Self { texts: Box::new(typed::lines(file)), number: 0, bytes: 0 })
    }
}

impl Iterator for Lines {
    type Item = Result<Line>;

    fn next(&mut self) -> Option<Result<Line>> {
        loop {
            self.number += 1;
            match self.texts.next()? {
                Ok(text) if text.trim().is_empty() => {}
                Ok(text) => {
                    self.bytes += text.len();
                    return Some(parse(&text));
                }
                Err(error) => {
                    self.texts = Box::new(std::iter::empty());
                    return Some(Err(error));
                }
            }
        }
    }
}

fn parse(text: &str) -> Result<Line> {
    let is_pretty = ["{", "["].contains(&text.trim()) || text.trim().contains('\r');
    ensure!(
        !is_pretty,
        "each object must be on one line that ends in a line feed, as from `jq -c`"
    );
    let Json::Object(line) = json::parse(text)? else { bail!("it is not a JSON object") };
    Ok(line)
}
