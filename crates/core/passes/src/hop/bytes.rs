//! What one stage leaves for another, as bytes.

use bytemuck::{Pod, cast_slice, pod_collect_to_vec};

use super::{Arrivals, Headway, Hop, Pass, Pruning, Uses};
use crate::{Frontier, Helpers, marks::Vertices, stages::Error, varint};

impl Frontier {
    pub(crate) fn to_bytes(&self, helpers: &dyn Helpers) -> Vec<u8> {
        if self.is_empty() { Vec::new() } else { self.pack(helpers) }
    }

    pub(crate) fn from_bytes(bytes: &[u8], helpers: &dyn Helpers) -> Result<Frontier, Error> {
        match bytes {
            [] => Ok(Frontier::default()),
            _ => Frontier::unpack(bytes, helpers).map_err(|_| Error::Malformed),
        }
    }
}

impl Headway {
    pub(crate) fn pack(&self, helpers: &dyn Helpers) -> Vec<u8> {
        varint::join([&self.made.to_bytes(helpers), cast_slice(&self.uses.to_sinks.0)])
    }

    pub(crate) fn unpack(
        bytes: &[u8],
        pass: Pass,
        helpers: &dyn Helpers,
    ) -> Result<Headway, Error> {
        let [made, to_sinks] = varint::split(bytes).ok_or(Error::Malformed)?;
        let made = Frontier::from_bytes(made, helpers)?;
        let here = Vec::from_iter((pass == Pass::Prune && !made.is_empty()).then(|| made.clone()));
        let uses = Uses { to_sinks: Vertices(items(to_sinks)?), here, later: Vec::new() };
        Ok(Headway { made, uses, ..Headway::default() })
    }
}

impl Hop<'_> {
    pub(crate) fn pack_arrivals(&self, arrivals: &Arrivals) -> Vec<u8> {
        if let Some(leg) = arrivals.leg {
            return varint::join([&[], &[], &postcard::to_stdvec(&leg).expect("it is in memory")]);
        }
        let Uses { here, later, .. } = &arrivals.uses;
        let [here, later] = [here, later].map(|all| Frontier::union(all.clone(), self.helpers));
        let [arrived, last_uses] = [arrivals.united(self.helpers), self.not_in(&here, &later)];
        varint::join([&arrived.to_bytes(self.helpers), &last_uses.to_bytes(self.helpers), &[]])
    }
}

impl Arrivals {
    pub(crate) fn unpack(bytes: &[u8], helpers: &dyn Helpers) -> Result<Arrivals, Error> {
        let [arrived, last_uses, leg] = varint::split(bytes).ok_or(Error::Malformed)?;
        let leg = (!leg.is_empty()).then(|| postcard::from_bytes(leg)).transpose();
        Ok(Arrivals {
            frontiers: vec![Frontier::from_bytes(arrived, helpers)?],
            uses: Uses { here: vec![Frontier::from_bytes(last_uses, helpers)?], ..Uses::default() },
            leg: leg.map_err(|_| Error::Malformed)?,
            ..Arrivals::default()
        })
    }

    pub(crate) fn with_uses_of(mut self, launched: Headway) -> Arrivals {
        self.uses.to_sinks = launched.uses.to_sinks;
        self
    }
}

impl Pruning {
    pub(crate) fn pack(&self) -> Vec<u8> {
        let Pruning { to_sinks, to_exits, exits, last_uses } = self;
        varint::join([
            cast_slice(&to_sinks.0),
            cast_slice(&to_exits.0),
            cast_slice(exits),
            cast_slice(last_uses),
        ])
    }

    pub(crate) fn unpack(bytes: &[u8]) -> Result<Pruning, Error> {
        let [to_sinks, to_exits, exits, last_uses] =
            varint::split(bytes).ok_or(Error::Malformed)?;
        Ok(Pruning {
            to_sinks: Vertices(items(to_sinks)?),
            to_exits: Vertices(items(to_exits)?),
            exits: items(exits)?,
            last_uses: items(last_uses)?,
        })
    }
}

fn items<T: Pod>(bytes: &[u8]) -> Result<Vec<T>, Error> {
    let are_whole = bytes.len().is_multiple_of(size_of::<T>());
    are_whole.then(|| pod_collect_to_vec(bytes)).ok_or(Error::Malformed)
}
