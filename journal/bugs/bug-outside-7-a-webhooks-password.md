# outside-7: A webhook's password was stored, and not sent

**Found by** a tester of outside formats, on real nodes. Every call to `http://books:sesame@HOST/` got 401, and every reader of the database saw the password.

**Cause.** Java's HTTP client drops that part of an address, and the queue was keyed by the whole address.

**Fix.** It is sent as Basic authentication. The database has only a name that is made from the address, without its password or path.

**Test.** `MirrorNoticesTest.dropsNoCallUnlessItIsToldTo`, which fails without this fix and outside-4's. The tester's script passes.
