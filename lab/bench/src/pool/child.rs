//! Starting this program again, as a process whose link to its controller is on its standard input.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// Starts `tessel bench <part>` in a process group of its own, with these variables set.
pub fn start(part: &str, variables: &[(&str, &str)]) -> Result<(Child, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    let tls = tessel_tls::identity()?.map(|it| (tessel_tls::FOLDER_VARIABLE, it.folder()));
    let process = Command::new(std::env::current_exe()?)
        .args(["bench", part])
        .envs(tls)
        .envs(variables.iter().copied())
        .stdin(OwnedFd::from(theirs))
        .stdout(Stdio::null())
        // Only the controller should receive Ctrl-C.
        .process_group(0)
        .spawn()?;
    Ok((process, ours))
}

/// The child's end of the link.
pub fn own_link() -> Result<tokio::net::UnixStream> {
    let link = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    link.local_addr().context("only `tessel bench` itself starts this")?;
    link.set_nonblocking(true)?;
    Ok(tokio::net::UnixStream::from_std(link)?)
}
