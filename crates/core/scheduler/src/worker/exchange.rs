//! Frontiers that a node holds, fetches and serves.
//!
//! The consumer pulls, so a slow link is never flooded and a new consumer needs no introduction.
//! One request is good for a number of bytes, and small parts are sent as they become ready until
//! those are used up. A producer keeps what crosses to another node, within a budget, in case that
//! node is lost.

use std::collections::{BTreeMap, BTreeSet};

use contrail_passes::Role;

use super::stream::Stream;
use crate::{
    NodeId,
    crossing::{Output, Parcel, Part},
    message::{Body, FrontierName, PartName, Piece, Resume},
    peer::Context,
    units::Tick,
};

/// One query's frontiers on this node.
#[derive(Debug, Default)]
pub(super) struct Exchange {
    pub(super) streams: BTreeMap<FrontierName, Stream>,
    downloads: BTreeMap<FrontierName, Download>,
    /// When a piece of each was last sent.
    served: BTreeMap<FrontierName, Tick>,
}

/// What other nodes have lately asked for, and not been sent to its end.
#[derive(Debug, Default)]
pub(super) struct Requests(BTreeMap<(FrontierName, NodeId), Request>);

#[derive(Debug)]
struct Request {
    resume: Option<Resume>,
    /// When it was made, or a piece was last sent.
    active_at: Tick,
    /// It still stands when these reach the limit, so that the next parts are made meanwhile.
    bytes_sent: u32,
}

#[derive(Debug)]
struct Download {
    from: NodeId,
    /// The part that `bytes` begin.
    part: Option<PartName>,
    bytes: Vec<u8>,
    hasher: blake3::Hasher,
    /// Or when it last got on, since more may then be on its way.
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
    pub(super) fn is_complete(&self, name: FrontierName) -> bool {
        self.streams.get(&name).is_some_and(Stream::is_complete)
    }

    /// Parts that fit nowhere are dropped, and the frontier is then made again if it is wanted.
    pub(super) fn add(&mut self, name: FrontierName, output: Output, context: &mut Context) {
        let surplus = match self.streams.get_mut(&name) {
            _ if output.parts.is_empty() => None,
            Some(stream) => stream.add(output),
            None if output.first.index == 0 => self.streams.insert(name, Stream::new(output)),
            None => Some(Stream::new(output)),
        };
        if let Some(surplus) = surplus {
            context.discard(surplus);
        }
    }

    pub(super) fn forget(&mut self, name: FrontierName, context: &mut Context) {
        self.downloads.remove(&name);
        context.discard(self.streams.remove(&name));
    }

    /// Forgets a stream that has let go of a part which a reader lacks. Returns whether it did.
    pub(super) fn forget_if_past(
        &mut self,
        name: FrontierName,
        due: Option<PartName>,
        context: &mut Context,
    ) -> bool {
        let is_past = self.streams.get(&name).is_some_and(|stream| stream.next_for(due).is_none());
        if is_past {
            self.forget(name, context);
        }
        is_past
    }

    /// Makes the downloads exactly those in `wanted`, and asks again where an answer is overdue.
    pub(super) fn fetch(&mut self, wanted: &BTreeMap<FrontierName, NodeId>, context: &mut Context) {
        self.downloads.retain(|name, download| wanted.get(name) == Some(&download.from));
        for (&name, &from) in wanted {
            let is_new = !self.downloads.contains_key(&name);
            let download = self.downloads.entry(name).or_insert_with(|| Download {
                from,
                part: None,
                bytes: Vec::new(),
                hasher: blake3::Hasher::new(),
                asked_at: context.now,
                heard_at: context.now,
            });
            if is_new || context.now.since(download.asked_at) >= REPEAT_AFTER {
                download.ask(name, self.streams.get(&name), context);
            }
        }
    }

