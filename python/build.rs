//! Links the extension by `layout.ld`, which saves each worker most of a MiB.

use std::env;

fn main() {
    println!("cargo::rerun-if-changed=layout.ld");
    // The default linkers read such a script, but one that the user chose, such as mold, may not.
    let flags = env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default();
    if env::var_os("RUSTC_LINKER").is_none() && !flags.contains("link") {
        let folder = env::var("CARGO_MANIFEST_DIR").expect("cargo sets it");
        println!("cargo::rustc-link-arg-cdylib=-T{folder}/layout.ld");
    }
}
