# BD5. `--peer` said that a pooled connection's peer never got a text

**Found by** the tester of the clients, a model.

**How it showed.** Retention had dropped the opening of a proxy's lasting connection. `events --contains POISON --peer 127.0.0.1` printed "No event fits" with status 0, though that peer had got the text twice. `sinks` and Python agreed.

**Cause.** A guest's first output says whether its channels are connections. Once that had expired, `Legend::speaks_protocol` looked for a notice among the kept inputs, and took a quiet service for a bare guest.
The same guess made `--field` and `leaks` take each packet of such a connection for a whole message.

**Fix.** A search by peer now rules an event out only if the first output is kept, and shows a bare guest. Otherwise the peer is unknown.
Everything else also looks for the greeting's text in the program, which every recording has. So recordings that exist are read correctly, and no format changes.

Two other ways were weighed. A flag in the manifest would leave existing recordings wrong. Taking every such guest for a service would make each leak of a bare guest under retention `possible`.

**Cost.** `--peer` on a bare guest whose start has expired gives status 1, where it said that nothing can match.
A guest that was not built with the kit, and that computes its greeting, still passes for a bare one in `--field` once all its notices have expired.

**Test.** `a_lasting_connection_stays_one_though_every_notice_has_expired`.
