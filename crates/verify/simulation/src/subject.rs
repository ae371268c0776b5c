//! What the cluster is asked about, and the oracle's answers.

use std::rc::Rc;

use contrail_machine::{Event, InstructionCount, Span};
use contrail_plans::{Extent, Job, Method, STRANDS_MAX, Scouting};
use contrail_query::{Policy, Query, Range, Row, Selector, Term, canonical_text};
use contrail_scheduler::{Layout, Series};
use contrail_scout::Tuning;
use contrail_testkit::{Guest, History, random_query, scatter_elf};
use rand::{Rng, rngs::StdRng};

use crate::storm::pick;

/// A random guest, standing in for a recording.
#[derive(Debug)]
pub struct Subject {
    pub(crate) recording: [u8; 32],
    pub(crate) guest: Guest,
    history: History,
    layout: Layout,
}

#[derive(Clone, Debug)]
pub struct Question {
    pub subject: Rc<Subject>,
    pub job: Job,
    pub(crate) ends: [Extent; 2],
    /// The canonical text.
    pub(crate) answer: Rc<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strategy {
    Backward,
    Forward,
    PruneThenForward,
}

/// Many random queries have an empty answer, which proves less.
const TRIES_FOR_ROWS: usize = 3;
/// With fewer, a sample would be too short to show a hub.
const STIRRED_INSTRUCTIONS: u64 = 40_000;

impl Strategy {
    pub const ALL: [Strategy; 3] =
        [Strategy::Backward, Strategy::Forward, Strategy::PruneThenForward];

    /// The estimates of how many sources and sinks there are that lead a job to choose it.
    fn estimates(self) -> [u64; 2] {
        match self {
            Strategy::Backward => [2, 1],
            Strategy::Forward => [1, 2],
            Strategy::PruneThenForward => [u64::MAX; 2],
        }
    }
}

impl Subject {
    /// Some output of it depends on some input. With `fixed_epochs` it is cut into that many, and
    /// otherwise as the planner likes.
    pub fn new(random: &mut StdRng, instructions: u64, fixed_epochs: Option<u64>) -> Rc<Subject> {
        let copies = Query { policy: Policy::Copy, ..Query::default() };
        let guest = std::iter::repeat_with(|| Guest::random(random.random(), instructions))
            .find(|guest| !oracle(guest, &copies).is_empty())
            .expect("the guests never run out");
        Subject::of_guest(guest, random, fixed_epochs)
    }

    /// Its guest keeps moving a few records, so that its flows are sparse.
    pub fn sparse(random: &mut StdRng) -> Rc<Subject> {
        let copies = Query { policy: Policy::Copy, ..Query::default() };
        let draw =
            || Guest { elf: scatter_elf(random.random()), ..Guest::random(random.random(), 3000) };
        let guest = std::iter::repeat_with(draw).find(|guest| !oracle(guest, &copies).is_empty());
        Subject::of_guest(guest.expect("the guests never run out"), random, None)
    }

    /// Its flows are dense, and have hubs that come and go.
    pub(crate) fn stirred(random: &mut StdRng) -> Rc<Subject> {
        let guest = Guest::stirred(random.random(), STIRRED_INSTRUCTIONS);
        let fixed_epochs = random.random_ratio(1, 3).then(|| random.random_range(8..40));
        Subject::of_guest(guest, random, fixed_epochs)
    }

    fn of_guest(guest: Guest, random: &mut StdRng, fixed_epochs: Option<u64>) -> Rc<Subject> {
        let history = guest.history();
        let end = history.instructions.0;
        let mut checkpoints: Vec<InstructionCount> = (0..random.random_range(1..40))
            .map(|number| InstructionCount(number.min(1) * random.random_range(0..end)))
            .collect();
        checkpoints.sort();
        checkpoints.dedup();
        let fixed_stride = fixed_epochs.map(|epochs| end.div_ceil(epochs));
        let layout = Layout {
            instructions: history.instructions,
            checkpoints,
            fixed_stride,
            ..Layout::default()
        };
        Rc::new(Subject { recording: random.random(), guest, history, layout })
    }

    /// With evenly spaced checkpoints, and calls near enough to both ends to make a query span it.
    pub fn with_checkpoints(random: &mut StdRng, instructions: u64, count: u64) -> Rc<Subject> {
        let is_spanned = |subject: &Rc<Subject>| {
            let span = subject.whole_question(Policy::Copy, Strategy::Backward).job.span();
            span.len() > subject.instructions().max(instructions) / 100 * 97
        };
        let subject =
            std::iter::repeat_with(|| Subject::new(random, instructions, None)).find(is_spanned);
        subject.expect("the guests never run out").checkpointed(count)
    }

    /// With so many checkpoints, evenly spaced. It must have no other holder.
    pub fn checkpointed(self: Rc<Self>, count: u64) -> Rc<Subject> {
        let mut subject = Rc::into_inner(self).expect("it has no other holder");
        let end = subject.instructions();
        let checkpoints = (0..count).map(|number| InstructionCount(number * end / count));
        subject.layout.checkpoints = checkpoints.collect();
        Rc::new(subject)
    }

