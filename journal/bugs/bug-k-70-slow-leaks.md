# k-70: slow leaks

**Found by** reading the journal.

**An undone block's pages stayed in memory** until the next start, about 1 MB at the peak. They were kept since an earlier block may have written the same version of a page. Each write now remembers the one whose place it took, and gives that back when it is undone. `TreePagesTest.anUndoneBlockLeaves…` failed without that.

**Left, and not tried.** The heap grows by some 18 MB a year, mostly for one hash per volume of posts, which an erasure is checked against. Pages that were freed while a node was away stay on its disk until their numbers are used again, so they never take more than the trees once did. `LargeTreesTest.pagesThatWereFreed…` is expected to fail, with 98 pages for 94. Finding them takes a walk of each changed tree, and a page that was wrongly deleted would be damage.
