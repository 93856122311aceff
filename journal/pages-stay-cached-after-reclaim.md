# Small chunks once stayed cached after a reclaim (open)

- **Found by** a run of all cases.
- **Symptom.** `reclaim-keeps-small-chunks` ended with 49 of 241 MiB cached and `lent_resident_bytes` at 0, on a loaded machine.
  Nine further runs of that build left nothing. A tester of release 0.2.0 once saw 40 MiB return.
- **Cause.** Unknown. It is not known whether the pages were never dropped, or were read again.
- **Tests.** None that fails reliably.
