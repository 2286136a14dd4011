# clients3-1: A new namesake without details got the first one's link

**Found by** a tester who attacked the fix of [clients-5](bug-clients-5-namesakes-swapped-links.md), on real nodes. That fix caused it.

**Cause.** A namesake with empty other cells had the key of a name that stands alone, while the first John Smith's key changed. No opened account was left unmatched, so nothing refused the file.

**Fix.** If any of the namesakes has details, none has a lone name's key. So the file is refused, as for any name that gains its first namesake.

**Test.** The last case of `MoneyTest.namesakesKeepTheirLinksWhenTheRegisterIsSortedOrGrows`.
