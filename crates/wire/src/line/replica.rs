//! The replica's end of a line. It has no task: whoever owns it gives it turns.
//!
//! Anyone may be at the other end. So each turn is bounded by its [quotas](Quota), all that a line holds is
//! [counted](ReplicaEnd::held_bytes), and a frame that breaks the protocol ends the line.

use std::collections::BTreeMap;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tollgate_listener::{PartWaker, Quota, Wakes};
use tonic::Status;

use super::{
    CANCEL, END, MESSAGE, MORE, PING, READ_BYTES, UNSENT_BYTES, Unsent, WINDOW_BYTES, breach,
    take_number, window_bytes,
};
use crate::frames::{Decoder, Frame};
use crate::padding::note_reset;
use crate::service::{Edge, Method};
use crate::{End, MAX_REQUEST_BYTES, PING_TIMEOUT, Sign};

/// What handling a frame, or polling a call, is worth in bytes.
const STEP_BYTES: usize = 512;
/// What a call holds, beyond its request.
const CALL_BYTES: usize = 4 << 10;
/// What a submission holds while it waits, beyond its bytes.
const WAITING_BYTES: usize = 128;
/// The line is not read while its calls have left so much of their submissions untaken. Only a party that
/// ignores its credit gets there.
const BACKLOG_BYTES: usize = 2 << 20;
/// What the lists of one request may take once they are decoded. It is enough for the longest feed request.
const MAX_LIST_BYTES: usize = 4 << 20;
/// What TLS may hold for a socket that takes no more.
const BLOCKED_BYTES: usize = 64 << 10;

/// One line at a replica. Its `End` decides on padding, if the line is watched.
pub struct ReplicaEnd<S, E> {
    socket: S,
    end: Option<E>,
    edge: Edge,
    decoder: Decoder,
    unsent: Unsent,
    calls: BTreeMap<u64, Call>,
    /// Calls of `Submit` are polled however much is unsent, so that no long reply keeps a move out.
    woken_submits: Wakes,
    woken_reads: Wakes,
    calls_bytes: usize,
    backlog_bytes: Arc<AtomicUsize>,
    pinger: Pinger,
}

struct Call {
    replies: BoxStream<'static, Result<Vec<u8>, Status>>,
    waker: PartWaker,
    /// Until the party has ended them, if this is a call of `Submit`.
    submissions: Option<mpsc::UnboundedSender<Backlogged>>,
    /// What its replies take of its window.
    waiting_bytes: u64,
    held_bytes: usize,
}

/// A submission, which counts in its line's backlog until it is dropped.
struct Backlogged(Bytes, Arc<AtomicUsize>);

impl Backlogged {
    fn new(message: Bytes, backlog_bytes: &Arc<AtomicUsize>) -> Self {
        backlog_bytes.fetch_add(message.len() + WAITING_BYTES, Relaxed);
        Self(message, backlog_bytes.clone())
    }
}

impl Drop for Backlogged {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len() + WAITING_BYTES, Relaxed);
    }
}

/// Asks a quiet party for a word, and gives up on one that gives none.
struct Pinger {
    period: Duration,
    timer: Pin<Box<Sleep>>,
    /// Whether something has been sent that the party must answer, and nothing has come since.
    is_waiting: bool,
}

impl Pinger {
    /// Timers that fall due together wake the thread once.
    const GRID: Duration = Duration::from_millis(20);

