//! The party's end of a line: one task that owns the socket, and a handle that makes calls through it.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::{self, UnboundedReceiver, UnboundedSender};
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;
use tokio::time::{Sleep, sleep};
use tonic::Status;

use super::{
    CANCEL, END, MESSAGE, MORE, PING, READ_BYTES, UNSENT_BYTES, Unsent, WINDOW_BYTES, breach,
    take_number, window_bytes,
};
use crate::frames::{Decoder, Frame};
use crate::service::Method;
use crate::{Echo, End, Sign};

/// After so many records, the task lets others run.
const READS_AT_ONCE: usize = 16;

/// A handle on a line. The line closes once its handles and all their calls have been dropped.
#[derive(Clone)]
pub(crate) struct PartyEnd {
    commands: UnboundedSender<Command>,
    calls_made: Arc<AtomicU64>,
}

enum Command {
    Open { number: u64, method: Method, request: Vec<u8>, replies: ReplySender },
    Upload(u64, Uploads),
    More(u64, u64),
    Cancel(u64),
}

type Uploads = BoxStream<'static, Vec<u8>>;
/// None says that the call has ended well.
type ReplySender = UnboundedSender<Option<Result<Bytes, Status>>>;

impl PartyEnd {
    /// Runs the line on `socket`, in a task of its own. No reply may be longer than `max_reply_bytes`.
    pub fn spawn<S>(socket: S, echo: Echo, max_reply_bytes: usize) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let (sender, commands) = mpsc::unbounded();
        let mut driver = Driver {
            socket,
            echo,
            deaf_timer: Box::pin(sleep(Duration::ZERO)),
            commands,
            decoder: Decoder::new(max_reply_bytes),
            unsent: Unsent::default(),
            calls: BTreeMap::new(),
            uploads: BTreeMap::new(),
        };
        tokio::spawn(async move {
            if let Err(error) = poll_fn(|context| driver.poll(context)).await {
                tracing::debug!(%error, "a line broke");
            }
        });
        Self { commands: sender, calls_made: Arc::default() }
    }

    /// Opens a call with its one `request`.
    pub fn call(&self, method: Method, request: Vec<u8>) -> Replies {
        let number = self.calls_made.fetch_add(1, Relaxed);
        let (replies, received) = mpsc::unbounded();
        // On a broken line this drops `replies`, which tells the caller.
        _ = self.commands.unbounded_send(Command::Open { number, method, request, replies });
        Replies { number, received, commands: self.commands.clone(), taken: 0, has_ended: false }
    }

    /// Opens a call of `Submit`. The `submissions` are taken only as fast as the socket sends them.
    pub fn submit(&self, submissions: Uploads) -> Replies {
        let replies = self.call(Method::Submit, vec![]);
        _ = self.commands.unbounded_send(Command::Upload(replies.number, submissions));
        replies
    }
}

/// One call's replies. Dropping them cancels the call.
pub(crate) struct Replies {
    number: u64,
    received: UnboundedReceiver<Option<Result<Bytes, Status>>>,
    commands: UnboundedSender<Command>,
    /// What has been taken out of the window since the replica was last told.
    taken: u64,
    has_ended: bool,
}

impl Stream for Replies {
    type Item = Result<Bytes, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        if self.has_ended {
            return Poll::Ready(None);
        }
        let broken = || Some(Err(Status::unavailable("the connection broke")));
        let reply = ready!(self.received.poll_next_unpin(context)).unwrap_or_else(broken);
        match &reply {
            Some(Ok(message)) => self.taken += window_bytes(message),
            _ => self.has_ended = true,
        }
        if self.taken >= WINDOW_BYTES / 4 {
            let more = Command::More(self.number, std::mem::take(&mut self.taken));
            _ = self.commands.unbounded_send(more);
        }
        Poll::Ready(reply)
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        if !self.has_ended {
            _ = self.commands.unbounded_send(Command::Cancel(self.number));
        }
    }
}

struct Driver<S: AsyncWrite + Unpin> {
    socket: S,
    echo: Echo,
    deaf_timer: Pin<Box<Sleep>>,
    commands: UnboundedReceiver<Command>,
    decoder: Decoder,
    unsent: Unsent,
    calls: BTreeMap<u64, Call>,
    uploads: BTreeMap<u64, Uploads>,
}

