# page-1: A request that was named like an invoice was paid from two devices

**Found by** a tester of the page, in a browser. An invoice "Roof" for 100 was open. A request "Roof" for 30 could be paid once from each browser.

**Cause.** The page paid it as a part of the invoice, which leaves no request's mark.

**Fix.** A request is paid as that request. The ledger counts it towards the invoice all the same.

**Test.** "a request that is named like an invoice is paid once from two devices". Both review it before either pays, so only the ledger can stop the second.