    /// The same run, recorded again.
    pub(crate) fn twin(&self, random: &mut StdRng) -> Rc<Subject> {
        let (guest, layout) = (self.guest.clone(), self.layout());
        Rc::new(Subject { recording: random.random(), history: guest.history(), guest, layout })
    }

    pub fn instructions(&self) -> u64 {
        self.history.instructions.0
    }

    /// Whether each of its bytes could have a sweep of its own.
    pub fn suits_blocks(&self) -> bool {
        let events = self.history.inputs.iter().chain(&self.history.outputs);
        events.map(|event| event.len as usize).sum::<usize>() <= STRANDS_MAX
    }

    /// How many checkpoints into the run `at` lies, if they are evenly spaced.
    pub(crate) fn place_of(&self, at: InstructionCount) -> f64 {
        at.0 as f64 * self.layout.checkpoints.len() as f64 / self.instructions() as f64
    }

    /// Where a replay of `span` starts from. Fixed epochs are each taken to have their own.
    pub(crate) fn checkpoint_for(&self, span: Span) -> InstructionCount {
        let Layout { checkpoints, fixed_stride, .. } = &self.layout;
        let before = checkpoints.iter().copied().rfind(|&checkpoint| checkpoint <= span.start);
        before.filter(|_| fixed_stride.is_none()).unwrap_or(span.start)
    }

    /// Every input against every output.
    pub fn whole_question(self: &Rc<Self>, policy: Policy, strategy: Strategy) -> Question {
        self.question(Query { policy, ..Query::default() }, strategy, [0; 2])
            .expect("some output depends on some input")
    }

    /// The inputs and the outputs that lie in two parts of the run, each given as fractions of it.
    /// A part that has no event gets the nearest one. `None` if no source comes before a sink.
    pub fn question_between(
        self: &Rc<Self>,
        [sources, sinks]: [[f64; 2]; 2],
        policy: Policy,
        strategy: Strategy,
    ) -> Option<Question> {
        let select = |events: &[Event], part: [f64; 2]| {
            let [first, last] = part.map(|fraction| {
                let at = InstructionCount((fraction * self.instructions() as f64) as u64);
                let index = events.partition_point(|event| event.instruction < at);
                events[index.min(events.len() - 1)].number.0
            });
            Selector { terms: vec![Term { events: Range { first, last }, ..Term::EVERYTHING }] }
        };
        let sources = select(&self.history.inputs, sources);
        let sinks = select(&self.history.outputs, sinks);
        self.question(Query { sources, sinks, policy, ..Query::default() }, strategy, [0; 2])
    }

    /// All inputs against the outputs of an earlier length of the run, which ends with the first output
    /// after a `fraction` of it. `None` if no input comes before that.
    pub fn question_on_length(
        self: &Rc<Self>,
        fraction: f64,
        strategy: Strategy,
    ) -> Option<Question> {
        let mut question = self.question_between([[0.0, fraction]; 2], Policy::Data, strategy)?;
        let (end, layout) = (question.job.span().end, &mut question.job.layout);
        layout.recording[..size_of::<u64>()].copy_from_slice(&end.0.to_le_bytes());
        layout.checkpoints.retain(|&checkpoint| checkpoint < end);
        layout.instructions = end;
        Some(question)
    }

    pub fn random_question(self: &Rc<Self>, random: &mut StdRng, policy: Policy) -> Question {
        let strategy = Strategy::ALL[random.random_range(0..Strategy::ALL.len())];
        let draw = || {
            let query = Query { policy, ..random_query(random.random(), &self.history) };
            let slack = [(); 2].map(|()| random.random_range(0..200_u64).saturating_sub(100));
            self.question(query, strategy, slack)
        };
        (std::iter::repeat_with(draw).flatten().enumerate())
            .find(|(tries, question)| *tries == TRIES_FOR_ROWS || !question.answer.is_empty())
            .expect("the queries never run out")
            .1
    }

    /// From one input or to one output, with budgets that make some of its scouts give up.
    pub(crate) fn scouted_question(self: &Rc<Self>, random: &mut StdRng) -> Question {
        let policy = pick(random, &Policy::ALL);
        let draw = || {
            let (one, all) = ([random.random(); 2], [0.0, 1.0]);
            match random.random() {
                true => self.question_between([all, one], policy, Strategy::Backward),
                false => self.question_between([one, all], policy, Strategy::Forward),
            }
        };
        let (_, question) = (std::iter::repeat_with(draw).flatten().enumerate())
            .find(|(tries, question)| *tries == TRIES_FOR_ROWS || !question.answer.is_empty())
            .expect("the queries never run out");
        let tuning = Tuning {
            slice: pick(random, &[9, 40]),
            stride: pick(random, &[50, 250]),
            patience: pick(random, &[1, 3]),
            logged_min: pick(random, &[100, 1 << 20, 1 << 20]),
            tape_bytes: pick(random, &[1000, 1 << 20]),
            graph_bytes: 4 << 20,
            excerpt_bytes: 4 << 20,
            ..Tuning::DEFAULT
        };
        question.with_scouts(tuning)
    }

