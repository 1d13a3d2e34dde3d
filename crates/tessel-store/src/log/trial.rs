//! The layouts that `journal/log.md` compares, chosen by `TESSEL_LOG_TRIAL`. Only for measuring.

use std::io::Write;
use std::sync::LazyLock;

static LAYOUT: LazyLock<String> =
    LazyLock::new(|| std::env::var("TESSEL_LOG_TRIAL").unwrap_or_default());

pub fn is(layout: &str) -> bool {
    *LAYOUT == layout
}

/// Adds a line to this process's file in the folder `TESSEL_LOG_TRACE`.
pub fn trace(line: std::fmt::Arguments) {
    static FILE: LazyLock<Option<std::fs::File>> = LazyLock::new(|| {
        let folder = std::env::var("TESSEL_LOG_TRACE").ok()?;
        std::fs::File::create(format!("{folder}/{}", std::process::id())).ok()
    });
    if let Some(mut file) = FILE.as_ref() {
        _ = file.write_all(format!("{line}\n").as_bytes());
    }
}
