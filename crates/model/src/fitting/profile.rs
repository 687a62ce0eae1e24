//! How large each of a model's numbers gets on a sample.

use std::collections::HashMap;
use std::sync::Arc;

use tollgate_kernels::Kernels;
use tollgate_vm::Token;

use crate::model::Model;
use crate::processor::{Format, Observer, Place, Processor, Saturation};

/// The sample is one batch, which more threads would only wait on.
const MOST_THREADS: usize = 8;

/// One number of a vector, over the whole sample.
#[derive(Clone, Copy, Default)]
pub struct Channel {
    /// The largest magnitude.
    pub peak: u64,
    /// The sum of its magnitudes. It leaves out the first position, where models keep a few huge values
    /// that are like no others.
    pub total: u64,
}

#[derive(Default)]
pub struct Profile {
    vectors: HashMap<(usize, Format), Vec<Channel>>,
    pub saturation: Saturation,
}

impl Profile {
    /// Runs `sample`. The result is the same with any kernels and threads, as every run is.
    pub fn of(model: &Arc<Model>, sample: &[Token]) -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
        let mut profile = Self::default();
        profile.saturation.count_weights(model.weights());
        Processor::new(model.clone(), Kernels::best(), threads).survey(
            sample,
            &mut profile,
            |_, _| {},
        );
        profile
    }

    /// The vector that a position's `node` leaves in `format`.
    pub fn vector(&self, node: usize, format: Format) -> &[Channel] {
        self.vectors.get(&(node, format)).map_or(&[], Vec::as_slice)
    }

    /// The largest magnitude that any node leaves in `format`.
    pub fn peak(&self, format: Format) -> u64 {
        let vectors = self.vectors.iter().filter(|((_, of), _)| *of == format);
        vectors.flat_map(|(_, channels)| channels).map(|channel| channel.peak).max().unwrap_or(0)
    }
}

impl Observer for Profile {
    fn see<T: Copy + Into<i32>>(&mut self, place: Place, format: Format, numbers: &[T]) {
        self.saturation.see(place, format, numbers);
        let channels = self.vectors.entry((place.node, format)).or_default();
        channels.resize(numbers.len(), Channel::default());
        for (channel, &number) in channels.iter_mut().zip(numbers) {
            let magnitude = u64::from(number.into().unsigned_abs());
            channel.peak = channel.peak.max(magnitude);
            channel.total += if place.position > 0 { magnitude } else { 0 };
        }
    }
}
