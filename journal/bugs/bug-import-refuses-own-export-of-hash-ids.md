# `import` refused the export of an ID such as `#shoppin'`

**Found by** an independent test of [an earlier fix](bug-import-accepts-other-spreadsheet-errors.md), which had caused it.

**Symptom.** The whole file was refused.

**Cause.** The export judged the ID without its apostrophes, and saw a hashtag. The import judged it with them, and saw an error value.

**Fix.** `isSpreadsheetArtifact`, which both use, ignores apostrophes at the end.

**Cost.** None.

**Test.** Two seeds of `FuzzEscapeText`.
