# `node decommission` exited with 0 although an empty disk had undone it

**Found by** an independent check of the operator's commands.

**Symptom.** The target restarted on an empty disk while the command waited. The command said that the server could be
erased, while it was receiving replicas again. If placement was faster, the command never ended.

**Cause.** A new identity at an address is a new, active node. The wait counted only the replicas at the address.

**Fix.** The wait fails, and says why, as soon as the node at the address is not being decommissioned. That covers `--cancel`
from another terminal too. It reads the status once more after its last survey.

**Rejected.** Keeping the decommission for the new identity: starting an erased server is how a node is added again.

**Cost.** One more status request.

**Test.** `TestWaitFailsOnceTheDecommissionIsUndone` in `internal/node`.
