//! The first bytes of connections, which tell apart those that their addresses and times do not.

use std::collections::{BTreeMap, HashMap};

use contrail_machine::{Channel, Event};
use contrail_query::{Range, Selector, Term};
use contrail_recording::Side;

use crate::pairing::End;
use crate::{Scope, Site};

/// Of each direction.
const BEGINNING_BYTES: usize = 1024;

/// The first bytes that some connections read and wrote, by service and channel.
pub(crate) struct Beginnings(HashMap<(usize, Channel), [Vec<u8>; 2]>);

impl Beginnings {
    /// In one pass over each side of each service. A pooled connection may be first used at any time.
    pub(crate) fn read<S: Site>(
        site: &S,
        scope: &Scope,
        ends: impl Iterator<Item = End>,
    ) -> Result<Beginnings, S::Error> {
        let (mut terms, mut beginnings) = (BTreeMap::new(), HashMap::<_, [Vec<u8>; 2]>::new());
        for end in ends {
            let channels = Range::only(end.connection.channel.0.into());
            let time = Range { first: end.opened(), last: u64::MAX };
            let term =
                terms.entry(end.service).or_insert(Term { channels, time, ..Term::EVERYTHING });
            term.channels.first = term.channels.first.min(channels.first);
            term.channels.last = term.channels.last.max(channels.last);
            term.time.first = term.time.first.min(time.first);
            beginnings.entry((end.service, end.connection.channel)).or_default();
        }
        for (service, term) in terms {
            let (recording, selector) =
                (scope.open(site, service)?, Selector { terms: vec![term] });
            for (direction, side) in [Side::Inputs, Side::Outputs].into_iter().enumerate() {
                let mut reader = recording.event_bytes(side);
                for event in recording.events(side, &selector) {
                    let Event { number, channel, position, len, .. } = event?;
                    if number.0 >= scope.services[service].event_limit(side) {
                        break;
                    }
                    if let Some(both) = beginnings.get_mut(&(service, channel))
                        && let room @ 1.. = BEGINNING_BYTES - both[direction].len()
                    {
                        both[direction].extend(reader.read(position, len.min(room as u32))?);
                    }
                }
            }
        }
        Ok(Beginnings(beginnings))
    }

    /// Whether each began to read what the other wrote.
    pub(crate) fn agree(&self, one: End, other: End) -> bool {
        [(one, other), (other, one)].into_iter().all(|(reader, writer)| {
            let (read, written) = (self.of(reader, Side::Inputs), self.of(writer, Side::Outputs));
            read.starts_with(written) || written.starts_with(read)
        })
    }

    pub(crate) fn agreeing(&self, end: End, mut others: Vec<End>) -> Vec<End> {
        others.retain(|&other| self.agree(end, other));
        others
    }

    fn of(&self, end: End, side: Side) -> &[u8] {
        let both = self.0.get(&(end.service, end.connection.channel));
        both.map_or(&[], |both| &both[usize::from(side == Side::Outputs)])
    }
}
