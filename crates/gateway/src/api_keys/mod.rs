//! Who may buy: the API keys, and the file that they follow.
//!
//! Each request waits for a look at the file that began after it came. So a key that has been
//! deleted buys nothing more, with no signal and no delay.

mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use anyhow::{anyhow, ensure};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};
use tollgate_listener::Owner;
use tollgate_protocol::{Credits, Identity, PartyKey};
use tollgate_wire::{check_secret, decode_text, read_key, read_text};

pub use self::file::Entry;
use crate::books::customers::{Customer, Terms};
pub use crate::buyer::Denial;
use crate::disk;

/// How a customer's key begins. No other is looked for in the books.
pub(crate) const CUSTOMER_PREFIX: &str = "sk-tg-";
/// With a disk that hangs, a request goes ahead on the keys that were last read.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
/// An order goes by a look that ended this lately, such as its own request's.
const RECENT: Duration = Duration::from_millis(100);
/// A file that changed this lately can change again and keep its times, so it is read at each look.
const SETTLED_AFTER_S: u64 = 2;

/// Keys are looked up by their hash, so that the time of a lookup tells nothing about them.
type KeyHash = [u8; 32];
/// A file's inode and length, and the seconds and nanoseconds of its last change.
type Stamp = (u64, u64, i64, i64);

/// What one API key may do.
#[derive(Debug)]
pub struct ApiKey {
    /// What its usage is recorded under. A user's keys with one name count as one.
    pub name: String,
    /// Who signs and pays.
    pub user: Identity,
    /// The most that it may spend, in each period if it has those.
    pub limit: Option<Credits>,
    /// For a customer's key, the `manager` that has made it, and on what terms.
    pub(crate) issue: Option<(String, Terms)>,
    /// If it may make keys, what the books know it by. That changes with its secret, so a leak ends with those keys.
    pub(crate) manager: Option<String>,
    hash: KeyHash,
}

impl ApiKey {
    fn of_file(hash: KeyHash, name: String, user: Identity, limit: Option<Credits>) -> Self {
        Self { name, user, limit, issue: None, manager: None, hash }
    }

    fn managing(self, manages: bool) -> Self {
        let material = [self.user.secret(), self.hash].concat();
        let id = || hex::encode(blake3::derive_key("tollgate 1 manager of keys", &material));
        Self { manager: manages.then(id), ..self }
    }

    /// Whether it can spend the whole balance. Only then may it see that.
    pub fn is_unlimited(&self) -> bool {
        self.limit.is_none() && self.issue.is_none()
    }

    /// What the books know a customer's key by.
    pub(crate) fn customer_hash(&self) -> Option<KeyHash> {
        self.issue.as_ref().map(|_| self.hash)
    }

    /// Whether it may buy from the model with this name.
    pub fn may_use(&self, model: &str) -> bool {
        let allowed = self.issue.as_ref().and_then(|(_, terms)| terms.models.as_ref());
        allowed.is_none_or(|it| it.iter().any(|name| name == model))
    }
}

/// Whom a request counts against, wherever requests compete. A gateway divides what it has among its users first, and
/// each user's part among its keys, whose holders may be strangers to each other.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tenant {
    pub user: PartyKey,
    /// Stands for the user's keys of one name.
    pub key: Owner,
    /// Whether the user has keys of other names.
    pub has_neighbours: bool,
}

/// A gateway's API keys. Clones are the same keys.
#[derive(Clone)]
pub struct ApiKeys(Arc<Shared>);

struct Shared {
    keys: RwLock<KeySet>,
    /// The customers' keys, each as the books had it at its last request here. None for one that has ended for good.
    customers: RwLock<BTreeMap<KeyHash, Option<Arc<ApiKey>>>>,
    source: Option<Source>,
}