    fn wait(&mut self, is_waiting: bool) {
        self.is_waiting = is_waiting;
        let wait = if is_waiting { PING_TIMEOUT } else { self.period + Self::GRID };
        self.timer.as_mut().reset(Instant::now() + wait);
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, E: End> ReplicaEnd<S, E> {
    /// Serves `edge` on `socket`, and pings the party whenever it has been quiet for `ping_period`.
    pub fn new(socket: S, mut edge: Edge, end: Option<E>, ping_period: Duration) -> Self {
        edge.is_line = true;
        let timer = Box::pin(sleep(ping_period));
        Self {
            socket,
            end,
            edge,
            decoder: Decoder::new(MAX_REQUEST_BYTES),
            unsent: Unsent::default(),
            calls: BTreeMap::new(),
            woken_submits: Wakes::default(),
            woken_reads: Wakes::default(),
            calls_bytes: 0,
            backlog_bytes: Arc::default(),
            pinger: Pinger { period: ping_period, timer, is_waiting: false },
        }
    }

    /// The memory that its frames and calls hold. It grows only in a turn.
    pub fn held_bytes(&self) -> usize {
        let blocked_bytes = if self.unsent.is_unflushed { BLOCKED_BYTES } else { 0 };
        let frames_bytes = self.decoder.held_bytes() + self.unsent.bytes.capacity() + blocked_bytes;
        frames_bytes + self.calls_bytes + self.backlog_bytes.load(Relaxed)
    }

    /// Whether any call is open.
    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Reads for one quota, and answers for another. It wakes `context` if work is left, and fails once
    /// the line has ended.
    pub fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> io::Result<()> {
        self.woken_submits.unregister();
        self.woken_reads.unregister();
        let mut is_done = true;
        let was_backlogged = self.is_backlogged();
        for half in [Self::read, Self::answer] {
            let mut quota = Quota::begin();
            let outcome = half(self, context, &mut quota);
            *spent_bytes += quota.spent_bytes();
            is_done &= note_reset(&mut self.end, outcome)?;
        }
        if !is_done || (was_backlogged && !self.is_backlogged()) {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn is_backlogged(&self) -> bool {
        self.backlog_bytes.load(Relaxed) > BACKLOG_BYTES
    }

    /// False if there may be more to read.
    fn read(&mut self, context: &mut Context, quota: &mut Quota) -> io::Result<bool> {
        if self.is_backlogged() {
            return Ok(true);
        }
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        loop {
            let mut buffer = ReadBuf::uninit(&mut room);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(true);
            }
            let mut input = buffer.filled();
            if input.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.pinger.wait(false);
            self.end.iter_mut().for_each(End::handle_bytes);
            quota.charge(input.len());
            while let Some(frame) = self.decoder.decode(&mut input).map_err(breach)? {
                quota.charge(STEP_BYTES);
                self.handle_frame(frame)?;
            }
            if !quota.is_left_for_socket() {
                return Ok(false);
            }
        }
    }

    fn handle_frame(&mut self, Frame { kind, mut body }: Frame) -> io::Result<()> {
        if let Some(sign) = Sign::of_kind(kind) {
            self.end.iter_mut().for_each(|end| end.handle_sign(sign));
            return Ok(());
        } else if kind == PING {
            return Ok(());
        }
        let number = take_number(&mut body)?;
        match (kind, self.calls.get_mut(&number)) {
            // The call has ended here, and the party has yet to hear of that.
            (MESSAGE | END | MORE | CANCEL, None) => {}
            (MESSAGE, Some(Call { submissions: Some(submissions), .. })) => {
                _ = submissions.unbounded_send(Backlogged::new(body, &self.backlog_bytes));
            }
            (END, Some(call)) => call.submissions = None,
            (MORE, Some(call)) => {
                call.waiting_bytes = call.waiting_bytes.saturating_sub(take_number(&mut body)?);
                call.waker.wake();
            }
            (CANCEL, Some(_)) => self.close(number),
            (_, None) => {
                let method =
                    Method::ALL.get(kind as usize).ok_or_else(|| breach("an unknown frame"));
                self.open(number, *method?, body);
            }
            (_, Some(_)) => return Err(breach("a frame does not fit its call")),
        }
        Ok(())
    }

    fn open(&mut self, number: u64, method: Method, request: Bytes) {
        let Some(list_bytes @ ..=MAX_LIST_BYTES) = method.list_bytes(&request) else {
            return self.unsent.put(END, number, b"the request is garbled, or has too many items");
        };
        let held_bytes = CALL_BYTES + 2 * request.len() + list_bytes;
        let (requests, submissions, woken) = if method == Method::Submit {
            let (sender, submissions) = mpsc::unbounded::<Backlogged>();
            (submissions.map(|it| Ok(it.0.clone())).boxed(), Some(sender), &self.woken_submits)
        } else {
            (stream::iter([Ok(request)]).boxed(), None, &self.woken_reads)
        };
        let replies = self.edge.clone().answer(method, requests).map_ok(|it| it.map(Ok));
        let replies = replies.try_flatten_stream().boxed();
        let call =
            Call { replies, waker: woken.add(number), submissions, waiting_bytes: 0, held_bytes };
        self.calls_bytes += held_bytes;
        self.calls.insert(number, call);
    }

    fn close(&mut self, number: u64) {
        self.calls_bytes -= self.calls.remove(&number).map_or(0, |call| call.held_bytes);
    }

    /// Polls the calls that have been woken, and sends what they give. False if more could be done at once.
    fn answer(&mut self, context: &mut Context, quota: &mut Quota) -> io::Result<bool> {
        loop {
            // Reads get every other poll, or a party's own flood would stop its heartbeats.
            let mut is_idle = false;
            while !is_idle {
                let has_room = self.unsent.len() < UNSENT_BYTES;
                let next =
                    [self.woken_submits.pop(), has_room.then(|| self.woken_reads.pop()).flatten()];
                next.into_iter().flatten().for_each(|number| self.poll_call(number, quota));
                is_idle = next == [None; 2] || !quota.is_left();
            }
            self.ask_for_word(context)?;
            let is_sent = loop {
                match self.unsent.poll_send(context, &mut self.socket)? {
                    Poll::Ready(0) => break true,
                    Poll::Ready(bytes) => quota.charge(bytes),
                    Poll::Pending => break false,
                }
                if self.unsent.len() > 0 && !quota.is_left_for_socket() {
                    return Ok(false);
                }
            };
            self.woken_submits.register(context);
            self.woken_reads.register(context);
            let is_done =
                self.woken_submits.is_empty() && (!is_sent || self.woken_reads.is_empty());
            if is_done || !quota.is_left() {
                return Ok(is_done);
            }
        }
    }

    fn poll_call(&mut self, number: u64, quota: &mut Quota) {
        quota.charge(STEP_BYTES);
        let Some(call) = self.calls.get_mut(&number) else { return };
        let mut context = call.waker.begin_poll();
        if call.waiting_bytes >= WINDOW_BYTES {
            return;
        }
        let failure = match call.replies.poll_next_unpin(&mut context) {
            Poll::Pending => return,
            Poll::Ready(Some(Ok(message))) => {
                call.waiting_bytes += window_bytes(&message);
                call.waker.wake();
                return self.unsent.put(MESSAGE, number, &message);
            }
            Poll::Ready(end) => end.and_then(Result::err),
        };
        self.unsent.put(END, number, failure.as_ref().map_or("", Status::message).as_bytes());
        self.close(number);
    }

    /// Padding goes out with a heartbeat, and its echo stands in for a ping. So an idle line takes one
    /// write and one read in each period.
    fn ask_for_word(&mut self, context: &mut Context) -> io::Result<()> {
        let mut has_asked = false;
        while let Some(sign) = self.end.as_mut().and_then(End::poll_sign) {
            self.unsent.put_sign(sign);
            has_asked |= sign != Sign::Deaf;
        }
        if self.pinger.timer.poll_unpin(context).is_ready() {
            if self.pinger.is_waiting {
                return Err(io::ErrorKind::TimedOut.into());
            } else if !has_asked {
                self.unsent.put_ping();
            }
            has_asked = true;
        }
        if has_asked && !self.pinger.is_waiting {
            self.pinger.wait(true);
            _ = self.pinger.timer.poll_unpin(context);
        }
        Ok(())
    }
}
