//! The CUDA driver: memory, copies and launches on one stream. All of the crate's `unsafe` is here.
//!
//! `cudarc`'s own safe layer cannot let one kernel start before the last has ended, so this uses its
//! plain bindings. Addresses on the device are only numbers to the host. A wrong one gives a wrong root
//! or a failed device, and cannot touch the host's memory.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_void};
use std::ptr::null_mut;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytemuck::Pod;
use cudarc::driver::sys::{self, CUdevice_attribute as Attribute, CUfunction_attribute, CUresult};
use cudarc::driver::{DriverError, result};
use tollgate_model::backend::DeviceError;

use crate::OpenError;
use crate::kernel::{Grid, Instructions, Kernel};

/// A place in the device's memory. Zero is none.
pub type Address = u64;

/// The driver that can read the embedded PTX: CUDA 13.0.
const LEAST_DRIVER: i32 = 13_000;

/// No call takes more than seconds. A device that is silent for this long has hung, and a game's
/// clock is running.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Shared memory that any kernel may have of its own, besides what a launch asks for.
const STATIC_SHARED_BYTES: usize = 2048;

/// One GPU, with the kernels loaded.
pub struct Gpu {
    pub name: String,
    pub multiprocessors: usize,
    /// The shared memory that a launch may ask for.
    pub shared_bytes: usize,
    instructions: Instructions,
    context: sys::CUcontext,
    stream: sys::CUstream,
    module: sys::CUmodule,
    functions: Vec<sys::CUfunction>,
}

// SAFETY: the driver's handles may be used on any thread, and by several at once.
unsafe impl Send for Gpu {}
// SAFETY: as above.
unsafe impl Sync for Gpu {}

fn describe(error: DriverError) -> DeviceError {
    match error.0 {
        CUresult::CUDA_ERROR_OUT_OF_MEMORY => DeviceError::OutOfMemory,
        code => {
            let text = error.error_string().map(CStr::to_string_lossy).unwrap_or_default();
            DeviceError::Failed(format!("{text} ({code:?})"))
        }
    }
}

fn check(status: CUresult) -> Result<(), DeviceError> {
    status.result().map_err(describe)
}

/// Finds device number `ordinal`.
fn find(ordinal: usize) -> Result<sys::CUdevice, OpenError> {
    // SAFETY: this loads the driver's library, whose initialisers are the system's to trust.
    if !unsafe { sys::is_culib_present() } {
        return Err(OpenError::NoDriver);
    }
    let mut version = 0;
    // SAFETY: the pointer is to a live number.
    check(unsafe { sys::cuDriverGetVersion(&mut version) })?;
    if version < LEAST_DRIVER {
        return Err(OpenError::OldDriver { major: version / 1000, minor: version % 1000 / 10 });
    }
    let count = match result::init().and_then(|()| result::device::get_count()) {
        Err(DriverError(CUresult::CUDA_ERROR_NO_DEVICE)) => 0,
        count => count.map_err(describe)? as usize,
    };
    if ordinal >= count {
        return Err(OpenError::NoSuchDevice { ordinal, count });
    }
    Ok(result::device::get(ordinal as i32).map_err(describe)?)
}

