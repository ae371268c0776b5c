# Running the same inputs against a fix

**The problem.** Every incident ends with "does the fix work?". A script of 28 lines turned a recording into a traffic file, and with no change no reply differed.
But with a `print` and a fix in a Flask service, 1,134 lines differed, and a second try ran for 500 billion instructions without ending.

**Why a traffic file fails.** Most of the recorder's notices answer a request: `timer` a poll, `done` a change to a file, a file's lines a `read`, `connected` a dial, and `sent` some bytes.
One further `print` moves the end of a thread's time slice, and so a poll. Each later notice then answers the wrong request. A back end's reply can come before its question, and `sent` can acknowledge bytes that were never sent, which leaves a connection full for good.

| option | why not |
|---|---|
| A traffic file that also holds clock readings and random bytes | It mends the dates and the session IDs, and none of the above. |
| Stop at the first call that differs | That is exact, but nearly every fix makes such a call. |
| Play the clients over real sockets against a real recorder | It would dial, write files, take the run's real time, and differ from one try to the next. |
| **Give the recorded answers while the calls agree, and then play the recorder** | Chosen. |

**The rule that keeps cause before effect** is that a message is handed over when the guest waits. It has then sent all that it can, so all that the message may answer.
A guest that never waits would starve, so a poll also gets a message if the recorded one came at a poll, and the guest owes no reply.

**A wrong guess: a guest that waits has done all it can.** One that sleeps in a handler has not. In the test's service, one further `usleep` made a reply two milliseconds later than the client's next request,
and 17 of 38 replies differed where 3 should have. So a guest that owes a reply is woken first, by up to a second.

**Clock readings and random bytes belong to the message that they followed.** In one stream for the whole run, one further draw would change every later session ID.
The notices that the stand-in makes up are no such boundaries, since their number changes with the program.

**Comparing.** By output number, one further write makes all later ones differ. By offset in a stream, one longer reply does. So streams are compared, and dropped whenever both guests wait.
The recorded outputs are read beside the rerun, so the comparison needs no second recording, and little memory.

## Where it runs

A recording may be a stranger's, so even the command runs its guest in an executor. An inspection's findings must be the same bytes at each attempt, and a recorder's chunks come in no fixed order.
So the command uses an executor directly, as an *errand*, and serves its reads and writes.

On a node a rerun is an inspection, so it has a sandbox, a reservation and its user's place in the order of tasks. **A node gives the comparison and no recording.** To store one, an executor would need leave to write a recording, which none has.
The new run would also have the old one's connections, at the same times, so every flow through that service would find two partners for each. Whoever wants it on the cluster can upload the command's folder.
The program travels in the task's request, which is why it is limited to 12 MiB.

**A budget of instructions is not enough.** A loop around `clock` costs an event for every three instructions, and one `send` can move a gigabyte. So events and bytes have budgets too.

## What it found, and what it costs

These are single runs of a release build, on four cores of a busy machine, with no new recording.

| recording | change | replies that differ | seconds |
|---|---|---|---|
| the fourth tutorial's Flask service, 7e8 instructions | a `print`, an `import`, and a check of the feed's rates | the 3 wrong quotes, of 17 | 2.3 |
| axum under 16 clients, 6e8 instructions | a longer header in every request | 0 of 16,675 | 0.6 |
| Redis with pipelines, 3.6e9 instructions | none | 0 of 31,251 | 3.3, where `replay` took 3.2 |
| the routing server, 3e9 instructions | none | 0 of 496,415 | 4.7 |

With one of axum's requests changed to an unknown lane, its calls left the recorded order two seconds later, and still only that reply differed.
