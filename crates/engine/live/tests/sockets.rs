//! A guest that echoes, behind real sockets.

use std::{
    io::{ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    ops::ControlFlow,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use contrail_live::{Bridge, FIRST_CHANNEL, Listener, MOST_CONNECTIONS, Surroundings, TlsServer};
use contrail_machine::Cpu;
use contrail_query::Selector;
use contrail_recording::{CONTROL_CHANNEL, Options, Recording, Side, Traffic, record};
use contrail_testkit::echo_elf;
use object_store::memory::InMemory;
use tokio_util::sync::CancellationToken;

static WARNINGS: Mutex<String> = Mutex::new(String::new());

fn listening(stop: CancellationToken) -> (Bridge, SocketAddr) {
    listening_with(None, stop)
}

fn listening_with(tls: Option<TlsServer>, stop: CancellationToken) -> (Bridge, SocketAddr) {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap();
    let listeners = vec![Listener { socket, guest_port: None, has_outside_clients: false, tls }];
    let warn = |warning: &str| WARNINGS.lock().unwrap().push_str(warning);
    (Bridge::new(listeners, Surroundings::default(), warn, stop).unwrap(), address)
}

/// Records while `clients` runs, and checks that the recording replays.
fn record_while(clients: impl FnOnce(SocketAddr)) -> Recording {
    let stop = CancellationToken::new();
    let (mut bridge, address) = listening(stop.clone());
    let recorder = thread::spawn(move || {
        let (store, go_on) = (Arc::new(InMemory::new()), &mut |_| ControlFlow::Continue(()));
        record(store, &echo_elf(1000), &mut bridge, &Options::default(), go_on).unwrap()
    });
    clients(address);
    stop.cancel();
    let recording = recorder.join().unwrap();
    recording.verify(1.try_into().unwrap(), &|_| ()).unwrap();
    recording
}

/// Sends, says that there is no more, and reads until the bridge closes the connection.
fn converse(mut socket: TcpStream, request: &[u8]) -> Vec<u8> {
    socket.write_all(request).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).unwrap();
    reply
}

#[test]
fn each_connection_is_a_channel_and_gets_its_own_replies() {
    let long = b"longer than the guest's buffer ".repeat(100);
    let recording = record_while(|address| {
        let [first, second] = [(); 2].map(|()| TcpStream::connect(address).unwrap());
        assert_eq!(converse(second, b"second"), b"second");
        assert_eq!(converse(first, &long), long);
    });
    let outputs = recording.events(Side::Outputs, &Selector::everything());
    let mut channels: Vec<u32> = outputs.map(|event| event.unwrap().channel.0).collect();
    channels.dedup();
    assert_eq!(channels, [FIRST_CHANNEL.0 + 1, FIRST_CHANNEL.0]);
}

#[test]
fn a_client_that_never_reads_is_dropped_and_others_are_served() {
    record_while(|address| {
        let mut deaf = TcpStream::connect(address).unwrap();
        let accepted = (0..4096).take_while(|_| deaf.write_all(&[0; 1 << 16]).is_ok()).count();
        assert!(accepted < 4096, "256 MiB were buffered");
        assert_eq!(converse(TcpStream::connect(address).unwrap(), b"next"), b"next");
        let warning = format!("{} (channel 100) was reset", deaf.local_addr().unwrap());
        assert!(WARNINGS.lock().unwrap().contains(&warning));
    });
}

#[test]
fn connections_beyond_the_limit_are_closed() {
    record_while(|address| {
        let connect = |_| TcpStream::connect(address).unwrap();
        let mut sockets: Vec<TcpStream> = (0..MOST_CONNECTIONS).map(connect).collect();
        let refused = TcpStream::connect(address).and_then(|mut socket| socket.read(&mut [0]));
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::ConnectionReset);
        assert_eq!(converse(sockets.pop().unwrap(), b"last"), b"last");
    });
}

