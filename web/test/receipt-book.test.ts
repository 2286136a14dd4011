import assert from "node:assert/strict";
import { test } from "node:test";
import type { Client } from "../src/client.ts";
import { labelledHash } from "../src/crypto.ts";
import { ReceiptBook } from "../src/receipt-book.ts";
import { Federation, rosterOf, upTo } from "./federation.ts";

test("an outbox finds all that a rescue gave up", async () => {
  const coops = new Federation(rosterOf(0n, upTo(4)));
  const action = await coops.sign({ kind: "transfer", recipient: 1n, amount: 1n });
  const { block, inclusion } = coops.receipt(action, { verdict: "done", created: undefined });
  const rescued = {
    lastRestart: () => block.header,
    isGivenUp: () => true,
    verifier: { branch: { hash: coops.network } },
  };
  const notes = new Map<string, string>();
  const book = new ReceiptBook(rescued as unknown as Client, {
    note: async (name) => notes.get(name),
    updateNote: async (name, update) => void notes.set(name, update(notes.get(name))),
  });

  for (const count of upTo(400)) {
    await book.file({ action, receipt: { block, inclusion: { ...inclusion, actionId: labelledHash(`${count}`) } } });
  }
  rescued.verifier.branch.hash = labelledHash("a restart");

  assert.equal((await book.givenUp()).length, 400);

  const [dismissed, redone] = (await book.givenUp()).slice(-2);
  assert.ok(dismissed && redone);
  await book.strike(dismissed.receipt);
  const again = { ...redone.receipt.inclusion, position: block.header.position + 1n };
  await book.file({ action, receipt: { block, inclusion: again } });
  assert.equal((await book.givenUp()).length, 398);
});
