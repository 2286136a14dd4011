import assert from "node:assert/strict";
import { test } from "node:test";
import { type Mandate, NO_BOARD } from "../src/access.ts";
import { forecastFrom } from "../src/forecast.ts";
import { Account } from "../src/state.ts";
import { decode } from "../src/wire.ts";

test("in version 1, a rent is forecast to end with its key", () => {
  const [key, next] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
  const rent: Mandate = { kind: "monthly", key, name: "Rent", recipient: 1n, amount: 5n, nextMonth: 0n, held: false };
  const extension = { otherKeys: [], board: NO_BOARD, votes: [], mandates: [rent] };
  const tenant = { ...decode(Account, new Uint8Array(46)), key, extension };
  const rotation = { kind: "rotateKey", newKey: { key: next, possession: new Uint8Array(64) } } as const;

  const ended = [1n, 2n].map((version) => forecastFrom(() => tenant, 0n, 0n, key, rotation, version).endedMandates);

  assert.deepEqual(ended, [[rent], []]);
});
