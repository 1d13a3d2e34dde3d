//! Faults of a data folder. All but [`fill`] and [`copy`] need its node to be down.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

/// Makes the kernel cut short or refuse every write of a process beyond `bytes` into any file.
pub fn fill(pid: u32, bytes: u64) -> io::Result<()> {
    let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
    prlimit(Pid::from_raw(pid.cast_signed()), Resource::Fsize, limit)?;
    Ok(())
}

/// Makes `to` a copy of the folder `from`.
pub fn copy(from: &Path, to: &Path) -> io::Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    // In this order the manifest and the seal are copied before the segments that they vouch for,
    // so that a copy of a running node's folder is only old, and not damaged.
    let mut files = files(from)?;
    files.sort();
    for file in files {
        let copy = to.join(file.strip_prefix(from).expect("found inside it"));
        fs::create_dir_all(copy.parent().expect("a file is in a folder"))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Damages one file of the folder, and returns a description of the damage.
pub fn damage(folder: &Path, rng: &mut impl Rng) -> io::Result<String> {
    let mut files = files(&folder.join("store"))?;
    files.retain(|file| file.parent().is_some_and(|parent| parent.ends_with("store")));
    files.sort();
    let path = files.choose(rng).ok_or(io::ErrorKind::NotFound)?;
    let bytes = fs::read(path)?;
    // A segment is mostly zeros that nothing has used yet.
    let used = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
    let at = (rng.random::<f64>() * used as f64) as usize;
    let file = File::options().write(true).open(path)?;
    let how = match rng.random_range(0..5) {
        0 => fs::remove_file(path).map(|()| "removed"),
        1 => file.set_len(at as u64).map(|()| "cut short"),
        2 => {
            file.write_all_at(&vec![0; (bytes.len() - at).min(4096)], at as u64).map(|()| "zeroed")
        }
        _ => file.write_all_at(&[bytes.get(at).unwrap_or(&0) ^ 4], at as u64).map(|()| "flipped"),
    }?;
    Ok(format!("{} {how} at {at} of {used}", path.file_name().unwrap_or_default().display()))
}

fn files(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { found.extend(files(&path)?) } else { found.push(path) }
    }
    Ok(found)
}
