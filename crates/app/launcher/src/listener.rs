//! The port on which a guard gives its report: one thread for each connection, over TLS.

use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::{ServerConfig, ServerConnection, StreamOwned};

use crate::supervisor::POLL;

pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(2);
const CONNECTIONS_MAX: usize = 64;

/// Dropping it frees the port.
#[derive(Debug)]
pub(crate) struct Listener {
    closed: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Listener {
    /// Sends each caller what `reply` returns, and then ends the connection.
    pub(crate) fn open(
        address: SocketAddr,
        config: Arc<ServerConfig>,
        reply: impl Fn() -> Result<Vec<u8>> + Send + Sync + 'static,
    ) -> Result<Listener> {
        let socket =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        socket.set_nonblocking(true)?;
        let answer = move |socket| {
            let mut stream =
                StreamOwned::new(ServerConnection::new(config.clone())?, impatient(socket)?);
            stream.conn.complete_io(&mut stream.sock)?;
            stream.write_all(&reply()?)?;
            stream.conn.send_close_notify();
            Ok(stream.flush()?)
        };
        let closed = Arc::new(AtomicBool::new(false));
        let is_closed = closed.clone();
        let thread = Some(thread::spawn(move || accept_until(&is_closed, socket, answer)));
        Ok(Listener { closed, thread })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.closed.store(true, Ordering::Relaxed);
        // The next supervisor needs the port, whichever way the thread ended.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn accept_until(
    closed: &AtomicBool,
    listener: TcpListener,
    answer: impl Fn(TcpStream) -> Result<()> + Send + Sync + 'static,
) {
    let answer = Arc::new(answer);
    while !closed.load(Ordering::Relaxed) {
        match listener.accept() {
            // Each connection being answered holds one reference.
            Ok((socket, _)) if Arc::strong_count(&answer) < CONNECTIONS_MAX => {
                let answer = answer.clone();
                thread::spawn(move || answer(socket));
            }
            _ => thread::sleep(POLL / 5),
        }
    }
    // Closing would not free the port while a child that was just forked holds it too.
    let _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
}

pub(crate) fn impatient(socket: TcpStream) -> Result<TcpStream> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(SILENCE_LIMIT))?;
    socket.set_write_timeout(Some(SILENCE_LIMIT))?;
    Ok(socket)
}
