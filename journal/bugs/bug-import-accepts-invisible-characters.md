# An import kept invisible characters in IDs

**Found by** an independent check of the data tools.

**Symptom.** IDs with U+202A, U+2068, U+061C or U+2060 were stored, and looked like other IDs.

**Cause.** The check was a list of ten characters.

**Fix.** It uses Unicode's categories for format characters, separators and ignorable code points. Joiners and variation selectors
are refused only in otherwise ASCII text, because Persian and emoji need them. An export escapes the same IDs.

**Cost.** None on the order's path.

**Test.** `TestStageRefusesInvisibleCharacters` in `internal/csvimport`.
