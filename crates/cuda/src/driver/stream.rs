//! Copies and launches, which a stream does in order.

use std::ffi::c_void;
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytemuck::Pod;
use cudarc::driver::result;
use cudarc::driver::sys::{self, CUresult};
use tollgate_model::backend::DeviceError;

use super::{Address, Buffer, Gpu};
use crate::kernel::{Grid, Instructions, Kernel};

/// No call takes more than seconds. A device that is silent for this long has hung, and a game's
/// clock is running.
const TIMEOUT: Duration = Duration::from_secs(20);

/// Whose blocks a multiprocessor takes first. To the driver, less is more urgent.
#[derive(Clone, Copy)]
pub enum Priority {
    Normal = 0,
    Urgent = -1,
}

/// A queue of work on a GPU.
pub struct Stream {
    pub gpu: Arc<Gpu>,
    handle: sys::CUstream,
}

// SAFETY: the driver's handles may be used on any thread.
unsafe impl Send for Stream {}

impl Stream {
    pub fn new(gpu: &Arc<Gpu>, priority: Priority) -> Result<Self, DeviceError> {
        let mut handle = null_mut();
        let flags = sys::CUstream_flags::CU_STREAM_NON_BLOCKING as u32;
        // SAFETY: the pointer is to a live handle.
        gpu.call(|| unsafe {
            sys::cuStreamCreateWithPriority(&mut handle, flags, priority as i32).result()
        })?;
        Ok(Self { gpu: gpu.clone(), handle })
    }

    pub fn upload<T: Pod>(&self, to: Address, from: &[T]) -> Result<(), DeviceError> {
        // SAFETY: the driver has read ordinary, pageable memory by the time that it returns.
        self.gpu.call(|| unsafe { result::memcpy_htod_async(to, from, self.handle) })
    }

    pub fn download<T: Pod>(&self, to: &mut [T], from: Address) -> Result<(), DeviceError> {
        // The copy would wait too, but for ever.
        self.wait()?;
        // SAFETY: the driver has written pageable memory by the time that it returns, and any bytes are
        // a valid `Pod`.
        self.gpu.call(|| unsafe { result::memcpy_dtoh_async(to, from, self.handle) })
    }

    pub fn copy(&self, to: &Buffer, from: &Buffer) -> Result<(), DeviceError> {
        let bytes = to.bytes.min(from.bytes);
        // SAFETY: both places are on the device.
        self.gpu.call(|| unsafe {
            result::memcpy_dtod_async(to.address, from.address, bytes, self.handle)
        })
    }

    /// Queues `kernel`. Its `arguments` must be those of its source; use [`launch!`].
    pub fn launch(
        &self,
        kernel: Kernel,
        grid: Grid,
        arguments: &[&[u8]],
    ) -> Result<(), DeviceError> {
        // The kernel may start before the last has ended, and waits for that when it needs to.
        let mut overlap = sys::CUlaunchAttribute {
            id: sys::CUlaunchAttributeID::CU_LAUNCH_ATTRIBUTE_PROGRAMMATIC_STREAM_SERIALIZATION,
            pad: [0; 4],
            value: sys::CUlaunchAttributeValue { programmaticStreamSerializationAllowed: 1 },
        };
        let config = sys::CUlaunchConfig {
            gridDimX: grid.blocks.0 as u32,
            gridDimY: grid.blocks.1 as u32,
            gridDimZ: 1,
            blockDimX: grid.threads as u32,
            blockDimY: 1,
            blockDimZ: 1,
            sharedMemBytes: grid.shared_bytes as u32,
            hStream: self.handle,
            attrs: &mut overlap,
            numAttrs: (self.gpu.instructions == Instructions::Hopper).into(),
        };
        let mut pointers: Vec<*mut c_void> =
            arguments.iter().map(|bytes| bytes.as_ptr().cast_mut().cast()).collect();
        let function = self.gpu.functions[kernel.index()];
        // SAFETY: the driver only reads the arguments, and only during the call. Each caller passes
        // the types that its kernel takes, or no test would get the reference's bytes.
        self.gpu.call(|| unsafe {
            sys::cuLaunchKernelEx(&config, function, pointers.as_mut_ptr(), null_mut()).result()
        })
    }

    /// Waits for all that has been queued.
    pub fn wait(&self) -> Result<(), DeviceError> {
        let start = Instant::now();
        let mut waited = Duration::ZERO;
        // The time is read before the question, so that a pause of this process is not taken for a hang.
        while self.is_busy()? {
            if waited > TIMEOUT {
                return Err(self.gpu.fail(format!("it has hung for {TIMEOUT:?}")));
            }
            std::thread::yield_now();
            waited = start.elapsed();
        }
        Ok(())
    }

    fn is_busy(&self) -> Result<bool, DeviceError> {
        // SAFETY: the stream lives as long as `self`.
        self.gpu.call(|| match unsafe { sys::cuStreamQuery(self.handle) } {
            CUresult::CUDA_ERROR_NOT_READY => Ok(true),
            status => status.result().map(|()| false),
        })
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // SAFETY: nothing else has the handle.
        _ = self.gpu.call(|| unsafe { result::stream::destroy(self.handle) });
    }
}

/// [`Stream::launch`], with any plain data as arguments.
macro_rules! launch {
    ($stream:expr, $kernel:expr, $grid:expr, $($argument:expr),+ $(,)?) => {
        $stream.launch($kernel, $grid, &[$(bytemuck::bytes_of(&$argument)),+])
    };
}
pub(crate) use launch;