#[derive(Default)]
struct KeySet {
    valid: BTreeMap<KeyHash, Arc<ApiKey>>,
    suspended: BTreeMap<KeyHash, Arc<ApiKey>>,
    /// The hash of a key that may make others, by its user and its `manager`.
    managers: BTreeMap<(PartyKey, String), KeyHash>,
    /// How many users the valid keys have.
    users: usize,
    /// Those that have keys of several names.
    shared_users: BTreeSet<PartyKey>,
    first_user: Option<Identity>,
}

struct Source {
    path: PathBuf,
    last_read: Mutex<LastRead>,
    looks_begun: AtomicU64,
    looks_ended: watch::Sender<u64>,
    waited_until: Mutex<Instant>,
    woken_at: Mutex<Instant>,
    wake: std::sync::OnceLock<mpsc::Sender<()>>,
    is_reload_due: AtomicBool,
    has_problems: AtomicBool,
}

#[derive(Default)]
struct LastRead {
    /// None while the file could change and keep its stamp.
    stamp: Option<Stamp>,
    /// Of its bytes, or of why it had none.
    digest: Option<blake3::Hash>,
    identities: BTreeMap<PathBuf, Identity>,
}

impl ApiKeys {
    /// Reads the file at `path`, and follows it from then on. Here any problem with it is an error.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut last_read = LastRead::default();
        let (keys, problems) = last_read.load(path, read_entries(path)?);
        ensure!(problems.is_empty(), "{}: {}", path.display(), problems.join("; "));
        let source = Source {
            path: path.to_owned(),
            last_read: last_read.into(),
            looks_begun: 0.into(),
            looks_ended: watch::Sender::new(0),
            waited_until: Instant::now().into(),
            woken_at: Instant::now().into(),
            wake: <_>::default(),
            is_reload_due: false.into(),
            has_problems: false.into(),
        };
        Ok(Self(
            Shared { keys: keys.into(), customers: RwLock::default(), source: Some(source) }.into(),
        ))
    }

    /// Waits until the keys are those of the file as it is now.
    pub async fn refresh(&self) {
        let Some(source) = &self.0.source else { return };
        let stamp = source.last_read.try_lock().and_then(|it| it.stamp);
        if stamp.is_none() || stamp != cached_stamp(&source.path) {
            return self.look(source).await;
        }
        // On a network's file system, only a real look renews the cache.
        let now = Instant::now();
        *source.waited_until.lock() = now;
        if now - *source.woken_at.lock() > LOOK_TIMEOUT {
            self.wake(source);
        }
    }

    async fn look(&self, source: &Source) {
        let begun = source.looks_begun.load(SeqCst);
        self.wake(source);
        let mut ended = source.looks_ended.subscribe();
        _ = timeout(LOOK_TIMEOUT, ended.wait_for(|&ended| ended > begun)).await;
        *source.waited_until.lock() = Instant::now();
    }

    fn wake(&self, source: &Source) {
        *source.woken_at.lock() = Instant::now();
        let wake = source.wake.get_or_init(|| {
            let (wake, woken) = mpsc::channel(1);
            tokio::spawn(look_when_woken(Arc::downgrade(&self.0), woken));
            wake
        });
        // If the channel is full, a look is about to begin.
        _ = wake.try_send(());
    }

    /// The limit that a request's `key` has by now, if it may still order. One that has been renamed, or given to
    /// another user, keeps the old limit, since the request is charged to the old name.
    pub async fn current_limit(&self, key: &ApiKey) -> Result<Option<Credits>, Denial> {
        if self.0.source.as_ref().is_some_and(|it| it.waited_until.lock().elapsed() > RECENT) {
            self.refresh().await;
        }
        let current = self.find_by_hash(key.hash)?;
        let is_same = current.name == key.name && current.user.key() == key.user.key();
        Ok(if is_same { current.limit } else { key.limit })
    }

    /// Reads the file and every key file again, changed or not.
    pub async fn reload(&self) {
        let Some(source) = &self.0.source else { return };
        source.is_reload_due.store(true, SeqCst);
        self.look(source).await;
    }

    /// What `api_key` may do, as of the last [refresh](Self::refresh).
    pub fn find(&self, api_key: &str) -> Result<Arc<ApiKey>, Denial> {
        self.find_by_hash(hash(api_key))
    }

    fn find_by_hash(&self, hash: KeyHash) -> Result<Arc<ApiKey>, Denial> {
        let customer = self.0.customers.read().get(&hash).cloned().flatten();
        if let Some(key) = customer
            && let Some((manager, _)) = &key.issue
        {
            return self.manager(key.user.key(), manager).map(|_| key.clone());
        }
        let keys = self.0.keys.read();
        let denial =
            if keys.suspended.contains_key(&hash) { Denial::Suspended } else { Denial::Unknown };
        keys.valid.get(&hash).cloned().ok_or(denial)
    }

    fn manager(&self, user: PartyKey, name: &str) -> Result<Arc<ApiKey>, Denial> {
        let hash = self.0.keys.read().managers.get(&(user, name.to_owned())).copied();
        self.find_by_hash(hash.ok_or(Denial::Unknown)?)
    }

    /// Takes what the books have had under this `hash`, unless they have since been seen to have ended it.
    /// It fails while the file is too faulty to say whether the customer's manager still is one.
    pub(crate) fn note_customer(
        &self,
        hash: KeyHash,
        customer: Option<Customer>,
    ) -> Result<(), Denial> {
        let found = customer.map(|it| (self.manager(it.manager.user, &it.manager.key_name), it));
        let key = match found {
            Some((Ok(issuer), Customer { key_name, manager, terms, .. })) => {
                let key = ApiKey::of_file(hash, key_name, issuer.user.clone(), terms.limit);
                Some(ApiKey { issue: Some((manager.key_name, terms)), ..key })
            }
            Some((Err(Denial::Suspended), _)) => return Err(Denial::Suspended),
            _ => None,
        };
        let mut customers = self.0.customers.write();
        match key {
            _ if customers.get(&hash).is_some_and(Option::is_none) => None,
            Some(key) => customers.insert(hash, Some(key.into())),
            None => customers.remove(&hash),
        };
        Ok(())
    }

    /// The customer's key with this `hash` has been revoked, or has expired.
    pub(crate) fn end_customer(&self, hash: KeyHash) {
        self.0.customers.write().insert(hash, None);
    }

    /// The user of each key.
    pub fn users(&self) -> Vec<Identity> {
        self.0.keys.read().valid.values().map(|key| key.user.clone()).collect()
    }

    /// The user of the file's first key.
    pub fn first_user(&self) -> Option<Identity> {
        self.0.keys.read().first_user.clone()
    }

    /// How many different users there are.
    pub fn user_count(&self) -> usize {
        self.0.keys.read().users
    }

    /// Whom the requests of `key` count against.
    pub(crate) fn tenant(&self, key: &ApiKey) -> Tenant {
        let user = key.user.key();
        let name = blake3::keyed_hash(&user.0, key.name.as_bytes());
        let has_neighbours = key.issue.is_some() || self.0.keys.read().shared_users.contains(&user);
        Tenant { user, key: Owner::Party(PartyKey(name.into())), has_neighbours }
    }

    /// Whether a key of the file has [made](customer_secret) this `secret`. Only the books know if it still holds.
    pub(crate) fn has_made(&self, secret: &str) -> bool {
        let digits = secret.strip_prefix(CUSTOMER_PREFIX).and_then(|it| it.get(..32));
        let Some(Ok(random)) = digits.map(hex::FromHex::from_hex) else { return false };
        let given = blake3::hash(secret.as_bytes());
        let is_maker =
            |(_, manager): &(_, String)| given == hash(&customer_secret(manager, random));
        self.0.keys.read().managers.keys().any(is_maker)
    }

    /// Whether some of the file could not be used when it was last read.
    pub fn has_problems(&self) -> bool {
        self.0.source.as_ref().is_some_and(|source| source.has_problems.load(SeqCst))
    }
}

