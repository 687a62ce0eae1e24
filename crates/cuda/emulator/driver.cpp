// A `libcuda.so` for tests, which runs the kernels' own source on the processor. So the whole backend, and
// the shipped binary, can be tested with no GPU. It does not test the few instructions in `kernels/hardware`.
//
// Each device has a flaw of its own, or none; see `Flaw`.

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <mutex>

#include "module.h"

using u8 = unsigned char;
using u32 = unsigned int;

enum Status { SUCCESS = 0, INVALID_VALUE = 1, OUT_OF_MEMORY = 2, INVALID_DEVICE = 101, NOT_FOUND = 500, LAUNCH_FAILED = 719 };

// Each context has a device's memory to itself, so that tests can run side by side.
struct Context {
    Flaw flaw;
    std::map<void*, size_t> allocations;
    size_t used = 0;

    size_t memory() const { return flaw == SMALL ? 2 << 20 : 4ull << 30; }
    u32 shared_bytes() const { return flaw == WIDE ? 101376 : 232448; }

    Status health() const {
        const char* path = getenv("EMULATED_GPU_FAILS_AT");
        return flaw == MORTAL && path && access(path, F_OK) == 0 ? LAUNCH_FAILED : SUCCESS;
    }
};

static thread_local Context* current;
static std::mutex allocating, launching;

// The bytes after an allocation show whether a kernel wrote too far.
constexpr size_t FENCE_BYTES = 1024;

static u8* fenced(size_t bytes) {
    return (u8*)memset(aligned_alloc(256, (bytes + FENCE_BYTES + 255) / 256 * 256), RUBBISH, bytes + FENCE_BYTES);
}

static void release(u8* memory, size_t bytes) {
    if (std::count(memory + bytes, memory + bytes + FENCE_BYTES, RUBBISH) != FENCE_BYTES) fault("a write went too far");
    free(memory);
}

struct LaunchConfig {
    Dim3 grid, block;
    u32 shared_bytes;
};

static Status give(auto* place, auto value) {
    *place = value;
    return SUCCESS;
}

extern "C" {

Status cuInit(u32) { return SUCCESS; }
Status cuDriverGetVersion(int* version) { return give(version, 13000); }
Status cuGetErrorString(Status, const char** text) { return give(text, "the emulated device refuses"); }
Status cuDeviceGetCount(int* count) { return give(count, DEVICES); }
Status cuDeviceGet(int* device, int ordinal) { return ordinal < DEVICES ? give(device, ordinal) : INVALID_DEVICE; }
Status cuDevicePrimaryCtxRetain(Context** context, Flaw device) { return give(context, new Context{device}); }
Status cuCtxSetCurrent(Context* context) { return give(&current, context); }
Status cuStreamCreateWithPriority(void** stream, u32, int) { return give(stream, current); }
Status cuStreamQuery(void*) { return current->health(); }
Status cuStreamDestroy_v2(void*) { return SUCCESS; }
Status cuModuleLoadData(Module** module, const char* ptx) {
    return give(module, strstr(ptx, ".entry route(") ? &blocks_module : &rows_module);
}
Status cuModuleUnload(void*) { return SUCCESS; }
Status cuFuncGetAttribute(int* static_shared_bytes, int, Kernel*) { return give(static_shared_bytes, 0); }
Status cuFuncSetAttribute(Kernel*, int, int) { return SUCCESS; }

Status cuDeviceGetName(char* name, int length, int) {
    snprintf(name, length, "emulated GPU");
    return SUCCESS;
}

Status cuDeviceGetAttribute(int* value, int attribute, Flaw device) {
    enum { MULTIPROCESSORS = 16, MAJOR = 75, MINOR = 76, SHARED_BYTES = 97 };
    switch (attribute) {
    case MULTIPROCESSORS: return give(value, device == WIDE ? 40 : 2);
    case MAJOR: return give(value, device == OLD ? 7 : 9);
    case MINOR: return give(value, device == OLD ? 5 : 0);
    case SHARED_BYTES: return give(value, Context{device}.shared_bytes());
    default: return INVALID_VALUE;
    }
}

Status cuModuleGetFunction(Kernel** kernel, Module* module, const char* name) {
    return module->count(name) ? give(kernel, &module->at(name)) : NOT_FOUND;
}

Status cuMemGetInfo_v2(size_t* free, size_t* total) {
    std::lock_guard lock(allocating);
    *total = current->memory();
    return give(free, *total - current->used);
}

Status cuMemAlloc_v2(u8** memory, size_t bytes) {
    std::lock_guard lock(allocating);
    if (bytes == 0) return INVALID_VALUE;
    if (current->used + bytes > current->memory()) return OUT_OF_MEMORY;
    current->used += current->allocations[*memory = fenced(bytes)] = bytes;
    return SUCCESS;
}

Status cuMemFree_v2(u8* memory) {
    std::lock_guard lock(allocating);
    const size_t bytes = current->allocations.extract(memory).mapped();
    current->used -= bytes;
    release(memory, bytes);
    return SUCCESS;
}

Status cuMemcpyDtoDAsync_v2(void* to, const void* from, size_t bytes, void*) {
    memcpy(to, from, bytes);
    return current->health();
}

Status cuMemcpyHtoDAsync_v2(void* to, const void* from, size_t bytes, void* stream) {
    return cuMemcpyDtoDAsync_v2(to, from, bytes, stream);
}

Status cuMemcpyDtoHAsync_v2(void* to, const void* from, size_t bytes, void* stream) {
    return cuMemcpyDtoDAsync_v2(to, from, bytes, stream);
}

Status cuLaunchKernelEx(const LaunchConfig* config, Kernel* kernel, void** arguments, void**) {
    std::lock_guard lock(launching);
    const auto [grid, block, shared_bytes] = *config;
    const bool fits = block.x % 32 == 0 && block.x <= 1024 && grid.y < 1 << 16;
    if (!fits || block.x * grid.x * grid.y == 0 || shared_bytes > current->shared_bytes()) return INVALID_VALUE;
    u8* shared_memory = fenced(shared_bytes);
    (*kernel)({grid, block, shared_memory, arguments, current->flaw});
    release(shared_memory, shared_bytes);
    return current->health();
}
}
