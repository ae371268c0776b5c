//! Services that talk to each other over connections, as a recorder would have recorded them.
//!
//! Each service runs the same guest, which passes every message on, after [mixing](Mixing) it with
//! one of its slots. A message on a channel of its own tells it how, and where to.

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::Guest;
use crate::assembler::{
    self, ECALL, NOT_EQUAL, Segment, WORD, branch, constant, function, immediate, load, registers,
    store,
};

const CODE: u32 = 0x1_0000;
const BUFFER: u32 = 0x10_0000;
const SLOTS: u32 = 0x20_0000;
/// Also the length of the longest message.
const SLOT_BYTES: usize = 256;
const SLOT_COUNT: usize = 4;
const ROUTE_CHANNEL: u32 = 3;
const CONTROL_CHANNEL: u32 = u32::MAX - 2;
const SECOND: u64 = 1_000_000_000;
/// 2026-03-02T06:00:00Z.
const START: u64 = 1_772_431_200 * SECOND;

/// The service with index `n` listens at `10.0.0.(n + 1):7000`.
#[derive(Debug, Default)]
pub struct System {
    services: Vec<Service>,
    /// One for each direction of each connection between two services.
    wires: Vec<Wire>,
    pub deliveries: Vec<Delivery>,
    /// In place of `START`.
    start: Option<u64>,
    elapsed: u64,
}

/// One service's end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Socket {
    pub service: usize,
    pub channel: u32,
}

/// A position among one service's inputs, or among its outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Byte {
    pub service: usize,
    pub position: u64,
}

/// An output byte, and the input byte that it became.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub sent: Byte,
    pub read: Byte,
}

#[derive(Debug)]
struct Wire {
    from: Socket,
    to: Socket,
    /// Each byte that was sent and not yet read, with its position among the sender's outputs.
    under_way: VecDeque<(u8, u64)>,
}

/// What a service sends for a message, which it then keeps in the slot.
#[derive(Clone, Copy, Debug)]
pub enum Mixing {
    Forward,
    /// What the slot held before.
    Swap,
    /// The sum of the two, byte by byte.
    Add,
}

#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// A channel of the same service.
    pub channel: u32,
    pub slot: usize,
    pub mixing: Mixing,
}

#[derive(Debug)]
struct Service {
    traffic: Vec<u8>,
    clock_ahead: u64,
    next_channel: u32,
    input_bytes: u64,
    output_bytes: u64,
    slots: [[u8; SLOT_BYTES]; SLOT_COUNT],
}

impl Route {
    pub fn to(socket: Socket) -> Route {
        Route { channel: socket.channel, slot: 0, mixing: Mixing::Forward }
    }
}

impl System {
    pub fn with_services(count: usize) -> System {
        let mut system = System::default();
        (0..count).for_each(|_| system.add_service(0));
        system
    }

    /// A gateway, a pricing service and a store. Each of a feed's prices comes in on the pricing service's
    /// channel 100, goes to the store and back, and then through the gateway to one customer. The
    /// customers 192.0.2.1 and 192.0.2.3 get 9999, and 192.0.2.2 gets 1700.
    pub fn shop() -> System {
        let mut system = System::with_services(3);
        let feed = system.accept(1, "198.51.100.7:5000");
        let [from_pricing, to_gateway] = system.connect(0, 1, 5001);
        let [to_store, in_store] = system.connect(1, 2, 5002);
        for (host, price) in (1..).zip([b"9999", b"1700", b"9999"]) {
            let customer = system.accept(0, &format!("192.0.2.{host}:4000"));
            system.receive(feed, price, Route::to(to_store));
            system.read(in_store, price.len(), Route::to(in_store));
            system.read(to_store, price.len(), Route::to(to_gateway));
            system.read(from_pricing, price.len(), Route::to(customer));
        }
        system
    }

