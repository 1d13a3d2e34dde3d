//! A certificate, its key and the authorities to trust, and which of them this process uses.

use std::error::Error;
use std::path::{self, Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::{env, fmt};

use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use tessel_wire::Role;

use crate::chain::ShortChains;
use crate::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE, Session, name_of};

/// The environment variable that names a process's folder of certificates.
pub const FOLDER_VARIABLE: &str = "TESSEL_TLS";

static IDENTITY: OnceLock<Option<Identity>> = OnceLock::new();

/// The folder that `$TESSEL_TLS` names, unless it is unset or blank.
pub fn folder_in_environment() -> Option<PathBuf> {
    let folder = env::var_os(FOLDER_VARIABLE)?;
    (!folder.to_string_lossy().trim().is_empty()).then(|| folder.into())
}

/// This process's identity: the one given to [`use_identity`], or else the one in `$TESSEL_TLS`.
pub fn identity() -> Result<Option<&'static Identity>, FolderError> {
    if let Some(chosen) = IDENTITY.get() {
        return Ok(chosen.as_ref());
    }
    let found = folder_in_environment().map(|folder| Identity::read(&folder)).transpose()?;
    Ok(IDENTITY.get_or_init(|| found).as_ref())
}

/// Gives this process the identity in `folder`, in place of `$TESSEL_TLS`. It must come before the
/// first connection, and may be repeated with the same folder.
pub fn use_identity(folder: &Path) -> Result<(), FolderError> {
    let wanted = Identity::read(folder)?;
    let folder = wanted.folder.clone();
    FolderError::catch(&folder, || match IDENTITY.get_or_init(|| Some(wanted)) {
        Some(chosen) if chosen.folder == folder => Ok(()),
        _ => Err("this process has already connected without them; choose them first".into()),
    })
}

/// Why a folder of certificates could not be read, written or used.
#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot use {} for certificates: {reason}", folder.display())]
pub struct FolderError {
    folder: PathBuf,
    reason: String,
}

impl FolderError {
    pub(crate) fn catch<T>(
        folder: &Path,
        work: impl FnOnce() -> Result<T, Box<dyn Error>>,
    ) -> Result<T, Self> {
        work().map_err(|why| Self { folder: folder.into(), reason: why.to_string() })
    }
}

/// The certificate that one end of a connection shows, and the authorities that it trusts.
pub struct Identity {
    folder: PathBuf,
    chain: Vec<CertificateDer<'static>>,
    authorities: Vec<CertificateDer<'static>>,
    verifier: Arc<dyn ClientCertVerifier>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Identity {
    /// Reads `ca.pem`, `cert.pem` and `key.pem`. The first may hold several authorities.
    pub fn read(folder: &Path) -> Result<Self, FolderError> {
        FolderError::catch(folder, || {
            let chain = read_pem(folder, CERTIFICATE_FILE, certificates)?;
            let key = read_pem(folder, KEY_FILE, PrivateKeyDer::from_pem_slice)?;
            let mut roots = RootCertStore::empty();
            let authorities = read_pem(folder, AUTHORITY_FILE, certificates)?;
            authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
            let (roots, provider) = (Arc::new(roots), Arc::new(provider()));

            let of_nodes =
                WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
            let of_callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
            let verifier = Arc::new(ShortChains(of_callers.build()?));
            let mut client = ClientConfig::builder_with_provider(provider.clone())
                .with_safe_default_protocol_versions()?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(ShortChains(of_nodes.build()?)))
                .with_client_auth_cert(chain.clone(), key.clone_key())?;
            let mut server = ServerConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()?
                .with_client_cert_verifier(verifier.clone())
                .with_single_cert(chain.clone(), key)?;
            // Disable resumption, because a resumed session could outlive its certificate.
            (client.resumption, server.send_tls13_tickets) = (Resumption::disabled(), 0);
            let (client, server) = (Arc::new(client), Arc::new(server));
            Ok(Self {
                folder: path::absolute(folder)?,
                chain,
                authorities,
                verifier,
                client,
                server,
            })
        })
    }

    /// Where it was read from, in full.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Its own certificate, followed by any that link it to an authority.
    pub fn chain(&self) -> &[CertificateDer<'static>] {
        &self.chain
    }

