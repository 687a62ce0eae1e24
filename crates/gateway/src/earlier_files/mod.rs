//! Imports the signed tokens that earlier releases kept in files. The files stay, for an upgrade that is undone.
//!
//! Each try at an answer had a file `NAME.order`, with the expiry of its last order and then its excerpts. While a
//! stream went well, that file was only in a [log](self::logs).

mod logs;

use std::fs;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use tollgate_protocol::{AnswerId, LogTime, PartyKey, Signed, SignedTokens};

use crate::books::{self, Books, Unavailable, signed_tokens};
use crate::buyer::Attempt;

/// Adds to `books` what is in each of `folders`, unless they have taken it before.
pub async fn import_signed_tokens(books: &Books, folders: Vec<PathBuf>) -> Result<(), Unavailable> {
    let read = move || Vec::from_iter(folders.iter().flat_map(|folder| files(folder)));
    let files = tokio::task::spawn_blocking(read).await.map_err(|_| Unavailable)?;
    if files.is_empty() {
        return Ok(());
    }
    let import = move |db: &dyn books::Sql| {
        for (name, bytes) in &files {
            // A gateway of the earlier release may have added to the file since the last start.
            if let Some((attempt, excerpts)) = parse(name, bytes)
                && books::is_first_import(db, &format!("{name} of {} bytes", bytes.len()))?
            {
                signed_tokens::insert(db, attempt, 0, &excerpts)?;
            }
        }
        Ok(())
    };
    books.write(import).await
}

/// The name and the bytes of each order's file.
fn files(folder: &Path) -> Vec<(String, Vec<u8>)> {
    let read = |path: PathBuf| {
        let name = path.file_name()?.to_str().filter(|name| name.ends_with(".order"))?;
        let warn =
            |error: &_| tracing::warn!(path = %path.display(), %error, "cannot read signed tokens");
        Some((name.to_owned(), fs::read(&path).inspect_err(warn).ok()?))
    };
    logs::entries(folder).filter_map(read).chain(logs::logged_files(folder)).collect()
}

/// Gives the excerpts up to any that a crash has cut off.
fn parse(name: &str, mut bytes: &[u8]) -> Option<(Attempt, Vec<Signed<SignedTokens>>)> {
    let name = hex::decode(name.strip_suffix(".order")?).ok()?;
    // A name begins with a version, except in the first release.
    let (user, id, tag): (PartyKey, AnswerId, _) =
        borsh::from_slice(name.last_chunk::<80>()?).ok()?;
    let expires_at = LogTime::deserialize(&mut bytes).ok()?;
    let excerpts = std::iter::from_fn(|| Signed::deserialize(&mut bytes).ok());
    Some((Attempt { user, id, tag, expires_at }, excerpts.collect()))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::ClusterId;

    use super::*;

    /// Release `89623a48` wrote these files, and was killed in the middle of two streams. One was audited.
    const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/testdata/orders");
    const CLUSTER: &str = "0c7c7877e69746c6596e6a738138ba92418c97c8ee817072e07a98177aea2811";

    #[tokio::test]
    async fn the_signed_tokens_of_a_killed_gateway_are_imported_once_from_its_files_and_its_log() {
        let cluster = ClusterId(hex::decode(CLUSTER).unwrap().try_into().unwrap());
        let books = Books::in_memory();
        let store = books.order_store();
        import_signed_tokens(&books, vec![FOLDER.into()]).await.unwrap();
        let mut found = Vec::new();
        for (attempt, count) in store.attempts_of_others().await.unwrap() {
            let excerpts = store.excerpts(attempt).await.unwrap();
            assert!(
                excerpts.iter().all(|it| it.body.id == attempt.id && it.verify(cluster).is_ok())
            );
            let ends = excerpts.iter().map(|it| it.body.start + it.body.tokens.len() as u32);
            let starts = excerpts.iter().map(|it| it.body.start);
            assert!(starts.eq([0].into_iter().chain(ends).take(count)), "some are missing");
            assert!(attempt.expires_at > LogTime(60_000));
            found.push((format!("{:.8}", attempt.id.to_string()), excerpts.len()));
            store.forget(attempt, count);
        }
        found.sort();
        assert_eq!(found, [("c6613aa2".into(), 7), ("d93956af".into(), 1)]);

        import_signed_tokens(&books, vec![FOLDER.into()]).await.unwrap();
        assert_eq!(store.attempts_of_others().await.unwrap(), []);
    }

    #[test]
    fn a_name_with_no_version_is_read_and_an_excerpt_that_is_cut_off_is_left_out() {
        let (name, bytes) = files(Path::new(FOLDER)).remove(0);
        let (attempt, excerpts) = parse(&name, &bytes).unwrap();
        let cut = [&bytes[..], &bytes[8..40]].concat();
        assert_eq!(parse(&name[2..], &cut), Some((attempt, excerpts)));
    }
}
