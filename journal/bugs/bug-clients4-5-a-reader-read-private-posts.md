# clients4-5: An account's reader could read its posts in private spaces

**Found by** a tester of the clients, on real nodes. An accountant who was banned from a space fetched her client's later post there by its number.

**Cause.** A post was shown to whoever could read its author's account. That was meant for the author's own export.

**Fix.** Outside its space, a post is shown only to its author's keys and officers. So a reader can no longer export an account that has such posts.

**Test.** `PrivateDoorTest.andNotForTheReadersOfTheirAuthorsAccount`, seen to fail.