/// Keys that never change, with no names or limits.
impl FromIterator<(String, Identity)> for ApiKeys {
    fn from_iter<I: IntoIterator<Item = (String, Identity)>>(users: I) -> Self {
        let key = |(api_key, user): (String, _)| {
            let hash = hash(&api_key);
            (hash, ApiKey::of_file(hash, default_name(&api_key), user, None).into())
        };
        let keys = KeySet::new(users.into_iter().map(key).collect());
        Self(Shared { keys: keys.into(), customers: RwLock::default(), source: None }.into())
    }
}

impl<const N: usize> From<[(String, Identity); N]> for ApiKeys {
    fn from(users: [(String, Identity); N]) -> Self {
        users.into_iter().collect()
    }
}

/// The entries of the file at `path`, if all of them are well formed.
pub fn read_entries(path: &Path) -> anyhow::Result<Vec<Entry>> {
    check_secret(path)?;
    let text = read_text(path).map_err(|error| error.to_string());
    let parsed = text.and_then(|text| file::parse(&text));
    let parsed = parsed.map_err(|problem| anyhow!("{}: {problem}", path.display()))?;
    ensure!(parsed.problems.is_empty(), "{}: {}", path.display(), parsed.problems.join("; "));
    Ok(parsed.entries)
}

async fn look_when_woken(shared: Weak<Shared>, mut woken: mpsc::Receiver<()>) {
    while woken.recv().await.is_some()
        && let Some(shared) = shared.upgrade()
    {
        let look = move || {
            let source = shared.source.as_ref().expect("only a file is followed");
            let number = source.looks_begun.fetch_add(1, SeqCst) + 1;
            source.look(&shared.keys);
            source.looks_ended.send_replace(number);
        };
        _ = tokio::task::spawn_blocking(look).await;
    }
}

