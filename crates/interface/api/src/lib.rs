//! The public API's JSON types and errors, shared by nodes and clients. See `docs/users/api.md`.

mod audit;
mod cluster;
mod error;
mod explanations;
mod flows;
mod graphs;
mod investigation;
mod known_span;
mod leaks;
mod length_counts;
mod moment;
mod names;
mod number;
mod policy;
mod queries;
mod recordings;
mod reruns;
mod sign_on;
mod spec;
mod time_bounds;
mod tokens;
mod views;
mod watches;

pub use crate::graphs::{Follower, FollowerList, Graph, GraphList, GraphState};
pub use audit::{AuditEntry, AuditFilter, AuditPage, AuditedAction};
pub use cluster::{ClusterView, LoadPage, LoadRequest, LoadedNode, NodeLoad, NodeView};
pub use error::{ApiError, ErrorCode};
pub use explanations::{
    Code, Cut, Explanation, ExplanationRequest, Place, Repeats, Step, StepKind,
};
pub use flows::{
    Across, Direction, Fate, FlowLeg, FlowPart, FlowRequest, FlowSummary, RecordingName,
};
pub use investigation::{
    AnswerEvents, AnswerEventsRequest, BitField, Candidates, Crash, DecisionLine, Decisions,
    DecisionsRequest, EventGroup, Frame, Framing, Grouping, Operand, Order, ReplyRequest,
    RequestOfReply, Suspect, Variable, VariableRequest,
};
pub use known_span::{
    Gaps, KnownSpan, Lifetime, Present, SAVES_POLL_PERIOD, SAVES_WAIT_MAX,
    SAVING_PAUSE_NANOSECONDS_MAX, unix_nanoseconds,
};
pub use leaks::{Leak, LeakKind, LeakPage, LeakQuestion, LeaksRequest, SourcePattern};
pub use length_counts::LengthCounts;
pub use moment::{Moment, MomentError, times_between};
pub use names::{Named, Readable, absent_names, fits_pattern};
pub use number::{Big, parse_count};
pub use policy::{POLICY_FOR_PEOPLE, PolicyNote, not_followed};
pub use queries::{
    AnswerSummary, COMPACT_ROWS, EpochList, EpochProgress, Held, IDEMPOTENCY_KEY, JobKind, JsonRow,
    NOTE_MARK, NewQuery, Note, Progress, QueryFilter, QueryPage, QueryState, QueryStatus,
    RANGES_MAX, RangeList, RangesRequest, ResultsFormat, ResultsRequest, SETS, SinkRange, Warmth,
};
pub use recordings::{
    ChunkOptions, ClaimChange, ClaimChoice, ClaimPrecondition, FreshLength, Heartbeat, Idleness,
    KeepAlive, KeptFrom, ManifestOptions, NewUpload, Newcomer, Readers, Rebuild, RecordingFilter,
    RecordingList, RetentionAdvice, RunFacts, SavedRecording, Upload, UploadOptions,
    with_clock_lead,
};
pub use reruns::{
    Difference, DifferenceCounts, DifferenceKind, Divergence, FileUse, NewFile, Rerun, RerunEnd,
    RerunRequest, TextChange,
};
pub use sign_on::{DeviceAuthorization, SignOnGrant, SignOnOutcome, SignOnProvider};
pub use spec::Spec;
pub use tokens::{
    ACCEPTS_PENDING, IssuedToken, NewToken, RevocationScope, RevokedToken, Token, TokenList,
    TokenParty, is_same_user,
};
pub use views::{
    AnswerPage, AnswerPageRequest, Cell, EventPage, EventSearch, EventSide, Excerpt,
    ExcerptRequest, Lane, ManyEventsPage, ManyEventsSearch, Panel, Passage, Picture,
    PictureRequest, Stretch, Tie, Timeline, TimelineRequest, Window, WindowRequest,
};
pub use watches::{
    Alert, AlertKind, AlertPage, AlertsRequest, NewWatch, Watch, WatchList, WatchState,
};
