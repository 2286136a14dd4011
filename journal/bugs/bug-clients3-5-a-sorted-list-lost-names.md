# clients3-5: A list that was sorted with its heading still lost names

**Found by** a tester who attacked the fix of [clients-10](bug-clients-10-three-sheets-misread.md), on real nodes. Names above the heading passed as titles if one began with an accent, or the list ran from Z to A.

**Cause.** A sorted sheet was known only by initials in rising order of code points.

**Fix.** Accents are ignored. In a sheet of one column, two or more lines right above the heading are refused in any order. Titles that an empty row sets apart always pass, since sorting leaves none.
One name alone above the heading of a list from Z to A still looks just like the title "Our members". It gets no account, and no credits move.

**Tests.** The shared cases from "an accent, sorted with the heading" to "titles that an empty row sets apart".
