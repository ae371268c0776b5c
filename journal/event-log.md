# The event log: one index for replay and look-ups, and stored outputs

## The problem

A replay needs each input's length, channel and time. Planning and people need to find events by number, time, channel and
position. Planning trusts what it finds, so an index that disagreed with the run would silently lose part of an answer.

## One index

There is no separate log: a replay reads the index, and compares each call with it. The manifest keeps a summary of each block,
which the decoder checks against the events. Input and output bytes are plain streams, addressed by position.

From the first 6.4e10 instructions of the full-size routing run, which had 35 million events:

| | raw | stored | extrapolated to 3e12 |
|---|---|---|---|
| input bytes | 833 MB | 319 MB | 15 GB |
| output bytes | 1,232 MB | 350 MB | 16 GB |
| index | | 174 MB | 8 GB |
| manifest | | 31 KB | 1.5 MB |

The manifest is flat. A tree would make it smaller, but would put another round trip before every restore, to save 1.5 MB
where a worker goes on to read 100 MB.

## Outputs are stored

They could be had by replaying, which would save 16 GB of about 70. But showing one output would then cost up to a whole interval:
15 s in the interpreter, against the 0.15 s that `contrail events --outputs 11000000` took. Searching the outputs for a text would
cost the whole run. Queries never fetch them.

## What recording costs

Timed on a busy machine, with `examples/costs.rs`:

| | recording | plain replay |
|---|---|---|
| routing server, 4e9 instructions, one run | 16.2 s | 14.8 s |
| an echo guest, 10 million events and little else, three runs | 1.9 to 2.6 s | 1.3 to 1.6 s |

So an event costs the recorder 60 to 100 ns more than it costs a replay. A full-size interval has 2.2 million events and one
checkpoint, which together come to under 0.5 s. If the guest ran at 1.5e9 instructions a second, recording would take about 1.2
times as long as replay. That is an estimate.

## What the measuring found

The echo guest receives into a buffer of 1.2 GB. Its first recording was stopped after nine minutes: the machine checked
that the buffer was writable page by page, on every call. It now looks only at the runs of read-only pages, and the same
recording takes 2.2 s.
