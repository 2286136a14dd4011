# load-1: in an overload the library cut connections that were answering

Found by a review.

**How it showed.** With a queue of over 40 s, all of a proxy's connections were cut, the node threw away the first copies on them, and they came back as repeats. Members were given up while later ones were served.

**Cause.** `Connection` hung up once its oldest call was 40 s old, whatever else was being answered.

**Fix.** It hangs up after 40 s in which nothing was answered, or when one call is two minutes old. What is lost with a connection comes back as a first copy (door-8).

**Test.** `LongQueueAtTheDoorTest`.

**Cost.** A liar that answers other calls can hold one open for two minutes instead of 40 s. Other nodes are asked meanwhile.
