# The journal

Each entry records one decision or one round of measurements, as it stood then: the problem, the options with their numbers, and the wrong
guesses. Entries are not kept up to date, so their names for crates and commands may be old. So may their words: a *length* is now a snapshot, a *claim* an upload, a *follower* a live linker,
the *ledger* the metadata log, and a *mark* a rollback sentinel. [The documents](../docs/README.md) say what is true now.

**†** marks an entry whose mechanism went when the scheduler and the engine were rebuilt, and **‡** one of which only a part still stands.
The problems that they describe are still real.

[The bugs](bugs/README.md) have a folder of their own, with a file for each.

## Scheduling and memory

- [The third policy: a few rules](third-scheduler.md)
- [The scheduler stops knowing the methods](plans.md)
- [Quick queries run first](quick-queries-run-first.md)
- [Narrow queries first, in a burst](narrow-queries-in-a-burst.md)
- [Overload, measured on real processes](overload-measured.md)
- [A hundred workers](hundred-workers.md)
- [One order of tasks](one-order-of-tasks.md) ‡ The floor and the windows have gone.
- [Sharing late replays](sharing-late-replays.md)
- [Scheduling as standing wishes](scheduling.md) ‡ Messages still state whole wishes; the roles have changed.
- [Skew: cuts, stealing and handovers](skew.md) ‡
- [Keeping narrow queries out from behind expensive ones](isolation.md) †
- [Turns: suspending work for narrow queries](turns-and-suspension.md) †
- [A first burst](first-burst.md) ‡ Admission still counts recordings.
- [Making `--memory` true](memory-limit.md) ‡ What it found about the allocator stands.
- [Executors: the sandbox and the limit on memory](executors.md)
- [The front runs no guest, and its pools add up](inspections.md)
- [Warm queries whose summaries pass their share of memory](warm-summaries.md) †
- [When summaries outgrow memory and disk](waves.md) †
- [Spilling without filling the disk](disk-reserve.md) ‡ The disk's reserve stands.

## Replay, logging and sealing

- [Native code](native-code.md), [making it shorter](shorter-native-code.md), and [compiling only what runs](compiling-what-runs.md)
- [One term for a word](word-shadow.md)
- [What an epoch leaves behind](summaries.md)
- [Cheap sealing](sealing.md), [sealing in buckets](sealing-in-buckets.md), and [smaller summaries under `index`](smaller-summaries.md)
- [Absorbing the unions that add nothing](absorbing.md)

## Passes and questions

