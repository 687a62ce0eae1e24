//! Making a new cluster's name, keys and certificates.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use tollgate_protocol::{ClusterId, Economics, GameParams, Genesis, Identity, PartyKey};

use crate::cluster::{genesis_name, host, tls_name};
use crate::{
    Addresses, BadCluster, Cluster, FileError, ReplicaId, ReplicaSecrets, file, new_identity,
    random, read_key, write_key,
};

/// It lists the keys while they are being written, and then becomes the cluster file.
const DRAFT: &str = "cluster.toml.unfinished";

/// The public keys of a cluster whose files are being written.
#[derive(serde::Serialize, serde::Deserialize)]
struct Draft {
    keys: Vec<PartyKey>,
}

impl file::Versioned for Draft {
    const VERSION: i64 = 1;
}

impl Draft {
    fn of(Cluster { genesis, .. }: &Cluster) -> Self {
        Self { keys: genesis.replicas.into_iter().chain([genesis.operator]).collect() }
    }
}

/// The file that is in the operator's directory until the judge has been founded.
const UNFOUNDED: &str = "unfounded";

/// Its contents.
#[derive(serde::Serialize, serde::Deserialize, PartialEq)]
struct Unfounded {
    /// Tells the operator's key file from every copy of it.
    key_file: String,
}

impl file::Versioned for Unfounded {
    const VERSION: i64 = 1;
}

impl Unfounded {
    /// No program can set the time at which a file was made, or that of its last change.
    fn of(dir: &Path) -> io::Result<Self> {
        let key = fs::metadata(Founding::operator_path(dir))?;
        let made = key.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let time = match made.filter(|it| !it.is_zero()) {
            Some(made) => made.as_nanos().to_string(),
            None => format!("{}{:09}", key.ctime(), key.ctime_nsec()),
        };
        Ok(Self { key_file: format!("{}-{time}", key.ino()) })
    }
}

/// All that a new cluster consists of.
pub struct Founding {
    /// For everyone.
    pub cluster: Cluster,
    /// For the operator.
    pub operator: Identity,
    /// One for each replica, in order.
    pub replicas: Vec<ReplicaSecrets>,
}

/// Makes a cluster whose replicas are at `addresses`.
///
/// The authority's key is forgotten once it has signed the five certificates. A replacement takes
/// over its predecessor's secrets, so no sixth is ever needed, and none can be forged.
pub fn found(
    addresses: Vec<Addresses>,
    settings: GameParams,
    terms: Economics,
) -> Result<Founding, BadCluster> {
    let id = ClusterId(random());
    let operator = new_identity();
    let identities = std::array::from_fn(|_| new_identity());
    let replicas = identities.each_ref().map(Identity::key);
    let genesis = Genesis { cluster: id, operator: operator.key(), replicas, settings, terms };
    let authority = authority(&genesis)?;
    let cluster =
        Cluster { authority: authority.pem(), genesis, replicas: addresses, relocations: vec![] };
    cluster.check().map_err(BadCluster)?;

    let secrets = |(replica, at): (ReplicaId, &Addresses)| {
        let key = new_key()?;
        let certificate = replica_params(replica, at)?.signed_by(&key, &authority)?.pem();
        let secret = identities[replica as usize].secret();
        Ok(ReplicaSecrets { replica, secret, certificate, tls_key: key.serialize_pem() })
    };
    let replicas = (0..).zip(&cluster.replicas).map(secrets).collect::<Result<_, BadCluster>>()?;
    Ok(Founding { cluster, operator, replicas })
}

/// Every handshake costs a replica one signature. P-256 is the cheapest that all gRPC libraries accept.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn authority(genesis: &Genesis) -> Result<CertifiedIssuer<'static, KeyPair>, rcgen::Error> {
    let mut params = CertificateParams::default();
    let name = &mut params.distinguished_name;
    name.push(DnType::CommonName, format!("Tollgate cluster {:.16}", genesis.cluster));
    name.push(DnType::OrganizationalUnitName, genesis_name(genesis));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    CertifiedIssuer::self_signed(params, new_key()?)
}

