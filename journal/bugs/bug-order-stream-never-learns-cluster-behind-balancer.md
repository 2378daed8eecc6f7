# Behind a balancer the Go client never learned its cluster

**Found by** an independent check of the fixes for wrong answers.

**Symptom.** With an old and a new gateway behind nginx, or without a route for health checks, every order was refused.

**Cause.** [Streams](bug-foreign-gateway-halves-backup.md) learned the cluster only from a health check, and discarded the ID in
their own refusal.

**Fix.** A stream that was opened without an ID adopts the one in its refusal.

**Cost.** None on the order's path.

**Test.** `TestStreamLearnsTheClusterFromItsRefusal` in `client`.
