# A CA file with an unsupported certificate was called damaged

**Found by** an independent test of [an earlier fix](bug-reload-accepts-damaged-ca-bundle.md), which had caused it.

**Symptom.** An intact root with a negative serial number, or on a Brainpool curve, made every command refuse the file. c7968569 skipped that root.

**Cause.** `crypto/x509` cannot parse those, and every error of its parser counted as damage.

**Decision.** The refusal stays, so the tester's script still fails. One flipped bit gives the same two errors, and a skipped root of either kind
rejects its peers without notice, which was the original bug. The message now says "damaged or unsupported; replace or remove it", and the upgrade steps name both cases.

**Cost.** Such a root must be removed from the file before the upgrade.

**Test.** `TestCAFileWithAnyDamagedCertificateIsRefused` covers the refusal of what does not parse.
