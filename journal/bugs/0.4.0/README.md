# The bugs of 0.4.0

Each file has one bug of `87d7841e`, or of the work that followed it. The testers were models. [The known issues](../../../docs/known-issues.md) list the bugs that are still open.

- [BA1. The revoked first token worked again after a blackout](ba1-revoked-first-token-works-again.md)
- [BA2: a deletion that spanned a rebuild removed a recording under a running query](ba2-delete-passes-a-query-in-a-rebuild.md)
- [BA4. An end that nobody had read was never stored](ba4-unread-end-is-never-stored.md)
- [BA5 and BB2: a rebuild made a killed service's idle time unsaved, for good](ba5-idle-time-becomes-unsaved.md)
- [BA6. After a rebuild, one lost key made a revoked token work again](ba6-lost-key-revives-a-token.md)
- [BA7. A token that etcd lost came back revoked](ba7-lost-token-comes-back-revoked.md)
- [BB1: a rebuild gave a service's name to another user's failed upload](bb1-failed-upload-takes-anothers-name.md)
- [BB3: one damaged object of one run kept the whole cluster down](bb3-one-damaged-object-stops-the-cluster.md)
- [BB4: a lost or altered label opened a private recording, and dropped its hold](bb4-lost-label-opens-a-private-recording.md)
- [BB5: the cleaner deleted a held recording whose manifest was lost](bb5-run-without-manifest-is-deleted.md)
- [BB6: after a rebuild an interrupted upload began again](bb6-restart-makes-an-upload-begin-again.md)
- [BB8. A full store of a company's own was called unavailable](bb8-full-store-is-called-unavailable.md)
- [BC2. The upgrade stranded live runs in their spools](bc2-upgrade-strands-live-runs.md)
- [BC5. A session kept its old address, or an administrator's rights](bc5-session-keeps-its-old-address.md)
- [BC6. One node that had been away emptied everybody's etcd](bc6-one-paused-node-empties-etcd.md)
- [BC7. A rebuild bound a freed name again](bc7-freed-name-is-bound-again.md)
- [BC8. A restore deleted the cluster's recent queries](bc8-restore-deletes-recent-queries.md)
- [BC11. A correct rolling restart emptied etcd](bc11-rolling-restart-empties-etcd.md)
- [BD1 and BD15. After a minute, one node's death ended `--across` and `explain`](bd1-long-flow-dies-with-its-node.md)
- [BD2. `--framing http` gave Bob's bytes to Ann after a refused upload](bd2-refused-upload-takes-the-next-request.md)
- [BD3. A connection with no matching request lost its customer](bd3-unmatched-request-loses-its-customer.md)
- [BD4, BG2 and BG3. `--within` missed ordinary values, and long values shared a group](bd4-within-misses-its-value.md)
- [BD5. `--peer` said that a pooled connection's peer never got a text](bd5-peer-clears-a-pooled-connection.md)
- [BD6. A search by name answered from the run before, and called that whole](bd6-name-searches-the-run-before.md)
- [BD7. The JSON showed 20 groups as if they were all](bd7-json-shows-twenty-groups-as-all.md)
- [BD12. With no framing, a pipelined form got the name `annPOST`](bd12-pipelined-form-gets-a-longer-name.md)
- [A busy service never got its SIGTERM](be1-busy-service-never-gets-sigterm.md)
- [A write to standard output succeeded, and its bytes were lost](be2-printed-order-is-confirmed-and-lost.md)
- [A stop ignored that SIGTERM was blocked](be3-stop-ignores-a-blocked-sigterm.md)
- [A checkpoint used up the service's time to stop](be4-checkpoint-uses-up-the-stop.md)
- [A short delay stopped the saves for twenty times as long](be5-pause-stops-the-saves.md)
- [A client with a small window lost written bytes at a stop](be6-small-window-loses-written-bytes.md)
- [Once a disk had been full, no later crash was told](be8-crash-after-a-full-disk-is-not-told.md)
- [A dead service waited for a hung disk, or for the cluster](be9-dead-service-is-not-restarted.md)
- [At the limit of descriptors, `accept` dropped a client](be10-accept-at-the-limit-drops-a-client.md)
- [A stalled standard output stopped every thread](be11-stalled-output-stops-every-thread.md)
- [A closed port still took clients](be12-closed-port-still-takes-clients.md)
- [With `--out`, a crash lacked the words to alert on](be13-out-never-says-the-guest-crashed.md)
- [BG1. `--field` named a customer who never got the wrong reply](bg1-anonymous-reply-is-given-to-a-customer.md)
- [BG4. With `--across`, "the first is" and `--sort` named the wrong event](bg4-first-is-not-the-first-across-services.md)
- [BG6. `--ignore-case` was accepted beside `--text`, and did nothing](bg6-ignore-case-is-ignored.md)
- [CB1. An upload over TLS was cut when the guest closed its connection](cb1-tls-upload-is-cut-at-close.md)
- [CB2. A TLS client's first request never reached the guest](cb2-tls-request-is-never-delivered.md)
- [CB6. `cc -oFILE` declared no look-ups](cb6-joined-o-drops-the-look-ups.md)
- [CB7. `leaks --input` cleared an input that held a part of a secret](cb7-input-clears-a-split-secret.md)
- [CB11. Renaming a live run silenced its watch](cb11-rename-silences-a-watch.md)
- [CC1, CC2 and CC5. The work after 0.4.0 broke the upgrade from it](cc1-rolling-upgrade-stops-the-cluster.md)
- [A service with slow requests still missed its SIGTERM](da4-slow-requests-miss-sigterm.md)
- [A rerun gave a program the wrong readings of the clock](da5-rerun-shifts-the-clock.md)
- [After a crash, a slow disk was taken for a hung one](da6-slow-disk-is-taken-for-hung.md)
- [A rerun counted a refused print as a difference](da7-refused-print-is-recorded-twice.md)
- [`why` blamed the clock in programs that never read it](da8-why-blames-the-kits-clock.md)
- [DB1: a reader's search passed for whole without a run that a rebuild had left out](db1-reader-misses-a-left-out-run.md)
- [DB2: every rebuild undid the dismissal of a damaged recording](db2-dismissal-is-undone-by-a-restart.md)
- [DB3: a recording whose whole folder was lost vanished without a word](db3-lost-folder-is-not-named.md)
- [DB4: a claim whose label could not be read lost its name to another user](db4-left-out-claim-loses-its-name.md)
- [DB6: one flipped bit in a pointer of 0.4.0 took a sound claim's readers](db6-flipped-pointer-closes-a-sound-claim.md)
- [DC2. A form that followed an early refusal got the name `cyGET`](dc2-body-after-a-refusal-gets-a-wrong-name.md)
- [DC3. Another user's unsaved run made searches fail](dc3-anothers-unsaved-run-fails-a-search.md)
- [DC5. A leaver's lost token worked again after `token revoke --user`](dc5-lost-token-outlives-revoke-user.md)
- [DC6. Sound sessions got 401 while the sign-on was rolled out](dc6-session-refused-while-sign-on-is-rolled-out.md)
- [DC7. A watch stopped checking after the admitted group changed](dc7-watch-sleeps-on-a-stale-session.md)
- [EA1. An explanation that moved to hubs never ended](ea1-an-explanation-moves-to-hubs.md)
- [KB1. A damaged line of the ledger silently lost a token or a query](kb1-damaged-ledger-line-loses-a-token.md)
- [KB10: a rebuild left out a sound recording, and searches passed for whole](kb10-rebuild-leaves-out-a-sound-recording.md)
- [KB25. The ledger kept a slow store saturated, and no upload ended](kb25-ledger-keeps-a-slow-store-saturated.md)
- [KB27. One unreadable object of the ledger keeps a rebuild from ending](kb27-unreadable-ledger-object-stops-a-rebuild.md)
- [PG1. During an outage, the page showed an old result as the new one](pg1-old-result-passes-for-the-new.md)
- [RV1. One damaged answer had etcd emptied again and again](rv1-damaged-answer-empties-etcd-for-ever.md)
- [RV4. A slow etcd, and a rebuild, made nodes add to the load](rv4-load-grows-with-an-outage.md)
- [RV8. A rebuild's second listing of the ledger undid its first](rv8-second-listing-undoes-the-first.md)
