# `--json` omitted the fields that HTTP gives as null

**Found by** an independent check of the data tools.

**Symptom.** An exported item had no `opens_at`.

**Cause.** The commands used `EmitDefaultValues`, and the gateway `EmitUnpopulated`.

**Fix.** Both use `EmitUnpopulated`.

**Cost.** None on the order's path.

**Test.** `TestJSONOutputHasNullFields` in `internal/cli`.