    /// From an early input, to a late output, or both. It may try hubs.
    pub(crate) fn question_for_hubs(
        self: &Rc<Self>,
        random: &mut StdRng,
        policy: Policy,
    ) -> Question {
        let (early, late) = (random.random_range(0.0..0.3), random.random_range(0.7..1.0));
        let (parts, strategy) = match random.random_range(0..3) {
            0 => ([[early; 2], [0.0, 1.0]], Strategy::Forward),
            1 => ([[0.0, 1.0], [late; 2]], Strategy::Backward),
            _ => ([[early; 2], [late; 2]], Strategy::Backward),
        };
        let mut question = self.question_between(parts, policy, strategy).expect("it is earlier");
        question.job.allow_hubs(question.ends);
        question
    }

    /// The sources of a late output, which one scout finds unless it `is_dense`. `None` if it has none.
    pub fn first_question(self: &Rc<Self>, is_dense: bool) -> Option<Question> {
        self.first_question_under(Policy::Data, is_dense)
    }

    pub fn first_question_under(
        self: &Rc<Self>,
        policy: Policy,
        is_dense: bool,
    ) -> Option<Question> {
        let parts = [[0.0, 1.0], [0.9; 2]];
        let question = self.question_between(parts, policy, Strategy::Backward)?;
        let logged_min = if is_dense { 0 } else { Tuning::DEFAULT.logged_min };
        let tuning = Tuning { slice: 40, logged_min, ..Tuning::DEFAULT };
        (!question.answer.is_empty()).then(|| question.with_scouts(tuning))
    }

    pub fn layout(&self) -> Layout {
        Layout { recording: self.recording, ..self.layout.clone() }
    }

    /// A real index may give extents that are too wide, as `slack` makes these.
    fn question(
        self: &Rc<Self>,
        query: Query,
        strategy: Strategy,
        slack: [u64; 2],
    ) -> Option<Question> {
        let [source_count, sink_count] = strategy.estimates();
        let sources = self.extent(&self.history.inputs, &query.sources, source_count, slack[0])?;
        let sinks = self.extent(&self.history.outputs, &query.sinks, sink_count, slack[1])?;
        let series = Series::of_outputs(self.recording, query.policy);
        let ends = [sources, sinks];
        let job = Job::query(series, self.layout(), query, ends)?;
        let answer = canonical_text(&oracle(&self.guest, &job.query)).into_bytes().into();
        Some(Question { subject: self.clone(), job, ends, answer })
    }

    fn extent(
        &self,
        events: &[Event],
        selector: &Selector,
        count: u64,
        slack: u64,
    ) -> Option<Extent> {
        let mut offsets = Vec::new();
        let mut selected = events.iter().filter(|event| {
            selector.select(event, &mut offsets);
            !offsets.is_empty()
        });
        let first = selected.next()?;
        let last = selected.next_back().unwrap_or(first);
        let end = self.instructions().min(last.instruction.0 + 1 + slack);
        let span = Span::new(first.instruction.0.saturating_sub(slack), end);
        // Blocks rely on the count of bytes, if it says that they are few enough.
        let bytes = count.saturating_add(if self.suits_blocks() { 0 } else { STRANDS_MAX as u64 });
        Some(Extent { span, events: count, bytes })
    }
}

impl Question {
    pub(crate) fn with_scouts(mut self, tuning: Tuning) -> Question {
        let seeds = vec![self.ends[usize::from(self.job.method == Method::Backward)].span];
        self.job.scouting = Scouting::Possible { seeds, mapped: Span::new(0, 0), tuning };
        self
    }

    /// The same question about the same run, recorded again, so that it shares no replay.
    pub fn about_twin(&self, random: &mut StdRng) -> Question {
        let mut twin = Question { subject: self.subject.twin(random), ..self.clone() };
        let recording = twin.subject.recording;
        (twin.job.series.run, twin.job.layout.recording) = (recording, recording);
        twin
    }

    /// The call that sent the sink of the answer's middle row, which must be at byte grain.
    pub(crate) fn middle_sink_call(&self) -> InstructionCount {
        let rows: Vec<&str> = str::from_utf8(&self.answer).expect("it is text").lines().collect();
        let sink = rows[rows.len() / 2].parse::<Row>().expect("it is canonical").sink;
        let outputs = &self.subject.history.outputs;
        outputs[outputs.partition_point(|output| output.position.0 <= sink) - 1].instruction
    }
}

fn oracle(guest: &Guest, query: &Query) -> Vec<Row> {
    contrail_oracle::rows(query, |pass| _ = guest.run(pass))
}
