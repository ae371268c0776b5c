# L105. A partial cut that began during a joining stopped the store until it was mended

**Seen.** Two daemons returned, so the others were held up (L51). Just then one of those was cut from two of its neighbours, but not from the monitors or the two that had returned.
Nothing was marked down, and writes stalled for the three minutes that the cut lasted. No data was lost.

**Cause.** The monitors drop a report about a daemon that has `nodown`, and a neighbour reports a silence only once. So the release after 45 s changed nothing, and nor did one after a store had settled.

**Fix.** A daemon repeats its reports to a new monitor. So when a hold has ended, each supervisor makes its daemon connect anew (`news.rs`). Ceph has no command for that, so for two seconds
the daemon is given no patience with its monitor. After a hold that took too long, the release lasts 7 s and not 2, so that the reports arrive before the next.

**Test.** `a_daemon_that_falls_silent_while_it_is_held_up_is_marked_down_afterwards`. Without the fix it passes after about a minute, since on loopback daemons now and then repeat
their reports by themselves. `a_supervisor_has_its_daemon_repeat_its_reports_after_a_hold` fails without it. With a real cut, writes went on after 5 and 51 s.

**Cost.** Each storage daemon connects to the monitors twice after each hold, and its supervisor reads every map. A cut that keeps the store from settling still stalls some groups for the 45 s.

**Ways that do not work** (reasoned). If each supervisor marked down whom it cannot reach, one host with a bad link would mark down all the others.
