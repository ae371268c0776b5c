//! Frontiers that a node holds, fetches and serves.
//!
//! The consumer pulls, one piece at a time, so a slow link is never flooded and a new consumer
//! needs no introduction. A producer keeps what crosses to another node, within a budget, in case
//! that node is lost.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    NodeId,
    message::{Body, FrontierName, Piece, Resume},
    peer::Context,
    task::Parcel,
    units::Tick,
};

/// One query's frontiers on this node.
#[derive(Debug, Default)]
pub(super) struct Exchange {
    pub(super) parcels: BTreeMap<FrontierName, Parcel>,
    downloads: BTreeMap<FrontierName, Download>,
    /// When a piece of each was last sent.
    served: BTreeMap<FrontierName, Tick>,
}

/// What other nodes have lately asked for, and not been sent.
#[derive(Debug, Default)]
pub(super) struct Requests(BTreeMap<(FrontierName, NodeId), (Option<Resume>, Tick)>);

#[derive(Debug)]
struct Download {
    from: NodeId,
    digest: Option<[u8; 32]>,
    bytes: Vec<u8>,
    hasher: blake3::Hasher,
    asked_at: Tick,
    heard_at: Tick,
}

/// In ticks: when to ask again, when to forget being asked, and when to give up on a neighbour.
/// The last is longer than a coordinator's patience, so that it only catches a neighbour that the
/// coordinator can still hear.
pub(super) const REPEAT_AFTER: u64 = 4;
const REQUEST_LIFETIME: u64 = 30;
pub(super) const UNREACHABLE_AFTER: u64 = 25;

impl Exchange {
    /// Makes the downloads exactly those in `wanted`, and asks again where an answer is overdue.
    pub(super) fn fetch(&mut self, wanted: &BTreeMap<FrontierName, NodeId>, context: &mut Context) {
        self.downloads.retain(|name, download| wanted.get(name) == Some(&download.from));
        for (&name, &from) in wanted {
            let is_new = !self.downloads.contains_key(&name);
            let download = self.downloads.entry(name).or_insert_with(|| Download {
                from,
                digest: None,
                bytes: Vec::new(),
                hasher: blake3::Hasher::new(),
                asked_at: context.now,
                heard_at: context.now,
            });
            if is_new || context.now.since(download.asked_at) >= REPEAT_AFTER {
                download.ask(name, context);
            }
        }
    }

    /// Returns whether that completed a frontier.
    pub(super) fn hear(
        &mut self,
        from: NodeId,
        name: FrontierName,
        piece: Option<Piece>,
        context: &mut Context,
    ) -> bool {
        let Some(download) = self.downloads.get_mut(&name).filter(|one| one.from == from) else {
            return false;
        };
        download.heard_at = context.now;
        let Some(Piece { at, len, bytes }) = piece else { return false };
        if at.offset == 0 && download.digest != Some(at.digest) {
            download.restart(Some(at.digest));
        }
        if download.resume() != Some(at) {
            return false;
        }
        download.bytes.extend_from_slice(&bytes);
        download.hasher.update(&bytes);
        if (download.bytes.len() as u64) < len {
            download.ask(name, context);
            return false;
        }
        if download.hasher.finalize() != at.digest {
            download.restart(None);
            return false;
        }
        let bytes = self.downloads.remove(&name).expect("just found").bytes.into();
        self.parcels.insert(name, Parcel::Packed { bytes, digest: at.digest });
        true
    }

    /// Answers the requests for a frontier, if it is here and packed.
    pub(super) fn serve(
        &mut self,
        name: FrontierName,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let Some(&Parcel::Packed { ref bytes, digest }) = self.parcels.get(&name) else { return };
        for ((_, to), (resume, _)) in requests.0.extract_if(Requests::of(name), |_, _| true) {
            let len = bytes.len() as u64;
            let resume = resume.filter(|resume| resume.digest == digest && resume.offset < len);
            let at = resume.unwrap_or(Resume { digest, offset: 0 });
            let end = len.min(at.offset + u64::from(context.limits.piece_bytes));
            let piece = Piece { at, len, bytes: bytes.slice(at.offset as usize..end as usize) };
            context.send(to, Body::Piece { name, piece });
            self.served.insert(name, context.now);
        }
    }

    /// The frontiers that nobody is downloading any more, and that do not fit in `bytes`.
    pub(super) fn surplus(&self, mut bytes: u64, now: Tick) -> impl Iterator<Item = FrontierName> {
        let idle = self.served.iter().filter(move |(_, at)| now.since(**at) >= REQUEST_LIFETIME);
        idle.map(|(&name, _)| name).filter(move |name| {
            let Some(Parcel::Packed { bytes: own, .. }) = self.parcels.get(name) else {
                return false;
            };
            bytes.checked_sub(own.len() as u64).map(|left| bytes = left).is_none()
        })
    }

    pub(super) fn unreachable(&self, now: Tick) -> Option<NodeId> {
        let is_silent = |download: &&Download| now.since(download.heard_at) >= UNREACHABLE_AFTER;
        self.downloads.values().find(is_silent).map(|download| download.from)
    }
}

impl Download {
    fn resume(&self) -> Option<Resume> {
        self.digest.map(|digest| Resume { digest, offset: self.bytes.len() as u64 })
    }

    fn restart(&mut self, digest: Option<[u8; 32]>) {
        self.digest = digest;
        self.bytes.clear();
        self.hasher.reset();
    }

    fn ask(&mut self, name: FrontierName, context: &mut Context) {
        self.asked_at = context.now;
        context.send(self.from, Body::Want { name, resume: self.resume() });
    }
}

impl Requests {
    pub(super) fn note(
        &mut self,
        name: FrontierName,
        from: NodeId,
        resume: Option<Resume>,
        now: Tick,
    ) {
        self.0.insert((name, from), (resume, now));
    }

    pub(super) fn is_waiting(&self, name: FrontierName, from: NodeId) -> bool {
        self.0.contains_key(&(name, from))
    }

    pub(super) fn names(&self, query: crate::QueryId) -> BTreeSet<FrontierName> {
        self.0.keys().map(|&(name, _)| name).filter(|name| name.query == query).collect()
    }

    pub(super) fn expire(&mut self, now: Tick) {
        self.0.retain(|_, (_, asked_at)| now.since(*asked_at) < REQUEST_LIFETIME);
    }

    fn of(name: FrontierName) -> std::ops::RangeInclusive<(FrontierName, NodeId)> {
        (name, NodeId(0))..=(name, NodeId(u64::MAX))
    }
}
