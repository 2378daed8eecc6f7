# A token with the role `stock` stopped revocation on gateways of 71cff9e

**Found by** an independent check on real processes.

**Symptom.** After `token create --role stock`, a 71cff9e gateway kept accepting a revoked admin token, and exited at its next start.

**Cause.** That release takes the unknown role for an invalid file, and then keeps its previous tokens.

**Fix.** The release cannot be changed, so the changelog has an upgrade step: create such tokens only after its last gateway has been upgraded. Later releases ignore only the line that they cannot parse.

**Cost.** The upgrade step.

**Tests.** None can fail for the released program. `TestOnlyValidLinesOfChangedTokenFileGrantRoles` shows that an unknown role does not stop revocation now.
