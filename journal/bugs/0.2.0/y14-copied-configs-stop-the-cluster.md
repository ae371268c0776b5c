# Y14. Copying host configs out stopped every host

**Found by** the tester of the operator's tools.

**How it showed.** `cluster down` on the operator's own folder did nothing. At the next rotation, all 15 processes stopped.

**Cause.** `down` left an order to stop in each config for good, and a supervisor obeys such a file wherever it came from.

**Fix.** `down` gives no order where nothing has ever run, and withdraws its orders once the supervisors and `cluster run` have ended. `init` and `rotate-certificates` remove those that earlier releases left.

**Cost.** `down` takes half a second longer.

**Tests.** `host_configs_hold_no_order_to_stop`.