fn replica_params(replica: ReplicaId, at: &Addresses) -> Result<CertificateParams, rcgen::Error> {
    // The host is named as well, for gRPC clients that expect the name that they dialled.
    let names = [Some(tls_name(replica)), host(&at.parties).map(str::to_owned)];
    let mut params = CertificateParams::new(names.into_iter().flatten().collect::<Vec<_>>())?;
    params.distinguished_name.push(DnType::CommonName, tls_name(replica));
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

impl Founding {
    /// Where [`write`](Self::write) puts the cluster file.
    pub fn cluster_path(dir: &Path) -> PathBuf {
        dir.join("cluster.toml")
    }

    /// Where [`write`](Self::write) puts the operator's key.
    pub fn operator_path(dir: &Path) -> PathBuf {
        dir.join("operator.key")
    }

    /// Where [`write`](Self::write) puts a replica's secrets.
    pub fn replica_path(dir: &Path, replica: ReplicaId) -> PathBuf {
        dir.join(format!("replica-{replica}.key"))
    }

    /// Writes every file into `dir`. The cluster file gets its name last, so if it is there, all are.
    ///
    /// Until then a draft lists the keys. If this is cut short, the next removes just those.
    pub fn write(&self, dir: &Path) -> Result<(), FileError> {
        let failed = |error| FileError::new(dir, error);
        let directory = fs::create_dir_all(dir).and_then(|()| File::open(dir)).map_err(failed)?;
        // Without the lock, the draft may be that of one that still runs.
        let is_alone = directory.lock().is_ok();
        let (draft, path) = (dir.join(DRAFT), Self::cluster_path(dir));
        if is_alone && draft.exists() && !path.exists() {
            let listed = Cluster::read(&draft).map(|it| Draft::of(&it));
            Self::remove_keys(dir, &listed.or_else(|_| file::read(&draft))?)?;
            fs::remove_file(&draft).map_err(failed)?;
        }
        file::write_new(&draft, &Draft::of(&self.cluster))?;
        write_key(&Self::operator_path(dir), &self.operator)?;
        for secrets in &self.replicas {
            secrets.write(&Self::replica_path(dir, secrets.replica))?;
        }
        file::write(&dir.join(UNFOUNDED), &Unfounded::of(dir).map_err(failed)?)?;
        // One renaming ends the draft, so that none is left to list a real cluster's keys.
        self.cluster.write(&draft)?;
        tollgate_durable::publish(&draft, &path).map_err(failed)
    }

    /// Whether [`write`](Self::write) wrote into this very directory, and no judge has been founded from it.
    ///
    /// A copy of the directory is never new. It may have been made before the founding, and kept for years.
    pub fn is_new(dir: &Path) -> bool {
        let marked = file::read::<Unfounded>(&dir.join(UNFOUNDED));
        marked.is_ok_and(|marked| Unfounded::of(dir).is_ok_and(|it| it == marked))
    }

    /// Makes `dir` no longer [new](Self::is_new).
    pub fn forget_new(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(UNFOUNDED)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removal => removal,
        }
    }

    fn remove_keys(dir: &Path, Draft { keys }: &Draft) -> Result<(), FileError> {
        let operators = Self::operator_path(dir);
        let is_its = read_key(&operators).is_ok_and(|it| keys.contains(&it.key()));
        let replicas = (0..crate::REPLICAS as ReplicaId).filter_map(|replica| {
            let path = Self::replica_path(dir, replica);
            let key = ReplicaSecrets::read(&path).ok()?.identity().key();
            keys.contains(&key).then_some(path)
        });
        let remove = |path: PathBuf| fs::remove_file(&path).map_err(|it| FileError::new(&path, it));
        replicas.chain(is_its.then_some(operators)).try_for_each(remove)
    }
}
