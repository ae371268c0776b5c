# BB3: one damaged object of one run kept the whole cluster down

**Who found it.** The tester of the store's metadata.

**How it showed.** The manifest at a run's horizon was cut short, or one bit of a label's version was flipped. The next rebuild never ended, every request got 503, and no recording was named.

**Cause.** Both kinds of damage were reported as `Error::Contended`, which means that a repeat may succeed. The rebuild gave up on a folder only for errors of the store, and repeated that one without end.

**Fix.** Lasting damage has an error of its own, `Error::Lost`, so the rebuild names the folder and goes on. A label whose version differs from its name counts as damaged, as in [BB4](bb4-lost-label-opens-a-private-recording.md). And a folder that stays contended gets the same 30 s of patience as one on which the store fails.

**Cost.** The run's old chunks stay until its horizon has moved past the damaged manifest.

**Tests.** `a_damaged_manifest_of_a_runs_past_holds_up_no_recovery` and `an_unsealed_label_with_another_version_than_its_name_holds_up_no_recovery`, in the catalog's `lost_objects.rs`.
