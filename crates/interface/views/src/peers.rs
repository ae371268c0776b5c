//! Choosing events by who is at the other end of their connection.

use contrail_machine::Event;
use contrail_query::{Peers, Selector};
use contrail_recording::{ARGUMENTS_CHANNEL, Error, Hit, Legend, Needle, Recording, Side};

/// The channels that connections may have. The standard streams come before them.
const CONNECTIONS: std::ops::Range<u32> = 3..ARGUMENTS_CHANNEL.0;

/// What an event must hold, and whom it must have come from or gone to.
#[derive(Clone, Debug, Default)]
pub struct EventFilter {
    pub needle: Needle,
    pub peers: Option<Peers>,
}

/// Whether an event fits a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    Yes,
    No,
    /// It fits but for its peer, which is not known: the start of its connection has expired, or a
    /// traffic file opened the connection without addresses.
    UnknownPeer,
    /// It fits, but is a piece of the program itself, and the sifting leaves those out.
    ProgramFile,
}

/// None of them has [`Fit::No`].
pub type Hits = Box<dyn Iterator<Item = Result<(Hit, Fit), Error>> + Send>;

/// Whether the event is on a connection with one of the `peers`.
pub(crate) fn fit(
    peers: Peers,
    recording: &Recording,
    legend: &mut Legend,
    side: Side,
    event: &Event,
) -> Result<Fit, Error> {
    let Some(connection) = legend.connection(side, event)? else {
        let has_expired = recording.start().inputs > 0
            && CONNECTIONS.contains(&event.channel.0)
            && !legend.has_no_connections()?;
        let is_unknown = has_expired || legend.opening(side, event)?.is_some();
        return Ok(if is_unknown { Fit::UnknownPeer } else { Fit::No });
    };
    Ok(if peers.contains(connection.peer) { Fit::Yes } else { Fit::No })
}

/// This does not need the connection's opening.
pub(crate) fn is_on_a_connection(legend: &mut Legend, event: &Event) -> Result<bool, Error> {
    Ok(CONNECTIONS.contains(&event.channel.0) && legend.speaks_protocol()?)
}

impl EventFilter {
    pub fn is_empty(&self) -> bool {
        self.needle.is_everywhere() && self.peers.is_none()
    }

    /// The selected events that fit or may fit, in order.
    pub fn find(&self, recording: &Recording, side: Side, selector: &Selector) -> Hits {
        let hits = recording.find(side, selector, &self.needle);
        let (peers, recording, mut legend) =
            (self.peers, recording.clone(), Legend::new(recording));
        let mut if_included = move |hit: Result<Hit, Error>| {
            let hit = hit?;
            let fit = peers
                .map_or(Ok(Fit::Yes), |it| fit(it, &recording, &mut legend, side, &hit.event))?;
            Ok((fit != Fit::No).then_some((hit, fit)))
        };
        Box::new(hits.filter_map(move |hit| if_included(hit).transpose()))
    }
}

#[cfg(test)]
mod tests {
    use contrail_machine::EventNumber;
    use contrail_recording::CONTROL_CHANNEL;

    use super::*;
    use crate::testing::echo;

    #[test]
    fn an_event_has_its_peer_though_its_connection_was_quiet_for_a_million_inputs() {
        let open =
            |channel| (CONTROL_CHANNEL.0, format!("open {channel} 10.1.2.3 1 10.0.0.1 80\n"));
        let load = |count| std::iter::repeat_n((100, ".".to_owned()), count);
        let texts = [open(100)].into_iter().chain(load(40_000)).chain([open(101)]);
        let recording = echo(texts.chain(load(1_200_000)).chain([(101, "late".into())]));
        let last = EventNumber(recording.facts().inputs - 1);
        let listed = crate::excerpt::event(&recording, Side::Inputs, last, 0).unwrap().unwrap();
        assert!(listed.channel_info.is_some());
    }
}