- [Scouts](scouts.md), [write maps](write-maps.md), [the spacing of checkpoints](checkpoint-spacing.md), [choosing a query's method](choosing-a-method.md), [the cold burst](cold-burst.md), [scheduling the series](schedule-the-series.md), and [the waste in a burst](waste-in-a-burst.md)
- [The linked graph: linking it, storing it and reading it](linked-graph.md)
- [Linked queries at 1e11, against 0.1.0](linked-at-1e11.md), and [the linked mix under faults](linked-mix.md)
- [Against the first version](against-the-first-version.md), [0.4.0 against 0.3.0](fourth-release-against-the-third.md), and [timing `why`, `explain`, searches and flows](timing-the-questions.md)
- [Linking in parallel](parallel-linking.md), [in waves](waves.md), and [on many workers that fail](links-under-losses.md)
- [Reading the graph: fewer requests, and shorter tails](reading-the-graph.md)
- [Flattening chains while linking](flattening.md), and [storing edges in the order in which queries follow them](edges-in-query-order.md)
- [Making the index cheaper](cheaper-index.md)
- [Wide queries on a linked graph](wide-reads.md), [asking only for the ends](ends.md), and [a report's wait](reports.md)
- [Which passes a query needs](passes.md)
- [A query's own passes on dense guests](own-passes.md), and [a shorter chain](shorter-chain.md)
- [Blocks: a narrow query with no summaries](blocks.md)
- [Hubs: summaries that assume a dense flow](hubs.md)
- [Speculating ahead of a slow chain](speculation.md)
- [Wide frontiers](wide-frontiers.md) ‡ and [cheaper hops](cheaper-hops.md) ‡ The sets and sweeps stand; the way between nodes has changed.
- [Overlapped hops](overlapped-hops.md) †
- [Findings that do not fit](findings-within-a-budget.md) †
- [Explaining a flow](explain.md), [doing so from the linked graph](linked-explanations.md), and [interpreting only slices](explaining-in-slices.md)
- [Look-ups, the state and branches](questions.md), and [answering those from the graph](questions-from-the-graph.md)
- [`--field`: every possible value, or the user's framing](field-framing.md), and [what a tester then found in fields, flows and tables](bugs/0.3.0/fields-and-flows-tested.md)
- [Answers that hid a part, and tables that their readers changed](bugs/0.3.0/answers-that-hid-a-part.md)

## Recordings and the store

- [Checkpoints](checkpoint-encoding.md), [smaller ones, and what a restore reads](cheaper-restores.md), [the event log](event-log.md), and [finding an event by its content](event-search.md)
- [Searching across the events of a channel](search-across-events.md), and [filters of whole words](filters-of-words.md)
- [Linking a run as it arrives](followers.md), [answers about its newest output](live-answers.md), and [a follower that took all memory for clean](bugs/0.3.0/a-late-follower-took-all-memory-for-clean.md)
- [Saving a run while it grows](growing-runs.md), [through a spool](recorder-spool.md), and [what its name means after a restart](names-of-restarted-runs.md)
- [A node's index of the catalog](node-index.md), and [three hundred quiet services](quiet-services.md)
- [Fresh lengths](fresh-lengths.md), and [retention in the manifest](retention-in-the-manifest.md)
- [Making etcd disposable: eras, one cure, and the migration](disposable-etcd.md)
- [Knowing that etcd went back](catalog-marks.md), and [a quota on recordings and lengths](catalog-quota.md)
- [Cleaning up safely](catalog-folders.md), and [claims and a store that fills up](claims-and-space.md)
- [Getting past a silent gateway](gateway-failover.md), and [telling a slow store from a lost one](saturated-store.md)

## The server

- [Who owns a query](query-ownership.md), and [a link as a saved query](saved-links.md)
- [From the engine's rows to the client's last byte](answer-delivery.md), [answers that are too large to store](on-demand-answers.md), and [answers as sets](answers-as-sets.md)
- [Spelling an answer on several threads](spelling-on-threads.md)
- [Not waiting for a half-dead node](half-dead-nodes.md), [working around a slow machine](slow-machines.md), and [leaving a long query to a busy one](busy-coordinators.md)
- [A query rests before it is blamed for its coordinators' deaths](resting-before-blame.md)
- [Who needs to know the members](membership.md)
- [Fair shares of a node](fair-shares.md)
- [Safe defaults for sign-on, and the owner of a bucket](safe-sign-on.md)
- [Sign-on, readers and the audit log](sign-on-and-readers.md), [rechecking sessions](rechecking-sessions.md), and [audit entries that outlive their machine](audit-entries-outlive-their-machine.md)
- [The store has everything before anybody is told](store-then-reply.md)
- [Leaks across customers, and watches for them](watches.md)
- [A page for answers of any size](web-page.md), and [tables and alerts](tables-and-alerts.md)

## Operating

- [Starting a cluster](starting-a-cluster.md)
- [What the launcher can destroy, and on what proof](destructive-commands.md)
- [The rejoin guard](rejoin-guard.md), and [the guard on a starved machine](starved-guard.md)
- [The supervisors discard an etcd that is in doubt](discarding-etcd.md), and [what a tester then found in the rebuild](bugs/0.3.0/testing-the-rebuild.md)
- [The last known losses around the store](last-losses-of-the-store.md), and [what the store costs a query and a rebuild](cost-of-the-store.md)
- [A store of many hosts that start at once, or starve](crowded-store.md)
- [Upgrades, pools, and Ceph without its manager](deploying.md)
- [Programs of earlier releases](programs-of-earlier-releases.md), and [serving beside nodes of 0.4.0](rolling-from-0.4.0.md)
- [Kubernetes, Ray or Slurm](elastic-pools.md)
- [A company's own etcd and S3](own-services.md)

## Guests

- [Generating a run of any size](guests-pacing.md), and [making the guests hard](guests-hard-cases.md)
- [A recorded service's disk is read-only](a-read-only-disk.md), [a blocking write blocks](blocking-writes-and-stops.md), [four bugs of the recorder](bugs/0.3.0/the-recorder.md), and [an independent test of those and of access](bugs/0.3.0/testing-the-kit-and-access.md)
- [Look-ups that a program declares](declared-look-ups.md)
- [Python and Rust in the kit, and how fast they serve](python-and-rust.md)
- [Files that last](writable-paths.md)
- [TLS in the recorder](tls-in-the-recorder.md)
- [Running the same inputs against a fix](rerun.md), and [stepping through a run with gdb](gdb.md)
- [Ordinary programs](ordinary-programs.md), [Linux's calls inside the guest](linux-in-the-guest.md), and [how fast a recorded Redis serves](recorded-redis.md)
- [Who was affected](who-was-affected.md), and [following a flow across services](across-services.md), also [where a run lags or has expired](flows-through-parts-of-runs.md), and [which peers are outside](declared-outside-peers.md), and [where a flow's list of recordings is kept](flow-scopes-in-the-store.md)
- [Answers about dropped lengths](answers-on-later-lengths.md), and [one span of known time for every run](known-spans.md)

## Testing

- [The oracle's sets](oracle-sets.md), and [random guests](property-tests.md)
- [The simulation](simulation.md) ‡ The bugs that it lists were the first scheduler's.
- [The fault checker](fault-checker.md)
- [The test suite: its time, and its flaky tests](test-suite.md), and [bounding a run of CI](bounding-ci.md)
- [The catalog beside a slow etcd, and what its tests cost](slow-etcd-and-the-catalog.md)
- [One benchmark program](one-benchmark-program.md), [checking its answers](bench-oracle.md), and [checking beyond the oracle's reach](checking-at-full-size.md)

## Measurements

- [Benchmarks on one machine](first-benchmarks.md) †
- [Who reads the store in a cold burst](reads-in-a-burst.md), and [what waits when a third of the machines freeze](losing-a-rack.md)
- [Where the time goes in the cold burst at full size](where-the-time-goes.md), [a rehearsal at a tenth](rehearsing-the-full-size.md), and [the fourth design at full size](fourth-full-size.md)
- [The third design at full size](third-full-size.md)
- [The second design at full size](second-full-size.md), and [the rebuilt scheduler on 80 real cores](tenth-size.md)
- [32 to 256 real cores](real-machines.md) †, and [the full size](full-size.md) †
- [1,000 processes, and 5,000 simulated nodes](many-nodes.md) †
- [Fault campaigns](fault-campaigns.md) †

## Checks of the promises

- [What the work after 0.4.0 added and weakened](review-of-the-work-after-0.4.0.md)
- [The checks of the fourth release](checks-of-the-fourth-release.md)
- [The checks of the fourth design](checks-of-the-fourth-design.md)
- [The checks of the third design](checks-of-the-third-design.md)
- [A stranger reads the manual](a-stranger-reads-the-manual.md)
- [A stranger's read-through, and the release from a clean clone](a-strangers-read-through.md)
- [The checks up to `363c7e0`](earlier-documents/reliability.md)

## What the manual once said

These copies keep the runs, commits and bug numbers that the manual has dropped.

- [The figures](earlier-documents/benchmarks.md), [the limits](earlier-documents/known-issues.md) and [every change](earlier-documents/changes.md), up to `363c7e0`
- [The figures in detail](earlier-documents/benchmarks-in-detail.md), up to `6e255ce5`
