//! What the system may do to a thread that uses tiles. Without AMX these hold trivially.

use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{ptr, thread};

use crate::tests::{check, hostile};
use crate::{Kernels, PANEL_ROWS, Vectors};

fn check_a_product(seed: u64) {
    let (count, columns) = (40, 1280);
    let values: Vec<_> = hostile(seed, count * columns).collect();
    let weights: Vec<_> =
        hostile(!seed, 2 * PANEL_ROWS * columns).map(|w| (w >> 8) as i8).collect();
    check(&weights, Vectors { values: &values, stride: columns, count, columns });
}

#[test]
fn signals_and_other_threads_leave_a_threads_tiles_alone() {
    static DELIVERED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn count(_: libc::c_int) {
        DELIVERED.fetch_add(1, Relaxed);
    }
    // SAFETY: zeros are a valid action, the handler touches only an atomic, and nothing else in
    // this process uses the signal.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = count as extern "C" fn(_) as usize;
        // The stack that Rust gives each thread for signals must have room for the tiles.
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESTART;
        assert_eq!(libc::sigaction(libc::SIGUSR1, &action, ptr::null_mut()), 0);
    }
    let work = |thread: u64| move || (0..8).for_each(|turn| check_a_product(8 * thread + turn));
    let threads: Vec<_> = (0..4).map(|thread| thread::spawn(work(thread))).collect();
    while !threads.iter().all(|thread| thread.is_finished()) {
        for thread in &threads {
            use std::os::unix::thread::JoinHandleExt;
            // SAFETY: the thread has not been joined, so its name is still valid.
            unsafe { libc::pthread_kill(thread.as_pthread_t(), libc::SIGUSR1) };
        }
        thread::yield_now();
    }
    threads.into_iter().for_each(|thread| thread.join().unwrap());
    assert!(DELIVERED.load(Relaxed) > 0);
}

/// Permission is asked for once in a process, so the test runs itself again in another.
#[test]
fn a_process_that_is_refused_tiles_does_without() {
    const IN_CHILD: &str = "TOLLGATE_TEST_REFUSED_TILES";
    if std::env::var_os(IN_CHILD).is_none() {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", thread::current().name().unwrap()]).env(IN_CHILD, "1");
        let output = child.output().unwrap();
        let said = String::from_utf8_lossy(&output.stdout);
        return assert!(said.contains("1 passed"), "{said}");
    }
    // Tiles alone would fill this stack, so Linux refuses them.
    let stack = vec![0_u8; 8192].leak();
    let stack =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.len() };
    // SAFETY: the stack is never freed.
    assert_eq!(unsafe { libc::sigaltstack(&stack, ptr::null_mut()) }, 0);
    assert!(!Kernels::Amx.is_available() && Kernels::best() != Kernels::Amx);
    check_a_product(0);
}
