//! What `tessel` shares with `tessel-lab`, which is in `lab/program`.
//!
//! `tessel` is the server and the operator's commands. `tessel-lab` is the demo, the benchmarks and
//! the fault tests, which `tessel` hands over to it so that a server carries none of their code.

pub mod output;

use std::io;
use std::process::ExitCode;

use crate::output::note;

/// The commit that this program was built from.
pub const COMMIT: &str = env!("TESSEL_COMMIT");
/// What `--version` prints.
pub const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TESSEL_COMMIT"), ")");

/// Reports a command's error, if it had one, and returns the program's exit code.
pub fn exit_code(result: anyhow::Result<ExitCode>) -> ExitCode {
    match result {
        Ok(code) => code,
        // The reader of the output, such as `head`, has closed the pipe.
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            note(format_args!("error: {}", output::sentence(&error)));
            ExitCode::FAILURE
        }
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