#[test]
fn messages_reach_the_guest_in_the_order_of_their_arrival() {
    let (mut bridge, address) = listening(CancellationToken::new());
    let mut next = || bridge.receive(&Cpu::default(), 9).unwrap().unwrap().bytes[0];
    let mut sockets = [(); 3].map(|()| TcpStream::connect(address).unwrap());
    for socket in &mut sockets {
        socket.set_nodelay(true).unwrap();
        socket.write_all(&[9]).unwrap();
        assert_eq!(next(), 9);
    }
    for client in [2, 0, 1] {
        sockets[usize::from(client)].write_all(&[client]).unwrap();
    }
    assert_eq!([next(), next(), next()], [2, 0, 1]);
}

#[test]
fn the_bytes_after_urgent_data_reach_the_guest_though_no_more_follow() {
    let (mut bridge, address) = listening(CancellationToken::new());
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_nodelay(true).unwrap();
    rustix::net::send(&socket, b"before!", rustix::net::SendFlags::OOB).unwrap();
    socket.write_all(b" after").unwrap();
    let mut received = Vec::<u8>::new();
    while received != b"before after" {
        assert!(bridge.wait_until(Instant::now() + Duration::from_secs(60)), "{received:?}");
        received.extend(bridge.receive(&Cpu::default(), 99).unwrap().unwrap().bytes);
    }
}

#[test]
fn a_stall_of_the_recorder_does_not_use_up_the_guests_time_to_exit() {
    let (stop, began) = (CancellationToken::new(), Instant::now());
    let (mut bridge, _) = listening(stop.clone());
    stop.cancel();
    bridge.has_lost_patience();
    thread::sleep(Duration::from_secs(2));
    assert!(!bridge.has_lost_patience() || began.elapsed() >= Duration::from_secs(10));
}

/// A bridge whose guest has greeted it so, and its first client.
fn greeted(greeting: &str, stop: CancellationToken) -> (Bridge, TcpStream) {
    let (mut bridge, address) = listening(stop);
    bridge.send(CONTROL_CHANNEL, format!("{greeting}\nlisten 80\n").as_bytes());
    let client = TcpStream::connect(address).unwrap();
    bytes_before(&mut bridge, "open 100");
    (bridge, client)
}

/// How many of the first client's bytes come before this notice.
fn bytes_before(bridge: &mut Bridge, notice: &str) -> usize {
    let mut count = 0;
    loop {
        let message = bridge.receive(&Cpu::default(), 1 << 14).unwrap().unwrap();
        match message.channel {
            FIRST_CHANNEL => count += message.bytes.len(),
            _ if message.bytes.starts_with(notice.as_bytes()) => return count,
            _ => {}
        }
    }
}

#[test]
fn a_paused_connection_that_is_reset_is_broken_at_once_and_keeps_its_input() {
    let (mut bridge, mut client) = greeted("start 4", CancellationToken::new());
    bridge.send(CONTROL_CHANNEL, b"pause 100\n");
    client.write_all(&[7; 30_000]).unwrap();
    rustix::net::sockopt::set_socket_linger(client, Some(Duration::ZERO)).unwrap();
    assert_eq!(bytes_before(&mut bridge, "broken 100"), 0);
    bridge.send(CONTROL_CHANNEL, b"resume 100\n");
    assert_eq!(bytes_before(&mut bridge, "reset 100"), 30_000);
}

