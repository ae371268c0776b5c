# Halving summaries under `index`

**Problem.** A cold `index` query over 3e12 instructions was expected to leave 1.9 TiB of summaries, on a cluster that holds 1.1 to 1.7.
And sealing took more CPU than logging did. The size was halved, or nearly. **The CPU was not cut:** sealing takes up to 12% more than before.

Sizes are exact. Times are one thread's CPU on a shared machine under a load of 15 to 100, with the versions run side by side.

## What a summary was made of

An epoch of 4e9 instructions of the routing server, under `index` with 1,555 MiB, was 22 summaries of about 135 MB, and peaked at 1.1 GB.
The first had 17.8 million edges, which took 87 MB both ways, and 2.7 million ports, which took 32 MB. Of its 4.8 million unions, 3.2 million
were only exits or outputs. Printing them showed why: each byte of a stored pointer or a copied string is its own leaf, united with
the addresses that it came through. So neighbouring vertices have the same list but for one item, which grows by one.

## Options

These encodings were costed on that summary's edges, and on one of Duktape's. In MB, both ways:

| | routing | Duktape |
|---|---|---|
| as it was | 87.1 | 38.7 |
| one list for a run of keys whose items stay or grow by one | 55.1 | 34.5 |
| **and a count for consecutive items** | **47.9** | **33.2** |
| and sorted lists | 47.5 | 32.9 |
| runs, counts and eight bases for each group | 45.4 | 32.1 |
| runs, counts, and exits and outputs numbered last, in the order of their places | 48.1 | 33.9 |

The others were not worth their time in sealing. zstd at level 1 took the whole summary from 136 to 82 MB, but only on the disk.

*Ports* went from 12 bytes to about 4.5. Each 32 have records of their own width in bits, so any one can still be read in place.

| MB of summaries, and seconds of sealing | before | after |
|---|---|---|
| routing, `index`, 8e8 | 577, 5.59 | 315, 5.81 |
| routing, `data`, 3e9 | 361, 2.37 | 240, 2.66 |
| Duktape, `index`, 6e8 | 179, 3.90 | 149, 3.92 |
| blow-up, 2e8 | 128, 4.94 | 88, 5.41 |
| skew, `index`, its first 2e9 | 206, 2.49 | 44, 2.26 |
| chains, `data`, 2e9 | 42, 0.67 | 30, 0.74 |

On real machines, the last 1.38e11 instructions of the full-size run left 42 GiB under `index`, which makes about 910 GiB in all.

**What it costs the passes.** A port now takes two dependent reads, and at first a warm forward query's hops took twice as long (0.18 s against
0.085). Fetching scattered ports ahead brought that to 0.059 against 0.071. Wide backward queries under `data`, and dense sweeps of Duktape,
still take 9 to 24% more CPU than they did.

## What failed to cut the CPU

Under `index`, sealing is 25% sorting and packing lists, 18% looking for unions that need not be made, and then 10% each for folding,
linking and lowering. No line is above 4% of it. All but the first of these were tried on the six epochs above. None was kept or committed:

| | routing under `index` | elsewhere |
|---|---|---|
| twice the memory, so fewer summaries (before the encodings) | 7% fewer bytes, 7% less time | not tried |
| making the four unions of a stored word without looking for them | 3% less time | a table of equal pointers would lose its sharing |
| a mask of the registers that each union is known to hold | 4% fewer bytes, 2% more time | 8% more time for Duktape, and more memory |
| separate rests for the table of recent unions and for the search | 2% more bytes, no less time | no change |
| no lists of children at all, as a bound on making them on demand | 29% fewer bytes, 20% less time | 9% and 3% under `data` |

The last is the only large one. But the first forward query would then build them in its serial chain, and again each time that a
summary came back from the disk. What is left to try is to keep a word's four lanes as one edge all through sealing. It would spare up to
44% of the edges under `index`, but changes every stage.

**Wrong guess.** I expected numbering the exits by place to join their ports into long ones. It joined under 1% of them, and 15% of the outputs'.
