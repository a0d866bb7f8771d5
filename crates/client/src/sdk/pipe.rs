//! One WebSocket and its queue. Its task drives it, but whoever closes it writes the rest at once,
//! since a program may end before that task runs again.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::{Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker, ready},
};

use futures_util::{FutureExt, SinkExt, StreamExt};
use tokio::{net::TcpStream, task::unconstrained};
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream,
    tungstenite::{Error, Message},
};

type WebSocket = WebSocketStream<MaybeTlsStream<TcpStream>>;

#[derive(Default)]
pub(super) struct Pipe(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    socket: Option<WebSocket>,
    /// The session's windows and backlogs bound it.
    unwritten: VecDeque<Message>,
    task: Option<Waker>,
}

impl Pipe {
    pub fn open(&self, socket: WebSocket) {
        self.lock().socket = Some(socket);
    }

    pub fn send(&self, message: Vec<u8>) {
        let mut inner = self.lock();
        inner.unwritten.push_back(Message::binary(message));
        inner.task.iter().for_each(Waker::wake_by_ref);
    }

    /// Hands the system all that it will take of the queue, and a goodbye. Returns whether the socket was open.
    pub fn close(&self) -> bool {
        let mut inner = self.lock();
        inner.unwritten.push_back(Message::Close(None));
        _ = unconstrained(poll_fn(|cx| inner.poll_write(cx))).now_or_never();
        inner.task.iter().for_each(Waker::wake_by_ref);
        inner.socket.is_some()
    }

    /// Writes until the next message has come, or the end. Only the socket's task calls this.
    pub async fn receive(&self) -> Option<Result<Message, Error>> {
        poll_fn(|cx| {
            let mut inner = self.lock();
            inner.task.get_or_insert_with(|| cx.waker().clone());
            // A failed write ends nothing by itself: the server's last word may still be waiting unread.
            _ = inner.poll_write(cx);
            inner.socket.as_mut().map_or(Poll::Ready(None), |socket| socket.poll_next_unpin(cx))
        })
        .await
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Inner {
    fn poll_write(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        let Some(socket) = &mut self.socket else { return Poll::Ready(Ok(())) };
        while !self.unwritten.is_empty() {
            ready!(socket.poll_ready_unpin(cx))?;
            socket.start_send_unpin(self.unwritten.pop_front().expect("it is not empty"))?;
        }
        socket.poll_flush_unpin(cx)
    }
}
