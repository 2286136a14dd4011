# page-3: One invoice's typed amount appeared in another's field

**Found by** a tester of the page, in a browser.

**Cause.** A form's draft was kept by its card and its button, which all items of a list share. Forgiving and refunding had the same fault.

**Fix.** A form in a list keeps no draft.

**Test.** "what is typed for one invoice does not appear in another".
