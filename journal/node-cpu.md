# CPU per byte of a whole cluster

**Problem.** The first `single` run cost 31 core-seconds per GiB written and read back; the transport alone costs 2.6.

`perf` on a cold cluster: JIT compilers 37%, peer threads 27%, first touch of memory 15%. Nodes run for days, so the
benchmark gained a warm-up that repeats a small spill. Lenders still compile for minutes afterwards.

| Change, each by itself | Before | After | Outcome |
|---|---|---|---|
| A 15 s warm-up (`single`, 4 GiB, loaded machine) | 30.7 | 16.8 | Kept; a change of method, not a gain |
| C1 only (no warm-up, loaded machine) | 30.7 | 23.8 | Rejected: XOR is not vectorized |
| C2 only for CRC32C, XOR and LZ4 (the same) | 30.7 | 23.4 | Rejected: the slowest run, 14.6 s against 12.7 |
| Less inlining and two compiler threads (idle machine): `single` | 20.0 | 13.5 | Kept (0be858e) |
| The same: `herd` | 69.4 | 47.4 | Spill time 10.7 s to 9.3 s |
| The same: `peak` | 46.7 | 32.5 | Spill time 40.0 s to 38.6 s |
| `SO_RCVLOWAT` during a payload, 128 KiB copies inline, shared hedge timers: `fault` (slow; pause); `peak` | 47.8; 41.8; 32.3 | 42.1; 40.6; 32.5 | Reverted (the change is 0e9ee61) |

Each figure is one run; first-testbed-results.md has three for the overall gain, which is smaller. The last row was a wrong
guess: thread wake-ups looked expensive on this VM, but a later profile put all system calls of the peer threads near
10%, and was flat elsewhere. Page zeroing was the only symbol above 5% (16%).

Not tried: kernel TLS, and a warm-up of minutes, which would show the steady state.
