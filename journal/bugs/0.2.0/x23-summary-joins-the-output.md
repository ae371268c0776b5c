# X23. With `--stdio`, the recorder's summary was appended to the guest's output

**Found by.** The tester of real services.

**How it showed.** A pipe got seven lines more than from the native program.

**The cause.** Both printed to one descriptor.

**The fix.** The guest gets standard output for itself. The summary, and the ID of an upload, go to standard error.

**Tests.** `standard_output_has_only_what_the_program_printed_and_can_lose_its_reader`.
