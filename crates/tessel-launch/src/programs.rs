//! How `tessel` and `tessel-lab` find each other.
//!
//! They lie in one folder, and the second's name is the first's with `-lab` added. So two builds
//! can share a folder, as `old` and `old-lab` beside `new` and `new-lab`, and are never mixed.

use std::path::PathBuf;
use std::{env, io};

const LAB_SUFFIX: &str = "-lab";

/// The path of `tessel-lab`, when the running program is `tessel`.
pub fn lab_program() -> io::Result<PathBuf> {
    let mut path = env::current_exe()?.into_os_string();
    path.push(LAB_SUFFIX);
    Ok(path.into())
}

/// The path of `tessel`, when the running program is `tessel-lab`.
pub fn server_program() -> io::Result<PathBuf> {
    let lab = env::current_exe()?;
    let name = lab.file_name().and_then(|name| name.to_str()?.strip_suffix(LAB_SUFFIX));
    name.map(|name| lab.with_file_name(name)).filter(|server| server.is_file()).ok_or_else(|| {
        let lab = lab.display();
        io::Error::other(format!("{lab} needs `tessel` beside it, named as it is without `-lab`"))
    })
}
