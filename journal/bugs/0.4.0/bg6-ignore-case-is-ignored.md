# BG6. `--ignore-case` was accepted beside `--text`, and did nothing

**Found by** the tester who worked an incident as a user would, a model.

**How it showed.** `sinks --text ann@example.com --ignore-case` left out the leak of `Ann@Example.com`, which `events --contains` had found with the same option. `--within DEE` missed `dee`.

**Cause.** The option reached only the filters and the field.

**Fix.** It also applies to `--text`, `--pattern` and `--within`, the last also over HTTP.

**Cost.** A question that gave the option for its filter now also follows its text in any case. A value of over 200 bytes is still compared exactly, since only its hash is kept.

**Test.** `case_is_also_ignored_in_what_is_asked_about_and_in_a_groups_name`.
