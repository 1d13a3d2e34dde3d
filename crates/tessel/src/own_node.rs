//! The node that runs inside this program, if it has [opened](crate::Tessel::open) a folder.

#[cfg(feature = "open")]
pub(crate) use tessel_server::Node;

/// Without the `open` feature there is never one.
#[cfg(not(feature = "open"))]
pub(crate) enum Node {}

#[cfg(not(feature = "open"))]
impl Node {
    pub(crate) fn attach(&self) -> std::io::Result<std::os::unix::net::UnixStream> {
        match *self {}
    }

    pub(crate) fn part(&self) {}

    pub(crate) fn wait(&self) -> std::io::Result<()> {
        match *self {}
    }
}
