# Finding an event by its content

The target is the first match within 2 s at 1e11 instructions: 53 million events and 3.1 GB of their bytes. The worst case is a
text that only the last event holds. Decoding each event and searching it, on one core, took 12.5 s.

## An index, or a scan

A filter of n-grams for each chunk would skip most chunks. But it changes the format, hashes every byte while recording, and does
little for the usual text: a shipment number is made of digit n-grams that every chunk has. It was not built, because a scan was
enough.

The scan treats a log as plain bytes. Chunks are fetched, checked, unpacked and searched side by side, and the index of events is
read only where the text turns up. The seams between chunks are searched apart. It takes 5.7 core-seconds, where there were 13.3.

Seconds to find the last event, by `bench/targets search`, on 32 cores shared with other work:

| | load | one machine | a cold node | a warm node |
|---|---|---|---|---|
| one core, event by event | 44 | 12.5 | | |
| chunks side by side, as many as cores; pages of 256 MiB | 130 | 1.0 | 2.5 | 1.2 |
| the same | 75 | 0.9 | 3.3 | 1.9 |
| 64 fetches at once; a first page of 64 MiB, then 2 GiB | 96 | 1.0 | 1.4 | 0.6 |
| the same | 147 | 2.2 | 2.7 | 1.5 |

The recording had one checkpoint, to save disk; a search reads none. The nodes' processes could use all of the machine's cores.

Through the API the cost was round trips, and not work: each page began with one chunk and widened from there.

## A mistake

Both sides are listed in the order of the run, so the first match on one side waited for the whole of the other. Finding `ERROR`,
which comes early and only in outputs, went from 0.07 s to 0.45 s, and that would have grown with the run. The command now searches
a 256th of the time, then a 16th, then the rest.

## What remains

The cost grows with the log. At 3e12 a text that is not there takes about 170 core-seconds, by extrapolation, all on the node that
was asked. A rough time cuts that in proportion, since chunks outside it are not read.
