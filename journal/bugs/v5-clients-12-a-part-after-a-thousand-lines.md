# A treasury's part was paid again after 1,000 later lines

**Found by** a model that tested the clients. A bookkeeper who may read the treasury paid 20 of an invoice. After 1,000 sales the same command paid 20 more, and so did the port without its store.

**Cause.** The planner read what was paid and signed on top of it. Only a search of the last 1,000 lines stood in the way, and finding nothing counted as proof.

**Fix.** The search [goes as far as an equal part can lie](../decisions/v5-one-identity-for-a-payment.md), for members too, and the folder remembers a treasury's payments.

**Test.** `PaysOnceTest.howeverManyLinesHaveFollowed`.
