# known-1: the count of pages ends at 2^31, and the heap grows by 400 MB a year

Open. Known from the project's own documents, and listed by a review.

**How it shows.** After six and a half years at normal load there are 2^31 pages of posts, and every node throws on the next. Before that, each year's erasures take up to 400 MB of every node's heap.

**Cause.** `DenseTree` and `Nodes` count leaves in an `int`, and the posts' tree has a leaf for each page. The erasures are an array of the state, and all of it is in memory.

**What would mend it.** `long` page numbers in the posts' tree, and old erasures on the disk. Not tried yet: worse bugs came first.

**Test.** `ManyPostsTest.andWhenTheyNoLongerFitIn31`, expected to fail.
