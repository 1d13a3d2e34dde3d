//! `tessel demo`, `bench` and `torture`, which another program runs: see `lab/program` in the
//! repository.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, bail};

/// Arguments that `tessel-lab` parses, `--help` among them.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Handover {
    /// Run this command with --help to list them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

impl Handover {
    /// Replaces this process with `tessel-lab`, which keeps the process id and gets the signals. It
    /// returns only on an error.
    pub fn run(self) -> Result<()> {
        let lab = tessel_launch::lab_program()?;
        let error = Command::new(&lab).arg0("tessel").args(env::args_os().skip(1)).exec();
        bail!(
            "this command needs {}, which could not be run: {error}; `cargo build` makes \
             `tessel-lab` beside `tessel`, and the two must be copied together",
            lab.display()
        )
    }
}
