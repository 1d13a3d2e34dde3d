//! Printing. Unlike `println!`, nothing here panics when its reader has gone.
//!
//! Workers choose much of what is printed, so nothing here sends a terminal a control character
//! other than a newline or a tab.

use std::fmt::Display;
use std::io::{self, Write};

use tabwriter::TabWriter;

const LAYOUT: &[char] = &['\n', '\t'];

/// A name that a worker chose, in a form that cannot pass for more cells or lines.
pub fn one_line(name: &str) -> String {
    escape(name, &[])
}

/// Writes each control character but those `kept` as JSON does, so that JSON keeps its meaning.
fn escape(text: impl Display, kept: &[char]) -> String {
    let mut escaped = String::new();
    for character in text.to_string().chars() {
        match character.is_control() && !kept.contains(&character) {
            true => escaped += &format!("\\u{:04x}", u32::from(character)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Prints a line of the result.
pub fn say(line: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{}", escape(line, LAYOUT))
}

/// Prints a line of progress to standard error, and ignores any failure.
pub fn note(line: impl Display) {
    _ = writeln!(io::stderr(), "{}", escape(line, LAYOUT));
}

/// Prints rows of tab-separated cells, lined up.
pub fn table(rows: impl IntoIterator<Item = String>) -> io::Result<()> {
    let mut table = TabWriter::new(io::stdout());
    rows.into_iter().try_for_each(|row| writeln!(table, "{}", escape(row, LAYOUT)))?;
    table.flush()
}

/// An error and its causes, without those that it already quotes.
pub fn sentence(error: &anyhow::Error) -> String {
    error.chain().skip(1).map(ToString::to_string).fold(error.to_string(), |text, cause| {
        if text.contains(&cause) { text } else { format!("{text}: {cause}") }
    })
}

/// "node 2", or "nodes 2, 3 and 5".
pub fn listed<T: Display>(noun: &str, items: impl IntoIterator<Item = T>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    match &items[..] {
        [] => format!("no {noun}"),
        [only] => format!("{noun} {only}"),
        [rest @ .., last] => format!("{noun}s {} and {last}", rest.join(", ")),
    }
}

/// "1 node", or "3 nodes".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
