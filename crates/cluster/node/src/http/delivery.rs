//! Follows a response until its last byte has left the process.
//!
//! The HTTP library drops a body as soon as it has taken the last frame, and may then keep that
//! frame for as long as the client refuses to read. So whatever pays for a response travels inside
//! the frames' bytes, and is given back when the library drops those.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use futures::task::AtomicWaker;
use hyper::body::{Frame, SizeHint};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// A client must take this much in each client timeout: about 9 KB a second, by default.
const FRAME_BYTES_MAX: usize = 256 << 10;
/// A check of rights may go by what is two seconds old, and a stream must stop within three.
const CLEARED_FOR: Duration = Duration::from_secs(1);

/// A response stands still unless the right to it has just been confirmed. So a node that cannot
/// reach etcd sends nothing more, and a stall of etcd breaks no stream.
#[derive(Default)]
pub(super) struct Clearance {
    /// `None` until the first frame, which the request's admission has cleared.
    until: Mutex<Option<Instant>>,
    waiting_body: AtomicWaker,
}

pub(super) struct Delivery(watch::Receiver<()>);

struct HeldBody<T> {
    inner: Body,
    /// What is left of the inner body's last frame.
    rest: Bytes,
    clearance: Option<Arc<Clearance>>,
    held: Arc<Held<T>>,
}

struct Held<T> {
    progress: watch::Sender<()>,
    _payment: T,
}

struct HeldBytes<T> {
    bytes: Bytes,
    _held: Arc<Held<T>>,
}

/// Drops `payment` when all of the response has been sent, or its stream has broken.
pub(super) fn hold_until_sent<T: Send + Sync + 'static>(
    response: Response,
    payment: T,
    clearance: Option<Arc<Clearance>>,
) -> (Response, Delivery) {
    let (progress, delivery) = watch::channel(());
    let held = Arc::new(Held { progress, _payment: payment });
    let hold = |inner| Body::new(HeldBody { inner, rest: Bytes::new(), clearance, held });
    (response.map(hold), Delivery(delivery))
}

impl Clearance {
    pub(super) fn renew(&self) {
        if let Some(until) = &mut *self.until.lock().unwrap() {
            *until = Instant::now() + CLEARED_FOR;
        }
        self.waiting_body.wake();
    }

    fn poll(&self, context: &Context<'_>) -> Poll<()> {
        self.waiting_body.register(context.waker());
        let now = Instant::now();
        let until = *self.until.lock().unwrap().get_or_insert(now + CLEARED_FOR);
        if now < until { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Delivery {
    /// Waits for the end of the response. False if `limit` passed with no frame being taken.
    pub(super) async fn keeps_moving(mut self, limit: Duration) -> bool {
        loop {
            match timeout(limit, self.0.changed()).await {
                Ok(Ok(())) => {}
                Ok(Err(_ended)) => return true,
                Err(_) => return false,
            }
        }
    }
}

impl<T: Send + Sync + 'static> HttpBody for HeldBody<T> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.rest.is_empty() {
            match ready!(Pin::new(&mut self.inner).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(bytes)) => self.rest = bytes,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        if let Some(clearance) = &self.clearance {
            ready!(clearance.poll(context));
        }
        self.held.progress.send_replace(());
        let length = self.rest.len().min(FRAME_BYTES_MAX);
        let bytes = HeldBytes { bytes: self.rest.split_to(length), _held: self.held.clone() };
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_owner(bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.inner.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let inner = self.inner.size_hint().exact();
        inner.map(|bytes| SizeHint::with_exact(bytes + self.rest.len() as u64)).unwrap_or_default()
    }
}

impl<T> AsRef<[u8]> for HeldBytes<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
