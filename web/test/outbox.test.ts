import assert from "node:assert/strict";
import { test } from "node:test";
import { type Action, AlreadyPaid, type Member, NotSent, type Operation, Outbox } from "../src/index.ts";
import { Federation, rosterOf, upTo } from "./federation.ts";

test("a transfer whose note a full disk refused is not paid again", async () => {
  const coops = new Federation(rosterOf(0n, upTo(4)));
  const [actions, notes] = [new Map<string, string>(), new Map<string, string>()];
  let [isFull, signings] = [true, 0];
  const member = {
    account: 7n,
    reserve: () => {},
    draft: async (operation: Operation) => [0n, operation],
    signAs: (_: bigint, operation: Operation) => {
      signings++;
      return coops.sign(operation);
    },
    client: {
      submit: async (action: Action) => coops.receipt(action, { verdict: "done", created: undefined }),
      time: { millisUntil: () => Infinity },
      isGivenUp: () => false,
      verifier: { branch: { hash: coops.network } },
    },
  };
  const outbox = new Outbox(member as unknown as Member, {
    actions: () => [...actions.values()],
    add: (id, action, check) => check().then(() => void actions.set(id, action)),
    remove: async (id) => void actions.delete(id),
    note: async (name) => notes.get(name),
    updateNote: async (name, update) => {
      if (isFull) throw new Error("no space left");
      notes.set(name, update(notes.get(name)));
    },
  });
  const pay = () => outbox.act({ kind: "transfer", recipient: 1n, amount: 1n }, undefined, { besideRent: true });

  assert.equal((await pay()).fate.kind, "receipted");
  await assert.rejects(pay(), NotSent);
  isFull = false;
  await assert.rejects(pay(), AlreadyPaid);
  assert.equal(signings, 1);
});
