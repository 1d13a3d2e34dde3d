//! Copies the README's Rust to where `tests/readme.rs` can include it.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=../README.md");
    let readme = fs::read_to_string("../README.md")?;
    let blocks = readme.split("```rust\n").skip(1).filter_map(|rest| rest.split("```").next());
    let code = blocks.collect::<String>().replace("\"127.0.0.1:7400\"", "address");
    let folder = env::var_os("OUT_DIR").expect("cargo sets it");
    fs::write(Path::new(&folder).join("readme.rs"), format!("async |address: &str| {{\n{code}}}"))
}