    /// A store, and two replicas of a gateway that take turns to pass the prices 9990 to 9993 on from it.
    /// The customer 192.0.2.1 gets the first and the last, and 192.0.2.2 the others.
    pub fn replicas() -> System {
        let mut system = System::with_services(3);
        let feed = system.accept(0, "198.51.100.7:5000");
        let links = [1, 2].map(|replica| system.connect(replica, 0, 5001));
        for (turn, host) in [1, 2, 2, 1].into_iter().enumerate() {
            let [from_store, to_replica] = links[turn % 2];
            let customer = system.accept(from_store.service, &format!("192.0.2.{host}:400{turn}"));
            system.receive(feed, format!("999{turn}").as_bytes(), Route::to(to_replica));
            system.read(from_store, 4, Route::to(customer));
        }
        system
    }

    /// Two to four services whose clocks differ, with clients. Their reads cut and join each other's
    /// writes, some bytes are never read, and ports are used again after a while.
    pub fn random(seed: u64) -> System {
        let (mut random, mut system) = (StdRng::seed_from_u64(seed), System::default());
        let count = random.random_range(2..=4);
        (0..count).for_each(|_| system.add_service(random.random_range(0..3 * SECOND)));
        let mut sockets = Vec::new();
        for _ in 0..3 {
            for port in 4000..4000 + count as u16 + 1 {
                let [client, server] = [(); 2].map(|()| random.random_range(0..count));
                sockets.extend(system.connect(client, server, port));
                sockets.push(system.accept(server, &format!("192.0.2.{}:{port}", client + 1)));
            }
            (0..120).for_each(|_| system.act(&mut random, &sockets));
            sockets.retain(|_| random.random_bool(0.5));
            system.wait(60);
        }
        system
    }

    /// A client's message, or a read of what another service has sent.
    fn act(&mut self, random: &mut StdRng, sockets: &[Socket]) {
        let &socket = sockets.choose(random).expect("there are sockets");
        let own = sockets.iter().filter(|other| other.service == socket.service);
        let channels = Vec::from_iter(own.map(|other| other.channel).chain([1]));
        let route = Route {
            channel: *channels.choose(random).expect("not empty"),
            slot: random.random_range(0..SLOT_COUNT),
            mixing: *[Mixing::Forward, Mixing::Swap, Mixing::Add]
                .choose(random)
                .expect("not empty"),
        };
        let length = random.random_range(1..=12);
        match self.wires.iter().any(|wire| wire.to == socket) {
            true => self.read(socket, length, route),
            false => {
                self.receive(socket, &Vec::from_iter((0..length).map(|_| random.random())), route)
            }
        }
    }

    fn add_service(&mut self, clock_ahead: u64) {
        let (traffic, slots) = (b"TRAFFIC1".to_vec(), [[0; SLOT_BYTES]; SLOT_COUNT]);
        self.services.push(Service {
            traffic,
            clock_ahead,
            next_channel: 100,
            input_bytes: 0,
            output_bytes: 0,
            slots,
        });
        // The guest sends it back, and so its first output is on the control channel.
        self.append(self.services.len() - 1, CONTROL_CHANNEL, b"setup\n");
    }

    /// A connection from a client that is not recorded, such as `192.0.2.1:4000`.
    pub fn accept(&mut self, server: usize, client: &str) -> Socket {
        self.open(server, "open", client.parse().expect("an address"), address_of(server, 7000))
    }

    /// A connection that is announced as a traffic file may do it: by `verb` and its channel alone.
    pub fn open_without_addresses(&mut self, service: usize, verb: &str) -> Socket {
        let channel = self.services[service].next_channel;
        self.services[service].next_channel += 1;
        self.append(service, CONTROL_CHANNEL, format!("{verb} {channel}\n").as_bytes());
        Socket { service, channel }
    }

    /// The client's end, and the server's. `port` is the client's.
    pub fn connect(&mut self, client: usize, server: usize, port: u16) -> [Socket; 2] {
        self.connect_slowly(client, server, port, 0)
    }

