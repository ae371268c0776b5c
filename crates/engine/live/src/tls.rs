//! TLS that the recorder ends or begins for its guest, so that the recording has clear text and no key.

use std::{
    io::{self, ErrorKind, Read, Write},
    path::Path,
    sync::Arc,
    time::Instant,
};

use mio::net::TcpStream;
use rustls::{
    ClientConfig, ClientConnection, ConfigBuilder, ConfigSide, RootCertStore, ServerConfig,
    ServerConnection, WantsVerifier, WantsVersions,
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
};

/// No more than one record is encrypted ahead of what the socket has taken.
const RECORD_BYTES_MAX: usize = 16 << 10;

/// What a listener shows its clients.
#[derive(Clone, Debug)]
pub struct TlsServer(Arc<ServerConfig>);

/// What a dialled server must show.
#[derive(Clone, Debug)]
pub struct TlsClient {
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
}

#[derive(Debug)]
pub(crate) struct Session {
    connection: rustls::Connection,
    /// When the peer's first bytes after the handshake were read.
    first_record_at: Option<Instant>,
}

impl TlsServer {
    /// Both files are PEM. The first has the whole chain.
    pub fn load(certificates: &Path, key: &Path) -> io::Result<TlsServer> {
        let unreadable =
            |path: &Path, error| io::Error::other(format!("{}: {error}", path.display()));
        let chain = CertificateDer::pem_file_iter(certificates).and_then(Iterator::collect);
        let chain = chain.map_err(|error| unreadable(certificates, error))?;
        let key = PrivateKeyDer::from_pem_file(key).map_err(|error| unreadable(key, error))?;
        let builder = builder(ServerConfig::builder_with_provider).with_no_client_auth();
        Ok(TlsServer(Arc::new(builder.with_single_cert(chain, key).map_err(io::Error::other)?)))
    }

    pub(crate) fn session(&self) -> io::Result<Session> {
        Ok(Session::new(ServerConnection::new(self.0.clone()).map_err(io::Error::other)?.into()))
    }
}

impl TlsClient {
    /// It trusts the host's authorities, or else those of `SSL_CERT_FILE`. `host` is a name or an address.
    pub fn new(host: &str) -> io::Result<TlsClient> {
        let mut roots = RootCertStore::empty();
        if roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs).0 == 0 {
            return Err(io::Error::other(
                "no authority is trusted; name their file in SSL_CERT_FILE",
            ));
        }
        TlsClient::trusting(roots, host)
    }

    pub(crate) fn trusting(roots: RootCertStore, host: &str) -> io::Result<TlsClient> {
        let builder = builder(ClientConfig::builder_with_provider).with_root_certificates(roots);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(TlsClient { config: Arc::new(builder.with_no_client_auth()), name })
    }

    pub(crate) fn session(&self) -> io::Result<Session> {
        let connection = ClientConnection::new(self.config.clone(), self.name.clone());
        Ok(Session::new(connection.map_err(io::Error::other)?.into()))
    }
}

fn builder<S: ConfigSide>(
    begin: fn(Arc<CryptoProvider>) -> ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    let begun = begin(Arc::new(aws_lc_rs::default_provider()));
    begun.with_safe_default_protocol_versions().expect("the provider has them")
}

/// Every call does what the socket allows without waiting. A breach of TLS is `InvalidData`.
impl Session {
    fn new(connection: rustls::Connection) -> Session {
        Session { connection, first_record_at: None }
    }

    pub(crate) fn first_record_at(&self) -> Option<Instant> {
        self.first_record_at
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    pub(crate) fn has_unsent(&self) -> bool {
        self.connection.wants_write()
    }

    /// Goes on with the handshake, even if the guest does not want to read, and sends what is encrypted.
    pub(crate) fn advance(&mut self, socket: &TcpStream) -> io::Result<()> {
        while self.is_handshaking() {
            self.flush(socket)?;
            match self.receive(socket) {
                Ok(0) => return Err(ErrorKind::ConnectionReset.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => _ = outcome?,
            }
        }
        self.flush(socket)
    }

    /// Like a socket's own `read`. An end that TLS has not announced may be forged, and is a reset.
    pub(crate) fn read(&mut self, socket: &TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.connection.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => _ = self.receive(socket)?,
                outcome => return outcome.map_err(|_| ErrorKind::ConnectionReset.into()),
            }
        }
    }

    /// Like a socket's own `write`.
    pub(crate) fn write(&mut self, socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
        self.flush(socket)?;
        if self.is_handshaking() || self.has_unsent() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = self.connection.writer().write(&bytes[..bytes.len().min(RECORD_BYTES_MAX)])?;
        self.flush(socket).map(|()| count)
    }

    /// Tells the peer that no more will come. It may be repeated.
    pub(crate) fn end(&mut self, socket: &TcpStream) -> io::Result<()> {
        self.connection.send_close_notify();
        self.flush(socket)
    }

    fn receive(&mut self, mut socket: &TcpStream) -> io::Result<usize> {
        let count = self.connection.read_tls(&mut socket)?;
        if !self.is_handshaking() {
            self.first_record_at.get_or_insert_with(Instant::now);
        }
        let outcome = self.connection.process_new_packets();
        // The answer, or the alert that says what was wrong. A failure shows again at the next write.
        _ = self.flush(socket);
        outcome.map(|_| count).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    fn flush(&mut self, mut socket: &TcpStream) -> io::Result<()> {
        while self.has_unsent() {
            match self.connection.write_tls(&mut socket) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => _ = outcome?,
            }
        }
        Ok(())
    }
}
