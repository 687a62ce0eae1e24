//! A run's keys and values, arranged for the kernels.
//!
//! The committed cache is laid out by position, which attention would have to read in long
//! strides. Here each head's keys and values are panels instead, and rows are gathered to be hashed.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast, cast_slice};
use tollgate_kernels::ColumnPair;

use crate::backend::{self, DeviceError};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;

/// Aligned, so that no load straddles two cache lines.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Pairs([[i16; 2]; PANEL_ROWS]);

/// So many dimensions of one key or value as a panel has.
type Block = [i16; PANEL_ROWS];

/// One key head in one layer.
#[derive(Clone)]
pub struct Head {
    /// A panel for every 32 positions, with a column for each dimension.
    keys: Vec<Pairs>,
    /// A panel for every 32 dimensions, with a column for each position.
    values: Vec<Vec<Pairs>>,
}

impl Head {
    fn size(&self) -> usize {
        self.values.len() * PANEL_ROWS
    }

    /// The panels that hold the keys of `positions`, which start and end with a panel.
    pub fn keys(&self, positions: Range<usize>) -> &[ColumnPair<i16>] {
        cast_slice(
            &self.keys[self.key_panel(positions.start).start..self.key_panel(positions.end).start],
        )
    }

    /// Each panel of values, cut to `positions`.
    pub fn values(&self, positions: Range<usize>) -> impl Iterator<Item = &[ColumnPair<i16>]> {
        self.values
            .iter()
            .map(move |panel| cast_slice(&panel[positions.start / 2..positions.end / 2]))
    }

    fn key_panel(&self, position: usize) -> Range<usize> {
        let start = position / PANEL_ROWS * (self.size() / 2);
        start..start + self.size() / 2
    }

    #[inline(always)]
    pub fn write(&mut self, position: usize, key: &[i16], value: &[i16]) {
        let panel = self.key_panel(position);
        let panels = self.keys[panel].as_chunks_mut::<{ PANEL_ROWS / 2 }>().0;
        for (panel, key) in panels.iter_mut().zip(key.as_chunks::<PANEL_ROWS>().0) {
            for (pairs, pair) in panel.iter_mut().zip(key.as_chunks().0) {
                pairs.0[position % PANEL_ROWS] = *pair;
            }
        }
        // As whole arrays of 32-bit lanes this vectorises; as every other 16-bit number it does not.
        let shift = position % 2 * 16;
        for (panel, &value) in self.values.iter_mut().zip(value.as_chunks::<PANEL_ROWS>().0) {
            let mut lanes: [u32; PANEL_ROWS] = cast(panel[position / 2]);
            for (lane, value) in lanes.iter_mut().zip(value) {
                *lane = (*lane & !(0xffff << shift)) | (u32::from(value as u16) << shift);
            }
            panel[position / 2] = cast(lanes);
        }
    }

    #[inline(always)]
    fn read(&self, position: usize, key: &mut [i16], value: &mut [i16]) {
        let (keys, values) = (key.as_chunks_mut().0, value.as_chunks_mut().0);
        for block in 0..self.values.len() {
            self.read_key(position, block, &mut keys[block]);
            self.read_value(position, block, &mut values[block]);
        }
    }

    #[inline(always)]
    fn read_key(&self, position: usize, block: usize, key: &mut Block) {
        let panels = self.keys[self.key_panel(position)].as_chunks::<{ PANEL_ROWS / 2 }>().0;
        for (pairs, pair) in panels[block].iter().zip(key.as_chunks_mut().0) {
            *pair = pairs.0[position % PANEL_ROWS];
        }
    }

    #[inline(always)]
    fn read_value(&self, position: usize, block: usize, value: &mut Block) {
        let lanes: [u32; PANEL_ROWS] = cast(self.values[block][position / 2]);
        for (value, lane) in value.iter_mut().zip(lanes) {
            *value = (lane >> (position % 2 * 16)) as i16;
        }
    }

    /// Makes whole panels for `positions`.
    fn grow(&mut self, positions: usize) {
        let padded = positions.next_multiple_of(PANEL_ROWS);
        let key_pairs = padded / PANEL_ROWS * (self.size() / 2);
        resize(&mut self.keys, key_pairs);
        self.values.iter_mut().for_each(|panel| resize(panel, padded / 2));
    }

    /// A copy of the whole panels that hold the first `positions`.
    fn fork(&self, positions: usize) -> Self {
        let padded = positions.next_multiple_of(PANEL_ROWS);
        let keys = self.keys[..padded / PANEL_ROWS * (self.size() / 2)].to_vec();
        Self {
            keys,
            values: self.values.iter().map(|panel| panel[..padded / 2].to_vec()).collect(),
        }
    }
}

