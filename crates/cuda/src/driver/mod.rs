//! The CUDA driver: a device, its memory and its streams. All of the crate's `unsafe` is here.
//!
//! `cudarc`'s own safe layer cannot let one kernel start before the last has ended, so this uses its
//! plain bindings. Addresses on the device are only numbers to the host. A wrong one gives a wrong root
//! or a failed device, and cannot touch the host's memory.

#![allow(unsafe_code)]

mod stream;

use std::ffi::{CStr, CString};
use std::sync::{Arc, OnceLock};

use cudarc::driver::sys::{self, CUdevice_attribute as Attribute, CUfunction_attribute, CUresult};
use cudarc::driver::{DriverError, result};
use tollgate_model::backend::DeviceError;

pub(crate) use self::stream::launch;
pub use self::stream::{Priority, Stream};
use crate::OpenError;
use crate::kernel::{Instructions, Kernel, Module};
pub use crate::layout::Address;

/// The driver that can read the embedded PTX: CUDA 13.0.
const LEAST_DRIVER: i32 = 13_000;

/// The most shared memory of its own that a kernel has, among those that ask for all the rest.
const STATIC_SHARED_BYTES: usize = 2048;

/// One GPU, with the kernels loaded.
pub struct Gpu {
    pub name: String,
    pub multiprocessors: usize,
    /// The shared memory that a launch may ask for.
    pub shared_bytes: usize,
    instructions: Instructions,
    context: sys::CUcontext,
    module: sys::CUmodule,
    functions: Vec<sys::CUfunction>,
    failure: OnceLock<String>,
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

/// Finds device number `ordinal`.
fn find(ordinal: usize) -> Result<sys::CUdevice, OpenError> {
    // SAFETY: this loads the driver's library, whose initialisers are the system's to trust.
    if !unsafe { sys::is_culib_present() } {
        return Err(OpenError::NoDriver);
    }
    let mut version = 0;
    // SAFETY: the pointer is to a live number.
    unsafe { sys::cuDriverGetVersion(&mut version) }.result().map_err(describe)?;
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

/// Has the driver compile the kernels, which it remembers from one process to the next, and lets each use
/// all of a block's `shared_bytes`.
fn load_kernels(
    context: sys::CUcontext,
    instructions: Instructions,
    kernels: Module,
    shared_bytes: i32,
) -> Result<(sys::CUmodule, Vec<sys::CUfunction>), DriverError> {
    let ptx = instructions.ptx(kernels);
    // SAFETY: the context is live, and the text ends in a zero.
    let module = unsafe {
        result::ctx::set_current(context)?;
        result::module::load_data(ptx.as_ptr().cast())?
    };
    let function = |kernel: Kernel| {
        let name = CString::new(kernel.name()).expect("a name has no zero");
        let own = CUfunction_attribute::CU_FUNC_ATTRIBUTE_SHARED_SIZE_BYTES;
        let most = CUfunction_attribute::CU_FUNC_ATTRIBUTE_MAX_DYNAMIC_SHARED_SIZE_BYTES;
        let mut own_bytes = 0;
        // SAFETY: the module is loaded, and the function is one of its own.
        unsafe {
            let function = result::module::get_function(module, name)?;
            sys::cuFuncGetAttribute(&mut own_bytes, own, function).result()?;
            sys::cuFuncSetAttribute(function, most, shared_bytes - own_bytes).result()?;
            Ok(function)
        }
    };
    Ok((module, kernels.kernels().map(function).collect::<Result<_, _>>()?))
}

impl Gpu {
    /// Loads the kernels onto device number `ordinal`, with the best instructions up to `most`.
    pub fn open(ordinal: usize, most: Instructions, kernels: Module) -> Result<Self, OpenError> {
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
        let instructions = best.min(most);
        // SAFETY: as above. The context is the process's own, and is never released.
        let context = unsafe { result::primary_ctx::retain(device) }.map_err(describe)?;
        let (module, functions) =
            load_kernels(context, instructions, kernels, shared_bytes as i32).map_err(describe)?;
        Ok(Self {
            name,
            multiprocessors: attribute(Attribute::CU_DEVICE_ATTRIBUTE_MULTIPROCESSOR_COUNT)?,
            shared_bytes: shared_bytes - STATIC_SHARED_BYTES,
            instructions,
            context,
            module,
            functions,
            failure: OnceLock::new(),
        })
    }

    /// Calls the driver about this device, unless that has failed. A call to one that has hung could
    /// hang too, even if only to free its memory.
    fn call<T>(&self, call: impl FnOnce() -> Result<T, DriverError>) -> Result<T, DeviceError> {
        if let Some(why) = self.failure.get() {
            return Err(DeviceError::Failed(why.clone()));
        }
        // SAFETY: the context is never released.
        let entered = unsafe { result::ctx::set_current(self.context) };
        entered.and_then(|()| call()).map_err(|error| match describe(error) {
            DeviceError::Failed(why) => self.fail(why),
            passing => passing,
        })
    }

    fn fail(&self, why: String) -> DeviceError {
        DeviceError::Failed(self.failure.get_or_init(|| why).clone())
    }

    pub fn free_bytes(&self) -> Result<usize, DeviceError> {
        Ok(self.call(result::mem_get_info)?.0)
    }

    /// Memory that holds rubbish.
    pub fn allocate(self: &Arc<Self>, bytes: usize) -> Result<Buffer, DeviceError> {
        // SAFETY: the host never reads through the address.
        let address = self.call(|| unsafe { result::malloc_sync(bytes.max(1)) })?;
        Ok(Buffer { gpu: self.clone(), address, bytes })
    }
}

impl Drop for Gpu {
    fn drop(&mut self) {
        // SAFETY: no stream is left that could launch one of the module's kernels.
        _ = self.call(|| unsafe { result::module::unload(self.module) });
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
        // SAFETY: the memory is this buffer's own, and the driver waits for kernels that use it.
        _ = self.gpu.call(|| unsafe { result::free_sync(self.address) });
    }
}
