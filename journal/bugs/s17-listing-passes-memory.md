# S17. `sources --all --json` passed `--memory`

**Seen.** With `--memory 256MiB` the process took 1,007 MiB.

**Cause.** It held every event, a JSON tree of them and the whole text.

**Fix.** Events are found, sorted and printed in batches of 32,768. An eighth of `--memory` is kept from the engine for the answer's runs, or for the suspects of `why`. Further runs wait on the disk until the engine has ended, and may then take half. A command that needs more is refused. A first attempt had no disk, and refused a question that used to fit.

**Test.** `memory_bounds_a_listing_of_every_event` and `batches_hold_every_event_once_and_in_order`.

**Cost.** The engine has an eighth less in these commands. With `--sort`, each batch goes through the answer's events again.