#[test]
fn what_an_older_guest_sends_after_the_stop_reaches_nobody() {
    let stop = CancellationToken::new();
    let (mut bridge, mut client) = greeted("start 1", stop.clone());
    client.write_all(b"half").unwrap();
    while bridge.receive(&Cpu::default(), 99).unwrap().unwrap().channel != FIRST_CHANNEL {}
    stop.cancel();
    while bridge.receive(&Cpu::default(), 99).unwrap().is_some() {}
    bridge.send(FIRST_CHANNEL, b"stored");
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn an_older_guest_can_send_after_a_stop_that_has_cut_no_message() {
    let stop = CancellationToken::new();
    let (mut bridge, mut client) = greeted("start 1", stop.clone());
    stop.cancel();
    while bridge.receive(&Cpu::default(), 99).unwrap().is_some() {}
    bridge.send(FIRST_CHANNEL, b"bye");
    assert_eq!(client.read(&mut [0; 9]).unwrap(), 3);
}

#[test]
fn a_guest_that_is_told_of_the_stop_still_gets_its_alarms_for_four_seconds() {
    let (stop, began) = (CancellationToken::new(), Instant::now());
    let (mut bridge, _client) = greeted("start 4", stop.clone());
    stop.cancel();
    bytes_before(&mut bridge, "stop");
    bridge.send(CONTROL_CHANNEL, b"alarm 0\n");
    let next = bridge.receive(&Cpu::default(), 99).unwrap().map(|message| message.bytes);
    assert!(next == Some(b"alarm\n") || began.elapsed() >= Duration::from_secs(4));
}

/// Whether a guest that has been told of the stop gets an alarm after `meanwhile`.
fn gets_an_alarm_after(meanwhile: impl FnOnce(&mut Bridge)) -> bool {
    let stop = CancellationToken::new();
    let (mut bridge, _client) = greeted("start 4", stop.clone());
    stop.cancel();
    bytes_before(&mut bridge, "stop");
    meanwhile(&mut bridge);
    bridge.send(CONTROL_CHANNEL, b"alarm 0\n");
    bridge.receive(&Cpu::default(), 99).unwrap().is_some()
}

#[test]
fn a_guest_that_computes_after_the_stop_keeps_its_traffic_for_four_seconds() {
    let began = Instant::now();
    let compute = |_: &mut Bridge| while began.elapsed() < Duration::from_secs(2) {};
    assert!(gets_an_alarm_after(compute) || began.elapsed() >= Duration::from_secs(4));
}

#[test]
fn the_recorders_own_work_does_not_use_up_the_guests_time_to_exit() {
    let (began, mut held_up) = (Instant::now(), Duration::ZERO);
    let has_time = gets_an_alarm_after(|bridge| {
        bridge.set_held_up(true);
        let since = Instant::now();
        while held_up < Duration::from_millis(4100) {
            held_up = since.elapsed();
        }
        bridge.set_held_up(false);
    });
    assert!(has_time || began.elapsed() - held_up >= Duration::from_secs(4));
}

#[test]
fn tls_announces_an_end_that_the_guest_chose_and_none_that_a_stop_may_have_caused() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let mut file = tempfile::NamedTempFile::new().unwrap();
    write!(file, "{}{}", made.cert.pem(), made.signing_key.serialize_pem()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config = Arc::new(builder.unwrap().with_root_certificates(roots).with_no_client_auth());

    for (is_stopped, expected) in [(false, Ok(4)), (true, Err(ErrorKind::UnexpectedEof))] {
        let (tls, stop) =
            (TlsServer::load(file.path(), file.path()).unwrap(), CancellationToken::new());
        let (mut bridge, address) = listening_with(Some(tls), stop.clone());
        let session =
            rustls::ClientConnection::new(config.clone(), "localhost".try_into().unwrap());
        let mut client =
            rustls::StreamOwned::new(session.unwrap(), TcpStream::connect(address).unwrap());
        let client = thread::spawn(move || {
            client.write_all(b"ask").and_then(|()| client.flush()).unwrap();
            client.read_to_end(&mut Vec::new()).map_err(|error| error.kind())
        });
        bridge.send(CONTROL_CHANNEL, b"start 4\nlisten 80\n");
        while bridge.receive(&Cpu::default(), 1 << 14).unwrap().unwrap().channel != FIRST_CHANNEL {}
        bridge.send(FIRST_CHANNEL, b"half");
        if is_stopped {
            stop.cancel();
            bytes_before(&mut bridge, "stop");
        }
        bridge.send(CONTROL_CHANNEL, b"close 100\n");
        assert_eq!(client.join().unwrap(), expected);
    }
}
