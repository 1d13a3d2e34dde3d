//! Making certificates. Nothing that exists is ever overwritten, and all of it is private.

use std::error::Error;
use std::fs::{self, DirBuilder, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};
use tessel_wire::Role;

use crate::{AUTHORITY_FILE, CERTIFICATE_FILE, FolderError, KEY_FILE, name_of};

type Step<T> = Result<T, Box<dyn Error>>;

/// A certificate starts this long before it is made, for machines whose clocks are behind.
const BACKDATED: Duration = Duration::from_secs(24 * 60 * 60);

/// The key that signs a cluster's certificates. No running process needs it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
}

impl Authority {
    /// Makes a new authority in `folder`, which must not exist.
    pub fn create(folder: &Path) -> Result<Self, FolderError> {
        FolderError::catch(folder, || {
            let key = new_key()?;
            let certificate = describe(&key).self_signed(&key)?.pem();
            save(folder, &[(AUTHORITY_FILE, &certificate), (KEY_FILE, &key.serialize_pem())])?;
            Ok(Self { issuer: Issuer::new(describe(&key), key), certificate })
        })
    }

    /// The authority that was made in `folder`.
    pub fn open(folder: &Path) -> Result<Self, FolderError> {
        FolderError::catch(folder, || {
            let key = KeyPair::from_pem(&fs::read_to_string(folder.join(KEY_FILE))?)?;
            let certificate = fs::read_to_string(folder.join(AUTHORITY_FILE))?;
            Ok(Self { issuer: Issuer::new(describe(&key), key), certificate })
        })
    }

    /// Makes an identity in `folder`, which must not exist, and names it after the folder.
    pub fn issue(&self, folder: &Path, role: Role, until: SystemTime) -> Result<(), FolderError> {
        FolderError::catch(folder, || {
            let mut params = CertificateParams::new([name_of(role).to_owned()])?;
            let name = folder.file_name().unwrap_or_default().to_string_lossy();
            params.distinguished_name.push(DnType::CommonName, name);
            params.not_before = (SystemTime::now() - BACKDATED).into();
            params.not_after = until.into();
            params.use_authority_key_identifier_extension = true;
            params.extended_key_usages = vec![ClientAuth];
            params.extended_key_usages.extend((role == Role::Node).then_some(ServerAuth));
            let key = new_key()?;
            let (certificate, key) = (params.signed_by(&key, &self.issuer)?, key.serialize_pem());
            let files = [
                (AUTHORITY_FILE, &*self.certificate),
                (CERTIFICATE_FILE, &certificate.pem()),
                (KEY_FILE, &key),
            ];
            save(folder, &files)
        })
    }
}

/// Generates a P-256 key, and not the default P-384. A node does its handshakes on its event loop,
/// with every worker and every other node, and `ring` is ten times as quick with P-256.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// An authority's name follows from its key, so that no two share one.
fn describe(key: &KeyPair) -> CertificateParams {
    let mut params = CertificateParams::default();
    let name = format!("Tessel authority {}", hex::encode(&key.public_key_raw()[1..9]));
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn save(folder: &Path, files: &[(&str, &str)]) -> Step<()> {
    Ok(write(folder, files)?.iter().try_for_each(|changed| fs::File::open(changed)?.sync_all())?)
}

/// Returns what must be flushed to outlast a power cut: the files, and each folder that has gained a name.
fn write(folder: &Path, files: &[(&str, &str)]) -> Step<Vec<PathBuf>> {
    if folder.exists() {
        return Err("it exists already, and is left as it is".into());
    }
    let folder = std::path::absolute(folder)?;
    let created = folder.ancestors().take_while(|it| !it.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    for (name, text) in files {
        let mut file =
            OpenOptions::new().write(true).create_new(true).mode(0o600).open(folder.join(name))?;
        file.write_all(text.as_bytes())?;
    }
    let folders = folder.ancestors().take(created + 1).map(PathBuf::from);
    Ok(files.iter().map(|(name, _)| folder.join(name)).chain(folders).collect())
}

#[test]
fn every_folder_that_gains_a_name_is_flushed() {
    let dir = tempfile::tempdir().unwrap();
    let changed = write(&dir.path().join("certs/node"), &[("key", "")]).unwrap();
    assert_eq!(
        changed,
        ["certs/node/key", "certs/node", "certs", ""].map(|it| dir.path().join(it))
    );
}

#[test]
fn every_key_is_on_the_quick_curve() {
    let dir = tempfile::tempdir().unwrap();
    let [authority, node] = ["authority", "node"].map(|name| dir.path().join(name));
    Authority::create(&authority).unwrap().issue(&node, Role::Node, SystemTime::now()).unwrap();
    for folder in [authority, node] {
        let key = KeyPair::from_pem(&fs::read_to_string(folder.join(KEY_FILE)).unwrap()).unwrap();
        assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
}
