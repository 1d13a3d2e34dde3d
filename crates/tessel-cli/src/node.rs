//! `tessel node`: one node, until it is told to stop or its disk fails.
//!
//! It never founds a cluster. On an empty folder it waits for `tessel init`, joins a running
//! cluster, or learns from its peers that it is a member that has lost its disk. It is safe to kill
//! at any moment, but on SIGTERM or SIGINT it first transfers its leaderships.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, process, thread};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tessel::NodeOptions;
use tessel_launch::LIFELINE_VARIABLE;
use tessel_server::{Config, Listener, Memory, NodeError, Pace, Retention};
use tessel_store::Folder;

use crate::console::Console;
use crate::logging::{self, Spool};
use crate::settings::{DEFAULT_ADDRESS, Settings, ignore_blank_variable};
use crate::siblings::{self, Sibling};
use crate::{memory, whereabouts};

#[derive(clap::Args)]
#[command(
    after_help = "TESSEL_LOG says what is logged to standard error, such as `debug` or `warn`."
)]
#[command(mut_args = ignore_blank_variable)]
pub struct Node {
    #[command(flatten)]
    settings: Settings,
    /// A TOML file whose keys are these flags' names. Flags and the environment override it
    #[arg(long, short, env = "TESSEL_CONFIG", value_name = "FILE")]
    #[arg(value_parser = crate::typed::path_parser())]
    config: Option<PathBuf>,
}

impl Node {
    pub fn run(self, tls: Option<PathBuf>) -> Result<()> {
        memory::give_back_in_background();
        let from_file = self.config.as_deref().map(Settings::read).transpose()?;
        let mut settings = self.settings.or(from_file.unwrap_or_default())?;
        let sibling = Sibling::of_this_process(&mut settings)?;
        settings.core.map(tessel_server::check_core).transpose()?;
        if let (None, None, Some(folder)) =
            (tls, tessel_tls::folder_in_environment(), &settings.tls_folder)
        {
            tessel_tls::use_identity(folder)?;
        }
        let log =
            logging::start(settings.log_format.unwrap_or_default(), sibling.map(Sibling::name))?;
        if env::var_os(LIFELINE_VARIABLE).is_some() {
            let log = log.clone();
            thread::spawn(move || exit_with_stdin(&log));
        }
        let ended = match (settings.nodes, sibling) {
            (Some(nodes), None) => siblings::supervise(nodes, &settings),
            _ => serve(settings, sibling),
        };
        log.finish();
        ended
    }
}

fn serve(settings: Settings, sibling: Option<Sibling>) -> Result<()> {
    tessel_server::raise_file_limit();
    if env::var("FO").is_ok_and(|it| it.contains('e')) {
        _ = crate::memory::executor::appoint_executor();
    }

    let (node, console) = start(settings, sibling)?;
    let (mut signals, stopper) = (Signals::new([SIGINT, SIGTERM])?, node.clone());
    thread::spawn(move || {
        signals.forever().next();
        tracing::info!("handing over, and then stopping");
        stopper.retire();
        signals.forever().find(|&signal| cuts_handover_short(signal, sibling.is_some()));
        stopper.stop();
    });
    if let (Some(console), Ok((cluster, id))) = (console, node.wait_serving()) {
        console.note_serving(cluster, id);
    }
    match node.wait() {
        // The operator asked for the removal, so exit successfully. A supervisor should not restart
        // the node.
        Err(removed @ NodeError::Dismissed(_)) => tracing::warn!("{removed}"),
        ended => ended?,
    }
    Ok(())
}

/// Whether a second signal stops the node at once. A service manager may send SIGTERM to every
/// process of `--nodes`, and then a sibling also gets the one that the first process passes on. So
/// only SIGINT hurries a sibling, and the first process sends that when it is signalled again.
fn cuts_handover_short(signal: i32, is_sibling: bool) -> bool {
    signal == SIGINT || !is_sibling
}