    /// The server accepts the client only after so many `seconds`.
    pub fn connect_slowly(
        &mut self,
        client: usize,
        server: usize,
        port: u16,
        seconds: u64,
    ) -> [Socket; 2] {
        let (near, far) = (address_of(client, port), address_of(server, 7000));
        let dialled = self.open(client, "connected", far, near);
        self.wait(seconds);
        let ends = [dialled, self.open(server, "open", near, far)];
        for [from, to] in [ends, [ends[1], ends[0]]] {
            self.wires.push(Wire { from, to, under_way: VecDeque::new() });
        }
        ends
    }

    /// The service gets these bytes from outside.
    pub fn receive(&mut self, socket: Socket, bytes: &[u8], route: Route) {
        let Route { channel, slot, mixing } = route;
        let order = [&channel.to_le_bytes()[..], &[slot as u8, mixing as u8]].concat();
        self.append(socket.service, ROUTE_CHANNEL, &order);
        let first_sent = self.services[socket.service].output_bytes;
        self.append(socket.service, socket.channel, bytes);
        let slot = &mut self.services[socket.service].slots[slot];
        let mix = |(&new, kept): (&u8, &mut u8)| match (mixing, std::mem::replace(kept, new)) {
            (Mixing::Forward, _) => new,
            (Mixing::Swap, old) => old,
            (Mixing::Add, old) => old.wrapping_add(new),
        };
        let sent = Vec::from_iter(bytes.iter().zip(slot).map(mix));
        let from = Socket { channel, ..socket };
        if let Some(wire) = self.wires.iter_mut().find(|wire| wire.from == from) {
            wire.under_way.extend(sent.into_iter().zip(first_sent..));
        }
    }

    /// The service reads up to `length` bytes that another has sent, if there are any.
    pub fn read(&mut self, socket: Socket, length: usize, route: Route) {
        let wire = self.wires.iter_mut().find(|wire| wire.to == socket).expect("it has a wire");
        let length = length.min(SLOT_BYTES).min(wire.under_way.len());
        let (bytes, positions): (Vec<u8>, Vec<u64>) = wire.under_way.drain(..length).unzip();
        let sender = wire.from.service;
        if !bytes.is_empty() {
            self.receive(socket, &bytes, route);
        }
        let first_read = self.services[socket.service].input_bytes - length as u64;
        self.deliveries.extend(positions.into_iter().zip(first_read..).map(|(sent, read)| {
            Delivery {
                sent: Byte { service: sender, position: sent },
                read: Byte { service: socket.service, position: read },
            }
        }));
    }

    /// By a clock that is right.
    pub fn now(&self) -> u64 {
        self.start.unwrap_or(START) + self.elapsed
    }

    /// What follows happens now, by the host's clock.
    pub fn catch_up(&mut self) {
        let now = std::time::UNIX_EPOCH.elapsed().expect("it is after 1970");
        (self.start, self.elapsed) = (Some(self.now().max(now.as_nanos() as u64)), 0);
    }

    pub fn wait(&mut self, seconds: u64) {
        self.elapsed += seconds * SECOND;
    }

    /// One for each service.
    pub fn guests(&self) -> Vec<Guest> {
        let guest = |service: &Service| Guest { elf: elf(), traffic: service.traffic.clone() };
        self.services.iter().map(guest).collect()
    }

    /// One end of a connection. `verb` is `open` or `connected`.
    pub fn open(
        &mut self,
        service: usize,
        verb: &str,
        peer: SocketAddr,
        local: SocketAddr,
    ) -> Socket {
        let channel = self.services[service].next_channel;
        self.services[service].next_channel += 1;
        let [peer, local] = [peer, local].map(|end| format!("{} {}", end.ip(), end.port()));
        self.append(
            service,
            CONTROL_CHANNEL,
            format!("{verb} {channel} {peer} {local} 1\n").as_bytes(),
        );
        Socket { service, channel }
    }

