# A quota on recordings and lengths

## The problem

Only the bytes of a user's recordings were limited. A claim takes under 1 KB of etcd, or up to 35 KB with the longest labels and readers, and
every upload, list and round of cleaning read all claims in one reply of at most 64 MiB. So about 2,000 tiny uploads by one user stopped all
three for everybody. A test with 2,100 claims of 32 KiB showed it. Continuous runs added 1 KB for each length, with a limit for each run but none for a user.

## Options

| option | for one user, at worst | |
|---|---|---|
| count recordings, 5,000 a user | 175 MB in every list | too much, and a count that is safe (300) is too low for honest users |
| keep a counter for each user in etcd | exact | every change and every rebuild must keep it true, and a user's uploads would contend for it |
| **weigh the claims at each request, one for each KiB of label** | about 10 MB | beginning an upload reads them all anyway |

The third was chosen. The catalog is also read in pages now, since seven users at their limit could pass one reply.

Only requests are checked, and never a rebuild, so lowering the quota loses nothing. A repeat and the last manifest of a run always fit.
A recorder saves a length every half minute, and should not read the whole catalog each time. So a run counts its user's lengths only at every
fiftieth of its own, which lets 5,000 runs reach twice the limit.

## What was missed at first

A limit for each user is not enough. Every request about a recording reads each claim on it, one after another, so a reader who uploads
5,000 copies would slow its owner by seconds. A user may therefore have only 16 copies of one recording.
