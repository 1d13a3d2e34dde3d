//! A node's settings. A flag overrides the environment, which overrides the file.
//!
//! An empty value never takes effect, since it usually comes from a template whose variable was not set.
//! A blank environment variable counts as unset, and so does an empty list. Any other empty value is refused.

use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

use crate::siblings::Nodes;
use crate::typed;

/// Loopback, so that nothing is exposed until someone asks for it.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7400";

const LEAST_LOG_LIMIT: ByteSize = ByteSize::mib(1);
const LEAST_MEMORY_LIMIT: ByteSize = ByteSize::mib(128);
const LONGEST_PERIOD: f64 = 86_400.0;

#[derive(Debug, Default, PartialEq, clap::Args, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Settings {
    /// The node's data folder, which is created if need be
    #[arg(long, short, env = "TESSEL_DIR")]
    #[arg(value_parser = typed::path_parser())]
    #[serde(deserialize_with = "path_in_file")]
    pub dir: Option<PathBuf>,
    /// Where to listen for workers and other nodes [default: 127.0.0.1:7400]
    #[arg(long, short, env = "TESSEL_LISTEN", value_name = "HOST:PORT")]
    #[arg(value_parser = typed::address)]
    #[serde(deserialize_with = "address_in_file")]
    pub listen: Option<String>,
    /// The address at which others reach this node, if it is not the one it listens on
    #[arg(long, env = "TESSEL_ADVERTISE", value_name = "HOST:PORT")]
    #[arg(value_parser = advertised)]
    #[serde(deserialize_with = "advertised_in_file")]
    pub advertise: Option<String>,
    /// Take this address though the folder has another. A node with --peers does so anyway, since
    /// they show whether the folder is from their cluster
    #[arg(long, env = "TESSEL_NEW_ADDRESS", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub new_address: Option<bool>,
    /// Run several nodes, to use a large machine whole: a number, or `auto` for one to every four
    /// cores. Workers are spread over them at --listen, and their own ports follow that one
    #[arg(long, env = "TESSEL_NODES", value_name = "N|auto")]
    pub nodes: Option<Nodes>,
    /// Other nodes of the cluster, separated by commas. If this node's folder is emptied, it learns
    /// from them which member it is. If it was once the only node, it learns from them whether its
    /// folder is old
    #[arg(long, env = "TESSEL_PEERS", value_name = "HOST:PORT")]
    #[arg(value_delimiter = ',')]
    #[serde(deserialize_with = "addresses_in_file")]
    pub peers: Option<Vec<String>>,
    /// Nodes of a running cluster, separated by commas, to join it through if the folder is new.
    /// They serve as --peers too
    #[arg(long, env = "TESSEL_JOIN", value_name = "HOST:PORT", value_delimiter = ',')]
    #[serde(deserialize_with = "addresses_in_file")]
    pub join: Option<Vec<String>>,
    /// A name shared by nodes that fail together, so that a host's replicas are kept apart
    /// [default: this machine's identity]
    #[arg(long, env = "TESSEL_MACHINE", value_name = "NAME")]
    #[arg(value_parser = typed::name)]
    #[serde(deserialize_with = "name_in_file")]
    pub machine: Option<String>,
    /// A name shared by machines that may fail together, such as a rack. A host's replicas go to
    /// different zones where possible
    #[arg(long, env = "TESSEL_ZONE", value_name = "NAME")]
    #[arg(value_parser = typed::name)]
    #[serde(deserialize_with = "name_in_file")]
    pub zone: Option<String>,
    /// Listen beyond loopback without TLS. Whoever can reach the node can then do anything
    #[arg(long, env = "TESSEL_INSECURE", value_name = "BOOL")]
    #[arg(num_args = 0..=1, require_equals = true, default_missing_value = "true")]
    pub insecure: Option<bool>,
    /// The file's key for `--tls`, which every command has.
    #[arg(skip)]
    #[serde(rename = "tls")]
    #[serde(deserialize_with = "path_in_file")]
    pub tls_folder: Option<PathBuf>,
    /// Where to serve the live page, /metrics, /health and /ready
    #[arg(long, env = "TESSEL_HTTP", value_name = "HOST:PORT")]
    #[arg(value_parser = typed::address)]
    #[serde(deserialize_with = "address_in_file")]
    pub http: Option<String>,
    /// How to write the log on standard error [default: text]
    #[arg(long, env = "TESSEL_LOG_FORMAT", value_name = "FORMAT")]
    pub log_format: Option<LogFormat>,
    /// How large the log may grow before snapshots shrink it, such as 64MiB
    #[arg(long, env = "TESSEL_LOG_LIMIT", value_name = "SIZE", value_parser = log_limit)]
    #[serde(deserialize_with = "log_limit_in_file")]
    pub log_limit: Option<ByteSize>,
    /// The memory that each node is to stay within, such as 4GiB [default: what its machine and its
    /// container allow]
    #[arg(long, env = "TESSEL_MEMORY_LIMIT", value_name = "SIZE", value_parser = memory_limit)]
    #[serde(deserialize_with = "memory_limit_in_file")]
    pub memory_limit: Option<ByteSize>,
    /// How often to collect unreachable variables, in seconds. Use the same value on every node
    /// [default: 20]
    #[arg(long, env = "TESSEL_RECLAIM_EVERY", value_name = "SECONDS", value_parser = period)]
    #[serde(deserialize_with = "period_in_file")]
    pub reclaim_every: Option<f64>,
    /// For how many --reclaim-every periods the commits of a worker that is gone can still be
    /// resolved. The variables in their results are kept as long. Use the same value on every node
    /// [default: 8]
    #[arg(long, env = "TESSEL_KEEP_OUTCOMES", value_name = "PERIODS")]
    pub keep_outcomes: Option<u32>,
    /// Run the event loop on this CPU core alone. Keep everything else off that core, including the
    /// node's other threads: it need not be among the cores that `taskset` gives the node
    // Beside thousands of busy workers this raises the top rate by up to a tenth. It is off because
    // a pinned loop cannot escape another program, and the tail is longer at lower rates. Turn it on
    // for a machine that runs only Tessel, near its limit. See journal/cores.md.
    #[arg(long, env = "TESSEL_CORE", value_name = "NUMBER")]
    pub core: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogFormat {
    #[default]
    Text,
    /// One object a line
    Json,
}