fn start(
    settings: Settings,
    sibling: Option<Sibling>,
) -> Result<(Arc<tessel_server::Node>, Option<Arc<Console>>)> {
    let dir = settings.dir()?.to_owned();
    if let Some(seeds) = &settings.join {
        join(&dir, seeds, &settings)?;
    }
    let mut folder = Folder::open(&dir)?;
    if let Some(limit) = settings.log_limit {
        folder.set_log_limit(limit.as_u64());
    }
    let listen = settings.listen.as_deref().unwrap_or(DEFAULT_ADDRESS);
    let insecure = settings.is_insecure();
    let mut listener = Listener::bind_with(listen, insecure)?;
    let may_move = settings.may_move();
    if let Some(address) = settings.advertise {
        listener = listener.advertise(address);
    }
    if !may_move {
        check_address(&folder, listener.address())?;
    }
    let address = listener.local_addr().to_string();
    let serve = |http: String| Console::start(&http, insecure, address.clone(), dir);
    let console = settings.http.map(serve).transpose()?;
    folder.await_room()?;
    let mut seeds = settings.peers.into_iter().chain(settings.join).flatten().collect();
    if let Some(sibling) = sibling {
        listener = sibling.share_port(listener, &mut seeds)?;
    }
    let zone = settings.zone.unwrap_or_default();
    let pace = settings
        .reclaim_every
        .map_or(Pace::default(), |seconds| Pace(Duration::from_secs_f64(seconds)));
    let retention = settings.keep_outcomes.map(Retention).unwrap_or_default();
    let Settings { machine, core, .. } = settings;
    // Siblings move together, so a new identity must not part them while one is down.
    let named = || tessel_server::given_machine_identity().filter(|_| sibling.is_none());
    let here = tessel_placement::Whereabouts {
        identity: tessel_server::machine_identity(),
        machine: machine.clone().or_else(named),
        zone: None,
        permanent: Some(true),
    };
    let limit_bytes = settings.memory_limit.map(|limit| limit.as_u64());
    let memory = Memory { limit_bytes, give_back: memory::give_back };
    let config =
        Config { listener: Some(listener), machine, zone, seeds, pace, retention, core, memory };
    let node = Arc::new(tessel_server::Node::start(folder, config)?);
    whereabouts::record_in_background(node.clone(), address, here);
    Ok((node, console))
}

fn join(dir: &Path, seeds: &[String], settings: &Settings) -> Result<()> {
    let listen = settings.listen.as_deref().unwrap_or(DEFAULT_ADDRESS);
    let options = NodeOptions::new(dir).listen(listen).insecure(settings.is_insecure());
    let mut options = options.join(seeds).permanent(true);
    for (value, set) in [
        (&settings.advertise, NodeOptions::advertise as fn(_, String) -> _),
        (&settings.machine, NodeOptions::machine),
        (&settings.zone, NodeOptions::zone),
    ] {
        options = value.iter().cloned().fold(options, set);
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(options.enrol())?)
}

/// Fails unless the map has the node at `address`. The folder may have been mistaken for another,
/// or `--listen` forgotten.
fn check_address(folder: &Folder, address: &str) -> Result<()> {
    let Some((identity, map)) = folder.membership() else { return Ok(()) };
    let known = map.members.get(&identity.node).map_or("", |member| &member.address);
    ensure!(
        known.is_empty() || known == address,
        "{} belongs to node {} of cluster {}, whose address is {known} and not {address}; \
         listen on or advertise that address, choose this node's own folder, or give \
         --new-address to move the node",
        folder.path().display(),
        identity.node,
        map.cluster,
    );
    Ok(())
}

/// The launcher holds the other end of standard input for as long as it lives.
fn exit_with_stdin(log: &Spool) {
    _ = io::copy(&mut io::stdin(), &mut io::sink());
    tracing::warn!("stopping, since the process that launched this node is gone");
    log.finish();
    process::exit(1);
}

#[test]
fn a_sibling_that_is_sent_sigterm_twice_still_hands_over() {
    assert!(!cuts_handover_short(SIGTERM, true));
    assert!(cuts_handover_short(SIGINT, true) && cuts_handover_short(SIGTERM, false));
}
