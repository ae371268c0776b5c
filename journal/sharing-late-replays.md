# Sharing late replays

## The problem

A cold query ends with its slowest replay. Idle cores can take a replay's tail, but each pays for a restore, plain replay from the
checkpoint, and a sealing. The new scheduler's first rule missed five of the simulation's limits.

All figures are the worst of eight seeds, as a multiple of the ideal wait, on 32 simulated cores.

| rule | expensive epoch | dense epoch | slow machine | late kill |
|---|---|---|---|---|
| limit | 1.30 | 1.25 | 1.30 | 1.50 |
| the cores that are idle now share the tails | 1.41 | 1.46 | 2.53 | 1.60 |
| one deadline that counts the cores about to be idle | 1.61 | 1.34 | 1.28 | 1.66 |
| a lost span is cut for those cores too | | | | 1.49 |
| stolen and last replays do not count toward a machine's pace | 1.25 | 1.34 | 1.49 | 1.48 |
| all tails are sized by the slowest, and sealing has a pace of its own | 1.22 | 1.28 | 1.22 | 1.48 |
| as committed | 1.25 | 1.25 | 1.22 | 1.48 |

Cores fall idle over half a second. Under the first rule each batch of them cut the tails again, into ever smaller epochs that were mostly
overhead. With one deadline each core takes one epoch.

The dense epoch has no margin: other changes moved it between 1.23 and 1.28 with no change to this rule. A replay's cost of sealing is not
known until it has sealed once.

## Wrong guesses

- **That a worker whose replays are all slow is a slow machine.** The last replays on a worker are the expensive ones, and so are the tails
  that it was given. Its work was moved whole, again and again.
- **That a slow replay needs help.** On a saturated store every replay is slow, and help adds reads: 411 GB in place of 82. Time in which a
  replay stands still no longer counts toward its pace. At 80 MB/s the query then took 138 s in place of 183.
- **That another replay's cost of sealing predicts this one's.** It changed nothing, and was taken out.
- **That a pace means something after one tick.** On real machines a replay's first tick is slow, so 5 s of plain replay looked endless.
  Half a second of work was cut into 150 slivers, which were moved 659 times. The simulation's replays start at full speed, so it never
  showed this. Now only a slow machine's replay is moved whole for being late.
