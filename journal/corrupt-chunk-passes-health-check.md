# A flipped bit passed the health check

- **Found by** an independent tester of the earlier rounds' known bugs, a model.
- **Symptom.** 60 s after a bit had flipped on a holder, `--wait-healthy` passed. One crash then lost data.
- **Cause.** A holder first read a copy after 10 to 20 minutes, and the check asked only for inventories.
- **Fix.** The check's first request has each node verify its held copies, and the members of its own stripes that a repair
  has put on it. A node skips that for four times the duration of its last pass, so repeated checks take at most a tenth of a
  holder's disk time. The request is the mark -2, which release 0.2.0 accepts, so the protocol version stays.
- **Limit.** Nodes of release 0.2.0 verify nothing for the check. A cached copy is read from the page cache, which can hide a
  change on the device.
- **Tests.** `HiddenFaultTest.healthCheckFindsCorruptCopies`, `LocalMemberTest.healthCheckFindsCorruptMemberOnOwner`, and the
  case.
- **Cost.** COST
