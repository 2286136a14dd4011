/** The library's definite answers, where the only node that it knows lies about actions. */
import { expect } from "@playwright/test";
import { FolderStore } from "../src/folder-store.ts";
import { Action, AlreadyPaid, Client, Member, NotSent, Outbox, OutcomeUnknown, queries, settle } from "../src/index.ts";
import { decode, fromHex } from "../src/wire.ts";
import { test } from "./network.ts";
import { forgeries, Relay } from "./relay.ts";

const PAYMENT = { kind: "transfer", recipient: 1n, amount: 10n } as const;
const HOUR_MILLIS = 3_600_000;

test("a deadline ends in a receipt or a proof, whatever the node and the device's clock say", async ({
  network,
}, info) => {
  const ann = network.member("alice");
  const balance = async () => (await ann.client.read(queries.account(ann.account))).value?.balance;
  const relay = await Relay.before(network.urls[0]);
  const at = (node: string) => new Member(new Client({ network: network.id, nodes: [node] }), ann.account, ann.key);
  const heard: string[] = [];
  const onAction = (action: string) => heard.push(action) > 0;

  const trueNow = Date.now;
  try {
    for (const wrongBy of [HOUR_MILLIS, -HOUR_MILLIS]) {
      Date.now = () => trueNow() + wrongBy;
      relay.conduct = { swallows: true, onAction };
      expect(await at(relay.url).actWithin(PAYMENT, 8_000)).toEqual({ kind: "expired" });
      relay.conduct = { forge: forgeries.falseRefusal };
      const truthful = setTimeout(() => Object.assign(relay, { conduct: {} }), 1_000);
      expect(await at(relay.url).actWithin(PAYMENT, 8_000)).toMatchObject({ kind: "applied" });
      clearTimeout(truthful);
    }
  } finally {
    Date.now = trueNow;
  }
  expect(heard).not.toEqual([]);
  for (const kept of heard)
    expect(await settle(ann.client, decode(Action, fromHex(kept)))).toEqual({ kind: "expired" });
  expect(await balance()).toBe(980n);

  const store = new FolderStore(info.outputPath("outbox"));
  const nobody = "127.0.0.1:1";
  relay.conduct = { swallows: true };
  expect((await new Outbox(at(relay.url), store).act(PAYMENT, undefined, { deadlineMillis: 8_000 })).fate).toEqual({
    kind: "expired",
  });
  const outbox = new Outbox(ann, store);
  await outbox.resume();
  expect((await outbox.act(PAYMENT, undefined, { deadlineMillis: 8_000 })).fate.kind).toBe("receipted");
  for (const errand of outbox.errands) await outbox.dismiss(errand);
  const cutOff = new Outbox(at(nobody), store);
  await expect(cutOff.act(PAYMENT, undefined, { deadlineMillis: 2_000 })).rejects.toThrow(AlreadyPaid);
  await expect(cutOff.act({ ...PAYMENT, amount: 1n }, undefined, { deadlineMillis: 2_000 })).rejects.toThrow(NotSent);
  expect(await at(nobody).actWithin(PAYMENT, 2_000)).toEqual({ kind: "unsent" });
  expect(await balance()).toBe(970n);

  const lost = at(relay.url);
  relay.conduct = {
    swallows: true,
    onAction() {
      network.signal(0, "SIGSTOP");
      return true;
    },
  };
  await expect(lost.actWithin(PAYMENT, 8_000, { patienceMillis: 2_000 })).rejects.toThrow(OutcomeUnknown);
  network.signal(0, "SIGCONT");
  for (const bad of [0, 1_999, 300_001, 8_000.5, Number.NaN])
    await expect(ann.actWithin(PAYMENT, bad)).rejects.toThrow(RangeError);
});

test("a new client signs nothing into a stall", async ({ network }) => {
  const ann = network.member("alice");
  await ann.act(PAYMENT);
  for (const node of [2, 3]) network.signal(node, "SIGSTOP");
  await new Promise((resume) => setTimeout(resume, 6_000));

  const late = new Member(new Client({ network: network.id, nodes: network.urls.slice(0, 2) }), ann.account, ann.key);
  expect(await late.actWithin(PAYMENT, 4_000, { patienceMillis: 2_000 })).toEqual({ kind: "unsent" });
});
