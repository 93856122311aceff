# Compact metadata, and compaction in steps

## Problem

The default heap of 2 GiB took 1.2 million small files or 1.3 TB, and then the node refused writes. The goal is 4 million or 4 TB, with no pause over 100 ms.
