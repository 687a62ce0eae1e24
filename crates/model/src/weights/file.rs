//! The model file: the weights segment, one level of its tree, and its root.
//!
//! With that level stored, opening even a 7B model hashes only 26 MB.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use borsh::BorshDeserialize;
use bytemuck::{bytes_of, cast_slice};
use memmap2::{Mmap, MmapMut, MmapOptions};
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use tollgate_merkle::{LEAF_BYTES, Root, Tree, depth_for};

use super::Weights;
use super::format::{FORMAT, ImportError, MAGIC};
use super::import::Importer;
use super::scales::Scales;
use super::source::{Blueprint, Source};
use crate::spec::layout::WeightLayout;
use crate::spec::ops::Op;
use crate::spec::shape::Shape;
use crate::spec::tables::Tables;

/// The lowest stored level: a proof rehashes 8 KiB, and the tree weighs under 1% of the weights.
const FLOOR: u8 = 6;

/// The bytes that one thread hashes at a time.
const HASHED_TOGETHER: usize = LEAF_BYTES << (FLOOR + 7);

impl Weights {
    /// Quantises a model as it is into a file at `path`, which appears only once it is whole.
    /// `progress` is told the bytes written so far, and in all. A trained model needs
    /// [`Model::import`](crate::Model::import) instead.
    pub fn import<S: Source>(
        path: &Path,
        blueprint: &Blueprint,
        source: &S,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, S::Error> {
        blueprint.shape.check().map_err(ImportError::from)?;
        Self::import_rescaled(path, blueprint, &Scales::neutral(&blueprint.shape), source, progress)
    }

    /// The same with `scales`, for a shape that has been checked.
    pub(crate) fn import_rescaled<S: Source>(
        path: &Path,
        blueprint: &Blueprint,
        scales: &Scales,
        source: &S,
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, S::Error> {
        let directory = path.parent().unwrap_or(Path::new("."));
        let draft = tempfile::NamedTempFile::new_in(directory).map_err(ImportError::from)?;
        on_threads(0, || {
            let sink = BufWriter::new(draft.as_file());
            let mut importer = Importer { blueprint, scales, source, sink, progress, written: 0 };
            importer.write_all()?;
            importer.sink.flush().map_err(ImportError::from)?;
            Ok::<(), S::Error>(seal(draft.as_file()).map_err(ImportError::from)?)
        })??;
        draft.persist(path).map_err(|failure| ImportError::from(failure.error))?;
        Ok(Self::open(path)?)
    }

    /// Quantises a model that is small enough to need no file.
    pub fn in_memory<S: Source>(blueprint: &Blueprint, source: &S) -> Result<Self, S::Error> {
        let shape = blueprint.shape;
        shape.check().map_err(ImportError::from)?;
        let layout = WeightLayout::new(&shape);
        let mut map = MmapMut::map_anon(layout.bytes).map_err(ImportError::from)?;
        let sink = &mut map[..];
        let scales = &Scales::neutral(&shape);
        let mut importer =
            Importer { blueprint, scales, source, sink, progress: &|_, _| {}, written: 0 };
        on_threads(1, || importer.write_all())??;
        let map = map.make_read_only().map_err(ImportError::from)?;
        let tree = Tree::new(&map, depth_for(layout.bytes), FLOOR);
        Ok(Self { ops: Op::list(&shape, &layout), shape, layout, map, tree })
    }

    /// A copy in memory with some bytes changed, as a cheater might run.
    pub fn altered(&self, alter: impl FnOnce(&mut [u8])) -> io::Result<Self> {
        let mut map = MmapMut::map_anon(self.layout.bytes)?;
        map.copy_from_slice(self.bytes());
        alter(&mut map);
        let map = map.make_read_only()?;
        let tree = Tree::from_floor(hash(&map).0, self.tree.depth(), FLOOR);
        Ok(Self {
            shape: self.shape,
            layout: self.layout.clone(),
            ops: self.ops.clone(),
            map,
            tree,
        })
    }

    /// Maps a file that [`Self::import`] wrote. It trusts the weights to be those under the stored
    /// level of the tree; [`Self::verify`] does not.
    pub fn open(path: &Path) -> Result<Self, ImportError> {
        let map = map(&File::open(path)?)?;
        let shape = match <([u8; 8], u32, Shape)>::deserialize(&mut &map[..]) {
            Ok((MAGIC, FORMAT, shape)) if shape.check().is_ok() => shape,
            _ => return Err(ImportError::Damaged),
        };
        let layout = WeightLayout::new(&shape);
        let nodes = layout.bytes.div_ceil(LEAF_BYTES << FLOOR);
        if map.len() != layout.bytes + (nodes + 1) * size_of::<Root>() {
            return Err(ImportError::Damaged);
        }
        let stored: &[Root] = cast_slice(&map[layout.bytes..]);
        let tree = Tree::from_floor(stored[..nodes].to_vec(), depth_for(layout.bytes), FLOOR);
        // The VM reads the file's tables and the engine its own. If they differed, no answer would stand.
        let tables = bytes_of(Tables::of(shape.architecture.activation));
        if tree.root() != stored[nodes] || map[layout.tables.clone()] != *tables {
            return Err(ImportError::Damaged);
        }
        Ok(Self { ops: Op::list(&shape, &layout), shape, layout, map, tree })
    }

    /// Hashes every weight against the root. One bit that has rotted on disk would make every
    /// answer wrong, so this is worth its time to whoever stakes credits on them.
    pub fn verify(&self) -> Result<(), ImportError> {
        match on_threads(0, || hash(self.bytes()).1)? == self.root() {
            true => Ok(()),
            false => Err(ImportError::Damaged),
        }
    }
}

/// Appends the stored level and the root to a file that holds a weights segment.
fn seal(mut file: &File) -> io::Result<()> {
    let (nodes, root) = hash(&map(file)?);
    file.write_all(cast_slice(&nodes))?;
    file.write_all(root.as_bytes())?;
    file.sync_all()
}

fn hash(bytes: &[u8]) -> (Vec<Root>, Root) {
    let parts = bytes.par_chunks(HASHED_TOGETHER);
    let nodes: Vec<_> = parts.flat_map_iter(|part| Tree::floor_of(part, FLOOR)).collect();
    let root = Tree::from_floor(nodes.clone(), depth_for(bytes.len()), FLOOR).root();
    (nodes, root)
}

/// Runs `work` on threads that end with it: one for each core if `count` is 0.
fn on_threads<T: Send>(count: usize, work: impl FnOnce() -> T + Send) -> Result<T, ImportError> {
    let threads = ThreadPoolBuilder::new().num_threads(count).build().map_err(io::Error::other)?;
    Ok(threads.install(work))
}

/// Every position reads every weight, so the pages are mapped now rather than fault by fault.
#[allow(unsafe_code)]
fn map(file: &File) -> io::Result<Mmap> {
    // SAFETY: a mapping is unsound if its file changes. A model file is written under a private
    // name and then renamed, and a new import replaces the name, never the contents.
    unsafe { MmapOptions::new().populate().map(file) }
}
