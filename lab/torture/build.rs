//! Builds the library that is preloaded into tortured processes. See `src/faults/shim.rs`.

use std::env;
use std::process::Command;

const SOURCE: &str = "src/faults/shim.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let compiler = env::var("CC").unwrap_or_else(|_| "cc".into());
    let library = format!("{}/shim.so", env::var("OUT_DIR").expect("cargo sets it"));
    let flags = ["-shared", "-fPIC", "-O2", "-Wall", "-o", &library, SOURCE, "-ldl"];
    let status = Command::new(&compiler).args(flags).status();
    assert!(status.is_ok_and(|status| status.success()), "{compiler} could not build {SOURCE}");
}
