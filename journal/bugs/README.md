# Bugs

One file for each bug: how it showed, what caused it, the fix and its cost, the attempts that failed, and the test that shows it.
Unless a file says otherwise, its bug was in `0bf8981`. [The README](../../README.md#known-issues) lists those that are still open.

The letter gives the kind: **L** loses data, **W** is a wrong answer or a wrong error, **Q** hangs, starves or fails accepted work,
**S** passes a limit or a rule of access, and **O** is overload.

[What the fixes cost](costs.md) has timings against `0bf8981`, below overload and in it.
