# door-6: the names in refused JSON stayed in the heap

Found by a review.

**How it showed.** After 261 MB of bodies with long field names, a node with 1 GB ran out of memory.

**Cause.** The shared mapper keeps the names that it has parsed.

**Fix.** Requests are parsed by a mapper that keeps none.

**Test.** `JsonNamesTest`.

**Cost.** A string for each field of a request.