impl Source {
    /// A mistake in the file never keeps a deleted key working, and costs no key that is still there. It blocks.
    fn look(&self, keys: &RwLock<KeySet>) {
        let mut last_read = self.last_read.lock();
        if self.is_reload_due.swap(false, SeqCst) {
            *last_read = LastRead::default();
        }
        let Some(bytes) = last_read.read_if_changed(&self.path) else { return };
        let text = bytes.clone().and_then(|it| decode_text(it).map_err(|error| error.to_string()));
        let parsed = text.and_then(|text| file::parse(&text));
        let mut problems = match parsed {
            Ok(file::Parsed { entries, mut problems }) => {
                let (loaded, unreadable) = last_read.load(&self.path, entries);
                tracing::info!(keys = loaded.valid.len(), "has read the API keys");
                *keys.write() = loaded;
                problems.extend(unreadable);
                problems
            }
            Err(problem) => {
                let present = BTreeSet::from_iter(
                    file::quoted(&bytes.unwrap_or_default()).iter().map(|it| hash(it)),
                );
                let KeySet { valid, suspended, .. } = &mut *keys.write();
                suspended.extend(valid.extract_if(.., |it, _| !present.contains(it)));
                vec![format!(
                    "{problem}; until it is mended, only the keys that are still in it work"
                )]
            }
        };
        problems.extend(check_secret(&self.path).err().map(|error| error.to_string()));
        self.has_problems.store(!problems.is_empty(), SeqCst);
        for problem in problems {
            tracing::error!("{}: {problem}", self.path.display());
        }
    }
}

