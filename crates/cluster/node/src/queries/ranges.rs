//! Dividing a query's sinks into ranges, in the same way for as long as the query is kept.
//!
//! Several machines may each read some of the ranges, so all must be told the same. Whoever asks first
//! has the division found and saved. It comes from the recording, or if that is gone from the answer.

use contrail_answers::Answer;
use contrail_api::{ApiError, ErrorCode};
use contrail_engine::QueryId;
use contrail_query::Range;

use super::Queries;
use super::query_store::QuerySnapshot;
use super::record::Job;
use super::sinks::Division;
use super::work::explain;
use crate::access::RecordingRight;
use crate::http::recordings::refusal;
use crate::stored::unavailable;

impl Queries {
    pub(crate) async fn division(
        &self,
        id: QueryId,
        right: RecordingRight,
    ) -> Result<Division, ApiError> {
        let mut snapshot = self.snapshot(id).await?;
        let has_length = right.is_held() && self.find_length(&mut snapshot.record).await?;
        let (record, state) = (&snapshot.record, &snapshot.record.state);
        let Job::Query(question) = record.job_to_compute() else { return Ok(Division(None)) };
        let has_recording = async || {
            Ok::<_, ApiError>(has_length && self.recording_exists(question.recording).await?)
        };
        if state.is_on_demand() && !has_length {
            return Err(lost("is computed as it is read"));
        }
        if let Some(saved) = self.query_store.division(id).await? {
            return Ok(saved);
        }
        let is_first_run = !state.has_ended() || state.is_repairing() && snapshot.index.is_empty();
        if !right.is_held() && !is_first_run {
            let division = self.division_of_answer(snapshot).await?;
            return self.query_store.save_division(id, division).await;
        }
        let division = match question.sinks(&self.parts.engine.for_user(&record.user)).await {
            Ok(sinks) => sinks.division(),
            Err(failure) if has_recording().await? => return Err(explain(failure)),
            // The query may have ended since it was read.
            Err(_) => self.division_of_answer(self.snapshot(id).await?).await?,
        };
        self.query_store.save_division(id, division).await
    }

    async fn division_of_answer(&self, snapshot: QuerySnapshot) -> Result<Division, ApiError> {
        let QuerySnapshot { id, record, index, .. } = snapshot;
        let Some(result) = record.state.result() else {
            return Err(refusal(contrail_catalog::Error::UnknownRecording(record.recording())));
        };
        result?;
        let sinks =
            async { Answer::open(self.part_store(id), &index)?.first_and_last_sinks().await };
        match sinks.await {
            Ok(_) if !record.job.as_query().has_rows_by_output() => Ok(Division(None)),
            Ok(sinks) => Ok(Division(sinks.map(|(first, last)| Range { first, last }))),
            Err(contrail_answers::Error::Lost(_)) => Err(lost("is not in the store")),
            Err(error) => Err(unavailable(error)),
        }
    }
}

pub(super) fn lost(how: &str) -> ApiError {
    let reason = format!("the answer {how}, and its recording has been deleted, or has expired");
    ApiError::new(ErrorCode::AnswerLost, reason)
}
