# Four bugs of the recorder

## A crash looked like a clean stop

With `--upload` the recorder printed only an ID, and exited with 0. It now says that the guest crashed as soon as the run ends, since the upload may never finish, and exits with 1.
Status 75 still wins if part of the run is in the spool. Traffic files and pipes keep status 0, since a fault is an ordinary result there, and scripts rely on that.
A guest that had to be stopped has not crashed. A list cannot tell the two apart, so it says "ended in a fault" of both.

## A stalled terminal blocked the recorder

After `poll`, a pipe takes 4,096 bytes, but a terminal may take fewer and block. A thread now writes to a terminal. Pipes, sockets and files keep the direct write, which spares each line two switches of thread.
Opening the terminal again without blocking would need no thread, but fails for a user who does not own it.

## A short read was taken for an empty socket

Linux stops a read at urgent data, and raises no event for the rest. The recorder now reads until the socket would block, which costs one more call for each message.
It does so at once. Putting the connection back in the queue would have let its next request pass an earlier one of another client.

## Searches missed events after the clock was set back

Times never decrease, so for up to a minute the events are stamped too late.

| option | why not |
|---|---|
| Begin a new recording at every step back | All that the service holds would lose its earlier sources. |
| Save each wrong interval | It widens fewer filters, but every list of runs would have to carry the intervals. |
| **Save the largest lead, and end each filter that much later** | Chosen. It is one number, of at most a minute. |

Only a manifest with a lead has format 4, so no other recording changes its ID. An earlier length is made again from a later manifest, so its `Prefix` holds its own lead.
A number in a query's `time` is not widened, since the specification defines that.

`events_follow_a_short_step_back` demanded a time that decreases, which the specification forbids. `a_search_by_time_finds_the_events_that_follow_a_short_step_back` replaces it.

## Searches missed the events of the 3 s after any larger step

The recorder doubted a step for 3 s, in case it was undone, and meanwhile used the old clock. That was a guess about which clock was right, and it was wrong for every true correction.

| option | why not |
|---|---|
| A shorter doubt | It is the same guess. |
| Widen filters by the step, as for a short step back | A step can be years, and every filter of the run would then select all. |
| Stamp the doubted events afterwards | They may be in a saved length by then, or saves would have to wait. |
| **No doubt: an event has the time that the host's clock shows** | Chosen. The service's own logs have that time too. |

Now every event's time lies between the host's clock and that plus `clock_lead`. A step back of over a minute is looked for before each event, and no longer four times a second, so no event is stamped in between.
The cost is that a clock which is over a minute wrong for a moment divides a busy run, as it did before if that lasted 3 s. A flow that stops there says so.

`events_ignore_a_wall_clock_that_is_wrong_for_a_moment` demanded the guess. `the_first_event_after_a_step_has_the_new_time` and `no_event_comes_between_a_step_back_and_the_new_recording` replace it.
