# Bugs

One file for each bug: how it showed, what caused it, the fix and its cost, the attempts that failed, and the test that shows it.
Unless a file says otherwise, its bug was in `0bf8981`. [The known issues](../../docs/known-issues.md) list those that are still open.

The letter gives the kind: **L** loses data, **W** is a wrong answer or a wrong error, **Q** hangs, starves or fails accepted work,
**S** passes a limit or a rule of access, and **O** is overload.

A review of `0bf8981` found L1 to L22, W1 to W14, Q1 to Q23, S1 to S17 and O1 to O4. From number 400 on, each file says who found its bug. Those in between say only how it showed.

[What the fixes cost](costs.md) has timings against `0bf8981`, below overload and in it.

The bugs of 0.2.0 have [a folder of their own](0.2.0/README.md), since their numbers repeat these. Those of 0.3.0 are in `0.3.0/`, and [the journal's index](../README.md) lists them.
Those of 0.4.0 are in [`0.4.0/`](0.4.0/README.md).
