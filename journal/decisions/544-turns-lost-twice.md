# 544. A creator lost its turns twice

**How it showed.** `PassedOverForAWhileTest` failed when events got new hashes. It had passed by luck: of 24 seeds, 10 failed before that and 11 after.

**The cause.** A node's events were lost from 2 to 5 s. Its peers had pulled that chain by 6.3 s, and only then charged it a turn for each event, so they built on it again from about 7.8 s.
But what it had pushed in turn since 5 s had been waiting for that chain all along, and nobody could build on that either.

**The fix.** Each event that came in turn, and had to wait for events that did not, makes up for one of those. A hoarder still loses a turn for each event that it kept back, and no other debt can be paid so.
All 24 seeds pass, with the test unchanged. Moving its window by two seconds would have passed too, and would have hidden this.
