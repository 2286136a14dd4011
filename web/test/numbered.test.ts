import assert from "node:assert/strict";
import { test } from "node:test";
import type { Client } from "../src/client.ts";
import { namesOnlyOlderThings } from "../src/numbered.ts";
import { rosterOf, upTo } from "./federation.ts";

/** Accounts 0 to 13 are from the founding. Between two rescues a stranger got 14, and a new co-op's operator 15. */
const twiceRescued = {
  lastRestart: () => ({ epoch: 2n, position: 200n }),
  verifier: {
    roster: () => rosterOf(0n, upTo(4)),
    restartsFrom: () => [
      { epoch: 0n, position: 100n },
      { epoch: 2n, position: 200n },
    ],
  },
  readNewest: async () => [
    {
      position: 200n,
      value: {
        roster: rosterOf(3n, upTo(5)),
        operators: [10n, 11n, 12n, 13n, 15n].map((account, seat) => ({ seatId: BigInt(seat), account })),
      },
      answer: { proof: { summary: { accounts: { count: 16n }, spaces: { count: 0n }, posts: { count: 0n } } } },
    },
  ],
} as unknown as Client;

test("what was made between two rescues does not pass for older than the first", async () => {
  const isOld = (recipient: bigint) =>
    namesOnlyOlderThings(twiceRescued, { kind: "transfer", recipient, amount: 1n, reference: undefined }, {});

  assert.deepEqual([await isOld(9n), await isOld(14n)], [true, false]);
});
