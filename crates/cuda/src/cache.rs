//! A run's keys and values, in pages. Runs with the same prefix share its pages until one writes to them.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, zeroed_vec};
use parking_lot::Mutex;
use tollgate_merkle::{LEAF_BYTES, Root};
use tollgate_model::Shape;
use tollgate_model::backend::{Cache, DeviceError};

use crate::Device;
use crate::driver::{Address, Buffer, Gpu, Stream, launch};
use crate::kernel::{Grid, Kernel};
use crate::layout::{self, PAGE, Rows};
use crate::workspace::{Description, Workspace};

/// The bytes of a row that one thread reads at a time.
const BLOCK_BYTES: usize = 64;

/// Keeps pages that runs have finished with, since freeing one would stop the whole GPU.
pub struct PagePool {
    gpu: Arc<Gpu>,
    page_bytes: usize,
    spare: Mutex<Vec<Buffer>>,
}

struct Page {
    /// There until the page is dropped.
    buffer: Option<Buffer>,
    pool: Arc<PagePool>,
}

impl PagePool {
    pub fn new(gpu: Arc<Gpu>, page_bytes: usize) -> Arc<Self> {
        Arc::new(Self { gpu, page_bytes, spare: Mutex::default() })
    }

    fn take(self: &Arc<Self>) -> Result<Arc<Page>, DeviceError> {
        let spare = self.spare.lock().pop();
        let buffer = spare.map_or_else(|| self.gpu.allocate(self.page_bytes), Ok)?;
        Ok(Arc::new(Page { buffer: Some(buffer), pool: self.clone() }))
    }
}

impl Page {
    fn buffer(&self) -> &Buffer {
        self.buffer.as_ref().expect("the page has not been dropped")
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.pool.spare.lock().extend(self.buffer.take());
    }
}

pub struct PagedCache {
    device: Arc<Device>,
    pages: Vec<Arc<Page>>,
}

/// The caches whose pages and slots are listed at these addresses.
pub fn view(shape: &Shape, pages: Address, slots: Address) -> layout::Cache {
    let (head_size, kv_heads) = (shape.padded_head() as u32, shape.kv_heads as u32);
    layout::Cache { pages, slots, head_size, kv_heads }
}

impl PagedCache {
    pub fn new(device: Arc<Device>) -> Self {
        Self { device, pages: Vec::new() }
    }

    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        self.pages.iter().map(|page| page.buffer().address)
    }

    /// Makes the page of `position` this cache's own, so that it can be written.
    pub fn unshare(&mut self, position: usize) -> Result<(), DeviceError> {
        let page = &mut self.pages[position / PAGE];
        if Arc::get_mut(page).is_none() {
            let copy = self.device.pages.take()?;
            let stream = &self.device.lanes.for_small_call().stream;
            stream.copy(copy.buffer(), page.buffer())?;
            stream.wait()?;
            *page = copy;
        }
        Ok(())
    }

    pub fn row_roots(&self, rows: Range<usize>) -> Result<Vec<Root>, DeviceError> {
        let layout = self.device.model.cache_layout();
        let blocks = (layout.row_bytes / BLOCK_BYTES) as u32;
        let leaves = layout.half_stride / LEAF_BYTES;
        // Each level of the trees lies after the last, so they take twice the room of the leaves' hashes.
        self.fetch(rows, 1, 2 * leaves * size_of::<Root>(), |stream, piece, mut level| {
            let count = piece.count;
            let grid = |nodes: usize| Grid::flat(nodes * count as usize, 1);
            launch!(
                stream,
                Kernel::HASH_LEAVES,
                grid(leaves),
                piece,
                blocks,
                leaves as u32,
                level
            )?;
            for nodes in (0..leaves.ilog2()).rev().map(|height| 1 << height) {
                let above = level + (2 * nodes * size_of::<Root>()) as u64 * u64::from(count);
                launch!(
                    stream,
                    Kernel::HASH_PARENTS,
                    grid(nodes),
                    level,
                    count,
                    nodes as u32,
                    above
                )?;
                level = above;
            }
            Ok(level)
        })
    }

    /// Fetches `length` things for each of `rows`, as many rows at a time as there is room for at
    /// `row_bytes` each. `make` is given those rows and that room, and says where it has put the things.
    fn fetch<T: Pod>(
        &self,
        rows: Range<usize>,
        length: usize,
        row_bytes: usize,
        make: impl Fn(&Stream, Rows, Address) -> Result<Address, DeviceError>,
    ) -> Result<Vec<T>, DeviceError> {
        let mut things = zeroed_vec(rows.len() * length);
        let mut workspace = self.device.lanes.for_small_call();
        let cache = self.describe(&mut workspace)?;
        // The sums have room for two rows of the deepest model.
        let Workspace { stream, sums, .. } = &*workspace;
        let together = sums.bytes / row_bytes;
        for (first, things) in rows.step_by(together).zip(things.chunks_mut(together * length)) {
            let piece = Rows { cache, first: first as u32, count: (things.len() / length) as u32 };
            stream.download(things, make(stream, piece, sums.address)?)?;
        }
        Ok(things)
    }

    fn describe(&self, workspace: &mut Workspace) -> Result<layout::Cache, DeviceError> {
        let mut description = Description::default();
        description.push(&self.addresses().collect::<Vec<_>>());
        Ok(view(self.device.model.shape(), workspace.describe(&description)?, 0))
    }
}

impl Cache for PagedCache {
    fn reserve(&mut self, rows: usize) -> Result<(), DeviceError> {
        let missing = self.pages.len()..rows.div_ceil(PAGE);
        let pages: Result<Vec<_>, _> = missing.map(|_| self.device.pages.take()).collect();
        self.pages.extend(pages?);
        Ok(())
    }

    fn read(&self, rows: Range<usize>, layers: Range<usize>) -> Result<Vec<i16>, DeviceError> {
        let layer_bytes = self.device.model.cache_layout().layer_bytes;
        let row_bytes = layers.len() * layer_bytes;
        let first_block = (layers.start * layer_bytes / BLOCK_BYTES) as u32;
        let blocks = row_bytes / BLOCK_BYTES;
        self.fetch(rows, row_bytes / size_of::<i16>(), row_bytes, |stream, piece, room| {
            let grid = Grid::flat(blocks * piece.count as usize, 1);
            launch!(stream, Kernel::READ_ROWS, grid, piece, first_block, blocks as u32, room)?;
            Ok(room)
        })
    }

    fn write(&mut self, position: usize, layer: usize, part: &[i16]) -> Result<(), DeviceError> {
        self.unshare(position)?;
        let mut workspace = self.device.lanes.for_small_call();
        let cache = self.describe(&mut workspace)?;
        let Workspace { stream, sums, .. } = &*workspace;
        stream.upload(sums.address, part)?;
        let grid = Grid::flat(part.len() / 4, 1);
        launch!(
            stream,
            Kernel::WRITE_ROW,
            grid,
            cache,
            position as u32,
            layer as u32,
            sums.address
        )?;
        stream.wait()
    }

    fn fork(&self, rows: usize) -> Result<Box<dyn Cache>, DeviceError> {
        let pages = self.pages[..rows.div_ceil(PAGE)].to_vec();
        let mut fork = Self { device: self.device.clone(), pages };
        // Both would go on to write in a page that is partly filled.
        if !rows.is_multiple_of(PAGE) {
            fork.unshare(rows)?;
        }
        Ok(Box::new(fork))
    }

    fn bytes(&self) -> usize {
        self.pages.len() * self.device.pages.page_bytes
    }
}
