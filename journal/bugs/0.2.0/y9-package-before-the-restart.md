# Y9. Installing the next package before the restart failed every query

**Found by** the tester of the operator's tools.

**How it showed.** The nodes stayed ready, and their queries failed as `crashed`.

**Cause.** A bundled node started its executors by name, and so from the new program, which refused them.

**Fix.** It opens its program when it starts, and gives that open file to the loader. Nodes of 0.2.0 and 0.1.0 cannot be changed, so the package keeps their bundle as `/opt/contrail-previous`, and the new program hands their executors to it.

**Cost.** That folder stays until it or the package is removed. An archive that is unpacked over a running node of those releases still fails its queries.

**Tests.** `a_bundled_program_starts_executors_after_an_upgrade_has_replaced_it` and `an_executor_of_another_edition_is_left_to_the_previous_bundle`. No test runs the package's own scripts.