    /// Returns whether that completed a part.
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
        let Some(Piece { at, role, len, digest, bytes, ends_answer }) = piece else { return false };
        let end = self.streams.get(&name).map(Stream::end);
        let begins_attempt = at.part.index == 0 && end.is_none_or(|end| end.stamp != at.part.stamp);
        if end != Some(at.part) && !begins_attempt {
            return false;
        }
        if at.offset == 0 && download.part != Some(at.part) {
            download.restart(Some(at.part));
        }
        if download.resume() != Some(at) {
            return false;
        }
        download.bytes.extend_from_slice(&bytes);
        download.hasher.update(&bytes);
        download.asked_at = context.now;
        if (download.bytes.len() as u64) < len {
            download.ask(name, None, context);
            return false;
        }
        let is_sound = download.hasher.finalize() == digest;
        let parcel = Parcel::Packed { bytes: std::mem::take(&mut download.bytes).into(), digest };
        download.restart(None);
        if !is_sound {
            return false;
        }
        self.add(name, Output { first: at.part, parts: vec![Part { role, parcel }] }, context);
        if let Some(download) =
            self.downloads.get_mut(&name).filter(|_| ends_answer && role != Role::Last)
        {
            download.ask(name, self.streams.get(&name), context);
        }
        true
    }

    /// Answers the requests for a frontier, where the part that is due is here and packed.
    pub(super) fn serve(
        &mut self,
        name: FrontierName,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let Some(stream) = self.streams.get(&name) else { return };
        let is_fulfilled = |&(_, to): &(FrontierName, NodeId), request: &mut Request| {
            while let Some(piece) = request.next_piece(stream, context.limits.piece_bytes) {
                let ends_part = piece.at.offset + piece.bytes.len() as u64 == piece.len;
                let is_final = ends_part && piece.role == Role::Last;
                context.send(to, Body::Piece { name, piece });
                self.served.insert(name, context.now);
                request.active_at = context.now;
                if is_final {
                    return true;
                }
            }
            false
        };
        requests.0.extract_if(Requests::of(name), is_fulfilled).for_each(drop);
    }

    /// The frontiers that nobody is downloading any more, and that do not fit in `bytes`.
    pub(super) fn surplus(&self, mut bytes: u64, now: Tick) -> impl Iterator<Item = FrontierName> {
        let idle = self.served.iter().filter(move |(_, at)| now.since(**at) >= REQUEST_LIFETIME);
        idle.map(|(&name, _)| name).filter(move |name| {
            let own = self.streams.get(name).map_or(0, Stream::packed_bytes);
            bytes.checked_sub(own).map(|left| bytes = left).is_none()
        })
    }

    pub(super) fn unreachable(&self, now: Tick) -> Option<NodeId> {
        let is_silent = |download: &&Download| now.since(download.heard_at) >= UNREACHABLE_AFTER;
        self.downloads.values().find(is_silent).map(|download| download.from)
    }
}

impl Download {
    fn resume(&self) -> Option<Resume> {
        self.part.map(|part| Resume { part, offset: self.bytes.len() as u64 })
    }

    fn restart(&mut self, part: Option<PartName>) {
        self.part = part;
        self.bytes.clear();
        self.hasher.reset();
    }

    /// Between two parts, it asks for the one that `stream` lacks.
    fn ask(&mut self, name: FrontierName, stream: Option<&Stream>, context: &mut Context) {
        self.asked_at = context.now;
        let next = stream.map(|stream| Resume { part: stream.end(), offset: 0 });
        context.send(self.from, Body::Want { name, resume: self.resume().or(next) });
    }
}

impl Request {
    /// Counts it as sent.
    fn next_piece(&mut self, stream: &Stream, most_bytes: u32) -> Option<Piece> {
        let room = most_bytes.checked_sub(self.bytes_sent).filter(|&room| room > 0)?;
        let part = stream.next_for(self.resume.map(|resume| resume.part))?;
        let &Part { role, parcel: Parcel::Packed { ref bytes, digest } } = stream.get(part)? else {
            return None;
        };
        let len = bytes.len() as u64;
        let resume = self.resume.filter(|resume| resume.part == part && resume.offset < len);
        let at = resume.unwrap_or(Resume { part, offset: 0 });
        let bytes = bytes.slice(at.offset as usize..len.min(at.offset + u64::from(room)) as usize);
        self.bytes_sent += bytes.len() as u32;
        // A piece that does not end its part has used up the room, so the next request says where.
        self.resume = Some(Resume { part: part.after(1), offset: 0 });
        Some(Piece { at, role, len, digest, bytes, ends_answer: self.bytes_sent == most_bytes })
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
        self.0.insert((name, from), Request { resume, active_at: now, bytes_sent: 0 });
    }

    pub(super) fn is_waiting(&self, name: FrontierName, from: NodeId) -> bool {
        self.0.get(&(name, from)).is_some_and(|request| request.bytes_sent == 0)
    }

    pub(super) fn names(&self, query: crate::QueryId) -> BTreeSet<FrontierName> {
        self.0.keys().map(|&(name, _)| name).filter(|name| name.query == query).collect()
    }

    pub(super) fn expire(&mut self, now: Tick) {
        self.0.retain(|_, request| now.since(request.active_at) < REQUEST_LIFETIME);
    }

    fn of(name: FrontierName) -> std::ops::RangeInclusive<(FrontierName, NodeId)> {
        (name, NodeId(0))..=(name, NodeId(u64::MAX))
    }
}
