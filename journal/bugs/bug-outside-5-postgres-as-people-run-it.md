# outside-5: Two common PostgreSQL set-ups failed

**Found by** a tester of outside formats, on a real server. A host called `books_db` was refused, and so was every update once all tables were published.

**Causes.** `URI.getHost` is null for a name with an underscore. Four tables had no key.

**Fix.** The address is no longer judged by `getHost`. Those tables get `replica identity full`, also in an existing database.

**Tests.** `MirrorTest.aHostsNameMayHaveAnUnderscore` and `inPostgresWithEveryTablePublished` fail without the fix. The tester's script passes.
