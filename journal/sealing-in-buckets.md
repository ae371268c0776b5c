# Sealing in buckets, and smaller graphs

**Problem.** Sealing took 115 of a cold query's 495 CPU-seconds at 1e11 instructions on 32 cores, but only 61 on one core. A profile
showed why: a quarter of all samples were in the kernel's clearing of fresh pages, at about 1.5 s a GiB on these virtual machines. And
summaries under `index` would have taken 6.6 TB at full size. The aim was a third of the time. **That was missed:** sealing on
memory that is already touched costs about what it did. What fell is the memory that it touches, and the size of what it leaves.

Times are one thread's on a shared machine under a load of 30 to 200. Versions ran side by side, and sizes are exact.

## What was built

- *Uses are filed by bucket.* The sweep of the log drops each edge into a bucket of 128 Ki tags, in the part of the log that it has
  just swept. Each bucket is then numbered and sorted inside the cache. That did away with two lists of edges, a cursor for every
  leaf, and the bitmap of leaves, which a hostile guest could grow to 1 GiB outside the budget. What is outside it now is a part-filled
  chunk for each bucket in use, under 25 MB in all.
- *Edges are differences* of one to five bytes, from the key or from the item before. That is about 2 bytes an edge with the tables,
  where it was 5. Groups of one shape still share their bytes.
- *Reach is four planes of bits,* since sweeps read it a block at a time.
- *Unions that add nothing are not made* (below).

The first two, against what was before. Sealing is given for a thread's first epoch, and its third:

| epoch | before: seal, s | MB | peak, MB | after: seal, s | MB | peak, MB |
|---|---|---|---|---|---|---|
| routing, `data`, 1e9 | 1.41, 1.07 | 156 | 1,306 | 0.83, 0.73 | 122 | 973 |
| routing, `copy`, 1e9 | 0.21, 0.32 | 62 | 589 | 0.24, 0.18 | 57 | 523 |
| routing, `index`, 1.2e8 | 1.33, 0.89 | 226 | 1,577 | 0.98, 1.19 | 121 | 951 |
| Duktape, `index`, 1e8 | 1.53, 0.75 | 189 | 1,267 | 1.08, 0.80 | 84 | 712 |
| chains, `data`, 5e8 | 0.73, 0.35 | 77 | 539 | 0.46, 0.27 | 30 | 283 |
| blow-up, 9e7 | 3.38, 1.12 | 96 | 1,513 | 2.70, 1.29 | 71 | 1,037 |

The peak is the process's, with the guest and three summaries in it.

With everything, and with the [word shadow](word-shadow.md), which moved the spelling out of lanes into sealing and logs far fewer
unions under `index`. Best of three or four on warm memory, in ms and MB:

| epoch | at the start | word shadow, no absorbing | now |
|---|---|---|---|
| routing, `data`, 3e8 | 255, 63.0 | 280, 46.9 | 288, 45.3 |
| routing, `index`, 6e7 | 468, 142.7 | 468, 63.6 | 470, 58.3 |
| Duktape, `data`, 3e8 | 55, 13.5 | 149, 11.7 | 108, 8.2 |
| Duktape, `index`, 5e7 | 430, 96.7 | 308, 23.6 | 307, 16.9 |
| chains, `data`, 3e8 | 125, 46.3 | 175, 16.9 | 97, 6.7 |
| chains, `index`, 1e7 | 387, 128.0 | 76, 4.6 | 65, 0.9 |
| blow-up, 2e7 | 264, 28.2 | 333, 19.0 | 364, 18.7 |
| skew, its dear phase, 4e6 | 296, 20.7 | 391, 13.0 | 397, 11.2 |

Then the tables of where lists start went from whole bytes to bits. That left the times as they were, and under `index` took
routing to 55.5 MB and Duktape to 15.7.

## Simplifying

Each way was tried on real logs. Thousands of edges left, under `index`:

| | routing | Duktape | chains |
|---|---|---|---|
| none | 3,837 | 2,785 | 658 |
| no repeats among 16,384 recent unions | 3,793 | 2,601 | 437 |
| and look for the older part among the newer's parents | 3,777 | 2,458 | 402 |
| and among its grandparents | 3,624 | 1,842 | 110 |
| and four deep | 3,504 | 1,553 | 108 |
| four deep, and rewrite (a ∪ b) ∪ c as b ∪ c where c holds a | 3,415 | 1,257 | 82 |
| parents, and exact ancestry among the last 64 operands, as bits | 3,635 | 2,079 | 292 |

**Choice:** the table, and a search that opens at most six recent unions. It pays for itself in what is not sealed. Rewriting took
another 8% off routing's summaries, for 17% more time and a larger summary of blow-up. Simplifying the folded lists, 30 vertices deep,
would leave 60% of routing's edges and 41% of Duktape's, but needs a second fold and was only simulated.

## Wrong guesses

- I expected sealing to wait for memory, and buckets to halve its time. It is spread thin: 25 to 45 ns an edge, over seven passes,
  none above a third. Packing an item takes about 30 instructions, which is what the buckets saved.
- Compiling for x86-64-v3 changed sealing by no more than the noise.
- I expected clever tests of ancestry to beat a short search. They did not.

## Not built

- *Children only on demand* would save about a third of a dense summary, but people ask runs of six queries, and most runs have a forward one.
- *Tags as vertices,* with no numbering of leaves, makes a backward-only summary cheap. With an index for going forward, I estimated
  it at nearly the same size as this.

## What remains

Routing takes about 0.1 bytes an instruction under `data`, half of it in ports. Under `index` it takes about 0.7, or 2 TB at full size,
and sealing it takes 7 ns an instruction. [smaller-summaries.md](smaller-summaries.md) went on from there.
