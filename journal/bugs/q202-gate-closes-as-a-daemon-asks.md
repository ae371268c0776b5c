# Q202. A storage daemon whose gate closed just as it asked to join could wait for ever

**Read, in Ceph's source, and not seen.** A daemon looks at its gate, lets its placement groups catch up, and only then asks the monitors to join. If it hears in between that the gate has closed,
it asks all the same. The monitors drop the request. The daemon stays `booting`, and asks again only when the gate moves or it gets another monitor. Its supervisor opened the gate only for a daemon in `preboot`.

**Fix.** A daemon that is `booting`, while the map shows it down and its gate closed, is admitted like one in `preboot` (`applicant.rs`).

**Test.** `a_daemon_whose_gate_closed_as_it_asked_to_join_is_let_in_again`. It answers in the daemon's place, since the race cannot be forced.

**Cost.** A supervisor reads the map a few times more while its daemon joins.
