//! Where a gateway with no `--data` keeps its books.
//!
//! They are in the account's state directory, since any cache may be cleaned. A cache that its operator has named or
//! mounted tells one gateway from another, so each such cache has books of its own there. The cache gets only a
//! pointer to them, which shows their loss if the state directory does not last.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use crate::books::Folders;
use crate::disk;

/// Linux's numbers for NFS, CIFS, SMB2, Ceph, Lustre and FUSE.
const NETWORK_FILE_SYSTEMS: [i128; 6] =
    [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x00c3_6400, 0x0bd0_0bd0, 0x6573_5546];
/// Those of overlayfs, which is a container's own layer, and of tmpfs.
const FLEETING_FILE_SYSTEMS: [i128; 2] = [0x794c_7630, 0x0102_1994];

/// An empty file in a cache whose gateways use the account's own books.
const MARK: &str = "books-are-in-state";
/// A file with the path of a cache's own books.
const POINTER: &str = "kept-in";

/// Where the books belong, and the files that are to say so.
struct Choice {
    folders: Folders,
    signs: Vec<PathBuf>,
    /// The pointer that named them, if one did.
    found_by: Option<PathBuf>,
}

/// For a gateway at `address` with this `cache` and `home`, in an environment with each `variable`.
pub fn default_folders(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> anyhow::Result<Folders> {
    let Choice { folders, signs, found_by } = choose(cache, home, address, &variable).context(
        "this account has no home directory; name a directory for the books with --data",
    )?;
    if let Some(in_cache) = folders.left.first() {
        let is_fleeting = |path| is_on(path, &FLEETING_FILE_SYSTEMS);
        ensure!(
            !is_fleeting(&folders.data) || is_fleeting(in_cache),
            "the books would be lost with this container, in {}. Name a lasting directory with --data. \
             `--data {}` keeps them on the cache's volume, where earlier releases did; never clean that directory",
            folders.data.display(),
            in_cache.display()
        );
    }
    if let Some(pointer) = &found_by {
        ensure!(
            folders.data.exists(),
            "this cache's books were in {}, which has gone. Put them back, or name a lasting directory with --data. \
             To go on without their purchases, remove {}",
            folders.data.display(),
            pointer.display()
        );
    }
    // If this fails, so do the books, which say why.
    if disk::make_folder(&folders.data).is_ok() {
        if found_by.is_none()
            && !folders.left.is_empty()
            && is_pointer_taken(&signs[0], &folders.data)
        {
            return default_folders(cache, home, address, variable);
        }
        for sign in signs {
            // A cache that cannot be written stops no sale.
            _ = sign.parent().map(fs::create_dir_all);
            let text = if folders.left.is_empty() { Path::new("") } else { &folders.data };
            if fs::read(&sign).ok().as_deref() != Some(text.as_os_str().as_encoded_bytes()) {
                _ = fs::write(sign, text.as_os_str().as_encoded_bytes());
            }
        }
    }
    Ok(folders)
}

/// Has `pointer` name `data`, unless a peer has just had it name other books. Peers may reach one cache by two paths.
fn is_pointer_taken(pointer: &Path, data: &Path) -> bool {
    let draft = pointer.with_extension(hex::encode(tollgate_wire::random::<8>()));
    _ = pointer.parent().map(fs::create_dir_all);
    let text = data.as_os_str().as_encoded_bytes();
    _ = fs::write(&draft, text).and_then(|()| fs::hard_link(&draft, pointer));
    _ = fs::remove_file(draft);
    fs::read(pointer).is_ok_and(|named| !named.is_empty() && named != text)
}

/// Where such a gateway has kept its books, if it has had any. This makes no directory.
pub fn last_default_folders(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Folders {
    choose(cache, home, address, variable).map(|it| it.folders).unwrap_or_default()
}

/// For such a gateway that has been given `data`.
pub fn named_folders(
    data: PathBuf,
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Folders {
    let former = match choose(cache, home, address, variable) {
        Some(Choice { folders, .. }) => [vec![folders.data], folders.left].concat(),
        None => Vec::from_iter(cache.map(|cache| books_in(cache, address))),
    };
    Folders { data, former, ..Folders::default() }
}

fn choose(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Option<Choice> {
    let alone = |data, signs| {
        Some(Choice { folders: Folders { data, ..Folders::default() }, signs, found_by: None })
    };
    let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
    // systemd names a unit's state directories, with colons between them.
    let path = |name| std::env::split_paths(&variable(name)?).next().filter(|it| it.is_absolute());
    if let Some(of_unit) = path("STATE_DIRECTORY") {
        return alone(of_unit, Vec::new());
    }
    let state =
        path("XDG_STATE_HOME").or(home.map(|home| home.join(".local/state")))?.join("tollgate");
    let of_account = state.join("gateway");
    let Some(cache) = cache else { return alone(of_account, Vec::new()) };
    let in_cache = books_in(cache, address);
    let [own, spare] = ["books", "spares"].map(|kind| named_after(&in_cache, &state.join(kind)));
    // Of each pair, the first moves with the cache, and the second outlasts it.
    let pointers = vec![in_cache.join(POINTER), own.with_extension(POINTER)];
    let marks = vec![cache.join(MARK), spare.with_extension(MARK)];
    let is_named = variable("TOLLGATE_CACHE").or(variable("XDG_CACHE_HOME")).is_some();
    let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
    let has_had_books = [&cache.join("books"), &spare, &pointers[1]].iter().any(|it| it.exists());
    let is_marked = marks.iter().any(|mark| mark.exists()) && of_account.exists();
    if is_marked || !(is_named || has_had_books || device(cache) != home.and_then(device)) {
        return alone(of_account, marks);
    }
    let read = |pointer: &PathBuf| {
        let path = fs::read(pointer).ok().filter(|it| !it.is_empty())?;
        Some((PathBuf::from(OsString::from_vec(path)), pointer.clone()))
    };
    let (data, found_by) = pointers.iter().find_map(read).unzip();
    let folders =
        Folders { data: data.unwrap_or(own), left: vec![in_cache, spare], ..Folders::default() };
    Some(Choice { folders, signs: pointers, found_by })
}

/// Where format 2 kept the books of a `cache`. Hosts may share one on a network, and cannot share a database.
fn books_in(cache: &Path, address: SocketAddr) -> PathBuf {
    match is_on(cache, &NETWORK_FILE_SYSTEMS) {
        true => cache.join("books").join(address.to_string()),
        false => cache.join("books"),
    }
}

/// The directory under `parent` that stands for `path` on this host.
fn named_after(path: &Path, parent: &Path) -> PathBuf {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    let name = blake3::hash(path.as_os_str().as_encoded_bytes()).to_hex();
    let host = is_on(parent, &NETWORK_FILE_SYSTEMS).then(sysinfo::System::host_name);
    parent.join(String::from_iter(host.into_iter().flatten())).join(&name[..16])
}

fn is_on(path: &Path, file_systems: &[i128]) -> bool {
    let found = path.ancestors().find_map(|it| rustix::fs::statfs(it).ok());
    found.is_some_and(|it| file_systems.contains(&it.f_type.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With each of the `variables` set to the directory `named` in `home`.
    fn folders(cache: &Path, home: &Path, variables: &[&str]) -> anyhow::Result<Folders> {
        let variable = |name: &str| variables.contains(&name).then(|| home.join("named").into());
        default_folders(Some(cache), Some(home), ([127, 0, 0, 1], 1).into(), variable)
    }

    #[test]
    fn the_accounts_own_books_stay_its_caches_when_that_is_named_or_cleaned() {
        let home = tempfile::tempdir().unwrap();
        let cache = home.path().join(".cache/tollgate");
        let with = |variables: &[&str]| folders(&cache, home.path(), variables).unwrap();
        let begun = with(&[]);
        assert_eq!(begun.data, home.path().join(".local/state/tollgate/gateway"));
        assert_eq!(with(&["XDG_CACHE_HOME"]), begun);
        fs::remove_dir_all(&cache).unwrap();
        assert_eq!(with(&["XDG_CACHE_HOME"]), begun);
        assert_eq!(with(&["TOLLGATE_CACHE", "STATE_DIRECTORY"]).data, home.path().join("named"));
    }

    #[test]
    fn a_named_cache_keeps_its_own_books_when_it_is_moved_cleaned_or_no_longer_named() {
        let home = tempfile::tempdir().unwrap();
        let [cache, moved, other] = ["cache", "moved", "other"].map(|it| home.path().join(it));
        let named = |cache| folders(cache, home.path(), &["TOLLGATE_CACHE"]).unwrap();
        let begun = named(&cache);
        assert!(begun.data.starts_with(home.path().join(".local/state/tollgate/books")));
        assert_eq!(begun.left[0], cache.join("books"));
        assert!(begun.left[1].starts_with(home.path().join(".local/state/tollgate/spares")));
        assert_ne!(named(&other).data, begun.data);
        fs::rename(&cache, &moved).unwrap();
        assert_eq!(named(&moved).data, begun.data);
        fs::remove_dir_all(&moved).unwrap();
        assert_eq!(folders(&moved, home.path(), &[]).unwrap().data, begun.data);
    }

    #[test]
    fn a_cache_that_outlasts_its_books_refuses_to_begin_new_ones() {
        let home = tempfile::tempdir().unwrap();
        let start = || folders(&home.path().join("cache"), home.path(), &["TOLLGATE_CACHE"]);
        start().unwrap();
        fs::remove_dir_all(home.path().join(".local")).unwrap();
        assert!(start().unwrap_err().to_string().contains("which has gone"));
    }

    #[test]
    fn books_are_not_moved_from_a_lasting_cache_to_a_home_that_will_not_last() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        // Nothing is written to a cache that is refused, so any other kind of file system serves.
        let refusal =
            folders(Path::new("/proc/cache"), home.path(), &["TOLLGATE_CACHE"]).unwrap_err();
        assert!(refusal.to_string().contains("`--data /proc/cache/books`"), "{refusal}");
    }

    #[test]
    fn peers_that_start_together_and_reach_one_cache_by_two_paths_share_their_books() {
        for _ in 0..50 {
            let home = tempfile::tempdir().unwrap();
            let paths = ["cache", "link"].map(|name| home.path().join(name));
            fs::create_dir(&paths[0]).unwrap();
            std::os::unix::fs::symlink(&paths[0], &paths[1]).unwrap();
            let together = std::sync::Barrier::new(2);
            let start = |cache| {
                together.wait();
                folders(cache, home.path(), &["TOLLGATE_CACHE"]).unwrap().data
            };
            std::thread::scope(|scope| {
                let peer = scope.spawn(|| start(&paths[1]));
                assert_eq!(start(&paths[0]), peer.join().unwrap());
            });
        }
    }
}
