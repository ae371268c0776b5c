//! Lets an epoch be sealed on another thread than its logger's.

use std::{
    fmt,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use contrail_machine::Span;

use super::{Graph, Sealer};
use crate::{Events, Hub, HubGuess, Stretch, Summary, hub};

type Space = Box<(Graph, Sealer)>;

/// An epoch that has ended, and needs nothing more of its logger.
pub struct Unsealed {
    span: Span,
    events: [Events; 2],
    /// The words that it has begun with as its hub.
    hub_entries: Vec<Stretch>,
    space: Space,
    home: SpareSpace,
}

/// Where a logger's working space returns once an epoch is sealed.
#[derive(Clone, Default)]
pub(crate) struct SpareSpace(Arc<Mutex<Option<Space>>>);

impl Unsealed {
    pub fn span(&self) -> Span {
        self.span
    }

    /// What [`Summary::written`] will be.
    pub fn written(&self) -> &[Stretch] {
        &self.space.0.changes.written
    }

    pub fn seal(self) -> Summary {
        self.seal_with(Vec::new())
    }

    pub(crate) fn seal_with_backward_hub(mut self) -> Summary {
        let exits = hub::assume_backward(&mut self.space.0, self.span);
        self.seal_with(exits)
    }

    pub(crate) fn guess_hub(&self) -> HubGuess {
        let words = hub::next_words(&self.space.0, self.span, &self.hub_entries);
        HubGuess { words, unions: self.space.0.unions.parents.len() as u64 }
    }

    pub(crate) fn discard(self) {
        *self.home.lock() = Some(self.space);
    }

    fn seal_with(mut self, hub_exits: Vec<Stretch>) -> Summary {
        let (graph, sealer) = &mut *self.space;
        let summary = sealer.seal(self.span, graph, self.events);
        *self.home.lock() = Some(self.space);
        Summary {
            hub: Hub { entries: self.hub_entries.into(), exits: hub_exits.into() },
            ..summary
        }
    }
}

impl SpareSpace {
    /// It takes fresh memory if the last epoch is still being sealed.
    pub(crate) fn fill(
        &self,
        span: Span,
        events: [Events; 2],
        hub_entries: Vec<Stretch>,
        lower: impl FnOnce(&mut Graph),
    ) -> Unsealed {
        let spare = self.lock().take();
        let mut space = spare.unwrap_or_else(|| Box::new((Graph::new(), Sealer::new())));
        lower(&mut space.0);
        Unsealed { span, events, hub_entries, space, home: self.clone() }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Space>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl fmt::Debug for Unsealed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Unsealed({})", self.span)
    }
}
