# `import` created coupons from `#SPILL!`, `Err:502` and `#NV`

**Found by** an independent test of the importer.

**Symptom.** Error values of current Excel, Google Sheets, LibreOffice and localized versions became IDs. So did the rounded number `1.23E11`.

**Cause.** The check was a list of seven English values.

**Fix.** It matches their shape: a `#` and no digit but that of `/0!`, or a capitalized word and a code from 500 to 549. A plain word of five or more ASCII letters after the `#` stays an ID, because
campaigns use such codes and an error value of that length has a sign or an accent. An exponent after a decimal separator needs no plus sign.

**Cost.** Real IDs such as `#VIP` or `Room:502` need an apostrophe, also in the exports of earlier releases. The message says so, and exports add it.

**Test.** `TestStageRefusesErrorValuesOfAnyLanguage`.
