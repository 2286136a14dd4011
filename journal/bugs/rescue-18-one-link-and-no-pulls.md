# rescue-18: a node with one link left pulled no events, and the network stopped

Found by a tester.

**How it showed.** Of four real nodes two only dial out, and a third was killed. The three that were left made no block for 120 s, until it was back. No answer was wrong.

**Cause.** A node pulled only while more peers than can be lying had told it that it was near their height. With one link it got the other's events only from a relay, and a new relay is asked only after a pull.

**Fix.** A node that is voting also pulls while it has too few links to know.

**Test.** `TwoBehindRoutersTest.blocksGoOnWhicheverOfTheOthersGoesDown`, which was seen to fail without the fix.

**The first case again.** On real processes the network went on after each kill.

**Cost.** A node that is nearly cut off may ask for events that its peer has dropped.
