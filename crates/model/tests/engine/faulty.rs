//! A device that is really the processor, and that goes wrong as it is told to.

use std::any::Any;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tollgate_merkle::Root;
use tollgate_model::backend::{Backend, Batch, Cache, DeviceError, Slot};
use tollgate_model::{Engine, Kernels, Model, Op, Processor, Sample, Scratch};

#[derive(Clone, Debug)]
pub enum Fault {
    None,
    /// The call with this number fails, after it has done its work.
    Once(usize, DeviceError),
    TooSmall,
    WrongNode,
    WrongBatch,
    /// Only a batch that attends to over 2,048 positions is wrong.
    WrongWhenLong,
    /// Only a batch in which at least 200 runs sample is wrong.
    WrongWhenCrowded,
    WrongHash,
    /// It is true to itself, and has other weights.
    WrongWeights(Arc<Other>),
}

pub struct Other(pub Arc<Model>);

impl std::fmt::Debug for Other {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("another model")
    }
}

pub struct Faulty {
    inner: Processor,
    calls: Arc<Calls>,
    /// The number of runs in each batch so far. A test that holds this stops the device.
    pub batches: Mutex<Vec<usize>>,
}

struct Calls {
    fault: Fault,
    count: AtomicUsize,
}

struct FaultyCache(Box<dyn Cache>, Arc<Calls>);

impl Faulty {
    pub fn new(model: &Arc<Model>, fault: Fault) -> Arc<Self> {
        let model = if let Fault::WrongWeights(other) = &fault { &other.0 } else { model };
        let inner = Processor::new(model.clone(), Kernels::best(), 1);
        let calls = Arc::new(Calls { fault, count: AtomicUsize::new(0) });
        Arc::new(Self { inner, calls, batches: Mutex::default() })
    }

    pub fn engine(model: &Arc<Model>, fault: Fault) -> Engine {
        Engine::single_threaded(model.clone()).with_device(Self::new(model, fault))
    }

    pub fn calls(&self) -> usize {
        self.calls.count.load(Relaxed)
    }
}

impl Calls {
    fn end<T>(&self, result: Result<T, DeviceError>) -> Result<T, DeviceError> {
        match (self.count.fetch_add(1, Relaxed), &self.fault) {
            (call, Fault::Once(failing, error)) if call == *failing => Err(error.clone()),
            _ => result,
        }
    }
}

fn unwrap(cache: &mut dyn Cache) -> &mut dyn Cache {
    &mut *(cache as &mut dyn Any).downcast_mut::<FaultyCache>().unwrap().0
}

impl Backend for Faulty {
    fn name(&self) -> String {
        "the device".to_owned()
    }

    fn batch_positions(&self) -> usize {
        40
    }

    fn cache_bytes(&self) -> Option<usize> {
        Some(if matches!(self.calls.fault, Fault::TooSmall) { 1 << 20 } else { 1 << 30 })
    }

    fn new_cache(&self) -> Box<dyn Cache> {
        Box::new(FaultyCache(self.inner.new_cache(), self.calls.clone()))
    }

    fn forward(&self, batch: Batch<'_, '_>) -> Result<Vec<Sample>, DeviceError> {
        self.batches.lock().unwrap().push(batch.caches.len());
        let caches = &mut Vec::from_iter(batch.caches.iter_mut().map(|cache| unwrap(*cache)));
        let tokens =
            self.inner.forward(Batch { caches, slots: batch.slots, samplers: batch.samplers });
        let wrong_slot = match (&self.calls.fault, batch.slots) {
            (Fault::WrongBatch, [.., _, slot]) => Some(slot),
            (Fault::WrongWhenLong, [.., slot]) if slot.position > 2048 => Some(slot),
            (Fault::WrongWhenCrowded, slots) if batch.samplers.len() >= 200 => slots.get(199),
            _ => None,
        };
        if let Some(slot) = wrong_slot {
            let cache = &mut caches[slot.run];
            let mut part = cache.read(slot.position..slot.position + 1, 0..1)?;
            part[0] ^= 1;
            cache.write(slot.position, 0, &part)?;
        }
        self.calls.end(tokens)
    }

    fn apply(
        &self,
        op: &Op,
        slot: Slot,
        cache: &mut dyn Cache,
        scratch: &mut Scratch,
    ) -> Result<(), DeviceError> {
        let result = self.inner.apply(op, slot, unwrap(cache), scratch);
        if let (Fault::WrongNode, Op::Activate) = (&self.calls.fault, op) {
            scratch.product[0] ^= 1;
        }
        self.calls.end(result)
    }

    fn row_roots(&self, cache: &dyn Cache, rows: Range<usize>) -> Result<Vec<Root>, DeviceError> {
        let cache = (cache as &dyn Any).downcast_ref::<FaultyCache>().unwrap();
        let mut roots = self.inner.row_roots(&*cache.0, rows)?;
        if let Fault::WrongHash = self.calls.fault {
            roots[0] = Root::from([1; 32]);
        }
        self.calls.end(Ok(roots))
    }
}

impl Cache for FaultyCache {
    fn reserve(&mut self, rows: usize) -> Result<(), DeviceError> {
        self.1.end(self.0.reserve(rows))
    }

    fn read(&self, rows: Range<usize>, layers: Range<usize>) -> Result<Vec<i16>, DeviceError> {
        self.1.end(self.0.read(rows, layers))
    }

    fn write(&mut self, position: usize, layer: usize, part: &[i16]) -> Result<(), DeviceError> {
        self.1.end(self.0.write(position, layer, part))
    }

    fn fork(&self, rows: usize) -> Result<Box<dyn Cache>, DeviceError> {
        self.1.end(Ok(Box::new(Self(self.0.fork(rows)?, self.1.clone()))))
    }

    fn bytes(&self) -> usize {
        self.0.bytes()
    }
}
