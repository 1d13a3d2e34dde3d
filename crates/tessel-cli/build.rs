//! Finds the commit that is being built, for `tessel --version`.

use std::env;
use std::path::Path;
use std::process::Command;

/// Overrides Git. `scripts/release` sets it, and so must a build from sources without `.git`.
const COMMIT_VARIABLE: &str = "TESSEL_COMMIT";

fn main() {
    println!("cargo::rerun-if-env-changed={COMMIT_VARIABLE}");
    let given = env::var(COMMIT_VARIABLE).ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(checked_out_commit).unwrap_or_else(|| "unknown".to_owned());
    println!("cargo::rustc-env={COMMIT_VARIABLE}={commit}");
}

fn checked_out_commit() -> Option<String> {
    // A checkout changes the first file, and a commit adds a line to the second.
    for name in ["HEAD", "logs/HEAD"] {
        let path = git(&["rev-parse", "--git-path", name])?;
        if Path::new(&path).exists() {
            println!("cargo::rerun-if-changed={path}");
        }
    }
    git(&["rev-parse", "--short=10", "HEAD"])
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
