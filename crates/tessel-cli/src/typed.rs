//! Text, paths and addresses as people type and save them, in files, flags or the environment.

use std::convert::Infallible;
use std::env;
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use clap::builder::{PathBufValueParser, TypedValueParser};
use encoding_rs_io::DecodeReaderBytesBuilder;

/// The lines of a text in UTF-8, or in UTF-16 with a byte order mark, without their endings.
pub fn lines(input: impl Read) -> impl Iterator<Item = Result<String>> {
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let undecodable = || anyhow!("it is not text in UTF-8; save the file as UTF-8");
    BufReader::new(text).lines().map(move |line: io::Result<String>| match line {
        Ok(line) if line.contains('\0') => Err(undecodable()),
        Err(error) if error.kind() == ErrorKind::InvalidData => Err(undecodable()),
        line => Ok(line?),
    })
}

/// A word, without any space or carriage return around it.
pub fn word(text: &str) -> Result<String, Infallible> {
    Ok(text.trim().into())
}

/// The name of a machine or a zone.
pub fn name(text: &str) -> Result<String, &'static str> {
    word(text).ok().filter(|name| !name.is_empty()).ok_or("the name is empty")
}

pub fn address(text: &str) -> Result<String, String> {
    let text = text.trim();
    let is_host = |host: &str| {
        !host.is_empty() && host.chars().all(|it| it.is_alphanumeric() || "-._:[]%".contains(it))
    };
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(text.into()),
        _ => Err(format!("`{text}` is not an address; write it as HOST:PORT")),
    }
}

/// The addresses in some texts, each of which may list several with commas between them.
pub fn addresses(lists: &[String]) -> Result<Vec<String>, String> {
    let all = lists.iter().flat_map(|list| list.split(','));
    all.filter(|text| !text.trim().is_empty()).map(address).collect()
}

pub fn path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(path)
}

/// Expands a leading `~` as a shell does. Refuses a path that would make a folder which was probably
/// not meant, since a node on a new folder has none of its data.
pub fn path(path: PathBuf) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    if text.is_empty() {
        return Err("the path is empty".into());
    }
    if text.trim() != text {
        return Err(format!("{text:?} has space around it; remove that, or write \"./{text}/\""));
    }
    match path.strip_prefix("~") {
        Ok(_) if path.exists() => Err(format!(
            "`{text}` means your home folder, but `./{text}` exists too; move that, or name it so"
        )),
        Ok(rest) => (env::home_dir().map(|home| home.join(rest)))
            .ok_or(format!("there is no home folder for `{text}`; write the path out")),
        Err(_) if text.starts_with(['~', '$']) => {
            Err(format!("only `~/` is expanded, and not `{text}`; write the path out"))
        }
        Err(_) => Ok(path),
    }
}

/// A text as editors save it.
#[cfg(test)]
pub fn as_saved(text: &str) -> [Vec<u8>; 6] {
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [
        text.into(),
        format!("\n{}\n\n", text.replace('\n', " \t\n\n")).into(),
        text.trim_end().into(),
        marked.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        marked.encode_utf16().flat_map(u16::to_be_bytes).collect(),
        marked.into(),
    ]
}
