//! Running an HTTP/2 connection and all its calls as one task.
//!
//! Its calls then run only in its owner's turns, and all of them are freed when it is evicted.

use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, future, stream};

use crate::scheduler::within_turns;

type Call = BoxFuture<'static, ()>;

/// Hands each call to its connection's task.
#[derive(Clone)]
pub struct Executor(mpsc::UnboundedSender<Call>);

/// The calls that an [`Executor`] is given.
pub struct Calls(mpsc::UnboundedReceiver<Call>);

/// An executor for one connection, and the way to run what it is given.
pub fn in_one_task() -> (Executor, Calls) {
    let (executor, calls) = mpsc::unbounded();
    (Executor(executor), Calls(calls))
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, call: F) {
        // This fails only while the connection is being dropped.
        let _ = self.0.unbounded_send(call.boxed());
    }
}

impl Calls {
    /// Runs them, in one line with `connection`, until that ends.
    pub fn beside(self, connection: impl Future + Send + 'static) -> BoxFuture<'static, ()> {
        let connection = connection.map(|_| Ended::Connection).boxed();
        let calls = self.0.map(|call| call.map(|()| Ended::Call).boxed());
        let all = stream::iter([connection]).chain(calls).map(within_turns);
        let ends = all.buffer_unordered(usize::MAX);
        ends.any(|ended| future::ready(matches!(ended, Ended::Connection))).map(drop).boxed()
    }
}

enum Ended {
    Call,
    Connection,
}
