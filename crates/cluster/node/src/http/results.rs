//! The route that streams an answer, in any of its formats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use contrail_answers::{Compact, Json};
use contrail_api::{
    ApiError, Big, COMPACT_ROWS, ErrorCode, JsonRow, NOTE_MARK, Note, QueryStatus, ResultsFormat,
    ResultsRequest, SETS, SinkRange,
};
use contrail_engine::QueryId;
use contrail_peers::Piece;
use contrail_query::sets::{Canonical, Cursor, Notation, Speller};
use futures::stream;
use utoipa_axum::routes;

use super::admission::Allowance;
use super::extract::{Caller, Parameters, Path};
use super::outdated_clients::{self, ClientKind};
use super::queries::parse_id;
use super::{Shared, SharedRoutes};
use crate::quota::SetMemory;
use crate::rollbacks::EtcdCheck;
use crate::service::{PieceSource, Pieces, Service};
use crate::stored::unavailable;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(450);
/// A stream's memory covers a few pieces of this size.
const PIECE_BYTES: usize = 256 << 10;
/// Of a set that further rows have. Spelling is several times slower than copying.
const KEPT_TEXT_BYTES: usize = 4 << 20;

/// One response's body.
struct Frames<N> {
    results: Pieces,
    /// `None` if the blocks go out as they are.
    speller: Option<Speller<N>>,
    memory: SetMemory,
    note_mark: Option<u8>,
    progress_sent_at: Option<Instant>,
}

/// An answer's rows up to a last sink. Its `end` still says that the whole query is done.
struct Bounded {
    service: Arc<dyn Service>,
    id: QueryId,
    /// `None` once the last sink has been passed.
    rows: Option<Pieces>,
    cursor: Cursor,
}

pub(super) fn routes() -> SharedRoutes {
    SharedRoutes::new().routes(routes!(query_results))
}

/// Streams the rows as they become final, and then an `end` or `error` note.
#[utoipa::path(get, path = "/v1/queries/{id}/results", tag = "queries",
    params(("id" = String, Path), ResultsRequest),
    responses((status = OK, description = "Rows and notes. As JSON, each line is a `JsonRow` or a `Note`.",
        content((JsonRow = "application/x-ndjson"), (String = "text/plain"),
            (String = "text/vnd.contrail.compact"), (String = "application/vnd.contrail.sets"))),
        (status = "default", body = ApiError)))]
async fn query_results(
    State(service): Shared,
    Caller(token): Caller,
    allowance: Allowance,
    Path(id): Path<String>,
    (client, headers): (ClientKind, HeaderMap),
    Parameters(ResultsRequest { after, through, format }): Parameters<ResultsRequest>,
) -> Result<Response, ApiError> {
    let stream_memory = service.quotas().open_stream(&token.user)?;
    let memory = service.quotas().large_sets_for(&token.user);
    let (id, range) = (parse_id(&id)?, SinkRange { after, through });
    super::flows::refuse_a_flow(&*service, id).await?;
    if client.may_overlook_clipping(format)
        && let Some(kept_from) = service.status(id).await?.kept_from
    {
        return Err(outdated_clients::refusal(&format!("that an answer is clipped ({kept_from})")));
    }
    let mut results =
        service.results(&token, allowance.recording, id, range, stream_memory).await?;
    if let Some(Big(last)) = through {
        let cursor = Cursor::between(None, Some(last));
        results = Box::new(Bounded { service, id, rows: Some(results), cursor });
    }
    let accepted = headers.get(header::ACCEPT).and_then(|types| types.to_str().ok());
    let accepts_compact =
        accepted.is_some_and(|types| types.split(',').any(|one| one.trim() == COMPACT_ROWS));
    let (content_type, body) = match format {
        ResultsFormat::Ndjson => {
            let frames = Frames::<Json> { note_mark: None, ..Frames::new(results, memory) };
            ("application/x-ndjson", frames.into_body())
        }
        ResultsFormat::Canonical if accepts_compact => {
            (COMPACT_ROWS, Frames::<Compact>::new(results, memory).into_body())
        }
        ResultsFormat::Canonical => {
            ("text/plain; charset=utf-8", Frames::<Canonical>::new(results, memory).into_body())
        }
        ResultsFormat::Sets => (
            SETS,
            Frames::<Canonical> { speller: None, ..Frames::new(results, memory) }.into_body(),
        ),
    };
    let headers = [(header::CONTENT_TYPE, content_type), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, body).into_response())
}

/// An etcd that is being rebuilt lacks queries, so a query is unknown only if a sound etcd says so too.
async fn status_in_sound_etcd(service: &dyn Service, id: QueryId) -> Result<QueryStatus, ApiError> {
    match service.status(id).await {
        Err(error) if error.code == ErrorCode::UnknownQuery => {
            service.check_etcd(EtcdCheck::Fresh).await?;
            service.status(id).await
        }
        outcome => outcome,
    }
}

#[async_trait::async_trait]
impl PieceSource for Bounded {
    async fn next(&mut self) -> Piece {
        while let Some(pieces) = &mut self.rows {
            let block = match pieces.next().await {
                Piece::Rows(block) => self.cursor.feed(block),
                other => return other,
            };
            self.rows.take_if(|_| self.cursor.is_past_end());
            match block {
                Ok(Some(block)) => return Piece::Rows(block),
                Ok(None) => {}
                Err(error) => return Piece::Note(Note::Error(unavailable(error))),
            }
        }
        Piece::Note(match status_in_sound_etcd(&*self.service, self.id).await {
            Ok(QueryStatus { answer: Some(summary), .. }) => Note::End(summary),
            Ok(QueryStatus { error: Some(error), .. }) | Err(error) => Note::Error(error),
            Ok(running) => {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                Note::Progress(running.progress.unwrap_or_default())
            }
        })
    }
}