    /// The role that its certificate states.
    pub fn role(&self) -> Option<Role> {
        role_of(self.chain.first()?)
    }

    /// The authorities that it trusts.
    pub fn authorities(&self) -> &[CertificateDer<'static>] {
        &self.authorities
    }

    /// Checks that others will accept this identity as a node's. If they rejected it, they could
    /// not tell the node why.
    pub fn check_for_node(&self) -> Result<(), FolderError> {
        FolderError::catch(&self.folder, || {
            let (own, rest) =
                self.chain.split_first().expect("a key matched its first certificate");
            self.verifier.verify_client_cert(own, rest, UnixTime::now())?;
            match role_of(own) {
                Some(Role::Node) => Ok(()),
                _ => Err("a node needs a node's certificate; check --tls and $TESSEL_TLS".into()),
            }
        })
    }

    /// The session of a connection that this process makes. Only a node can answer it.
    pub fn dial(&self) -> Session {
        let connection = ClientConnection::new(self.client.clone(), server_name(Role::Node));
        Session::new(connection.expect("the configuration is sound").into())
    }

    /// For a server of another protocol, which must ask [`role_of`] what its callers are.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// The session of a connection that this process has accepted.
    pub fn accept(&self) -> Session {
        let connection = ServerConnection::new(self.server.clone());
        Session::new(connection.expect("the configuration is sound").into())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Identity").field(&self.folder).finish()
    }
}

/// The least privileged role that a certificate states.
pub fn role_of(certificate: &CertificateDer) -> Option<Role> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    Role::ALL.into_iter().find(|&role| verify_server_name(&parsed, &server_name(role)).is_ok())
}

fn server_name(role: Role) -> ServerName<'static> {
    name_of(role).try_into().expect("roles have valid names")
}

/// `ring` builds with only a C compiler. Its lack of post-quantum key exchange is the price.
#[allow(deprecated)]
fn provider() -> CryptoProvider {
    let cipher_suites =
        vec![cipher_suite::TLS13_AES_128_GCM_SHA256, cipher_suite::TLS13_CHACHA20_POLY1305_SHA256];
    // Leave out P-384. It is chosen whenever it is offered, is by far the slowest, and adds nothing
    // to AES-128.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() }
}

fn certificates(text: &[u8]) -> Result<Vec<CertificateDer<'static>>, pem::Error> {
    CertificateDer::pem_slice_iter(text).collect()
}

fn read_pem<T>(
    folder: &Path,
    name: &str,
    read: impl FnOnce(&[u8]) -> Result<T, pem::Error>,
) -> Result<T, String> {
    // The parser skips a section that does not begin its line, as after a byte order mark or `cat`.
    let parse = |bytes: Vec<u8>| {
        let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
        let split = |line: &str| match line.starts_with("-----END") {
            true => line.replace("----------BEGIN", "-----\n-----BEGIN"),
            false => line.to_owned(),
        };
        read(text.split_inclusive(['\r', '\n']).map(split).collect::<String>().as_bytes())
    };
    std::fs::read(folder.join(name)).map_err(pem::Error::Io).and_then(parse).map_err(|why| {
        format!("{name}: {why}; name one of the folders inside the one that `tessel certs` made")
    })
}

#[test]
fn no_authority_is_lost_after_a_byte_order_mark_or_a_missing_newline() {
    let dir = tempfile::tempdir().unwrap();
    let section = "-----BEGIN CERTIFICATE-----\r\nAAAA\r\n-----END CERTIFICATE-----";
    std::fs::write(dir.path().join(AUTHORITY_FILE), format!("\u{feff}{section}{section}")).unwrap();
    assert_eq!(read_pem(dir.path(), AUTHORITY_FILE, certificates).unwrap().len(), 2);
}

#[test]
fn an_authority_that_is_commented_out_is_not_trusted() {
    let dir = tempfile::tempdir().unwrap();
    let section = b"-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n";
    for comment in [&b"# caf\xe9\n# "[..], b"# -----END CERTIFICATE-----"] {
        std::fs::write(dir.path().join(AUTHORITY_FILE), [comment, section].concat()).unwrap();
        assert_eq!(read_pem(dir.path(), AUTHORITY_FILE, certificates).unwrap().len(), 0);
    }
}
