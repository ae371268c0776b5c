//! Which of the guest's ports each of the recorder's listeners leads to.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

/// A guest is not trusted to stop.
const MOST_PORTS: usize = 1024;
/// A guest that has served for this long since it opened a port is taken to have opened them all.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Ports {
    /// One for each listener.
    routes: Vec<Route>,
    /// One for each socket on which the guest listens.
    listening: Vec<u16>,
    /// Each port on which the guest has ever listened, oldest first.
    known: Vec<u16>,
    settling: Settling,
}

#[derive(Debug)]
struct Route {
    address: SocketAddr,
    named_port: Option<u16>,
    guest_port: Option<u16>,
}

/// Whether the guest may be about to open more ports.
#[derive(Debug, Default)]
enum Settling {
    /// It has not waited for traffic since it opened the last.
    NotBegun,
    Since(Instant),
    #[default]
    Done,
}

impl Ports {
    pub(crate) fn add_listener(&mut self, address: SocketAddr, named_port: Option<u16>) {
        self.routes.push(Route { address, named_port, guest_port: named_port });
    }

    pub(crate) fn listen(&mut self, port: u16) {
        if self.listening.len().max(self.known.len()) == MOST_PORTS {
            return;
        }
        self.listening.push(port);
        if !self.known.contains(&port) {
            self.known.push(port);
            self.settling = Settling::NotBegun;
            self.pair();
        }
    }

    /// A listener that names no port leads to the port of its own number. The others are paired in
    /// order with the ports that are left. Those that share a number share a port, if none is left.
    fn pair(&mut self) {
        for route in &mut self.routes {
            let own = Some(route.address.port()).filter(|port| self.known.contains(port));
            route.guest_port = route.named_port.or(own);
        }
        for &port in &self.known {
            if self.routes.iter().all(|route| route.guest_port != Some(port))
                && let Some(index) = self.next_unpaired()
            {
                self.routes[index].guest_port = Some(port);
            }
        }
        for index in 0..self.routes.len() {
            self.routes[index].guest_port = self.routes[index].guest_port.or(self.shared(index));
        }
    }

    fn next_unpaired(&self) -> Option<usize> {
        let unpaired = (0..self.routes.len()).filter(|&it| self.routes[it].guest_port.is_none());
        unpaired.min_by_key(|&index| self.shared(index).is_some())
    }

    /// Where a listener with the same number leads, as on another interface.
    fn shared(&self, listener: usize) -> Option<u16> {
        let number = self.routes[listener].address.port();
        let is_alike = |it: &&Route| it.address.port() == number && it.named_port.is_none();
        self.routes.iter().filter(is_alike).find_map(|route| route.guest_port)
    }

    /// The guest waits for traffic. A listener that is still left over leads to its only port.
    pub(crate) fn settle(&mut self, now: Instant, warn: fn(&str)) {
        match self.settling {
            Settling::NotBegun => self.settling = Settling::Since(now),
            Settling::Since(began) if now >= began + SETTLING_TIME => {
                self.settling = Settling::Done;
                for route in self.routes.iter_mut().filter(|route| route.guest_port.is_none()) {
                    route.guest_port = Some(self.known[0]).filter(|_| self.known.len() == 1);
                    let (address, port) = (route.address, route.guest_port);
                    let end = port.map_or("no port".into(), |port| format!("port {port}"));
                    warn(&format!("{address} leads to {end} of the guest; add =PORT to choose"));
                }
            }
            Settling::Since(_) | Settling::Done => {}
        }
    }

    /// The routes stay, so that one port's clients never reach another.
    pub(crate) fn unlisten(&mut self, port: u16) {
        if let Some(index) = self.listening.iter().rposition(|&open| open == port) {
            self.listening.remove(index);
        }
    }

    /// `None` while the guest does not listen there.
    pub(crate) fn guest_port(&self, listener: usize) -> Option<u16> {
        self.routes[listener].guest_port.filter(|&port| self.is_listening(port))
    }

    /// Whether the guest has listened there, and does so no longer.
    pub(crate) fn is_closed(&self, listener: usize) -> bool {
        let port = self.routes[listener].guest_port;
        port.is_some_and(|port| self.known.contains(&port) && !self.is_listening(port))
    }

    pub(crate) fn is_listening(&self, port: u16) -> bool {
        self.listening.contains(&port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ports(listeners: &[(u16, Option<u16>)], opened: &[u16]) -> Ports {
        let mut ports = Ports::default();
        for (host, &(number, named_port)) in (1..).zip(listeners) {
            ports.add_listener(([127, 0, 0, host], number).into(), named_port);
        }
        opened.iter().for_each(|&port| ports.listen(port));
        ports
    }

    /// 0 stands for no port.
    fn routes(ports: &Ports) -> Vec<u16> {
        (0..ports.routes.len()).map(|listener| ports.guest_port(listener).unwrap_or(0)).collect()
    }

    #[test]
    fn listeners_are_paired_in_order_with_the_ports_that_have_none() {
        let check = |numbers: &[u16], opened: &[u16], expected: &[u16]| {
            let listeners = Vec::from_iter(numbers.iter().map(|&number| (number, None)));
            assert_eq!(routes(&ports(&listeners, opened)), expected);
        };
        check(&[83, 7000, 7001], &[81, 82, 83], &[83, 81, 82]);
        check(&[7000, 7000], &[80], &[80, 80]);
        check(&[7000, 7000], &[80, 81], &[80, 81]);
        check(&[7000, 7000, 7001, 7001], &[80, 81], &[80, 80, 81, 81]);
    }

    #[test]
    fn a_spare_listener_leads_to_the_only_port_once_the_guest_opens_no_other() {
        let (mut ports, began) = (ports(&[(7000, None), (7001, None)], &[80]), Instant::now());
        ports.settle(began, |_| {});
        ports.settle(began + SETTLING_TIME / 2, |_| {});
        assert_eq!(routes(&ports), [80, 0]);
        ports.settle(began + SETTLING_TIME, |_| {});
        assert_eq!(routes(&ports), [80, 80]);
        ports.listen(81);
        assert_eq!(routes(&ports), [80, 81]);
    }

    #[test]
    fn a_listener_leads_to_the_named_port_or_the_same_one_or_the_next() {
        let listeners = [(443, None), (7000, None), (7001, Some(22))];
        let mut ports = ports(&listeners, &[22, 80, 80, 443, 9000]);
        let routes = |ports: &Ports| [0, 1, 2].map(|listener| ports.guest_port(listener));
        ports.unlisten(80);
        assert_eq!(routes(&ports), [Some(443), Some(80), Some(22)]);
        ports.unlisten(80);
        assert_eq!(routes(&ports), [Some(443), None, Some(22)]);
    }
}