impl<N: Notation + Send + 'static> Frames<N> {
    fn new(results: Pieces, memory: SetMemory) -> Frames<N> {
        let speller = Some(Speller::new(KEPT_TEXT_BYTES));
        Frames { results, speller, memory, note_mark: Some(NOTE_MARK), progress_sent_at: None }
    }

    fn into_body(self) -> Body {
        Body::from_stream(stream::try_unfold(Some(self), async |frames| {
            let Some(mut frames) = frames else { return Ok::<_, ApiError>(None) };
            let (bytes, is_last) = frames.next().await?;
            Ok(Some((bytes, (!is_last).then_some(frames))))
        }))
    }

    /// Some bytes, and whether they are the last.
    async fn next(&mut self) -> Result<(Bytes, bool), ApiError> {
        loop {
            if let Some(speller) = &mut self.speller {
                let mut text = Vec::new();
                speller.spell(&mut text, PIECE_BYTES);
                if !text.is_empty() {
                    return Ok((text.into(), false));
                }
            }
            let note = match (self.results.next().await, &mut self.speller) {
                (Piece::Rows(block), None) => return Ok((block.bytes().clone(), false)),
                (Piece::Rows(block), Some(speller)) => {
                    let pushed = speller.push(&block).map_err(unavailable);
                    match pushed.and(self.memory.cover(speller.memory_bytes()).await) {
                        Ok(()) => continue,
                        Err(error) => Note::Error(error),
                    }
                }
                (Piece::AllRows(summary), None) => Note::End(summary),
                (Piece::AllRows(_), Some(_)) => continue,
                (Piece::Note(note), _) => note,
            };
            if let Some(frame) = self.frame_of(note)? {
                return Ok(frame);
            }
        }
    }

    /// An error within a row breaks the response, since ending the line would make the row look whole.
    /// The client hears of the error when it asks again.
    fn frame_of(&mut self, note: Note) -> Result<Option<(Bytes, bool)>, ApiError> {
        let is_within_row = self.speller.as_ref().is_some_and(Speller::is_within_row);
        let is_due = self.progress_sent_at.is_none_or(|at| at.elapsed() >= PROGRESS_INTERVAL);
        match note {
            Note::Progress(_) if is_within_row || !is_due => return Ok(None),
            Note::Progress(_) => self.progress_sent_at = Some(Instant::now()),
            Note::Error(error) if is_within_row => return Err(error),
            Note::End(_) if is_within_row => {
                return Err(unavailable("the answer ends within a row"));
            }
            Note::Error(_) | Note::End(_) => {}
        }
        let mut text = Vec::from_iter(self.note_mark);
        serde_json::to_writer(&mut text, &note).expect("a note is JSON");
        text.push(b'\n');
        Ok(Some((text.into(), !matches!(note, Note::Progress(_)))))
    }
}

#[cfg(test)]
mod tests {
    use contrail_api::{AnswerSummary, ErrorCode, Progress};
    use contrail_query::Range;
    use contrail_query::sets::{self, Block, Writer};
    use contrail_settings::Limits;

    use super::*;
    use crate::memory::MemoryPlan;
    use crate::quota::Quotas;

    #[async_trait::async_trait]
    impl PieceSource for std::vec::IntoIter<Piece> {
        async fn next(&mut self) -> Piece {
            Iterator::next(self).unwrap()
        }
    }

    fn frames_of(pieces: Vec<Piece>) -> Frames<Canonical> {
        let quotas = Quotas::new(&MemoryPlan::of(4 << 30), &Limits::default());
        Frames::new(Box::new(pieces.into_iter()), quotas.large_sets_for("ann"))
    }

    #[tokio::test]
    async fn no_note_follows_a_part_of_a_row() {
        let limits = sets::Limits { block_runs: 1, ..sets::Limits::default() };
        let mut writer = Writer::with_limits(Vec::new(), limits);
        writer
            .rows(Range::only(1), &[2, 4, 6].map(Range::only))
            .and_then(|()| writer.flush())
            .unwrap();
        let slices = Block::split_all(std::mem::take(writer.get_mut()).into()).unwrap();
        let error = ApiError::new(ErrorCode::Cancelled, "");
        let mut frames = frames_of(vec![
            Piece::Rows(slices[0].clone()),
            Piece::Note(Note::Progress(Progress::default())),
            Piece::Rows(slices[1].clone()),
            Piece::Note(Note::Error(error.clone())),
        ]);
        assert_eq!(frames.next().await, Ok(("1\t2,".into(), false)));
        assert_eq!(frames.next().await, Ok(("4,".into(), false)));
        assert_eq!(frames.next().await, Err(error));
    }

    #[tokio::test]
    async fn only_a_reader_of_text_waits_for_its_digest() {
        let early = AnswerSummary { rows: Big(0), bytes: Big(0), sha256: None, on_demand: false };
        let end = Note::End(AnswerSummary { sha256: Some("5e".into()), ..early.clone() });
        let frames = || frames_of(vec![Piece::AllRows(early.clone()), Piece::Note(end.clone())]);
        let note =
            |(line, is_last): (Bytes, bool)| (serde_json::from_slice(&line[1..]).unwrap(), is_last);
        assert_eq!(note(frames().next().await.unwrap()), (end.clone(), true));
        let mut of_sets = Frames { speller: None, ..frames() };
        assert_eq!(note(of_sets.next().await.unwrap()), (Note::End(early), true));
    }
}
