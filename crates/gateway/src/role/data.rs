//! Where a gateway with no `--data` keeps its log of purchases.
//!
//! A cache that its operator has named or mounted may be all that lasts, as in a container. It also tells one
//! gateway from another. So the log is there, and since any cache may be cleaned, a spare is in the account's state
//! directory. The account's own cache gets only a mark, so that the log is still found if it is named or moved later.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::purchase_log::Folders;

/// Linux's numbers for NFS, CIFS, SMB2, Ceph, Lustre and FUSE.
const NETWORK_FILE_SYSTEMS: [i128; 6] =
    [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x00c3_6400, 0x0bd0_0bd0, 0x6573_5546];

/// An empty file in a cache whose gateways keep their books in the account's state directory.
const MARK: &str = "books-are-in-state";

/// For a gateway at `address` with this `cache` and `home`, in an environment with each `variable`.
pub fn default_folders(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Option<Folders> {
    choose(cache, home, address, variable, |mark| {
        // A cache that cannot be written stops no sale.
        _ = mark.parent().map(fs::create_dir_all);
        _ = fs::write(mark, "");
    })
}

/// For such a gateway that has been given `data`.
pub fn named_folders(
    data: PathBuf,
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Folders {
    let default = choose(cache, home, address, variable, |_| {});
    let former = default.into_iter().flat_map(|it| [it.data].into_iter().chain(it.spare));
    Folders { data, former: former.collect(), ..Folders::default() }
}

fn choose(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
    leave_mark: impl Fn(&PathBuf),
) -> Option<Folders> {
    let alone = |data| Folders { data, ..Folders::default() };
    let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
    // systemd names a unit's state directories, with colons between them.
    let path = |name| std::env::split_paths(&variable(name)?).next().filter(|it| it.is_absolute());
    if let Some(of_unit) = path("STATE_DIRECTORY") {
        return Some(alone(of_unit));
    }
    let state = path("XDG_STATE_HOME").or(home.map(|home| home.join(".local/state")));
    let state = state.map(|it| it.join("tollgate/gateway"));
    let Some(cache) = cache else { return state.map(alone) };
    let data = match is_on_a_network(cache) {
        // Hosts may share such a cache, and cannot share a database.
        true => cache.join("books").join(address.to_string()),
        false => cache.join("books"),
    };
    let spare = state.as_deref().map(|state| spare_of(&data, state));
    let is_named = variable("TOLLGATE_CACHE").or(variable("XDG_CACHE_HOME")).is_some();
    let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
    let has_had_books = cache.join("books").exists() || spare.as_deref().is_some_and(Path::exists);
    // The first mark moves with the cache, and the second outlasts it.
    let marks = [Some(cache.join(MARK)), spare.as_ref().map(|it| it.with_extension(MARK))];
    let is_marked = marks.iter().flatten().any(|mark| mark.exists())
        && state.as_deref().is_some_and(Path::exists);
    if !is_marked && (is_named || has_had_books || device(cache) != home.and_then(device)) {
        return Some(Folders { spare, ..alone(data) });
    }
    marks.iter().flatten().for_each(leave_mark);
    state.map(alone)
}

/// Where the spare of the log in `data` is. It is beside the account's `state`, which exists only if a log is there.
fn spare_of(data: &Path, state: &Path) -> PathBuf {
    let data = std::path::absolute(data).unwrap_or_else(|_| data.to_owned());
    let name = blake3::hash(data.as_os_str().as_encoded_bytes()).to_hex();
    let host = is_on_a_network(state).then(sysinfo::System::host_name);
    let host = String::from_iter(host.into_iter().flatten());
    state.with_file_name("spares").join(host).join(&name[..16])
}

fn is_on_a_network(path: &Path) -> bool {
    let found = path.ancestors().find_map(|it| rustix::fs::statfs(it).ok());
    found.is_some_and(|it| NETWORK_FILE_SYSTEMS.contains(&it.f_type.into()))
}

#[test]
fn the_books_follow_a_cache_that_was_named_unless_a_unit_has_a_state_directory() {
    let home = tempfile::tempdir().unwrap();
    let cache = home.path().join(".cache/tollgate");
    let with = |names: &[&str]| {
        let variable = |name: &str| names.contains(&name).then(|| "/named".into());
        default_folders(Some(&cache), Some(home.path()), ([127, 0, 0, 1], 1).into(), variable)
            .unwrap()
    };
    let state = home.path().join(".local/state/tollgate/gateway");
    let Folders { data, spare, .. } = with(&["TOLLGATE_CACHE"]);
    assert!(
        data.starts_with(cache.join("books"))
            && spare.unwrap().starts_with(state.with_file_name("spares"))
    );
    assert_eq!(with(&[]).data, state);
    assert!(with(&["TOLLGATE_CACHE", "XDG_STATE_HOME"]).data.starts_with(cache.join("books")));
    assert_eq!(with(&["TOLLGATE_CACHE", "STATE_DIRECTORY"]).data, Path::new("/named"));

    let begun = with(&[]);
    fs::create_dir_all(&begun.data).unwrap();
    assert_eq!(with(&["XDG_CACHE_HOME"]), begun, "the same cache has other books once it is named");
    fs::remove_dir_all(&cache).unwrap();
    assert_eq!(with(&["XDG_CACHE_HOME"]), begun, "it has other books once it is cleaned");
}

#[test]
fn a_cache_that_held_the_books_still_does_once_it_is_cleaned_and_no_longer_named() {
    let home = tempfile::tempdir().unwrap();
    let cache = home.path().join(".cache/tollgate");
    let with = |set: &str| {
        let variable = |name: &str| (name == set).then(|| "/named".into());
        default_folders(Some(&cache), Some(home.path()), ([127, 0, 0, 1], 1).into(), variable)
    };
    let begun = with("XDG_CACHE_HOME").unwrap();
    fs::create_dir_all(begun.spare.as_ref().unwrap()).unwrap();
    assert_eq!(with(""), Some(begun));
}