struct Call {
    replies: ReplySender,
    /// What its replies take of its window, as far as the replica has been told.
    waiting_bytes: u64,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Driver<S> {
    /// Ready once nobody uses the line, or it has broken.
    fn poll(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.read(context)?;
        // An idle party must speak, or it would never learn that its replica's machine has restarted.
        if let Some(deaf_at) = self.echo.deaf_at() {
            self.deaf_timer.as_mut().reset(deaf_at);
            _ = self.deaf_timer.poll_unpin(context);
        }
        self.put_signs();
        while let Poll::Ready(command) = self.commands.poll_next_unpin(context) {
            let Some(command) = command else { return Poll::Ready(Ok(())) };
            self.handle_command(command);
        }
        loop {
            self.take_uploads(context);
            if ready!(self.unsent.poll_send(context, &mut self.socket))? == 0 {
                return Poll::Pending;
            }
        }
    }

    fn read(&mut self, context: &mut Context) -> io::Result<()> {
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        for _ in 0..READS_AT_ONCE {
            let mut buffer = ReadBuf::uninit(&mut room);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(());
            }
            let mut input = buffer.filled();
            if input.is_empty() {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.echo.handle_bytes();
            while let Some(frame) = self.decoder.decode(&mut input).map_err(breach)? {
                self.handle_frame(frame)?;
            }
        }
        context.waker().wake_by_ref();
        Ok(())
    }

    fn handle_frame(&mut self, Frame { kind, mut body }: Frame) -> io::Result<()> {
        match kind {
            // Whatever waits to be sent is as good an answer, and a replica that does not read gets no more.
            PING if self.unsent.len() > 0 => {}
            PING => self.unsent.put_ping(),
            MESSAGE => {
                let Some(call) = self.calls.get_mut(&take_number(&mut body)?) else {
                    return Ok(());
                };
                if call.waiting_bytes >= WINDOW_BYTES {
                    return Err(breach("a reply is beyond its call's window"));
                }
                call.waiting_bytes += window_bytes(&body);
                _ = call.replies.unbounded_send(Some(Ok(body)));
            }
            END => {
                let Some(call) = self.close(take_number(&mut body)?) else { return Ok(()) };
                let failure = || Err(Status::unavailable(String::from_utf8_lossy(&body)));
                _ = call.replies.unbounded_send((!body.is_empty()).then(failure));
            }
            _ => self
                .echo
                .handle_sign(Sign::of_kind(kind).ok_or_else(|| breach("an unknown frame"))?),
        }
        Ok(())
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Open { number, method, request, replies } => {
                self.calls.insert(number, Call { replies, waiting_bytes: 0 });
                self.unsent.put(method as u8, number, &request);
            }
            Command::Upload(number, uploads) => {
                self.uploads.extend(self.calls.contains_key(&number).then_some((number, uploads)));
            }
            Command::More(number, bytes) => {
                let Some(call) = self.calls.get_mut(&number) else { return };
                call.waiting_bytes -= bytes;
                self.unsent.put(MORE, number, &bytes.to_le_bytes());
            }
            Command::Cancel(number) => {
                if self.close(number).is_some() {
                    self.unsent.put(CANCEL, number, &[]);
                }
            }
        }
    }

    fn close(&mut self, number: u64) -> Option<Call> {
        self.uploads.remove(&number);
        self.calls.remove(&number)
    }

    fn take_uploads(&mut self, context: &mut Context) {
        let unsent = &mut self.unsent;
        self.uploads.retain(|&number, uploads| {
            while unsent.len() < UNSENT_BYTES
                && let Poll::Ready(message) = uploads.poll_next_unpin(context)
            {
                let Some(message) = message else {
                    unsent.put(END, number, &[]);
                    return false;
                };
                unsent.put(MESSAGE, number, &message);
            }
            true
        });
    }
}

impl<S: AsyncWrite + Unpin> Driver<S> {
    /// A sign waits in the [`Echo`] while much is unsent, so a replica that does not read can pile up none.
    fn put_signs(&mut self) {
        while self.unsent.len() < 2 * crate::MAX_REQUEST_BYTES
            && let Some(sign) = self.echo.poll_sign()
        {
            self.unsent.put_sign(sign);
        }
    }
}

/// Says goodbye if the socket takes that at once. It does so even when the runtime is shut down under it.
impl<S: AsyncWrite + Unpin> Drop for Driver<S> {
    fn drop(&mut self) {
        self.put_signs();
        self.unsent.put_sign(Sign::Goodbye);
        let goodbye = poll_fn(|context| {
            while ready!(self.unsent.poll_send(context, &mut self.socket))? > 0 {}
            Pin::new(&mut self.socket).poll_shutdown(context)
        });
        _ = coop::unconstrained(goodbye).now_or_never();
    }
}