impl Gpu {
    /// Loads the kernels onto device number `ordinal`, with the best instructions up to `most`.
    pub fn open(ordinal: usize, most: Instructions) -> Result<Self, OpenError> {
        let device = find(ordinal)?;
        let attribute = |attribute| {
            // SAFETY: the device is one that the driver gave.
            let value = unsafe { result::device::get_attribute(device, attribute) };
            value.map(|value| value as usize).map_err(describe)
        };
        let name = result::device::get_name(device).map_err(describe)?;
        let major = attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR)?;
        let minor = attribute(Attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR)?;
        let Some(best) = Instructions::best_for(major, minor) else {
            return Err(OpenError::OldDevice { name, major, minor });
        };
        let shared_bytes =
            attribute(Attribute::CU_DEVICE_ATTRIBUTE_MAX_SHARED_MEMORY_PER_BLOCK_OPTIN)?;
        let mut gpu = Self {
            name,
            multiprocessors: attribute(Attribute::CU_DEVICE_ATTRIBUTE_MULTIPROCESSOR_COUNT)?,
            shared_bytes: shared_bytes - STATIC_SHARED_BYTES,
            instructions: best.min(most),
            // SAFETY: as above. The context is the process's own, and is never released.
            context: unsafe { result::primary_ctx::retain(device) }.map_err(describe)?,
            stream: null_mut(),
            module: null_mut(),
            functions: Vec::new(),
        };
        gpu.enter()?;
        gpu.stream =
            result::stream::create(result::stream::StreamKind::NonBlocking).map_err(describe)?;
        gpu.load_kernels(shared_bytes as i32).map_err(describe)?;
        Ok(gpu)
    }

    fn load_kernels(&mut self, shared_bytes: i32) -> Result<(), DriverError> {
        let ptx = self.instructions.ptx();
        // SAFETY: the text ends in a zero.
        self.module = unsafe { result::module::load_data(ptx.as_ptr().cast()) }?;
        for kernel in Kernel::all() {
            let name = CString::new(kernel.name()).expect("a name has no zero");
            let own = CUfunction_attribute::CU_FUNC_ATTRIBUTE_SHARED_SIZE_BYTES;
            let most = CUfunction_attribute::CU_FUNC_ATTRIBUTE_MAX_DYNAMIC_SHARED_SIZE_BYTES;
            let mut own_bytes = 0;
            // SAFETY: the module is loaded, and the function is one of its own.
            unsafe {
                let function = result::module::get_function(self.module, name)?;
                sys::cuFuncGetAttribute(&mut own_bytes, own, function).result()?;
                sys::cuFuncSetAttribute(function, most, shared_bytes - own_bytes).result()?;
                self.functions.push(function);
            }
        }
        Ok(())
    }

    /// Makes this the calling thread's device.
    fn enter(&self) -> Result<(), DeviceError> {
        // SAFETY: the context is never released.
        check(unsafe { sys::cuCtxSetCurrent(self.context) })
    }

    pub fn free_bytes(&self) -> Result<usize, DeviceError> {
        self.enter()?;
        Ok(result::mem_get_info().map_err(describe)?.0)
    }

    /// Memory that holds rubbish.
    pub fn allocate(self: &Arc<Self>, bytes: usize) -> Result<Buffer, DeviceError> {
        self.enter()?;
        // SAFETY: the host never reads through the address.
        let address = unsafe { result::malloc_sync(bytes.max(1)) }.map_err(describe)?;
        Ok(Buffer { gpu: self.clone(), address, bytes })
    }

    pub fn upload<T: Pod>(&self, to: Address, from: &[T]) -> Result<(), DeviceError> {
        self.enter()?;
        // SAFETY: the driver has read ordinary, pageable memory by the time that it returns.
        unsafe { result::memcpy_htod_async(to, from, self.stream) }.map_err(describe)
    }

    pub fn download<T: Pod>(&self, to: &mut [T], from: Address) -> Result<(), DeviceError> {
        // The copy would wait too, but for ever.
        self.wait()?;
        // SAFETY: the driver has written pageable memory by the time that it returns, and any bytes are
        // a valid `Pod`.
        unsafe { result::memcpy_dtoh_async(to, from, self.stream) }.map_err(describe)
    }

    pub fn copy(&self, to: &Buffer, from: &Buffer) -> Result<(), DeviceError> {
        self.enter()?;
        let bytes = to.bytes.min(from.bytes);
        // SAFETY: both places are on the device.
        unsafe { result::memcpy_dtod_async(to.address, from.address, bytes, self.stream) }
            .map_err(describe)
    }

    /// Queues `kernel`. Its `arguments` must be those of its source; use [`launch!`].
    pub fn launch(
        &self,
        kernel: Kernel,
        grid: Grid,
        arguments: &[&[u8]],
    ) -> Result<(), DeviceError> {
        self.enter()?;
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
            hStream: self.stream,
            attrs: &mut overlap,
            numAttrs: (self.instructions == Instructions::Hopper).into(),
        };
        let mut pointers: Vec<*mut c_void> =
            arguments.iter().map(|bytes| bytes.as_ptr().cast_mut().cast()).collect();
        let function = self.functions[kernel.index()];
        // SAFETY: the driver only reads the arguments, and only during the call. Each caller passes
        // the types that its kernel takes, or no test would get the reference's bytes.
        check(unsafe {
            sys::cuLaunchKernelEx(&config, function, pointers.as_mut_ptr(), null_mut())
        })
    }

    /// Waits for all that has been queued.
    pub fn wait(&self) -> Result<(), DeviceError> {
        self.enter()?;
        let start = Instant::now();
        loop {
            // SAFETY: the stream lives as long as `self`.
            match unsafe { sys::cuStreamQuery(self.stream) } {
                CUresult::CUDA_ERROR_NOT_READY if start.elapsed() < TIMEOUT => {
                    std::thread::yield_now();
                }
                CUresult::CUDA_ERROR_NOT_READY => {
                    return Err(DeviceError::Failed(format!("it hung for {TIMEOUT:?}")));
                }
                status => return check(status),
            }
        }
    }
}

impl Drop for Gpu {
    fn drop(&mut self) {
        if self.enter().is_ok() && !self.module.is_null() {
            // SAFETY: nothing else has these handles.
            unsafe {
                sys::cuModuleUnload(self.module);
                sys::cuStreamDestroy_v2(self.stream);
            }
        }
    }
}

/// Memory on the device.
pub struct Buffer {
    gpu: Arc<Gpu>,
    pub address: Address,
    pub bytes: usize,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if self.gpu.enter().is_ok() {
            // SAFETY: the memory is this buffer's own, and the driver waits for kernels that use it.
            unsafe { sys::cuMemFree_v2(self.address) };
        }
    }
}

/// [`Gpu::launch`], with any plain data as arguments.
macro_rules! launch {
    ($gpu:expr, $kernel:expr, $grid:expr, $($argument:expr),+ $(,)?) => {
        $gpu.launch($kernel, $grid, &[$(bytemuck::bytes_of(&$argument)),+])
    };
}
pub(crate) use launch;