    fn append(&mut self, service: usize, channel: u32, bytes: &[u8]) {
        assert!(bytes.len() <= SLOT_BYTES, "the guest would split the message");
        self.elapsed += 1000;
        let now = self.now();
        let Service { traffic, clock_ahead, input_bytes, output_bytes, .. } =
            &mut self.services[service];
        *input_bytes += bytes.len() as u64;
        *output_bytes += if channel == ROUTE_CHANNEL { 0 } else { bytes.len() as u64 };
        traffic.extend((now + *clock_ahead).to_le_bytes());
        traffic.extend(channel.to_le_bytes());
        traffic.extend((bytes.len() as u32).to_le_bytes());
        traffic.extend(bytes);
    }
}

fn address_of(service: usize, port: u16) -> SocketAddr {
    ([10, 0, 0, service as u8 + 1], port).into()
}

fn elf() -> Vec<u8> {
    const EQUAL: u32 = 0;
    let (load_byte, store_byte) = (4, 0);
    let [zero, at, kept, byte, buffer, old, a0, a1, a2, a7] = [0, 5, 6, 7, 8, 9, 10, 11, 12, 17];
    let [route, slot, mixing, end, number] = [18, 19, 20, 21, 22];
    let add = |to, from, value| immediate(function::ADD, to, from, value);
    let sum = |to, one, other| registers(function::ADD, to, one, other);
    let call = |call| [add(a7, zero, call), ECALL];
    // The words of `then` run only if the two registers are equal, and end with a jump to the start.
    let mut words = constant(buffer, BUFFER).to_vec();
    let if_equal = |words: &mut Vec<u32>, [one, other]: [u32; 2], then: &[u32]| {
        words.push(branch(NOT_EQUAL, one, other, 4 * (then.len() as i32 + 2)));
        words.extend(then);
        words.push(assembler::jal(zero, -4 * words.len() as i32));
    };
    let send = |channel| {
        [&[add(a2, channel, 0), add(a1, a0, 0), add(a0, buffer, 0)], &call(2)[..]].concat()
    };

    words.extend([[add(a0, buffer, 0), add(a1, zero, SLOT_BYTES as i32)], call(1)].concat());
    if_equal(&mut words, [a0, zero], &call(0));
    words.extend(constant(number, CONTROL_CHANNEL));
    if_equal(&mut words, [a1, number], &send(a1));
    words.push(add(number, zero, ROUTE_CHANNEL as i32));
    let [base_high, base_low] = constant(number, SLOTS);
    let take_route = [
        load(WORD, route, buffer, 0),
        load(load_byte, slot, buffer, 4),
        immediate(function::SLL, slot, slot, SLOT_BYTES.ilog2() as i32),
        base_high,
        base_low,
        sum(slot, slot, number),
        load(load_byte, mixing, buffer, 5),
    ];
    if_equal(&mut words, [a1, number], &take_route);
    words.extend([add(at, buffer, 0), add(kept, slot, 0), sum(end, buffer, a0)]);
    words.push(add(number, zero, Mixing::Swap as i32));
    let mix_one_byte = [
        load(load_byte, byte, at, 0),
        load(load_byte, old, kept, 0),
        store(store_byte, byte, kept, 0),
        branch(EQUAL, mixing, zero, 16),
        branch(EQUAL, mixing, number, 8),
        sum(old, old, byte),
        store(store_byte, old, at, 0),
        add(at, at, 1),
        add(kept, kept, 1),
    ];
    words.extend(mix_one_byte);
    words.push(branch(NOT_EQUAL, at, end, -4 * mix_one_byte.len() as i32));
    if_equal(&mut words, [zero, zero], &send(route));
    assembler::elf(CODE, &[Segment { address: CODE, words: &words, executable: true }])
}
