# S180. A label could steer a reader's terminal

**Seen.** `contrail recordings` printed U+202E, which reverses the text after it, from any user's name for a recording, label or list of readers. With `--json`, an event's `text` also carried the C1 controls.

**Cause.** Each place had its own idea of what is safe, and most knew only the control characters. JSON escapes only those below a space.

**Fix.** All text and JSON on standard output, and each error, passes one function that spells controls and the marks of direction as `\uXXXX`. JSON parses to the same values. Stored labels need no change.

**Tests.** `no_text_of_a_user_steers_the_terminal_of_another` and `no_event_steers_the_terminal_even_as_json`.

**Cost.** Such a name must be taken from `--json`, and not copied from a list. CSV is data, and is escaped only on a terminal ([S404](s404-a-table-steers-the-terminal.md)).
