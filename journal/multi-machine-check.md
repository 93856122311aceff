# Checking the promises on 20 machines

## Problem

All earlier histories came from one machine, with pools of some MiB. None covered separate kernels, a power loss, or
sudden growth with GiBs lent. This check was made by someone who did not write the code.

## Method

Twenty virtual machines had 2 cores, 8 GiB, ext4, and Linux 7.3 without the multi-generation LRU or swap. The nodes ran
unprivileged, with TLS and default settings, through `fault-host.sh` ([docs/fault-tests.md](../docs/fault-tests.md#several-hosts)).

- Six owners each ran `--tasks 4 --data 6g --rate 6m --write-percent 5`, which stores about 16 GiB. Their disks took 6.7 GiB
  (on two, 9.7 GiB), so each of the 14 lenders lent about 4 GiB. Three lenders were the seeds.
- Every machine also ran one task with `--data 128m`. New tasks wrote at full speed into the owner's crash, the first
  partition, the reclaim and the growth.
- The faults ran once each, in the order of the table, in about 22 minutes. Tasks read all their files before they ended.
- `HistoryChecker` judged the merged record. It excuses `DataUnavailableException` once two faults have overlapped, so
  every failed call was also listed by time and type.
