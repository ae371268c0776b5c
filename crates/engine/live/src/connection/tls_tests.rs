use std::net::TcpListener;

use super::*;
use crate::tls::{TlsClient, TlsServer};

/// A dialled connection and the accepted one at its other end, before their handshake.
fn client_and_server() -> (Connection, Connection) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{}{}", made.cert.pem(), made.signing_key.serialize_pem()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let dialled = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let wrap = |socket: std::net::TcpStream, origin, session: io::Result<Session>| {
        socket.set_nonblocking(true).unwrap();
        let peer = socket.peer_addr().unwrap();
        Connection::new(TcpStream::from_std(socket), peer, origin, Some(session.unwrap()))
    };
    let client = TlsClient::trusting(roots, "localhost").unwrap();
    let server = TlsServer::load(file.path(), file.path()).unwrap();
    (
        wrap(dialled, Origin::Dialled, client.session()),
        wrap(listener.accept().unwrap().0, Origin::Accepted, server.session()),
    )
}

/// The server has then not read the handshake's last message.
fn finish_clients_handshake(client: &mut Connection, server: &mut Connection) {
    while client.tls.as_ref().unwrap().is_handshaking() {
        server.flush();
        client.flush();
    }
}

#[test]
fn a_request_that_comes_with_the_end_of_the_handshake_is_read_with_no_further_event() {
    let (mut client, mut server) = client_and_server();
    finish_clients_handshake(&mut client, &mut server);
    client.send(b"ask");
    while server.tls.as_ref().unwrap().is_handshaking() {
        server.flush();
    }
    assert!(server.wants_reading());
}

#[test]
fn a_closed_connection_stays_open_for_the_servers_tickets_but_only_briefly() {
    for does_server_read in [true, false] {
        let (mut client, mut server) = client_and_server();
        finish_clients_handshake(&mut client, &mut server);
        client.send(b"order");
        client.end_output(Output::Closed);
        // However slowly this test runs, no time has passed since the close.
        client.progressed_at += Duration::from_secs(3600);
        assert!(client.must_linger() && !client.has_unsent());

        if does_server_read {
            let (mut text, mut buffer) = (Vec::new(), [0; 9]);
            while !server.input_has_ended {
                if let Some(Input::Bytes(bytes)) = server.read(&mut buffer) {
                    text.extend(bytes);
                }
            }
            assert_eq!((&text[..], server.failure), (&b"order"[..], None));
            while client.tls.as_ref().unwrap().first_record_at().is_none() {
                assert!(!client.has_unwanted_input());
            }
            std::thread::sleep(TICKETS_SPAN);
        } else {
            client.progressed_at = Instant::now() - TICKET_PATIENCE;
        }
        assert!(!client.must_linger(), "the server has not ended, and need not");
    }
}