impl Settings {
    /// Reads a TOML file whose keys are the flags' names.
    pub fn read(path: &Path) -> Result<Self> {
        let file =
            File::open(path).with_context(|| format!("could not read {}", path.display()))?;
        Self::parse(file).with_context(|| format!("{} is not valid", path.display()))
    }

    fn parse(file: impl Read) -> Result<Self> {
        let lines = (1..).zip(typed::lines(file));
        let lines = lines.map(|(number, line)| line.with_context(|| format!("line {number}")));
        let text = lines.collect::<Result<Vec<_>>>()?.join("\n");
        toml::from_str(&text).map_err(|error| {
            let before = &text[..error.span().map_or(0, |span| span.start)];
            anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })
    }

    /// Fills in from `fallback` what is not set here.
    pub fn or(self, fallback: Self) -> Result<Self> {
        Ok(Self {
            dir: self.dir.or(fallback.dir),
            listen: self.listen.or(fallback.listen),
            advertise: self.advertise.or(fallback.advertise),
            new_address: self.new_address.or(fallback.new_address),
            nodes: self.nodes.or(fallback.nodes),
            peers: listed(self.peers)?.or(listed(fallback.peers)?),
            join: listed(self.join)?.or(listed(fallback.join)?),
            zone: self.zone.or(fallback.zone),
            machine: self.machine.or(fallback.machine),
            insecure: self.insecure.or(fallback.insecure),
            tls_folder: self.tls_folder.or(fallback.tls_folder),
            http: self.http.or(fallback.http),
            log_format: self.log_format.or(fallback.log_format),
            log_limit: self.log_limit.or(fallback.log_limit),
            memory_limit: self.memory_limit.or(fallback.memory_limit),
            reclaim_every: self.reclaim_every.or(fallback.reclaim_every),
            keep_outcomes: self.keep_outcomes.or(fallback.keep_outcomes),
            core: self.core.or(fallback.core),
        })
    }

