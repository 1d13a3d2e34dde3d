//! Waking an event loop from another thread, without the GIL.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Wake, Waker};

use pyo3::prelude::*;
use rustix::event::{EventfdFlags, eventfd};

use crate::local::Local;
use crate::lock;

/// A descriptor that is readable while some task has been woken.
#[pyclass(frozen, module = "tessel._native")]
pub struct Bell(Local<Arc<Shared>>);

struct Shared {
    /// The numbers of those tasks. The event is signalled after the first is added, and is cleared
    /// before they are taken. So none is missed, though the event may be signalled with none.
    rung: Mutex<Vec<u64>>,
    event: OwnedFd,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let event =
            eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(io::Error::from)?;
        Ok(Self(Local::new(Arc::new(Shared { rung: Mutex::default(), event }))))
    }

    fn fileno(&self) -> PyResult<RawFd> {
        Ok(self.0.get()?.event.as_raw_fd())
    }

    /// The numbers rung since the last call.
    fn drain(&self) -> PyResult<Vec<u64>> {
        let shared = self.0.get()?;
        _ = rustix::io::read(&shared.event, &mut [0; 8]); // It fails if the event is clear already.
        Ok(std::mem::take(&mut lock(&shared.rung)))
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
        rung.push(*number);
        if rung.len() == 1 {
            drop(rung); // The loop may wake at once, and must not find this locked.
            rustix::io::write(&shared.event, &1u64.to_ne_bytes())
                .expect("an event can be signalled");
        }
    }
}
