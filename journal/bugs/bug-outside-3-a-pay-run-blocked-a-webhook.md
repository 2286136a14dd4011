# outside-3: One pay run blocked a webhook

**Found by** a tester of outside formats, on real nodes. A run of 900 rows made a call of over 100 KiB. The receiver refused it, and all later events waited behind it.

**Cause.** Calls were cut at 1,000 events, whatever their size.

**Fix.** They are cut at 16 kB. A large call that version 2 has queued stays whole, since its id must keep its body.

**Test.** `MirrorNoticesTest.aPayRunComesInSmallCalls` fails without the fix. The tester's script passes.