/// Grows by a quarter at a time: doubling could cost a 7B run gigabytes that it never uses.
fn resize(pairs: &mut Vec<Pairs>, length: usize) {
    if length > pairs.capacity() {
        pairs.reserve_exact(length.max(pairs.len() + pairs.len() / 4) - pairs.len());
    }
    pairs.resize(length, Pairs::zeroed());
}

/// Every head of every layer, for the positions that it has room for.
pub struct Cache {
    heads: Vec<Head>,
    kv_heads: usize,
    positions: usize,
    /// What it is to have room for, the next time that it grows.
    reserved: usize,
}

impl Cache {
    pub fn new(shape: &Shape) -> Self {
        let values = vec![Vec::new(); shape.padded_head() / PANEL_ROWS];
        let heads = vec![Head { keys: Vec::new(), values }; shape.layers * shape.kv_heads];
        Self { heads, kv_heads: shape.kv_heads, positions: 0, reserved: 0 }
    }

    pub fn positions(&self) -> usize {
        self.positions
    }

    pub fn head(&self, layer: usize, head: usize) -> &Head {
        &self.heads[layer * self.kv_heads + head]
    }

    /// Layer by layer.
    pub fn heads_mut(&mut self) -> &mut [Head] {
        &mut self.heads
    }

    /// Makes room for `positions`, in pieces of work that must all be done.
    pub fn growing(&mut self, positions: usize) -> impl Iterator<Item = impl FnOnce() + Send> {
        let heads = if positions > self.positions { &mut self.heads[..] } else { &mut [] };
        let positions = if heads.is_empty() { positions } else { positions.max(self.reserved) };
        self.positions = self.positions.max(positions.next_multiple_of(PANEL_ROWS));
        heads.iter_mut().map(move |head| move || head.grow(positions))
    }

    /// The same, at once.
    pub fn grow(&mut self, positions: usize) {
        self.growing(positions).for_each(|piece| piece());
    }

    /// The length of one layer's part of a row.
    fn layer_len(&self) -> usize {
        2 * self.kv_heads * self.heads[0].size()
    }

    /// Sets one layer's part of a row: all keys, then all values.
    #[inline(always)]
    pub fn write(&mut self, layer: usize, position: usize, part: &[i16]) {
        let (size, kv_heads) = (self.heads[0].size(), self.kv_heads);
        for (index, head) in self.heads[layer * kv_heads..][..kv_heads].iter_mut().enumerate() {
            head.write(position, &part[index * size..], &part[(kv_heads + index) * size..]);
        }
    }

    /// Some layers of some rows, each row padded with zeros to `stride` numbers.
    #[inline(always)]
    pub fn rows(&self, positions: Range<usize>, layers: Range<usize>, stride: usize) -> Vec<i16> {
        let mut rows = vec![0; positions.len() * stride];
        let heads = &self.heads[layers.start * self.kv_heads..layers.end * self.kv_heads];
        for (index, head) in heads.iter().enumerate() {
            let start =
                index / self.kv_heads * self.layer_len() + index % self.kv_heads * head.size();
            for (position, row) in positions.clone().zip(rows.chunks_exact_mut(stride)) {
                let (key, value) = row[start..].split_at_mut(self.layer_len() / 2);
                head.read(position, key, value);
            }
        }
        rows
    }
}

impl backend::Cache for Cache {
    /// It grows when it is written, where a batch's threads can share the work.
    fn reserve(&mut self, rows: usize) -> Result<(), DeviceError> {
        self.reserved = rows;
        Ok(())
    }

    fn read(&self, rows: Range<usize>, layers: Range<usize>) -> Result<Vec<i16>, DeviceError> {
        let stride = layers.len() * self.layer_len();
        Ok(self.rows(rows, layers, stride))
    }

    fn write(&mut self, position: usize, layer: usize, part: &[i16]) -> Result<(), DeviceError> {
        self.grow(position + 1);
        Cache::write(self, layer, position, part);
        Ok(())
    }

    fn fork(&self, rows: usize) -> Result<Box<dyn backend::Cache>, DeviceError> {
        let heads = self.heads.iter().map(|head| head.fork(rows)).collect();
        let positions = rows.next_multiple_of(PANEL_ROWS);
        Ok(Box::new(Self { heads, kv_heads: self.kv_heads, positions, reserved: 0 }))
    }

    fn bytes(&self) -> usize {
        let pairs = |head: &Head| head.values.iter().chain([&head.keys]).map(Vec::capacity).sum();
        // All heads grow alike.
        self.heads.first().map_or(0, pairs) * self.heads.len() * size_of::<Pairs>()
    }
}
