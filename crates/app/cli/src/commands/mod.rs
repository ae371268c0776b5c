//! One module for each command, with its `Arguments` and its `run`.

mod audit;
mod bench;
mod cluster;
mod completions;
mod destination;
mod events;
mod expand;
mod explain;
mod flow;
pub(crate) mod gdb;
mod generate;
mod guest;
mod info;
mod leaks;
mod link;
mod login;
mod node;
mod nodes;
mod queries;
mod query;
mod record;
mod recordings;
mod replay;
pub(crate) mod rerun;
mod share;
mod sinks;
mod sources;
mod token;
mod transfer;
mod ui;
mod watch;
mod why;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Record a program as it serves live connections or reads a traffic file
    Record(record::Arguments),
    /// Record a built-in example program, for any number of instructions
    Generate(generate::Arguments),
    /// Save a built-in example program as an ELF file
    Guest(guest::Arguments),
    /// Describe a recording
    Info(info::Arguments),
    /// List a recording's inputs and outputs, by time, channel or content
    Events(events::Arguments),
    /// Find the inputs that influenced an output, a variable or a crash
    Sources(sources::Arguments),
    /// Find the outputs that an input influenced
    Sinks(sinks::Arguments),
    /// Find secrets that went from one customer's input to another customer's output
    Leaks(leaks::Arguments),
    /// Show the branches that led to a reply or a crash, and the inputs that they read
    Why(why::Arguments),
    /// Show the source lines and instructions that carried an input to an output
    Explain(explain::Arguments),
    /// Let gdb step through a recording, forward and in reverse
    Gdb(gdb::Arguments),
    /// Test a fix: run the recorded inputs against a new build or with a change, and compare the replies
    Rerun(rerun::Arguments),
    /// Answer a query that is written as JSON
    Query(query::Arguments),
    /// Build a recording's linked graph, an index that answers later queries without a replay
    Link(link::Arguments),
    /// Explore a recording in a web browser, on this machine
    Ui(ui::Arguments),
    /// Run a whole recording again, and check that nothing in it is damaged
    Replay(replay::Arguments),
    /// Time a query on the parallel engine, against a plain replay and the sequential pass
    Bench(bench::Arguments),
    /// Save a recording on a cluster, and print its ID; run it again to resume
    Upload(transfer::Upload),
    /// Copy a cluster's recording into a folder, checking every chunk
    Download(transfer::Download),
    /// List a cluster's recordings, or share or delete one
    Recordings(recordings::Arguments),
    /// Start a query on a cluster, and print its ID once it is saved
    Submit(queries::Submit),
    /// Show a query's state and progress
    Status(queries::OneQuery),
    /// Print a query's answer as it is computed, and wait for its end
    Results(queries::Results),
    /// Print the saved result of `sources --across` or `sinks --across`
    Flow(flow::Arguments),
    /// Read a large answer in parallel, and count its rows or write them to files
    Expand(expand::Arguments),
    /// Print a trace of a query's tasks, which Perfetto opens
    Trace(queries::OneQuery),
    /// Stop a running query or link
    Cancel(queries::OneQuery),
    /// List a cluster's queries, the newest first
    Queries(queries::List),
    /// Check a live service for leaks continuously, and list the alerts
    Watch(watch::Arguments),
    /// List a cluster's nodes
    Nodes(nodes::Arguments),
    /// Sign on through your company's provider, and keep the token in your client.toml
    Login(login::Arguments),
    /// Revoke the token that `login` got
    Logout(login::Arguments),
    /// List the audit log, which says who read and asked what (administrators only)
    Audit(audit::Arguments),
    /// Issue, list and revoke users' tokens
    Token(token::Arguments),
    /// Start, inspect and stop a cluster, on one machine or on many
    Cluster(cluster::Arguments),
    /// Run one node of a cluster, until it is told to stop
    Node(node::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Record(arguments) => record::run(arguments).await,
            Command::Generate(arguments) => generate::run(arguments).await,
            Command::Guest(arguments) => guest::run(arguments),
            Command::Info(arguments) => info::run(arguments).await,
            Command::Events(arguments) => events::run(arguments).await,
            Command::Sources(arguments) => sources::run(arguments).await,
            Command::Sinks(arguments) => sinks::run(arguments).await,
            Command::Leaks(arguments) => leaks::run(arguments).await,
            Command::Why(arguments) => why::run(arguments).await,
            Command::Explain(arguments) => explain::run(arguments).await,
            Command::Gdb(arguments) => gdb::run(arguments).await,
            Command::Rerun(arguments) => rerun::run(arguments).await,
            Command::Query(arguments) => query::run(arguments).await,
            Command::Link(arguments) => link::run(arguments).await,
            Command::Trace(arguments) => queries::trace(arguments).await,
            Command::Ui(arguments) => ui::run(arguments).await,
            Command::Bench(arguments) => bench::run(arguments).await,
            Command::Replay(arguments) => replay::run(arguments).await,
            Command::Upload(arguments) => transfer::upload(arguments).await,
            Command::Download(arguments) => transfer::download(arguments).await,
            Command::Recordings(arguments) => recordings::run(arguments).await,
            Command::Submit(arguments) => queries::submit(arguments).await,
            Command::Status(arguments) => queries::status(arguments).await,
            Command::Results(arguments) => queries::results(arguments).await,
            Command::Flow(arguments) => flow::run(arguments).await,
            Command::Expand(arguments) => expand::run(arguments).await,
            Command::Cancel(arguments) => queries::cancel(arguments).await,
            Command::Queries(arguments) => queries::list(arguments).await,
            Command::Watch(arguments) => watch::run(arguments).await,
            Command::Nodes(arguments) => nodes::run(arguments).await,
            Command::Login(arguments) => login::login(arguments).await,
            Command::Logout(arguments) => login::logout(arguments).await,
            Command::Audit(arguments) => audit::run(arguments).await,
            Command::Token(arguments) => token::run(arguments).await,
            Command::Cluster(arguments) => cluster::run(arguments).await,
            Command::Node(arguments) => node::run(arguments).await,
            Command::Completions(arguments) => completions::run(arguments),
        }
    }
}
