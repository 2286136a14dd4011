# Notifications came back on after they were turned off

The page renews its subscription on each visit. A member who pressed "Turn them off" while that renewal waited for the mirror
saw them end, and the renewal then subscribed again and kept the mirror's name. Removing the key from a browser had the same gap.

It showed as one failure of `push.test.ts` in a whole run of CI, after passing runs, and looked like a flaky test. It was not:
with the mirror paused across the press, the test failed at its first try, with the same message.

Subscriptions already took turns by a lock, but the end did not take it. Now it does, and a renewal looks again, in its turn, whether it is
still wanted. The first question to the mirror moved out of the lock, or a mirror that hangs would have held up the button for 30 s.
