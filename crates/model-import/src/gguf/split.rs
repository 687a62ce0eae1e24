//! The names of a model's several files, such as `model-00002-of-00003.gguf`.

use std::path::{Path, PathBuf};

/// The model's own name and the number of its files, if `stem` is that of the first.
pub(crate) fn of_first_part(stem: &str) -> Option<(&str, u32)> {
    let (name, count) = stem.rsplit_once("-00001-of-")?;
    Some((name, count.parse().ok().filter(|_| count.len() == 5)?))
}

/// The paths of the other files, if `first` is named as the first of `count`.
pub(super) fn later_parts(first: &Path, count: u32) -> Option<impl Iterator<Item = PathBuf>> {
    let (name, _) =
        of_first_part(first.file_stem()?.to_str()?).filter(|&(_, named)| named == count)?;
    Some(
        (2..=count)
            .map(move |part| first.with_file_name(format!("{name}-{part:05}-of-{count:05}.gguf"))),
    )
}
