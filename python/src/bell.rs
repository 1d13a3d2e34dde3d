//! Waking an event loop from another thread, without the GIL.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use pyo3::prelude::*;

use crate::local::Local;
use crate::lock;

/// A descriptor that is readable while some task has been woken.
#[pyclass(frozen, module = "tessel._native")]
pub struct Bell(Local<Arc<Shared>>);

struct Shared {
    /// The numbers of those tasks. The socket holds one byte exactly while there are any.
    rung: Mutex<Vec<u64>>,
    clapper: UnixStream,
    ear: UnixStream,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (clapper, ear) = UnixStream::pair()?;
        Ok(Self(Local::new(Arc::new(Shared { rung: Mutex::default(), clapper, ear }))))
    }

    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.ear.as_raw_fd())
    }

    /// The numbers rung since the last call.
    fn drain(&self) -> PyResult<Vec<u64>> {
        let shared = self.0.get()?;
        let mut rung = lock(&shared.rung);
        if !rung.is_empty() {
            (&shared.ear).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut rung))
    }
}

impl Bell {
    pub fn waker(&self, number: u64) -> PyResult<Waker> {
        Ok(Arc::new(Rope(self.0.get()?.clone(), number)).into())
    }
}

struct Rope(Arc<Shared>, u64);

impl Wake for Rope {
    fn wake(self: Arc<Self>) {
        let Self(shared, number) = &*self;
        let mut rung = lock(&shared.rung);
        if rung.is_empty() {
            (&shared.clapper).write_all(&[0]).expect("an empty socket has room for a byte");
        }
        rung.push(*number);
    }
}
