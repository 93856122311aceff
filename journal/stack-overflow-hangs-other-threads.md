# A caught StackOverflowError leaked the client's locks

- **Found by** an independent tester of this fix's first version, a model.
- **Symptom.** A thread wrote a nested value recursively and caught the error. Calls of other threads then blocked for good.
- **Cause.** Near the end of the stack, `ReentrantLock.lock` acquires the lock and the JVM throws on its return, before the
  caller's `try`. `unlock` can overflow too.
- **Fix.** `StackProbe` recurses through about 12 KiB of stack before a call takes a shared lock or changes shared state, and
  through 2 KiB before it takes a stream's lock. The first loading of a class within a call may need more.
- **Tests.** `ResourceShortageTest.releasesLocksAfterStackOverflow`.
- **Cost.** Under a microsecond for each transfer (estimated).