impl LastRead {
    /// The file's bytes or why it has none, unless that is as before or cannot be known just now.
    fn read_if_changed(&mut self, path: &Path) -> Option<Result<Vec<u8>, String>> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        let stamp = stamp(path);
        if stamp.is_some() && stamp == self.stamp {
            return None;
        }
        let bytes = match fs::read(path) {
            Err(error) if disk::is_shortage(&error) => return None,
            bytes => bytes.map_err(|error| error.to_string()),
        };
        self.stamp =
            stamp.filter(|&(_, _, changed_at_s, _)| now_s.abs_diff(changed_at_s) > SETTLED_AFTER_S);
        let digest = Some(blake3::hash(bytes.as_deref().unwrap_or_else(|why| why.as_bytes())));
        (std::mem::replace(&mut self.digest, digest) != digest).then_some(bytes)
    }

    /// The keys whose key files can be read, and what is wrong with the others.
    fn load(&mut self, path: &Path, entries: Vec<Entry>) -> (KeySet, Vec<String>) {
        let mut earlier = std::mem::take(&mut self.identities);
        let mut valid = BTreeMap::new();
        let mut problems = Vec::new();
        let mut first_user = None;
        for Entry { api_key, key_file, name, limit, manages, line } in entries {
            let key_file = path.parent().unwrap_or(path).join(key_file);
            let known =
                self.identities.get(&key_file).cloned().or_else(|| earlier.remove(&key_file));
            match known.map_or_else(|| read_key(&key_file), Ok) {
                Ok(user) => {
                    first_user.get_or_insert_with(|| user.clone());
                    self.identities.insert(key_file, user.clone());
                    let name = name.unwrap_or_else(|| default_name(&api_key));
                    let hash = hash(&api_key);
                    valid.insert(
                        hash,
                        ApiKey::of_file(hash, name, user, limit).managing(manages).into(),
                    );
                }
                Err(error) => problems.push(format!("line {line}: {error}")),
            }
        }
        (KeySet { first_user, ..KeySet::new(valid) }, problems)
    }
}

impl KeySet {
    fn new(valid: BTreeMap<KeyHash, Arc<ApiKey>>) -> Self {
        let mut names = BTreeMap::new();
        let mut shared_users = BTreeSet::new();
        for key in valid.values() {
            if *names.entry(key.user.key()).or_insert(&key.name) != &key.name {
                shared_users.insert(key.user.key());
            }
        }
        let users = names.len();
        let managing = |key: &Arc<ApiKey>| Some(((key.user.key(), key.manager.clone()?), key.hash));
        let managers = valid.values().filter_map(managing).collect();
        Self { valid, suspended: BTreeMap::new(), managers, users, shared_users, first_user: None }
    }
}

fn stamp(path: &Path) -> Option<Stamp> {
    fs::metadata(path).ok().map(|it| (it.ino(), it.len(), it.ctime(), it.ctime_nsec()))
}

/// The same if the kernel has it in memory. That never waits for a disk, and so needs no other thread.
#[cfg(target_os = "linux")]
fn cached_stamp(path: &Path) -> Option<Stamp> {
    use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let file = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
    let cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let it = statx(file, "", cached, StatxFlags::BASIC_STATS).ok()?;
    Some((it.stx_ino, it.stx_size, it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec.into()))
}

#[cfg(not(target_os = "linux"))]
fn cached_stamp(_: &Path) -> Option<Stamp> {
    None
}

pub(crate) fn hash(api_key: &str) -> KeyHash {
    blake3::hash(api_key.as_bytes()).into()
}

/// The secret of a customer's key. It ends in a check that only its `manager` can work out, so that a gateway can tell
/// it from a made-up key without reading its books.
pub(crate) fn customer_secret(manager: &str, random: [u8; 16]) -> String {
    let check =
        blake3::derive_key("tollgate 1 check of a key", &[manager.as_bytes(), &random].concat());
    format!("{CUSTOMER_PREFIX}{}{}", hex::encode(random), hex::encode(&check[..8]))
}

fn default_name(api_key: &str) -> String {
    format!("key-{}", hex::encode(&hash(api_key)[..6]))
}

#[cfg(test)]
mod tests;
