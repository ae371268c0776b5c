//! Computing an answer again, or on demand, once the fresh length that it is about has been dropped.
//!
//! A query keeps its length's [counts](LengthCounts). With them any later length that has the same start
//! gives the same answer, so no answer needs to keep a length alive.

use std::collections::HashMap;

use contrail_api::{ApiError, LengthCounts};
use contrail_catalog::UploadId;
use contrail_recording::RecordingId;

use super::Queries;
use super::across::SavedAcross;
use super::record::Record;
use crate::stored::unavailable;

impl Queries {
    /// Sets the record's `stand_in` if it needs one. False if nothing is left to compute its answer on.
    pub(super) async fn find_length(&self, record: &mut Record) -> Result<bool, ApiError> {
        record.stand_in = None;
        if self.recording_exists(record.recording()).await? {
            return Ok(true);
        }
        let Some(counts) = record.counts else { return Ok(false) };
        for &claim in record.granted_by.iter().chain(&record.claims) {
            record.stand_in = self.later_length(claim, counts).await?;
            if record.stand_in.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The later lengths that stand in for those of a flow that have been dropped.
    pub(super) async fn stand_ins_for(
        &self,
        across: &SavedAcross,
    ) -> Result<HashMap<RecordingId, RecordingId>, ApiError> {
        let mut stand_ins = HashMap::new();
        for (id, &claim) in across.scope.recordings().zip(&across.claims) {
            if let Some(counts) = across.scope.service(id).and_then(|service| service.counts)
                && !self.recording_exists(id).await?
                && let Some(later) = self.later_length(claim, counts).await?
            {
                stand_ins.insert(id, later);
            }
        }
        Ok(stand_ins)
    }

    async fn later_length(
        &self,
        claim: UploadId,
        LengthCounts { start, instructions, .. }: LengthCounts,
    ) -> Result<Option<RecordingId>, ApiError> {
        self.parts.catalog.later_length(claim, start, instructions).await.map_err(unavailable)
    }
}
