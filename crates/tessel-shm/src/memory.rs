//! A value that several processes have mapped.

#![allow(unsafe_code)]

use std::io;
use std::ops::Deref;
use std::os::fd::OwnedFd;
use std::ptr::{self, NonNull};

use rustix::fs::{
    MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, ftruncate, memfd_create,
};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// A type that is made of nothing but atomic integers.
///
/// # Safety
///
/// Any bytes must be a valid value, and stay one while they change under a shared reference.
pub unsafe trait Atomics: Sync {}

pub struct Shared<T: Atomics>(NonNull<T>);

// SAFETY: it gives out only shared references, and `T` is `Sync`.
unsafe impl<T: Atomics> Send for Shared<T> {}
// SAFETY: as above.
unsafe impl<T: Atomics> Sync for Shared<T> {}

impl<T: Atomics> Shared<T> {
    /// Creates a value that is all zeros, and the file by which another process can map it.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create("tessel", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, size_of::<T>() as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&file)?, file))
    }

    pub fn map(file: &OwnedFd) -> io::Result<Self> {
        // To touch a page beyond the end of the file would kill the process.
        let is_sealed = fcntl_get_seals(file)?.contains(SealFlags::SHRINK);
        if !is_sealed || fstat(file)?.st_size as usize != size_of::<T>() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses the address, so no other memory is replaced.
        let at =
            unsafe { mmap(ptr::null_mut(), size_of::<T>(), access, MapFlags::SHARED, file, 0) };
        Ok(Self(NonNull::new(at?.cast()).expect("a mapping is never at zero")))
    }
}

impl<T: Atomics> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        // SAFETY: it is aligned to a page and mapped until the drop, and any bytes are a `T`.
        unsafe { self.0.as_ref() }
    }
}

impl<T: Atomics> Drop for Shared<T> {
    fn drop(&mut self) {
        // SAFETY: it is exactly what was mapped, and no reference to it outlives `self`.
        _ = unsafe { munmap(self.0.as_ptr().cast(), size_of::<T>()) };
    }
}

// SAFETY: both are `repr(C)` structs and arrays of atomic integers.
unsafe impl Atomics for crate::board::Board {}
// SAFETY: as above.
unsafe impl Atomics for crate::ring::Rings {}
