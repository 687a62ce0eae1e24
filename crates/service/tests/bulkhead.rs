//! The panic hook is the whole process's, so these tests have a process of their own.

use std::future::pending;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::mpsc;

use tokio::sync::oneshot;
use tollgate_service::{abort_on_panic, in_bulkhead};

const SIGABRT: i32 = 6;

#[test]
fn a_panic_ends_its_bulkhead_and_any_other_ends_the_process() {
    let mut child = Command::new(std::env::current_exe().unwrap());
    let output = child.args(["--ignored", "--nocapture", "panics_twice"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("a sales thread has panicked"));
    assert_eq!(output.status.signal(), Some(SIGABRT));
}

#[tokio::test]
#[ignore = "the test above runs it"]
async fn panics_twice() {
    abort_on_panic();
    let (held, dropped) = oneshot::channel::<()>();
    let sales = in_bulkhead("sales", 1, async move {
        let _held = held;
        tokio::spawn(async { panic!("inside") });
        pending::<anyhow::Result<()>>().await
    });
    let error = sales.await.unwrap_err();
    dropped.await.unwrap_err();
    println!("{error}");
    let _ = tokio::spawn(async { panic!("outside") }).await;
}

#[tokio::test]
async fn a_bulkhead_whose_threads_are_stuck_holds_up_nothing_outside_it() {
    let (_never, stuck) = mpsc::channel::<()>();
    let (started, is_started) = oneshot::channel();
    let sales = in_bulkhead("sales", 1, async move {
        started.send(()).unwrap();
        Ok(stuck.recv())
    });
    tokio::select! {
        _ = sales => panic!("it is stuck"),
        _ = is_started => {}
    }
}
