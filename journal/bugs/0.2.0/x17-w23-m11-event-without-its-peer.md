# X17, W23, M11, K11. An event was listed without its peer

**Found by** the testers of real services, of the clients and of the leads.

**How it showed.** A connection that had been quiet for a million inputs, or any event after the store had stalled for a second, looked as if it had no peer.

**Cause.** Lists gave up after 64 windows or one second, and "not found yet" looked like "none".

**Fix.** Both limits are gone. Windows without notices are skipped without reading their bytes. **Cost:** a list whose connection is never announced reads all of the run's earlier notices once.

**Test.** `an_event_has_its_peer_though_its_connection_was_quiet_for_a_million_inputs`.
