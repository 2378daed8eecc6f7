# The status page was unreadable on a narrow screen

**Found by** an independent check of the status page.

**Symptom.** At 390 px IDs had two to four characters a line, and the table left the screen.

**Cause.** Only the ID column could shrink.

**Fix.** It has a minimum width, headings wrap, and the table scrolls within its panel.

**Cost.** None on the order's path.

**Test.** `TestStatusPageInBrowser`.