    pub fn dir(&self) -> Result<&Path> {
        self.dir.as_deref().context("a node needs a data folder; name one with --dir")
    }

    /// Whether an address that is not the folder's was meant as the node's new one.
    pub fn may_move(&self) -> bool {
        let is_named = self.listen.is_some() || self.advertise.is_some();
        self.new_address == Some(true)
            || (is_named && (self.peers.is_some() || self.join.is_some()))
    }

    pub fn is_insecure(&self) -> bool {
        self.insecure == Some(true)
    }
}

/// Keeps a flag from taking its value from an environment variable that is blank.
pub fn ignore_blank_variable(flag: clap::Arg) -> clap::Arg {
    match flag.get_env().and_then(std::env::var_os) {
        Some(value) if value.to_string_lossy().trim().is_empty() => flag.env(None),
        _ => flag,
    }
}

/// The addresses in `list`, if it has any. A mistyped one is caught now, rather than when the node
/// first needs it.
fn listed(list: Option<Vec<String>>) -> Result<Option<Vec<String>>> {
    let addresses = typed::addresses(&list.unwrap_or_default()).map_err(anyhow::Error::msg)?;
    Ok(Some(addresses).filter(|it| !it.is_empty()))
}

fn advertised(text: &str) -> Result<String, String> {
    let address = typed::address(text)?;
    tessel_server::check_advertised(&address).map_err(|why| why.to_string())?;
    Ok(address)
}

/// Checks a value of the file while it is read, so that an error has the value's line.
fn checked<'de, D: Deserializer<'de>, T: Deserialize<'de>, U, E: Display>(
    value: D,
    check: impl FnOnce(T) -> Result<U, E>,
) -> Result<Option<U>, D::Error> {
    check(T::deserialize(value)?).map(Some).map_err(D::Error::custom)
}

fn path_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<PathBuf>, D::Error> {
    checked(value, typed::path)
}

fn name_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<String>, D::Error> {
    checked(value, |text: String| typed::name(&text))
}

fn address_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<String>, D::Error> {
    checked(value, |text: String| typed::address(&text))
}

fn advertised_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<String>, D::Error> {
    checked(value, |text: String| advertised(&text))
}

