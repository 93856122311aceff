# Holders of release 0.2.0 verify nothing for the health check (open)

- **Found by** an independent tester of the fixes of the network and the health check, a model.
- **Symptom.** During a rolling upgrade, a flipped bit on a holder of 0.2.0 passes the check, as it does before the upgrade.
- **Cause.** That release has no request that makes it verify. It does so when it restarts for its own upgrade.
- **Not built.** An upgraded owner could fetch all its copies from such holders. Owners of 0.2.0 cannot, and no other node knows
  their checksums, so the gap would stay for most of an upgrade, while each step moved all that data over the network.
- **Test.** The case, which is expected to fail.
