//! Finds a program of another package. Cargo builds only a package's own programs for its tests,
//! and `tessel` and `tessel-lab` need each other.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

/// The path of `tessel`, with an up-to-date `tessel-lab` beside it.
///
/// `$TESSEL_BUILD` names a folder in which both are built already.
pub fn tessel() -> &'static Path {
    static PATH: OnceLock<PathBuf> = OnceLock::new();
    PATH.get_or_init(|| {
        env::var_os("TESSEL_BUILD").map_or_else(build, PathBuf::from).join("tessel")
    })
}

/// Builds the other package's program in this test's profile, and returns its folder.
fn build() -> PathBuf {
    let other = if env!("CARGO_PKG_NAME") == "tessel-lab" { "tessel" } else { "tessel-lab" };
    let test = env::current_exe().unwrap();
    let folder = test.ancestors().nth(2).unwrap();
    let profile = folder.file_name().unwrap().to_str().unwrap().replace("debug", "dev");
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--quiet", "-p", "tessel-cli", "-p", "tessel-lab", "--bin", other]);
    cargo.args(["--profile", &profile, "--target-dir"]).arg(folder.parent().unwrap());
    // Build scripts watch what Cargo sets for a test, and would run again.
    let set_by_cargo = ["CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR", "TESSEL_COMMIT"];
    for (name, _) in env::vars_os() {
        if set_by_cargo.iter().any(|start| name.to_string_lossy().starts_with(start)) {
            cargo.env_remove(name);
        }
    }
    assert!(cargo.status().unwrap().success(), "could not build {other}");
    folder.to_owned()
}