fn addresses_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<Vec<String>>, D::Error> {
    checked(value, |value: toml::Value| match value {
        toml::Value::String(list) => typed::addresses(&[list]),
        other => match other.try_into::<Vec<String>>() {
            Ok(lists) => typed::addresses(&lists),
            Err(_) => Err(r#"expected addresses, such as ["a:7400", "b:7400"]"#.into()),
        },
    })
}

fn log_limit_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<ByteSize>, D::Error> {
    checked(value, check_log_limit)
}

fn memory_limit_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<ByteSize>, D::Error> {
    checked(value, check_memory_limit)
}

fn period_in_file<'de, D: Deserializer<'de>>(value: D) -> Result<Option<f64>, D::Error> {
    checked(value, check_period)
}

pub fn log_limit(text: &str) -> Result<ByteSize, String> {
    check_log_limit(size(text)?)
}

fn memory_limit(text: &str) -> Result<ByteSize, String> {
    check_memory_limit(size(text)?)
}

fn size(text: &str) -> Result<ByteSize, String> {
    text.trim().parse().map_err(|_| "expected a size, such as 64MiB".into())
}

fn check_memory_limit(limit: ByteSize) -> Result<ByteSize, String> {
    if limit < LEAST_MEMORY_LIMIT {
        return Err(format!("the memory limit must be at least {LEAST_MEMORY_LIMIT}"));
    }
    Ok(limit)
}

fn check_log_limit(limit: ByteSize) -> Result<ByteSize, String> {
    if limit < LEAST_LOG_LIMIT {
        return Err(format!("the log limit must be at least {LEAST_LOG_LIMIT}"));
    }
    Ok(limit)
}

fn period(text: &str) -> Result<f64, String> {
    check_period(text.trim().parse().map_err(|_| "expected a number of seconds")?)
}

fn check_period(seconds: f64) -> Result<f64, String> {
    let least = tessel_server::Pace::QUICKEST.0.as_secs_f64();
    if !(least..=LONGEST_PERIOD).contains(&seconds) {
        return Err(format!(
            "the time between collections must be {least} to {LONGEST_PERIOD} seconds"
        ));
    }
    Ok(seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<Settings> {
        Settings::parse(text.as_bytes())
    }

    #[test]
    fn flags_override_the_file() {
        let file = parse("dir = 'a'\npeers = ['b:1']\nlog-limit = '8MiB'").unwrap();
        let settings = Settings { dir: Some("c".into()), ..Settings::default() }.or(file).unwrap();
        assert_eq!(settings.dir, Some("c".into()));
        assert_eq!(settings.peers, Some(vec!["b:1".to_owned()]));
        assert_eq!(settings.log_limit, Some(ByteSize::mib(8)));
    }

    #[test]
    fn the_file_gives_the_nodes_as_a_number_or_a_word() {
        let nodes = |text| parse(text).ok().and_then(|settings| settings.nodes);
        assert_eq!(nodes("nodes = 3"), Some(Nodes::Exactly(3)));
        assert_eq!(nodes("nodes = 'auto'"), Some(Nodes::Auto));
        assert_eq!(nodes("nodes = 0"), None);
    }

    #[test]
    fn a_misspelt_key_is_named_with_its_line() {
        let error = parse("dir = 'a'\nlisen = 'b:1'").unwrap_err().to_string();
        assert!(error.starts_with("line 2: unknown field `lisen`"), "{error}");
    }

    #[test]
    fn a_file_means_the_same_however_it_was_saved() {
        let text = "dir = 'données'\npeers = ['a:1', 'b:2']\n";
        let clean = parse(text).unwrap();
        assert_eq!(clean.dir, Some("données".into()));
        for bytes in typed::as_saved(text) {
            assert_eq!(Settings::parse(&bytes[..]).unwrap(), clean);
        }
        let error = format!("{:#}", Settings::parse(&b"\ndir = 'donn\xe9es'"[..]).unwrap_err());
        assert!(error.starts_with("line 2: it is not text in UTF-8"), "{error}");
    }

    #[test]
    fn a_list_or_a_name_may_be_typed_in_any_ordinary_way() {
        let clean = parse("peers = ['a:1', '[::1]:2']\nmachine = 'm'").unwrap();
        for list in ["['a:1,[::1]:2']", "'a:1, [::1]:2'", "[' a:1', '[::1]:2, ']"] {
            assert_eq!(parse(&format!("peers = {list}\nmachine = 'm '")).unwrap(), clean);
        }
        let peers = Some(["a:1", " [::1]:2\r", ""].map(String::from).into());
        let from_flags = Settings { peers, ..Settings::default() }.or(Settings::default()).unwrap();
        assert_eq!(from_flags.peers, clean.peers);
    }

    #[test]
    fn a_tilde_is_the_home_folder() {
        let (settings, home) = (parse("dir = '~/a'\ntls = '~'").unwrap(), std::env::home_dir());
        assert_eq!(settings.dir, home.as_ref().map(|home| home.join("a")));
        assert_eq!(settings.tls_folder, home);
    }

    #[test]
    fn a_value_that_would_do_the_wrong_thing_is_refused_with_its_line() {
        for (line, cause) in [
            ("dir = '$HOME/a'", "only `~/` is expanded"),
            ("dir = '~ann/a'", "only `~/` is expanded"),
            ("dir = 'a '", "has space around it"),
            ("dir = ''", "is empty"),
            ("machine = ''", "is empty"),
            ("zone = ' '", "is empty"),
            ("advertise = '0.0.0.0:7400'", "cannot dial"),
            ("peers = ['a:1 b:2']", "`a:1 b:2` is not an address"),
            ("join = 'a:1;b:2'", "`a:1;b:2` is not an address"),
            ("peers = [7400]", "expected addresses"),
            ("listen = 'a:1,b:2'", "is not an address"),
            ("http = 'http://a:1'", "is not an address"),
            ("log-limit = 64", "at least 1.0 MiB"),
            ("reclaim-every = 0", "between collections"),
        ] {
            let error = parse(&format!("# A node.\n{line}")).unwrap_err().to_string();
            assert!(error.starts_with("line 2: ") && error.contains(cause), "{error}");
        }
    }
}
