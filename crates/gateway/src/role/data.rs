//! Where a gateway with no `--data` keeps its log of purchases.
//!
//! A cache that its operator has named or mounted is meant to last, and may be all that does. It also tells one
//! gateway from another. The account's own cache is neither, and gets cleaned. It gets a mark instead, so that the
//! books are still found if it is named or moved later.

use std::ffi::OsString;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Linux's numbers for NFS, CIFS, SMB2, Ceph, Lustre and FUSE.
const NETWORK_FILE_SYSTEMS: [i128; 6] =
    [0x6969, 0xff53_4d42, 0xfe53_4d42, 0x00c3_6400, 0x0bd0_0bd0, 0x6573_5546];

/// An empty file in a cache whose gateways keep their books in the account's state directory.
const MARK: &str = "books-are-in-state";

/// For a gateway at `address` with this `cache` and `home`, in an environment with each `variable`.
pub fn default_data(
    cache: Option<&Path>,
    home: Option<&Path>,
    address: SocketAddr,
    variable: impl Fn(&str) -> Option<OsString>,
) -> Option<PathBuf> {
    let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
    // systemd names a unit's state directories, with colons between them.
    let path = |name| std::env::split_paths(&variable(name)?).next().filter(|it| it.is_absolute());
    if let Some(of_unit) = path("STATE_DIRECTORY") {
        return Some(of_unit);
    }
    let is_named = variable("TOLLGATE_CACHE").or(variable("XDG_CACHE_HOME")).is_some();
    let device = |path: &Path| path.ancestors().find_map(|it| Some(it.metadata().ok()?.dev()));
    let lasts = |cache: &&Path| {
        is_named || cache.join("books").exists() || device(cache) != home.and_then(device)
    };
    let in_cache = cache.filter(lasts).map(|cache| match is_on_a_network(cache) {
        // Hosts may share such a cache, and cannot share a database.
        true => cache.join("books").join(address.to_string()),
        false => cache.join("books"),
    });
    let of_user = path("XDG_STATE_HOME").or(home.map(|home| home.join(".local/state")));
    let of_user = of_user.map(|it| it.join("tollgate/gateway"));
    let is_marked = cache.is_some_and(|cache| cache.join(MARK).exists());
    if in_cache.is_some() && !(is_marked && of_user.as_deref().is_some_and(Path::exists)) {
        return in_cache;
    }
    if let Some(cache) = cache {
        // A cache that cannot be written stops no sale.
        _ = fs::create_dir_all(cache).and_then(|()| fs::write(cache.join(MARK), ""));
    }
    of_user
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
        default_data(Some(&cache), Some(home.path()), ([127, 0, 0, 1], 1).into(), variable).unwrap()
    };
    assert_eq!(with(&[]), home.path().join(".local/state/tollgate/gateway"));
    assert!(with(&["TOLLGATE_CACHE", "XDG_STATE_HOME"]).starts_with(cache.join("books")));
    assert_eq!(with(&["TOLLGATE_CACHE", "STATE_DIRECTORY"]), Path::new("/named"));

    let begun = with(&[]);
    fs::create_dir_all(&begun).unwrap();
    assert_eq!(with(&["XDG_CACHE_HOME"]), begun, "the same cache has other books once it is named");
}
