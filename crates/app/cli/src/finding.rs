//! Finds the events that fit a search, by the filters of words where those can help.
//!
//! A folder has its filters beside it. A cluster's are read by its nodes, which then name the events.

use std::path::PathBuf;

use contrail_api::{Big, EventSearch, EventSide};
use contrail_client::Client;
use contrail_engine::Trust;
use contrail_query::{Range, Selector, Term};
use contrail_recording::{Hit, Recording, Side};
use contrail_views::{EventFilter, Fit};

/// Where a recording is kept.
pub(crate) enum Home {
    Folder(PathBuf),
    Cluster(Client),
}

pub(crate) type Hits = Box<dyn Iterator<Item = anyhow::Result<(Hit, Fit)>>>;

impl Home {
    /// In order. `request` must ask a node for what `wanted` does.
    pub(crate) fn find(
        &self,
        recording: &Recording,
        side: Side,
        term: Term,
        wanted: &EventFilter,
        request: &EventSearch,
    ) -> Hits {
        let (recording, mut wanted) = (recording.clone(), wanted.clone());
        let mut terms: Box<dyn Iterator<Item = _>> = Box::new(std::iter::once(Ok(vec![term])));
        match (self, wanted.needle.can_use_filters()) {
            (Home::Folder(folder), true) => {
                let store = contrail_engine::graph_folder(folder, recording.id());
                wanted.needle.use_filters(store.map(|store| Trust::ThisUser.word_filters(store)));
            }
            // A node cannot be asked for some numbers of events.
            (Home::Cluster(client), true) if term.events == Range::ALL => {
                terms = Box::new(pages(client.clone(), &recording, side, term, request.clone()));
            }
            _ => {}
        }
        Box::new(terms.flat_map(move |terms| -> Hits {
            match terms {
                Ok(terms) => {
                    Box::new(wanted.find(&recording, side, &Selector { terms }).map(|hit| Ok(hit?)))
                }
                Err(error) => Box::new(std::iter::once(Err(error))),
            }
        }))
    }
}

/// For each page of a node's search, a term for each of its events. It blocks.
fn pages(
    client: Client,
    recording: &Recording,
    side: Side,
    term: Term,
    request: EventSearch,
) -> impl Iterator<Item = anyhow::Result<Vec<Term>>> + use<> {
    let (id, mut next) = (recording.id(), Some(request_within(&[side], term, request)));
    let page_of = move |request: EventSearch| {
        let client = client.clone();
        let page = tokio::spawn(async move { client.search_events(id, &request).await });
        anyhow::Ok(futures::executor::block_on(page)??)
    };
    std::iter::from_fn(move || {
        let request = next.take()?;
        Some(page_of(request.clone()).map(|page| {
            next = page.next.map(|start| EventSearch { start: Some(start), ..request });
            let only = |Big(number)| Term { events: Range::only(number), ..term };
            page.events.iter().map(|event| only(event.number)).collect()
        }))
    })
}

/// Asks a node for the times and the channels of `term`.
pub(crate) fn request_within(sides: &[Side], term: Term, request: EventSearch) -> EventSearch {
    let channel = |number: u64| u32::try_from(number).unwrap_or(u32::MAX);
    EventSearch {
        side: match sides {
            [Side::Inputs] => Some(EventSide::Input),
            [Side::Outputs] => Some(EventSide::Output),
            _ => None,
        },
        from: (term.time.first > 0).then(|| term.time.first.into()),
        to: (term.time.last < u64::MAX).then(|| term.time.last.into()),
        first_channel: Some(channel(term.channels.first)),
        last_channel: Some(channel(term.channels.last)),
        ..request
    }
}
