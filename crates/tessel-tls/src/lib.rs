//! Certificates, and mutual TLS over any socket.
//!
//! An [`Authority`] issues folders, each of which holds one [`Identity`]. A certificate states a
//! [`Role`] and no address: only a node's can answer a call, and a node decides by the caller's
//! what it may do. A [`Session`] does no I/O, so one serves an event loop, a runtime and a
//! blocking call alike.
//!
//! A process has at most one identity, as it has one user. If it has one, all its TCP connections
//! use TLS, and it never falls back to plaintext.

mod authority;
mod chain;
mod identity;
mod session;
mod stream;

pub use authority::Authority;
pub use identity::{
    FOLDER_VARIABLE, FolderError, Identity, folder_in_environment, identity, role_of, use_identity,
};
pub use session::{Session, TlsError};
pub use stream::Stream;
use tessel_wire::Role;

const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "cert.pem";
const KEY_FILE: &str = "key.pem";

/// The subject alternative name by which a certificate states its role.
fn name_of(role: Role) -> &'static str {
    match role {
        Role::Reader => "reader.tessel.internal",
        Role::Worker => "worker.tessel.internal",
        Role::Operator => "operator.tessel.internal",
        Role::Node => "node.tessel.internal",
    }
}
