# Holder choice under stale hints

## Problem

Owners that start together see the same old hints. If all choose the emptiest lender, its link limits them all.

## Options

`HerdTest` compiles each option as a mutation of the core: 30 tasks, 40 equal lenders, hints up to 10 s old. Simulated.

The first attempt changed only the choice, and found no herd: most free, random and best of two gave speedups of 7.63,
7.62 and 7.63 (with 16 MiB chunks; the table uses 2 MiB). An owner subtracts its own puts in flight, gets a fresh load on
each reply and skips a holder whose window is full, so the hint hardly matters. The herd appears once those are removed:

| Choice | Feedback | Speedup of the slowest task | Busiest lender over the mean |
|---|---|---|---|
| Most free | none | 3.95 | 3.14 |
| Random | none | 7.13 | 1.06 |
| Best of two | none | 7.13 | 1.04 |
| Most free | windows and loads | 7.12 | 1.01 |
| Random | windows and loads | 7.13 | 1.02 |
| Best of two | windows and loads | 7.13 | 1.02 |

## Decision

Randomness and feedback each cure the herd alone. Production keeps both, because an owner's first puts have no feedback
yet. Best of two gains nothing measurable over random here, where lenders are equal and never fill. It stays for its
weighting by free space, which this scenario does not test.
