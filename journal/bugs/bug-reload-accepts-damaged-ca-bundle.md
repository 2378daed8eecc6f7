# SIGHUP accepted a `ca.crt` whose second certificate was damaged

**Found by** an independent test of the guards.

**Symptom.** In the first round of a CA's replacement, the appended certificate lacked a line. The process logged a successful reload, and refused the new CA's members in the second round.

**Cause.** `AppendCertsFromPEM` succeeds if any certificate parses. Parsing each block is not enough either, because `pem.Decode` silently skips a block with invalid Base64 or without its first or last line.

**Fix.** `loadRoots`, which serves the start, the reload and `--ca-file`, requires two boundary lines for each decoded block and no others, parses every certificate, and verifies the signature of a
self-signed one, since a changed key still parses. Comments between the blocks remain valid.

**Not detected.** A changed byte in an intermediate certificate, or in a root's name, that still parses.

**Test.** `TestCAFileWithAnyDamagedCertificateIsRefused` removes each line, and truncates at each byte.

**An independent check** of the fix found that damage to a root's subject or issuer made it pass as an intermediate (`reload_accepts_ca_with_damaged_subject`). Such a
certificate is now refused if its own key verifies it once its names, or its key IDs, are made equal. Requiring a key ID of every intermediate would refuse valid old ones.
