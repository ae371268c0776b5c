//! Explaining a flow with the cluster's help. An explanation is not saved, and has no owner.

use contrail_api::{ApiError, Explanation, ExplanationRequest};
use contrail_explain::Helper;
use contrail_peers::{Dialer, Member};
use contrail_recording::Recording;
use rand::seq::SliceRandom;

use super::Queries;
use crate::stored::unavailable;

#[derive(Debug)]
struct Neighbour {
    dialer: Dialer,
    member: Member,
}

impl Queries {
    pub(crate) async fn explain(
        &self,
        recording: &Recording,
        request: ExplanationRequest,
    ) -> Result<Explanation, ApiError> {
        if !self.find_workers(recording.id(), request.policy).await? {
            return Err(unavailable("too few nodes run this node's edition; ask another"));
        }
        let helpers = self.helpers();
        Ok(self.parts.explainer.explain(recording, request, &helpers, &|_| ()).await?)
    }

    /// As many cores as a query may have, chosen at random so that explanations spread out.
    fn helpers(&self) -> Vec<Box<dyn Helper>> {
        let roster = &self.parts.roster;
        let mut members: Vec<Member> =
            roster.with_known(|known| known.into_iter().cloned().collect());
        members.retain(|member| member.peer.id != roster.me().peer.id);
        members.shuffle(&mut rand::rng());
        let mut cores = roster.me().view.cores;
        let fits = |member: &Member| {
            cores = cores.saturating_add(member.view.cores);
            cores <= self.parts.limits.cores_per_query
        };
        let helper =
            |member| Box::new(Neighbour { dialer: self.parts.dialer.clone(), member }) as _;
        members.into_iter().take_while(fits).map(helper).collect()
    }
}

#[async_trait::async_trait]
impl Helper for Neighbour {
    fn cores(&self) -> u32 {
        self.member.view.cores
    }

    async fn ask(&self, errand: Vec<u8>) -> Option<Vec<u8>> {
        self.dialer.trace(&self.member.peer, errand.into()).await.ok().map(Vec::from)
    }
}
