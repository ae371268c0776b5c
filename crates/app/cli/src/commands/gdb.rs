//! `contrail gdb`
//!
//! gdb's protocol has no authentication, so it is spoken only on standard input and output.

use std::{
    fs::File,
    io::IsTerminal,
    os::{fd::OwnedFd, unix::net::UnixStream},
    time::Duration,
};

use anyhow::{Context, anyhow};
use contrail_api::{Moment, POLICY_FOR_PEOPLE, not_followed};
use contrail_gdb::Place;
use contrail_machine::Time;
use contrail_query::{
    Observed, Policy, Query,
    sets::{Block, Rows},
};
use contrail_recording::{Recording, Side};
use contrail_views::{Ends, Sifting};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy, stdin, stdout},
    net::unix::OwnedReadHalf,
    time::timeout,
};

use crate::{
    advice,
    confined::{self, Failure, Front, Host},
    exit::bad_input,
    found::tell_with_last_input,
    listing::{Style, times_between},
    local::{self, Local},
    output,
    target::Target,
    values,
    words::counted,
};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("place"))]
#[command(after_help = "gdb runs this command itself:\n  \
                        gdb-multiarch -ex 'target remote | contrail gdb day.rec --fault'\n  \
                        gdb-multiarch -ex 'target remote | contrail gdb day.rec --output 1234'")]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Begin just after this input has arrived [default: at the start]
    #[arg(long, value_name = "N", value_parser = values::count, group = "place")]
    input: Option<u64>,
    /// Begin just before this output is sent
    #[arg(long, value_name = "N", value_parser = values::count, group = "place")]
    output: Option<u64>,
    /// Begin after this many instructions
    #[arg(long, value_name = "N", value_parser = values::count, group = "place")]
    instruction: Option<u64>,
    /// Begin at the end of this time in UTC: 06:15, 2026-03-02T06:15:00
    #[arg(long, value_name = "TIME", group = "place")]
    at: Option<Moment>,
    /// Begin at the crash
    #[arg(long, group = "place")]
    fault: bool,
    #[arg(long, value_parser = values::policy, default_value_t = POLICY_FOR_PEOPLE)]
    #[arg(help = format!("For `monitor sources`. {}", advice::POLICY_HELP))]
    policy: Policy,
    #[command(flatten)]
    local: Local,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Errand(Place);

/// Answers `monitor sources`.
struct SourceFinder<'a> {
    arguments: &'a Arguments,
    recording: &'a Recording,
}

const SOURCES_LISTED_MAX: usize = 10;
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(200);

impl Errand {
    /// `socket` leads to gdb.
    pub(crate) fn perform(
        self,
        recording: &Recording,
        front: &Front,
        socket: Option<File>,
    ) -> Result<Vec<u8>, Failure> {
        let (socket, front) = (socket.expect("the front has sent one"), front.clone());
        let reader = socket.try_clone().map_err(contrail_recording::Error::host)?;
        let find_sources = move |observed| match front.ask(&observed) {
            Ok(told) => String::from_utf8_lossy(&told).into(),
            Err(problem) => format!("error: {problem}"),
        };
        match contrail_gdb::serve(recording, self.0, reader, socket, Box::new(find_sources)) {
            Ok(()) => Ok(Vec::new()),
            Err(contrail_gdb::Error::Recording(error)) => Err(error.into()),
            Err(error) => {
                let is_bad_input = matches!(error, contrail_gdb::Error::NoSuchPlace(_));
                Err(Failure { message: error.to_string(), is_bad_input })
            }
        }
    }
}

pub(crate) async fn run(arguments: Arguments) -> anyhow::Result<()> {
    if std::io::stdin().is_terminal() {
        let name = arguments.target.as_typed();
        return Err(bad_input(anyhow!(
            "this command talks to gdb, so run: gdb-multiarch -ex 'target remote | contrail gdb {name}'"
        )));
    }
    // The executor is not given this process's own input and output, which may be more than a pipe.
    let (own, executors) = UnixStream::pair().context("cannot make a socket")?;
    own.set_nonblocking(true)?;
    let (replies, mut requests) = tokio::net::UnixStream::from_std(own)?.into_split();
    tokio::spawn(async move {
        _ = copy(&mut stdin(), &mut requests).await;
        _ = requests.shutdown().await;
    });
    let passing = tokio::spawn(pass_on(replies));
    let recording = &arguments.target.open().await?;
    let errand = confined::Errand::Gdb(Errand(arguments.place(recording).await?));
    let (socket, host) =
        (Some(OwnedFd::from(executors).into()), SourceFinder { arguments: &arguments, recording });
    confined::run(errand, socket, recording, &arguments.local.resources, &host).await?;
    // gdb may have left by now.
    _ = passing.await;
    Ok(())
}

/// gdb gives up after two seconds of silence, and to reach the first place can take longer. It ignores
/// what comes between packets.
async fn pass_on(replies: OwnedReadHalf) -> std::io::Result<u64> {
    let (mut replies, mut out) = (BufReader::new(replies), stdout());
    while timeout(SIGN_OF_LIFE_INTERVAL, replies.fill_buf()).await.is_err() {
        out.write_all(b" ").await?;
        out.flush().await?;
    }
    copy(&mut replies, &mut out).await
}

impl Arguments {
    async fn place(&self, recording: &Recording) -> anyhow::Result<Place> {
        if self.fault {
            return self.target.expect_a_fault().await.map(|()| Place::End);
        } else if self.at.is_some() {
            let time = times_between(None, self.at, recording).await?.last;
            let checked = self.target.known_span().await?.check_instant(time);
            checked.map_err(|problem| bad_input(anyhow!(problem)))?;
            return Ok(Place::Instruction(contrail_views::moment_of(recording, Time(time))?.0));
        }
        let places = [
            self.input.map(Place::Input),
            self.output.map(Place::Output),
            self.instruction.map(Place::Instruction),
        ];
        Ok(places.into_iter().flatten().next().unwrap_or(Place::Start))
    }
}

impl Host for SourceFinder<'_> {
    async fn answer(&self, question: &[u8]) -> anyhow::Result<Vec<u8>> {
        let (Arguments { target, policy, local, .. }, recording) = (self.arguments, self.recording);
        let observed @ Observed::State { .. } = confined::decode(question)? else {
            anyhow::bail!("the executor may ask only about the state");
        };
        let query = Query { observed, policy: *policy, ..Query::default() };
        let (mut ends, room) = (Ends::of(&query), local.resources.room_for_an_event());
        let gather = &mut |block: &Block| {
            ends.add_rows(&Rows::unpack(block)?);
            local::check_memory(ends.memory_bytes(), room)
        };
        target.answer(&query, local, gather).await?;
        let sifting = Sifting {
            limit: SOURCES_LISTED_MAX,
            event_bytes_max: Some(room),
            folds_program_files: true,
            ..Sifting::default()
        };
        let [inputs, _] = ends.finish(recording, &query, [Some(&sifting), None])?;
        let mut told = format!(
            "Influenced by {} of {} under policy {policy}.\n{}\n",
            counted(inputs.bytes, "byte"),
            counted(inputs.events, "input"),
            not_followed(*policy)
        );
        let unlisted = inputs.events - inputs.listed.len() as u64;
        for input in inputs.listed {
            told += &tell_with_last_input(recording, Side::Inputs, input, &Style::default(), room)?;
        }
        if unlisted > 0 {
            told += &format!("... and {unlisted} more\n");
        }
        Ok(output::escaped(&told).as_bytes().into())
    }
}
