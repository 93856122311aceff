# Stripe width and chunk size

**Problem.** Redundancy costs link time and memory; wider stripes cost less, but a rebuild reads more.

`single` with 4 GiB and 18 lenders on an idle 32-core VM, one run each.

| Setting | Spill time (s) | Of which writing | Lent (GB) | Core-seconds per GiB |
|---|---|---|---|---|
| Two copies (k = 1) | 10.03 | 5.2 | 6.5 | 16.3 |
| k = 4 | 7.16 | 4.1 | 5.1 | 15.3 |
| **k = 8, 1 MiB chunks** | 6.74 | 3.7 | 4.6 | 15.5 |
| k = 16 | 6.58 | 3.5 | 4.3 | 14.9 |
| k = 8, 256 KiB chunks | 6.76 | 3.7 | 4.5 | 21.6 |
| k = 8, 4 MiB chunks | 7.35 | 4.2 | 4.6 | 13.8 |

Two copies lend less than twice the data because they are slow enough to start the overflow to disk. k = 16 gains 2% and
doubles the traffic of every rebuild, so the default stays at 8. With 4 MiB chunks only two stripes fit in half of
staging, which probably explains the slower writes. `stripe.width` and `chunk.size` keep all of these available.

**Parity on the owner was not built.** It would save the ninth chunk's transfer: at most 11% of the write, or 6% of the
spill. But an 80 GB spill has 10 GB of parity, which does not fit the memory of a machine that is already spilling. On its
disk, parity arrives at an eighth of the link's rate, which is all of one hard disk, and `busy-disk` needs that disk left
alone. Parity does go to the owner when no holder can take it.
