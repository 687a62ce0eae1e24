//! Makes jemalloc the allocator of any program that has `use tollgate_allocator as _;`.
//!
//! Every role frees on one thread what another allocated, which the system allocator does under a
//! lock. And no call to jemalloc walks the heap or gives memory back to the system, either of which
//! would take a replica's check over its budget.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The C string from which jemalloc reads its settings. They are here, and not in the build's
/// environment, because `cargo install --git` does not read a repository's `.cargo/config.toml`.
///
/// Weights and traces are read faster from huge pages. A replica turns those off for itself. The
/// other two settings serve a replica's reserves of touched pages: a freed run of pages may be split
/// for an allocation however small, and pages that were never handed out are not put among the freed.
#[expect(unsafe_code, reason = "jemalloc finds this by its name, and defines it only weakly")]
#[unsafe(export_name = "_rjem_malloc_conf")]
static SETTINGS: &u8 = &c"thp:always,lg_extent_max_active_fit:32,disable_large_size_classes:false"
    .to_bytes_with_nul()[0];

/// Gives the pages that have been freed back to the system now. The allocator would keep them for up to ten seconds.
#[expect(unsafe_code, reason = "jemalloc has only this C function for it")]
pub fn release_freed_memory() {
    use std::ptr::null_mut;
    // The number stands for all arenas.
    let purge = c"arena.4096.purge";
    // SAFETY: the name ends in a zero, and this command neither reads nor writes a value.
    unsafe { tikv_jemalloc_sys::mallctl(purge.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

#[cfg(target_os = "linux")]
#[test]
fn freed_memory_leaves_the_process_when_it_is_released() {
    let resident_kib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let figure = status.split_once("VmRSS:").unwrap().1.split_whitespace().next();
        figure.unwrap().parse::<usize>().unwrap()
    };
    let pieces = std::hint::black_box(vec![vec![1u8; 64 << 10]; 1024]);
    let full_kib = resident_kib();
    drop(pieces);
    release_freed_memory();
    assert!(resident_kib() + (48 << 10) < full_kib);
}
